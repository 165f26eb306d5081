//! An ensemble's members have the bits of runs of their own, and its maps follow from theirs.

use crate::*;

pub const BASE: &str = "terrain = { seed = 1, rows = 270, cols = 300, cell_m = 20 }\n";
pub const INFLOW: &str = "edges = 'closed'\nboundary = [{ edge = 'east', kind = 'free' }]\ninflow = [{ x = 10, y = 2700, m3_s = 400 }]\ngauge = [{ name = 'g', x = 300, y = 2700 }]\n";

pub fn run(text: &str) -> Result<Run> {
    let (run, folder) = (Run(tempfile::tempdir()?), tempfile::tempdir()?);
    std::fs::write(folder.path().join("s.toml"), text)?;
    let mut flow = Flow::sequential(Some(run.0.path()));
    let outcome = ledgerline_flood::program(&mut flow, folder.path().join("s.toml"));
    flow.close(outcome).map(|()| run)
}

#[test]
fn members_are_their_own_runs_and_the_envelope_covers_them() {
    let members = [
        ("river", "duration_s = 600\nmanning = 0.04\nsnapshots_s = [100]\nkeep_state = true\n"),
        ("storm 1.5", "duration_s = 300\nmanning = 0.04\nrain_mm_h = 300\n"),
        ("rough", "duration_s = 600\nmanning = 0.1\nsolver = { block = 48 }\n"),
    ];
    let table =
        |(name, keys): &(&str, &str)| format!("[[member]]\nname = '{name}'\n{}", keys.replace("manning = 0.04\n", ""));
    let all = run(&format!("{BASE}{INFLOW}manning = 0.04\n{}", members.iter().map(table).collect::<String>())).unwrap();
    let alone = members.map(|(_, keys)| run(&format!("{BASE}{INFLOW}{keys}")).unwrap());
    for ((name, _), alone) in members.iter().zip(&alone) {
        for file in
            MAPS.iter().chain(&["gauges.csv", "levels.csv", "volume.json", "boundaries.geojson", "max_depth.png"])
        {
            assert!(all.bytes(&format!("{name}/{file}")) == alone.bytes(file), "{name}/{file}");
        }
    }
    for file in ["depth_000100s.tif", "state/state.json", "state/fork/u.tif", "state/end/blocks.bin"] {
        assert!(all.bytes(&format!("river/{file}")) == alone[0].bytes(file), "{file}");
    }
    assert_eq!(
        all.number("report.json", "steps"),
        alone.iter().map(|run| run.number("report.json", "steps")).sum::<f64>()
    );
    let report = String::from_utf8(all.bytes("report.json")).unwrap();
    assert_eq!(report.matches("has no `slope`").count(), 1, "{report}");
    assert!(report.contains("every member: the outlet at") && report.contains(r#"member \"storm 1.5\": "#), "{report}");

    let (depths, shares) = (alone.map(|run| run.map("max_depth.tif")), all.map("flooded_share.tif"));
    for (at, (most_m, share)) in all.map("max_depth.tif").into_iter().zip(&shares).enumerate() {
        assert_eq!(most_m, greatest(depths.iter().map(|depths| depths[at])));
        assert_eq!(*share as f32, depths.iter().filter(|depths| depths[at] as f32 >= 0.05).count() as f32 / 3.0);
    }
    assert!([0.0, 1.0, 2.0, 3.0].iter().all(|count| shares.iter().any(|share| (3.0 * share - count).abs() < 1e-6)));
}

#[test]
fn a_member_that_redoes_steps_or_waits_for_a_snapshot_keeps_its_bits() {
    let [mut ensemble, plain, mut snapped] = [(); 3].map(|()| same_bits::surprise());
    snapped.snapshots_s = vec![100.0, 100.5, 230.0];
    let scenarios = [plain, snapped];
    let member = |place: usize| ledgerline_flood_io::Member {
        name: place.to_string(),
        scenario: scenarios[place].clone(),
        site: 0,
    };
    ensemble.members = vec![member(0), member(1)];
    let all = Run(tempfile::tempdir().unwrap());
    let mut flow = Flow::sequential(Some(all.0.path()));
    let outcome = solve(&mut flow, Model::new(ensemble).unwrap());
    flow.close(outcome).unwrap();

    let alone = scenarios.map(|scenario| Run::of(&scenario));
    let redone = alone.each_ref().map(|run| run.number("report.json", "steps_redone"));
    assert!(redone[0] > 0.0 && redone[1] > 0.0);
    assert_eq!(all.number("report.json", "steps_redone"), redone[0] + redone[1]);
    for (place, alone) in alone.iter().enumerate() {
        assert!(MAPS.iter().all(|map| all.bytes(&format!("{place}/{map}")) == alone.bytes(map)));
    }
    assert!(all.bytes("1/depth_000230s.tif") == alone[1].bytes("depth_000230s.tif"));
}

#[test]
fn members_that_are_saved_and_opened_again_after_every_leg_leave_the_same_files() {
    let members = "[[member]]\nname = 'river'\nsnapshots_s = [100, 450]\nkeep_state = true\nsolver.block = 32\n\
                   [[member]]\nname = 'storm'\nrain_mm_h = [[0, 300], [100, 0]]\nduration_s = 300\n";
    let (text, folder) = (format!("{BASE}{INFLOW}duration_s = 600\n{members}"), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("s.toml"), text).unwrap();
    let [usual, short] = [1000, 4].map(|leg_ms| {
        let (run, scenario) =
            (Run(tempfile::tempdir().unwrap()), Scenario::open(&folder.path().join("s.toml")).unwrap());
        let mut flow = Flow::sequential(Some(run.0.path()));
        let outcome =
            solve(&mut flow, Model::new(scenario).unwrap().with_legs_of(std::time::Duration::from_millis(leg_ms)));
        flow.close(outcome).map(|()| run).unwrap()
    });
    assert!(short.number("report.json", "tasks") > usual.number("report.json", "tasks") + 40.0);
    let [short, usual] = [short, usual].map(|run| design_storms::files(&run));
    assert_eq!(Vec::from_iter(usual.keys().filter(|&name| short.get(name) != usual.get(name))), [""; 0]);
}

#[test]
fn a_bad_member_is_refused_by_name() {
    for (keys, words) in [
        ("name = '../up'", r#"`name` "../up" is unfit"#),
        ("name = 'A'", r#"`name` "A" is unfit or taken"#),
        ("name = 'b'\nterrain = 'other.tif'", r#"member "b" has `terrain`"#),
        ("name = 'b'\nrain = 3", "line 7: unknown field `rain`"),
        ("name = 'b'\n[[member.gauge]]\nname = 'g'\nx = -5\ny = 0", r#"(in member "b")"#),
        ("name = 'b'\nsolver = { alpha = 3 }", r#"member "b": [solver] alpha"#),
    ] {
        let error = run(&format!("{BASE}duration_s = 1\n[[member]]\nname = 'a'\n[[member]]\n{keys}")).unwrap_err();
        assert!(format!("{error:#}").contains(words), "{error:#}");
    }
}

#[test]
fn a_members_levels_stand_on_its_own_ground() {
    let folder = tempfile::tempdir().unwrap();
    let bank =
        Vec::from_iter((0..40).map(|col| (16.0 - 2.0 * (col as f64 - 19.5).abs()).clamp(10.0, 14.0).to_string()));
    let rows = format!("{}\n", bank.join(" ")).repeat(20);
    std::fs::write(
        folder.path().join("bank.asc"),
        format!("ncols 40\nnrows 20\nxllcorner 0\nyllcorner 0\ncellsize 5\n{rows}"),
    )
    .unwrap();
    let base = format!(
        "terrain = {:?}\nduration_s = 120\nedges = 'closed'\nlevel = [{{ edge = 'west', level_m = 13 }}]\n",
        folder.path().join("bank.asc")
    );
    let weir = |breach: &str| format!("weir = [{{ line = [[100, 0], [100, 100]], crest_m = 14.2{breach} }}]\n");
    let fails = weir(", breach = { time_s = 30, x = 100, y = 50, width_m = 30, crest_m = 10.5 }");
    let all =
        run(&format!("{base}[[member]]\nname = 'holds'\n{}[[member]]\nname = 'fails'\n{fails}", weir(""))).unwrap();
    assert!(all.bytes("fails/max_level.tif") == run(&format!("{base}{fails}")).unwrap().bytes("max_level.tif"));
}

#[test]
fn joint_maps_are_rounded_only_if_all_members_ask_for_it() {
    let storm = "terrain = { seed = 1, rows = 20, cols = 30, cell_m = 20 }\nduration_s = 300\nrain_mm_h = 90";
    let [exact, mixed, rounded] = [[true, true], [false, true], [false, false]].map(|[first, second]| {
        let matrix = format!("[matrix]\nkind = ['all']\nn.a.exact_maps = {first}\nn.b.exact_maps = {second}");
        let run = run(&format!("{storm}\n{matrix}\n[reduce]\nn = 'max'")).unwrap();
        ["max_depth.tif", "all/max_depth.tif"].map(|file| run.bytes(file))
    });
    assert!(mixed == exact && rounded[0] != exact[0] && rounded[1] != exact[1]);
}
