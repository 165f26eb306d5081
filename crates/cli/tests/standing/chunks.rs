//! A flood's inputs, which its nodes read by checked chunk from wherever they are.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use ledgerline_blobs::{Blob, Store};
use ledgerline_chunks::{Access, Commit, Origin};
use ledgerline_files::CHANGED_INPUT_EXIT;

use crate::network::Network;
use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{COMMAND, Ended, List, Run, Scene, signal, wait_for};

const SIDE: u32 = 600;
const POND: &str =
    "terrain = { seed = 7, rows = 64, cols = 64, cell_m = 20 }\nduration_s = 60\nrain_mm_h = 50\nedges = 'closed'";

/// A bumpy slope, as a GeoTIFF of one strip.
pub fn terrain() -> Vec<u8> {
    terrain_of(SIDE, SIDE)
}

fn terrain_of(rows: u32, cols: u32) -> Vec<u8> {
    let place = [10.0, 10.0, 0.0, 0.0, 0.0, 0.0, 500_000.0, 5_000_000.0, 0.0f64];
    let (doubles, pixels) = (8 + 2 + 11 * 12 + 4, 8 + 2 + 11 * 12 + 4 + 72);
    let longs = [(256, cols), (257, rows), (273, pixels), (278, rows), (279, rows * cols * 4)];
    let shorts = [(258, 32), (259, 1), (262, 1), (339, 3)];
    let mut tags = vec![(33550u16, 12u16, 3u32, doubles), (33922, 12, 6, doubles + 24)];
    tags.extend(
        longs.map(|(tag, value)| (tag, 4, 1, value)).into_iter().chain(shorts.map(|(tag, value)| (tag, 3, 1, value))),
    );
    tags.sort_unstable();
    let mut file = b"II*\0\x08\0\0\0\x0b\0".to_vec();
    for (tag, kind, count, value) in tags {
        file.extend([&tag.to_le_bytes()[..], &kind.to_le_bytes(), &count.to_le_bytes(), &value.to_le_bytes()].concat());
    }
    file.extend([0; 4].into_iter().chain(place.into_iter().flat_map(f64::to_le_bytes)));
    let height =
        |cell: u32| 100.0 + (cell / cols) as f32 * 0.05 + (cell.wrapping_mul(2_654_435_761) >> 24) as f32 * 0.002;
    file.extend((0..rows * cols).flat_map(|cell| height(cell).to_le_bytes()));
    file
}

/// Writes `storm.toml` with its terrain at `dem`, and returns the reference.
fn storm(scene: &Scene, dem: &Path, duration_s: u32) -> Ended {
    fs::write(scene.path("dem.tif"), terrain()).unwrap();
    let scenario = format!("terrain = {dem:?}\nduration_s = {duration_s}\nrain_mm_h = 50\nedges = \"closed\"\n");
    fs::write(scene.path("storm.toml"), scenario).unwrap();
    let reference = scene.run("--sequential", "flood storm.toml").complete();
    fs::remove_dir_all(scene.path("out")).unwrap();
    reference
}

/// Submits the flood as run 2. It waits until run 1 is cancelled.
pub fn queue(scene: &Scene, cluster: &StandIn, options: &str) {
    let endless = scene.braked(&List::ring(5, 64, 40), 0);
    scene.script("blocker", &format!("cd '{}'\nexec {endless}", scene.path("").display()));
    cluster.json("ana", "submit --nodes 5 ./blocker");
    until(cluster, 1, |now| now.state == "running");
    cluster.json("ana", &format!("submit {options} flood storm.toml"));
}

/// The machines that hold the terrain, and their copies.
fn holders(scene: &Scene, cluster: &StandIn) -> Vec<(usize, PathBuf)> {
    holders_of(&scene.path("dem.tif"), cluster)
}

fn holders_of(file: &Path, cluster: &StandIn) -> Vec<(usize, PathBuf)> {
    let blob = Blob::of_file(file).unwrap();
    let paths = cluster.machines.iter().map(|machine| Store::path_in(&machine.dir.join("files"), blob));
    paths.enumerate().filter(|(_, path)| path.exists()).collect()
}

/// Changes a height in the middle, and leaves the file's time of modification as it was.
pub fn rot(path: &Path) {
    rot_rows(path, [SIDE / 2]);
}

/// The same in each of some rows, which are counted from the file's end.
fn rot_rows(path: &Path, rows: impl IntoIterator<Item = u32>) {
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    let (found, height) = (file.metadata().unwrap(), 90f32.to_le_bytes());
    rows.into_iter().for_each(|row| file.write_all_at(&height, found.len() - u64::from(row * SIDE * 4)).unwrap());
    file.set_modified(found.modified().unwrap()).unwrap();
}

#[test]
fn only_its_holders_have_a_terrain_and_a_lost_machine_rolls_nobody_back() {
    let scene = Scene::new();
    let (cluster, reference) = (StandIn::up(&scene, "--machines 5 --cores 1"), storm(&scene, "dem.tif".as_ref(), 3600));
    cluster.json("ana", "submit --nodes 4 --save-every 0.2 flood storm.toml");
    let status = until(&cluster, 1, |now| now.tasks_saved > 0);
    let holders = Vec::from_iter(holders(&scene, &cluster).into_iter().map(|(machine, _)| machine));
    let works =
        |&machine: &usize| status.nodes.iter().any(|it| it.machine.as_ref() == Some(&cluster.machines[machine].name));
    let lost = holders.iter().copied().find(works).unwrap();
    cluster.kill(&[lost]);
    assert_eq!(holders.len(), 2);
    for machine in &cluster.machines {
        assert!(!machine.dir.join(format!("runs/1/files{}", scene.path("dem.tif").display())).exists());
    }
    let ended = cluster.ask("ana", "wait 1 --out out").complete();
    assert_eq!(ended.values(), reference.values());
    assert!(ended.count("recoveries") > 0);
    assert_eq!(cluster.json("ana", "ps 1 --json")["roll_backs"], 0);
}

#[test]
fn every_machine_of_a_flood_gets_a_wide_terrain_in_strips_until_the_run_is_removed() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4 --cores 1");
    fs::write(scene.path("dem.tif"), terrain_of(640, 2048)).unwrap();
    let keys = "terrain = 'dem.tif'\nduration_s = 1e8\noutput_every_s = 1e6\nrain_mm_h = 50\nedges = 'closed'";
    fs::write(scene.path("storm.toml"), keys).unwrap();
    cluster.json("ana", "submit --nodes 4 flood storm.toml");
    wait_for("a copy on each machine", || (holders(&scene, &cluster).len() == 4).then_some(()));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    until(&cluster, 1, |now| now.state == "cancelled");
    cluster.ask("ana", "rm 1").says(0, &[]);
    wait_for("no copy", || holders(&scene, &cluster).is_empty().then_some(()));
}

#[test]
fn rot_in_a_chunk_is_mended_and_no_node_notices() {
    let scene = Scene::new();
    let (cluster, reference) = (StandIn::up(&scene, "--machines 5 --cores 1"), storm(&scene, "dem.tif".as_ref(), 300));
    queue(&scene, &cluster, "--nodes 5");
    let (_, copy) = &holders(&scene, &cluster)[0];
    // Each machine draws the holder that it asks, so one rotten chunk might never be read. The holder's own node reads its copy.
    rot_rows(copy, 1..SIDE);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let ended = cluster.ask("ana", "wait 2 --out out").complete();
    assert_eq!((ended.values(), ended.count("recoveries")), (reference.values(), 0));
    wait_for("the rotten copy to go", || fs::read(copy).ok().is_none_or(|bytes| bytes == terrain()).then_some(()));
}

#[test]
fn rot_in_every_copy_fails_the_run_by_name() {
    let scene = Scene::new();
    let (cluster, _) = (StandIn::up(&scene, "--machines 5 --cores 1"), storm(&scene, "dem.tif".as_ref(), 300));
    queue(&scene, &cluster, "--nodes 5");
    holders(&scene, &cluster).iter().for_each(|(_, copy)| rot(copy));
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "wait 2").says(1, &["dem.tif: no machine has a copy of it any more"]);
}

#[test]
fn a_run_stalls_while_its_holders_are_away_and_says_so() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 5, "--cores 1 --voters 5");
    let reference = storm(&scene, "dem.tif".as_ref(), 300);
    queue(&scene, &cluster, "--nodes 2");
    let away = Vec::from_iter(holders(&scene, &cluster).into_iter().map(|(machine, _)| machine));
    cluster.kill(&away);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    until(&cluster, 2, |now| now.state == "stalled");
    cluster.ask("ana", "ps 2").says(0, &["can't reach any copy of"]);
    cluster.restart(away[0]);
    assert_eq!(cluster.ask("ana", "wait 2 --out out").complete().values(), reference.values());
}

#[test]
fn a_run_that_has_given_up_on_its_holders_can_be_resumed() {
    let scene = Scene::new();
    let mut cluster = StandIn::founded(&scene, 5, "--cores 1 --voters 5");
    let reference = storm(&scene, "dem.tif".as_ref(), 300);
    queue(&scene, &cluster, "--nodes 2 --stall-timeout 5");
    let away = Vec::from_iter(holders(&scene, &cluster).into_iter().map(|(machine, _)| machine));
    cluster.kill(&away);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    cluster.ask("ana", "wait 2").says(1, &["gave up after 5 s", "can't reach any copy of"]);
    away.into_iter().for_each(|machine| cluster.restart(machine));
    cluster.until_whole(5);
    assert_eq!(cluster.ask("ana", "resume 2 --out out").complete().values(), reference.values());
}

#[test]
fn another_build_of_the_command_is_shipped_and_reads_a_long_text_through() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4 --cores 1");
    let rows = (0..SIDE).map(|row| format!("{}.5 ", 100 + row).repeat(SIDE as usize) + "\n");
    let header = format!("ncols {SIDE}\nnrows {SIDE}\nxllcorner 0\nyllcorner 0\ncellsize 10\n");
    fs::write(scene.path("dem.asc"), header + &String::from_iter(rows)).unwrap();
    let reference = storm(&scene, "dem.asc".as_ref(), 60);
    scene.script("copy", &format!("cp '{COMMAND}' other && echo >>other && exec ./other \"$@\""));
    let (mut submit, own) = (Command::new("sh"), cluster.command("ana", "submit --nodes 4 --out out flood storm.toml"));
    submit.arg("copy").args(own.get_args()).current_dir(scene.path(""));
    submit.envs(own.get_envs().filter_map(|(name, value)| Some((name, value?))));
    assert_eq!(Run::start(&scene, submit).wait().says(0, &[]).complete().values(), reference.values());
}

#[test]
fn a_shared_terrain_is_read_as_it_was_submitted_or_fails_the_run_by_name() {
    let scene = Scene::new();
    let dem = scene.path("dem.tif");
    let (cluster, reference) = (StandIn::up(&scene, "--machines 5 --cores 1"), storm(&scene, &dem, 300));
    queue(&scene, &cluster, "--nodes 2");
    assert_eq!(holders(&scene, &cluster), []);
    // It would make nodata of many cells, if it were read.
    let late = "<PAMDataset><PAMRasterBand band=\"1\"><NoDataValue>100</NoDataValue></PAMRasterBand></PAMDataset>";
    fs::write(scene.path("dem.tif.aux.xml"), late).unwrap();
    cluster.ask("ana", "cancel 1").says(0, &[]);
    assert_eq!(cluster.ask("ana", "wait 2 --out out").complete().values(), reference.values());

    fs::remove_file(scene.path("dem.tif.aux.xml")).unwrap();
    cluster.json("ana", "submit --nodes 5 ./blocker");
    until(&cluster, 3, |now| now.state == "running");
    cluster.json("ana", "submit --nodes 2 flood storm.toml");
    rot(&dem);
    cluster.ask("ana", "cancel 3").says(0, &[]);
    cluster.ask("ana", "wait 4").says(1, &["dem.tif changed while the run was using it"]);
}

/// The machines open only the first file of a folder as the run starts.
#[test]
fn a_run_stalls_while_a_shared_file_is_away() {
    let scene = Scene::new();
    let (cluster, dem) = (StandIn::up(&scene, "--machines 5 --cores 1"), scene.path("dem.tif"));
    let reference = storm(&scene, &dem, 300);
    let notes = scene.path("dem.tif.aux.xml");
    let unused = "<PAMDataset><PAMRasterBand band=\"1\"><NoDataValue>-1</NoDataValue></PAMRasterBand></PAMDataset>";
    fs::write(&notes, unused).unwrap();
    queue(&scene, &cluster, "--nodes 2");
    fs::rename(&notes, scene.path("away")).unwrap();
    cluster.ask("ana", "cancel 1").says(0, &[]);
    until(&cluster, 2, |now| now.state == "stalled");
    cluster.ask("ana", "ps 2").says(0, &["can't read", "dem.tif.aux.xml"]);
    fs::rename(scene.path("away"), &notes).unwrap();
    assert_eq!(cluster.ask("ana", "wait 2 --out out").complete().values(), reference.values());
}

/// The program is started by hand, so that no pin sees the change first.
#[test]
fn a_flood_that_reads_in_place_ends_at_a_changed_chunk() {
    let (scene, commit) = (Scene::new(), Commit::default());
    storm(&scene, "dem.tif".as_ref(), 60);
    let paths = ["storm.toml", "dem.tif"].map(|name| scene.path(name));
    paths.iter().for_each(|path| _ = commit.add(path).unwrap());
    let [catalog, _] = commit.write(&scene.path(""), &Default::default()).unwrap();
    let access = Access { catalog: catalog.contents, origin: Origin::InPlace(scene.path("")) };
    let solve = || {
        let mut command = scene.command(&format!("program flood -- {}", paths[0].display()));
        command.env(ledgerline_chunks::ENV, access.to_env());
        Run::start(&scene, command).wait()
    };
    solve().says(0, &[]);
    rot(&paths[1]);
    solve().says(CHANGED_INPUT_EXIT, &["dem.tif changed while the run was using it"]);

    let (variable, value) = (ledgerline_chunks::ENV, access.to_env());
    scene.script("flooding", &format!("{variable}={value:?} exec '{COMMAND}' program flood -- {:?}", paths[0]));
    let ended = scene.run("--nodes 2", "./flooding").failed(1, &["dem.tif changed while the run was using it"]);
    assert_eq!(ended.count("recoveries"), 0);
}

/// Submits run 2 with this input, behind a run that takes every core. So its files stay where they were put.
fn queue_with(scene: &Scene, cluster: &StandIn, input: &str) {
    let machines = cluster.machines.len();
    scene.model("blocker", &List::ring(machines, 64, 2000), 0, "");
    cluster.json("ana", &format!("submit --nodes {machines} ./blocker"));
    until(cluster, 1, |now| now.state == "running");
    cluster.json("ana", &format!("submit --nodes 2 --input {input} ./blocker"));
}

#[test]
fn resume_sends_an_input_again_whose_holders_are_not_yet_known_to_be_lost() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 5 --voters 5 --cores 1 --silence 900");
    cluster.until_whole(5);
    fs::write(scene.path("rain"), "40").unwrap();
    queue_with(&scene, &cluster, "rain");
    cluster.ask("ana", "cancel 2").says(0, &[]);
    cluster.kill(&Vec::from_iter(holders_of(&scene.path("rain"), &cluster).into_iter().map(|(machine, _)| machine)));
    cluster.ask("ana", "resume 2").says(0, &["sending the files of run 2"]);
    assert_eq!(holders_of(&scene.path("rain"), &cluster).len(), 4);
}

#[test]
fn the_first_resume_sends_an_input_again_whose_copies_have_all_rotted() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2 --cores 1 --silence 900");
    fs::write(scene.path("rain"), "40").unwrap();
    queue_with(&scene, &cluster, "rain");
    cluster.ask("ana", "cancel 2").says(0, &[]);
    for (_, copy) in holders_of(&scene.path("rain"), &cluster) {
        fs::write(scene.path("rotten"), "41").and_then(|()| fs::rename(scene.path("rotten"), copy)).unwrap();
    }
    assert!(cluster.ask("ana", "resume 2").says(0, &[]).output.contains("sending the files"));
}

#[test]
fn a_runs_many_files_share_their_machines_also_after_a_loss() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 6 --cores 1");
    fs::create_dir(scene.path("tiles")).unwrap();
    let tiles = Vec::from_iter((0..40).map(|number| scene.path(&format!("tiles/{number}"))));
    tiles.iter().for_each(|tile| fs::write(tile, tile.as_os_str().as_encoded_bytes()).unwrap());
    queue_with(&scene, &cluster, "tiles");
    let machines_of =
        |tile: &PathBuf| Vec::from_iter(holders_of(tile, &cluster).into_iter().map(|(machine, _)| machine));
    assert_eq!(machines_of(&tiles[0]).len(), 2);
    assert!(tiles.iter().all(|tile| machines_of(tile) == machines_of(&tiles[0])));

    cluster.ask("ana", "cancel 2").says(0, &[]);
    cluster.kill(&machines_of(&tiles[0])[..1]);
    wait_for("new copies", || tiles.iter().all(|tile| machines_of(tile).len() > 2).then_some(()));
    assert!(tiles.iter().all(|tile| machines_of(tile) == machines_of(&tiles[0])));
}

#[test]
fn resume_sends_lost_inputs_again_and_goes_on_from_the_save() {
    let scene = Scene::new();
    let (cluster, reference) = (StandIn::up(&scene, "--machines 3 --cores 1"), storm(&scene, "dem.tif".as_ref(), 3600));
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 flood storm.toml");
    until(&cluster, 1, |now| now.tasks_saved > 0);
    cluster.ask("ana", "cancel 1").says(0, &[]);
    let saved = cluster.json("ana", "ps 1 --json")["tasks_saved"].as_u64();
    let stored = cluster.machines.iter().flat_map(|machine| fs::read_dir(machine.dir.join("files/v1")).unwrap());
    stored.for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
    cluster.ask("admin", "resume 1 --wait").says(1, &["no machine has a copy", "`ledgerline resume`"]);

    rot(&scene.path("dem.tif"));
    cluster.ask("ana", "resume 1").says(2, &["changed since", "Its save is kept"]);
    fs::write(scene.path("dem.tif"), terrain()).unwrap();
    cluster.ask("admin", "resume 1 --wait").says(1, &["no machine has a copy"]);
    cluster.ask("ana", "resume 1").says(0, &["sending the files of run 1"]);
    assert!(cluster.json("ana", "ps 1 --json")["tasks_saved"].as_u64() >= saved);
    assert_eq!(cluster.ask("ana", "wait 1 --out out").complete().values(), reference.values());
}

#[test]
fn a_thousand_tiles_go_in_a_few_packs_and_count_as_one_input() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3 --cores 1");
    fs::create_dir(scene.path("tiles")).unwrap();
    let write_tile = |number: usize, height: usize| {
        let header =
            format!("ncols 2\nnrows 2\nxllcorner {}\nyllcorner {}\ncellsize 10\n", number % 32 * 20, number / 32 * 20);
        fs::write(scene.path(&format!("tiles/{number}.asc")), header + &format!("{height} ").repeat(4)).unwrap();
    };
    (0..1024).for_each(|number| write_tile(number, 100 + number % 7));
    let reference = storm(&scene, "tiles".as_ref(), 60);
    let stored = || cluster.machines.iter().flat_map(|machine| fs::read_dir(machine.dir.join("files/v1")).unwrap());
    // The command, the scenario, the catalog, the hash list and three parts of results, and then the packs too.
    for (options, files) in [("--shared tiles", 4..8), ("--name shipped", 8..20)] {
        let ended = cluster.ask("ana", &format!("submit --nodes 3 --out out {options} flood storm.toml")).complete();
        assert_eq!(ended.values(), reference.values());
        assert_eq!(ended.report["provenance"]["inputs"], reference.report["provenance"]["inputs"]);
        let names = std::collections::HashSet::<_>::from_iter(stored().map(|file| file.unwrap().file_name()));
        assert!(files.contains(&names.len()), "{names:?}");
    }
    assert_eq!(reference.report["provenance"]["inputs"].as_array().unwrap().len(), 2);
    scene.ledgerline("verify out flood storm.toml").says(0, &[]);
    write_tile(500, 99);
    scene.ledgerline("verify out flood storm.toml").says(1, &["tiles/0.asc and 1023 more"]);
}

/// With over eight machines, some get their chunks from others.
#[test]
fn no_node_reads_a_file_of_lines_or_polygons() {
    let scene = Scene::new();
    let (cluster, shapes) = (StandIn::up(&scene, "--machines 12 --cores 1"), scene.path("shapes.geojson"));
    let ring = [[500_500, 4_999_500], [505_000, 4_999_000], [503_000, 4_995_000], [500_500, 4_999_500]];
    fs::write(&shapes, serde_json::json!({ "type": "Polygon", "coordinates": [ring] }).to_string()).unwrap();
    let keys =
        format!("buildings = {{ file = {shapes:?}, height_m = 2 }}\n[[section]]\nname = 'ring'\nline = {shapes:?}");
    fs::write(scene.path("dem.tif"), terrain()).unwrap();
    fs::write(scene.path("storm.toml"), format!("terrain = 'dem.tif'\nduration_s = 60\nrain_mm_h = 50\n{keys}"))
        .unwrap();
    let reference = scene.run("--sequential", "flood storm.toml").complete();
    fs::remove_dir_all(scene.path("out")).unwrap();
    queue(&scene, &cluster, "--nodes 12");
    fs::write(&shapes, "").unwrap();
    cluster.ask("ana", "cancel 1").says(0, &[]);
    assert_eq!(cluster.ask("ana", "wait 2 --out out").complete().values(), reference.values());
}

#[test]
fn members_may_spell_the_first_file_of_a_pack_in_different_ways() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2 --cores 1");
    fs::create_dir(scene.path("radar")).unwrap();
    for number in 0..1040 {
        let header = "ncols 2\nnrows 2\nxllcorner 0\nyllcorner 0\ncellsize 10\n".to_owned();
        fs::write(scene.path(&format!("radar/{number}.asc")), header + &format!("{} ", number % 40 + 1).repeat(4))
            .unwrap();
    }
    let mut scenario = "terrain = 'radar/1039.asc'\nduration_s = 520\nedges = 'closed'\n".to_owned();
    for (step, folder) in [(1, "radar"), (2, "radar/../radar")] {
        let frames = Vec::from_iter((0..520).map(|at| format!("[{at}, '{folder}/{}.asc']", step * at)));
        scenario += &format!("[[member]]\nname = '{step}'\nrain_mm_h = [{}, [520, 0]]\n", frames.join(", "));
    }
    fs::write(scene.path("storm.toml"), scenario).unwrap();
    cluster.ask("ana", "submit --store store --out out flood storm.toml").says(0, &[]);
    scene.ledgerline("verify out flood storm.toml").says(0, &[]);
    fs::copy(scene.path("radar/1.asc"), scene.path("radar/1000.asc")).unwrap();
    cluster.ask("ana", "submit --store store flood storm.toml").says(2, &["another input"]);
}

#[test]
fn an_understudy_that_lacks_its_input_does_not_stop_the_nodes_beside_it() {
    let scene = Scene::new();
    let (cluster, dem) = (StandIn::founded(&scene, 3, "--cores 1 --silence 20"), scene.path("dem.tif"));
    let scenario = format!("terrain = {dem:?}\nduration_s = 1000000\nrain_mm_h = 50\nedges = \"closed\"\n");
    fs::write(&dem, terrain()).and_then(|()| fs::write(scene.path("storm.toml"), scenario)).unwrap();
    cluster.json("ana", "submit --nodes 3 --save-every 9999 --balance never flood storm.toml");
    let before = until(&cluster, 1, |now| now.tasks_done > 2000);
    rot_rows(&dem, 1..SIDE);
    let late = &cluster.machines[(cluster.leader() + 1) % 3];
    let nodes = before.nodes.iter().filter(|node| node.machine.as_ref() == Some(&late.name));
    nodes.filter_map(|node| node.pid).chain([late.pid]).for_each(|pid| signal(pid, libc::SIGSTOP));
    let first_trouble = until(&cluster, 1, |now| now.state != "running" || now.recoveries > 0);
    assert!(first_trouble.recoveries > 0, "no machine is lost, and the run is {}", first_trouble.state);
}

#[test]
#[ignore = "needs network namespaces"]
fn a_node_leaves_a_machine_that_is_cut_off_from_its_runs_inputs() {
    for words in ["--input rain ./model", "flood pond.toml"] {
        let scene = Scene::new();
        let network = Network::new(&scene, 5);
        let cluster = StandIn::on(&scene, &network, 5);
        fs::write(scene.path("rain"), "40").unwrap();
        fs::write(scene.path("pond.toml"), POND).unwrap();
        scene.model("model", &List::ring(5, 64, 2), u64::MAX, "");
        scene.model("blocker", &List::ring(5, 64, 2000), 0, "");
        let size = "--nodes 5 --workers 2 --stall-timeout 9999";
        cluster.json("ana", &format!("submit {size} ./blocker"));
        until(&cluster, 1, |now| now.state == "running");
        let files = |machine: usize| fs::read_dir(cluster.machines[machine].dir.join("files/v1")).unwrap().count();
        let before = [0, 1, 2, 3, 4].map(files);
        cluster.json("ana", &format!("submit {size} {words}"));
        let alone = (0..5).find(|&it| it != cluster.leader() && files(it) == before[it]).unwrap();
        network.refuse_calls_to_agents(alone);
        cluster.ask("ana", "cancel 1").says(0, &[]);
        cluster.ask("ana", "wait 2").says(0, &["moving node", &format!("m{alone} can't reach")]);
    }
}

#[test]
fn a_list_of_inputs_of_over_4_mib_is_submitted() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2 --cores 1 --silence 900");
    let folder = scene.path(&format!("gauges/{}", vec!["x".repeat(200); 5].join("/")));
    fs::create_dir_all(&folder).unwrap();
    (0..4500).for_each(|number| fs::write(folder.join(number.to_string()), "1").unwrap());
    scene.model("model", &List::ring(2, 64, 2), u64::MAX, "");
    cluster.ask("ana", "submit --nodes 2 --input gauges --wait ./model").says(0, &[]);
}
