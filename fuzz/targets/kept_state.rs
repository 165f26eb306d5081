//! A kept state with any bytes laid over one of its files. Continuing it may fail, but not panic or hang.
#![no_main]

use std::fs;
use std::path::Path;

use ledgerline_fuzz::{file_of, flood, scratch};

const KEPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../crates/flood/tests/fixtures/kept-v2");
const FILES: [&str; 6] =
    ["summary.bin", "past.bin", "state.json", "fork/blocks.bin", "fork/culverts.bin", "fork/depth.tif"];

fn copy(from: &Path, to: &Path) {
    if from.is_dir() {
        fs::create_dir_all(to).unwrap();
        fs::read_dir(from).unwrap().flatten().for_each(|entry| copy(&entry.path(), &to.join(entry.file_name())));
    } else {
        fs::copy(from, to).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: copy(KEPT.as_ref(), &scratch("kept")), |input: (u8, Vec<(u16, &[u8])>)| {
    let name = format!("state/{}", FILES[usize::from(input.0) % FILES.len()]);
    let whole = fs::read(Path::new(KEPT).join(&name)).unwrap();
    let mut damaged = whole.clone();
    for (at, bytes) in input.1 {
        damaged[usize::from(at) % whole.len()..].iter_mut().zip(bytes).for_each(|(byte, new)| *byte = *new);
    }
    file_of(&format!("kept/{name}"), &damaged);
    let first = fs::read_to_string(scratch("kept/first.toml")).unwrap();
    flood(first.replace("duration_s = 900", "duration_s = 920\ncontinue_from = 'kept'").as_bytes());
    file_of(&format!("kept/{name}"), &whole);
});
