//! A running command, its nodes, and what it leaves.

use std::fs::{self, File};
use std::io::{Read, Seek};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use serde::Deserialize;
use serde_json::Value;

use super::{List, Scene, wait_for};

/// The output of `status --json`. Parsing it checks that the promised fields are there.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub state: String,
    pub tasks_done: u64,
    pub tasks_saved: u64,
    pub missing_tiles: Vec<String>,
    pub recoveries: u64,
    pub short_of_copies: u64,
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub node: usize,
    pub pid: Option<u32>,
    pub machine: Option<String>,
    pub dir: Option<PathBuf>,
    pub address: Option<String>,
    pub backups: Vec<usize>,
    pub share: Option<f64>,
}

impl Node {
    pub fn pid(&self) -> u32 {
        self.pid.expect("the node has a process")
    }

    /// The most memory that the process has had resident.
    pub fn peak_resident_bytes(&self) -> u64 {
        peak_resident_bytes(self.pid())
    }
}

/// The most memory that a process has had resident.
pub fn peak_resident_bytes(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

/// Signals a process that the test has started, directly or through the command.
pub fn signal(pid: u32, signal: i32) {
    // SAFETY: `kill` touches no memory.
    assert_eq!(unsafe { libc::kill(pid as i32, signal) }, 0, "process {pid} is gone");
}

/// Lets these processes run for only a ninth of the time, until `meanwhile` has returned.
pub fn throttled<T>(pids: &[u32], meanwhile: impl FnOnce() -> T) -> T {
    let (going_on, is_over) = mpsc::channel::<()>();
    // SAFETY: `kill` touches no memory. It fails once a process has ended, which is then left alone.
    let reaches = |pid: u32, number| unsafe { libc::kill(pid as i32, number) } == 0;
    let mut pids = pids.to_vec();
    thread::scope(|threads| {
        let _until_the_end = going_on;
        threads.spawn(move || {
            while is_over.recv_timeout(Duration::from_millis(5)) == Err(mpsc::RecvTimeoutError::Timeout) {
                pids.retain(|&pid| reaches(pid, libc::SIGSTOP));
                thread::sleep(Duration::from_millis(40));
                pids.retain(|&pid| reaches(pid, libc::SIGCONT));
            }
        });
        meanwhile()
    })
}

/// A zombie counts as dead: whether anyone reaps an orphan depends on the machine.
/// A dead process's number may soon go to another process's thread, which `/proc` shows too.
pub fn is_alive(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    status.contains(&format!("\nTgid:\t{pid}\n")) && !status.contains("\nState:\tZ") && !status.contains("\nState:\tX")
}

/// A command that is running. Dropping it kills it.
pub struct Run<'a> {
    scene: &'a Scene,
    child: Child,
    output: File,
    state: &'static str,
    tasks_saved: u64,
}

impl<'a> Run<'a> {
    pub fn start(scene: &'a Scene, mut command: Command) -> Self {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = || File::options().append(true).open(&file).unwrap();
        let child = command.stdin(Stdio::null()).stdout(log()).stderr(log()).spawn().unwrap();
        Self { scene, child, output: file.into_file(), state: "state", tasks_saved: 0 }
    }

    /// For a run whose status is in another folder than `state`.
    pub fn with_state_in(mut self, dir: &'static str) -> Self {
        self.state = dir;
        self
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// The run's status, once it has one. Every look also checks that `tasks_saved` never falls.
    pub fn status(&mut self) -> Option<Status> {
        let output = self.scene.command(&format!("status --state {} --json", self.state)).output().unwrap();
        let status: Status = output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())?;
        assert!(status.tasks_saved >= self.tasks_saved, "tasks_saved fell from {}: {status:?}", self.tasks_saved);
        self.tasks_saved = status.tasks_saved;
        Some(status)
    }

    /// Waits for a status that `wanted` accepts. The run must not end first.
    #[track_caller]
    pub fn until(&mut self, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
        wait_for(what, || {
            assert!(self.child.try_wait().unwrap().is_none(), "the run ended before {what}");
            self.status().filter(&wanted)
        })
    }

    /// Waits until at least `tasks` tasks are saved with all their copies, and all nodes are running.
    #[track_caller]
    pub fn until_saved(&mut self, tasks: u64) -> Status {
        self.until("a save", |now| now.state == "running" && now.tasks_saved >= tasks && now.short_of_copies == 0)
    }

    /// Waits until the run has got over its `count`-th loss.
    #[track_caller]
    pub fn until_recovered(&mut self, count: u64) -> Status {
        self.until("a recovery", |now| now.state == "running" && now.recoveries >= count && now.short_of_copies == 0)
    }

    /// Kills nodes at one moment, with their disks gone before anything can restart on them.
    pub fn destroy(&self, nodes: &[&Node]) {
        nodes.iter().for_each(|node| signal(node.pid(), libc::SIGSTOP));
        let bin = tempfile::tempdir_in(self.scene.path("")).unwrap();
        for node in nodes {
            let dir = self.scene.path("").join(node.dir.as_ref().expect("the node has a disk"));
            fs::rename(dir, bin.path().join(node.node.to_string())).unwrap();
        }
        for node in nodes {
            // SAFETY: `kill` touches no memory. It may fail, since the first loss can make the run restart the others.
            unsafe { libc::kill(node.pid() as i32, libc::SIGKILL) };
        }
    }

    pub fn wait(mut self) -> Ended {
        let status = wait_for("the command to end", || self.child.try_wait().unwrap());
        let read = |name| fs::read_to_string(self.scene.path("out").join(name)).ok();
        let parse = |json: &str| serde_json::from_str::<Value>(json).unwrap();
        let ended = Ended {
            code: status.code(),
            output: self.output(),
            report: read("report.json").map_or(Value::Null, |json| parse(&json)),
            tiles: read("tiles.jsonl").map(|lines| lines.lines().map(parse).collect()),
        };
        // The test harness shows this if the test fails.
        println!("{status}\n{}", ended.output);
        ended
    }

    pub fn output(&mut self) -> String {
        let mut bytes = Vec::new();
        self.output.rewind().and_then(|()| self.output.read_to_end(&mut bytes)).unwrap();
        String::from_utf8_lossy(&bytes).into_owned()
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            println!("{}", self.output());
        }
    }
}

/// How a command ended, and what was in `out` then.
pub struct Ended {
    /// `None` after a signal.
    pub code: Option<i32>,
    /// Its standard output and error.
    pub output: String,
    pub report: Value,
    pub tiles: Option<Vec<Value>>,
}

impl Ended {
    /// A counter of the report.
    #[track_caller]
    pub fn count(&self, key: &str) -> u64 {
        self.report[key].as_u64().unwrap_or_else(|| panic!("the report has no count {key}: {}", self.report))
    }

    /// The tiles without their owners, which are the same on any number of nodes.
    pub fn values(&self) -> Vec<[&Value; 4]> {
        self.tiles.iter().flatten().map(|line| ["tile", "version", "stamp", "xxh3"].map(|key| &line[key])).collect()
    }

    /// Checks the exit code, and that the output has all of `words`.
    #[track_caller]
    pub fn says(self, code: i32, words: &[&str]) -> Self {
        assert_eq!(self.code, Some(code));
        for word in words {
            assert!(self.output.contains(word), "the output lacks {word:?}");
        }
        self
    }

    #[track_caller]
    pub fn complete(self) -> Self {
        assert_eq!((self.code, self.report["status"].as_str()), (Some(0), Some("complete")));
        assert!(self.tiles.is_some());
        self
    }

    /// Checks that the run failed and left no result, and that its output and its report both have all of `words`.
    #[track_caller]
    pub fn failed(self, code: i32, words: &[&str]) -> Self {
        assert_eq!((self.report["status"].as_str(), &self.tiles), (Some("failed"), &None));
        let error = self.report["error"].as_str().expect("a failed run's report has an error");
        assert!(words.iter().all(|word| error.contains(word)), "the report's error lacks some of {words:?}: {error}");
        self.says(code, words)
    }

    /// Checks that the command was refused with all of `words`, in a scene that has no report.
    #[track_caller]
    pub fn refused(self, words: &[&str]) -> Self {
        assert_eq!((&self.report, &self.tiles), (&Value::Null, &None));
        self.says(2, words)
    }

    /// Checks every tile against the list's oracle.
    #[track_caller]
    pub fn right(self, list: &List) -> Self {
        let ended = self.complete();
        let (found, right) = (ended.tiles.as_ref().unwrap(), list.results(ended.count("nodes")));
        assert_eq!((found.len(), ended.count("tasks")), (right.len(), list.tasks()));
        found.iter().zip(&right).for_each(|(found, right)| assert_eq!(found, right));
        ended
    }

    /// Like [`Ended::right`], for a run whose tiles may have been dealt out anew.
    #[track_caller]
    pub fn right_on_any_nodes(self, list: &List) -> Self {
        let (ended, right) = (self.complete(), list.results(1));
        let right = Vec::from_iter(right.iter().map(|line| ["tile", "version", "stamp", "xxh3"].map(|key| &line[key])));
        assert_eq!(ended.values(), right);
        ended
    }

    /// Also checks that nothing was restarted, no task ran twice, and no version was sent twice or in vain.
    #[track_caller]
    pub fn exact(self, list: &List) -> Self {
        let ended = self.right(list);
        assert_eq!((ended.count("recoveries"), ended.count("tasks_executed")), (0, list.tasks()));
        assert_eq!((ended.count("transfers"), ended.count("transfer_bytes")), list.traffic(ended.count("nodes")));
        ended
    }
}
