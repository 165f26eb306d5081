//! The rules of `export_now` and of scratch tiles.

use ledgerline::{Flow, Tile};

fn error_of(program: impl FnOnce(&mut Flow, Tile<u8>)) -> String {
    let mut flow = Flow::sequential(None);
    let tile = flow.tile::<u8>("a", 8, 0);
    program(&mut flow, tile);
    format!("{:#}", flow.close(Ok(())).unwrap_err())
}

#[test]
fn a_file_of_an_export_now_can_be_written_nowhere_else() {
    let now = |flow: &mut Flow, tile, offset| flow.export_now(|flow| flow.export::<u8>(tile, "a.bin", offset));
    let errors = [
        error_of(|flow, tile| (0..2).for_each(|time| now(flow, tile, 8 * time))),
        error_of(|flow, tile| _ = (now(flow, tile, 1), flow.write_file("a.bin", [1]))),
        error_of(|flow, tile| _ = (flow.export(tile, "a.bin", 0), now(flow, tile, 8))),
    ];
    assert!(errors.iter().all(|error| error.contains("\"a.bin\" is written both")), "{errors:?}");
    assert!(error_of(|flow, _| flow.begin_export_now()).contains("not ended"));
    assert!(error_of(|flow, _| _ = flow.attempt(Flow::end_export_now)).contains("not begun"));
}

/// With no output folder nothing puts the file together, so only the walk can tell, as on a cluster.
#[test]
fn exports_that_overlap_in_one_call_fail_the_run() {
    let seconds: [fn(&mut Flow, Tile<u8>); 4] = [
        |flow, tile| flow.export(tile, "a.bin", 7),
        |flow, _| flow.write_file("a.bin", [1]),
        |flow, _| {
            let other = flow.tile::<u8>("b", 8, 1);
            flow.export(other, "a.bin", 0);
        },
        |flow, tile| {
            flow.task("add", tile.update(), |a| a[0] += 1);
            flow.export(tile, "a.bin", 0);
        },
    ];
    for second in seconds {
        let error =
            error_of(|flow, tile| flow.export_now(|flow| _ = (flow.export(tile, "a.bin", 0), second(flow, tile))));
        assert!(error.contains("of a.bin twice"), "{error}");
    }
}

#[test]
fn a_file_may_be_empty_have_gaps_and_repeat_an_export() {
    let out = tempfile::tempdir().unwrap();
    let mut flow = Flow::sequential(Some(out.path()));
    let tile = flow.tile_with("a", 2, 0, |a: &mut [u8]| a.fill(7));
    flow.export_now(|flow| {
        flow.write_file("empty", []);
        flow.export_now(|flow| flow.export(tile, "gaps", 1));
        flow.task("add", tile.update(), |a| a[0] += 1);
        [4, 4].into_iter().for_each(|offset| flow.export(tile, "gaps", offset));
    });
    flow.close(Ok(())).unwrap();
    let read = |file| std::fs::read(out.path().join(file)).unwrap();
    assert_eq!((read("empty"), read("gaps")), (vec![], vec![0, 7, 7, 0, 8, 7]));
}

#[test]
fn a_scratch_tile_can_not_be_used_again_unless_it_is_exported_at_the_end() {
    let scratch = |flow: &mut Flow| flow.with_scratch_tiles(|flow| flow.tile::<u8>("b", 8, 0));
    let uses: [fn(&mut Flow, Tile<u8>); 3] = [
        |flow, tile| flow.task("use", tile.update(), |_| ()),
        |flow, tile| _ = flow.attempt(|flow| flow.read(tile)),
        |flow, tile| flow.export(tile, "b", 0),
    ];
    for misuse in uses {
        let error = error_of(|flow, _| {
            let tile = scratch(flow);
            misuse(flow, tile);
        });
        assert!(error.contains("tile 1 is used after"), "{error}");
    }
    let mut flow = Flow::sequential(None);
    let kept = flow.with_scratch_tiles(|flow| {
        let kept = flow.tile_with("kept", 2, 0, |it: &mut [u8]| it.fill(3));
        flow.export(kept, "kept", 0);
        kept
    });
    assert_eq!(flow.read(kept).unwrap(), [3, 3]);
}
