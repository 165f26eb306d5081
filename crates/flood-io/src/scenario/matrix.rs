//! `[matrix]`, which makes a member of each combination of its axes' values, and `[reduce]`, which joins their maps.

use toml::Spanned;
use toml::de::{DeString, DeTable, DeValue};

use super::document::Document;
use super::members::{ADD, Draft, Folders, MEMBERS_MAX, SHARED};
use crate::Result;

const EXAMPLE: &str = "period = { q10 = { rain_mm_h = 30 }, q100 = { rain_mm_h = 50 } }";

/// How the values of one cell in several maps become one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Statistic {
    /// The middle one, or the upper of the two in the middle.
    Median,
    /// The greatest.
    Max,
    /// Their mean.
    Mean,
}

/// One line of `[reduce]`. The first joins the members' maps, and each later one the maps that the last has left.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reduction {
    /// How it joins them.
    pub statistic: Statistic,
    /// It takes them in their order, so many at a time.
    pub count: usize,
    /// The folder for the maps of each such group. The results' own folder has an empty name.
    pub folders: Vec<String>,
}

type Name<'a> = Spanned<DeString<'a>>;

struct Axis<'a> {
    name: Name<'a>,
    /// Each value's name and keys.
    values: Vec<(Name<'a>, DeTable<'a>)>,
}

/// The axes, in the order in which they are written.
pub(super) struct Matrix<'a> {
    document: &'a Document,
    axes: Vec<Axis<'a>>,
    /// The places in `axes` of those that `[reduce]` names, in its order.
    reduced: Vec<(usize, Statistic)>,
}

impl<'a> Matrix<'a> {
    pub fn read(
        document: &'a Document,
        matrix: &Spanned<DeValue<'a>>,
        reduce: Option<&Spanned<DeValue<'a>>>,
    ) -> Result<Self> {
        let axes = entries(matrix).filter(|axes| !axes.is_empty());
        let axes =
            axes.ok_or_else(|| document.error(matrix, format_args!("[matrix] needs an axis, such as {EXAMPLE}")))?;
        let axes =
            axes.into_iter().map(|(name, values)| Axis::read(document, name, values)).collect::<Result<Vec<_>>>()?;
        let count: f64 = axes.iter().map(|axis| axis.values.len() as f64).product();
        if count > MEMBERS_MAX as f64 {
            let what = format!("[matrix] makes {count} members, and a run takes at most {MEMBERS_MAX}");
            return Err(document.error(matrix, format_args!("{what}. Give each value of one axis a run of its own")));
        }
        let mut matrix = Self { document, axes, reduced: Vec::new() };
        if let Some(reduce) = reduce {
            let malformed = || document.error(reduce, r#"[reduce] is a table, with lines such as pattern = "median""#);
            let lines = entries(reduce).ok_or_else(malformed)?;
            matrix.reduced =
                lines.into_iter().map(|(axis, how)| matrix.read_reduction(axis, how)).collect::<Result<_>>()?;
        }
        Ok(matrix)
    }

    fn read_reduction(&self, name: &Name, how: &Spanned<DeValue>) -> Result<(usize, Statistic)> {
        let Some(axis) = self.axes.iter().position(|axis| axis.name == *name) else {
            let known = Vec::from_iter(self.axes.iter().map(|axis| axis.name.get_ref()));
            let what = format!("[reduce] has {:.70?}, which is no axis of [matrix]", name.get_ref());
            return Err(self.document.error(name, format_args!("{what}. Choose from {known:?}")));
        };
        match how.get_ref().as_str().map(str::to_lowercase).as_deref() {
            Some("median") => Ok((axis, Statistic::Median)),
            Some("max") => Ok((axis, Statistic::Max)),
            Some("mean") => Ok((axis, Statistic::Mean)),
            other => {
                let found = other.map_or(String::new(), |text| format!(", and not {text:.70?}"));
                Err(self
                    .document
                    .error(how, format_args!(r#"[reduce] `{name}` takes "median", "max" or "mean"{found}"#)))
            }
        }
    }

    /// The members, with those that `[reduce]` joins in a row, so that their maps need not be kept for long.
    pub fn members(&self, base: &Spanned<DeTable<'a>>) -> impl Iterator<Item = Result<Draft<'a>>> {
        self.combinations(0).map(move |chosen| {
            let (name, mut own, mut adds) = (self.name(&chosen), DeTable::new(), Vec::new());
            for (place, (_, keys)) in chosen.iter().flatten().enumerate() {
                if let Some(key) = keys.keys().find(|&key| own.contains_key(key)) {
                    let first = chosen.iter().flatten().position(|(_, keys)| keys.contains_key(key)).unwrap_or(0);
                    let [first, second] = [first, place].map(|place| &self.axes[place].name);
                    let what = format!(
                        "the axes `{first}` and `{second}` both give `{key}` to member {:?}. Give it in one of them. If \
                         it depends on both, name a file such as \"{{{first}}}-{{{second}}}.csv\"",
                        name.get_ref()
                    );
                    return Err(self.document.error(key, what));
                }
                own.extend(keys.clone());
                adds.extend(own.remove(ADD));
            }
            let mut draft = Draft::new(self.document, name, base, (own, adds))?;
            let marks = self.axes.iter().map(|axis| format!("{{{}}}", axis.name));
            let marks = Vec::from_iter(marks.zip(chosen.iter().flatten().map(|(name, _)| &**name.get_ref())));
            for (key, value) in draft.keys.get_mut().iter_mut() {
                if fill_in(value.get_mut(), &marks) && SHARED.contains(&&**key.get_ref()) {
                    let what = format!("`{key}` names an axis, but all members share it. Give each `{key}` a run of its own");
                    return Err(self.document.error(key, what));
                }
            }
            Ok(draft)
        })
    }

    /// The lines of `[reduce]`. Their folders must not be among those that are `taken`.
    pub fn reductions(&self, taken: &mut Folders) -> Result<Vec<Reduction>> {
        let reduction = |(gone, &(axis, statistic)): (usize, &(usize, Statistic))| {
            let names = self.combinations(gone).map(|chosen| self.name(&chosen));
            let take = |name| if gone == self.axes.len() { Ok(String::new()) } else { taken.take(self.document, name) };
            Ok(Reduction {
                statistic,
                count: self.axes[axis].values.len(),
                folders: names.map(take).collect::<Result<_>>()?,
            })
        };
        (1..).zip(&self.reduced).map(reduction).collect()
    }

    /// Each choice of a value for every axis, but for those of the first `gone` lines of `[reduce]`. The axis that is reduced
    /// next changes fastest.
    fn combinations(&self, gone: usize) -> impl Iterator<Item = Vec<Option<&(Name<'a>, DeTable<'a>)>>> {
        let reduced = Vec::from_iter(self.reduced.iter().map(|&(axis, _)| axis));
        let others = (0..self.axes.len()).rev().filter(|axis| !reduced.contains(axis));
        let order = Vec::from_iter(reduced[gone..].iter().copied().chain(others));
        (0..order.iter().map(|&axis| self.axes[axis].values.len()).product()).map(move |mut number: usize| {
            let mut chosen = vec![None; self.axes.len()];
            for &axis in &order {
                let values = &self.axes[axis].values;
                (chosen[axis], number) = (Some(&values[number % values.len()]), number / values.len());
            }
            chosen
        })
    }

    /// The name of a combination, with the place of its last value.
    fn name(&self, chosen: &[Option<&(Name, DeTable)>]) -> Spanned<String> {
        let names = Vec::from_iter(chosen.iter().flatten().map(|(name, _)| name));
        let text = Vec::from_iter(names.iter().map(|name| &**name.get_ref())).join("-");
        Spanned::new(names.last().map_or(0..0, |name| name.span()), text)
    }
}

impl<'a> Axis<'a> {
    /// Its values are a table of tables, or a list of names.
    fn read(document: &Document, name: &Name<'a>, written: &Spanned<DeValue<'a>>) -> Result<Self> {
        let malformed = |at: &Spanned<DeValue>| {
            let what = format!(
                "[matrix] `{name}` takes values that each have a name and keys, as in {EXAMPLE}, or a list of names, as in \
                 [\"p1\", \"p2\"]. A key for all members goes above the first [table]"
            );
            document.error(at, what)
        };
        let values: Vec<_> = match written.get_ref().as_array() {
            Some(names) => {
                let value = |name: &Spanned<DeValue<'a>>| {
                    let text = match name.get_ref() {
                        DeValue::String(text) => text.clone(),
                        DeValue::Integer(number) => number.to_string().into(),
                        _ => return Err(malformed(name)),
                    };
                    Ok((Spanned::new(name.span(), text), DeTable::new()))
                };
                names.iter().map(value).collect::<Result<_>>()?
            }
            None => {
                let value = |(name, keys): (&Name<'a>, &Spanned<DeValue<'a>>)| {
                    Ok((name.clone(), keys.get_ref().as_table().ok_or_else(|| malformed(keys))?.clone()))
                };
                entries(written).unwrap_or_default().into_iter().map(value).collect::<Result<_>>()?
            }
        };
        if let Some((value, _)) = values.iter().find(|(value, _)| !Folders::is_plain(value.get_ref())) {
            let what = format!("[matrix] `{name}` has a value whose name {:.70?} is unfit", value.get_ref());
            return Err(document.error(value, format_args!("{what}. {}", Folders::RULE)));
        }
        if values.is_empty() { Err(malformed(written)) } else { Ok(Self { name: name.clone(), values }) }
    }
}

/// A table's keys and values, in the order in which they are written.
fn entries<'t, 'a>(table: &'t Spanned<DeValue<'a>>) -> Option<Vec<(&'t Name<'a>, &'t Spanned<DeValue<'a>>)>> {
    let mut entries = Vec::from_iter(table.get_ref().as_table()?);
    entries.sort_by_key(|(key, _)| key.span().start);
    Some(entries)
}

/// Replaces each mark, such as `{period}`, by its value's name in every text within a value. Says whether there was any.
fn fill_in(value: &mut DeValue, marks: &[(String, &str)]) -> bool {
    let mut has_any = false;
    match value {
        DeValue::String(text) => {
            for (mark, name) in marks {
                if text.contains(mark) {
                    (*text, has_any) = (text.replace(mark, name).into(), true);
                }
            }
        }
        DeValue::Array(items) => items.iter_mut().for_each(|item| has_any |= fill_in(item.get_mut(), marks)),
        DeValue::Table(table) => table.iter_mut().for_each(|(_, item)| has_any |= fill_in(item.get_mut(), marks)),
        _ => {}
    }
    has_any
}
