//! What an ensemble makes of its members: their changes from a base case, and the depths of return periods.

use serde::Deserialize;
use toml::Spanned;
use toml::de::{DeTable, DeValue, ValueDeserializer};

use super::document::Document;
use super::{MapKind, Scenario};
use crate::Result;

pub(super) const COMPARE_TO: &str = "compare_to";
pub(super) const RETURN_PERIODS: &str = "return_periods";
const RATE: &str = "rate_per_year";
const PERIODS_MAX: usize = 32;

/// The keys, which belong to no member.
pub(super) struct StudyKeys {
    compare_to: Option<Spanned<String>>,
    return_periods: Option<Spanned<Vec<f64>>>,
}

fn take<T: for<'de> Deserialize<'de>>(
    document: &Document,
    keys: &mut DeTable,
    key: &str,
) -> Result<Option<Spanned<T>>> {
    let read = |value: Spanned<DeValue>| {
        let typed = T::deserialize(ValueDeserializer::from(value.clone()));
        let typed = typed.map_err(|error| document.error(&value, format_args!("`{key}`: {}", error.message())))?;
        Ok(Spanned::new(value.span(), typed))
    };
    keys.remove(key).map(read).transpose()
}

/// Takes a member's rate out of its keys.
pub(super) fn take_rate(document: &Document, keys: &mut DeTable) -> Result<Option<f64>> {
    document.optional(RATE, &take(document, keys, RATE)?, 0.0..=10_000.0)
}

impl StudyKeys {
    /// Takes them out of a scenario's.
    pub fn take(document: &Document, keys: &mut DeTable) -> Result<Self> {
        Ok(Self {
            compare_to: take(document, keys, COMPARE_TO)?,
            return_periods: take(document, keys, RETURN_PERIODS)?,
        })
    }

    pub fn apply(self, document: &Document, all: &mut Scenario) -> Result<()> {
        if let Some(name) = self.compare_to {
            all.compare_to = all.members.iter().position(|member| member.name == *name.get_ref());
            if all.compare_to.is_none() {
                let known = crate::vector::listed(all.members.iter().map(|member| &member.name));
                return Err(
                    document.error(&name, format_args!("`{COMPARE_TO}` takes a member's name, and those are: {known}"))
                );
            }
            all.members.iter_mut().for_each(|member| member.scenario.add_maps(&MapKind::OF_THE_MARK));
        }
        let Some(periods) = self.return_periods else { return Ok(()) };
        let refuse = |what: &str| Err(document.error(&periods, format_args!("`{RETURN_PERIODS}` {what}")));
        if all.members.is_empty() {
            return refuse(&format!("needs members, each with a `{RATE}`"));
        } else if let Some(member) = all.members.iter().find(|member| member.scenario.rate_per_year.is_none()) {
            return refuse(&format!(
                "needs a `{RATE}` for member {:?}. If it should not count, give it 0",
                member.name
            ));
        } else if periods.get_ref().len() > PERIODS_MAX {
            return refuse(&format!("takes at most {PERIODS_MAX}"));
        }
        let years = periods.get_ref().iter().map(|&years| document.within(&periods, RETURN_PERIODS, years, 0.01..=1e6));
        all.return_periods = years.collect::<Result<_>>()?;
        all.return_periods.sort_by(f64::total_cmp);
        all.return_periods.dedup();
        Ok(())
    }
}
