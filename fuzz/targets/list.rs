//! Any bytes as a task list. One that is accepted must keep the rules, and compile to what plain JSON says it is.
#![no_main]

use ledgerline_core::Mode;
use ledgerline_fuzz::{file_of, scratch};
use ledgerline_tasks::{Entry, Error, List, Tile, compile};
use serde_json::Value;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    match compile(file_of("list", bytes).as_ref(), &scratch("compiled")) {
        Ok(()) => compare(str::from_utf8(bytes).unwrap(), &List::open(&scratch("compiled")).unwrap()),
        Err(Error::Refused { line, .. }) => assert!((1..=bytes.split(|&byte| byte == b'\n').count()).contains(&line)),
        Err(error) => panic!("{error}"),
    }
});

fn compare(text: &str, list: &List) {
    let (mut entries, mut tiles) = (list.entries(), Vec::<(String, u64)>::new());
    for line in text.trim_start_matches('\u{FEFF}').lines().filter(|line| !line.trim().is_empty()) {
        let line: Value = serde_json::from_str(line).unwrap();
        // Plain JSON reads -0 as a float.
        let whole = |value: &Value| if value.as_f64() == Some(0.0) { 0 } else { value.as_u64().unwrap() };
        let number = |key, default| line.get(key).map_or(default, whole);
        match entries.next_entry().unwrap().unwrap() {
            Entry::Tile(tile) => {
                let (name, index) = (line["tile"].as_str().unwrap(), tiles.len() as u64);
                let bytes = number("bytes", 0).try_into().unwrap();
                assert_eq!(tile, Tile { name, bytes, group: number("group", index), seed: number("seed", index) });
                assert!(bytes % 8 == 0 && (8..=1 << 30).contains(&bytes));
                assert!(!name.is_empty() && tiles.iter().all(|(other, _)| other != name));
                tiles.push((name.into(), tile.group));
            }
            Entry::Task(mix, accesses) => {
                assert_eq!([mix.arg, mix.work, mix.sleep_us], ["arg", "work", "sleep_us"].map(|key| number(key, 0)));
                let listed =
                    [("read", Mode::Read), ("update", Mode::Update), ("write", Mode::Fill)].map(|(key, mode)| {
                        line[key].as_array().into_iter().flatten().map(move |name| (name.as_str().unwrap(), mode))
                    });
                let compiled = accesses.iter().map(|access| (&tiles[access.tile as usize].0[..], access.mode));
                assert!(compiled.eq(listed.into_iter().flatten()));
                let outputs = accesses.iter().filter(|access| access.mode.is_output());
                let mut outputs: Vec<usize> = outputs.map(|access| access.tile as usize).collect();
                outputs.sort_unstable();
                assert!(!outputs.is_empty() && outputs.is_sorted_by(|&a, &b| a < b && tiles[a].1 == tiles[b].1));
            }
        }
    }
    assert_eq!(entries.next_entry(), Ok(None));
}
