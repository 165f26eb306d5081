//! Which of a variable's dimensions lie across the map, by section 4 of the conventions, and where its pixels end.

use super::dataset::{Dataset, Variable};
use crate::Result;
use crate::words::is_among;

/// What tells a coordinate along the map's x, and one along its y.
const STANDARD_NAMES: [&str; 2] =
    ["longitude grid_longitude projection_x_coordinate", "latitude grid_latitude projection_y_coordinate"];
const NAMES: [&str; 2] = ["x xc lon longitude rlon easting", "y yc lat latitude rlat northing"];
/// Bounds that were rounded are off by less than this share of a pixel.
const SLACK: f64 = 0.25;

/// Whether a variable is the true longitude, for side 0, or latitude, for side 1.
pub(super) fn is_on_globe(variable: &Variable, side: usize) -> bool {
    let (name, short, direction) = [("longitude", "lon", "e east"), ("latitude", "lat", "n north")][side];
    let (standard, unit) = (variable.text("standard_name"), variable.text("units").to_lowercase());
    let after_degrees = unit.strip_prefix("degree").map(|rest| rest.trim_start_matches(['s', '_', ' ']));
    match (standard, after_degrees) {
        ("", Some(rest)) if !rest.is_empty() => is_among(rest, direction),
        ("", _) => {
            (unit.is_empty() || unit.starts_with("deg")) && [name, short].contains(&&*variable.name.to_lowercase())
        }
        _ => standard.eq_ignore_ascii_case(name),
    }
}

fn is_along(variable: &Variable, side: usize) -> bool {
    is_on_globe(variable, side)
        || is_among(variable.text("standard_name"), STANDARD_NAMES[side])
        || variable.text("axis").eq_ignore_ascii_case(["x", "y"][side])
        || is_among(&variable.name.to_lowercase(), NAMES[side])
}

/// The variables that say where a variable's pixels are. It has at least one kind. Each pair is x and y.
pub(super) struct Coordinates<'a> {
    /// Its dimensions along x and y.
    pub dimensions: [usize; 2],
    /// One for each of those.
    pub axes: Option<[&'a Variable; 2]>,
    /// The longitude and the latitude of each pixel.
    pub swath: Option<[&'a Variable; 2]>,
}

impl<'a> Coordinates<'a> {
    pub fn of(dataset: &'a Dataset, variable: &Variable) -> Option<Coordinates<'a>> {
        let place = |name: &String| variable.dimensions.iter().position(|own| own == name);
        let is_usable = |it: &&Variable| {
            let fits = |(name, size): (&String, &usize)| place(name).is_some_and(|at| variable.shape[at] == *size);
            it.number.is_some() && it.name != variable.name && it.dimensions.iter().zip(&it.shape).all(fits)
        };
        // One that has its dimension's name comes first, and then one that the variable lists.
        let rank =
            |it: &&Variable| (it.dimensions != [it.name.clone()], !is_among(&it.name, variable.text("coordinates")));
        let best = |test: &dyn Fn(&Variable) -> bool| {
            dataset.variables.iter().filter(is_usable).filter(|it| test(it)).min_by_key(rank)
        };
        let [x, y] = [0, 1].map(|side| best(&|it| it.dimensions.len() == 1 && is_along(it, side)));
        let axes = x.zip(y).filter(|(x, y)| x.dimensions != y.dimensions);
        let [lon, lat] = [0, 1].map(|side| best(&|it| it.dimensions.len() >= 2 && is_on_globe(it, side)));
        let swath = lon.zip(lat).filter(|(lon, lat)| lon.dimensions == lat.dimensions);
        let of_swath = swath.and_then(|(lon, _)| lon.dimensions.last_chunk().map(|[y, x]| [x, y]));
        let [x, y] = axes.map(|(x, y)| [&x.dimensions[0], &y.dimensions[0]]).or(of_swath)?;
        let swath = swath.filter(|_| of_swath.is_some_and(|own| own == [x, y] || own == [y, x]));
        let dimensions = Some([place(x)?, place(y)?]).filter(|[x, y]| x != y)?;
        Some(Coordinates { dimensions, axes: axes.map(Into::into), swath: swath.map(Into::into) })
    }
}

/// Where the pixels along one dimension end.
#[derive(PartialEq)]
pub(super) struct Axis {
    /// In rising order.
    edges: Vec<f64>,
    /// The file has them in falling order.
    is_reversed: bool,
    /// They are longitudes, so 360 more or less is the same place.
    is_circular: bool,
}

impl Axis {
    /// Of pixels whose coordinates are their own numbers.
    pub fn of_count(count: usize) -> Axis {
        Axis { edges: (0..=count).map(|edge| edge as f64 - 0.5).collect(), is_reversed: false, is_circular: false }
    }

    /// The pixels end at the variable's `bounds`, or else half way to the next.
    pub fn read(dataset: &Dataset, variable: &Variable, is_circular: bool) -> Result<Axis> {
        let near =
            |value: f64, to: f64| if is_circular { value - 360.0 * ((value - to) / 360.0).round() } else { value };
        let mut centres = dataset.read(variable, &variable.all())?;
        (1..centres.len()).for_each(|at| centres[at] = near(centres[at], centres[at - 1]));
        let named = dataset.find(variable.text("bounds")).filter(|bounds| bounds.shape == [centres.len(), 2]);
        let bounds = named.map(|bounds| dataset.read(bounds, &bounds.all())).transpose()?;
        let is_reversed = centres[0] > centres[centres.len() - 1];
        let mut pixels: Vec<[f64; 2]> = match bounds {
            Some(bounds) => {
                let pairs = bounds
                    .as_chunks()
                    .0
                    .iter()
                    .zip(&centres)
                    .map(|(pair, centre): (&[f64; 2], _)| pair.map(|it| near(it, *centre)));
                pairs.map(|[a, b]| [a.min(b), a.max(b)]).collect()
            }
            None => {
                let half_step = |at: usize| centres.get(at + 1).map_or(f64::NAN, |next| 0.5 * (next - centres[at]));
                let last = centres.len().saturating_sub(2);
                let ends =
                    |at: usize| [centres[at] - half_step(at.saturating_sub(1)), centres[at] + half_step(at.min(last))];
                (0..centres.len()).map(ends).map(|[a, b]| if is_reversed { [b, a] } else { [a, b] }).collect()
            }
        };
        let slack = |[from, to]: &[f64; 2]| SLACK * (to - from);
        let holds =
            |(pixel, centre): (&[f64; 2], &f64)| (pixel[0] - slack(pixel)..=pixel[1] + slack(pixel)).contains(centre);
        let hold_their_centres = pixels.iter().zip(&centres).all(holds);
        if is_reversed {
            pixels.reverse();
        }
        if let Some(Variable { name, .. }) = named
            && !(hold_their_centres && pixels.array_windows().all(|[one, next]| (next[0] - one[1]).abs() <= slack(one)))
        {
            let what =
                format!("`{name:.40}` doesn't fit `{:.40}`, as if only one was shifted or coarsened", variable.name);
            return Err(dataset.error(format_args!("{what}. Drop the bounds, as with xarray's `drop_vars`")));
        }
        let edges = Vec::from_iter(pixels.iter().map(|pixel| pixel[0]).chain([pixels[pixels.len() - 1][1]]));
        let is_in_order = centres.is_sorted_by(|a, b| if is_reversed { a > b } else { a < b });
        if !is_in_order || !edges.is_sorted_by(|a, b| a < b) {
            let what = format!("`{:.40}` does not say where its pixels end", variable.name);
            return Err(dataset
                .error(format_args!("{what}. It needs two or more values that rise or fall throughout, or `bounds`")));
        }
        Ok(Axis { edges, is_reversed, is_circular })
    }

    /// The count of its pixels, if they go round the globe. In 32 bits, the ends may miss each other by a little.
    pub fn of_whole_circle(&self) -> Option<usize> {
        Some(self.edges.len() - 1).filter(|&count| self.is_circular && self.edges[count] - self.edges[0] > 359.999)
    }

    /// The two pixels whose middles a coordinate is between, and the second one's share. Beyond the outermost, those hold.
    pub fn between(&self, mut at: f64) -> ([usize; 2], f64) {
        let (count, middle) = (self.edges.len() - 1, |pixel: usize| self.edges[pixel].midpoint(self.edges[pixel + 1]));
        if self.is_circular {
            at -= 360.0 * ((at - self.edges[0].midpoint(self.edges[count])) / 360.0).round();
        }
        let own = self.edges.partition_point(|edge| *edge <= at).clamp(1, count) - 1;
        let mut other = if at < middle(own) { own.saturating_sub(1) } else { (own + 1).min(count - 1) };
        let mut apart = middle(other) - middle(own);
        if other == own && self.of_whole_circle().is_some() {
            other = count - 1 - own;
            apart = middle(other) - middle(own) + if own == 0 { -360.0 } else { 360.0 };
        }
        let share = if other == own || at.is_nan() { 0.0 } else { (at - middle(own)) / apart };
        ([own, other].map(|pixel| if self.is_reversed { count - 1 - pixel } else { pixel }), share)
    }

    /// The pixel at a coordinate, or else the nearest as an error. One on an edge belongs to the pixel above it if `goes_up`,
    /// as a point between two cells belongs to the eastern and the southern. `hint` is the last answer's place, which is
    /// likely to hold.
    pub fn pixel_at(&self, mut at: f64, goes_up: bool, hint: &mut usize) -> Result<usize, usize> {
        let (count, mut is_inside) = (self.edges.len() - 1, true);
        if !(self.edges[*hint] < at && at < self.edges[*hint + 1]) {
            let (first, last) = (self.edges[0], self.edges[count]);
            if self.is_circular {
                at -= 360.0 * ((at - 0.5 * (first + last)) / 360.0).round();
            }
            is_inside = (first..=last).contains(&at) || (self.of_whole_circle().is_some() && at.is_finite());
            *hint = self.edges.partition_point(|edge| *edge < at || (goes_up && *edge == at)).clamp(1, count) - 1;
        }
        let pixel = if self.is_reversed { count - 1 - *hint } else { *hint };
        if is_inside { Ok(pixel) } else { Err(pixel) }
    }
}
