//! Walls and banks at a slant to the grid hold the water back no more than those along it.

use ledgerline_flood::io::Initial;

use crate::same_bits::{assert_same_at_every_cut, metered};
use crate::turned::Turned;
use crate::*;

/// A flow in a channel that is ten cells wide.
#[derive(Clone, Copy, Debug)]
struct Kind {
    cell_m: f64,
    depth_m: f64,
    manning: f64,
    slope: f64,
    duration_s: f64,
}

const RIVER: Kind = Kind { cell_m: 10.0, depth_m: 2.61, manning: 0.035, slope: 2e-4, duration_s: 6000.0 };
const CONCRETE: Kind = Kind { cell_m: 1.0, depth_m: 1.5, manning: 0.015, slope: 6e-4, duration_s: 600.0 };
/// Its Froude number is 1.5.
const CHUTE: Kind = Kind { cell_m: 1.0, depth_m: 1.0, manning: 0.015, slope: 5e-3, duration_s: 200.0 };
const DEGREES: [f64; 6] = [3.0, 9.0, 17.0, 25.0, 34.0, 43.0];
/// The cells along the grid that a channel crosses.
const LENGTH: usize = 200;

/// A channel's bed in normal depths, at some cells from its middle.
type Shape = fn(f64) -> f64;
const WALLS: Shape = |aside| if aside > 5.0 { 4.0 } else { 0.0 };
const NODATA: Shape = |aside| if aside > 5.0 { f64::NAN } else { 0.0 };
/// As resampling leaves walls.
const BLURRED: Shape = |aside| 3.0 * ((aside - 4.5) / 1.5).clamp(0.0, 1.0);
const TRAPEZOID: Shape = |aside| ((aside - 3.0) / 2.0).clamp(0.0, 2.0);
const PARABOLA: Shape = |aside| (aside * aside / 25.0).min(2.0);

struct Channel {
    turned: Turned,
    kind: Kind,
    shape: Shape,
    turn: (f64, f64),
    /// Where its middle starts, in cells.
    start: f64,
}

impl Channel {
    /// The `case` chooses the way in which it flows, and where it lies among the cells.
    fn new(kind: Kind, shape: Shape, degrees: f64, case: usize) -> Self {
        let across = (LENGTH as f64 * degrees.to_radians().tan()) as usize + 32;
        let turned = Turned::each(LENGTH, across, kind.cell_m)[case % 4];
        Self { turned, kind, shape, turn: degrees.to_radians().sin_cos(), start: 15.0 + 0.382 * case as f64 % 1.0 }
    }

    /// A value for each place, from its metres along the channel and its bed there over the floor.
    fn raster(&self, value: impl Fn(f64, f64) -> f64 + Send + Sync + 'static) -> Raster {
        let Self { kind, shape, turn: (sin, cos), start, .. } = *self;
        self.turned.raster(move |x, y| {
            let y = y - start * kind.cell_m;
            value(x * cos + y * sin, kind.depth_m * shape((y * cos - x * sin).abs() / kind.cell_m))
        })
    }

    /// The integral across it of a power of the water's depth.
    fn moment(&self, depth_m: f64, power: f64) -> f64 {
        let depths = (0..1000).map(|at| depth_m - self.kind.depth_m * (self.shape)(0.01 * (f64::from(at) + 0.5)));
        depths.filter(|&m| m > 0.0).map(|m| 0.02 * self.kind.cell_m * m.powf(power)).sum()
    }

    fn normal_m3_s(&self, depth_m: f64, slope: f64) -> f64 {
        self.moment(depth_m, 5.0 / 3.0) * slope.sqrt() / self.kind.manning
    }

    fn scenario(&self) -> Scenario {
        let Self { turned, kind, .. } = *self;
        let mut scenario =
            Scenario::new(self.raster(move |along, bed| 9.0 + bed - kind.slope * along), kind.duration_s);
        (scenario.manning, scenario.edges) = (Field::Uniform(kind.manning), Edges::Closed);
        scenario.initial = Initial::Depth(self.raster(move |_, bed| (kind.depth_m - bed).max(0.0)));
        let mut inflow = turned.across(0.0, &[(0.0, self.normal_m3_s(kind.depth_m, kind.slope))]);
        inflow.cells = inflow.cells[11..20].to_vec();
        scenario.inflows = vec![inflow];
        scenario.boundaries = vec![turned.boundary(turned.end, Beyond::Slope(kind.slope))];
        scenario
    }

    /// By what share it would be too deep if it were long. That goes by the friction between two reaches.
    fn too_deep(&self, run: &Run) -> f64 {
        let all = |raster: Raster| raster.read(raster.grid().window()).unwrap();
        let (alongs, beds) = (all(self.raster(|along, _| along)), all(self.raster(|_, bed| bed)));
        let (depths, length_m) = (run.map("depth.tif"), LENGTH as f64 * self.kind.cell_m / self.turn.1);
        let [upper_m, lower_m] = [0.4, 0.8].map(|share| {
            let is_in =
                |&at: &usize| (alongs[at] / length_m - share).abs() < 0.08 && beds[at] < 0.5 * self.kind.depth_m;
            let levels = Vec::from_iter((0..beds.len()).filter(is_in).map(|at| depths[at] + beds[at]));
            levels.iter().sum::<f64>() / levels.len() as f64
        });
        let (depth_m, m3_s) = (upper_m.midpoint(lower_m), self.normal_m3_s(self.kind.depth_m, self.kind.slope));
        let froude2 = m3_s * m3_s * self.moment(depth_m, 0.0) / (GRAVITY * self.moment(depth_m, 1.0).powi(3));
        let friction = self.kind.slope + (upper_m - lower_m) / (0.4 * length_m) * (1.0 - froude2);
        let mut normals_m = (1..).map(|step| 0.002 * f64::from(step) * depth_m);
        depth_m / normals_m.find(|&m| m > 2.0 * depth_m || self.normal_m3_s(m, friction) > m3_s).unwrap() - 1.0
    }
}

#[track_caller]
fn assert_normal(shapes: &[Shape], kinds: &[Kind], angles: &[f64], most: f64) {
    let mut errors = Vec::new();
    for (at, &degrees) in angles.iter().enumerate() {
        for (place, &kind) in kinds.iter().enumerate() {
            let channel = Channel::new(kind, shapes[(at + place) % shapes.len()], degrees, errors.len());
            errors.push(channel.too_deep(&Run::of(&channel.scenario())));
        }
    }
    assert!(errors.iter().all(|error| error.abs() < most), "{errors:.3?}");
}

#[test]
fn a_long_channel_between_walls_has_its_normal_depth_at_any_angle() {
    assert_normal(&[WALLS], &[RIVER, CONCRETE, CHUTE], &DEGREES, 0.05);
    // On the diagonal, walls of nodata would be part of the outlet's edge.
    assert_normal(&[NODATA], &[CONCRETE], &[12.0, 31.0], 0.05);
}

#[test]
fn walls_may_be_blurred_over_two_cells() {
    assert_normal(&[BLURRED], &[CONCRETE, CHUTE], &DEGREES[1..], 0.08);
}

#[test]
fn a_long_channel_between_smooth_banks_has_its_normal_depth_at_any_angle() {
    assert_normal(&[TRAPEZOID, PARABOLA], &[RIVER, CONCRETE, CHUTE], &DEGREES, 0.1);
}

#[test]
fn the_speed_beside_a_wall_is_no_greater_than_the_streams() {
    for (case, degrees) in [6.0, 20.0, 38.0].into_iter().enumerate() {
        let channel = Channel::new(CONCRETE, WALLS, degrees, case);
        let mut scenario = channel.scenario();
        scenario.maxima_from_s = Some(0.9 * scenario.duration_s);
        let (speed, (sin, cos)) = (channel.turned.map(&Run::of(&scenario), "max_speed.tif"), channel.turn);
        let across = |x: f64| (-9..=9).map(move |y| (x, channel.start + x * sin / cos + f64::from(y)));
        let speeds = (80..120).map(f64::from).flat_map(across).map(|(x, y)| speed(x, y));
        assert_within(greatest(speeds), channel.normal_m3_s(1.5, CONCRETE.slope) / 15.0, 0.15);
    }
}

/// Turned houses on the floor of a basin with round, sloping banks.
fn town(cell: Cell) -> f64 {
    let (x, y) = (cell.col as f64 - 52.3, cell.row as f64 - 45.8);
    let (along, across) = (0.94 * x + 0.342 * y, 0.94 * y - 0.342 * x);
    let is_house = along.rem_euclid(27.0) < 17.0 && across.rem_euclid(19.0) < 9.0 && x.hypot(y) < 36.0;
    300.0 - 0.004 * x
        + (0.6 * (x.hypot(y) - 38.0)).clamp(0.0, 3.0)
        + if is_house { 0.6 + 0.02 * (x + 40.0) } else { 0.0 }
}

#[test]
fn a_lake_among_turned_houses_stays_still() {
    for level_m in [300.1, 300.9, 302.0] {
        let mut scenario = scenario(Grid::new(92, 104, 1.0), 60.0, town);
        (scenario.initial, scenario.manning) = (Initial::Level(level_m), Field::Uniform(0.012));
        assert_eq!(greatest(Run::of(&scenario).map("max_speed.tif")), 0.0);
    }
}

/// A stream that overtops the lower houses, under rain.
fn flooded_town() -> Scenario {
    let mut scenario = scenario(Grid::new(92, 104, 1.0), 90.0, town);
    scenario.manning = Field::Raster(Raster::from_fn(*scenario.terrain.grid(), |cell| 0.012 + 0.01 * noise(cell)));
    scenario.inflows = vec![inflow(47, 17, &[(0.0, 5.0), (30.0, 60.0)])];
    (scenario.rain, scenario.output_every_s) = (vec![rain(0.0, 200.0)], 10.0);
    scenario.gauges = vec![gauge(Cell { row: 43, col: 60 })];
    metered(scenario)
}

#[test]
fn walls_give_the_same_bits_however_a_flood_is_cut() {
    assert_same_at_every_cut(&flooded_town(), &[], &[47.0]);
}

/// Water from behind a stair used to have the face's own speed for nothing. A jet then drove itself to 39 m/s.
#[test]
fn water_settles_among_ragged_islands() {
    let grid = Grid::new(40, 40, 2.0);
    for seed in 0..6 {
        let bed = move |cell: Cell| -> f64 {
            if noise(Cell { row: cell.row + 100 * seed, ..cell }) > 0.65 { 4.0 } else { -4.0 }
        };
        let mut scenario = scenario(grid, 900.0, bed);
        let depth = move |cell: Cell| (if cell.col < 20 { 0.4 } else { 0.0 } - bed(cell)).max(0.0);
        (scenario.initial, scenario.manning) = (Initial::Depth(Raster::from_fn(grid, depth)), Field::Uniform(0.012));
        (scenario.maxima_from_s, scenario.solver.block) = (Some(600.0), None);
        let m_s = greatest(Run::of(&scenario).map("max_speed.tif"));
        assert!(m_s < 0.3, "{m_s} m/s with seed {seed}");
    }
}
