//! Edits of the ground.

use ledgerline_flood_io::{Field, Initial, Raster, Scenario};
use serde_json::json;

use crate::polygons::{CORNER, UTM, collection, open, site, square, star, whole};
use crate::systems::placed;
use crate::{Folder, assert_refused_with};

fn heights(scenario: &Scenario) -> Vec<Option<f64>> {
    whole(&Field::Raster(scenario.terrain.clone()))
}

#[track_caller]
fn edited(folder: &Folder, keys: &str) -> Vec<Option<f64>> {
    heights(&open(folder, keys).unwrap_or_else(|error| panic!("{error}")))
}

fn count(heights: &[Option<f64>], height: f64) -> usize {
    heights.iter().filter(|it| **it == Some(height)).count()
}

/// Two squares of 10 by 10 cells that share 5 by 5.
fn with_squares() -> Folder {
    let feature =
        |at: f64, level| ("Polygon", json!([square(CORNER, [at, at, at + 100.0, at + 100.0])]), json!({ "z": level }));
    site(UTM, CORNER).with("two.geojson", collection(&[feature(50.0, 4), feature(100.0, 6)]))
}

#[test]
fn polygons_change_the_pixels_that_gdal_burns() {
    let rings = json!([star(CORNER, [150.0, 250.0], 170.0, 300), star(CORNER, [150.0, 250.0], 60.0, 40)]);
    let folder = site(UTM, CORNER).with("pit.geojson", collection(&[("Polygon", rings.clone(), json!({}))]));
    folder.run(&format!(
        "ogr2ogr -a_srs {UTM} pit.gpkg pit.geojson; cp f.tif g.tif; gdal_rasterize -q -burn -2.5 pit.gpkg g.tif"
    ));
    let right = whole(&Field::Raster(Raster::open(&folder.path("g.tif")).unwrap()));
    assert!(count(&right, -2.5) > 500);
    for keys in [
        "shape = 'pit.gpkg'\nset_m = -2.5",
        "shape = { file = 'pit.geojson' }\nraise_m = -3.5",
        "file = 'pit.gpkg'\nset_m = -2.5",
    ] {
        assert_eq!(edited(&folder, &format!("[[edit]]\n{keys}")), right, "{keys}");
    }
}

#[test]
fn edits_count_in_order_and_each_changes_a_pixel_once() {
    let folder = with_squares();
    let raise = "[[edit]]\nshape = 'two.geojson'\nraise_m = 2\n";
    assert_eq!(count(&edited(&folder, raise), 3.0), 175);
    let own = "[[edit]]\nfile = 'two.geojson'\nfields = { set_m = 'z' }\n";
    assert_eq!([6.0, 8.0].map(|it| count(&edited(&folder, &format!("{own}{raise}")), it)), [75, 100]);
    assert_eq!([4.0, 6.0].map(|it| count(&edited(&folder, &format!("{raise}{own}")), it)), [75, 100]);
}

#[test]
fn edits_come_before_cells_are_formed_and_before_buildings() {
    let folder = with_squares();
    let keys = "duration_s = 1\nedges = 'closed'\n[[edit]]\nshape = 'two.geojson'\nset_m = 5";
    let coarse = folder.with("c.toml", format!("terrain = {{ file = 'f.tif', cell_m = 20 }}\n{keys}"));
    let cells = heights(&Scenario::open(&coarse.path("c.toml")).unwrap());
    assert_eq!(cells.iter().flatten().sum::<f64>(), 400.0 + 175.0);
    assert!(count(&cells, 3.0) > 0);
    let built = "buildings = { file = 'two.geojson', height_m = 3 }\n[[edit]]\nshape = 'two.geojson'\nset_m = 5";
    assert_eq!(count(&edited(&coarse, built), 8.0), 175);
}

#[test]
fn a_line_takes_the_pixels_within_half_its_width_and_has_no_gap_at_any_angle() {
    let folder = site(UTM, CORNER);
    for (degrees, width_m) in (0..360).step_by(7).flat_map(|degrees| [0.5, 12.0, 37.0].map(|width| (degrees, width))) {
        let (sin, cos) = f64::from(degrees).to_radians().sin_cos();
        let ends = [-150.0, 150.0].map(|along| [CORNER[0] + 201.3 + along * cos, CORNER[1] + 198.1 + along * sin]);
        let cells = edited(&folder, &format!("[[edit]]\nshape = {ends:?}\nwidth_m = {width_m}\nset_m = 0"));
        let is_dug = |at: usize| cells[at] == Some(0.0);
        for at in 0..1600 {
            let (x, y) = ((at % 40) as f64 * 10.0 + 5.0 - 201.3, 395.0 - (at / 40) as f64 * 10.0 - 198.1);
            let off_m = (y * cos - x * sin).hypot(((x * cos + y * sin).abs() - 150.0).max(0.0));
            assert!(is_dug(at) || off_m > 0.495 * width_m, "{degrees} {width_m} {at}");
            assert!(!is_dug(at) || off_m <= f64::max(0.5 * width_m, 7.08), "{degrees} {width_m} {at}");
        }
        let mut joined = Vec::from_iter((0..1600).find(|&at| is_dug(at)));
        for next in 0..count(&cells, 0.0) {
            let at = *joined.get(next).unwrap_or_else(|| panic!("{degrees} {width_m}: the ditch is dammed"));
            let beside = Vec::from_iter(
                [at - 1, at + 1, at - 40, at + 40].into_iter().filter(|it| is_dug(*it) && !joined.contains(it)),
            );
            joined.extend(beside);
        }
    }
}

#[test]
fn a_closed_line_is_a_ring_if_it_has_a_width() {
    let ring = ("LineString", square(CORNER, [105.0, 105.0, 205.0, 205.0]), json!({}));
    let folder = site(UTM, CORNER).with("ring.geojson", collection(&[ring]));
    let edit = "[[edit]]\nshape = 'ring.geojson'\nset_m = 3\n";
    assert_eq!([edit, &format!("{edit}width_m = 8")].map(|keys| count(&edited(&folder, keys), 3.0)), [100, 40]);
}

#[test]
fn a_design_raster_counts_where_it_has_heights_and_changes_no_nodata() {
    let design =
        "ncols 4\nnrows 2\nxllcorner 110\nyllcorner 206\ncellsize 7.5\nNODATA_value -9999\n7 -9999 9 9\n8 8 8 8\n";
    let folder = Folder::new().with("d.asc", design);
    let cells = |keys: &str| {
        let terrain = folder.scenario(&format!("[[edit]]\n{keys}")).unwrap().terrain;
        crate::known(terrain.read(terrain.grid().window()).unwrap())
    };
    assert_eq!(cells("raster = 'd.asc'"), [Some(1.0), Some(7.0), Some(9.0), Some(4.0), None, Some(6.5)]);
    let west = "shape = [[100, 200], [120, 200], [120, 220], [100, 220], [100, 200]]";
    assert_eq!(
        cells(&format!("raster = {{ file = 'd.asc', unit = 'ft' }}\n{west}"))[1..3],
        [Some(7.0 * 0.3048), Some(3.0)]
    );
}

#[test]
fn each_member_adds_its_own_edits() {
    let folder = with_squares();
    let (base, more) =
        ("[[edit]]\nshape = 'two.geojson'\nset_m = 5\n", "add.edit = [{ shape = 'two.geojson', raise_m = 1 }]");
    let highest = |keys: String| {
        let members = open(&folder, &keys).unwrap().members;
        Vec::from_iter(members.iter().map(|it| heights(&it.scenario).into_iter().flatten().fold(0.0, f64::max)))
    };
    let members =
        format!("[[member]]\nname = 'a'\n[[member]]\nname = 'b'\n{more}\n[[member]]\nname = 'c'\nedit = []\n{more}");
    assert_eq!(highest(format!("{base}{members}")), [5.0, 6.0, 2.0]);
    assert_eq!(
        highest(format!("[matrix]\na = {{ no = {{}}, yes = {{ {more} }} }}\nb = {{ yes = {{ {more} }} }}")),
        [2.0, 3.0]
    );
}

#[test]
fn first_depths_keep_their_level_over_an_edit_whichever_ground_they_came_with() {
    let folder = with_squares().with_flat("deep.tif", 2.0, &placed(UTM, CORNER[0], CORNER[1]));
    folder.run(&format!("ogr2ogr -a_srs {UTM} two.gpkg two.geojson"));
    for (height_m, depth_m) in [(4.0, 0.0), (2.5, 0.5), (-1.0, 4.0)] {
        folder.run(&format!("cp deep.tif own.tif; gdal_rasterize -q -burn {depth_m} -l two two.gpkg own.tif"));
        for file in ["deep.tif", "own.tif"] {
            let keys = format!("initial_depth = '{file}'\n[[edit]]\nshape = 'two.geojson'\nset_m = {height_m}");
            let Initial::Depth(depths) = open(&folder, &keys).unwrap().initial else { panic!("it has no depths") };
            let depths = whole(&Field::Raster(depths));
            assert_eq!([depth_m, 2.0].map(|it| count(&depths, it)), [175, 1425], "{height_m} {file}");
        }
    }
}

#[test]
fn an_edit_in_doubt_is_refused() {
    let line = ("LineString", json!([[CORNER[0], CORNER[1]], [CORNER[0] + 90.0, CORNER[1] + 70.0]]), json!({}));
    let folder =
        with_squares().with("line.geojson", collection(&[line])).with_flat("far.tif", 2.0, &placed(UTM, 6e5, 5e6));
    for (keys, words) in [
        ("[[edit]]\nset_m = 1", &["line 5", "takes a `shape`"][..]),
        ("[[edit]]\nshape = 'two.geojson'\nset_m = 1\nraise_m = 1", &["one of"]),
        ("[[edit]]\nshape = 'line.geojson'\nset_m = 1", &["line 6", "`width_m`"]),
        ("[[edit]]\nshape = [[0, 0], [5, 5]]\nset_m = 1", &["needs a `width_m`"]),
        ("[[edit]]\nshape = [[0, 0], [5, 5]]\nset_m = 1\nwidth_m = 3", &["off the terrain"]),
        ("[[edit]]\nraster = 'far.tif'", &["far.tif", "off the terrain"]),
        ("[[member]]\nname = 'a'\nadd.manning = 0.1", &["line 7", "appends tables"]),
    ] {
        assert_refused_with(open(&folder, keys), words);
    }
}
