//! Any records as a part file, with right checksums. It must be refused, or give a result that can be read back.
#![no_main]

use ledgerline_fuzz::{file_of, scratch};
use ledgerline_results::{Report, TILES_FILE, check_part, prepare, published_files};
use twox_hash::XxHash3_64;

/// The input is records, each after a byte with its length.
fn part(mut input: &[u8]) -> Vec<u8> {
    let mut file = b"LLPART\0\x04".to_vec();
    for index in 0.. {
        let Some(body) = input.split_off_first().and_then(|&length| input.split_off(..usize::from(length))) else {
            break;
        };
        file.extend((body.len() as u32).to_le_bytes());
        file.extend(XxHash3_64::oneshot_with_seed(index, body).to_le_bytes());
        file.extend(body);
    }
    [&file, input].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (part, out) = (file_of("part", &part(input)), scratch("out"));
    let is_whole = check_part(part.as_ref(), drop).is_ok();
    let report = Report { nodes: 1, tiles: input.len() as u32 % 2, ..Report::default() };
    let is_assembled = prepare(&out).unwrap().assemble(&[part], &report).is_ok();
    assert!(is_whole || !is_assembled);
    assert_eq!(out.join(TILES_FILE).exists(), is_assembled);
    assert!(!is_assembled || published_files(&out).unwrap().iter().all(|file| out.join(file).is_file()));
});
