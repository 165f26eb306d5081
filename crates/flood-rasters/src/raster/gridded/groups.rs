//! A group's variables with those that it inherits from the groups around it, by section 2.7 of the conventions.

use std::collections::HashSet;
use std::ops::Range;
use std::path::PathBuf;

use super::dataset::{Group, Store, Variable};
use crate::Result;

struct Nested {
    inner: Box<dyn Store>,
    outer: Box<dyn Store>,
    inherited: HashSet<String>,
}

/// A group with a coordinate of its own inherits nothing along that, such as the bounds of other times.
pub(super) fn nest((mut variables, inner): Group, (mut others, outer): Group) -> Group {
    let is_own = |name: &String| variables.iter().any(|own| own.name == *name);
    others.retain(|other| !is_own(&other.name) && !other.dimensions.iter().any(is_own));
    let inherited = others.iter().map(|other| other.name.clone()).collect();
    variables.extend(others);
    (variables, Box::new(Nested { inner, outer, inherited }))
}

impl Nested {
    fn holder(&self, variable: &Variable) -> &dyn Store {
        if self.inherited.contains(&variable.name) { &*self.outer } else { &*self.inner }
    }
}

impl Store for Nested {
    fn read(&self, variable: &Variable, ranges: &[Range<usize>]) -> Result<Vec<f64>> {
        self.holder(variable).read(variable, ranges)
    }

    fn files(&self, variable: &Variable, ranges: &[Range<usize>]) -> Vec<PathBuf> {
        self.holder(variable).files(variable, ranges)
    }

    fn take_used(&self) -> Vec<PathBuf> {
        [self.inner.take_used(), self.outer.take_used()].concat()
    }
}
