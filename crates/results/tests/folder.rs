//! Parts go in, and an output folder comes out, or a refusal and no result.

use std::fs;
use std::path::{Path, PathBuf};

use ledgerline_core::Digest;
use ledgerline_results::*;
use tempfile::TempDir;

struct Run {
    scratch: TempDir,
    out: PathBuf,
}

impl Run {
    fn new() -> Self {
        let scratch = tempfile::tempdir().unwrap();
        Self { out: scratch.path().join("out"), scratch }
    }

    fn part(&self, node: u16, staging: Option<&Path>, tiles: &[u32], pieces: &[(&str, u64, &[u8])]) -> PathBuf {
        let path = self.scratch.path().join(format!("part{node}"));
        let writer = PartWriter::create(&path, node, staging).unwrap();
        for &tile in tiles {
            writer.tile(tile, &format!("t\n\"{tile}"), 3, 0xAB, Digest::of(b"")).unwrap();
        }
        for (file, offset, bytes) in pieces {
            writer.piece(file, *offset, bytes).unwrap();
        }
        writer.field("steps", (6000 + node).into()).unwrap();
        writer.finish().unwrap();
        path
    }

    fn publish(&self, pieces: &[(&str, u64, &[u8])]) -> Result<Report> {
        prepare(&self.out)?.assemble(&[self.part(0, None, &[0], pieces)], &report(1, 1))
    }

    fn listing(&self) -> Vec<String> {
        let entries = fs::read_dir(&self.out).unwrap();
        let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }
}

fn report(nodes: u32, tiles: u32) -> Report {
    Report { nodes, tiles, list_hash: u64::MAX, ..Report::default() }
}

#[test]
fn staged_and_shipped_parts_give_the_same_folder() {
    let long: Vec<u8> = (0..9_000_001u32).map(|i| (i % 251) as u8).collect();
    for staged in [false, true] {
        let run = Run::new();
        let folder = prepare(&run.out).unwrap();
        let staging = staged.then(|| folder.staging());
        let parts = [
            run.part(1, staging, &[1], &[("maps/a", 4, &long), ("same", 0, b"x")]),
            run.part(0, staging, &[2, 0], &[("maps/a", 0, b"ab"), ("same", 0, b"x"), ("empty", 0, b"")]),
        ];
        let written = folder.assemble(&parts, &report(2, 3)).unwrap();
        assert!(fs::read(run.out.join("maps/a")).unwrap() == [b"ab\0\0", &long[..]].concat());
        assert_eq!(fs::read(run.out.join("empty")).unwrap(), b"");
        let read = Report::read(&run.out).unwrap();
        assert_eq!((read.status, read.list_hash, &read.extra), (Status::Complete, u64::MAX, &written.extra));
        assert_eq!(read.extra["steps"], 6000);
        assert_eq!(read_tiles(&run.out).unwrap().iter().map(|line| line.node).collect::<Vec<_>>(), [0, 1, 0]);
        let first = r#"{"tile":"t\n\"0","version":3,"stamp":"00000000000000ab","xxh3":"99aa06d3014798d86001c324468d497f","node":0}"#;
        assert_eq!(fs::read_to_string(run.out.join(TILES_FILE)).unwrap().lines().next(), Some(first));
    }
}

#[test]
fn parts_that_do_not_add_up_publish_nothing() {
    let cases: [(&[u32], u32, u64, &str); 5] = [
        (&[], 2, 2, "tile 1 was not delivered"),
        (&[0, 1], 2, 2, "tile 0 was delivered twice"),
        (&[1, 2], 2, 2, "tile 2 was delivered, but the run has only 2"),
        (&[1], 3, 2, "the part of node 2 was not delivered"),
        (&[1], 2, 1, "writes byte 1 of f twice"),
    ];
    for (tiles, nodes, offset, message) in cases {
        let run = Run::new();
        let parts = [run.part(0, None, &[0], &[("f", 0, b"ab")]), run.part(1, None, tiles, &[("f", offset, b"cd")])];
        let error = prepare(&run.out).unwrap().assemble(&parts, &report(nodes, 2)).unwrap_err().to_string();
        assert!(error.contains(message), "{error}");
        assert_eq!(run.listing(), [""; 0]);
    }
}

#[test]
fn every_flipped_bit_and_every_truncation_is_caught() {
    let run = Run::new();
    let folder = prepare(&run.out).unwrap();
    let part = run.part(0, None, &[0], &[("f", 0, b"bytes")]);
    let whole = fs::read(&part).unwrap();
    let flipped = (0..whole.len() * 8).map(|bit| {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    for bytes in flipped.chain((0..whole.len()).map(|length| whole[..length].to_vec())) {
        fs::remove_file(&part).unwrap();
        fs::write(&part, bytes).unwrap();
        assert!(check_part(&part, drop).is_err());
        assert!(matches!(folder.assemble(&[&part], &report(1, 1)), Err(Error::Damaged { .. })));
    }
    fs::write(&part, whole).unwrap();
    check_part(&part, drop).unwrap();
    folder.assemble(&[&part], &report(1, 1)).unwrap();
}

#[test]
fn a_part_that_breaks_off_is_read_again_and_another_runs_bytes_are_never_published() {
    let run = Run::new();
    let part = |pieces| fs::read(run.part(0, None, &[0], pieces)).unwrap();
    let (right, other) = (part(&[("a", 0, b"first"), ("a", 9, b"last")]), part(&[("a", 5, b"gap")]));
    let mut flipped = right.clone();
    flipped[right.windows(4).position(|bytes| bytes == b"last").unwrap()] ^= 1;
    for (given_up, publishes) in [(&other[..], false), (&right[..right.len() - 1], true), (&flipped, true)] {
        let folder = prepare(&run.out).unwrap();
        let (intake, name) = (folder.intake(), Path::new("part"));
        assert_eq!(intake.read(name, given_up).is_err(), publishes);
        let completed = folder.complete(&intake, vec![intake.read(name, &right[..]).unwrap()], &report(1, 1));
        assert_eq!(completed.is_ok(), publishes);
        assert_eq!(fs::read(run.out.join("a")).ok(), publishes.then(|| b"first\0\0\0\0last".to_vec()));
    }
}

#[test]
fn a_staged_file_that_changed_is_caught() {
    let run = Run::new();
    let folder = prepare(&run.out).unwrap();
    let part = run.part(0, Some(folder.staging()), &[], &[("f", 0, b"right")]);
    fs::write(folder.staging().join("f"), b"wrong").unwrap();
    assert!(folder.assemble(&[part], &report(1, 0)).unwrap_err().to_string().contains("bytes 0 to 5 of f"));
}

#[test]
fn the_next_complete_run_removes_our_files_and_no_others_but_its_inputs() {
    let run = Run::new();
    run.publish(&[(&dump_file(0), 0, b"a"), ("maps/deep/b", 0, b"b"), ("c", 0, b"c"), ("input", 0, b"d")]).unwrap();
    fs::write(run.out.join("maps/mine"), "").unwrap();
    fs::write(run.out.join("notes"), "").unwrap();

    let folder = Folder::hold(&run.out).unwrap();
    folder.begin(Start::default()).unwrap();
    folder.fail(&Report { error: Some("why".into()), ..report(1, 1) }).unwrap();
    drop(folder);
    assert_eq!(run.listing(), [EARLIER_FOLDER, "maps", "notes", REPORT_FILE]);
    assert_eq!(Report::read(&run.out).unwrap().status, Status::Failed);
    fs::write(run.out.join("c"), "mine, made since").unwrap();
    drop(prepare(&run.out).unwrap());

    let folder = Folder::hold(&run.out).unwrap();
    folder.begin(Start { inputs: vec![run.out.join("input").into()], ..Start::default() }).unwrap();
    folder.assemble(&[run.part(0, None, &[0], &[])], &report(1, 1)).unwrap();
    drop(folder);
    assert_eq!(run.listing(), ["c", "input", "maps", "notes", REPORT_FILE, TILES_FILE]);
    assert!(run.out.join("maps/mine").exists() && !run.out.join("maps/deep").exists());
}

#[test]
fn a_publication_that_is_cut_short_is_undone() {
    let run = Run::new();
    run.publish(&[("a", 0, b"old")]).unwrap();
    // The second file can't be published, as the user has a folder of that name.
    fs::create_dir_all(run.out.join("b/mine")).unwrap();
    run.publish(&[("a", 0, b"new"), ("b", 0, b"new")]).unwrap_err();
    assert_eq!(fs::read(run.out.join("a")).unwrap(), b"old");

    // This is what a crash just before the tiles leaves.
    fs::rename(run.out.join("a"), run.out.join(EARLIER_FOLDER).join("a")).unwrap();
    fs::copy(run.out.join(EARLIER_FOLDER).join(".ledgerline-files"), run.out.join(".ledgerline-files")).unwrap();
    fs::write(run.out.join("a"), "new").unwrap();
    drop(Folder::hold(&run.out).unwrap());
    assert_eq!(fs::read(run.out.join("a")).unwrap(), b"old");
}

#[test]
fn a_checksum_is_the_whole_files_however_it_was_cut_up() {
    let long: Vec<u8> = (0..20_000_001u32).map(|i| (i % 251) as u8).collect();
    let run = Run::new();
    let pieces: [(&str, u64, &[u8]); 6] = [
        ("a", 5000, &long),
        ("a", 3, b"xy"),
        ("a", 5, b"z"),
        ("a", 1 << 30, b""),
        ("b", 0, b"123456789"),
        ("c", 0, b""),
    ];
    let report = run.publish(&pieces).unwrap();
    assert_eq!(report.checksums["b"], Checksum { bytes: 9, crc32: 0xCBF4_3926 });
    let names = ["a", "b", "c", TILES_FILE];
    assert!(report.checksums.keys().eq(names) && Report::read(&run.out).unwrap().checksums == report.checksums);
    for (name, found) in names.into_iter().zip(Checksum::of_files(&run.out, &names)) {
        let right = Checksum::of(&fs::read(run.out.join(name)).unwrap());
        assert_eq!((report.checksums[name], found.unwrap()), (right, right));
    }
}

#[test]
fn a_checksum_comes_from_the_owners_pieces_and_not_from_the_file() {
    let run = Run::new();
    let folder = prepare(&run.out).unwrap();
    let part = run.part(0, Some(folder.staging()), &[], &[("f", 2, b"right")]);
    fs::write(folder.staging().join("f"), b"!!right").unwrap();
    assert_eq!(folder.assemble(&[part], &report(1, 0)).unwrap().checksums["f"], Checksum::of(b"\0\0right"));
}

#[test]
fn two_runs_can_not_share_a_folder() {
    let run = Run::new();
    let first = prepare(&run.out).unwrap();
    assert!(matches!(prepare(&run.out), Err(Error::Busy(_))));
    assert!(first.staging().is_dir());
    drop(first);
    prepare(&run.out).unwrap();
}

#[test]
fn names_stay_inside_the_folder_and_clear_of_ours() {
    let outside = ["", "/etc/x", "../x", "a/../../x", "a//b", "./a", "a/", "a\nb"];
    for name in outside.into_iter().chain([TILES_FILE, "report.json/x", READS_FILE, "data/0.bin", ".ledgerline-files"])
    {
        assert!(check_file_name(name).is_err(), "{name:?}");
    }
    for name in ["depth.tif", "maps/tiles.jsonl", "a b..c", "données.csv"] {
        check_file_name(name).unwrap();
    }
    assert!(check_field_name("status").is_err() && check_field_name("error").is_err());
    check_field_name("steps").unwrap();
}

#[test]
fn results_may_have_the_names_of_each_others_sidecars() {
    let run = Run::new();
    let names = Vec::from_iter((0..200).flat_map(|map| [format!("{map}.png"), format!("{map}.png.aux.xml")]));
    let pieces = Vec::from_iter(names.iter().map(|name| (name.as_str(), 0, &b"x"[..])));
    run.publish(&pieces).unwrap();
    // The sidecar is a result of its own, so it doesn't follow its raster back.
    let folder = Folder::hold(&run.out).unwrap();
    folder.begin(Start { inputs: vec![run.out.join("0.png").into()], ..Start::default() }).unwrap();
    assert_eq!(run.listing(), [".ledgerline-lock", ".ledgerline-staging", "0.png", EARLIER_FOLDER]);
    drop(folder);
    (0..5).for_each(|_| _ = run.publish(&pieces).unwrap());
}
