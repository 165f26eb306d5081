//! Exports inside `Flow::snapshot`.

use ledgerline::Flow;

#[test]
fn each_export_in_one_snapshot_has_the_value_at_its_call() {
    let out = tempfile::tempdir().unwrap();
    let mut flow = Flow::sequential(Some(out.path()));
    let level = flow.tile::<u8>("level", 1, 0);
    flow.snapshot(|flow| {
        for hour in 0..3 {
            flow.task("rise", level.update(), |level| level[0] += 1);
            (0..2).for_each(|copy| flow.export(level, "levels.bin", 2 * hour + copy));
        }
    });
    flow.close(Ok(())).unwrap();
    assert_eq!(std::fs::read(out.path().join("levels.bin")).unwrap(), [1, 1, 2, 2, 3, 3]);
    let tiles = std::fs::read_to_string(out.path().join("tiles.jsonl")).unwrap();
    assert_eq!(tiles.lines().count(), 1 + 3, "one copy serves all exports of a version");
}
