//! Where a process gets its chunks, and how it is told so.

use std::ffi::{OsStr, OsString};
use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledgerline_files::{is_object, shown};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::objects::AWAY;
use crate::{Contents, Span};

/// The variable that holds an [`Access`].
pub const ENV: &str = "LEDGERLINE_INPUTS";

const RETRY: Duration = Duration::from_millis(200);
const NOTE_FILE: &str = "inputs.note";

/// All that a process needs to read a run's inputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    /// What the catalog holds.
    pub catalog: Contents,
    /// Where the bytes come from.
    pub origin: Origin,
}

/// Where the bytes come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The files are read where they lie. The catalog and the hash list are in this folder.
    InPlace(PathBuf),
    /// The machine's agent gives them, at the abstract socket of this name. See [`Want`].
    Agent(String),
}

impl Origin {
    /// Says why this process waits. A node's standard error goes only to its log, so it also leaves a note for the command.
    fn note(&self, why: &str) {
        eprintln!("{why}");
        if let Origin::InPlace(dir) = self {
            let _ = std::fs::write(dir.join(NOTE_FILE), why);
        }
    }

    /// Why a process that reads in place has last had to wait, if one has since the call before.
    pub fn take_note(&self) -> Option<String> {
        let Origin::InPlace(dir) = self else { return None };
        let note = std::fs::read_to_string(dir.join(NOTE_FILE)).ok().filter(|note| !note.is_empty());
        note.inspect(|_| drop(std::fs::remove_file(dir.join(NOTE_FILE))))
    }
}

impl Access {
    /// The value of [`ENV`].
    pub fn to_env(&self) -> OsString {
        let (kind, place) = match &self.origin {
            Origin::InPlace(dir) => ("folder", dir.as_os_str()),
            Origin::Agent(socket) => ("agent", socket.as_ref()),
        };
        let start = format!("{} {} {kind}", blake3::Hash::from(self.catalog.hash), self.catalog.bytes);
        [start.as_ref(), place].join(OsStr::new(" "))
    }

    /// The reverse of [`Access::to_env`].
    pub fn from_env(value: &OsStr) -> Option<Self> {
        let mut words = value.as_bytes().splitn(4, |&byte| byte == b' ');
        let hash = blake3::Hash::from_hex(words.next()?).ok()?.into();
        let bytes = str::from_utf8(words.next()?).ok()?.parse().ok()?;
        let origin = match (words.next()?, words.next()?) {
            (b"folder", dir) => Origin::InPlace(OsStr::from_bytes(dir).into()),
            (b"agent", socket) => Origin::Agent(str::from_utf8(socket).ok()?.into()),
            _ => return None,
        };
        Some(Self { catalog: Contents { hash, bytes }, origin })
    }
}

/// A node's request to its agent. It is sent after its length, in two bytes with the high one first.
///
/// The only reply is the span's bytes. An agent that can't get them keeps the node waiting, and tells the run why.
#[derive(Debug, Serialize, Deserialize)]
pub struct Want {
    /// The file, as the submitter named it.
    pub path: OsString,
    /// What it needs now.
    pub span: Span,
    /// Whether it is reading the file from end to end, as every other node then probably is.
    pub reads_through: bool,
    /// Whether the other nodes want this very span too, so that their machines should pass it on to each other.
    pub is_common: bool,
}

impl Want {
    /// The request that these bytes are, if they are a valid one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().filter(|want: &Self| want.span.is_valid())
    }
}

/// Gets spans from an [`Origin`].
pub(crate) struct Getter {
    pub origin: Origin,
    idle: Mutex<Vec<UnixStream>>,
}

impl Getter {
    pub fn new(origin: Origin) -> Self {
        Self { origin, idle: Mutex::default() }
    }

    /// The checked bytes that a reader wants. Only a file that is read in place can give an error.
    pub fn get(&self, want: &Want) -> io::Result<Vec<u8>> {
        let path = Path::new(&want.path);
        let mut has_said = false;
        loop {
            // If the agent is gone for good, this process is killed.
            let (got, whom) = match &self.origin {
                Origin::Agent(socket) => (self.ask(socket, want), "agent"),
                Origin::InPlace(dir) => match want.span.read_from(&dir.join(path)) {
                    Err(error) if error.kind() == AWAY && is_object(path) => (Err(error), "store"),
                    read => return read,
                },
            };
            match got {
                Ok(bytes) => return Ok(bytes),
                Err(_) if std::mem::replace(&mut has_said, true) => std::thread::sleep(RETRY),
                Err(error) => {
                    self.origin.note(&format!("asking the {whom} again for a part of {}: {error}", shown(path)))
                }
            }
        }
    }

    fn ask(&self, socket: &str, want: &Want) -> io::Result<Vec<u8>> {
        let idle = self.idle.lock().pop();
        let mut link = idle.map_or_else(|| UnixStream::connect_addr(&SocketAddr::from_abstract_name(socket)?), Ok)?;
        let request = postcard::to_stdvec(want).map_err(io::Error::other)?;
        link.write_all(&[&(request.len() as u16).to_be_bytes(), &request[..]].concat())?;
        let mut bytes = vec![0; want.span.bytes()];
        link.read_exact(&mut bytes)?;
        if !want.span.is(&bytes) {
            return Err(io::Error::other("its bytes were damaged on the way"));
        }
        self.idle.lock().push(link);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_keep_the_shapes_of_their_protocol() {
        ledgerline_shapes::assert_kept::<(Want, crate::catalog::Catalog)>("chunks");
    }
}
