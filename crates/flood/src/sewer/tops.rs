//! What is over each of a sewer's nodes, and whether its file agrees.

use ledgerline::{Flow, Result, bad_input};
use ledgerline_flood_io as io;
use ledgerline_sewer::{Node, Role, Top};

use crate::{Model, readings};

/// A junction whose floor is further above the ground than this is on another datum, or in another unit.
const MOST_ABOVE_GROUND_M: f64 = 1.0;
/// A top that is further from its ground than this, either way, is noted.
const NEAR_GROUND_M: f64 = 2.0;
/// A note names so many nodes.
const MOST_NAMED: usize = 10;

/// What is over each node. On sub-grid terrain, its ground is that of its own pixel.
pub fn find(flow: &mut Flow, model @ Model { scenario, .. }: &Model, given: &io::Sewer) -> Result<Vec<Top>> {
    let (nodes, ground) =
        (&given.network.nodes, scenario.subgrid.as_ref().map_or(&scenario.terrain, |subgrid| &subgrid.pixels));
    let pixel = |node: usize| match (&scenario.subgrid, nodes[node].place) {
        (Some(_), Some([x, y])) => given.cells[node].and(ground.grid().cell_at(x, y)),
        _ => given.cells[node],
    };
    let (placed, pixels): (Vec<_>, Vec<_>) = (0..nodes.len()).filter_map(|node| Some((node, pixel(node)?))).unzip();
    let mut grounds_m = readings::cells_of(flow, &model.own("sewer grounds"), ground, &pixels)?;
    if scenario.subgrid.is_some() {
        // A node behind a bank trades with the next cell, whose lowest pixel may be higher than its own.
        let cells = Vec::from_iter(placed.iter().filter_map(|&node| given.cells[node]));
        let beds_m = readings::cells_of(flow, &model.own("sewer beds"), &scenario.terrain, &cells)?;
        grounds_m
            .iter_mut()
            .zip(beds_m)
            .filter(|(own, _)| !own.is_nan())
            .for_each(|(own, bed_m)| *own = own.max(bed_m));
    }
    let mut tops = vec![Top::Away; nodes.len()];
    for (number, ground_m) in placed.into_iter().zip(grounds_m).filter(|(_, ground_m)| !ground_m.is_nan()) {
        let (node, is_sealed) = (&nodes[number], given.sealed[number]);
        if node.role == Role::Junction && !is_sealed && node.invert_m > f64::from(ground_m) + MOST_ABOVE_GROUND_M {
            let fix = "Check the file's datum and FLOW_UNITS, or seal it";
            let what =
                format_args!("has its invert at {:.2} m, above the ground at {ground_m:.2} m. {fix}", node.invert_m);
            return Err(bad_input(given.error(node, what)));
        }
        tops[number] = if is_sealed { Top::Sealed } else { Top::Open }(ground_m.into());
    }
    Ok(tops)
}

/// How far the ground is over the top that the file gives a node.
fn cover_m(node: &Node, top: Top) -> Option<f64> {
    let (Top::Open(ground_m) | Top::Sealed(ground_m)) = top else { return None };
    Some(ground_m - node.top_m?)
}

/// Names the nodes whose water leaves the model, and those whose tops are at odds with their ground.
pub fn notes(nodes: &[Node], tops: &[Top]) -> Vec<String> {
    let note = |is_meant: &dyn Fn(&Node, Top) -> bool, kind: &str, what: &str| {
        let meant = nodes.iter().zip(tops).filter(|&(node, &top)| is_meant(node, top));
        let count = meant.clone().count();
        let names = Vec::from_iter(meant.take(MOST_NAMED).map(|(node, _)| format!("{:?}", node.name))).join(", ");
        let such_as = if count > MOST_NAMED { "such as " } else { "" };
        (count > 0).then(|| format!("{count} of the sewer's {kind} ({such_as}{names}) {what}"))
    };
    let is_away = |role: Role| move |node: &Node, top: Top| node.role == role && top == Top::Away;
    let overflows = "have no place on the terrain. What overflows there leaves the model";
    [
        note(&is_away(Role::Junction), "junctions", &format!("{overflows}, unless the file lets it pond")),
        note(&is_away(Role::Storage), "storage units", overflows),
        note(&is_away(Role::Outlet), "outfalls", "have no place on the terrain, so their water leaves the model"),
        note(
            &|node, top| node.role == Role::Outlet && cover_m(node, top).is_some_and(|cover_m| cover_m > 0.0),
            "outfalls",
            "are wholly under the ground, so their water must rise to it, and comes out there. If one leads to a sewer \
             that the file leaves out, make it FIXED at its invert, and its water will leave the model",
        ),
        note(
            &|node, top| {
                node.role == Role::Junction
                    && matches!(top, Top::Open(_))
                    && cover_m(node, top).is_some_and(|it| it.abs() > NEAR_GROUND_M)
            },
            "open junctions",
            &format!(
                "have their tops over {NEAR_GROUND_M} m from the ground, which is taken for their rims. Check their \
                 places, and the file's datum and FLOW_UNITS, or seal them"
            ),
        ),
    ]
    .into_iter()
    .flatten()
    .collect()
}
