//! A series whose points are listed in another program's file.

use super::points::{Point, check_times, check_values, needed};
use super::{Fault, Quantity, Record, Run, Values, meets};
use crate::markers::blank_markers;
use crate::units::Unit;

/// Refuses what a table would be refused for. The values are as they are written, and `size` is their unit in the quantity's.
pub fn check_listed(
    mut points: Vec<Point>,
    (quantity, size): (&Quantity, f64),
    is_dated: bool,
    run: &Run,
) -> Result<(), Fault> {
    let (key, written) = (quantity.key, points.clone());
    let (Some(first), Some(last)) = (written.first(), written.last()) else { return Ok(()) };
    if is_dated && !meets(&points, 0.0, run) {
        let what =
            format!("its dates go from {} s to {} s after the start, and miss the run", first.time_s, last.time_s);
        return Err(Fault::new(first.line, what + ". Check them, and the start").of_key(key));
    }
    check_times(&points, key, run)?;
    blank_markers(&mut points, quantity, Unit { size, ..quantity.unit }, is_dated);
    let (used, later) = needed(&points, run);
    let written = &written[points.len() - later.len() - used.len()..];
    if let Some((_, marker)) = used.iter().zip(written).find(|(point, _)| point.value.is_nan()) {
        let what = format!("`{}` marks a missing value. Fill it in, or delete the point", marker.value);
        return Err(Fault::new(marker.line, what).of_key(key));
    }
    check_values(&Vec::from_iter(used.iter().map(|point| Point { value: size * point.value, ..*point })), quantity)?;
    let values = if quantity.unit == Unit::M { Values::Levels } else { Values::Rates };
    let record = Record { is_dated, is_typed: true, is_rain: false, values, looks_back: false, max_gap_s: 0.0 };
    points.retain(|point| !point.value.is_nan());
    record.check(&points, run).map_err(|fault| fault.of_key(key))
}
