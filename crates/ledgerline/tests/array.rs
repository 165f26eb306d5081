//! Arrays, their export, and reductions, on the sequential reference.

use std::fs;

use ledgerline::{Block, Flow, Placement, Tiling};

fn number_cells(block: Block, tile: &mut [u16]) {
    block.cells().zip(tile).for_each(|((row, col), item)| *item = (100 * row + col) as u16);
}

#[test]
fn a_ragged_matrix_is_exported_row_by_row() {
    let out = tempfile::tempdir().unwrap();
    let mut flow = Flow::sequential(Some(out.path()));
    let a = flow.array_with("a", Tiling::matrix([5, 7], [2, 3]), &Placement::block_cyclic(1), number_cells);
    let v = flow.array_with("v", Tiling::vector(5, 2), &Placement::blocks(), number_cells);
    flow.export_npy(a, "a.npy");
    flow.export_array(v, "v.bin", 2);
    flow.close(Ok(())).unwrap();

    let npy = fs::read(out.path().join("a.npy")).unwrap();
    let (header, items) = npy.split_at(128);
    assert!(header.starts_with(b"\x93NUMPY\x01\x00v\x00{'descr': '<u2', 'fortran_order': False, 'shape': (5,7,)}"));
    let expected = (0..5).flat_map(|row| (0..7).flat_map(move |col| u16::to_le_bytes(100 * row + col)));
    assert_eq!(items, expected.collect::<Vec<u8>>());
    assert_eq!(fs::read(out.path().join("v.bin")).unwrap(), [0, 0, 100, 200, 300, 400].map(u16::to_le_bytes).concat());
    let tiles = fs::read_to_string(out.path().join("tiles.jsonl")).unwrap();
    assert!(tiles.contains("\"a[2,1]\"") && tiles.contains("\"v[2]\""));
}

#[test]
fn only_matching_tiles_of_like_arrays_share_a_group() {
    let share = |second: Placement, index: usize| {
        let mut flow = Flow::sequential(None);
        let x = flow.array::<f32>("x", Tiling::vector(8, 2), &Placement::blocks());
        let y = flow.array::<u8>("y", Tiling::vector(4, 1), &second);
        flow.group(x.tile(1)) == flow.group(y.tile(index))
    };
    assert!(share(Placement::blocks(), 1));
    assert!(!share(Placement::blocks(), 0));
    assert!(!share(Placement::block_cyclic(1), 1));
}

#[test]
fn impossible_arrays_are_refused_by_name() {
    for (tiling, why) in [
        (Tiling::vector(0, 4), "at least 1"),
        (Tiling::matrix([4, 4], [2, 0]), "at least 1"),
        (Tiling::matrix([1 << 40, 1 << 40], [1, 1]), "at most 4,294,967,295 tiles"),
        (Tiling::vector(1 << 40, 1 << 40), "1 GiB"),
    ] {
        let mut flow = Flow::sequential(None);
        flow.array::<f64>("depth", tiling, &Placement::blocks());
        let message = format!("{:#}", flow.close(Ok(())).unwrap_err());
        assert!(message.contains("depth") && message.contains(why), "{message}");
    }
}

#[test]
fn a_reduction_takes_every_part_once_and_in_order() {
    // Composing maps x -> ax + b is associative and not commutative, so a part out of place shows.
    let compose = |[a, b]: [u64; 2], [c, d]: [u64; 2]| [a.wrapping_mul(c), b.wrapping_mul(c).wrapping_add(d)];
    for count in [1, 2, 16, 17, 256, 257, 700] {
        let mut flow = Flow::sequential(None);
        let x = flow.array::<u8>("x", Tiling::vector(count, 1), &Placement::blocks());
        let chain = flow.reduction::<[u64; 2], _>("chain", 1, x.tiles());
        for round in 0..2 {
            let map = move |index: usize| [2 * index as u64 + 3, round + 1];
            for (index, (x, part)) in x.tiles().zip(chain.parts()).enumerate() {
                flow.task("set", (x.update(), part.fill()), move |(_, part)| part[0] = map(index));
            }
            let total = chain.combine(&mut flow, "compose", move |total, next| total[0] = compose(total[0], next[0]));
            assert_eq!(flow.read(total).unwrap(), [(0..count).map(map).reduce(compose).unwrap()]);
        }
    }
}

#[test]
fn min_and_max_keep_a_nan() {
    let mut flow = Flow::sequential(None);
    let x = flow.array::<u8>("x", Tiling::vector(3, 1), &Placement::blocks());
    let extreme = flow.reduction::<f64, _>("extreme", 2, x.tiles());
    for (part, values) in extreme.parts().zip([[2.0, 0.0], [-1.0, f64::NAN], [5.0, 1.0]]) {
        flow.task("set", part.fill(), move |part| part.copy_from_slice(&values));
    }
    for (op, expected) in [(ledgerline::Reduction::min as fn(&_, &mut _) -> _, -1.0), (ledgerline::Reduction::max, 5.0)]
    {
        let total = op(&extreme, &mut flow);
        let total = flow.read(total).unwrap();
        assert!(total[0] == expected && total[1].is_nan());
    }
}
