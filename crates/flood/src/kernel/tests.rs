//! Single tasks, on water that no scenario would start from.

use bytemuck::Zeroable;
use fearless_simd::Fallback;
use ledgerline_flood_io::{Grid, Raster, Scenario};

use super::cols::Cols;
use super::depths::{self, Moment};
use super::sheet::{Field, Sheet};
use super::*;

/// The signal that is reported for a slow patch, once the face that a faster neighbour has with its first cell has kept a
/// velocity for some steps. A step is too long for 10 m/s.
fn signal_beside_a_faster_patch(layer: usize, m_s: f32, step: usize) -> f64 {
    let model = &Model::new(Scenario::new(Raster::from_fn(Grid::new(24, 24, 10.0), |_| 0.0), 16.0)).unwrap();
    let (block, batch) = (model.settings.layout.nth(0), Batch { start_s: 0.0, end_s: 16.0, steps: CYCLE });
    let (beds, water) = (vec![0.0; ground::window(&block).cells()], vec![0.0; block.tile_len()]);
    let tiles = &Tiles {
        sewer: Default::default(),
        ground: Ground::of(&block, &beds),
        rain: None,
        gains: &[],
        drifts: &[],
        water: &mut [],
        records: &mut [],
        readings: None,
        discharges: None,
        culverts: PartTiles { near: &[], first: &[], own: &mut [] },
        pumps: PartTiles { near: &[], first: &[], own: &mut [] },
        passed: &mut [],
        tally: &mut Tally::zeroed(),
        moved: &mut Moved::default(),
    };
    let work = Work {
        trade: &Trade::new(model, &block, tiles, (CYCLE, 1.0)),
        block,
        boundary: model.boundary(&block, tiles.ground),
        walls: &Walls::default(),
        batch,
        steps: 0..CYCLE,
        due: sections::Due::of(model, batch, &(0..CYCLE)),
        uniform_rain_m_s: 0.0,
        gains: &[],
        drifts: &[],
    };
    let (simd, constants, mut sheet) = (Fallback::new(), &Constants::new(model, &work, tiles), Sheet::ring(&block));
    let (row, col) = (8, 8);
    for row in row - 1..=row {
        let into = (sheet.rows(row), &mut effort::Count::default());
        copy::load_patches(
            simd,
            constants,
            (&block, tiles, &water),
            into,
            (row, [Cols::within(col - 1..col + 1), Cols::default()]),
        );
    }
    let due = if layer == U {
        sheet.set(Field::East, row * SIDE, col * SIDE - 1, -m_s);
        [Cols::within(col - 1..col), Cols::default()]
    } else {
        sheet.set(Field::South, row * SIDE - 1, col * SIDE, -m_s);
        [Cols::default(), Cols::within(col..col + 1)]
    };
    let mut depths = depths::Depths::new(
        simd,
        constants,
        tiles.ground.tables,
        work.walls,
        wholes::Wholes::new(0..row + 1, CYCLE, false),
    );
    depths.touch(&mut sheet.rows(row), due, &Moment { row, step, time_s: step as f64, poured: &[], own: col..col + 1 });
    depths.fastest.signal_m_s(10.0)
}

#[test]
fn a_cell_beside_a_faster_patch_has_its_step_and_its_wait_checked() {
    for layer in [U, V] {
        let signals =
            [(9.0, 1), (3.0, 2), (3.0, 4)].map(|(m_s, steps)| signal_beside_a_faster_patch(layer, m_s, steps));
        // A flood travels at 5/3 of its water's speed. In the last wait the water itself has crossed 1.2 cells.
        assert_eq!(signals.map(f64::round), [15.0, 5.0, 12.0]);
    }
}

#[test]
fn the_power_is_close_from_a_film_to_an_ocean() {
    for step in 0..20_000 {
        let h = FILM_M * 1.000_85_f32.powi(step);
        let got =
            momentum::power(lanes::Lanes::splat(fearless_simd::Fallback::new(), h), &momentum::times(1.0)).lane(0);
        assert!((f64::from(got) / f64::from(h).powf(-4.0 / 3.0) - 1.0).abs() < 1e-4, "at {h} m");
    }
}
