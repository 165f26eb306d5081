//! The one number that names the rules by which a run computes and hashes.
//!
//! A script, or a program on the shared library, takes Ledgerline from its machine, so an upgrade changes it under the
//! saves. A run therefore keeps the edition that it began with. Today's code follows an earlier edition's hashes, and
//! refuses what it would compute otherwise.

use serde::{Deserialize, Serialize};

/// Tells a program its run's [`Edition`]. It is no part of `Launch`, since a script hashes values before it opens its flow.
pub const EDITION_ENV: &str = "LEDGERLINE_EDITION";

/// An edition of the rules. A release that changes a hash or a value adds one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition(pub u32);

impl Edition {
    /// Of the releases up to 0.5, which hashed a sweep task by task, and Python's arguments as pickles.
    pub const UP_TO_0_5: Self = Self(0);
    /// Its pure kernels could see later values of a script's variables, and a program's rounding mode.
    pub const OF_0_6_0: Self = Self(1);
    /// Up to here, Python's `1` and `2.0` had one hash, and floods had other walls, bridges and roofs.
    pub const OF_0_6_1: Self = Self(2);
    /// The first in which a hash covers each value's class.
    pub const OF_0_7: Self = Self(3);
    /// Its floods have other levels, walls, breaches and sewers.
    pub const OF_0_8: Self = Self(4);
    /// That of new runs.
    pub const CURRENT: Self = Self::OF_0_8;

    /// That of the runs that a release began. Records and reports name theirs from 0.7 on.
    pub fn of_release(release: &str) -> Self {
        match release {
            "0.7.0" => Self::OF_0_7,
            "0.6.1" => Self::OF_0_6_1,
            "0.6.0" => Self::OF_0_6_0,
            _ if (1..=5).any(|minor| release.starts_with(&format!("0.{minor}."))) => Self::UP_TO_0_5,
            _ => Self::CURRENT,
        }
    }

    /// That by which such a run's saves go on. Nodes follow none before that of 0.6.0.
    pub fn of_saves(release: &str) -> Self {
        Self::of_release(release).max(Self::OF_0_6_0)
    }

    /// Whether a `part` of Ledgerline gave other values in this edition than it does now.
    pub fn differs_in(self, part: Changed) -> bool {
        self < match part {
            Changed::PureKernels => Self::OF_0_6_1,
            Changed::FloodSolver => Self::OF_0_8,
        }
    }
}

/// A part of Ledgerline whose values have changed between editions.
#[derive(Clone, Copy, Debug)]
pub enum Changed {
    /// Those of Python, C and Fortran.
    PureKernels,
    /// As a command, or called from a script.
    FloodSolver,
}

impl std::fmt::Display for Changed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::PureKernels => "pure kernels",
            Self::FloodSolver => "flood solver",
        })
    }
}
