//! The trials by which the leader finds out whether this machine is sick.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Instant;

use ledgerline_host::disk::blocking;
use ledgerline_registry::session::Answer;

const FILE: &str = "checkup";
const BYTES: usize = 1 << 20;

pub async fn processor() -> Answer {
    Answer::Pace(blocking(ledgerline_wire::processor::check_up).await)
}

/// Times the writing and syncing of a small file in `dir`.
pub async fn disk(dir: PathBuf) -> io::Result<Answer> {
    blocking(move || {
        let (path, began) = (dir.join(FILE), Instant::now());
        let written =
            File::create(&path).and_then(|mut file| file.write_all(&vec![1; BYTES]).and_then(|()| file.sync_data()));
        let took = began.elapsed();
        let _ = fs::remove_file(path);
        written.map(|()| Answer::Took(took))
    })
    .await
}
