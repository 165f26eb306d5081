//! Which of a run's files go into its page, the most wanted first.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

/// So many members have maps, unless others are named.
const MEMBERS_MAPPED: usize = 12;
const PICTURE: &str = "max_depth.png";
/// The maps besides those of return periods, which come after the first.
const MAPS: [&str; 7] =
    ["max_depth", "level_change", "wet_change", "flooded_share", "hazard_class", "max_hazard", "max_speed"];
/// The tables that come before all others.
const TABLES: [&str; 5] = ["places.geojson", "fit.csv", "levels.csv", "gauges.csv", "sections.csv"];

pub struct Choice {
    /// Those that have any results. The run's own has an empty name.
    pub folders: Vec<String>,
    /// Each with its folder's place.
    pub maps: Vec<(usize, String)>,
    /// Likewise.
    pub tables: Vec<(usize, String)>,
    /// The one that shows the ground.
    pub picture: Option<String>,
}

pub fn path(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.to_owned() } else { format!("{folder}/{name}") }
}

/// Where a map comes among the others, if it is one to show.
fn rank_of_map(name: &str) -> Option<usize> {
    let name = name.strip_suffix(".tif")?;
    let is_of_a_period =
        name.strip_prefix("depth_").and_then(|it| it.strip_suffix('y')).is_some_and(|it| it.parse::<f64>().is_ok());
    MAPS.iter().position(|known| *known == name).or(is_of_a_period.then_some(0))
}

impl Choice {
    pub fn among(files: &[String], members: &[String]) -> Result<Self> {
        let files = Vec::from_iter(files.iter().map(|file| file.rsplit_once('/').unwrap_or(("", file))));
        // Only a single flood keeps its state there. In an ensemble that is a name like any other.
        let has_members = files.iter().any(|&(folder, name)| !folder.is_empty() && name == "volume.json");
        let is_a_result = |&&(folder, name): &&(&str, &str)| {
            !folder.contains('/')
                && (has_members || folder != "state")
                && (name == "volume.json" || rank_of_map(name).is_some())
        };
        let folders = Vec::from_iter(BTreeSet::from_iter(files.iter().filter(is_a_result).map(|(folder, _)| *folder)));
        if let Some(unknown) = members.iter().find(|name| folders.binary_search(&name.as_str()).is_err()) {
            bail!("the results have no member {unknown:?}");
        }
        let own = || files.iter().filter_map(|&(folder, name)| Some((folders.binary_search(&folder).ok()?, name)));
        let floods = BTreeSet::from_iter(own().filter(|(_, name)| *name == "volume.json").map(|(folder, _)| folder));
        let mut mapped =
            Vec::from_iter(BTreeSet::from_iter(own().filter(|(_, name)| rank_of_map(name).is_some()).map(|it| it.0)));
        mapped.retain(|&at| members.is_empty() || folders[at].is_empty() || members.iter().any(|it| it == folders[at]));
        // What `[reduce]` has joined is what a study is for, and what it joined last has the shortest names.
        mapped.sort_by_key(|at| {
            (!folders[*at].is_empty(), floods.contains(at), if floods.contains(at) { 0 } else { folders[*at].len() })
        });
        let has_own = mapped.first().is_some_and(|&at| folders[at].is_empty());
        mapped.truncate(usize::from(has_own) + members.len().max(MEMBERS_MAPPED));

        let turn = |folder: usize| mapped.iter().position(|&it| it == folder);
        let mut maps = Vec::from_iter(
            own().filter_map(|(folder, name)| Some(((rank_of_map(name)?, turn(folder)?), folder, name))),
        );
        maps.sort();
        let is_a_table =
            |&(folder, name): &(usize, &str)| floods.contains(&folder) && (name.ends_with(".csv") || name == TABLES[0]);
        let mut tables = Vec::from_iter(own().filter(is_a_table));
        tables.sort_by_key(|&(folder, name)| {
            (turn(folder).is_none(), TABLES.iter().position(|it| *it == name).unwrap_or(TABLES.len()))
        });
        let picture =
            own().filter(|(folder, name)| *name == PICTURE && turn(*folder).is_some()).min_by_key(|it| turn(it.0));
        Ok(Self {
            maps: maps.into_iter().map(|(_, folder, name)| (folder, name.to_owned())).collect(),
            tables: tables.into_iter().map(|(folder, name)| (folder, name.to_owned())).collect(),
            picture: picture.map(|(folder, name)| path(folders[folder], name)),
            folders: folders.iter().map(|&it| it.to_owned()).collect(),
        })
    }

    /// All that are read.
    pub fn files(&self) -> Vec<String> {
        let chosen = self.maps.iter().chain(&self.tables).map(|(folder, name)| path(&self.folders[*folder], name));
        chosen
            .chain(self.folders.iter().map(|folder| path(folder, "volume.json")))
            .chain(self.picture.clone())
            .collect()
    }
}
