//! What is refused before a run's first step, however large its rasters are, and the rule of cover for dated records.

use ledgerline::Flow;
use ledgerline_flood_io::{Cell, Grid, Margins, Raster, Scenario, Window};

use crate::{Folder, assert_refused};

const START: &str = "start = 2024-06-01T00:00:00Z\n";

/// Pairs ten minutes apart from the start, each with a value.
fn dated(values: &[&str]) -> String {
    let pair = |(at, value)| format!("[2024-06-01T00:{at}0:00Z, {value}]");
    format!("[{}]", Vec::from_iter(values.iter().enumerate().map(pair)).join(", "))
}

#[test]
fn a_dated_record_must_cover_the_run_in_whatever_form_it_comes() {
    let folder = Folder::new().with_flat("t.tif", 0.0, "").with_flat("r.tif", 30.0, "");
    let open = |keys: String| folder.scenario_on("t.tif", &format!("{START}{keys}"));
    let keys = [
        ("rain_mm_h", "", "'r.tif'"),
        ("rain_mm_h", "", "30"),
        ("m3_s", "[[inflow]]\nx = 500200\ny = 4000200\n", "30"),
        ("level_m", "[[level]]\nedge = 'west'\n", "30"),
    ];
    for (key, table, value) in keys {
        let with = |values: &[&str]| open(format!("{table}{key} = {}", dated(values)));
        for count in 2..=4 {
            assert_refused(with(&vec![value; count]), &format!("`{key}`: the rows are 600 s apart, but there is none"));
        }
        with(&[value; 6]).expect(key);
        assert_eq!(with(&[value, value, "0"]).is_ok(), key != "level_m", "{key}");
    }
    assert_refused(open("rain_mm_h = [[0, 'r.tif'], [2024-06-01T00:10:00Z, 'r.tif']]".to_owned()), "there is none");
}

#[test]
fn the_last_of_some_regular_frames_does_not_rain_on() {
    let folder = Folder::new().with_flat("t.tif", 0.0, "").with_flat("r.tif", 30.0, "");
    let open = |pairs: &str| folder.scenario_on("t.tif", &format!("rain_mm_h = [{pairs}]"));
    assert_refused(open("[0, 'r.tif'], [600, 'r.tif'], [1200, 'r.tif']"), "Add a row with 0 at 1800 s");
    open("[0, 'r.tif'], [600, 'r.tif'], [1200, 'r.tif'], [1800, 0]").unwrap();
    // Steady rain, and a design.
    open("[0, 'r.tif']").unwrap();
    open("[0, 10], [600, 20], [1200, 5]").unwrap();
}

#[test]
fn rounding_noise_below_zero_is_zero() {
    let folder = Folder::new().with_flat("t.tif", 0.0, "").with_flat("r.tif", -1e-9, "").with_flat("bad.tif", -1.0, "");
    let folder = folder
        .with("rates.csv", "time_s,rain_mm_h\n0,-3.5e-15\n600,4\n1200,1.7e-18\n")
        .with("running.csv", "time_s,cumulative rain (mm)\n0,5.00001\n600,5\n1200,6\n");
    for rain in ["'rates.csv'", "'running.csv'", "[[0, -1e-9], [600, 4]]", "[[0, 'r.tif']]"] {
        let scenario = folder.scenario_on("t.tif", &format!("rain_mm_h = {rain}")).expect(rain);
        assert_eq!(scenario.rain[0].m_s.read(Window::new(0, 0, 1, 1)).unwrap(), [0.0], "{rain}");
    }
    for key in ["initial_depth", "infiltration_mm_h"] {
        folder.scenario_on("t.tif", &format!("{key} = 'r.tif'")).expect(key);
        assert_refused(folder.scenario_on("t.tif", &format!("{key} = 'bad.tif'")), "is -1 at x = ");
    }
    assert_refused(folder.scenario_on("t.tif", "rain_mm_h = [[0, -0.1]]"), "must be from 0");
}

#[test]
fn one_faulty_cell_of_a_large_raster_is_refused_before_the_run_with_its_member() {
    let large = "-outsize 2400 2400 -co TILED=YES -co COMPRESS=DEFLATE";
    let folder = Folder::new().with_flat("t.tif", 5.0, large).with_flat("fine.tif", 0.03, large);
    let folder = folder.with_flat("coarse.tif", 0.03, "").with_flat("hole.tif", -5.0, "-srcwin 39 39 1 1");
    folder.run("for f in fine coarse; do cp $f.tif bad-$f.tif; gdalwarp -q hole.tif bad-$f.tif; done");
    for size in ["fine", "coarse"] {
        let members = |last: &str| {
            let rain = format!("rain_mm_h = [[0, '{size}.tif'], [60, '{last}.tif'], [120, 0]]");
            format!("[[member]]\nname = 'plain'\nrain_mm_h = 1\n[[member]]\nname = 'radar'\n{rain}")
        };
        folder.scenario_on("t.tif", &members(size)).unwrap();
        let refused = || folder.scenario_on("t.tif", &members(&format!("bad-{size}")));
        assert_refused(refused(), "`rain_mm_h` is -5 at x = 500390.");
        assert_refused(refused(), r#"(in member "radar")"#);
        assert_refused(folder.scenario_on("t.tif", &format!("manning = 'bad-{size}.tif'")), "`manning` is -5");
    }
    // Where there is no terrain, a pixel may hold anything.
    folder.run("gdalwarp -q hole.tif t.tif && gdal_translate -q -a_nodata -5 t.tif clipped.tif");
    folder.scenario_on("clipped.tif", "manning = 'bad-coarse.tif'").unwrap();
}

#[test]
fn margins_are_the_nodata_that_a_straight_line_reaches_from_a_side() {
    // An island, and a mainland with a bay that opens to the north and a lake.
    let land = ["..#.##", "#.#.##", "..####", "..#.#.", "..###."];
    let height = move |cell: Cell| if land[cell.row / 256].as_bytes()[cell.col / 256] == b'#' { 1.0 } else { f64::NAN };
    let mut flow = Flow::sequential(None);
    let margins = Margins::find(&mut flow, &Raster::from_fn(Grid::new(1200, 1500, 1.0), height)).unwrap();
    let cells = [(9, 9), (9, 800), (300, 9), (300, 256), (800, 800), (1199, 1300)];
    assert_eq!(cells.map(|(row, col)| margins.skip(Cell { row, col })), [512, 1024, 9, 512, 800, 1536]);
    assert_eq!(Margins::default().skip(Cell { row: 9, col: 9 }), 9);
    flow.close(Ok(())).unwrap();
}

#[test]
fn frames_that_a_node_opens_late_are_those_that_the_command_has_checked() {
    let frame = |side: usize, mm_h: usize| {
        let header =
            format!("ncols {side}\nnrows {side}\nxllcorner 500000\nyllcorner 4000000\ncellsize {}\n", 400 / side);
        header + &String::from_iter((0..side * side).map(|pixel| format!("{} ", mm_h + pixel % 7)))
    };
    let write = |folder: Folder, at| folder.with(&format!("{at}.asc"), frame([2, 2, 4, 40][at % 4], at));
    let folder = (0..20).fold(Folder::new().with_flat("t.tif", 0.0, ""), write);
    let pairs = String::from_iter((0..20).map(|at| format!("[{}, '{at}.asc'], [{}, 1], ", 120 * at, 120 * at + 60)));
    let checked = folder.scenario_on("t.tif", &format!("rain_mm_h = [{pairs}[2400, 0]]")).unwrap();
    let mut flow = Flow::sequential(None);
    let late = Scenario::open_in(&mut flow, &folder.path("s.toml")).unwrap();
    let contents = |spell: &ledgerline_flood_io::Rain| {
        let coarse = if let ledgerline_flood_io::Field::Raster(raster) = &spell.m_s { raster.coarse() } else { None };
        let coarse = coarse.map(|it| [&it.pixels, &it.places].map(|it| it.read(it.grid().window()).unwrap()));
        (spell.from_s, spell.m_s.read(Window::new(0, 0, 40, 40)).unwrap(), coarse)
    };
    assert!(late.rain.iter().map(contents).eq(checked.rain.iter().map(contents)));
    flow.close(Ok(())).unwrap();
}
