//! An ensemble's members, whose keys replace the scenario's. They come from `[[member]]` tables or from a `[matrix]`.

use std::collections::{HashMap, HashSet};

use ledgerline::{Arg, Flow};
use toml::Spanned;
use toml::de::{DeArray, DeTable, DeValue};

use super::document::Document;
use super::inputs::Shared;
use super::matrix::Matrix;
use super::study::{COMPARE_TO, RETURN_PERIODS, StudyKeys, take_rate};
use super::{MapKind, Scenario, kept};
use crate::Result;

pub(super) const MEMBERS_MAX: usize = 10_000;
/// The keys that all members share.
pub(super) const SHARED: [&str; 10] = [
    "terrain",
    "domain",
    "vertical_unit",
    "version",
    "member",
    "matrix",
    "reduce",
    AT_ONCE,
    COMPARE_TO,
    RETURN_PERIODS,
];
const AT_ONCE: &str = "members_at_once";
/// The key under which a member appends to lists of tables.
pub(super) const ADD: &str = "add";
const ADD_EXAMPLE: &str = r#"add.edit = [{ shape = "basin.geojson", set_m = 10.5 }]"#;
/// The keys that have no bearing on a member's [`Member::site`].
const NOT_OF_THE_SITE: [&str; 3] = ["rain_mm_h", "infiltration_mm_h", "manning"];
/// The tables that only the first member of a site reads. The others take them from it.
const LAID_ONCE: [&str; 8] = ["inflow", "gauge", "section", "weir", "culvert", "pump", "bridge", "sewer"];

/// One flood of an ensemble.
#[derive(Clone)]
pub struct Member {
    /// The name of its folder in the results.
    pub name: String,
    /// The scenario with its keys.
    pub scenario: Scenario,
    /// Members with the same number differ at most in their soil, their roughness and how much rain they get. If rain is all
    /// that they get, their durations may differ too.
    pub site: u64,
}

/// A member whose keys have yet to be read.
pub(super) struct Draft<'a> {
    name: Spanned<String>,
    pub keys: Spanned<DeTable<'a>>,
}

impl<'a> Draft<'a> {
    /// A member with the keys of `base`, but for its `own`, and with the tables of each value of an `add` after those.
    pub fn new(
        document: &Document,
        name: Spanned<String>,
        base: &Spanned<DeTable<'a>>,
        (own, adds): (DeTable<'a>, Vec<Spanned<DeValue<'a>>>),
    ) -> Result<Self> {
        if let Some(key) = own.keys().find(|key| SHARED.contains(&&**key.get_ref())) {
            let what = format!("member {:.70?} has `{key}`, which all members share", name.get_ref());
            return Err(document.error(key, format_args!("{what}. Move it above the first [table]")));
        }
        let mut keys = base.clone();
        keys.get_mut().extend(own);
        for add in adds {
            let malformed = || document.error(&add, format_args!("`{ADD}` appends tables, as in {ADD_EXAMPLE}"));
            for (key, more) in add.get_ref().as_table().ok_or_else(malformed)?.clone() {
                let none = Spanned::new(more.span(), DeValue::Array(DeArray::new()));
                let are_tables = |more: &&DeArray| more.iter().all(|it| it.get_ref().is_table());
                match (
                    keys.get_mut().entry(key).or_insert(none).get_mut(),
                    more.get_ref().as_array().filter(are_tables),
                ) {
                    (DeValue::Array(tables), Some(more)) => more.iter().for_each(|table| tables.push(table.clone())),
                    _ => return Err(malformed()),
                }
            }
        }
        Ok(Self { name, keys })
    }
}

impl Scenario {
    /// Reads a document, with its members if it has any.
    pub(super) fn of_document<'a>(
        document: &'a Document,
        mut base: Spanned<DeTable<'a>>,
        context: (&mut Shared, Option<&mut Flow>),
    ) -> Result<Scenario> {
        let count = |value: Spanned<DeValue>| {
            let count = value.get_ref().as_integer().and_then(|it| usize::from_str_radix(it.as_str(), it.radix()).ok());
            let what = format_args!("`{AT_ONCE}` takes a whole number, of 1 or more");
            count.filter(|&count| count > 0).ok_or_else(|| document.error(&value, what))
        };
        let members_at_once = base.get_mut().remove(AT_ONCE).map(count).transpose()?;
        let study = StudyKeys::take(document, base.get_mut())?;
        let mut all = Scenario { members_at_once, ..Scenario::of_tables(document, base, context)? };
        study.apply(document, &mut all).map(|()| all)
    }

    fn of_tables<'a>(
        document: &'a Document,
        mut base: Spanned<DeTable<'a>>,
        context: (&mut Shared, Option<&mut Flow>),
    ) -> Result<Scenario> {
        let folders = &mut Folders::default();
        match ["member", "matrix", "reduce"].map(|key| base.get_mut().remove(key)) {
            [None, None, None] => Scenario::read(document, base, context),
            [Some(tables), None, None] => {
                Scenario::of_members(document, listed(document, &base, &tables)?, folders, context)
            }
            [None, Some(matrix), reduce] => {
                let matrix = Matrix::read(document, &matrix, reduce.as_ref())?;
                let all = Scenario::of_members(document, matrix.members(&base), folders, context)?;
                let all = Scenario { reductions: matrix.reductions(folders)?, ..all };
                let Some(reduce) = reduce.filter(|_| MapKind::reduced(&all.members).is_empty()) else { return Ok(all) };
                let names = MapKind::REDUCIBLE.map(MapKind::name);
                Err(document.error(&reduce, format_args!("[reduce] needs one of {names:?} in every member's `maps`")))
            }
            [_, None, Some(reduce)] => {
                Err(document.error(&reduce, "[reduce] joins the values of an axis of [matrix]. Add that, or delete it"))
            }
            [Some(_), Some(matrix), _] => Err(document.error(
                &matrix,
                "give [matrix] or [[member]] tables, not both. Make the members the values of one more axis",
            )),
        }
    }

    /// Whether it has water or breaches whose course may depend on its duration, other than its rain.
    fn has_timed_lines(&self) -> bool {
        let counts = [self.levels.len(), self.inflows.len(), self.boundaries.len(), self.weirs.len()];
        counts != [0; 4] || self.continue_from.is_some()
    }

    /// An earlier member of its site, but for what its own keys that are [`NOT_OF_THE_SITE`] give. The structures are checked there.
    fn on_site_of(self, twin: &Scenario) -> Scenario {
        let Scenario { rain, rain_times, soil, infiltration_m_s, manning, layer_requirements, checks, .. } = self;
        let mut notes = twin.notes.clone();
        notes.splice(twin.notes_of_the_ground.clone(), self.notes[self.notes_of_the_ground].iter().cloned());
        let (inputs, input_sets, requirements) = (self.inputs, self.input_sets, Vec::new());
        let own = Scenario { rain, rain_times, soil, infiltration_m_s, manning, notes, ..twin.clone() };
        Scenario { layer_requirements, requirements, checks, inputs, input_sets, ..own }
    }

    /// It is the first of the members but for its `members` and its inputs, which are all of theirs.
    fn of_members<'a>(
        document: &Document,
        drafts: impl Iterator<Item = Result<Draft<'a>>>,
        folders: &mut Folders,
        (shared, mut flow): (&mut Shared, Option<&mut Flow>),
    ) -> Result<Scenario> {
        let (mut members, mut sites) = (Vec::new(), HashMap::new());
        for draft in drafts {
            let Draft { name, mut keys } = draft?;
            let name = folders.take(document, name)?;
            if let Some(DeValue::String(results)) = keys.get_mut().get_mut("continue_from").map(Spanned::get_mut)
                && let Some(folder) = kept::of_member(document.path(), results, &name)
            {
                *results = folder.into();
            }
            let rate_per_year = take_rate(document, keys.get_mut())?;
            let of_the_site = keys.get_ref().iter().filter(|(key, _)| !NOT_OF_THE_SITE.contains(&&**key.get_ref()));
            let (duration, others): (Vec<_>, Vec<_>) = of_the_site.partition(|(key, _)| key.get_ref() == "duration_s");
            let hash = |hash, entry| format!("{entry:?}").as_str().fold(hash);
            let timeless = others.into_iter().fold(0, hash);
            let site = duration.into_iter().fold(timeless, hash);
            let first = *sites.entry(site).or_insert(members.len());
            let twin = members.get(first).map(|twin: &Member| &twin.scenario);
            LAID_ONCE.iter().filter(|_| twin.is_some()).for_each(|&key| drop(keys.get_mut().remove(key)));
            let own = Scenario::read(document, keys, (shared, flow.as_deref_mut()));
            let own = own.map_err(|error| error.in_member(&name))?;
            let scenario = Scenario { rate_per_year, ..twin.into_iter().fold(own, Scenario::on_site_of) };
            let site = if scenario.has_timed_lines() { site } else { timeless };
            members.push(Member { site: scenario.has_rain().fold(site), scenario, name });
        }
        let mut seen = HashSet::new();
        let sets = members.iter().flat_map(|member| member.scenario.input_sets());
        let sets = sets.map(|set| Vec::from_iter(set.iter().filter(|&path| seen.insert(path)).cloned()));
        let (sets, first) = (Vec::from_iter(sets.filter(|set| !set.is_empty())), members[0].scenario.clone());
        Ok(Scenario { members, inputs: sets.concat().into(), input_sets: sets.into(), ..first })
    }
}

impl MapKind {
    /// The maps of these members that `[reduce]` joins.
    pub fn reduced(members: &[Member]) -> Vec<MapKind> {
        let is_in_all = |kind: &MapKind| members.iter().all(|member| member.scenario.maps.contains(kind));
        MapKind::REDUCIBLE.into_iter().filter(is_in_all).collect()
    }
}

/// The members of the `[[member]]` tables.
fn listed<'a>(
    document: &Document,
    base: &Spanned<DeTable<'a>>,
    tables: &Spanned<DeValue<'a>>,
) -> Result<impl Iterator<Item = Result<Draft<'a>>>> {
    let malformed =
        move || document.error(tables, format_args!("give 1 to {MEMBERS_MAX} members, each under [[member]]"));
    let all = tables.get_ref().as_array().filter(|all| (1..=MEMBERS_MAX).contains(&all.len())).ok_or_else(malformed)?;
    Ok(all.iter().map(move |table| {
        let mut own = table.get_ref().as_table().ok_or_else(malformed)?.clone();
        let name = own.remove("name").and_then(|name| name.get_ref().as_str().map(str::to_owned));
        let adds = Vec::from_iter(own.remove(ADD));
        Draft::new(document, Spanned::new(table.span(), name.unwrap_or_default()), base, (own, adds))
    }))
}

/// The names of the results' folders.
#[derive(Default)]
pub(super) struct Folders(HashSet<String>);

impl Folders {
    pub const RULE: &str = "It names a folder of the results: use up to 64 letters, digits, spaces, `-`, `_` and `.`, \
                            with a letter or digit at each end";

    /// Whether a name has only the characters that the [`RULE`](Self::RULE) allows.
    pub fn is_plain(name: &str) -> bool {
        let has_ends = name.starts_with(char::is_alphanumeric) && name.ends_with(char::is_alphanumeric);
        has_ends && name.chars().all(|c| c.is_alphanumeric() || " -_.".contains(c)) && name.chars().count() <= 64
    }

    /// Takes a name that is plain and free, and is none of those that the results themselves have.
    pub fn take(&mut self, document: &Document, written: Spanned<String>) -> Result<String> {
        let name = written.get_ref();
        let is_ours = [".tif", ".png", ".json", ".jsonl"].iter().any(|ending| name.ends_with(ending))
            || ["data", "reads.bin", "trace.shares"].contains(&&**name)
            || name.starts_with("ledgerline");
        // Some disks don't tell upper case from lower.
        if !Self::is_plain(name) || is_ours || !self.0.insert(name.to_lowercase()) {
            return Err(
                document.error(&written, format_args!("the `name` {name:.70?} is unfit or taken. {}", Self::RULE))
            );
        }
        Ok(written.into_inner())
    }
}
