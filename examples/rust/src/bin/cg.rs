//! Conjugate gradients, until converged, for `A x = 1`. A has 2 + shift on its diagonal and -1 beside it. The result
//! is `x.npy`.

use std::process::ExitCode;

use clap::Parser;
use ledgerline::{Error, Placement, Tiling};

#[derive(Parser)]
struct Args {
    /// Unknowns.
    #[arg(long, default_value_t = 100_000)]
    size: usize,
    /// Unknowns in a tile.
    #[arg(long, default_value_t = 10_000)]
    tile: usize,
    /// The smaller it is, the more iterations are needed.
    #[arg(long, default_value_t = 0.001)]
    shift: f64,
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn main() -> ExitCode {
    let Args { size, tile, shift } = Args::parse();
    ledgerline::main(|flow| {
        let (tiling, blocks) = (Tiling::vector(size, tile), Placement::blocks());
        let tiles = tiling.tiles();
        let [x, p, q] = ["x", "p", "q"].map(|name| flow.array::<f64>(name, tiling, &blocks));
        let r = flow.array_with("r", tiling, &blocks, |_, r: &mut [f64]| r.fill(1.0));
        // Each tile's first and last item of p, so that neighbours fetch 16 bytes and not the tile.
        let ends = flow.array::<[f64; 2]>("ends", Tiling::vector(tiles, 1), &blocks);
        let dots = flow.reduction::<f64, _>("dot", 1, x.tiles());

        let (mut rr, mut beta, mut iterations) = (size as f64, 0.0, 0);
        while rr > 1e-20 * size as f64 {
            for i in 0..tiles {
                let accesses = (r.tile(i).read(), p.tile(i).update(), ends.tile(i).fill());
                flow.task_with("direction", beta, accesses, |beta, (r, p, ends)| {
                    p.iter_mut().zip(r).for_each(|(p, r)| *p = r + beta * *p);
                    ends[0] = [p[0], p[p.len() - 1]];
                });
            }
            for i in 0..tiles {
                let beside = [i.checked_sub(1), Some(i + 1).filter(|&j| j < tiles)];
                let beside = beside.map(|j| j.map(|j| ends.tile(j).read()));
                let accesses = (beside, p.tile(i).read(), q.tile(i).fill(), dots.part(i).fill());
                flow.task_with("multiply", shift, accesses, |shift, ([before, after], p, q, part)| {
                    let (before, after) = (before.map_or(0.0, |ends| ends[0][1]), after.map_or(0.0, |ends| ends[0][0]));
                    for (k, q) in q.iter_mut().enumerate() {
                        let left = if k == 0 { before } else { p[k - 1] };
                        *q = (2.0 + shift) * p[k] - left - p.get(k + 1).unwrap_or(&after);
                    }
                    part[0] = dot(p, q);
                });
            }
            // This total goes straight to the tasks that need it. Only the one that ends the loop is read.
            let pq = dots.sum(flow);
            for i in 0..tiles {
                let inputs = (pq.read(), p.tile(i).read(), q.tile(i).read());
                let outputs = (x.tile(i).update(), r.tile(i).update(), dots.part(i).fill());
                flow.task_with("step", rr, (inputs, outputs), |rr, ((pq, p, q), (x, r, part))| {
                    let alpha = rr / pq[0];
                    x.iter_mut().zip(p).for_each(|(x, p)| *x += alpha * p);
                    r.iter_mut().zip(q).for_each(|(r, q)| *r -= alpha * q);
                    part[0] = dot(r, r);
                });
            }
            let total = dots.sum(flow);
            let next = flow.read(total)?[0];
            (beta, rr, iterations) = (next / rr, next, iterations + 1);
            if !rr.is_finite() || iterations > 10 * size {
                return Err(Error::msg("the iteration does not converge; the shift must be 0 or more"));
            }
        }
        flow.report("iterations", iterations);
        flow.export_npy(x, "x.npy");
        Ok(())
    })
}
