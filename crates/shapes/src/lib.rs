//! For tests: holds the shapes of messages to those that their protocol was released with.
//!
//! Postcard has no names or tags, so a message's bytes follow from its shape: the order and the types of its fields and
//! variants. A folder for each protocol has those as text, a line for each struct and variant.

mod tracer;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use ledgerline_core::protocol::{Build, Protocol};
use serde::de::DeserializeOwned;

/// The shape of a `T` in this protocol, with those of all types in it. A tuple stands for several messages.
pub fn shape_of<T: DeserializeOwned>(protocol: Protocol) -> BTreeSet<String> {
    protocol.speak(tracer::trace::<T>)
}

/// Fails unless a `T` has the shape in `protocol-N/NAME.txt`, for each protocol that this build speaks.
pub fn assert_kept<T: DeserializeOwned>(name: &str) {
    let differences = String::from_iter(Build::COMPILED.protocols.newest_first().map(|protocol| {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("protocol-{}/{name}.txt", protocol.0));
        let kept = BTreeSet::from_iter(fs::read_to_string(&file).unwrap_or_default().lines().map(String::from));
        let (now, new) = (shape_of::<T>(protocol), file.with_extension("new"));
        if now == kept {
            return String::new();
        }
        let text = String::from_iter(now.iter().map(|line| format!("{line}\n")));
        fs::create_dir_all(file.parent().expect("it is in a folder")).and_then(|()| fs::write(&new, text)).unwrap();
        let gone = kept.difference(&now).map(|line| format!("- {line}\n"));
        let lines = String::from_iter(gone.chain(now.difference(&kept).map(|line| format!("+ {line}\n"))));
        format!(
            "{protocol} has changed:\n{lines}If it is released, follow the rules in crates/wire/README.md. If it is not, or only a \
             type's name has changed: mv {} {}\n",
            new.display(),
            file.display()
        )
    }));
    assert!(differences.is_empty(), "{differences}");
}

#[cfg(test)]
#[expect(dead_code, reason = "only the types' shapes are looked at")]
mod tests {
    use super::*;

    const NEXT: Protocol = Protocol(12);

    /// One message as three releases might have it.
    macro_rules! release {
        ($name:ident, [$($field:tt)*], [$($variant:tt)*]) => {
            mod $name {
                #[derive(serde::Deserialize)]
                pub enum Message {
                    Stop,
                    Go(Option<Vec<Deep>>),
                    $($variant)*
                }
                #[derive(serde::Deserialize)]
                pub enum Deep {
                    Path(std::ffi::OsString),
                    Size { hash: [u8; 32], $($field)* },
                }
            }
        };
    }
    release!(old, [], []);
    release!(careless, [age: u64], [Wait(u32)]);
    release!(
        careful,
        [#[serde(default, with = "ledgerline_core::protocol::NewField::<12>")] age: u64],
        [Wait(#[serde(with = "ledgerline_core::protocol::NewVariant::<12>")] u32)]
    );

    #[test]
    fn an_addition_changes_an_old_protocols_shape_unless_it_is_marked() {
        let (old, new) = (shape_of::<old::Message>(Protocol::FIRST), shape_of::<careless::Message>(Protocol::FIRST));
        assert!(old.contains("Deep 01 Size { hash: [u8; 32] }") && old.contains("Message 01 Go([Deep]?)"), "{old:?}");
        let added = ["Deep 01 Size { hash: [u8; 32], age: u64 }", "Message 02 Wait(u32)"];
        assert_eq!(Vec::from_iter(new.difference(&old)), added);
        assert_eq!(shape_of::<careful::Message>(Protocol::FIRST), old);
        assert_eq!(shape_of::<careful::Message>(NEXT), new);
    }
}
