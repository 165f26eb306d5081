//! The grid helper gives what a plain loop over one array gives.

use ledgerline::grid::{Block, Grid, Layout};
use ledgerline::{Flow, Read};

fn first(row: isize, col: isize) -> u32 {
    (row * 7919 + col * 104_729) as u32
}

/// Depends on every cell within `reach`, and on where each one is.
fn rule(reach: isize, at: impl Fn(isize, isize) -> u32) -> u32 {
    let around = (-reach..=reach).flat_map(|down| (-reach..=reach).map(move |right| (down, right)));
    around.fold(0, |sum, (down, right)| sum.wrapping_mul(31).wrapping_add(at(down, right)))
}

#[test]
fn a_stencil_is_the_same_for_every_cut() {
    let (rows, cols) = (13, 19);
    let cells = || (0..rows).flat_map(|row| (0..cols).map(move |col| (row, col)));
    for reach in 1..=3 {
        let mut plain: Vec<u32> = cells().map(|(row, col)| first(row, col)).collect();
        for _ in 0..4 {
            let value = |row, col| match (0..rows).contains(&row) && (0..cols).contains(&col) {
                true => plain[(row * cols + col) as usize],
                false => first(row, col),
            };
            plain = cells().map(|(row, col)| rule(reach, |down, right| value(row + down, col + right))).collect();
        }
        for block in [(3, 3), (4, 6), (12, 18), (13, 5), (64, 64)] {
            let flow = &mut Flow::sequential(None);
            let layout = Layout::new(13, 19).block(block.0, block.1).halo(reach as usize).layers(2);
            let mut grid = Grid::new(flow, "cells", layout, first);
            for _ in 0..4 {
                grid.stencil(flow, "rule", move |around| rule(reach, |down, right| around[(down, right)]));
            }
            assert_eq!(grid.read(flow).unwrap(), plain, "reach {reach}, blocks of {block:?}");
        }
    }
}

#[test]
fn a_block_added_late_exchanges_with_its_neighbours() {
    let flow = &mut Flow::sequential(None);
    let layout = Layout::new(1, 4).block(1, 2);
    let mut grid = Grid::<u32>::empty(flow, "cells", layout);
    let sum = |around: ledgerline::grid::Around<'_, u32>| around[(0, -1)] + around[(0, 0)] + around[(0, 1)];
    let left = layout.nth(0);
    grid.add(flow, left, 0, move |cells: &mut [u32]| cells[left.at(0, 0, 0)] = 1);
    grid.stencil(flow, "sum", sum);
    grid.add(flow, layout.nth(1), 1, |_: &mut [u32]| ());
    grid.stencil(flow, "sum", sum);
    grid.stencil(flow, "sum", sum);
    assert_eq!(grid.read(flow).unwrap(), [4, 5, 3, 1]);
}

#[test]
fn a_halo_wider_than_a_block_is_refused() {
    let mut flow = Flow::sequential(None);
    Grid::new(&mut flow, "cells", Layout::new(9, 9).block(2, 9).halo(3), first);
    assert!(flow.close(Ok(())).unwrap_err().to_string().contains("halo of 3 is wider"));
}

#[test]
fn a_layers_halo_holds_its_neighbours_within_its_reach_and_zeros_beyond() {
    let (flow, reach) = (&mut Flow::sequential(None), [9, 0, 2]);
    let layout = Layout::new(41, 39).block(16, 17).halo(16).layers(4);
    let value = |layer: usize, row: isize, col: isize| 1 + layer as isize + 10 * col + 1000 * row;
    let mut grid = Grid::<isize>::empty(flow, "cells", layout).reaching(&reach);
    layout.blocks().for_each(|block| grid.add(flow, block, 0, |cells: &mut [isize]| cells.fill(-1)));
    for sweep in 0..2 {
        grid.sweep(
            flow,
            "look",
            sweep,
            |_| None::<ledgerline::Read<u8>>,
            move |sweep, block, cells, _| {
                let beyond = |cell: isize, len: usize| (-cell).max(cell + 1 - len as isize).max(0);
                for (layer, row, col) in (0..4).flat_map(|l| (0..41).flat_map(move |r| (0..39).map(move |c| (l, r, c))))
                {
                    let (down, right) = (row - block.row as isize, col - block.col as isize);
                    let distance = beyond(down, block.rows).max(beyond(right, block.cols));
                    if distance == 0 {
                        cells[block.at(layer, down, right)] = value(layer, row, col);
                    } else if distance <= 16 && sweep == 1 {
                        let is_sent = reach.get(layer).is_none_or(|&reach| distance <= reach as isize);
                        assert_eq!(
                            cells[block.at(layer, down, right)],
                            if is_sent { value(layer, row, col) } else { 0 }
                        );
                    }
                }
            },
        );
    }
    assert_eq!(grid.read(flow).unwrap()[40 * 39 + 38], value(0, 40, 38));
}

#[test]
fn every_sweep_sees_the_cells_of_the_blocks_that_have_been_added() {
    let layout = Layout::new(2, 6).block(1, 2);
    let spread = |u: ledgerline::grid::Around<'_, u64>| u[(0, -1)] + u[(0, 0)] + u[(0, 1)] + u[(-1, 0)] + u[(1, 1)];
    for at_once in [1, 2, 6] {
        let flow = &mut Flow::sequential(None);
        let mut grid = Grid::<u64>::empty(flow, "cells", layout);
        // The plain loop's cells, with a border of zeros. Those of a block that has not been added are `None`.
        let mut plain = [[None; 8]; 4];
        for blocks in Vec::from_iter(layout.blocks()).chunks(at_once) {
            for &block in blocks {
                let value = 10_u64.pow(block.index as u32);
                grid.add(flow, block, 0, move |cells: &mut [u64]| cells[block.at(0, 0, 0)..][..2].fill(value));
                plain[block.row + 1][block.col + 1..][..2].fill(Some(value));
            }
            grid.stencil(flow, "spread", spread);
            let old = plain.map(|row| row.map(Option::unwrap_or_default));
            for (row, col) in (1..3).flat_map(|row| (1..7).map(move |col| (row, col))) {
                let sum = old[row][col - 1..][..3].iter().sum::<u64>() + old[row - 1][col] + old[row + 1][col + 1];
                plain[row][col] = plain[row][col].map(|_| sum);
            }
        }
        let right = Vec::from_iter(plain.into_iter().flatten().flatten());
        assert_eq!(grid.read(flow).unwrap(), right, "{at_once} at once");
    }
}

#[test]
fn cells_that_for_each_changes_reach_the_neighbours() {
    let cells = |side| {
        let (flow, layout) = (&mut Flow::sequential(None), Layout::new(8, 8).block(side, side));
        let mut grid = Grid::new(flow, "cells", layout, first);
        for _ in 0..3 {
            let rain = |(), block: &Block, cells: &mut [u32]| {
                for (row, col) in (0..block.rows * block.cols).map(|at| (at / block.cols, at % block.cols)) {
                    cells[block.at(0, row as isize, col as isize)] ^= 0x55;
                }
            };
            grid.for_each(flow, "rain", (), |_, tile| tile.update(), rain);
            grid.stencil(flow, "rule", |around| rule(1, |down, right| around[(down, right)]));
            grid.for_each(flow, "rain", (), |_, tile| tile.update(), rain);
            grid.visit(flow, "copy", (), &layout.nth(0), None::<Read<u32>>, |(), block, cells, _| {
                cells[block.at(0, 3, 3)] = cells[block.at(0, 4, 4)];
            });
        }
        grid.read(flow).unwrap()
    };
    assert_eq!(cells(4), cells(8));
}

#[test]
fn cells_that_any_other_task_changes_reach_the_neighbours() {
    let cells = |side, how| {
        let (flow, layout) = (&mut Flow::sequential(None), Layout::new(8, 8).block(side, side));
        let ([mut grid, mut other], block) = (["a", "b"].map(|it| Grid::new(flow, it, layout, first)), layout.nth(0));
        let ((tile, _), corner) = (grid.tile(&block).unwrap(), block.at(0, 3, 3));
        let pour = move |cells: &mut [u32]| cells[corner] ^= 0x55;
        for _ in 0..4 {
            let with = |block: &Block| (block.index == 0).then(|| tile.update());
            match how {
                "task" => flow.task("pour", tile.update(), pour),
                "loop" => flow.sweep("pour", (), 1, |_| tile.update(), pour),
                "visit" => other.visit(flow, "pour", (), &block, tile.update(), move |(), _, _, cells| pour(cells)),
                _ => other.sweep(flow, "pour", (), with, move |(), _, _, cells| cells.into_iter().for_each(pour)),
            }
            grid.stencil(flow, "rule", |around| rule(1, |down, right| around[(down, right)]));
        }
        grid.read(flow).unwrap()
    };
    for how in ["task", "loop", "visit", "sweep"] {
        assert_eq!(cells(4, how), cells(8, how), "{how}");
    }
}
