//! `--trust-disk`, which holds for one incident, however long it stays among the agent's options.
//!
//! Once the agent has had a leader, that is noted, and the option does nothing until the agent has been started without it.
//! One note is in the folder. The other is beside the credentials, if they are writable, and outlasts a restore of the folder.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ledgerline_files::{about, if_present, sync_parent};
use ledgerline_wire::confirmation::Confirmation;
use parking_lot::Mutex;

use super::{Config, folder, log};

pub const SPENT: &str = "This agent's --trust-disk is spent, since it has been there since an earlier start. Take it out. To \
                         give it again, first start the agent once without it";

/// The admin's word to this start of the agent.
pub struct Trust {
    /// Whether it holds now.
    pub holds: Arc<AtomicBool>,
    /// Whether the option was left over from an earlier start.
    pub is_spent: bool,
    notes: [PathBuf; 2],
    /// What the first leader had confirmed.
    first_heard: Mutex<Option<Confirmation>>,
}

impl Trust {
    /// It blocks.
    pub fn open(config: &Config) -> Self {
        let of_folder = &blake3::hash(config.dir.as_os_str().as_bytes()).to_hex()[..16];
        let beside = config.credentials_file.with_added_extension(format!("{}-{of_folder}", folder::TRUSTED));
        let notes = [config.dir.join(folder::TRUSTED), beside];
        for note in notes.iter().filter(|note| !config.trust_disk && note.exists()) {
            let _ = if_present(fs::remove_file(note)).map_err(about(note)).inspect_err(|error| log(error));
        }
        let is_spent = config.trust_disk && notes.iter().any(|note| note.exists());
        if is_spent {
            log(SPENT);
        }
        let holds = AtomicBool::new(config.trust_disk && !is_spent).into();
        Self { holds, is_spent, notes, first_heard: Mutex::default() }
    }

    /// Notes that the agent has had a leader. The word still holds, since a witness may yet stop that one. It blocks.
    pub fn spend(&self) {
        let [own, beside] = self.notes.each_ref().map(|note| File::create(note).and_then(|_| sync_parent(note)));
        if let Err(error) = own.or(beside) {
            log(format_args!("take --trust-disk out now, since it can't be noted as spent: {error}"));
        }
    }

    /// Ends the word once the registry has confirmed new work. It then stops for nothing that was lost before.
    pub fn hear(&self, confirmed: Confirmation) {
        if self.first_heard.lock().get_or_insert(confirmed).entry < confirmed.entry {
            self.holds.store(false, Ordering::Relaxed);
        }
    }
}
