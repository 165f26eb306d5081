//! What a state was solved with, and how a scenario that continues it differs.
//!
//! A difference that would lose water or misplace it is refused. Any other counts from the first run's end, and the
//! summary says that the results are not those of one longer run.

use std::sync::Arc;

use ledgerline::{Arg, Flow, Result, bad_input};
use ledgerline_flood_io::{Convert, KeptState, Map, Scenario, write_maps};
use serde::{Deserialize, Serialize};

use super::corrected::Corrected;
use super::history::{History, RAIN};
use super::winds::Winds;
use super::{Resumed, digests, forcing, notches, recut, regraded, unrecorded};
use crate::basin::Basin;
use crate::edges::Edges;
use crate::kernel::DEPTH;
use crate::{Model, recorder};

const FILE: &str = "past.bin";
const PARTS: [&str; 7] = [
    "the terrain",
    "the roughness",
    "the soil",
    "the weirs or bridges",
    "the culverts, pumps or sewer",
    "the boundaries",
    "[solver]",
];

/// It is empty in a run that neither keeps a state nor continues one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Past {
    /// A hash of each of the [`PARTS`].
    parts: [u64; 7],
    /// One of the [`Edges`].
    edges: u64,
    /// The names of the gauges, sections, pumps and bridges, with hashes of their places.
    meters: Vec<(String, u64)>,
    /// When the breaches begin.
    breaches_s: Vec<f64>,
    history: History,
    /// Whether the terrain may have changed since time 0.
    is_regraded: bool,
    /// Why the flood is not one run's.
    pub notes: Vec<String>,
    /// The times of the snapshots. They follow the rest in the file, from version 3 of the state on.
    #[serde(skip)]
    snapshots_s: Option<Vec<f64>>,
    /// These have a file of their own.
    #[serde(skip)]
    pub(super) winds: Winds,
}

/// Compares a model with the state that it continues, if any, and has `find` complete it with its edges.
pub fn settle(
    flow: &mut Flow,
    mut model: Model,
    find: impl FnOnce(&mut Flow, Model) -> Result<Model>,
) -> Result<Model> {
    let state = model.scenario.continue_from.clone();
    if state.is_none() && !model.scenario.keep_state {
        return find(flow, model);
    }
    let (rasters, rain) = digests::of(flow, &model)?;
    let own = History::of(&model.scenario, &rain);
    let parts = forcing::parts(&model.scenario, rasters, model.scenario.duration_s);
    let mut past = Past { parts, history: own, winds: Winds::of(flow, &model)?, ..Past::default() };
    let gauges =
        model.scenario.gauges.iter().map(|gauge| (format!("gauge {:?}", gauge.name), forcing::text(&gauge.cell)));
    let sections =
        model.scenario.sections.iter().map(|it| (format!("section {:?}", it.name), forcing::text(&it.faces)));
    let pumps = model.scenario.pumps.iter().map(|it| (format!("pump {:?}", it.name), forcing::text(&it.intake)));
    let bridges = model.scenario.bridges.iter().map(|it| (format!("bridge {:?}", it.name), forcing::text(&it.place)));
    past.meters = gauges.chain(sections).chain(pumps).chain(bridges).collect();
    past.snapshots_s = Some(model.scenario.snapshots_s.clone());

    let (mut changed, mut kept_edges) = (Vec::new(), None);
    if let Some(state) = &state {
        let (end_s, kept) = (state.time_s(), Past::read(state)?);
        if let Some(kept) = kept {
            kept.check_meters(&past)?;
            kept.check_breaches(&model.scenario, end_s)?;
            let scheme = model.resumed.as_ref().expect("the model has opened its state").scheme;
            // Up to scheme 6, a state knew nothing of its bridges' shares.
            let as_kept = |scenario: &Scenario, rasters| {
                let mut compared = scenario.clone();
                compared.bridges.iter_mut().filter(|_| scheme < 7).for_each(|bridge| bridge.shares.clear());
                forcing::parts(&compared, rasters, end_s)
            };
            let former = recut::former(&model.scenario, scheme)?;
            let had_breach = kept.breaches_s.iter().any(|&time_s| time_s < end_s);
            let has_kept_weirs = |scenario: &Scenario| as_kept(scenario, rasters)[3] == kept.parts[3];
            let (former, has_kept_notches) = match former {
                Some(former) if has_kept_weirs(&former) => (Some(former), true),
                _ if has_kept_weirs(&model.scenario) || !had_breach => (None, true),
                _ if notches::are_kept(flow, (&model, "notches"), state, &model.scenario)? => (None, true),
                Some(it) if notches::are_kept(flow, (&model, "former notches"), state, &it)? => (Some(it), true),
                _ => (None, false),
            };
            let now = match &former {
                Some(former) => as_kept(former, digests::named(flow, &model, "former digest", former)?.0),
                None => as_kept(&model.scenario, rasters),
            };
            if now[3] != kept.parts[3] && !(had_breach && has_kept_notches) {
                recut::check_cuts(&model.scenario)?;
            }
            changed.extend((0..PARTS.len()).filter(|&at| now[at] != kept.parts[at]).map(|at| PARTS[at].to_owned()));
            let is_same_ground = changed.is_empty();
            let earlier = digests::as_in_version(flow, &model, state.version(), &rain)?;
            let told = History::of(&model.scenario, earlier.as_ref().unwrap_or(&rain));
            let (mut history, series) = kept.history.continue_with(told, &mut model.scenario, end_s)?;
            let is_same_rain = !series.iter().any(|name| name == RAIN);
            if earlier.is_some() {
                history.take_rain(&past.history, if is_same_rain { 0.0 } else { end_s });
            }
            let snapshots = kept.note_on_snapshots(&model.scenario, end_s);
            (past.history, past.notes, kept_edges) = (history, kept.notes, Some(kept.edges));
            past.notes.extend(snapshots);
            changed.extend(series);
            changed.extend(past.winds.follow(state)?.then(|| "the frames of `wind`".to_owned()));
            let resumed = Resumed::at(state, &model.scenario, model.settings.layout, is_same_ground && is_same_rain);
            // In plain cells, the marks in a notch that is dry by now are checked too.
            let may_have_other_notches =
                !has_kept_notches || model.scenario.subgrid.is_none() && had_breach && now[3] != kept.parts[3];
            past.is_regraded = kept.is_regraded || now[0] != kept.parts[0] || may_have_other_notches;
            if former.is_some() {
                past.is_regraded |= model.scenario.subgrid.is_none();
                past.notes.push(recut::NOTE.to_owned());
            }
            model.resumed.insert(resumed.map_err(bad_input)?).former = former;
        } else {
            recut::check_cuts(&model.scenario)?;
            unrecorded::check(flow, &model, state)?;
            past.is_regraded = true;
            past.notes.push(format!(
                "an earlier release solved the first {end_s} s, and did not record its scenario. The results may \
                 differ from those of one run"
            ));
        }
        let resumed = model.resumed.as_mut().expect("the model has opened its state");
        if past.is_regraded && model.scenario.subgrid.is_some() {
            return Err(bad_input(
                "`continue_from`: with `subgrid`, the ground can't change between runs. Keep the first run's terrain, \
                 buildings and culverts' inverts, and the notches that its breaches have cut",
            ));
        } else if past.is_regraded {
            resumed.regraded = regraded::Regraded::open(state, &model.scenario).map_err(bad_input)?;
        }
        if !resumed.is_of_this_scheme {
            kept_edges = None;
            // Its hashes of these had the notches in another form.
            if resumed.scheme < 6 && model.scenario.breaches().any(|breach| !breach.bank.is_empty()) {
                changed.retain(|part| part != PARTS[0] && part != PARTS[3]);
            }
            past.notes.push(format!(
                "an earlier release solved the first {end_s} s with another scheme, so the results are not those of one \
                 run. The maxima and readings keep any errors of that time: CHANGELOG.md says which floods to run again"
            ));
        }
        past.notes.extend(resumed.corrected.as_ref().map(|_| Corrected::note(end_s)));
        if !changed.is_empty() {
            past.notes.push(format!(
                "these differ from the run that was continued, and count only from {end_s} s, so the results are not \
                 those of one run of this scenario: {}",
                changed.join(", ")
            ));
        } else if resumed.clock.now_s == end_s && resumed.is_of_this_scheme && resumed.corrected.is_none() {
            past.notes.push(format!(
                "the scenario does not repeat the last minutes before {end_s} s, so it goes on from the first run's \
                 shortened last step. One longer run may take other steps there"
            ));
        }
    }

    let model = find(flow, model)?;
    past.edges = digest(&model.edges)?;
    if let Some(state) = state.filter(|_| kept_edges.is_some_and(|kept| kept != past.edges)) {
        past.notes.push(format!(
            "the inflows' cells or the outlets' slopes were found from other peaks or ground before {} s, so the results \
             may differ from those of one run",
            state.time_s()
        ));
    }
    past.notes = first_and_last_of_each_kind(&past.notes);
    Ok(Model { past, ..model })
}

/// Each cycle of a forecast may add the same note with another time. Those between the first and the last would bury a new one.
fn first_and_last_of_each_kind(notes: &[String]) -> Vec<String> {
    let kinds = Vec::from_iter(notes.iter().map(|note| note.replace(|c: char| c.is_ascii_digit() || c == '.', "")));
    let is_outer = |&at: &usize| !kinds[..at].contains(&kinds[at]) || !kinds[at + 1..].contains(&kinds[at]);
    (0..notes.len()).filter(is_outer).map(|at| notes[at].clone()).collect()
}

fn digest(edges: &Edges) -> Result<u64> {
    Ok(postcard::to_stdvec(edges)?.fold(0))
}

impl Past {
    /// A state of version 1 has none.
    fn read(state: &KeptState) -> Result<Option<Self>> {
        let is_sound = |past: &Self| past.history.is_sound();
        let decode = |bytes: &[u8]| {
            let (mut past, mut rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
            if !rest.is_empty() {
                (past.snapshots_s, rest) = postcard::take_from_bytes(rest).ok()?;
            }
            if !rest.is_empty() {
                past.history.controls = postcard::from_bytes(rest).ok()?;
            }
            Some(past)
        };
        let read = || decode(&state.bytes(FILE)?).filter(is_sound).ok_or_else(|| state.damaged(FILE));
        state.has(FILE).then(read).transpose().map_err(bad_input)
    }

    /// When each of a state's breaches begins, in their order.
    pub(super) fn breaches_s(state: &KeptState) -> Result<Vec<f64>> {
        Ok(Self::read(state)?.map(|past| past.breaches_s).unwrap_or_default())
    }

    /// A breach that is whole at time 0 is an opening, and counts as a change to the weirs.
    fn check_breaches(&self, new: &Scenario, end_s: f64) -> Result<()> {
        let breaches = new.breaches().filter(|it| it.during_s.end > 0.0);
        match breaches.map(|it| it.during_s.start).find(|time_s| *time_s < end_s && !self.breaches_s.contains(time_s)) {
            Some(time_s) => Err(bad_input(format!(
                "`continue_from`: the first run had no breach at {time_s} s, and that time is past. Times count from \
                 the first run's start: give a `time_s` of {end_s} or more"
            ))),
            None => Ok(()),
        }
    }

    /// Steps end on snapshots, so a run with other ones takes other steps.
    fn note_on_snapshots(&self, new: &Scenario, end_s: f64) -> Option<String> {
        let inside = |all_s: &[f64]| Vec::from_iter(all_s.iter().copied().filter(|&at_s| 0.0 < at_s && at_s < end_s));
        (inside(self.snapshots_s.as_ref()?) != inside(&new.snapshots_s)).then(|| {
            format!(
                "the run that was continued had other snapshots before {end_s} s. Steps end on those, so the results \
                 differ slightly from those of one run of this scenario"
            )
        })
    }

    fn check_meters(&self, new: &Past) -> Result<()> {
        let places: std::collections::HashMap<_, _> = self.meters.iter().cloned().collect();
        match new.meters.iter().find(|(name, place)| places.get(name).is_some_and(|kept| kept != place)) {
            Some((name, _)) => Err(bad_input(format!(
                "`continue_from`: the first run's readings of {name} are of another place. Put it back, or rename it"
            ))),
            None => Ok(()),
        }
    }
}

/// Writes it into the state at the run's end, and returns the names of its files there.
pub fn keep(flow: &mut Flow, model: &Arc<Model>, basin: &Basin) -> Result<[String; 2]> {
    let past =
        Past { breaches_s: model.scenario.breaches().map(|it| it.when_s().start).collect(), ..model.past.clone() };
    flow.write_file(
        &model.own(&KeptState::result_name(FILE)),
        postcard::to_stdvec(&(&past, &past.snapshots_s, &past.history.controls))?,
    );
    let depths =
        recorder::water_map(model, basin, KeptState::result_name(regraded::LEVEL), DEPTH, model.scenario.duration_s);
    write_maps(
        flow,
        &model.scenario.terrain_at(model.scenario.duration_s),
        &[Map { on_terrain: true, convert: Convert::Positive, ..depths }],
    )?;
    Ok([FILE, regraded::LEVEL].map(str::to_owned))
}
