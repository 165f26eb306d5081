//! Flows with an exact answer, each run in all four directions and across block seams.

use ledgerline_flood::io::{Edge, Initial, LevelBoundary, Window};

use crate::*;

/// A straight channel, three cells wide, that starts at one edge of the grid.
#[derive(Clone, Copy, Debug)]
struct Channel {
    from: Edge,
    cells: usize,
    cell_m: f64,
}

impl Channel {
    fn each(cells: usize, cell_m: f64) -> [Channel; 4] {
        [Edge::West, Edge::East, Edge::North, Edge::South].map(|from| Channel { from, cells, cell_m })
    }

    fn cell(self, along: usize, across: usize) -> Cell {
        let (row, col) = match self.from {
            Edge::West => (across, along),
            Edge::East => (across, self.cells - 1 - along),
            Edge::North => (along, across),
            Edge::South => (self.cells - 1 - along, across),
        };
        Cell { row, col }
    }

    fn grid(self) -> Grid {
        let (first, last) = (self.cell(0, 2), self.cell(self.cells - 1, 2));
        Grid::new(first.row.max(last.row) + 1, first.col.max(last.col) + 1, self.cell_m)
    }

    fn scenario(self, slope: f64, manning: f64, duration_s: f64) -> Scenario {
        let along = move |cell: Cell| match self.from {
            Edge::West | Edge::East => cell.col.abs_diff(self.cell(0, 0).col),
            Edge::North | Edge::South => cell.row.abs_diff(self.cell(0, 0).row),
        };
        let bed = move |cell| slope * self.cell_m * (self.cells - 1 - along(cell)) as f64;
        let mut scenario = scenario(self.grid(), duration_s, bed);
        scenario.manning = Field::Uniform(manning);
        scenario
    }

    /// With n = 0.03, 1 m²/s coming in at the top, and free edges.
    fn carrying_1_m2_s(self, slope: f64, duration_s: f64) -> Scenario {
        let mut scenario = self.scenario(slope, 0.03, duration_s);
        let sources = (0..3).map(|across| self.cell(0, across));
        scenario.inflows = sources.map(|cell| inflow(cell.row, cell.col, &[(0.0, self.cell_m)])).collect();
        open_all(&mut scenario);
        scenario
    }

    /// A map's values down the middle of the channel.
    fn profile(self, run: &Run, map: &str) -> Vec<f64> {
        let (map, window) = (run.map(map), self.grid().window());
        (0..self.cells).map(|along| map[window.index_of(self.cell(along, 1)).unwrap()]).collect()
    }
}

#[test]
fn hunters_wave_crosses_a_flat_bed() {
    let (n, u, end_s) = (0.01, 0.4, 3600.0);
    let exact = |x: f64, t: f64| (7.0 / 3.0 * n * n * u * u * (u * t - x).max(0.0)).powf(3.0 / 7.0);
    for channel in Channel::each(80, 25.0) {
        let mut scenario = channel.scenario(0.0, n, end_s);
        let (first, last) = (channel.cell(0, 0), channel.cell(0, 2));
        scenario.levels.push(LevelBoundary {
            points: Vec::new(),
            stretch: Stretch::of_cells(
                channel.from,
                Window::new(first.row, first.col, last.row - first.row + 1, last.col - first.col + 1),
            ),
            level_m: Series::new((0..=3600).map(f64::from).map(|t| (t, exact(0.0, t))).collect()),
        });
        let run = Run::of(&scenario);
        let depths = channel.profile(&run, "depth.tif");
        let front = u * end_s / 25.0;
        let error = rmse((0..front as usize + 3).map(|along| depths[along] - exact(25.0 * along as f64, end_s)));
        let reached = depths.iter().rposition(|&depth| depth > 1e-3).unwrap() as f64;
        println!("{channel:?}: RMSE {error:.4} m, front at cell {reached} of {front}");
        assert!(error < 0.01 && (reached - front).abs() <= 2.0);
        run.assert_balanced();
    }
}

#[test]
fn a_lake_with_islands_stays_at_rest() {
    for datum in [0.0, 3000.0] {
        let mut scenario = scenario(Grid::new(40, 50, 10.0), 1800.0, move |cell| datum + 10.0 * noise(cell));
        scenario.initial = Initial::Level(datum + 7.3);
        scenario.snapshots_s = vec![0.0];
        let run = Run::of(&scenario);
        let (before, after) = (run.map("depth_000000s.tif"), run.map("depth.tif"));
        assert!(before.contains(&0.0) && greatest(before.clone()) > 7.0);
        let moved = greatest(before.iter().zip(after).map(|(before, after)| (before - after).abs()));
        let speed = greatest(run.map("max_speed.tif"));
        println!("at {datum} m: depths moved {moved:e} m, at up to {speed:e} m/s");
        assert!(moved < 1e-5 && speed < 1e-4);
    }
}

#[test]
fn rain_on_a_plane_runs_off_as_a_kinematic_wave() {
    let (slope, n, length_m, rate) = (0.01_f64, 0.03, 200.0, 50.0 / 3.6e6);
    let uniform = |depth: f64| slope.sqrt() / n * depth.powf(5.0 / 3.0);
    for channel in Channel::each(50, 4.0) {
        let run_for = |duration_s| {
            let mut scenario = channel.scenario(slope, n, duration_s);
            (scenario.edges, scenario.rain, scenario.output_every_s) = (Edges::Free, vec![rain(0.0, 50.0)], 30.0);
            scenario.gauges.push(gauge(channel.cell(49, 1)));
            Run::of(&scenario)
        };
        let (run, longer, peak) = (run_for(2400.0), run_for(3000.0), rate * length_m);
        let error = rmse(run.readings().iter().map(|row| uniform(row[1]) - uniform(rate * row[0]).min(peak))) / peak;
        let plateau = (longer.m3("outflow") - run.m3("outflow")) / 600.0 / 12.0 / peak;
        println!("{channel:?}: RMSE {error:.4} of the peak, plateau {plateau:.6}");
        assert!(error < 0.02 && (plateau - 1.0).abs() < 1e-3);
        run.assert_balanced();
    }
}

#[test]
fn steady_flow_settles_at_normal_depth() {
    for (slope, exact) in [(0.001, 0.96889), (0.05, 0.29963)] {
        for channel in [2.0, 50.0].into_iter().flat_map(|cell_m| Channel::each(60, cell_m)) {
            let run = Run::of(&channel.carrying_1_m2_s(slope, 1200.0 + 200.0 * channel.cell_m));
            let error = greatest(channel.profile(&run, "depth.tif").iter().map(|depth| (depth / exact - 1.0).abs()));
            println!("{channel:?} at slope {slope}: off by {error:.6}");
            assert!(error < 1e-3);
            let speed = channel.profile(&run, "max_speed.tif")[50];
            assert!(speed * exact > 0.999, "{speed} m/s");
            run.assert_balanced();
        }
    }
}

#[test]
fn a_roughness_raster_sets_each_reachs_depth() {
    let channel = Channel::each(200, 10.0)[0];
    let mut scenario = channel.carrying_1_m2_s(0.01, 3600.0);
    scenario.manning = Field::Raster(Raster::from_fn(channel.grid(), |cell| if cell.col < 100 { 0.03 } else { 0.1 }));
    let depths = channel.profile(&Run::of(&scenario), "depth.tif");
    for (along, n) in [(50, 0.03_f64), (150, 0.1), (199, 0.1)] {
        assert!((depths[along] / (n / 0.1).powf(0.6) - 1.0).abs() < 1e-3, "{} m at {along}", depths[along]);
    }
}

#[test]
fn fast_flow_across_the_grids_axes_settles_at_normal_depth() {
    let (cells, cell_m, slope) = (120, 1.0, 0.05);
    let bed = move |cell: Cell| -slope * cell_m * (cell.row + cell.col) as f64 / f64::sqrt(2.0);
    let mut scenario = scenario(Grid::new(cells, cells, cell_m), 200.0, bed);
    scenario.manning = Field::Uniform(0.03);
    open_all(&mut scenario);
    let share = [(0.0, cell_m / f64::sqrt(2.0))];
    scenario.inflows = (0..cells).flat_map(|along| [inflow(0, along, &share), inflow(along, 0, &share)]).collect();
    let depth = Run::of(&scenario).map("depth.tif")[70 * cells + 70];
    assert!((depth / 0.29963 - 1.0).abs() < 1e-3, "{depth} m");
}

#[test]
fn a_long_steep_channel_grows_no_roll_waves() {
    for (slope, cell_m) in [(0.05, 1.0), (0.05, 10.0), (0.2, 2.0)] {
        let channel = Channel::each(400, cell_m)[0];
        let mut scenario = channel.carrying_1_m2_s(slope, 250.0 * cell_m);
        scenario.solver.block = None;
        let normal_m = (0.03 / f64::sqrt(slope)).powf(0.6);
        for depth in &channel.profile(&Run::of(&scenario), "max_depth.tif")[100..] {
            assert!((depth / normal_m - 1.0).abs() < 0.05, "{depth} m at slope {slope}, for {normal_m} m");
        }
    }
}
