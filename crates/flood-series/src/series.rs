//! Values that change with time.

use std::ops::Range;
use std::sync::Arc;

/// A value that is linear between given times, and constant before the first and after the last. Cheap to clone.
#[derive(Debug, Clone, PartialEq)]
pub struct Series {
    points: Arc<[(f64, f64)]>,
    times: Times,
}

/// What is known of a series' times, for a run that compares its past with another run's.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Times {
    /// Whether they were given as dates, and not counted.
    pub are_dated: bool,
    /// The periods between two points, before the run begins, whose values are missing.
    pub unknown_s: Vec<Range<f64>>,
}

impl Series {
    /// Makes a series from (seconds, value) points. Two points at one time make a jump.
    ///
    /// # Panics
    /// If there is no point, or the times go backwards.
    pub fn new(points: Vec<(f64, f64)>) -> Series {
        assert!(!points.is_empty() && points.is_sorted_by(|a, b| a.0 <= b.0), "a series needs times in order");
        Series { points: points.into(), times: Times::default() }
    }

    /// The same, with this rule for its times.
    pub fn with_times(self, times: Times) -> Series {
        Series { times, ..self }
    }

    /// What is known of its times.
    pub fn times(&self) -> &Times {
        &self.times
    }

    /// The (seconds, value) points.
    pub fn points(&self) -> &[(f64, f64)] {
        &self.points
    }

    /// The value at a time.
    pub fn at(&self, time_s: f64) -> f64 {
        match self.points.split_at(self.first_after(time_s)) {
            ([.., (t0, v0)], [(t1, v1), ..]) => v0 + (v1 - v0) * ((time_s - t0) / (t1 - t0)),
            ([.., (_, value)], []) | ([], [(_, value), ..]) => *value,
            ([], []) => unreachable!("a series has a point"),
        }
    }

    /// The exact integral from one time to a later one: for an inflow, the volume.
    pub fn integral(&self, from_s: f64, to_s: f64) -> f64 {
        let mut sum = 0.0;
        let mut start = from_s;
        for end in self.between(from_s, to_s).iter().map(|point| point.0).chain([to_s]) {
            sum += (end - start) * self.at(0.5 * (start + end));
            start = end;
        }
        sum
    }

    /// The largest value from one time to a later one.
    pub fn max(&self, from_s: f64, to_s: f64) -> f64 {
        self.between(from_s, to_s).iter().map(|point| point.1).fold(self.at(from_s).max(self.at(to_s)), f64::max)
    }

    /// The largest value from time 0 on, which is the same for runs of any length.
    pub fn peak(&self) -> f64 {
        self.max(0.0, f64::INFINITY)
    }

    /// The least value, likewise.
    pub fn trough(&self) -> f64 {
        self.between(0.0, f64::INFINITY).iter().map(|point| point.1).fold(self.at(0.0), f64::min)
    }

    fn first_after(&self, time_s: f64) -> usize {
        self.points.partition_point(|point| point.0 <= time_s)
    }

    fn between(&self, from_s: f64, to_s: f64) -> &[(f64, f64)] {
        &self.points[self.first_after(from_s)..self.first_after(to_s.max(from_s))]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn is_linear_between_points_and_constant_outside() {
        let series = Series::new(vec![(100.0, 2.0), (200.0, 6.0), (200.0, 1.0)]);
        assert_eq!([0.0, 100.0, 150.0, 200.0, 900.0].map(|t| series.at(t)), [2.0, 2.0, 4.0, 1.0, 1.0]);
        assert_eq!(series.integral(0.0, 300.0), 200.0 + 400.0 + 100.0);
        assert_eq!(series.integral(150.0, 200.0), 250.0);
        assert_eq!(series.max(0.0, 300.0), 6.0);
        assert_eq!(series.max(0.0, 150.0), 4.0);
    }
}
