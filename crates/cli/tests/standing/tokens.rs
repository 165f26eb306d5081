//! One token stands for one job.

use std::fs;

use ledgerline_api::Submission;
use ledgerline_api::package::{Input, Package};
use ledgerline_blobs::Blob;

use crate::commands::default_options;
use crate::stand_in::StandIn;
use crate::support::{COMMAND, List, Run, Scene};

/// A submission of these files of the scene, which no machine has yet.
pub fn submission(scene: &Scene, files: &[&str]) -> Submission {
    let input = |name: &&str| Input {
        path: scene.path(name),
        blob: Blob::of_file(&scene.path(name)).unwrap(),
        shared: false,
        modified: None,
        mode: None,
    };
    let (files, folder, (args, env, python, provenance)) =
        (files.iter().map(input).collect(), scene.path(""), Default::default());
    let package = Package {
        files,
        args,
        folder,
        env,
        python,
        provenance,
        folders: Default::default(),
        chunk_files: None,
        protocol: None,
        pythons: None,
    };
    Submission {
        token: "token".into(),
        name: "job".into(),
        priority: Default::default(),
        options: default_options(),
        package,
        store: None,
        sources: Vec::new(),
    }
}

#[test]
fn a_token_is_refused_for_the_same_bytes_under_other_names_and_for_other_results() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    scene.script("model", "exit 1");
    fs::create_dir(scene.path("rain")).and_then(|()| fs::write(scene.path("rain/active"), "120")).unwrap();
    let submit = |options: &str| format!("submit --token today --nodes 2 --input rain {options}./model");
    for is_removed in [false, true] {
        (0..2).for_each(|_| assert_eq!(cluster.json("ana", &submit("")), 1));
        cluster.ask("ana", &submit("--dump ")).says(2, &["another job"]);
        fs::rename(scene.path("rain/active"), scene.path("rain/unused")).unwrap();
        cluster.ask("ana", &submit("")).says(2, &["another job"]);
        fs::rename(scene.path("rain/unused"), scene.path("rain/active")).unwrap();
        if !is_removed {
            ["cancel 1", "rm 1"].into_iter().for_each(|line| _ = cluster.ask("ana", line));
            assert_eq!(cluster.runs(), 0);
        }
    }
}

#[test]
fn a_built_in_program_is_the_same_job_in_another_build_of_the_command() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    let line = format!("submit --token today --nodes 2 {}", scene.tasks(&List::ring(2, 8, 1)));
    assert_eq!(cluster.json("ana", &line), 1);
    let other = format!("cp '{COMMAND}' other && echo >>other && exec ./other {line}");
    let mut command = std::process::Command::new("sh");
    command.args(["-c", &other]).current_dir(scene.path(""));
    command.envs(cluster.command("ana", "ps").get_envs().filter_map(|(name, value)| Some((name, value?))));
    Run::start(&scene, command).wait().says(0, &[]);
    assert_eq!(cluster.runs(), 1);
}

#[test]
fn what_a_client_remembers_is_no_part_of_a_home_that_is_an_input() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    for _ in 0..3 {
        let mut submit = cluster.command("ana", "submit --nodes 1 --token same --input home /bin/true");
        submit.env("HOME", scene.path("home"));
        Run::start(&scene, submit).wait().says(0, &[]);
    }
    assert_eq!((cluster.runs(), scene.names("home/.local/state/ledgerline").len()), (1, 1));
}
