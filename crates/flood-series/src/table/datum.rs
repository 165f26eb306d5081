//! What a file of levels says of their zero.

use super::flags;
use super::sheet::Sheet;
use crate::datums::{LAND_DATUMS, VerticalDatum};
use crate::units::Label;

/// The advice for levels on an unknown datum.
pub const GIVE_AN_OFFSET: &str = "Give the height of the levels' zero on the terrain's datum, even if it is 0";
/// Words for a zero that is not the terrain's.
const OWN_ZEROS: &str = "datum zero pnp pegelnullpunkt nullpunkt mllw mlw mhw mhhw acd cd asd ald stnd";
/// Names for a height over a gauge's zero, which some also use for a level.
const STAGES: &str = "stage gauge gage pegel wasserstand 00065";
/// Names that are never used for such a height.
const ELEVATIONS: &str = "elevation elev wse wsel";

/// The datum that a column's levels are said to be on. Refuses a file that may have a zero of its own.
pub(super) fn read(
    sheet: &Sheet,
    taken: &[usize],
    column: usize,
    remarks: &[&str],
) -> Result<Option<VerticalDatum>, String> {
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
        Some(text) => Err(format!("the file says `{text:.80}`. {GIVE_AN_OFFSET}")),
        None if has(heading, STAGES) && !is_on_land && !has(heading, ELEVATIONS) => {
            Err(format!("`{heading:.80}` may count from a gauge's zero. {GIVE_AN_OFFSET}"))
        }
        None => Ok(texts().find_map(VerticalDatum::named_in)),
    }
}
