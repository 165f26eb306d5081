//! The registry's last confirmation, as an agent or a client keeps it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use ledgerline_files::{Envelope, Trailer};
use ledgerline_wire::confirmation::Confirmation;
use parking_lot::Mutex;

const FILE: Envelope = Envelope { magic: b"ledgerline confirmation 1\n", trailer: Trailer::Blake3 };

/// Keeps a confirmation in memory, and in a file if it can. Nothing is promised on the strength of one witness, so the
/// file is not synced, and one that is damaged counts as none.
pub struct Witness {
    file: Option<PathBuf>,
    known: Mutex<Option<Confirmation>>,
}

impl Witness {
    /// Reads the file. It blocks.
    pub fn open(file: Option<PathBuf>) -> Self {
        let witness = Self { file, known: Mutex::default() };
        *witness.known.lock() = witness.stored();
        witness
    }

    /// The last that it has heard of.
    pub fn known(&self) -> Option<Confirmation> {
        *self.known.lock()
    }

    /// Takes note of a confirmation, and says whether there is something new to [store](Self::store).
    pub fn hear(&self, confirmation: Confirmation) -> bool {
        confirmation.renew(&mut self.known.lock())
    }

    /// Writes the file in place, which works on a full disk too, unless another process has put more in it. It blocks.
    pub fn store(&self) -> io::Result<()> {
        let Some(path) = &self.file else { return Ok(()) };
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        let mut stored = self.stored();
        let Some(Confirmation { group, entry: (writer, index), by }) = self.known().filter(|it| it.renew(&mut stored))
        else {
            return Ok(());
        };
        let words = [group, writer.0, writer.1, index, by.0, by.1];
        file.write_all_at(&FILE.seal(words.map(u64::to_le_bytes).as_flattened()), 0)
    }

    /// Forgets work whose loss has been reported. It blocks.
    pub fn forget(&self) {
        *self.known.lock() = None;
        self.file.iter().for_each(|path| _ = File::create(path));
    }

    /// A file that can't be written counts as none, since what it says could never be forgotten.
    fn stored(&self) -> Option<Confirmation> {
        let path = self.file.as_ref().filter(|path| File::options().write(true).open(path).is_ok())?;
        let bytes = fs::read(path).ok()?;
        let words: [[u8; 8]; 6] = FILE.open(&bytes)?.as_chunks().0.try_into().ok()?;
        let [group, term, disk, index, last_term, last_disk] = words.map(u64::from_le_bytes);
        Some(Confirmation { group, entry: ((term, disk), index), by: (last_term, last_disk) })
    }
}
