use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::path::Path;

use ledgerline_flood_io::{Cell, Raster, Scenario, Window};

#[test]
fn a_cell_is_the_same_in_any_window_at_any_size() {
    for (rows, cols) in [(1, 1), (3, 500), (500, 3), (200, 300), (1_000_000, 1_000_000), (2, 1_000_000)] {
        let basin = Raster::basin(5, rows, cols, 10.0);
        for cell in
            [Cell { row: 0, col: 0 }, Cell { row: rows / 2, col: cols / 3 }, Cell { row: rows - 1, col: cols - 1 }]
        {
            let window = Window::new(cell.row, cell.col, 1, 1).grown(37);
            assert_eq!(basin.read(window).unwrap()[window.index_of(cell).unwrap()], basin.at(cell).unwrap());
        }
    }
}

/// Scenarios name a terrain by its seed, so the heights must not change with the CPU or the release.
#[test]
fn a_seed_names_one_terrain() {
    let checksum = |seed| {
        let heights = Raster::basin(seed, 200, 300, 10.0).read(Window::new(0, 0, 200, 300)).unwrap();
        heights.iter().fold(0u64, |sum, height| sum.wrapping_mul(31).wrapping_add(height.to_bits() >> 29))
    };
    assert_eq!(checksum(1), 1_559_050_808_398_087_842);
    assert_ne!(checksum(2), checksum(1));
}

/// Raises water from the east edge until it has reached every cell: what stands on a cell then can't drain from it.
fn ponded_depths(heights: &[f64], cols: usize) -> Vec<f64> {
    let mut depths = vec![f64::NAN; heights.len()];
    let east_edge = (cols - 1..heights.len()).step_by(cols);
    let mut shore: BinaryHeap<_> = east_edge.map(|cell| Reverse((heights[cell].to_bits(), cell))).collect();
    while let Some(Reverse((level, cell))) = shore.pop() {
        if depths[cell].is_nan() {
            depths[cell] = f64::from_bits(level) - heights[cell];
            let beside = [cell.wrapping_sub(1), cell + 1].into_iter().filter(|other| other / cols == cell / cols);
            let others = beside.chain([cell.wrapping_sub(cols), cell + cols]).filter(|other| *other < heights.len());
            shore.extend(others.map(|other| Reverse((level.max(heights[other].to_bits()), other))));
        }
    }
    depths
}

#[test]
fn the_hills_drain_and_the_river_runs_from_the_middle_of_the_west_edge() {
    let (rows, cols) = (400, 600);
    for seed in 0..4 {
        let heights = Raster::basin(seed, rows, cols, 10.0).read(Window::new(0, 0, rows, cols)).unwrap();
        let ponded = ponded_depths(&heights, cols);
        // A valley that runs aslant of the cells leaves puddles, as on any real terrain.
        assert!(ponded.iter().filter(|depth| **depth > 0.5).count() < heights.len() / 50, "seed {seed}");
        let source = rows / 2 * cols;
        assert_eq!(ponded[source], 0.0);
        assert!(heights.iter().step_by(cols).all(|height| *height >= heights[source]), "seed {seed}");
        let bed = |col: usize| heights[col..].iter().step_by(cols).copied().fold(f64::INFINITY, f64::min);
        let beds: Vec<f64> = (0..cols).map(bed).collect();
        let near_river = heights.iter().enumerate().filter(|(cell, height)| **height < beds[cell % cols] + 6.0);
        assert!((heights.len() / 20..heights.len() / 4).contains(&near_river.count()), "seed {seed}");
    }
}

#[test]
fn the_example_has_its_inflow_and_gauges_in_the_river() {
    let scenario = Scenario::open(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/basin.toml")).unwrap();
    let terrain = &scenario.terrain;
    for cell in scenario.gauges.iter().map(|gauge| gauge.cell).chain([scenario.inflows[0].cells[0].0]) {
        let column = terrain.read(Window::new(0, cell.col, terrain.grid().rows, 1)).unwrap();
        assert!(column.iter().all(|height| *height >= column[cell.row]), "{cell:?}");
    }
}
