//! A tiled QR factorisation by Householder reflections, with a check of the residual. The result is `qr.npy`: R on and
//! above the diagonal, and the reflections below it.
//!
//! A reflection mixes two rows of tiles, so most tasks write tiles of two groups. Each runs at the home of its first
//! output, which is the lower tile: the upper one travels down its column of nodes.

use std::process::ExitCode;

use clap::Parser;
use ledgerline::{Array, Block, Error, Flow, Placement, Tiling, bad_input};

#[derive(Parser)]
struct Args {
    /// Tiles along each side of the matrix.
    #[arg(long, default_value_t = 8)]
    tiles: usize,
    /// Items along each side of a tile.
    #[arg(long, default_value_t = 96)]
    tile: usize,
}

/// Replaces `a` by R and the reflections, whose scales go into `tau`.
fn factorise(flow: &mut Flow, a: Array<f64>, tau: Array<f64>, n: usize) {
    for k in 0..n {
        flow.task("geqrt", (a.at(k, k).update(), tau.at(k, k).fill()), geqrt);
        for j in k + 1..n {
            apply_diagonal(flow, a, tau, k, (a, j), Order::Forward);
        }
        for i in k + 1..n {
            flow.task("tsqrt", (a.at(i, k).update(), tau.at(i, k).fill(), a.at(k, k).update()), tsqrt);
            for j in k + 1..n {
                apply_pair(flow, a, tau, (i, k), (a, j), Order::Forward);
            }
        }
    }
}

/// Replaces `c` by Q times `c`, for a `c` that is zero below its diagonal.
fn multiply_by_q(flow: &mut Flow, a: Array<f64>, tau: Array<f64>, c: Array<f64>, n: usize) {
    for (k, j) in (0..n).rev().flat_map(|k| (k..n).map(move |j| (k, j))) {
        for i in (k + 1..n).rev() {
            apply_pair(flow, a, tau, (i, k), (c, j), Order::Backward);
        }
        apply_diagonal(flow, a, tau, k, (c, j), Order::Backward);
    }
}

fn main() -> ExitCode {
    let Args { tiles: n, tile } = Args::parse();
    ledgerline::main(|flow| {
        let size = n.checked_mul(tile).ok_or_else(|| bad_input("the matrix is too large"))?;
        let (tiling, cyclic) = (Tiling::matrix([size; 2], [tile; 2]), Placement::block_cyclic(1));
        let a = flow.array_with("qr", tiling, &cyclic, |block: Block, tile: &mut [f64]| {
            block.cells().zip(tile).for_each(|(cell, item)| *item = entry(cell));
        });
        let tau = flow.array("tau", Tiling::matrix([n, size], [1, tile]), &cyclic);
        factorise(flow, a, tau, n);

        let product = flow.array::<f64>("product", tiling, &cyclic);
        for (i, j) in (0..n).flat_map(|i| (i..n).map(move |j| (i, j))) {
            flow.task_with("copy r", (i, j), (a.at(i, j).read(), product.at(i, j).write()), move |(i, j), (a, r)| {
                let cells = tiling.block_at(i, j).cells().zip(a).zip(r);
                cells.filter(|(((row, col), _), _)| row <= col).for_each(|((_, a), r)| *r = *a);
            });
        }
        multiply_by_q(flow, a, tau, product, n);
        let worst = flow.reduction::<f64, _>("worst", 1, product.tiles());
        for (index, (tile, part)) in product.tiles().zip(worst.parts()).enumerate() {
            flow.task_with("largest", index, (tile.read(), part.fill()), move |index, (product, worst)| {
                let errors = tiling.block(index).cells().zip(product).map(|(cell, item)| (item - entry(cell)).abs());
                worst[0] = errors.max_by(f64::total_cmp).unwrap_or(0.0);
            });
        }
        let worst = worst.max(flow);
        let residual = flow.read(worst)?[0];
        flow.report("residual", residual);
        flow.export_npy(a, "qr.npy");
        let right = residual <= 4.0 * size as f64 * f64::EPSILON;
        right.then_some(()).ok_or_else(|| Error::msg(format!("QR differs from A by {residual:e}")))
    })
}

/// An item of A, scattered between -1 and 1.
fn entry((row, col): (usize, usize)) -> f64 {
    (ledgerline::raw::scramble((row as u64) << 32 | col as u64) >> 11) as f64 / (1u64 << 52) as f64 - 1.0
}

/// Reflections in their own order multiply by Qᵀ, and in the opposite order by Q.
#[derive(Clone, Copy, PartialEq)]
enum Order {
    Forward,
    Backward,
}

impl Order {
    fn columns(self, side: usize) -> impl Iterator<Item = usize> {
        (0..side).map(move |k| if self == Order::Forward { k } else { side - 1 - k })
    }
}

/// Applies the reflections of diagonal tile `k` to tile (`k`, `j`) of `c`.
fn apply_diagonal(
    flow: &mut Flow,
    a: Array<f64>,
    tau: Array<f64>,
    k: usize,
    (c, j): (Array<f64>, usize),
    order: Order,
) {
    let accesses = (a.at(k, k).read(), tau.at(k, k).read(), c.at(k, j).update());
    flow.task_with("unmqr", order as u8, accesses, move |_, (v, tau, c)| {
        let side = tau.len();
        for k in order.columns(side) {
            let (head, tail) = c[k * side..].split_at_mut(side);
            reflect(tau[k], &column(&v[(k + 1) * side..], side, k), head, tail, 0);
        }
    });
}

/// Applies the reflections of tile (`i`, `k`) to tiles (`k`, `j`) and (`i`, `j`) of `c`.
fn apply_pair(
    flow: &mut Flow,
    a: Array<f64>,
    tau: Array<f64>,
    (i, k): (usize, usize),
    (c, j): (Array<f64>, usize),
    order: Order,
) {
    let accesses = (a.at(i, k).read(), tau.at(i, k).read(), c.at(i, j).update(), c.at(k, j).update());
    flow.task_with("tsmqr", order as u8, accesses, move |_, (v, tau, lower, upper)| {
        let side = tau.len();
        for k in order.columns(side) {
            reflect(tau[k], &column(v, side, k), &mut upper[k * side..][..side], lower, 0);
        }
    });
}

/// Factorises one tile.
fn geqrt((a, tau): (&mut [f64], &mut [f64])) {
    let side = tau.len();
    for (k, tau) in tau.iter_mut().enumerate() {
        let (head, tail) = a[k * side..].split_at_mut(side);
        *tau = eliminate(head, tail, k);
    }
}

/// Factorises the triangle in `r` with the tile `a` below it.
fn tsqrt((a, tau, r): (&mut [f64], &mut [f64], &mut [f64])) {
    let side = tau.len();
    for (k, (tau, head)) in tau.iter_mut().zip(r.chunks_mut(side)).enumerate() {
        *tau = eliminate(head, a, k);
    }
}

fn column(rows: &[f64], side: usize, k: usize) -> Vec<f64> {
    rows.chunks(side).map(|row| row[k]).collect()
}

/// Reflects the row `head` and the rows of `tail` so that column `k` of the tail becomes zero. The reflection's vector
/// is 1 in the head and takes that column's place. Returns its scale.
fn eliminate(head: &mut [f64], tail: &mut [f64], k: usize) -> f64 {
    let (side, alpha) = (head.len(), head[k]);
    let mut v = column(tail, side, k);
    let squares: f64 = v.iter().map(|item| item * item).sum();
    if squares == 0.0 {
        return 0.0;
    }
    let beta = -(alpha * alpha + squares).sqrt().copysign(alpha);
    for (item, row) in v.iter_mut().zip(tail.chunks_mut(side)) {
        *item /= alpha - beta;
        row[k] = *item;
    }
    head[k] = beta;
    let tau = (beta - alpha) / beta;
    reflect(tau, &v, head, tail, k + 1);
    tau
}

/// Multiplies by I - tau u uᵀ from column `from` on, where u is 1 in the row `head` and `v` in the rows of `tail`.
fn reflect(tau: f64, v: &[f64], head: &mut [f64], tail: &mut [f64], from: usize) {
    let add =
        |row: &mut [f64], scale: f64, by: &[f64]| row.iter_mut().zip(by).for_each(|(item, by)| *item += scale * by);
    let (side, mut sum) = (head.len(), head[from..].to_vec());
    tail.chunks(side).zip(v).for_each(|(row, v)| add(&mut sum, *v, &row[from..]));
    add(&mut head[from..], -tau, &sum);
    tail.chunks_mut(side).zip(v).for_each(|(row, v)| add(&mut row[from..], -tau * v, &sum));
}
