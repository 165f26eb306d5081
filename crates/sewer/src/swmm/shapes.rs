//! The cross-sections of conduits.

use std::f64::consts::PI;

use super::text::Row;
use super::{Reader, Result};
use crate::shape::{Shape, chord_m, egg};

const KNOWN: &str = "CIRCULAR, FORCE_MAIN, FILLED_CIRCULAR, EGG, RECT_CLOSED, RECT_OPEN, RECT_TRIANGULAR, RECT_ROUND, \
                     MODBASKETHANDLE, TRAPEZOIDAL, TRIANGULAR, PARABOLIC, POWER, HORIZ_ELLIPSE, VERT_ELLIPSE or CUSTOM";

/// The height of the arc of a circle whose chord has some width.
fn rise_m(radius_m: f64, width_m: f64) -> f64 {
    radius_m - (radius_m * radius_m - 0.25 * width_m * width_m).max(0.0).sqrt()
}

impl Reader<'_> {
    /// That of a row of [XSECTIONS], and the depth of any silt under it.
    pub(super) fn shape(&mut self, row: &Row<'_>) -> Result<(Shape, f64)> {
        let (m, kind) = (self.options.m, row.word(1, "shape")?.to_ascii_uppercase());
        let lacking = || row.lacking(format_args!("the shape {kind}"), &format!("Give it as {KNOWN}"));
        if ["IRREGULAR", "STREET"].contains(&&*kind) {
            return lacking();
        }
        let (high, barrels) = (row.size_m(2, "height", m)?, row.amount(6, "barrels", 1.0)?);
        if !(1.0..=1000.0).contains(&barrels) || barrels.fract() != 0.0 {
            return row.fault(format_args!("has {barrels} barrels, and needs a whole number from 1 to 1000"));
        }
        if row.amount(7, "culvert code", 0.0)? > 0.0 {
            return row
                .lacking("a culvert's code", "Delete it and give an entry loss in [LOSSES], or use a [[culvert]]");
        }
        let wide = || row.size_m(3, "width", m);
        let closed = |width_m: &dyn Fn(f64) -> f64| Shape::new(high, true, [barrels, 1.0], width_m);
        let open = |width_m: &dyn Fn(f64) -> f64| Shape::new(high, false, [barrels, 1.0], width_m);
        // The radius of a round floor or roof, and how far that rises.
        let arc = |wide: f64| -> Result<[f64; 2]> {
            let radius = (m * row.amount(4, "radius", 0.0)?).max(0.5 * wide);
            if rise_m(radius, wide) > high {
                row.fault("has an arc that is higher than itself")
            } else {
                Ok([radius, rise_m(radius, wide)])
            }
        };
        let shape = match kind.as_str() {
            "CIRCULAR" | "FORCE_MAIN" => closed(&|y| chord_m(high, y)),
            "FILLED_CIRCULAR" => {
                let silt = m * row.amount(3, "filled depth", 0.0)?;
                if silt >= high {
                    return row.fault("is filled to its top");
                }
                return Ok((Shape::new(high - silt, true, [barrels, 1.0], |y| chord_m(high, y + silt)), silt));
            }
            "EGG" => {
                // SWMM's table has 0.31 of its greatest width near the crown, where the true egg has 0.47.
                let mut shape = closed(&|y| high * egg(y / high));
                shape.drowned_m = barrels * 0.31 * high * 2.0 / 3.0;
                shape
            }
            "HORIZ_ELLIPSE" | "VERT_ELLIPSE" => {
                if row.amount(3, "width", 0.0)? == 0.0 || row.amount(4, "size code", 0.0)? > 0.0 {
                    return row.lacking("a code for its size", "Give its height and width, and 0 after them");
                }
                let wide = wide()?;
                // SWMM gives every ellipse the proportions of a standard one.
                let standard = if kind == "HORIZ_ELLIPSE" { 1.2692 * high * high } else { 1.2692 * wide * wide };
                let note = "some of the sewer's ellipses are far from the standard proportions, which SWMM takes for them. \
                            Here they have their given heights and widths";
                if !(0.9..1.1).contains(&(PI / 4.0 * wide * high / standard)) {
                    self.note_once(note);
                }
                closed(&|y| wide * chord_m(1.0, y / high))
            }
            "CUSTOM" => {
                let mut curve = self.curve(row, 3, &["SHAPE"])?.0;
                if curve.0.iter().any(|(depth, _)| !(0.0..=1.0).contains(depth)) || curve.at(0.5) <= 0.0 {
                    return row.fault("needs a curve of widths by depths from 0 to 1, both as shares of its height");
                }
                // SWMM closes it to a point at each end that it lacks.
                curve.0.splice(..0, (curve.0[0].0 > 0.0).then_some((0.0, 0.0)));
                curve.0.extend((*curve.span().end() < 1.0).then_some((1.0, 0.0)));
                closed(&|y| high * curve.at(y / high).max(1e-6))
            }
            "TRAPEZOIDAL" => {
                let [floor, left, right] = [3, 4, 5].map(|at| row.within(at, "width and slopes", 1.0, 0.0..=1e5));
                let (floor, left, right) = (m * floor?, left?, right?);
                if floor + left + right == 0.0 {
                    return row.fault("has no width");
                }
                let rubs = (libm::hypot(1.0, left) + libm::hypot(1.0, right)) / libm::hypot(2.0, left + right);
                Shape::new(high, false, [barrels, rubs], |y| floor + (left + right) * y)
            }
            "RECT_CLOSED" | "RECT_OPEN" | "TRIANGULAR" | "PARABOLIC" | "POWER" | "RECT_TRIANGULAR" | "RECT_ROUND"
            | "MODBASKETHANDLE" => {
                let wide = wide()?;
                match kind.as_str() {
                    "RECT_CLOSED" => closed(&|_| wide),
                    "RECT_OPEN" => {
                        let rubs = 1.0 - row.amount(4, "sides without friction", 0.0)?.min(2.0) / 2.0;
                        Shape::new(high, false, [barrels, rubs], |_| wide)
                    }
                    "TRIANGULAR" => open(&|y| wide * y / high),
                    "PARABOLIC" => open(&|y| wide * (y / high).sqrt()),
                    "POWER" => {
                        row.positive(4, "exponent").map(|power| open(&|y| wide * libm::pow(y / high, 1.0 / power)))?
                    }
                    "RECT_TRIANGULAR" => {
                        row.positive(4, "triangle's height").map(|vee| closed(&|y| wide * (y / (m * vee)).min(1.0)))?
                    }
                    "RECT_ROUND" => arc(wide).map(|[radius, rise]| closed(&|y| chord_m(2.0 * radius, y.min(rise))))?,
                    _ => arc(wide).map(|[radius, rise]| closed(&|y| chord_m(2.0 * radius, (high - y).min(rise))))?,
                }
            }
            _ => return lacking(),
        };
        if !shape.is_closed && self.options.evaporates {
            return row.lacking("open water that evaporates", "Set [EVAPORATION] to CONSTANT 0");
        }
        Ok((shape, 0.0))
    }
}
