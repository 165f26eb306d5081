//! A flood that loses a node keeps its discharges, maxima, readings and ledger.

#[path = "flood/gpu.rs"]
mod gpu;
mod support;

use std::fs;

use support::Scene;

/// A short flood wave, whose peaks have passed the upper reach long before the end, and whose blocks wake late.
const RIVER: &str = "terrain = { seed = 1, rows = 300, cols = 900, cell_m = 20 }\nduration_s = 10000\n\
                     infiltration_mm_h = { model = 'horton', initial_mm_h = 9, final_mm_h = 2, decay_per_h = 3 }\n\
                     snapshots_s = [1000]\n\
                     edges = \"closed\"\nboundary = [{ edge = \"east\", kind = \"free\" }]\n\
                     [[inflow]]\nx = 10\ny = 3000\nm3_s = [[0, 0], [300, 3000], [1500, 300]]\n\
                     [[gauge]]\nname = \"inlet\"\nx = 50\ny = 3000\n\
                     [[section]]\nname = \"reach\"\nline = [[900, 0], [4000, 6000]]\n\
                     [[culvert]]\nline = [[1300, 3000], [9000, 2500]]\nwidth_m = 30\nheight_m = 3\n\
                     flap = true\nopening = [[0, 0], [3000, 1]]\n\
                     [[pump]]\nline = [[300, 3000], [15000, 2000]]\nm3_s = 40\n\
                     [[pump]]\nx = 600\ny = 3000\nm3_s = 60\non_m = 133\noff_m = 132\n\
                     [[bridge]]\nline = [[700, 2000], [800, 4000]]\nsoffit_m = 133\ndeck_m = 134\nform_loss = 0.5\n\
                     [[weir]]\nline = [[1500, 0], [1400, 6000]]\ncrest_m = 134\n\
                     breach = { time_s = 1200, duration_s = 600, x = 1450, y = 3000, width_m = 150 }\n";
const FILES: [&str; 15] = [
    "depth.tif",
    "depth_001000s.tif",
    "max_depth.tif",
    "max_speed.tif",
    "arrival_s.tif",
    "max_depth.png",
    "max_level.tif",
    "max_hazard.tif",
    "gauges.csv",
    "levels.csv",
    "sections.csv",
    "culverts.csv",
    "structures.csv",
    "volume.json",
    "boundaries.geojson",
];

fn files(scene: &Scene, names: &[&str]) -> Vec<Vec<u8>> {
    names.iter().map(|file| fs::read(scene.path("out").join(file)).unwrap()).collect()
}

/// Solves a scenario sequentially, and then on three nodes of which one is lost, with the same results.
fn assert_outlasts_a_loss(scene: &Scene, scenario: &str, names: &[&str]) {
    let reference = scene.run("--sequential", &format!("flood {scenario}")).complete();
    let expected = files(scene, names);
    for recovery in ["replay", "roll-back"] {
        _ = fs::remove_dir_all(scene.path("state"));
        // The loss most often comes at full speed. However late it is, the brake keeps it within the solve.
        fs::create_dir(scene.path("brake")).unwrap();
        let options = format!("--nodes 3 --save-every 0.1 --recovery {recovery}");
        let mut run = scene.start(&options, &format!("./program braked-flood {scenario}"));
        let before = run.until_saved(reference.count("tasks") / 10);
        run.destroy(&[&before.nodes[1]]);
        assert!(run.until("a status", |_| true).tasks_done < reference.count("tasks"));
        scene.release();
        let ended = run.wait().complete();
        assert_eq!(ended.count("recoveries"), 1);
        assert_eq!(ended.values(), reference.values());
        assert_eq!(ended.count("cell_updates"), reference.count("cell_updates"));
        assert!(files(scene, names) == expected, "a file differs after {recovery}");
    }
}

#[test]
fn a_flood_that_loses_a_node_and_its_disk_has_the_sequential_bytes() {
    let scene = Scene::new();
    fs::write(scene.path("river.toml"), RIVER).unwrap();
    assert_outlasts_a_loss(&scene, "river.toml", &FILES);
}

#[test]
fn so_has_one_on_subgrid_terrain() {
    let scene = Scene::new();
    let height = |row: i32, col: i32| 0.02 * f64::from((row - 150).abs() - col) + 0.03 * f64::from(row * col % 11);
    let heights = String::from_iter((0..301 * 903).map(|at| format!("{:.2} ", 50.0 + height(at / 903, at % 903))));
    fs::write(scene.path("bed.asc"), format!("ncols 903\nnrows 301\nxllcorner 0\nyllcorner 0\ncellsize 5\n{heights}"))
        .unwrap();
    let keys = "terrain = { files = 'bed.asc', cell_m = 10, subgrid = true }\nduration_s = 2500\nsnapshots_s = [1000]\n\
                edges = 'closed'\ninflow = [{ x = 20, y = 750, m3_s = 300 }]\ngauge = [{ name = 'g', x = 900, y = 750 }]";
    fs::write(scene.path("river.toml"), keys).unwrap();
    assert_outlasts_a_loss(&scene, "river.toml", &[&FILES[..10], &["volume.json"]].concat());
}

#[test]
fn so_has_one_with_a_sewer_wind_and_a_breach_that_waits_for_its_level() {
    let (scene, mut network) = (Scene::new(), "[OPTIONS]\nFLOW_UNITS CMS\n[OUTFALLS]\n12 60 FREE\n".to_owned());
    for node in 0..12 {
        let (invert_m, x) = (100 - 3 * node, 300 + 1400 * node);
        network += &format!("[JUNCTIONS]\n{node} {invert_m} 9\n[COORDINATES]\n{node} {x} 3000\n");
        network += &format!("[CONDUITS]\n{node} {node} {} 1400 0.013 0 0\n[XSECTIONS]\n{node} CIRCULAR 1\n", node + 1);
    }
    fs::write(scene.path("net.inp"), network).unwrap();
    let keys = "sewer = { swmm = 'net.inp' }\nwind = { speed_m_s = 20, from_deg = 200 }";
    let river = RIVER.replace("time_s = 1200", "level_m = 133").replace("10000", "4000");
    fs::write(scene.path("river.toml"), format!("{keys}\n{river}")).unwrap();
    assert_outlasts_a_loss(&scene, "river.toml", &[&FILES[..], &["sewer_flows.csv", "sewer_peaks.csv"]].concat());
    let [report, volume] =
        ["report.json", "volume.json"].map(|it| fs::read_to_string(scene.path("out").join(it)).unwrap());
    assert!(report.contains("when the water reached 133 m") && volume.contains("sewer_outflow_m3"));
}

#[test]
fn so_has_one_with_other_maps_and_snapshots() {
    let scene = Scene::new();
    let keys = "maps = ['time_of_peak_s', 'duration_s']\nsnapshots = ['level', 'velocity']\nmaxima_from_s = 1300";
    fs::write(scene.path("river.toml"), format!("{keys}\n{RIVER}")).unwrap();
    let files = [
        "time_of_peak_s.tif",
        "duration_s.tif",
        "level_001000s.tif",
        "velocity_x_001000s.tif",
        "velocity_y_001000s.tif",
    ];
    assert_outlasts_a_loss(&scene, "river.toml", &files);
}

#[test]
fn a_flood_that_is_continued_on_other_nodes_through_a_loss_has_the_bytes_of_one_run() {
    let scene = Scene::new();
    let write = |file: &str, text: String| fs::write(scene.path(file), text).unwrap();
    write("whole.toml", RIVER.into());
    write("first.toml", format!("keep_state = true\n{}", RIVER.replace("duration_s = 10000", "duration_s = 1000")));
    write("rest.toml", format!("keep_state = true\ncontinue_from = 'yesterday'\n{RIVER}"));
    scene.run("--sequential", "flood whole.toml").complete();
    let expected = files(&scene, &FILES);
    scene.run("--nodes 2", "flood first.toml").complete();
    fs::rename(scene.path("out"), scene.path("yesterday")).unwrap();
    _ = fs::remove_dir_all(scene.path("state"));
    assert_outlasts_a_loss(&scene, "rest.toml", &FILES);
    assert!(files(&scene, &FILES) == expected);
}

#[test]
fn a_state_with_a_flipped_bit_is_not_continued() {
    let basin = "terrain = { rows = 12, cols = 16, cell_m = 50 }\nrain_mm_h = 90\nkeep_state = true\n";
    for (members, state) in [("", "yesterday/state"), ("[[member]]\nname = 'a'", "yesterday/a/state")] {
        let scene = Scene::new();
        let write = |file: &str, keys: &str| fs::write(scene.path(file), format!("{basin}{keys}\n{members}")).unwrap();
        write("first.toml", "duration_s = 600");
        write("rest.toml", "duration_s = 900\ncontinue_from = 'yesterday'");
        scene.run("--sequential", "flood first.toml").complete();
        fs::rename(scene.path("out"), scene.path("yesterday")).unwrap();
        for file in ["fork/blocks.bin", "summary.bin", "end/depth.tif"].map(|file| format!("{state}/{file}")) {
            let whole = fs::read(scene.path(&file)).unwrap();
            let mut damaged = whole.clone();
            damaged[whole.len() / 2] ^= 16;
            fs::write(scene.path(&file), damaged).unwrap();
            scene.run("--sequential", "flood rest.toml").says(2, &[&file, "not as its run wrote it"]);
            fs::write(scene.path(&file), whole).unwrap();
        }
        scene.run("--sequential", "flood rest.toml").complete();
    }
}

#[test]
fn an_ensemble_that_loses_a_node_has_the_sequential_bytes() {
    let scene = Scene::new();
    let members =
        "[[member]]\nname = 'a'\nduration_s = 4000\n[[member]]\nname = 'b'\nduration_s = 5000\nmanning = 0.1\n";
    fs::write(scene.path("both.toml"), format!("{RIVER}{members}")).unwrap();
    let names = ["max_depth.tif", "flooded_share.tif", "a/depth.tif", "a/volume.json", "b/depth.tif", "b/sections.csv"];
    assert_outlasts_a_loss(&scene, "both.toml", &names);
}

/// 100 tiles of a slope under the storm of flood-io's fixtures, which has a file for each frame. Returns the scenario's keys.
fn tiles_under_radar(scene: &Scene) -> &'static str {
    for folder in ["lidar", "radar"] {
        fs::create_dir(scene.path(folder)).unwrap();
    }
    for (row, col) in (0..100).map(|tile| (tile / 10, tile % 10)) {
        let height = |at: usize| f64::from(col * 40 + at as u32 % 40) * 0.05 + (at / 40 % 7) as f64 * 0.02 + 10.0;
        let (x, y) = (499_000 + 200 * col, 5_399_000 + 200 * row);
        let heights = String::from_iter((0..1600).map(|at| format!("{} ", height(at))));
        let text = format!("ncols 40\nnrows 40\nxllcorner {x}\nyllcorner {y}\ncellsize 5\n{heights}");
        fs::write(scene.path(&format!("lidar/{row}{col}.asc")), text).unwrap();
        fs::write(scene.path(&format!("lidar/{row}{col}.prj")), "EPSG:32632").unwrap();
    }
    for name in ["radar/a.nc", "radar/b.nc", "radar/c.nc"] {
        fs::copy(format!("{}/../flood-io/tests/fixtures/rain/{name}", env!("CARGO_MANIFEST_DIR")), scene.path(name))
            .unwrap();
    }
    "terrain = { files = 'lidar', cell_m = 12.5 }\nstart = 2024-05-01T06:00:00Z\nrain_mm_h = 'radar'\nsolver = { block = 40 }\n"
}

#[test]
fn members_on_tiles_under_radar_that_lose_a_node_have_the_sequential_bytes() {
    let scene = Scene::new();
    let members = "[[member]]\nname = 'a'\n[[member]]\nname = 'b'\nduration_s = 3000\nstart = 2024-05-01T06:10:00Z\n";
    fs::write(scene.path("s.toml"), format!("{}duration_s = 3600\n{members}", tiles_under_radar(&scene))).unwrap();
    assert_outlasts_a_loss(
        &scene,
        "s.toml",
        &["max_depth.tif", "a/depth.tif", "a/volume.json", "b/depth.tif", "b/volume.json"],
    );
}

#[test]
fn a_flood_under_radar_that_is_continued_has_the_bytes_of_one_run() {
    let names = ["depth.tif", "max_depth.tif", "volume.json"];
    // Between two frames, and within one.
    for end_s in [2400, 1500] {
        let scene = Scene::new();
        let keys = tiles_under_radar(&scene);
        let run = |options: &str, more: &str| {
            _ = fs::remove_dir_all(scene.path("state"));
            fs::write(scene.path("s.toml"), format!("{keys}{more}")).unwrap();
            scene.run(options, "flood s.toml").complete();
        };
        run("--sequential", "duration_s = 3600");
        let expected = files(&scene, &names);
        run("--nodes 2", &format!("duration_s = {end_s}\nkeep_state = true"));
        fs::rename(scene.path("out"), scene.path("yesterday")).unwrap();
        run("--nodes 3", "duration_s = 3600\ncontinue_from = 'yesterday'");
        assert!(files(&scene, &names) == expected, "after {end_s} s");
        // A forecast need not repeat the past.
        fs::remove_file(scene.path("radar/c.nc")).unwrap();
        run("--sequential", "duration_s = 3600\ncontinue_from = 'yesterday'");
        assert!(files(&scene, &names) == expected, "with no first frame, after {end_s} s");
    }
}

/// The river never comes near the faulty corner.
#[test]
fn the_nodes_refuse_a_faulty_cell_of_a_large_raster_before_the_first_step() {
    let scene = Scene::new();
    let grid = |file: &str, (side, at, cell_m): (usize, u32, u32), values: &str| {
        let header = format!("ncols {side}\nnrows {side}\nxllcorner {at}\nyllcorner {at}\ncellsize {cell_m}\n");
        fs::write(scene.path(file), header + "NODATA_value -1\n" + values).unwrap();
    };
    grid("near.asc", (50, 0, 1), &"5 ".repeat(2500));
    grid("far.asc", (2, 4198, 1), "5 5 5 5");
    grid("pit.asc", (2, 4198, 1), "5 5 5 -3000");
    grid("holed.asc", (2, 0, 2100), "1 -1 1 1");
    grid("rimmed.asc", (2, 0, 2100), "-1 0.05 0.05 -1");
    let river = "inflow = [{ x = 1, y = 1, m3_s = 0.01 }]";
    let run = |far: &str, keys: &str| {
        let head = format!("terrain = ['near.asc', '{far}']\nedges = 'closed'\nduration_s = 10\n");
        fs::write(scene.path("s.toml"), head + keys).unwrap();
        scene.run("--nodes 2 --fresh", "flood s.toml")
    };
    for water in [river, "rain_mm_h = 5"] {
        run("pit.asc", water).failed(2, &["pit.asc: row 1, column 1 (from 0) is at -3000 m"]);
    }
    let late = "[[member]]\nname = 'wet'\nrain_mm_h = [[0, 0], [9, 'holed.asc']]";
    run("far.asc", late).failed(2, &["check cells", "`rain_mm_h` is nodata (-1) at x = 4198.5", "member \"wet\""]);
    scene.ledgerline("plan --nodes 2 flood s.toml").says(2, &["`rain_mm_h` is nodata"]);
    run("far.asc", &format!("manning = 'rimmed.asc'\n{river}")).complete();
}

#[test]
fn blocks_change_nodes_for_a_lasting_storm_and_not_for_a_brief_one() {
    let moved_after = |duration_s: u32| {
        let scene = Scene::new();
        let write = |file: &str, text: String| fs::write(scene.path(file), text).unwrap();
        let grid =
            |row: String| "ncols 256\nnrows 64\nxllcorner 0\nyllcorner 0\ncellsize 10\n".to_owned() + &row.repeat(64);
        write("plain.asc", grid("5 ".repeat(256) + "\n"));
        write("west.asc", grid("60 ".repeat(128) + &"0 ".repeat(128) + "\n"));
        let keys = "terrain = 'plain.asc'\nrain_mm_h = [[0, 0], [300, 'west.asc']]\nedges = 'closed'";
        write("storm.toml", format!("{keys}\nduration_s = {duration_s}\n[solver]\nblock = 32\nmax_dt_s = 1"));
        scene.run("--nodes 2 --balance never", "flood storm.toml").complete();
        // A block's ground is never written, so it stays with the block's first node.
        let tiles = fs::read_to_string(scene.path("out/tiles.jsonl")).unwrap();
        let nodes = |kind| tiles.lines().filter(move |line| line.contains(kind)).map(|line| line.rsplit(':').next());
        nodes("\"ground ").zip(nodes("\"records ")).filter(|(first, last)| first != last).count()
    };
    assert_eq!(moved_after(600), 0);
    assert!(moved_after(6000) > 0);
}

#[test]
fn a_flood_on_its_default_nodes_has_a_second_copy_of_its_saves() {
    let scene = Scene::new();
    // It would run for hours, so it is still running when it has saved.
    let storm = "terrain = { seed = 1, rows = 200, cols = 200, cell_m = 10 }\nduration_s = 1e8\nrain_mm_h = 20\n\
                 output_every_s = 1e6\n";
    fs::write(scene.path("storm.toml"), storm).unwrap();
    let mut run = scene.start("--save-every 0.1", "flood storm.toml");
    let before = run.until_saved(1);
    assert_eq!(before.nodes[0].backups.len(), 1);
    run.destroy(&[&before.nodes[0]]);
    run.until("a recovery", |view| view.recoveries == 1 && view.tasks_saved > before.tasks_saved);
}
