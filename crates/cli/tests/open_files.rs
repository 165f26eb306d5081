//! The launcher knows how many files it holds open, and strangers can't use up a node's.

mod support;

use std::net::TcpStream;
use std::process::Command;

use support::{COMMAND, List, Run, Scene, wait_for};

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

#[test]
fn connections_that_prove_nothing_do_not_use_up_a_nodes_descriptors() {
    let (scene, list) = (Scene::new(), List::ring(2, 64, 1000));
    let line = format!("--nofile=400 {COMMAND} run --out out --state state --nodes 2 --save-every 0.2");
    let mut command = Command::new("prlimit");
    command.current_dir(scene.path("")).args(line.split(' ')).args(scene.braked(&list, 10).split(' '));
    let mut run = Run::start(&scene, command);
    let node = run.until_saved(10).nodes.remove(0);
    let idle = Vec::from_iter((0..600).map(|_| TcpStream::connect(node.address.as_ref().unwrap()).unwrap()));
    let (mut most, late) = (0, &idle[500]);
    late.set_nonblocking(true).unwrap();
    wait_for("it to be closed", || {
        most = most.max(std::fs::read_dir(format!("/proc/{}/fd", node.pid())).unwrap().count());
        late.peek(&mut [0]).is_ok().then_some(())
    });
    assert!(most < 200, "it held {most} descriptors");
    scene.release();
    assert_eq!(run.wait().right(&list).count("recoveries"), 0);
}
