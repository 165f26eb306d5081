//! Keeping an open stretch to its own side of a levee that it ends on.
//!
//! A cell is wholly on the side of a weir that has its centre. So the last cells of a stretch may be those of the land behind.

use std::collections::{BTreeMap, HashSet};

use ledgerline::Result;
use ledgerline_flood_io::{Beyond, Scenario, Stretch};

use super::claims::Owner;
use super::compass::{Point, centre, clockwise, middle, step};
use super::lines;
use super::outline::{Outline, Post};
use super::words::{self, refusal};

/// Gives the faces that a stretch has only behind a weir at its end to whatever comes next on the outline.
pub fn keep_to_sides(scenario: &Scenario, outline: &Outline, owners: &mut [Owner]) -> Result<()> {
    let (claimed, mut stretches) = (owners.to_vec(), BTreeMap::<_, Vec<_>>::new());
    for at in outline.all().filter(|&at| claimed[at].beyond(scenario) != Some(&Beyond::Closed)) {
        stretches.entry(claimed[at]).or_default().push(at);
    }
    for (owner, faces) in stretches {
        let Some(stretch) = owner.stretch(scenario).filter(|_| !scenario.weirs.is_empty()) else { continue };
        // A line that is drawn inland of a sea wall still names the shore.
        let is_inland =
            |at: usize| (named_by(stretch, &outline[at]) - on_outline(&outline[at])).dot(outline[at].normal) < -0.5;
        let is_hidden = |at: usize| is_barred(scenario, [centre(outline[at].cell), named_by(stretch, &outline[at])]);
        if faces.iter().all(|at| is_hidden(*at) && !is_inland(*at)) {
            let place = words::point(scenario.terrain.grid(), centre(outline[faces[0]].cell));
            let fix = "Lengthen it, or use smaller cells";
            return Err(refusal(format!("{owner} has no cell on its own side of the weir at {place}. {fix}")));
        }
        let seen = |piece: &[usize]| {
            HashSet::<_>::from_iter(piece.iter().filter(|&&at| !is_hidden(at)).map(|&at| outline[at].cell)).len()
        };
        // An end that was drawn may overshoot by a cell.
        let most = usize::from(!matches!(stretch, Stretch::Edge { is_whole: true, .. }));
        for run in outline.runs(faces).into_iter().filter(|run| run.len() < outline.ring_len(run[0])) {
            let pieces = Vec::from_iter(run.chunk_by(|&at, _| !is_parted_from_next(scenario, outline, at)));
            let widest = pieces.iter().map(|piece| seen(piece)).max().unwrap_or(0);
            let (before, last) = (outline.moved(run[0], -1), run[run.len() - 1]);
            let ends = [(pieces[0], before, before), (pieces[pieces.len() - 1], last, outline.moved(last, 1))];
            for (stub, joint, next) in ends.into_iter().filter(|end| seen(end.0) < widest.min(most + 1)) {
                let heir = Some(claimed[next]).filter(|_| !is_parted_from_next(scenario, outline, joint));
                stub.iter().for_each(|&at| owners[at] = heir.unwrap_or(Owner::Rest(outline[at].side as usize)));
            }
        }
    }
    Ok(())
}

fn is_barred(scenario: &Scenario, way: [Point; 2]) -> bool {
    scenario.has_weir_between(way.map(Into::into))
}

fn on_outline(post: &Post) -> Point {
    middle(post.cell, post.facing)
}

/// The point of a stretch that a face stands for.
fn named_by(stretch: &Stretch, post: &Post) -> Point {
    let (Stretch::Line(line), own) = (stretch, on_outline(post)) else { return on_outline(post) };
    lines::nearest_on(line, own)
}

/// Whether a weir stands between a face's cell and that of the next face, which may touch only at a corner.
fn is_parted_from_next(scenario: &Scenario, outline: &Outline, at: usize) -> bool {
    let (Post { cell, facing, .. }, next) = (outline[at], outline[outline.moved(at, 1)].cell);
    let way = [cell, step(cell, clockwise(facing), 1), next].map(centre);
    cell != next && way.array_windows().any(|&leg| is_barred(scenario, leg))
}
