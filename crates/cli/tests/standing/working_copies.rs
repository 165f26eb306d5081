//! A machine's copy of a run's executable, and of the files and folders that its arguments name.

use std::fs;
use std::path::{Path, PathBuf};

use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{Ended, List, Scene, signal};

/// Runs a script with `prelude` and `--rain=rain data`. Once it has saved, `harm` is done to one machine's copy of `name`.
fn run(prelude: &str, name: &str, harm: impl FnOnce(&Path)) -> (Ended, List) {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 100));
    let cluster = StandIn::up_within(&scene, &[], "--machines 2 --cores 1");
    scene.model("model", &list, 20, prelude);
    fs::write(scene.path("rain"), "12 mm").unwrap();
    ["data/empty", "logs"].iter().for_each(|folder| fs::create_dir_all(scene.path(folder)).unwrap());
    ["data/soil", "logs/old"].iter().for_each(|file| fs::write(scene.path(file), "clay").unwrap());
    cluster
        .json("ana", "submit --nodes 2 --save-every 0.2 --output logs --output data/log ./model --rain=rain data logs");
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
    let (ended, list) = run("", "model", remove);
    let ended = ended.right(&list).says(0, &["model is gone from its machine"]);
    assert!(!ended.output.contains("no save is made"));
}

#[test]
fn an_options_file_that_goes_before_it_is_opened_is_laid_out_again() {
    let (ended, list) = run("", "rain", remove);
    ended.right(&list).says(0, &["rain is gone from its machine"]);
}

#[test]
fn an_options_file_that_is_cut_short_is_damaged() {
    let (ended, _) = run("cat rain", "rain", |rain| {
        let file = fs::File::options().write(true).open(rain).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.set_len(1).and_then(|()| file.set_modified(modified)).unwrap();
    });
    ended.says(1, &["rain changed"]);
}

#[test]
fn a_program_that_rewrites_an_input_or_adds_to_one_fails() {
    for (prelude, said) in
        [("echo new >next.$$; mv -f next.$$ rain", "rain changed"), ("touch data/new", "data/new appeared")]
    {
        run(prelude, "rain", |_| ()).0.says(1, &[said, "--output"]);
    }
}

#[test]
fn a_folder_is_shipped_whole_and_outputs_have_their_places() {
    let prelude = "cat data/soil; test -d data/empty; test ! -e logs/old; echo a >>logs/new; echo b >>data/log";
    let (ended, list) = run(prelude, "rain", |_| ());
    ended.right(&list);
}
