//! The keys that choose a flood's results.

use std::sync::Arc;

use toml::Spanned;

use super::Scenario;
use super::document::{Document, Keys};
use super::inputs::{Inputs, number};
use crate::table::{OBSERVED_DISCHARGE, OBSERVED_LEVEL};
use crate::vector::Polygons;
use crate::{Observed, Result};

/// A map that a flood can leave at its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MapKind {
    /// The last depth.
    Depth,
    /// The greatest depth.
    MaxDepth,
    /// The greatest level.
    MaxLevel,
    /// The greatest speed.
    MaxSpeed,
    /// The greatest product of depth and speed.
    MaxHazard,
    /// When the depth first reached that of arrival.
    Arrival,
    /// When it first reached its greatest.
    TimeOfPeak,
    /// For how long it was at least that of arrival.
    Duration,
    /// The terrain as it was solved, at the end.
    Ground,
}

impl MapKind {
    /// All of them.
    pub const ALL: [Self; 9] = [
        Self::Depth,
        Self::MaxDepth,
        Self::MaxLevel,
        Self::MaxSpeed,
        Self::MaxHazard,
        Self::Arrival,
        Self::TimeOfPeak,
        Self::Duration,
        Self::Ground,
    ];
    /// Those of a scenario that names none.
    pub const USUAL: &[Self] = Self::ALL.split_at(Self::TimeOfPeak as usize).0;
    /// Those that `[reduce]` joins. In each, more means a worse flood.
    pub const REDUCIBLE: [Self; 5] = [Self::MaxDepth, Self::MaxLevel, Self::MaxSpeed, Self::MaxHazard, Self::Duration];

    /// Those that say whether a cell was flooded, and to what level.
    pub const OF_THE_MARK: [Self; 2] = [Self::MaxDepth, Self::MaxLevel];

    /// Its name in `maps`, which is that of its file without `.tif`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Depth => "depth",
            Self::MaxDepth => "max_depth",
            Self::MaxLevel => "max_level",
            Self::MaxSpeed => "max_speed",
            Self::MaxHazard => "max_hazard",
            Self::Arrival => "arrival_s",
            Self::TimeOfPeak => "time_of_peak_s",
            Self::Duration => "duration_s",
            Self::Ground => "ground",
        }
    }
}

/// What a snapshot can show.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Snapshot {
    /// The depth.
    Depth,
    /// The level.
    Level,
    /// The eastward and northward velocities, in a map each.
    Velocity,
}

impl Scenario {
    /// Has it write these maps too, which another result needs.
    pub(super) fn add_maps(&mut self, more: &[MapKind]) {
        self.maps = MapKind::ALL.into_iter().filter(|kind| self.maps.contains(kind) || more.contains(kind)).collect();
    }

    /// The keys that ask for more than maps and readings. `roofs` are the footprints of `buildings`.
    pub(super) fn read_reports(
        &mut self,
        keys: &Keys,
        inputs: &mut Inputs,
        roofs: Option<Arc<Polygons>>,
    ) -> Result<()> {
        if let Some(at) = &keys.receptors {
            self.receptors = Some(inputs.receptors(at, self.mapped_terrain(0.0).grid(), roofs)?);
            self.layer_requirements.append(&mut inputs.requirements);
            self.add_maps(&MapKind::OF_THE_MARK);
        }
        let gauges = keys.gauge.iter().map(|it| ("levels.csv", &OBSERVED_LEVEL, &it.name, &it.observed));
        let sections = keys.section.iter().map(|it| ("sections.csv", &OBSERVED_DISCHARGE, &it.name, &it.observed));
        for (file, quantity, name, observed) in gauges.chain(sections) {
            let Some(at) = observed else { continue };
            // A continued run has the readings of the whole run, from time 0.
            let from_s = std::mem::take(&mut inputs.run.from_s);
            let (series, is_a_peak) = (inputs.series(at, quantity)?, number(at.get_ref()).is_some());
            inputs.run.from_s = from_s;
            self.observed.push(Observed { file, name: name.get_ref().clone(), series, is_a_peak });
        }
        if let Some(at) = keys.dates.as_ref().filter(|dates| *dates.get_ref()) {
            let fix = "`dates` needs a `start`, such as 2024-05-01T00:00:00Z";
            self.dated_from = Some(inputs.run.start.ok_or_else(|| inputs.document.error(at, fix))?);
        }
        Ok(())
    }

    pub(super) fn read_maps(&mut self, document: &Document, keys: &Keys) -> Result<()> {
        if let Some(names) = &keys.maps {
            self.maps = chosen(document, "maps", names, &MapKind::ALL.map(|kind| (kind.name(), kind)))?;
        }
        if let Some(names) = &keys.snapshots {
            let all = [("depth", Snapshot::Depth), ("level", Snapshot::Level), ("velocity", Snapshot::Velocity)];
            self.snapshots = chosen(document, "snapshots", names, &all)?;
        }
        self.maxima_from_s = document.optional("maxima_from_s", &keys.maxima_from_s, 0.0..=self.duration_s)?;
        Ok(())
    }
}

/// Those of `all` that a key names, each once and in their own order.
fn chosen<T: Copy>(document: &Document, key: &str, names: &[Spanned<String>], all: &[(&str, T)]) -> Result<Vec<T>> {
    let is = |written: &Spanned<String>, name: &str| written.get_ref().to_lowercase().trim_end_matches(".tif") == name;
    if let Some(unknown) = names.iter().find(|written| !all.iter().any(|(name, _)| is(written, name))) {
        let known = Vec::from_iter(all.iter().map(|(name, _)| name));
        return Err(
            document.error(unknown, format_args!("`{key}` has no {:.70?}. Choose from {known:?}", unknown.get_ref()))
        );
    }
    Ok(all.iter().filter(|(name, _)| names.iter().any(|written| is(written, name))).map(|&(_, kind)| kind).collect())
}
