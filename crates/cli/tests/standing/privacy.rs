//! Which variables the nodes get, and who else can read them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::stand_in::StandIn;
use crate::support::{Ended, Run, Scene, wait_for};

/// It has no repeats, so compression leaves it whole.
const PASSWORD: &str = "Zq8#kV3!wX5%mB7";

fn submit(scene: &Scene, cluster: &StandIn, words: &str) -> Ended {
    let mut command = cluster.command("ana", &format!("submit --nodes 2 --out out {words}"));
    command.env("BYPASS_RATE", "7").env("DATABASE_URL", PASSWORD);
    Run::start(scene, command).wait()
}

fn model(scene: &Scene, prelude: &str) {
    scene.script("model", &format!("{prelude}\nexec '{}' random ${{BYPASS_RATE:-1}}", scene.path("program").display()));
}

pub fn is_private(dir: &Path) -> bool {
    dir.metadata().unwrap().permissions().mode() & 0o077 == 0
}

#[test]
fn the_user_sends_or_holds_back_each_variable_that_a_script_mentions() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    model(&scene, "test -z \"$DATABASE_URL\"");
    submit(&scene, &cluster, "./model").says(2, &["--env BYPASS_RATE,DATABASE_URL", "--no-env"]);
    submit(&scene, &cluster, "--env BYPASS_RATE ./model").says(2, &["--env DATABASE_URL"]);
    submit(&scene, &cluster, "--env BYPASS_RATE=7 ./model").says(2, &["only a name"]);
    submit(&scene, &cluster, "--env ABSENT_ONE --no-env BYPASS_RATE,DATABASE_URL ./model").says(2, &["not set"]);
    assert_eq!(cluster.runs(), 0);
    submit(&scene, &cluster, "--env BYPASS_RATE --no-env DATABASE_URL ./model").complete();
    scene.ledgerline("verify --recompute out ./program random 7").says(0, &[]);
}

#[test]
fn an_executable_gets_a_variable_whose_name_it_holds_only_if_the_user_sends_it() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    fs::write(scene.path("shell"), [fs::read("/bin/sh").unwrap(), b"aBYPASS_RATEb".into()].concat()).unwrap();
    fs::set_permissions(scene.path("shell"), fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(scene.path("steps"), format!("exec '{}' random ${{BYPASS_RATE:-1}}", scene.path("program").display()))
        .unwrap();
    submit(&scene, &cluster, "./shell steps").says(2, &["--env BYPASS_RATE", "--no-env BYPASS_RATE"]);
    assert_eq!(cluster.runs(), 0);
    submit(&scene, &cluster, "--no-env BYPASS_RATE ./shell steps").complete();
    scene.ledgerline("verify --recompute out ./program random 1").says(0, &[]);
    submit(&scene, &cluster, "--env BYPASS_RATE ./shell steps").complete();
    scene.ledgerline("verify --recompute out ./program random 7").says(0, &[]);
}

#[test]
fn an_ordinary_shells_variables_stop_no_executable() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    let mut command = cluster.command("ana", "submit --nodes 2 --out out ./program sum");
    command.envs([
        ("HOME", "/home/ana"),
        ("USER", "ana"),
        ("SHELL", "/bin/sh"),
        ("TERM", "xterm"),
        ("LANG", "C.UTF-8"),
    ]);
    command.env("PWD", scene.path("")).env("SHLVL", "1");
    Run::start(&scene, command).wait().complete();
}

#[test]
fn an_agents_variable_reaches_a_script_that_mentions_it_only_if_it_is_left_to_the_machine() {
    let scene = Scene::new();
    let cluster = StandIn::up_within(&scene, &["env".into(), "BYPASS_RATE=5".into()], "--machines 2");
    model(&scene, "");
    for (options, seed) in [("", 1), ("--no-env BYPASS_RATE ", 5)] {
        cluster.ask("ana", &format!("submit --nodes 2 --out out {options}./model")).complete();
        scene.ledgerline(&format!("verify --recompute out ./program random {seed}")).says(0, &[]);
    }
}

#[test]
fn a_value_is_private_while_its_run_is_kept_and_on_no_disk_after_rm() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 3");
    let holders = || {
        let files = cluster.machines.iter().flat_map(|machine| walkdir::WalkDir::new(&machine.dir)).flatten();
        let holds = |bytes: Vec<u8>| bytes.windows(PASSWORD.len()).any(|it| it == PASSWORD.as_bytes());
        files.filter(|file| fs::read(file.path()).is_ok_and(holds)).count()
    };
    model(&scene, "test -n \"$DATABASE_URL\"");
    submit(&scene, &cluster, "--env BYPASS_RATE,DATABASE_URL ./model").complete();
    assert!(holders() >= 2);
    assert!(cluster.machines.iter().all(|machine| is_private(&machine.dir)));
    cluster.ask("ana", "rm 1").says(0, &[]);
    wait_for("the value to leave the disks", || (holders() == 0).then_some(()));
}

/// The first machine's log names only the second as voter, and that one is off when the run is removed.
#[test]
fn a_former_sole_voter_drops_removed_variables_though_its_successor_is_gone() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 4, "--voters 1 --cores 2");
    model(&scene, "");
    submit(&scene, &cluster, "--env BYPASS_RATE,DATABASE_URL ./model").complete();
    let has_password = || {
        let mut files = fs::read_dir(cluster.machines[0].dir.join("registry")).unwrap().flatten();
        let holds = |bytes: Vec<u8>| bytes.windows(PASSWORD.len()).any(|it| it == PASSWORD.as_bytes());
        files.any(|file| fs::read(file.path()).is_ok_and(holds))
    };
    cluster.ask("admin", "cluster drain m0").says(0, &[]);
    let second = cluster.leader();
    cluster.ask("admin", &format!("cluster drain m{second}")).says(0, &[]);
    cluster.kill(&[second]);
    assert!(has_password());
    cluster.ask("ana", "rm 1").says(0, &[]);
    wait_for("the password to go", || (!has_password()).then_some(()));
}

#[test]
fn a_voter_that_leaves_takes_no_variables_along() {
    let scene = Scene::new();
    let cluster = StandIn::founded(&scene, 3, "--cores 2");
    model(&scene, "");
    submit(&scene, &cluster, "--env BYPASS_RATE,DATABASE_URL ./model").complete();
    cluster.ask("admin", "cluster leave m0").says(0, &["has left"]);
    wait_for("its agent to stop", || (!crate::support::is_alive(cluster.machines[0].pid)).then_some(()));
    let holds = |bytes: &Vec<u8>| bytes.windows(PASSWORD.len()).any(|it| it == PASSWORD.as_bytes());
    assert!(!scene.files("cluster/m0").values().any(holds));
}

#[test]
fn a_password_in_the_address_of_the_agents_s3_server_reaches_no_user() {
    let (scene, closed) = (Scene::new(), crate::stand_in::low_ports(1));
    let keys = "AWS_ACCESS_KEY_ID=some-id AWS_SECRET_ACCESS_KEY=some-key NO_PROXY=127.0.0.1";
    let env = format!("{keys} AWS_ENDPOINT_URL=http://proxy:hunter2@{}", closed[0].address);
    let cluster = crate::store::cluster(&scene, 2, &env);
    scene.script("model", "exit 1");
    let ended = cluster.ask("ben", "submit --patience 5 --store s3://runs/a ./model");
    assert!(!ended.output.contains("hunter2"));
    ended.says(1, &["http://…@127.0.0.1"]);
}
