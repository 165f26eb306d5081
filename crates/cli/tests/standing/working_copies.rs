//! A machine's copy of a run's executable, and of a file that is named as `--name=FILE`, which may be an output.

use std::fs;
use std::path::{Path, PathBuf};

use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{Ended, List, Scene, signal};

/// Runs a script with `prelude` and `--rain=rain`. Once it has saved, `harm` is done to one machine's copy of `name`.
fn run(enter: &[&str], prelude: &str, name: &str, harm: impl FnOnce(&Path)) -> (Ended, List) {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 100));
    let enter = Vec::from_iter(enter.iter().copied().map(String::from));
    let cluster = StandIn::up_within(&scene, &enter, "--machines 2 --cores 1");
    scene.model("model", &list, 20, prelude);
    fs::write(scene.path("rain"), "12 mm").unwrap();
    cluster.json("ana", "submit --nodes 2 --save-every 0.2 ./model --rain=rain");
    until(&cluster, 1, |now| now.tasks_saved >= 20 || now.state == "failed");
    let mirror =
        PathBuf::from(format!("{}/runs/1/files{}", cluster.machines[1].dir.display(), scene.path("").display()));
    // Nothing may look while it is half done.
    signal(cluster.machines[1].pid, libc::SIGSTOP);
    harm(&mirror.join(name));
    signal(cluster.machines[1].pid, libc::SIGCONT);
    fs::remove_dir(scene.path("model.d/brake")).unwrap();
    (cluster.ask("ana", "wait 1 --out out"), list)
}

fn remove(path: &Path) {
    fs::remove_file(path).unwrap();
}

#[test]
fn an_executable_that_goes_is_laid_out_again() {
    let (ended, list) = run(&[], "", "model", remove);
    let ended = ended.right(&list).says(0, &["model is gone from its machine"]);
    assert!(!ended.output.contains("no save is made"));
}

#[test]
fn an_options_file_that_was_read_and_goes_is_laid_out_again() {
    let (ended, list) = run(&[], "cat rain", "rain", remove);
    ended.right(&list).says(0, &["rain is gone from its machine"]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_options_file_that_goes_before_it_is_opened_is_laid_out_again() {
    let (ended, list) = run(&[], "", "rain", remove);
    assert!(ended.right(&list).output.contains("rain is gone"), "known issue: it passes for the program's own doing");
}

#[test]
fn an_options_file_that_is_cut_short_is_damaged() {
    let (ended, _) = run(&[], "cat rain", "rain", |rain| {
        let file = fs::File::options().write(true).open(rain).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.set_len(1).and_then(|()| file.set_modified(modified)).unwrap();
    });
    ended.says(1, &["rain has changed or been damaged on the disk of m1"]);
}

#[test]
fn a_program_may_write_replace_or_remove_an_options_file() {
    for prelude in ["rm -f rain", "echo new > rain; rm rain", "echo new > next; mv next rain", "cat rain; echo >> rain"]
    {
        let (ended, list) = run(&[], prelude, "rain", |_| ());
        assert!(!ended.right(&list).output.contains("is gone"), "{prelude}");
    }
}

#[test]
#[ignore = "needs user namespaces"]
fn a_program_may_write_an_options_file_under_an_agent_that_is_not_root() {
    let (ended, list) = run(&["unshare", "--map-user=1000", "--map-group=1000"], "echo new > rain", "rain", |_| ());
    ended.right(&list);
}
