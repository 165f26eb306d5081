//! The registry on disks that have no bytes or no inodes left, also across restarts.

use std::fs::{self, File};
use std::io;
use std::process::Command;

use ledgerline_blobs::Store;
use ledgerline_wire::credentials::Credentials;
use ledgerline_wire::link::Dialer;

use crate::stand_in::StandIn;
use crate::support::{List, MIB, Run, Scene, SmallDisks, wait_for};

const FOLDERS: [&str; 3] = ["cluster/m0", "cluster/m1", "cluster/m2"];

/// Three voters on small disks. `before` goes in front of each agent's command.
fn cluster_on<'a>(scene: &'a Scene, before: &[String]) -> StandIn<'a> {
    let mut cluster = StandIn::founding(scene, 3, "--cores 1");
    for machine in 0..3 {
        cluster.machines[machine].command.splice(..0, before.iter().cloned());
        cluster.restart(machine);
    }
    cluster.until_whole(3);
    cluster
}

fn complete_runs(scene: &Scene, cluster: &StandIn, count: usize) {
    scene.model("model", &List::ring(2, 64, 2), u64::MAX, "");
    (0..count).for_each(|_| _ = cluster.ask("ana", "submit --nodes 2 --wait ./model").says(0, &[]));
}

/// Each removal has every voter write its file anew.
fn remove_runs(cluster: &StandIn, count: usize, fill: impl Fn()) {
    for run in 1..=count {
        fill();
        cluster.ask("ana", &format!("rm {run}")).says(0, &[]);
        cluster.until_whole(3);
    }
    assert_eq!(cluster.runs(), 0);
}

fn fill_bytes(path: std::path::PathBuf) {
    let mut file = File::options().create(true).append(true).open(path).unwrap();
    assert_eq!(io::copy(&mut io::repeat(1), &mut file).unwrap_err().kind(), io::ErrorKind::StorageFull);
}

fn few_inodes(scene: &Scene) -> SmallDisks<'_> {
    let disks = SmallDisks::new(scene, &FOLDERS, 64 * MIB);
    for folder in FOLDERS {
        let enter = disks.enter();
        let remount = ["mount", "--options-mode=ignore", "-o", "remount,nr_inodes=2000", folder];
        assert!(Command::new(&enter[0]).args(&enter[1..]).args(remount).status().unwrap().success());
    }
    disks
}

#[test]
#[ignore = "needs mount namespaces"]
fn with_no_inode_left_agents_start_and_rm_works() {
    let scene = Scene::new();
    let disks = few_inodes(&scene);
    let mut cluster = cluster_on(&scene, &disks.enter());
    complete_runs(&scene, &cluster, 4);
    let fill = || {
        for folder in FOLDERS {
            let names = (0..).map(|number| disks.path(&format!("{folder}/stranger-{number}")));
            assert!(names.map(File::create).any(|made| made.is_err()));
        }
    };
    cluster.kill(&[0, 1, 2]);
    // As a start of 0.4.0 leaves it on a full disk.
    fs::remove_dir_all(disks.path("cluster/m0/files/drafts")).unwrap();
    fill();
    (0..3).for_each(|machine| cluster.restart(machine));
    remove_runs(&cluster, 4, fill);
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_program_that_uses_up_the_inodes_fails() {
    let scene = Scene::new();
    let disks = few_inodes(&scene);
    let cluster = cluster_on(&scene, &disks.enter());
    let litter = "(set +e; while :; do seq 3000 | xargs touch 2>/dev/null; sleep 0.05; done) &";
    scene.model("model", &List::ring(3, 4096, 2000), 10, litter);
    cluster.ask("ana", "submit --nodes 3 --save-every never --wait ./model").says(1, &["is full", "working folder"]);
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_voter_with_a_damaged_file_catches_up_on_a_full_disk() {
    let scene = Scene::new();
    let disks = SmallDisks::new(&scene, &FOLDERS, 64 * MIB);
    let mut cluster = cluster_on(&scene, &disks.enter());
    cluster.kill(&[2]);
    let path = disks.path("cluster/m2/registry/raft.log");
    let mut bytes = fs::read(&path).unwrap();
    bytes[40] ^= 1;
    fs::write(path, bytes).unwrap();
    fill_bytes(disks.path("cluster/m2/stranger"));
    // Its log is on a full disk too.
    cluster.machines[2].command.splice(..0, ["sh", "-c", "exec \"$@\" 2>/dev/full", "sh"].map(String::from));
    cluster.restart(2);
    let is_mended = || fs::read(disks.path("cluster/m2/registry/raft.log")).unwrap().len() as u64 > MIB;
    wait_for("its file to be written in its reserve", || is_mended().then_some(()));
    cluster.until_whole(3);
    cluster.kill(&[0]);
    cluster.ask("admin", "credentials revoke ben").says(0, &[]);
}

/// What an ordinary account frees there goes to the part that is kept for root.
#[test]
#[ignore = "needs root and loop devices"]
fn rm_works_under_an_ordinary_account_on_ext4_that_root_has_filled() {
    let scene = Scene::new();
    let mount = |folder| {
        format!(
            "mkdir -p {folder}; truncate -s 128M {folder}.ext4; mkfs.ext4 -q -m 20 -E root_owner=65534:65534 \
             {folder}.ext4; mount -o loop {folder}.ext4 {folder}; "
        )
    };
    let mut holder = Command::new("unshare");
    let script = String::from_iter(FOLDERS.map(mount)) + "echo mounted; exec sleep 1000";
    holder.args(["--mount", "sh", "-ec", &script]).current_dir(scene.path(""));
    let mut holder = Run::start(&scene, holder);
    wait_for("the mounts", || holder.output().contains("mounted").then_some(()));
    let account = "--reuid 65534 --inh-caps +dac_override --ambient-caps +dac_override";
    let before = format!("nsenter --target {} --mount --wd setpriv {account}", holder.pid());
    let cluster = cluster_on(&scene, &Vec::from_iter(before.split(' ').map(String::from)));
    complete_runs(&scene, &cluster, 4);
    let fill = |folder| fill_bytes(format!("/proc/{}/cwd/{folder}/stranger", holder.pid()).into());
    remove_runs(&cluster, 4, || FOLDERS.into_iter().for_each(fill));
}

#[test]
#[ignore = "needs mount namespaces"]
fn a_rotten_copy_gives_its_room_to_a_sound_one_and_to_nothing_less() {
    let scene = Scene::new();
    let (disks, cluster) = (SmallDisks::new(&scene, &["tight"], 3 * MIB), StandIn::founded(&scene, 2, "--cores 1"));
    let [sound, rotten] = [7, 8].map(|byte| vec![byte; 2 * MIB as usize]);
    fs::write(scene.path("rain"), &sound).unwrap();
    scene.model("model", &List::ring(2, 64, 2), 0, "");
    cluster.json("ana", "submit --nodes 2 --input rain ./model");
    let holders = Vec::from_iter(cluster.machines.iter().map(|machine| machine.address));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let dialer = Dialer::new(&Credentials::load(&scene.path("cluster/machine.pem")).unwrap()).unwrap();
        let port = crate::stand_in::low_ports(1);
        let store = Store::open(disks.path("tight/files"), port[0].address, dialer).unwrap();
        let blob = store.import(scene.path("rain")).await.unwrap();
        for is_fetched in [true, false] {
            fs::remove_file(store.path(blob)).and_then(|()| fs::write(store.path(blob), &rotten)).unwrap();
            assert!(store.fetch(blob, &[]).await.is_err() && store.set_aside() == [blob]);
            match is_fetched {
                true => store.fetch(blob, &holders).await.unwrap(),
                false => drop(store.import(scene.path("rain")).await.unwrap()),
            }
            assert!(fs::read(store.path(blob)).unwrap() == sound);
        }
    });
}
