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

    fn begin(&self, inputs: &[&str]) -> Folder {
        let (folder, inputs) = (Folder::hold(&self.out).unwrap(), inputs.iter().map(|it| self.out.join(it).into()));
        folder.begin(Start { inputs: inputs.collect(), ..Start::default() }).unwrap();
        folder
    }

    fn fail_in_part(&self, inputs: &[&str], file: &str, text: &str) {
        let path = self.scratch.path().join("part");
        let writer = PartWriter::create(&path, 0, None).unwrap();
        writer.piece(file, 0, text.as_bytes()).unwrap();
        writer.field(ERROR_FIELD, "a member failed".into()).and_then(|()| writer.finish()).unwrap();
        self.begin(inputs).assemble(&[path], &report(1, 0)).unwrap();
    }

    /// A run that fails with these files ready.
    fn show(&self, files: &[(&str, &str)]) {
        let folder = self.begin(&[]);
        files.iter().for_each(|(name, text)| fs::write(folder.staging().join(name), text).unwrap());
        folder.show(&Vec::from_iter(files.iter().map(|(name, _)| name))).unwrap();
        folder.fail(&report(1, 1)).unwrap();
    }

    fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.out.join(name).parent().unwrap()).unwrap();
        fs::write(self.out.join(name), text).unwrap();
    }

    #[track_caller]
    fn has(&self, files: &[(&str, &str)]) {
        for (name, text) in files {
            assert_eq!(fs::read_to_string(self.out.join(name)).ok().as_deref(), Some(*text), "{name}");
        }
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
fn earlier_results_that_have_no_checksums_are_not_deleted() {
    let run = Run::new();
    let report = run.publish(&[("a", 0, b"old")]).unwrap();
    run.write(REPORT_FILE, &Report { checksums: Default::default(), ..report }.to_json());
    run.write("a", "mine");
    run.publish(&[("a", 0, b"new")]).unwrap();
    run.has(&[("a", "new"), (&format!("{REPLACED_FOLDER}/a"), "mine")]);
}

#[test]
fn no_result_takes_the_place_of_an_input_that_no_run_wrote() {
    let run = Run::new();
    run.publish(&[("b", 0, b"old")]).unwrap();
    run.write("a", "mine");
    let parts = [run.part(0, None, &[0], &[("a", 0, b"new")])];
    let refusal = run.begin(&["a"]).assemble(&parts, &report(1, 1)).unwrap_err();
    assert!(refusal.to_string().contains("a is an input"));
    run.has(&[("a", "mine")]);
}

#[test]
fn an_early_part_is_read_from_its_next_copy_if_the_first_has_gone() {
    let run = Run::new();
    let copies = vec![run.scratch.path().join("shed"), run.part(1, None, &[], &[("a", 0, b"early")])];
    run.begin(&[]).assemble_with(&[copies], &[run.part(0, None, &[0], &[])], &report(1, 1)).unwrap();
    run.has(&[("a", "early")]);
}

#[test]
fn an_edit_after_a_publication_was_cut_short_is_kept() {
    let run = Run::new();
    run.publish(&[("a", 0, b"new")]).unwrap();
    let staging = run.out.join(".ledgerline-staging");
    fs::create_dir_all(&staging).and_then(|()| fs::rename(run.out.join(TILES_FILE), staging.join(TILES_FILE))).unwrap();
    fs::write(run.out.join("a"), "mine").unwrap();
    let later = std::time::SystemTime::now() + std::time::Duration::from_secs(1);
    fs::File::open(run.out.join("a")).and_then(|file| file.set_modified(later)).unwrap();
    drop(Folder::hold(&run.out).unwrap());
    assert_eq!(fs::read(run.out.join("ledgerline-replaced/a")).unwrap(), b"mine");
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

#[test]
fn only_a_run_with_no_error_deletes_earlier_results() {
    let run = Run::new();
    run.publish(&[("a", 0, b"0"), ("b", 0, b"0")]).unwrap();
    ["1", "2", "2", "2"].into_iter().for_each(|text| run.fail_in_part(&[], "a", text));
    run.begin(&["a"]).fail(&report(1, 1)).unwrap();
    run.has(&[("a", "2"), ("ledgerline-previous/a", "0"), ("ledgerline-previous/b", "0")]);
    run.has(&[("ledgerline-previous/ledgerline-partial/1/a", "1")]);
    assert_eq!(fs::read_dir(run.out.join("ledgerline-previous/ledgerline-partial")).unwrap().count(), 2);
    run.publish(&[]).unwrap();
    assert_eq!(run.listing(), [REPORT_FILE, TILES_FILE]);
}

#[test]
fn earlier_results_are_whole_after_a_run_that_read_them_has_failed_in_part() {
    for (written, stays) in [("a/state", false), ("c", true)] {
        let run = Run::new();
        run.publish(&[("a/state", 0, b"0"), ("b/state", 0, b"0")]).unwrap();
        run.fail_in_part(&["a/state", "b/state"], written, "1");
        run.has(&[("ledgerline-previous/a/state", "0"), ("ledgerline-previous/b/state", "0")]);
        assert_eq!(run.out.join("b/state").exists(), stays);
    }
}

#[test]
fn the_files_in_an_input_folder_stay_in_place() {
    let run = Run::new();
    run.publish(&[("state/deep/a", 0, b"0"), ("stately", 0, b"0")]).unwrap();
    drop(run.begin(&["state"]));
    run.has(&[("state/deep/a", "0"), ("ledgerline-previous/stately", "0")]);
}

#[test]
fn a_users_files_among_the_earlier_results_are_kept() {
    let run = Run::new();
    run.publish(&[("a.tif", 0, b"0")]).unwrap();
    drop(run.begin(&[]));
    let names = ["contours", "deep/.notes", "a.tif.msk", TILES_FILE];
    names.iter().for_each(|name| run.write(&format!("{EARLIER_FOLDER}/{name}"), "mine"));
    run.publish(&[]).unwrap();
    names.iter().for_each(|name| run.has(&[(&format!("{REPLACED_FOLDER}/{name}"), "mine")]));
    assert_eq!(run.listing(), [REPLACED_FOLDER, REPORT_FILE, TILES_FILE]);
}

#[test]
fn sidecars_go_wherever_a_users_raster_goes() {
    let run = Run::new();
    run.publish(&[("back.tif", 0, b"0"), ("edited.tif", 0, b"0")]).unwrap();
    run.write("ledgerline-replaced/own.tif", "older");
    for name in ["back.tif", "edited.tif", "own.tif"] {
        ["", ".aux.xml"].iter().for_each(|end| run.write(&format!("{name}{end}"), "mine"));
    }
    run.publish(&[("edited.tif", 0, b"1"), ("own.tif", 0, b"1")]).unwrap();
    for name in ["back.tif", "ledgerline-replaced/edited.tif", "ledgerline-replaced/own.tif-1"] {
        run.has(&[(name, "mine"), (&format!("{name}.aux.xml"), "mine")]);
    }
    assert!(!run.out.join("own.tif.aux.xml").exists() && !run.out.join("edited.tif.aux.xml").exists());
}

#[test]
fn a_report_that_is_edited_or_another_programs_is_kept() {
    let edits: [fn(&str) -> String; 3] =
        [|ours| ours.replace("6000", "6001"), |_| r#"{"format": 1, "sales": 7}"#.into(), |_| "text".into()];
    for (edit, has_tiles) in edits.into_iter().flat_map(|edit| [(edit, true), (edit, false)]) {
        let run = Run::new();
        let mine = edit(&run.publish(&[]).unwrap().to_json());
        run.write(REPORT_FILE, &mine);
        (!has_tiles).then(|| fs::remove_file(run.out.join(TILES_FILE)).unwrap());
        run.publish(&[]).unwrap();
        run.has(&[("ledgerline-replaced/report.json", &mine)]);
    }
    let run = Run::new();
    let folder = run.begin(&[]);
    run.write(REPORT_FILE, "written during the run");
    folder.assemble(&[run.part(0, None, &[0], &[])], &report(1, 1)).unwrap();
    run.has(&[("ledgerline-replaced/report.json", "written during the run")]);
}

#[test]
fn ready_files_stay_until_they_are_replaced_and_two_tries_are_never_mixed() {
    let run = Run::new();
    run.show(&[("a", "1"), ("b", "1"), ("c", "1")]);
    run.write("ledgerline-partial/note", "mine");
    run.write("ledgerline-partial/c", "edited");
    run.show(&[]);
    run.has(&[("ledgerline-partial/a", "1"), ("ledgerline-partial/b", "1")]);
    run.show(&[("a", "1"), ("c", "1")]);
    run.has(&[("ledgerline-partial/c", "1"), ("ledgerline-partial-1/b", "1"), ("ledgerline-replaced/c", "edited")]);
    run.show(&[("a", "1"), ("b", "1"), ("c", "1")]);
    assert!(!run.out.join("ledgerline-partial-1").exists());
    run.show(&[("a", "2")]);
    run.has(&[("ledgerline-partial/a", "2"), ("ledgerline-partial-1/a", "1")]);
    run.begin(&[]).assemble(&[run.part(0, None, &[0], &[])], &report(1, 1)).unwrap();
    assert_eq!(run.listing(), [PARTIAL_FOLDER, REPLACED_FOLDER, REPORT_FILE, TILES_FILE]);
    run.has(&[("ledgerline-partial/note", "mine")]);
    assert!(!run.out.join("ledgerline-partial/a").exists());
}

#[test]
fn no_earlier_file_stays_under_the_name_of_one_that_is_not_fetched() {
    let run = Run::new();
    run.publish(&[("input", 0, b"old"), ("edited", 0, b"old")]).unwrap();
    run.write("edited", "mine");
    let whole = fs::read(run.part(0, None, &[0], &["input", "edited", "c"].map(|it| (it, 0, &b"new"[..])))).unwrap();
    let (folder, mut some) = (run.begin(&["input"]), Vec::new());
    Only::new(["c"]).unwrap().excerpt(&whole[..], &mut some).unwrap();
    let intake = folder.intake();
    folder.complete(&intake, vec![intake.read(Path::new("part"), &some[..]).unwrap()], &report(1, 1)).unwrap();
    assert!(!run.out.join("input").exists() && !run.out.join("edited").exists());
    run.has(&[("c", "new"), ("ledgerline-replaced/edited", "mine")]);
}

#[test]
fn nothing_behind_a_link_in_the_folder_is_replaced_or_deleted() {
    for next in ["wet/depth", "dry/depth"] {
        let run = Run::new();
        run.publish(&[("wet/depth", 0, b"first"), ("wet/state/speed", 0, b"first")]).unwrap();
        let archive = run.scratch.path().join("archive");
        fs::rename(run.out.join("wet"), &archive).unwrap();
        std::os::unix::fs::symlink(&archive, run.out.join("wet")).unwrap();
        run.publish(&[(next, 0, b"second")]).unwrap();
        let link = if next == "wet/depth" { "ledgerline-replaced/wet" } else { "wet" };
        assert_eq!(run.out.join(link).read_link().unwrap(), archive);
        run.has(&[(next, "second"), (&format!("{link}/depth"), "first"), (&format!("{link}/state/speed"), "first")]);
    }
}

#[test]
fn ready_files_that_the_user_has_moved_behind_a_link_are_left_alone() {
    let run = Run::new();
    run.show(&[("depth", "first")]);
    let archive = run.scratch.path().join("archive");
    fs::rename(run.out.join(PARTIAL_FOLDER), &archive).unwrap();
    std::os::unix::fs::symlink(&archive, run.out.join(PARTIAL_FOLDER)).unwrap();
    run.show(&[("depth", "second")]);
    run.has(&[("ledgerline-partial/depth", "second")]);
    run.publish(&[("depth", 0, b"third")]).unwrap();
    assert_eq!(fs::read_to_string(archive.join("depth")).unwrap(), "first");
}
