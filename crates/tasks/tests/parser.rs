//! The parser gives back what was written, refuses the first bad line by its number, and never panics.

use std::fs;

use ledgerline::raw::Mode;
use ledgerline_tasks::{Entry, Error, List, compile};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};

/// Compiles `text`, and turns the compiled list back into lines with every default filled in.
fn round_trip(text: impl AsRef<[u8]>) -> Result<Vec<Value>, Error> {
    let scratch = tempfile::tempdir().unwrap();
    let (list, compiled) = (scratch.path().join("list.jsonl"), scratch.path().join("compiled"));
    fs::write(&list, text).unwrap();
    compile(&list, &compiled)?;
    let list = List::open(&compiled)?;
    let (mut entries, mut names, mut lines) = (list.entries(), Vec::new(), Vec::new());
    while let Some(entry) = entries.next_entry().unwrap() {
        lines.push(match entry {
            Entry::Tile(tile) => {
                names.push(tile.name.to_owned());
                json!({"tile": tile.name, "bytes": tile.bytes, "group": tile.group, "seed": tile.seed})
            }
            Entry::Task(mix, accesses) => {
                assert!(accesses.is_sorted_by_key(|access| access.mode as u32));
                let [read, update, write] = [Mode::Read, Mode::Update, Mode::Fill].map(|mode| {
                    accesses.iter().filter(|a| a.mode == mode).map(|a| &names[a.tile as usize]).collect::<Vec<_>>()
                });
                json!({"task": "mix", "read": read, "update": update, "write": write,
                       "arg": mix.arg, "work": mix.work, "sleep_us": mix.sleep_us})
            }
        });
    }
    Ok(lines)
}

fn refusal(text: impl AsRef<[u8]>) -> (usize, String) {
    match round_trip(text) {
        Err(Error::Refused { line, why, .. }) => (line, why),
        other => panic!("expected a refusal, got {other:?}"),
    }
}

fn text_of(lines: &[Value], end: &str) -> String {
    lines.iter().map(|line| format!("{line}{end}")).collect()
}

#[test]
fn defaults_are_filled_in() {
    let text = "\u{FEFF}{\"tile\":\"a\",\"bytes\":8}\r\n \t\r\n\n{\"bytes\":16, \"t\\u0069le\":\"\\u00e9\"}\n\
                {\"write\":[\"é\"],\"task\":\"mix\"}";
    let expected = [
        json!({"tile": "a", "bytes": 8, "group": 0, "seed": 0}),
        json!({"tile": "é", "bytes": 16, "group": 1, "seed": 1}),
        json!({"task": "mix", "read": [], "update": [], "write": ["é"], "arg": 0, "work": 0, "sleep_us": 0}),
    ];
    assert_eq!(round_trip(text).unwrap(), expected);
    for empty in ["", "\n\n", "\u{FEFF}"] {
        assert!(round_trip(empty).unwrap().is_empty());
    }
}

#[test]
fn whole_numbers_may_have_a_point_or_an_exponent() {
    let text = r#"{"tile":"a","bytes":4096.0,"group":-0.0,"seed":9007199254740991.0}
                  {"task":"mix","write":["a"],"arg":7.00,"work":1e6,"sleep_us":2.5E+1}"#;
    let expected = [
        json!({"tile": "a", "bytes": 4096, "group": 0, "seed": 9007199254740991_u64}),
        json!({"task": "mix", "read": [], "update": [], "write": ["a"], "arg": 7, "work": 1000000, "sleep_us": 25}),
    ];
    assert_eq!(round_trip(text).unwrap(), expected);
}

#[test]
fn each_broken_rule_is_refused_with_its_line() {
    let long_name = format!(r#"{{"tile":"{}","bytes":8}}"#, "x".repeat((1 << 20) + 1));
    let cases = [
        (r#"{"tile":"a","bytes":8}"#, "already declared on line 1"),
        (r#"{"tile":"","bytes":8}"#, "from 1 byte to 1 MiB"),
        (&long_name, "from 1 byte to 1 MiB"),
        (r#"{"tile":7,"bytes":8}"#, "\"tile\" must be a name"),
        (r#"{"tile":"c"}"#, "needs \"bytes\""),
        (r#"{"tile":"c","bytes":0}"#, "multiple of 8"),
        (r#"{"tile":"c","bytes":12}"#, "multiple of 8"),
        (r#"{"tile":"c","bytes":1073741832}"#, "1 GiB"),
        (r#"{"tile":"c","bytes":8.5}"#, "\"bytes\" must be"),
        (r#"{"tile":"c","bytes":"8"}"#, "no quotes"),
        (r#"{"tile":"c","bytes":8,"seed":9007199254740993.0}"#, "from 2^53 up with no point"),
        (r#"{"tile":"c","bytes":8,"group":-1}"#, "\"group\" must be a whole number"),
        (r#"{"tile":"c","bytes":8,"group":null}"#, "\"group\" must be a whole number"),
        (r#"{"tile":"c","bytes":8,"seed":18446744073709551616}"#, "\"seed\" must be a whole number"),
        (r#"{"tile":"c","bytes":8,"bytes":8}"#, "given twice"),
        (r#"{"tile":"c","bytes":8,"read":[]}"#, "field of tasks"),
        (r#"{"tile":"c","bytes":8,"colour":1}"#, "unknown field \"colour\""),
        (r#"{"tile":"c","task":"mix"}"#, "both"),
        (r#"{}"#, "neither"),
        (r#"["mix"]"#, "one JSON object"),
        (r#"{"task":"mix","write":["a"]"#, "one whole JSON object"),
        (r#"{"task":"mix","write":["a"]} {}"#, "trailing characters"),
        (r#"{"task":"gemm","write":["a"]}"#, "unknown kernel \"gemm\""),
        (r#"{"task":"mix","read":["a"]}"#, "no output"),
        (r#"{"task":"mix","write":"a"}"#, "\"write\" must be a list"),
        (r#"{"task":"mix","write":["a"],"arg":"5"}"#, "\"arg\" must be a whole number"),
        (r#"{"task":"mix","write":["a"],"group":0}"#, "field of tiles"),
        (r#"{"task":"mix","write":["a","a"]}"#, "output twice"),
        (r#"{"task":"mix","update":["a"],"write":["a"]}"#, "output twice"),
        (r#"{"task":"mix","read":["nope"],"write":["a"]}"#, "\"nope\" is not declared"),
        (r#"{"task":"mix","write":["late"]}"#, "before it is declared, on line 5"),
    ];
    for (bad, message) in cases {
        let text = format!(
            "{{\"tile\":\"a\",\"bytes\":8}}\n\n{{\"tile\":\"b\",\"bytes\":8}}\n{bad}\n{{\"tile\":\"late\",\"bytes\":8}}\nworse"
        );
        let (line, why) = refusal(text);
        assert!(line == 4 && why.contains(message) && why.len() < 400, "line {line}: {why}; expected {message}");
    }
    assert!(refusal(b"\xFF\xFE{\0").1.contains("UTF-8"));
}

#[test]
fn a_list_of_many_chunks_keeps_its_order_and_its_line_numbers() {
    let mut lines = Vec::new();
    for n in 0..20_000u64 {
        let (name, earlier) = (format!("tile {n}"), format!("tile {}", n / 2));
        lines.push(json!({"tile": name, "bytes": 8, "group": n, "seed": n}));
        let read = vec![earlier; if n % 1000 == 0 { 253 + n as usize / 1000 } else { 1 }];
        lines.push(json!({"task": "mix", "read": read, "update": [name], "write": [],
                          "arg": n << 20, "work": n, "sleep_us": 0}));
    }
    lines.push(json!({"tile": "x".repeat(1 << 20), "bytes": 1 << 30, "group": u64::MAX, "seed": u64::MAX}));
    assert!(round_trip(text_of(&lines, "\n")).unwrap() == lines);
    lines[39_000] = json!(0);
    lines[25_000] = lines[0].clone();
    assert_eq!(refusal(text_of(&lines, "\n")).0, 25_001);
}

#[test]
fn a_damaged_compiled_list_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let (list, compiled) = (scratch.path().join("list.jsonl"), scratch.path().join("compiled"));
    fs::write(&list, "{\"tile\":\"a\",\"bytes\":8}\n{\"task\":\"mix\",\"update\":[\"a\"]}").unwrap();
    compile(&list, &compiled).unwrap();
    let whole = fs::read(&compiled).unwrap();
    for index in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[index] ^= 1;
        for (name, bytes) in [("flipped", &flipped[..]), ("short", &whole[..index])] {
            let path = scratch.path().join(format!("{name}{index}"));
            fs::write(&path, bytes).unwrap();
            assert!(List::open(&path).is_err(), "{name} at {index}");
        }
    }
}

/// Valid lists with any text for names, and numbers of every width.
fn lists() -> impl Strategy<Value = Vec<Value>> {
    let number = || (any::<u64>(), 0..=64u32).prop_map(|(bits, shift)| bits.checked_shr(shift).unwrap_or(0));
    let reads = prop::collection::vec(any::<prop::sample::Index>(), 0..5);
    let step = ("(?s).{0,6}", [number(), number(), number()], reads, any::<bool>());
    prop::collection::vec(step, 1..80).prop_map(|steps| {
        let (mut names, mut lines) = (Vec::new(), Vec::new());
        for (text, [a, b, c], reads, updates) in steps {
            let name = format!("{text}#{}", names.len());
            names.push(name.clone());
            lines.push(json!({"tile": name, "bytes": (a % (1 << 27) + 1) * 8, "group": b, "seed": c}));
            let read: Vec<_> = reads.iter().map(|index| index.get(&names)).collect();
            let (update, write) = if updates { (vec![name], vec![]) } else { (vec![], vec![name]) };
            lines.push(json!({"task": "mix", "read": read, "update": update, "write": write,
                              "arg": a, "work": b, "sleep_us": c}));
        }
        lines
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn valid_lists_come_back_unchanged(lines in lists(), end in "\n|\r\n|\n\n| \r\n\r\n") {
        prop_assert_eq!(round_trip(text_of(&lines, &end)).unwrap(), lines);
    }

    #[test]
    fn a_mangled_list_is_refused_no_earlier_than_the_damage_or_means_what_it_says(
        lines in lists(),
        at in any::<prop::sample::Index>(),
        removed in 0..4usize,
        inserted in prop::collection::vec(prop::sample::select(&b"\"\\{}[],:\n\r 019-.eau\0\xFF"[..]), 0..3),
    ) {
        let mut text = text_of(&lines, "\n").into_bytes();
        let at = at.index(text.len());
        text.splice(at..text.len().min(at + removed), inserted);
        match round_trip(&text) {
            Ok(decoded) => {
                let stream = serde_json::Deserializer::from_slice(&text).into_iter::<Value>();
                prop_assert_eq!(decoded, stream.map(Result::unwrap).collect::<Vec<_>>());
            }
            Err(Error::Refused { line, .. }) => prop_assert!(line > text[..at].iter().filter(|b| **b == b'\n').count()),
            Err(other) => prop_assert!(false, "{other}"),
        }
    }
}
