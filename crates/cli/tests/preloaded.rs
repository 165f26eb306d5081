//! The library that `run` preloads changes nothing that a program does.

mod support;

use std::fs;
use std::process::Command;

use support::Scene;

/// Builds `./tool` from the C `files`, and runs it on nodes.
fn runs_on_nodes(files: &[(&str, &str)], build: &str) {
    let scene = Scene::new();
    files.iter().for_each(|(name, source)| fs::write(scene.path(name), source).unwrap());
    assert!(Command::new("sh").args(["-c", build]).current_dir(scene.path("")).status().unwrap().success());
    scene.script("model", "./tool 2>&1 || exit 1\nexec ./program sum");
    scene.run("--nodes 2", "./model").complete();
}

fn prints_nothing_on_nodes(command: &str) {
    let scene = Scene::new();
    scene.script("model", &format!("said=$({command} 2>&1)\ntest -z \"$said\"\nexec ./program sum"));
    scene.run("--nodes 2", "./model").complete();
}

#[test]
#[ignore = "needs user namespaces"]
fn it_disturbs_no_child_in_a_namespace() {
    prints_nothing_on_nodes("unshare -Ur true");
}

#[test]
#[ignore = "needs root"]
fn it_disturbs_no_child_under_another_account() {
    prints_nothing_on_nodes("setpriv --reuid 65534 --regid 65534 --clear-groups /bin/true");
}

#[test]
fn it_disturbs_no_namesake() {
    let link = "double link(double a, int b) { return a * b; }";
    let main = "double link(double, int); int main() { return link(1.5, 22) != 33; }";
    let build = "cc -shared -fPIC link.c -o liblink.so && cc main.c -o tool -L. -llink -Wl,-rpath,$PWD";
    runs_on_nodes(&[("link.c", link), ("main.c", main)], build);
}

#[test]
fn it_disturbs_no_tool_with_sanitizer_options_of_its_own() {
    let main = "const char *__asan_default_options() { return \"detect_leaks=0\"; } int main() { return 0; }";
    runs_on_nodes(&[("main.c", main)], "gcc -fsanitize=address main.c -o tool");
}

#[test]
fn its_name_lasts_and_disturbs_nobody_though_the_state_has_a_space_and_there_is_no_home() {
    let scene = Scene::new();
    let silent = "test -z \"$(LD_LIBRARY_PATH=/lib /bin/true 2>&1)\"";
    scene.script(
        "model",
        &format!("grep -q preload /proc/$$/maps\n{silent}\necho $LD_PRELOAD >>names\nexec ./program sum"),
    );
    for _ in 0..2 {
        let mut command = scene.command("run --nodes 2 --out");
        command.args(["my results", "./model"]).env("HOME", scene.path("absent"));
        assert!(command.output().unwrap().status.success());
    }
    let names = fs::read_to_string(scene.path("names")).unwrap();
    assert_eq!(std::collections::BTreeSet::from_iter(names.lines()).len(), 1, "{names}");
}
