//! What a file of levels says of their zero.

use super::sheet::Sheet;
use super::{Request, flags};
use crate::datums::{LAND_DATUMS, VerticalDatum};
use crate::units::Label;

/// Words for a zero that is not the terrain's.
const OWN_ZEROS: &str = "datum zero pnp pegelnullpunkt nullpunkt mllw mlw mhw mhhw acd cd asd ald stnd";
/// Names for a height over a gauge's zero, which some also use for a level.
const STAGES: &str = "stage gauge gage pegel wasserstand 00065";

/// The zero of levels that the scenario gives no `offset_m`.
#[derive(Clone, Copy, Default)]
pub(crate) enum Zero {
    /// Nothing speaks against the terrain's.
    #[default]
    Unstated,
    /// It may be a gauge's.
    OfStage,
    Named(VerticalDatum),
}

/// The zero of a column's levels. Refuses a file that speaks of another than the terrain's, until the scenario places it.
pub(super) fn read(
    sheet: &Sheet,
    taken: &[usize],
    column: usize,
    remarks: &[&str],
    request: &Request,
) -> Result<Zero, String> {
    if request.offset_m.is_some() {
        return Ok(Zero::Unstated);
    }
    let heading = &*sheet.headings[column];
    let has = |text: &str, list| Label::read(text).has(list);
    let is_on_land = has(heading, LAND_DATUMS);
    let others = sheet.columns_but(taken).map(|other| &*sheet.headings[other]);
    let mut others = others.filter(|other| !is_on_land && !flags::is_about_values(other));
    let texts = || [heading].into_iter().chain(remarks.iter().copied());
    match texts()
        .find(|text| has(text, OWN_ZEROS))
        .or(others.find(|text| has(text, OWN_ZEROS) || has(text, LAND_DATUMS)))
    {
        Some(text) => Err(format!("the file says `{text:.80}`. {}", give_an_offset(&request.file))),
        None => Ok(match texts().find_map(VerticalDatum::named_in) {
            Some(datum) if is_on_land || !has(heading, STAGES) => Zero::Named(datum),
            _ if has(heading, STAGES) && !is_on_land => Zero::OfStage,
            _ => Zero::Unstated,
        }),
    }
}

pub(crate) fn give_an_offset(file: &str) -> String {
    format!(
        "Give the height of the levels' zero on the terrain's datum, even if it is 0:\n  level_m = {{ file = {}, offset_m = ? }}",
        toml::Value::from(file)
    )
}
