//! A tiled Cholesky factorisation, A = UᵀU, with a check of the residual. The result is `u.npy`.
//!
//! The kernels work on whole rows, so the compiler's vectors run along a row and each item still gets its terms in
//! order of depth. That gives the same bits on every processor, which a BLAS does not.

use std::process::ExitCode;

use clap::Parser;
use ledgerline::{Array, Block, Error, Flow, Placement, Tiling, bad_input};

#[derive(Parser)]
struct Args {
    /// Tiles along each side of the matrix.
    #[arg(long, default_value_t = 8)]
    tiles: usize,
    /// Items along each side of a tile.
    #[arg(long, default_value_t = 128)]
    tile: usize,
}

fn factorise(flow: &mut Flow, a: Array<f64>, n: usize) {
    for k in 0..n {
        flow.task("potrf", a.at(k, k).update(), potrf);
        for j in k + 1..n {
            flow.task("trsm", (a.at(k, k).read(), a.at(k, j).update()), trsm);
        }
        for i in k + 1..n {
            for j in i..n {
                flow.task("gemm", (a.at(k, i).read(), a.at(k, j).read(), a.at(i, j).update()), gemm);
            }
        }
    }
}

fn main() -> ExitCode {
    let Args { tiles: n, tile } = Args::parse();
    ledgerline::main(|flow| {
        let size = n.checked_mul(tile).ok_or_else(|| bad_input("the matrix is too large"))?;
        let (tiling, cyclic) = (Tiling::matrix([size; 2], [tile; 2]), Placement::block_cyclic(1));
        let u = flow.array_with("u", tiling, &cyclic, matrix);
        factorise(flow, u, n);

        let rest = flow.array_with("residual", tiling, &cyclic, matrix);
        let worst = flow.reduction::<f64, _>("worst", 1, rest.tiles());
        for (i, j) in (0..n).flat_map(|i| (i..n).map(move |j| (i, j))) {
            for k in 0..=i {
                flow.task("gemm", (u.at(k, i).read(), u.at(k, j).read(), rest.at(i, j).update()), gemm);
            }
            flow.task("largest", (rest.at(i, j).read(), worst.part(i * n + j).fill()), |(rest, worst)| {
                worst[0] = rest.iter().map(|x| x.abs()).max_by(f64::total_cmp).unwrap_or(0.0);
            });
        }
        let worst = worst.max(flow);
        let residual = flow.read(worst)?[0];
        flow.report("residual", residual);
        flow.export_npy(u, "u.npy");
        let right = residual <= size as f64 * f64::EPSILON;
        right.then_some(()).ok_or_else(|| Error::msg(format!("UᵀU differs from A by {residual:e}")))
    })
}

/// A positive definite matrix. Tiles below the diagonal stay zero.
fn matrix(block: Block, tile: &mut [f64]) {
    if block.rows.start <= block.cols.start {
        block.cells().zip(tile).for_each(|((row, col), item)| *item = 1.0 / (1 + row.abs_diff(col)) as f64);
    }
}

/// `row -= scale * by`.
fn subtract(row: &mut [f64], scale: f64, by: &[f64]) {
    row.iter_mut().zip(by).for_each(|(item, by)| *item -= scale * by);
}

/// Replaces `a` by its factor.
fn potrf(a: &mut [f64]) {
    let side = a.len().isqrt();
    for k in 0..side {
        let (row, below) = a[k * side..].split_at_mut(side);
        let pivot = row[k].sqrt();
        row[..k].fill(0.0);
        row[k..].iter_mut().for_each(|item| *item /= pivot);
        below.chunks_mut(side).zip(&row[k + 1..]).for_each(|(lower, scale)| subtract(lower, *scale, row));
    }
}

/// Replaces `b` by the solution of `uᵀ x = b`.
fn trsm((u, b): (&[f64], &mut [f64])) {
    let side = b.len().isqrt();
    for (k, u) in u.chunks(side).enumerate() {
        let (row, below) = b[k * side..].split_at_mut(side);
        row.iter_mut().for_each(|item| *item /= u[k]);
        below.chunks_mut(side).zip(&u[k + 1..]).for_each(|(lower, scale)| subtract(lower, *scale, row));
    }
}

/// `c -= aᵀ b`.
fn gemm((a, b, c): (&[f64], &[f64], &mut [f64])) {
    let side = c.len().isqrt();
    for (i, row) in c.chunks_mut(side).enumerate() {
        b.chunks(side).enumerate().for_each(|(k, b)| subtract(row, a[k * side + i], b));
    }
}
