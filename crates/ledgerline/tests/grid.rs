//! The grid helper gives what a plain loop over one array gives.

use ledgerline::Flow;
use ledgerline::grid::{Grid, Layout};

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
