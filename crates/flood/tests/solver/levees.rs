//! Scenario files with levees: where inflows, gauges, sections and breaches land, and what is refused.

use crate::*;

type Point = [f64; 2];

/// A square of 30 cells of 10 m, with its contents turned about its middle.
#[derive(Clone, Copy, Debug)]
struct Site {
    degrees: f64,
}

const SLANTED: [f64; 8] = [0.0, 17.0, 45.0, 90.0, 122.0, 180.0, 225.0, 301.0];

impl Site {
    /// On the map, from the middle.
    fn at(self, [u, v]: Point) -> Point {
        let (sin, cos) = self.degrees.to_radians().sin_cos();
        [150.0 + u * cos - v * sin, 150.0 + u * sin + v * cos].map(|at| (at * 1e6).round() / 1e6)
    }

    fn line(self, points: &[Point]) -> String {
        format!("line = {:?}\n", Vec::from_iter(points.iter().map(|&point| self.at(point))))
    }

    fn weir(self, points: &[Point], crest_m: f64) -> String {
        format!("[[weir]]\n{}crest_m = {crest_m}\n", self.line(points))
    }

    fn breach(self, point: Point, width_m: f64, keys: &str) -> String {
        let [x, y] = self.at(point);
        format!("breach = {{ x = {x:?}, y = {y:?}, width_m = {width_m:?}, {keys} }}\n")
    }

    fn point(self, table: &str, point: Point) -> String {
        let [x, y] = self.at(point);
        format!("[[{table}]]\nname = '{point:?}'\nx = {x:?}\ny = {y:?}\n")
    }

    /// Each cell's centre, before the turn.
    fn centres(self) -> impl Iterator<Item = Point> {
        let back = Site { degrees: -self.degrees };
        let centre = |at: i32| [f64::from(at % 30) * 10.0 - 145.0, 145.0 - f64::from(at / 30) * 10.0];
        (0..900).map(move |at| back.at(centre(at)).map(|at| at - 150.0))
    }

    /// A checked scenario with closed edges, or its refusal. `cell` gives the bed and the depth.
    fn open(self, cell: impl Fn(Point) -> [f64; 2], keys: &str) -> std::result::Result<(Scenario, TempDir), String> {
        let folder = tempfile::tempdir().unwrap();
        for (layer, name) in ["bed.asc", "depth.asc"].into_iter().enumerate() {
            let cells: String = self.centres().map(|point| format!("{:?} ", cell(point)[layer])).collect();
            let text = format!("ncols 30\nnrows 30\nxllcorner 0\nyllcorner 0\ncellsize 10\n{cells}");
            std::fs::write(folder.path().join(name), text).unwrap();
        }
        let head = "terrain = { file = 'bed.asc', zeros = 'ground' }\ninitial_depth = 'depth.asc'\nedges = 'closed'\nsolver = { block = 16 }\n";
        let path = folder.path().join("s.toml");
        std::fs::write(&path, format!("{head}{keys}")).unwrap();
        let scenario = Scenario::open(&path).and_then(|scenario| scenario.check().map(|()| scenario));
        scenario.map(|scenario| (scenario, folder)).map_err(|error| error.to_string())
    }

    fn run(self, cell: impl Fn(Point) -> [f64; 2], keys: &str) -> Run {
        Run::of(&self.open(cell, keys).unwrap().0)
    }

    /// The water on a map, in the cells whose centres pass a test.
    fn m3(self, run: &Run, map: &str, test: impl Fn(Point) -> bool) -> f64 {
        self.centres().zip(run.map(map)).filter(|(point, _)| test(*point)).map(|(_, depth_m)| 100.0 * depth_m).sum()
    }
}

fn sites(degrees: &[f64]) -> impl Iterator<Item = Site> {
    degrees.iter().map(|&degrees| Site { degrees })
}

fn ring(half_m: f64) -> [Point; 5] {
    [[-1.0, -1.0], [1.0, -1.0], [1.0, 1.0], [-1.0, 1.0], [-1.0, -1.0]].map(|corner| corner.map(|at| at * half_m))
}

fn within(half_m: f64) -> impl Fn(Point) -> bool + Copy {
    move |[u, v]| u.abs().max(v.abs()) < half_m
}

const DRY: fn(Point) -> [f64; 2] = |_| [0.0, 0.0];

#[test]
fn inflows_gauges_and_sections_keep_to_their_own_side_of_a_levee() {
    for site in sites(&SLANTED) {
        // One line stops short of the ring at its first end, and overshoots it at its last.
        let mut keys = format!("duration_s = 600\n{}", site.weir(&ring(73.0), 9.0));
        keys += &format!("[[inflow]]\n{}m3_s = 10\n", site.line(&[[-72.0, -40.0], [76.0, -40.0]]));
        for point in [[72.0, 72.0], [-72.5, 11.0], [30.0, 72.9]] {
            keys += &format!("{}m3_s = 2\n{}", site.point("inflow", point), site.point("gauge", point));
            keys += &site.point("gauge", point.map(|at| at * 1.02));
        }
        let run = site.run(DRY, &keys);
        assert_eq!(site.m3(&run, "max_depth.tif", |point| !within(73.0)(point)), 0.0, "{site:?}");
        assert_within(run.m3("stored"), 9600.0, 1e-4);
        for pair in run.readings().last().unwrap()[1..].chunks(2) {
            assert!(pair[0] > 0.3 && pair[1] == 0.0, "{site:?} {pair:?}");
        }
    }
}

#[test]
fn a_section_from_levee_to_levee_has_all_of_the_river() {
    for site in sites(&SLANTED) {
        let section = format!("[[section]]\nname = 's'\n{}", site.line(&[[2.0, -74.0], [2.0, 74.0]]));
        let inflow = site.point("inflow", [-50.0, 0.0]);
        let keys = format!(
            "duration_s = 300\noutput_every_s = 0.5\n{}{section}{inflow}m3_s = 30\n",
            site.weir(&ring(77.0), 9.0)
        );
        let run = site.run(DRY, &keys);
        let passed_m3 = 0.5 * run.rows("sections.csv").iter().map(|row| row[1]).sum::<f64>();
        assert_within(passed_m3, site.m3(&run, "depth.tif", |[u, _]| u > 2.0), 0.015);
    }
}

/// What a breach lets into a ring in 30 s, from 2 m of water around it.
fn let_in_m3(site: Site, half_m: f64, weirs: &str) -> f64 {
    let sea = |point| [0.0, if within(half_m)(point) { 0.0 } else { 2.0 }];
    site.m3(&site.run(sea, &format!("duration_s = 30\n{weirs}")), "depth.tif", within(half_m))
}

#[test]
fn a_breach_has_its_width_at_corners_joints_overlaps_and_a_rings_start() {
    for (site, half_m) in sites(&SLANTED).zip([75.001, 73.0].into_iter().cycle()) {
        let [a, b, c, d, _] = ring(half_m);
        let on = |u: f64| [u, -half_m];
        for width_m in [6.0, 20.0] {
            let breached = |line: &[Point], point| site.weir(line, 5.0) + &site.breach(point, width_m, "time_s = 0");
            let rest = |from: f64, to: f64| site.weir(&[on(from), b, c, d, a, on(to)], 4.9);
            let cases = [
                breached(&ring(half_m), on(12.0)),
                breached(&ring(half_m), a),
                breached(&ring(half_m), c),
                breached(&[on(-45.0), on(5.0)], on(5.0)) + &rest(5.0, -45.0),
                breached(&[on(-5.0), on(10.0)], on(2.0)) + &rest(10.0, -5.0),
                breached(&[on(-45.0), on(4.0)], on(3.0)) + &rest(5.5, -44.0),
                breached(&[on(-45.0), on(25.0)], on(5.0)) + &rest(-15.0, -30.0),
                breached(&[a, b], b) + &site.weir(&[a, d, c, b], 5.0),
                breached(&ring(half_m), on(5.0)) + &site.weir(&[[-25.0, -half_m + 30.0], on(5.0)], 5.0),
            ];
            let m3 = cases.map(|weirs| let_in_m3(site, half_m, &weirs));
            // The water draws down towards a gap, and one round a corner is only 0.7 as wide from end to end.
            assert_within(m3[0], 30.0 * 1.705 * width_m * 2f64.powf(1.5), 0.3);
            assert!(m3.iter().all(|its| (0.65..1.15).contains(&(its / m3[0]))), "{site:?}, {width_m} m: {m3:?}");
        }
    }
}

#[test]
fn weirs_that_all_but_meet_let_nothing_between_them() {
    for site in sites(&SLANTED) {
        let [a, b, c, d, _] = ring(73.0);
        let open_ring = site.weir(&[[5.5, -73.0], b, c, d, a, [4.5, -73.0]], 5.0);
        let tee = site.weir(&[[-73.0, -100.0], d, c, [73.0, -100.0]], 5.0)
            + &site.weir(&[[-71.0, -73.0], [71.0, -73.0]], 5.0);
        assert_eq!([open_ring, tee].map(|weirs| let_in_m3(site, 73.0, &weirs)), [0.0; 2], "{site:?}");
    }
}

#[test]
fn a_breach_cuts_through_a_bank_of_the_terrain_at_its_time() {
    for site in sites(&SLANTED) {
        let is_bank = |point| within(92.0)(point) && !within(62.0)(point);
        let cell = |point| if is_bank(point) { [3.0, 0.0] } else { [0.0, if within(77.0)(point) { 0.0 } else { 2.0 }] };
        // The weir is all of the bank, or only a piece that is off its middle.
        for line in [&ring(77.0)[..], &[[-20.0, -68.0], [20.0, -68.0]]] {
            let weir = site.weir(line, 3.0) + &site.breach([0.0, -72.0], 30.0, "time_s = 100, crest_m = 0");
            let gauge = site.point("gauge", [0.0, -45.0]);
            let keys = format!("duration_s = 900\noutput_every_s = 20\n{weir}{gauge}");
            let (mut scenario, _folder) = site.open(cell, &keys).unwrap();
            let run = Run::of(&scenario);
            scenario.solver.block = Some(64);
            assert_eq!(run.map("depth.tif"), Run::of(&scenario).map("depth.tif"), "in one block");
            for reading in run.readings() {
                assert_eq!(reading[1] > 0.0, reading[0] > 100.0, "{site:?} {reading:?}");
            }
            let wet_m2 = 100.0 * site.centres().filter(|&point| !is_bank(point)).count() as f64;
            assert_within(run.readings().last().unwrap()[1], run.m3("initial") / wet_m2, 0.1);
        }
    }
}

#[test]
fn a_drowned_breach_is_steady_and_the_same_anywhere_in_a_cell() {
    for site in sites(&[0.0, 90.0, 180.0, 270.0]) {
        let edge = ["east", "north", "west", "south"][site.degrees as usize / 90];
        for width_m in [4.0, 9.0, 14.0] {
            let heads_m = [1.0, 5.0, 8.0].map(|v| {
                let line = [[0.0, -150.0], [0.0, 150.0]];
                let mut keys =
                    format!("duration_s = 3000\noutput_every_s = 7\n[[level]]\nedge = '{edge}'\nlevel_m = 3\n");
                keys += &(site.weir(&line, 8.0) + &site.breach([0.0, v], width_m, "time_s = 0"));
                keys += &format!("[[section]]\nname = 's'\n{}{}", site.line(&line), site.point("gauge", [-65.0, 35.0]));
                keys +=
                    &format!("{}m3_s = [[0, 0], [600, {}]]\n", site.point("inflow", [-105.0, -45.0]), 3.0 * width_m);
                let run = site.run(|_| [0.0, 3.0], &keys);
                for row in &run.rows("sections.csv")[400..] {
                    assert_within(row[1], 3.0 * width_m, 0.02);
                }
                run.readings().last().unwrap()[1] - 3.0
            });
            for head_m in heads_m {
                assert_within(head_m, heads_m[0], 0.05);
                // A cell that is wide open also loses what the stream's contraction costs.
                assert!((1.0..2.0).contains(&(head_m * 2.0 * GRAVITY)), "{head_m} m is not 1 to 2 velocity heads");
            }
        }
    }
}

#[test]
fn a_gate_falls_to_the_sill_that_it_stands_on() {
    let site = Site { degrees: 17.0 };
    let gate = site.weir(&ring(73.0), 5.0) + &site.breach([0.0, -73.0], 20.0, "time_s = 0");
    assert_within(let_in_m3(site, 73.0, &(gate + &site.weir(&ring(73.0), 1.0))), 30.0 * 1.705 * 20.0, 0.15);
}

#[test]
fn what_the_cells_cannot_show_is_refused_by_name() {
    let site = Site { degrees: 0.0 };
    let along = |u: f64, crest_m| site.weir(&[[u, -150.0], [u, 150.0]], crest_m);
    let breach = |keys| site.breach([0.0, 0.0], 20.0, keys);
    let banked: fn(Point) -> [f64; 2] = |[u, v]| [if u.abs() < 10.0 && v < 100.0 { 3.0 } else { 0.0 }, 0.0];
    let inflow = |line: &[Point]| format!("[[inflow]]\n{}m3_s = 1\n", site.line(line));
    let free = "[[boundary]]\nedge = 'west'\nkind = 'free'\n";
    for (cell, tables, words) in [
        (DRY, along(2.0, 5.0) + &site.point("gauge", [2.0, 7.0]), "is on the line of weir 1"),
        (DRY, along(2.0, 5.0) + &inflow(&[[2.0, 0.0], [2.0, 50.0]]), "inflow 1 is on the line of weir 1"),
        (
            DRY,
            along(2.0, 5.0) + &inflow(&[[-50.0, 0.0], [50.0, 0.0]]),
            "inflow 1 crosses weir 1 at x = 152.0, y = 150.0",
        ),
        (
            DRY,
            along(-3.0, 5.0) + &along(3.0, 5.0) + &site.point("gauge", [0.0; 2]),
            "has no cell near it on its own side",
        ),
        (DRY, along(-3.0, 5.0) + &breach("time_s = 0") + &along(3.0, 5.0), "weir 1 would be shut by weir 2"),
        (DRY, along(0.0, 5.0) + &site.weir(&[[6.0, 0.0], [150.0, 0.0]], 5.0), "6.0 m short of weir 1"),
        (
            DRY,
            along(0.0, 5.0) + &site.breach([0.0; 2], 400.0, "time_s = 0"),
            "is 400 m wide, but its weir is 300 m long",
        ),
        (DRY, along(0.0, 5.0) + &breach("time_s = 0, crest_m = -1"), "can't fall to -1 m"),
        (DRY, site.weir(&[[-148.0, -50.0], [-148.0, 50.0], [0.0, 50.0]], 5.0) + free, "weir 1 runs along an edge"),
        (banked, along(0.0, 3.5) + &breach("time_s = 0"), "such as `crest_m = 0.00`"),
        (banked, along(0.0, 2.0), "weir 1 is mostly inside a bank"),
    ] {
        let refusal = site.open(cell, &format!("duration_s = 60\n{tables}")).err().unwrap_or_default();
        assert!(refusal.contains(words), "`{words}` is not in `{refusal}`");
    }
}
