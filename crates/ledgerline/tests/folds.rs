//! Which calls of `Reduction::combine` share a total.

use ledgerline::{Flow, Reduction, Tile};

fn extreme(flow: &mut Flow, parts: Reduction<f64>, pick: fn(f64, f64) -> f64) -> Tile<f64> {
    parts.combine(flow, "extreme", move |total, next| total[0] = pick(total[0], next[0]))
}

#[test]
fn folds_that_differ_only_in_their_captures_have_their_own_totals_in_every_round() {
    let flow = &mut Flow::sequential(None);
    let tiles = [0, 1, 2].map(|group| flow.tile::<u8>("x", 1, group));
    let parts = flow.reduction::<f64, _>("range", 1, tiles);
    let rounds = [10.0, 20.0].map(|base| {
        for (index, part) in parts.parts().enumerate() {
            flow.task("set", part.fill(), move |part| part[0] = base + index as f64);
        }
        let totals = [f64::min, f64::max].map(|pick| extreme(flow, parts, pick));
        assert_eq!(totals.map(|total| flow.read(total).unwrap()[0]), [base, base + 2.0]);
        totals.map(Tile::id)
    });
    assert_eq!(rounds[0], rounds[1]);
}

#[test]
fn a_total_is_discarded_only_with_its_reduction() {
    let mut flow = Flow::sequential(None);
    let tiles = [0, 1, 2].map(|group| flow.tile::<u8>("x", 1, group));
    let highest = flow.with_scratch_tiles(|flow| {
        let parts = flow.reduction::<f64, _>("range", 1, tiles);
        let rounds = [10.0, 20.0].map(|base| {
            let totals = flow.with_scratch_tiles(|flow| {
                for (index, part) in parts.parts().enumerate() {
                    flow.task("set", part.fill(), move |part| part[0] = base + index as f64);
                }
                [parts.min(flow), parts.max(flow)]
            });
            assert_eq!(totals.map(|total| flow.read(total).unwrap()[0]), [base, base + 2.0]);
            totals[1]
        });
        rounds[1]
    });
    assert!(format!("{:#}", flow.read(highest).unwrap_err()).contains("is used after the end"));
}
