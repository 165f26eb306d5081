//! Tables of points.

/// Points whose first values never fall. There is at least one.
#[derive(Debug, Clone)]
pub struct Curve(pub Vec<(f64, f64)>);

impl Curve {
    /// The value, and its slope. It is linear between the points, and constant beyond them.
    pub fn with_slope(&self, x: f64) -> [f64; 2] {
        match self.0.split_at(self.0.partition_point(|point| point.0 <= x)) {
            ([.., (x0, y0)], [(x1, y1), ..]) => {
                let slope = (y1 - y0) / (x1 - x0);
                [y0 + slope * (x - x0), slope]
            }
            ([.., (_, y)], []) | ([], [(_, y), ..]) => [*y, 0.0],
            ([], []) => unreachable!("a curve has a point"),
        }
    }

    /// The value alone.
    pub fn at(&self, x: f64) -> f64 {
        self.with_slope(x)[0]
    }

    /// The value of the first point past `x`, or else of the last.
    pub fn stair(&self, x: f64) -> f64 {
        self.0[self.0.partition_point(|point| point.0 <= x).min(self.0.len() - 1)].1
    }

    /// The first and last `x`.
    pub fn span(&self) -> std::ops::RangeInclusive<f64> {
        self.0[0].0..=self.0[self.0.len() - 1].0
    }

    /// In other units.
    pub fn scaled(&self, [x_unit, y_unit]: [f64; 2]) -> Self {
        Self(self.0.iter().map(|(x, y)| (x * x_unit, y * y_unit)).collect())
    }
}
