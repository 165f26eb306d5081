//! An ensemble's `[[member]]` tables, whose keys replace the scenario's.

use std::collections::HashSet;

use ledgerline::Flow;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use super::document::Document;
use super::inputs::Shared;
use super::{Scenario, kept};
use crate::Result;

const MEMBERS_MAX: usize = 1000;
/// The keys that all members share.
const SHARED: [&str; 5] = ["terrain", "domain", "vertical_unit", "version", "member"];

/// One flood of an ensemble.
#[derive(Clone)]
pub struct Member {
    /// The name of its folder in the results.
    pub name: String,
    /// The scenario with its keys.
    pub scenario: Scenario,
}

impl Scenario {
    /// Reads a document's members. It is the first of them but for its `members` and its inputs, which are all of theirs.
    pub(super) fn of_ensemble(
        document: &Document,
        base: &Spanned<DeTable>,
        tables: &Spanned<DeValue>,
        (shared, mut flow): (&mut Shared, Option<&mut Flow>),
    ) -> Result<Scenario> {
        let malformed =
            || document.error(tables, format_args!("give 1 to {MEMBERS_MAX} members, each under [[member]]"));
        let tables =
            tables.get_ref().as_array().filter(|all| (1..=MEMBERS_MAX).contains(&all.len())).ok_or_else(malformed)?;
        let (mut members, mut taken) = (Vec::new(), HashSet::new());
        for table in tables {
            let mut own = table.get_ref().as_table().ok_or_else(malformed)?.clone();
            let name =
                own.remove("name").and_then(|name| name.get_ref().as_str().map(str::to_owned)).unwrap_or_default();
            // Some disks don't tell upper case from lower.
            if !is_folder_name(&name) || !taken.insert(name.to_lowercase()) {
                let rule = "It names a folder of the results: use up to 64 letters, digits, spaces, `-`, `_` and `.`";
                return Err(
                    document.error(table, format_args!("the member's `name` {name:.70?} is unfit or taken. {rule}"))
                );
            }
            if let Some(key) = SHARED.into_iter().find(|&key| own.contains_key(key)) {
                let what =
                    format!("member {name:?} has `{key}`, which all members share. Move it above the first [table]");
                return Err(document.error(table, what));
            }
            let mut keys = base.clone();
            keys.get_mut().extend(own);
            if let Some(DeValue::String(results)) = keys.get_mut().get_mut("continue_from").map(Spanned::get_mut)
                && let Some(folder) = kept::of_member(document.path(), results, &name)
            {
                *results = folder.into();
            }
            members.push(Member {
                scenario: Scenario::read(document, keys, (shared, flow.as_deref_mut()))
                    .map_err(|error| error.in_member(&name))?,
                name,
            });
        }
        let mut seen = HashSet::new();
        let sets = members.iter().flat_map(|member| member.scenario.input_sets());
        let sets = sets.map(|set| Vec::from_iter(set.iter().filter(|&path| seen.insert(path)).cloned()));
        let (sets, first) = (Vec::from_iter(sets.filter(|set| !set.is_empty())), members[0].scenario.clone());
        Ok(Scenario { members, inputs: sets.concat().into(), input_sets: sets.into(), ..first })
    }
}

/// Whether a name is plain, and is none of those that the results themselves have.
fn is_folder_name(name: &str) -> bool {
    let is_plain = name.chars().all(|c| c.is_alphanumeric() || " -_.".contains(c));
    let is_a_file = [".tif", ".png", ".json", ".jsonl"].iter().any(|ending| name.ends_with(ending));
    let has_ends = name.starts_with(char::is_alphanumeric) && name.ends_with(char::is_alphanumeric);
    is_plain
        && has_ends
        && name.chars().count() <= 64
        && !is_a_file
        && name != "data"
        && !name.starts_with("ledgerline")
}
