//! Nothing that was computed from a changed input outlives its process.

mod support;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use support::{Ended, List, Scene, example};

const STEPS: u64 = 8;
const MODEL: &str = "./model rain.txt";

/// A scene in which step 4 overwrites the input, and the run then stands still until it is noticed.
fn spoiling(signs: &[&str]) -> Scene {
    let scene = Scene::new();
    scene.script("model", &format!("exec '{}' {STEPS} $1 signs", example("rain_total").display()));
    fs::write(scene.path("rain.txt"), "1").unwrap();
    for sign in ["spoil-4", "brake-4"].iter().chain(signs) {
        fs::create_dir_all(scene.path("signs").join(sign)).unwrap();
    }
    scene
}

fn number(scene: &Scene, file: &str) -> u64 {
    u64::from_le_bytes(fs::read(scene.path(file)).unwrap().try_into().unwrap())
}

/// Does as the error advises.
fn put_back_and_repeat(scene: &Scene, options: &str) -> Ended {
    fs::write(scene.path("rain.txt"), "1").unwrap();
    ["signs/spoil-4", "signs/brake-4"].iter().for_each(|sign| fs::remove_dir(scene.path(sign)).unwrap());
    let ended = scene.run(&format!("--resume {options}"), MODEL).complete();
    assert_eq!(number(scene, "out/sum.bin"), (1..=STEPS).sum::<u64>());
    ended
}

#[test]
fn a_resume_adopts_no_save_that_was_made_after_an_input_changed() {
    for options in ["--nodes 1 --save-every 0.5 --audit 0", "--nodes 2 --save-every 0.5 --audit 0"] {
        let scene = spoiling(&["brake-3"]);
        let mut run = scene.start(options, MODEL);
        run.until_saved(6);
        fs::remove_dir(scene.path("signs/brake-3")).unwrap();
        run.wait().failed(1, &["rain.txt changed"]);
        assert!(put_back_and_repeat(&scene, &format!("--state state {options}")).count("tasks_executed") < 2 * STEPS);
    }
}

#[test]
fn no_early_export_of_a_changed_input_is_kept() {
    let (scene, options) = (spoiling(&["early"]), "--nodes 2 --save-every 3 --audit 0");
    scene.run(options, MODEL).failed(1, &["rain.txt changed"]);
    assert!(!scene.path("out/ledgerline-partial/total-4.bin").exists());
    put_back_and_repeat(&scene, options);
    assert_eq!(number(&scene, "out/total-4.bin"), 4);
}

#[test]
fn an_input_that_is_swapped_and_swapped_back_fails_the_run() {
    let swaps = [
        ("dry/rain.txt", "mv dry/rain.txt aside; mv aside dry/rain.txt"),
        ("newest", "ln -sf wet/rain.txt newest; ln -sf now/rain.txt newest"),
        ("newest", "ln -sfn wet now; ln -sfn dry now"),
        ("dry/rain.txt", "mv dry aside; mv wet dry; mv dry wet; mv aside dry"),
        ("newest", "mv dry aside; mv aside dry; touch dry/notes"),
    ];
    for options in ["--sequential", "--nodes 1"] {
        for (input, swap) in swaps {
            let scene = linked_rain();
            scene.script("model", &format!("{swap}\nexec ./program sum"));
            scene.run(options, &format!("./model {input}")).failed(1, &[&format!("{input} changed")]);
        }
    }
}

#[test]
fn new_files_beside_an_input_and_its_links_fail_no_run() {
    for options in ["--sequential", "--nodes 1"] {
        let scene = linked_rain();
        scene.script(
            "model",
            "touch dry/notes notes; chmod g+w dry; touch -d 2020-01-01 dry; mv wet aside\nexec ./program sum",
        );
        scene.run(options, "./model newest").complete();
    }
}

/// `newest` is a link to `now/rain.txt`, and `now` one to `dry`.
fn linked_rain() -> Scene {
    let scene = Scene::new();
    for folder in ["dry", "wet"] {
        fs::create_dir(scene.path(folder))
            .and_then(|()| fs::write(scene.path(folder).join("rain.txt"), folder))
            .unwrap();
    }
    symlink("dry", scene.path("now")).and_then(|()| symlink("now/rain.txt", scene.path("newest"))).unwrap();
    scene
}

#[test]
fn a_write_through_an_old_mapping_fails_the_run() {
    let (scene, input) = (Scene::new(), tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    input.as_file().set_len(1).unwrap();
    // SAFETY: nothing else changes the file.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(input.as_file()) }.unwrap();
    mapping[0] = 1;
    let options = format!("--nodes 2 --input {}", input.path().display());
    let mut run = scene.start(&options, &scene.braked(&List::ring(2, 64, 40), 4));
    run.until("a task", |now| now.tasks_done > 0);
    mapping[0] = 2;
    std::hint::black_box(&mapping[0]);
    scene.release();
    run.wait().failed(1, &["changed while the run was using it"]);
}

fn mapped(file: &Path) -> memmap2::MmapMut {
    // SAFETY: nothing else changes the file.
    unsafe { memmap2::MmapMut::map_mut(&fs::File::options().read(true).write(true).open(file).unwrap()) }.unwrap()
}

/// A tmpfs moves no time for such a write.
#[test]
fn an_input_in_memory_can_not_be_changed_and_changed_back_through_a_mapping() {
    for (options, is_in_a_folder) in
        [("--sequential --audit 0", false), ("--nodes 2 --save-every never --audit 0", true)]
    {
        let (scene, folder) = (Scene::new(), tempfile::tempdir_in("/dev/shm").unwrap());
        let input = folder.path().join("rain");
        fs::write(&input, "1").unwrap();
        scene.script("model", &format!("exec '{}' {STEPS} {} signs", example("rain_total").display(), input.display()));
        let what = format!("./model {}", if is_in_a_folder { folder.path() } else { &input }.display());
        let mut mapping = Some(mapped(&input));
        scene.run(options, &what).says(2, &["rain: it is in memory", "open for writing"]);
        drop(mapping.take());

        (1..=2).for_each(|step| fs::create_dir_all(scene.path(&format!("signs/brake-{step}"))).unwrap());
        let run = scene.start(options, &what);
        for (step, byte) in [(1, b'2'), (2, b'1')] {
            support::wait_for("the step", || scene.path(&format!("signs/reached-{step}")).exists().then_some(()));
            let mut mapping = mapped(&input);
            // After a read, a write moves no time.
            assert_ne!(std::hint::black_box(mapping[0]), byte);
            mapping[0] = byte;
            drop(mapping);
            fs::remove_dir(scene.path(&format!("signs/brake-{step}"))).unwrap();
        }
        run.wait().failed(1, &["rain was opened for writing while the run was using it"]);
        scene.run(&format!("--fresh {options}"), &what).complete();
    }
}
