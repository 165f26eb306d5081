//! A test's own folder, in which it runs the command.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use super::{Ended, List, Run};

pub const COMMAND: &str = env!("CARGO_BIN_EXE_ledgerline");

/// The executable of one of this crate's examples. A test command that names its targets, even with `--examples`,
/// neither builds it nor brings it up to date.
pub fn example(name: &str) -> PathBuf {
    let program = Path::new(COMMAND).with_file_name("examples").join(name);
    assert!(program.exists(), "{name} is not built: run `cargo build -p ledgerline-cli --examples` first");
    program
}

/// A folder in which commands run. A run's results are in `out`, and its state in `state`.
///
/// Command lines are given as one string and split at spaces, so paths in them are relative to the folder.
pub struct Scene {
    dir: TempDir,
}

impl Scene {
    /// A new folder, in which `./program` is `examples/test_programs.rs`.
    pub fn new() -> Self {
        let scene = Self { dir: tempfile::tempdir().unwrap() };
        std::os::unix::fs::symlink(example("test_programs"), scene.path("program")).unwrap();
        scene
    }

    /// With the files that an earlier release left, from its folder in `fixtures`.
    pub fn with_files_of(release: &str) -> Self {
        let scene = Self::new();
        let fixtures = format!("{}/tests/fixtures/{release}/.", env!("CARGO_MANIFEST_DIR"));
        assert!(Command::new("cp").args(["-r", &fixtures]).arg(scene.path("")).status().unwrap().success());
        scene
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// The names in a folder, sorted, without the hidden ones.
    pub fn names(&self, dir: &str) -> Vec<String> {
        let names = fs::read_dir(self.path(dir)).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        let mut names = Vec::from_iter(names.filter(|name| !name.starts_with('.')));
        names.sort();
        names
    }

    /// Every file below a folder with its bytes, and every folder there with none.
    pub fn files(&self, dir: &str) -> BTreeMap<String, Vec<u8>> {
        let dir = self.path(dir);
        let paths = walkdir::WalkDir::new(&dir).min_depth(1).into_iter().map(|entry| entry.unwrap().into_path());
        let name = |path: &Path| path.strip_prefix(&dir).unwrap().display().to_string();
        paths.map(|path| (name(&path), fs::read(path).unwrap_or_default())).collect()
    }

    /// Checks that two folders of results are the same, but for the time that it took to write them.
    #[track_caller]
    pub fn assert_same_results(&self, one: &str, other: &str) {
        let [one, other] = [one, other].map(|dir| {
            let mut files = self.files(dir);
            let mut report: serde_json::Value = serde_json::from_slice(&files.remove("report.json").unwrap()).unwrap();
            report["total_seconds"].take();
            (files, report)
        });
        assert_eq!(one.1, other.1);
        assert!(one.0 == other.0, "the files differ");
    }

    /// Writes an executable shell script.
    pub fn script(&self, name: &str, body: &str) {
        fs::write(self.path(name), format!("#!/bin/sh\nset -e\n{body}\n")).unwrap();
        fs::set_permissions(self.path(name), fs::Permissions::from_mode(0o755)).unwrap();
    }

    /// Writes a list, and returns the words that run it.
    pub fn tasks(&self, list: &List) -> &'static str {
        fs::write(self.path("list.jsonl"), list.text()).unwrap();
        "tasks list.jsonl"
    }

    /// Like [`Scene::tasks`], but each task after the first `free` takes up to half a second until
    /// [`Scene::release`]. The run all but stands still there, and still saves.
    pub fn braked(&self, list: &List, free: u64) -> String {
        self.tasks(list);
        ledgerline_tasks::compile(&self.path("list.jsonl"), &self.path("list.compiled")).unwrap();
        fs::create_dir(self.path("brake")).unwrap();
        format!("./program braked list.compiled {free}")
    }

    /// Writes a small script that runs `prelude` and then a braked list, whose brake is `NAME.d/brake`.
    pub fn model(&self, name: &str, list: &List, free: u64, prelude: &str) {
        let dir = self.path(&format!("{name}.d"));
        fs::create_dir_all(dir.join("brake")).and_then(|()| fs::write(dir.join("list"), list.text())).unwrap();
        ledgerline_tasks::compile(&dir.join("list"), &dir.join("compiled")).unwrap();
        self.script(name, &format!("{prelude}\ncd '{}'\nexec ../program braked compiled {free}", dir.display()));
    }

    pub fn release(&self) {
        fs::remove_dir(self.path("brake")).unwrap();
    }

    /// `ledgerline` with these arguments.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(COMMAND);
        command.current_dir(self.dir.path()).args(self.with_brakes(line).split_whitespace());
        command
    }

    /// A test steers its program by files that come and go. A resume counts that as a change, unless they are outputs.
    pub fn with_brakes(&self, line: &str) -> String {
        // A script has its brake in the folder that it changes to.
        let scripts = line.split(' ').filter_map(|word| fs::read_to_string(self.path(word.strip_prefix("./")?)).ok());
        let of_scripts =
            scripts.filter_map(|text| Some(format!("{}/brake", text.split_once("cd '")?.1.split_once('\'')?.0)));
        let brakes =
            ["brake", "broken", "gate", "model.d/brake", "signs"].map(String::from).into_iter().chain(of_scripts);
        let brakes = Vec::from_iter(brakes.map(|it| format!("--output {}", self.path(&it).display()))).join(" ");
        let is_built_in = line.split(' ').any(|word| word == "tasks" || word == "flood");
        match line.split_once(' ') {
            Some((verb @ "run", rest)) if rest.contains("--resume") => format!("{verb} {brakes} {rest}"),
            Some((verb @ "submit", rest)) if !is_built_in => format!("{verb} {brakes} {rest}"),
            _ => line.into(),
        }
    }

    /// Runs any subcommand to its end.
    pub fn ledgerline(&self, line: &str) -> Ended {
        Run::start(self, self.command(line)).wait()
    }

    /// Starts `ledgerline run` with a state folder, so that it can be watched. It goes on from any saves there, unless
    /// `options` has `--fresh`.
    pub fn start(&self, options: &str, what: &str) -> Run<'_> {
        let resume = if options.contains("--fresh") || options.contains("--resume") { "" } else { "--resume" };
        Run::start(self, self.command(&format!("run --out out --state state {resume} {options} {what}")))
    }

    /// Runs `ledgerline run` to its end.
    pub fn run(&self, options: &str, what: &str) -> Ended {
        self.ledgerline(&format!("run --out out {options} {what}"))
    }
}

/// Runs a list without faults, and checks its results and its exact traffic.
impl List {
    #[track_caller]
    pub fn run_exactly(&self, options: &str) -> Ended {
        let scene = Scene::new();
        scene.run(options, scene.tasks(self)).exact(self)
    }
}
