//! On a cluster, a program's arguments lead to the copies that were shipped for it.

#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/network.rs"]
mod network;
#[allow(dead_code, reason = "the standing cluster's tests use the rest")]
#[path = "standing/stand_in.rs"]
mod stand_in;
mod support;

use std::fs;

use crate::stand_in::StandIn;
use crate::support::{Scene, example};

#[test]
fn a_folder_and_the_files_of_options_are_read_and_written_in_the_copies() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 2");
    fs::create_dir(scene.path("data")).unwrap();
    ["data/day", "rates", "log"].iter().for_each(|file| fs::write(scene.path(file), "1").unwrap());
    let (data, log) = (scene.path("data/").display().to_string(), scene.path("log"));
    let body = format!("test $1 != {data}\ncat ${{1}}day ${{2#*=}}\necho 2 >>${{3#*=}}");
    scene.script("model", &format!("{body}\nexec '{}' sum", example("test_programs").display()));
    let submit = format!("submit --nodes 2 --out out --output log ./model {data} --rates=rates --log=log");
    cluster.ask("ana", &submit).complete();
    assert_eq!(fs::read(log).unwrap(), b"1");
}
