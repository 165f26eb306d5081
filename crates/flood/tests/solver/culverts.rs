//! Culverts, against the laws of the orifice, the weir and the full pipe.

use std::f64::consts::PI;
use std::path::Path;

use ledgerline_flood::io::{Culvert, Edge, Fills, Initial, KeptState, LevelBoundary, Window};

use crate::same_bits::assert_same;
use crate::turned::Turned;
use crate::*;

/// 40 m long and 1 m high.
pub fn culvert(ends: [Cell; 2], width_m: Option<f64>) -> Culvert {
    let (length_m, height_m, barrels, manning, entry_loss) = (40.0, 1.0, 1.0, 0.013, 0.5);
    Culvert {
        name: format!("{ends:?}").replace(',', ""),
        ends,
        invert_m: None,
        length_m,
        width_m,
        height_m,
        barrels,
        manning,
        entry_loss,
        has_flap: false,
        strips: Vec::new(),
        opening: None,
    }
}

/// The steady depth of a pool that is fed `m3_s`, and drains through a dam into a sea, two blocks away.
fn headwater_m(turned: Turned, width_m: Option<f64>, invert_m: [f64; 2], m3_s: f64, tail_m: f64) -> f64 {
    let mut scenario = turned.scenario(25_000.0, 0.03, |x, _| if (100.0..650.0).contains(&x) { 20.0 } else { 0.0 });
    (scenario.edges, scenario.levels) = (Edges::Closed, vec![turned.level(turned.end, &[(0.0, tail_m)])]);
    (scenario.initial, scenario.inflows) = (Initial::Level(tail_m), vec![turned.across(0.0, &[(0.0, m3_s)])]);
    scenario.initial_fills = Some(Fills::All);
    let (pool, sea) = (turned.cell(95.0, 15.0), turned.cell(655.0, 15.0));
    scenario.culverts = vec![Culvert { invert_m: Some(invert_m), ..culvert([sea, pool], width_m) }];
    let run = Run::of(&scenario);
    run.assert_balanced();
    turned.map(&run, "depth.tif")(55.0, 15.0)
}

#[test]
fn a_drowned_pipe_loses_its_entry_friction_and_exit_heads() {
    let speed: f64 = 2.0 / (PI / 4.0);
    let loss_m = 1.5 * speed * speed / (2.0 * GRAVITY) + 40.0 * (0.013 * speed).powi(2) / 0.25_f64.powf(4.0 / 3.0);
    for turned in Turned::each(72, 3, 10.0) {
        assert_within(headwater_m(turned, None, [0.0; 2], 2.0, 3.0) - 3.0, loss_m, 0.01);
    }
}

#[test]
fn a_steep_culvert_is_a_weir_at_low_flow_and_an_orifice_at_high_flow() {
    for turned in Turned::each(72, 3, 10.0) {
        let head_m = |m3_s| headwater_m(turned, Some(2.0), [2.0, 5.0], m3_s, 1.0) - 5.0;
        assert_within(head_m(2.0), f64::powf(2.0 / 1.705 / 2.0, 2.0 / 3.0), 0.01);
        assert_within(head_m(8.0), 0.5 + f64::powi(8.0 / (0.6 * 2.0), 2) / (2.0 * GRAVITY), 0.01);
    }
}

#[test]
fn a_pit_of_one_cell_fills_to_the_lakes_level_and_comes_to_rest() {
    let pit = Cell { row: 5, col: 50 };
    let grid = Grid::new(40, 60, 10.0);
    let mut scenario = scenario(grid, 6000.0, move |cell| if cell.col < 40 || cell == pit { 0.0 } else { 20.0 });
    scenario.initial = Initial::Depth(Raster::from_fn(grid, |cell| if cell.col < 40 { 2.0 } else { 0.0 }));
    (scenario.culverts, scenario.gauges) = (vec![culvert([Cell { row: 5, col: 39 }, pit], None)], vec![gauge(pit)]);
    let run = Run::of(&scenario);
    assert_within(run.m3("stored"), run.m3("initial"), 1e-7);
    assert!(run.readings()[5..].iter().all(|row| (row[1] - 2.0).abs() < 0.01), "{:?}", run.readings());
    let most_m = run.map("max_depth.tif")[5 * 60 + 50];
    assert!(most_m < 2.6, "{most_m} m");
}

/// Two lakes whose levels are held, with a dam between them. The culvert runs `down` rows and `along` columns, from a
/// mouth in row 10 and column 10.
pub fn lakes(cell_m: f64, (down, along): (usize, usize), [first_m, second_m]: [f64; 2], duration_s: f64) -> Scenario {
    let grid = Grid::new(21 + down, 21 + along, cell_m);
    let is_dam = move |cell: Cell| (11..10 + along).contains(&cell.col);
    let mut scenario = scenario(grid, duration_s, move |cell| if is_dam(cell) { 20.0 } else { 0.0 });
    let depth_m = move |cell: Cell| if is_dam(cell) { 0.0 } else { [first_m, second_m][usize::from(cell.col > 10)] };
    let held = |edge, col, m| LevelBoundary {
        points: Vec::new(),
        stretch: Stretch::of_cells(edge, Window::new(0, col, grid.rows, 1)),
        level_m: Series::new(vec![(0.0, m)]),
    };
    scenario.levels = vec![held(Edge::West, 0, first_m), held(Edge::East, grid.cols - 1, second_m)];
    let ends = [Cell { row: 10, col: 10 }, Cell { row: 10 + down, col: 10 + along }];
    (scenario.initial, scenario.gauges) = (Initial::Depth(Raster::from_fn(grid, depth_m)), ends.map(gauge).to_vec());
    scenario.culverts = vec![Culvert { length_m: cell_m * (down as f64).hypot(along as f64), ..culvert(ends, None) }];
    let across = |col: f64| section(&grid, &[[col * cell_m, 0.0], [col * cell_m, grid.north]]);
    scenario.sections = vec![across(11.0 + 0.5 * along as f64), across(15.0 + along as f64)];
    scenario.output_every_s = duration_s / 1000.0;
    scenario
}

/// The last hundred readings of one column of a table.
pub fn last(run: &Run, file: &str, column: usize) -> Vec<f64> {
    run.rows(file).iter().rev().take(100).map(|row| row[1 + column]).collect()
}

pub fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

#[test]
fn a_drowned_culvert_passes_its_law_steadily_at_any_time_step() {
    for (cell_m, way, width_m, barrels, levels_m) in [
        (5.0, (0, 3), Some(5.0), 1.0, [2.2, 2.0]),
        (5.0, (0, 3), Some(5.0), 1.0, [2.0, 2.02]),
        (4.0, (9, 8), None, 3.0, [2.5, 3.0]),
        (100.0, (0, 2), None, 1.0, [3.0, 2.0]),
        (5.0, (3, 70), None, 1.0, [3.0, 2.0]),
    ] {
        for max_dt_s in [None, Some(0.05 * cell_m)] {
            let mut scenario = lakes(cell_m, way, levels_m, 1000.0 * cell_m);
            scenario.solver.max_dt_s = max_dt_s;
            scenario.culverts[0] = Culvert { width_m, barrels, ..scenario.culverts[0].clone() };
            let run = Run::of(&scenario);
            run.assert_balanced();
            let (area_m2, radius_m) = width_m.map_or((PI / 4.0, 0.25), |m| (m, m / (2.0 * m + 2.0)));
            let losses =
                1.5 + 2.0 * GRAVITY * 0.013_f64.powi(2) * scenario.culverts[0].length_m / radius_m.powf(4.0 / 3.0);
            let fall_m = mean(&last(&run, "gauges.csv", 0)) - mean(&last(&run, "gauges.csv", 1));
            let law_m3_s = barrels * area_m2 * (2.0 * GRAVITY * fall_m.abs() / losses).sqrt().copysign(fall_m);
            assert_within(mean(&last(&run, "sections.csv", 1)), law_m3_s, 0.02);
            for m3_s in [last(&run, "sections.csv", 0), last(&run, "culverts.csv", 0)].concat() {
                assert_within(m3_s, law_m3_s, 0.01);
            }
        }
    }
}

#[test]
fn a_section_counts_a_culvert_by_the_way_that_each_is_drawn() {
    for turned in Turned::each(40, 5, 10.0) {
        let mut scenario = turned.scenario(6000.0, 0.03, |x, _| if (50.0..350.0).contains(&x) { 20.0 } else { 0.0 });
        (scenario.edges, scenario.levels) = (Edges::Closed, vec![turned.level(turned.end, &[(0.0, 0.5)])]);
        scenario.inflows = vec![turned.across(0.0, &[(0.0, 0.0), (600.0, 2.0)])];
        let ends = [[45.0, 5.0], [355.0, 45.0], [355.0, 25.0], [45.0, 35.0]].map(|[x, y]| turned.cell(x, y));
        scenario.culverts = vec![culvert([ends[0], ends[1]], None), culvert([ends[2], ends[3]], Some(2.0))];
        let named = |line: &[[f64; 2]]| Section { name: format!("{:?}", line[0]), faces: turned.faces(line) };
        // The first is in the open, and the last crosses both culverts three times.
        let zigzag = [[100.0, 0.0], [140.0, 50.0], [200.0, 0.0], [330.0, 50.0]];
        let lines = [&[[20.0, 0.0], [20.0, 50.0]][..], &[[320.0, 50.0], [320.0, 0.0]], &zigzag];
        scenario.sections = lines.map(named).to_vec();
        let run = Run::of(&scenario);
        let sections = run.rows("sections.csv").pop().unwrap();
        assert_within(sections[1].abs(), 2.0, 0.01);
        assert_within(-sections[2], sections[1], 0.01);
        assert_within(sections[3], sections[1], 0.01);
        let culverts = run.rows("culverts.csv").pop().unwrap();
        assert!(culverts[1] > 0.1 && culverts[2] < -0.1, "{culverts:?}");
        assert_within(culverts[1] - culverts[2], 2.0, 0.01);
    }
}

#[test]
fn a_wider_box_never_holds_back_more_water() {
    for bank_m in [0.6, 5.0] {
        let headwater_m = |width_m| {
            let bed = move |Cell { row, col }| match (row, col) {
                (_, 30) | (0 | 4, _) => 5.0,
                _ => (if row == 2 { 0.0 } else { bank_m }) - 0.005 * col as f64,
            };
            let mut scenario = scenario(Grid::new(5, 60, 5.0), 7200.0, bed);
            scenario.gauges = vec![gauge(Cell { row: 2, col: 27 })];
            open_only(&mut scenario, Edge::East);
            scenario.inflows = vec![inflow(2, 0, &[(0.0, 0.0), (1800.0, 12.0)])];
            let ends = [29, 31].map(|col| Cell { row: 2, col });
            scenario.culverts = vec![Culvert { height_m: 1.5, length_m: 10.0, ..culvert(ends, Some(width_m)) }];
            Run::of(&scenario).readings().pop().unwrap()[1]
        };
        let depths_m = [3.0, 5.0, 5.2, 7.0, 10.0, 10.5, 16.0].map(headwater_m);
        assert!(depths_m.array_windows().all(|[narrow, wide]| wide < narrow), "{depths_m:?}");
    }
}

#[test]
fn lakes_at_one_level_stay_at_rest_and_a_dry_culvert_passes_nothing() {
    for (level_m, invert_m) in [(2.3, None), (0.7, Some([0.4, 0.1])), (0.3, Some([0.4, 0.1])), (0.0, Some([-0.05; 2]))]
    {
        let mut scenario = lakes(5.0, (5, 30), [level_m; 2], 600.0);
        (scenario.levels, scenario.culverts[0].invert_m) = (Vec::new(), invert_m);
        let run = Run::of(&scenario);
        assert_eq!(greatest(run.map("max_speed.tif")), 0.0);
        assert_eq!(run.m3("stored"), run.m3("initial"));
        assert!(run.rows("culverts.csv").iter().all(|row| row[1] == 0.0));
    }
}

#[test]
fn a_steep_culvert_drains_once_its_flood_has_passed() {
    let mut scenario = scenario(Grid::new(3, 60, 5.0), 4000.0, |cell| match cell.col {
        ..3 => 10.0,
        3..50 => 30.0,
        _ => 0.0,
    });
    scenario.inflows = vec![inflow(1, 0, &[(0.0, 0.0), (60.0, 2.0), (200.0, 2.0), (210.0, 0.0)])];
    let ends = [50, 2].map(|col| Cell { row: 1, col });
    scenario.culverts = vec![Culvert { length_m: 240.0, ..culvert(ends, Some(2.0)) }];
    let run = Run::of(&scenario);
    run.assert_balanced();
    let below_m3: f64 = run.map("depth.tif").chunks(60).flat_map(|row| &row[50..]).map(|m| 25.0 * m).sum();
    // The pool below backs 3 m³ up into the barrel.
    assert_within(below_m3 + 3.0, run.m3("inflow"), 0.003);
}

#[test]
fn culverts_that_cross_and_share_cells_give_the_same_bits_at_every_cut() {
    let mut scenario = lakes(5.0, (30, 40), [4.0, 0.5], 300.0);
    let cell = |row, col| Cell { row, col };
    scenario.culverts.extend([
        culvert([cell(47, 50), cell(10, 10)], Some(17.0)),
        culvert([cell(31, 9), cell(0, 52)], Some(2.0)),
        culvert([cell(16, 3), cell(15, 3)], None),
        culvert([cell(40, 50), cell(1, 50)], None),
    ]);
    scenario.solver.block = Some(400);
    let whole = Run::of(&scenario);
    whole.assert_balanced();
    for block in [24, 28, 32, 44] {
        scenario.solver.block = Some(block);
        assert_same(&whole, &Run::of(&scenario), &["culverts.csv"], &format!("blocks of {block}"));
    }
    let mut rest = scenario.clone();
    (scenario.duration_s, scenario.keep_state) = (150.0, true);
    let first = Run::of(&scenario);
    (rest.continue_from, rest.solver) = (Some(KeptState::open(first.0.path()).unwrap()), Default::default());
    assert_same(&whole, &Run::of(&rest), &["culverts.csv"], "a cut in time");

    // A culvert that has moved a little hands its water on, and one that is gone can't.
    rest.culverts[0].ends[1].col += 1;
    Run::of(&rest).assert_balanced();
    rest.culverts.remove(2);
    rest.culverts.pop();
    assert!(Model::new(rest).err().unwrap().to_string().contains("Keep that culvert"));
}

#[test]
fn a_state_without_chains_hands_on_the_water_in_its_culverts() {
    let (fixture, folder) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/state-1"), TempDir::new().unwrap());
    let text =
        std::fs::read_to_string(fixture.join("first.toml")).unwrap().replace("duration_s = 1800", "duration_s = 5400");
    let text = text.replace("\"bed.asc\"", &format!("{:?}\ncontinue_from = {fixture:?}", fixture.join("bed.asc")));
    std::fs::write(folder.path().join("next.toml"), text).unwrap();
    let run = Run::of(&Scenario::open(&folder.path().join("next.toml")).unwrap());
    run.assert_balanced();
    let csv = String::from_utf8(run.bytes("culverts.csv")).unwrap();
    assert!(csv.starts_with("time_s,road,culvert 2\n0,,\n"), "{csv}");
    let flows = csv.lines().last().unwrap().split(',').skip(1).map(|m3_s| m3_s.parse::<f64>().unwrap());
    assert_within(flows.sum(), 4.0, 0.01);
    // All but what the barrels hold has come out.
    let in_culverts_m3 = run.m3("stored") - 25.0 * run.map("depth.tif").iter().sum::<f64>();
    assert!((1.0..25.0).contains(&in_culverts_m3), "{in_culverts_m3} m³");
}
