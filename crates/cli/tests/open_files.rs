//! The launcher knows how many files it holds open.

mod support;

use std::process::Command;

use support::{COMMAND, List, Run, Scene};

#[test]
fn the_limit_on_open_files_that_a_refusal_asks_for_is_enough() {
    let (scene, list) = (Scene::new(), List::ring(2, 8, 1));
    let what = scene.tasks(&list);
    let under = |limit: &str| {
        let mut command = Command::new("sh");
        let line = format!("ulimit -n {limit}; exec '{COMMAND}' run --out out --nodes 450 --workers 1 {what}");
        command.current_dir(scene.path("")).args(["-c", &line]);
        command
    };
    let refusal = String::from_utf8(under("400").output().unwrap().stderr).unwrap();
    let needed = refusal.split_once("nodes need ").unwrap().1.split(' ').next().unwrap();
    Run::start(&scene, under(needed)).wait().complete();
}
