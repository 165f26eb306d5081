//! The one number that names what a cluster's processes may say to each other, and write for each other to read.
//!
//! A protocol never changes once it is released. A release that needs more adds the next, and goes on speaking the one
//! before, so that a cluster can be upgraded a machine at a time. `crates/wire/README.md` has the rules for that.

use std::cell::Cell;
use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

use crate::Edition;

/// A protocol's number. It is the first byte of each frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Protocol(pub u8);

thread_local! {
    /// That of the frame which this thread is encoding or decoding.
    static SPOKEN: Cell<Option<Protocol>> = const { Cell::new(None) };
}

impl Protocol {
    /// That of 0.7, and the first that later releases speak too.
    pub const FIRST: Self = Self(11);
    /// That of 0.8.
    pub const OF_0_8: Self = Self(12);

    /// The edition by which a run of this protocol computes. A release that adds an edition adds a protocol too.
    pub fn edition(self) -> Edition {
        match self {
            Self::FIRST => Edition::OF_0_7,
            _ => Edition::CURRENT,
        }
    }

    /// Has what `code` encodes or decodes take the shape that it has in this protocol.
    pub fn speak<T>(self, code: impl FnOnce() -> T) -> T {
        struct Restore(Option<Protocol>);
        impl Drop for Restore {
            fn drop(&mut self) {
                SPOKEN.set(self.0);
            }
        }
        let _restore = Restore(SPOKEN.replace(Some(self)));
        code()
    }

    /// Outside a frame, as in a file, a value has all of its parts.
    fn is_spoken(self) -> bool {
        SPOKEN.get().is_none_or(|spoken| spoken >= self)
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "protocol {}", self.0)
    }
}

/// The protocols that one build speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protocols {
    /// The first.
    pub oldest: Protocol,
    /// The last.
    pub newest: Protocol,
}

impl Protocols {
    /// Whether `protocol` is one of them.
    pub fn include(self, protocol: Protocol) -> bool {
        (self.oldest..=self.newest).contains(&protocol)
    }

    /// Each of them.
    pub fn newest_first(self) -> impl Iterator<Item = Protocol> {
        (self.oldest.0..=self.newest.0).rev().map(Protocol)
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => self.newest.fmt(f),
            false => write!(f, "protocols {} to {}", self.oldest.0, self.newest.0),
        }
    }
}

/// What a process tells the others of itself.
#[derive(Clone, Copy, Debug)]
pub struct Build {
    /// Its release.
    pub release: &'static str,
    /// What it speaks.
    pub protocols: Protocols,
}

static CLAIMED: OnceLock<Build> = OnceLock::new();

impl Build {
    /// That of these sources.
    pub const COMPILED: Self = Self {
        release: env!("CARGO_PKG_VERSION"),
        protocols: Protocols { oldest: Protocol::FIRST, newest: Protocol::OF_0_8 },
    };

    /// That of this process.
    pub fn this() -> Self {
        *CLAIMED.get_or_init(|| Self::COMPILED)
    }

    /// Makes it [this process's](Self::this). It is for the `main` of an executable that stands in for another release,
    /// as in the test of upgrades. No option or variable of the command leads here.
    pub fn claim(self) {
        CLAIMED.set(self).expect("a build is claimed before anything else is done");
    }
}

/// For a field that protocol `N` adds: `#[serde(default, with = "NewField::<N>")]`.
///
/// In an earlier protocol the field takes no bytes, and is read as its default.
pub struct NewField<const N: u8>;

impl<const N: u8> NewField<N> {
    /// For serde.
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        if Protocol(N).is_spoken() { value.serialize(to) } else { to.serialize_unit() }
    }

    /// For serde.
    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        if Protocol(N).is_spoken() { T::deserialize(from) } else { <()>::deserialize(from).map(|()| T::default()) }
    }
}

/// For a variant that protocol `N` adds, after all others: `#[serde(with = "NewVariant::<N>")]` on its first field.
///
/// In an earlier protocol it can be neither sent nor received.
pub struct NewVariant<const N: u8>;

/// How the errors of [`NewVariant`] begin.
pub const TOO_NEW: &str = "this message needs";

impl<const N: u8> NewVariant<N> {
    /// For serde.
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        Self::check().map_err(ser::Error::custom).and_then(|()| value.serialize(to))
    }

    /// For serde.
    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        Self::check().map_err(de::Error::custom).and_then(|()| T::deserialize(from))
    }

    fn check() -> Result<(), String> {
        Protocol(N).is_spoken().then_some(()).ok_or_else(|| format!("{TOO_NEW} {}", Protocol(N)))
    }
}
