//! The names of a store's objects. An object with any other name is not ours, and is left alone.

use std::collections::BTreeMap;

use crate::{File, Generation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub generation: Generation,
    pub object: Object,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Object {
    Claim,
    Manifest,
    /// Of the file with this hash.
    Piece([u8; 32], u64),
    /// Of an audit, against the work that started in this generation, and whose identity has this hash.
    Finding([u8; 32]),
}

impl Object {
    pub fn of(self, generation: Generation) -> Name {
        Name { generation, object: self }
    }
}

impl Name {
    pub fn path(self) -> object_store::path::Path {
        let rest = match self.object {
            Object::Claim => "claim".into(),
            Object::Manifest => "manifest".into(),
            Object::Piece(hash, number) => format!("{}.{number}", blake3::Hash::from(hash)),
            Object::Finding(hash) => format!("{}.finding", blake3::Hash::from(hash)),
        };
        format!("{:08}.{rest}", self.generation).into()
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (generation, rest) = text.split_once('.')?;
        let object = match rest.split_once('.') {
            Some((hash, "finding")) => Object::Finding(blake3::Hash::from_hex(hash).ok()?.into()),
            Some((hash, number)) => Object::Piece(blake3::Hash::from_hex(hash).ok()?.into(), number.parse().ok()?),
            None if rest == "claim" => Object::Claim,
            None => Object::Manifest,
        };
        let name = object.of(generation.parse().ok().filter(|&it| it < Generation::MAX)?);
        (name.path().as_ref() == text).then_some(name)
    }
}

/// Our objects in a store, with their sizes.
pub(crate) struct Listing(pub BTreeMap<Name, u64>);

impl Listing {
    /// Oldest first.
    pub fn names(&self) -> impl DoubleEndedIterator<Item = Name> {
        self.0.keys().copied()
    }

    pub fn manifests(&self) -> impl Iterator<Item = Name> {
        self.names().filter(|name| name.object == Object::Manifest)
    }

    /// The last generation that has any object, or 0.
    pub fn latest(&self) -> Generation {
        self.names().next_back().map_or(0, |name| name.generation)
    }

    /// Whether all of the file's pieces are there, at their full length.
    pub fn has(&self, file: File) -> bool {
        file.pieces().all(|(name, bytes)| self.0.get(&name) == Some(&(bytes.end - bytes.start)))
    }
}
