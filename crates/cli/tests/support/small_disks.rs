//! Small file systems in a mount namespace of their own. None of it touches the host's mounts or fills its disk.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use super::{COMMAND, Ended, Run, Scene, wait_for};

/// They last as long as some process is in the namespace.
pub struct SmallDisks<'a> {
    scene: &'a Scene,
    holder: Run<'a>,
}

impl<'a> SmallDisks<'a> {
    /// Mounts one of `bytes` on each of these folders of the scene.
    pub fn new(scene: &'a Scene, folders: &[&str], bytes: u64) -> Self {
        let mount = |folder| format!("mkdir -p {folder} && mount -t tmpfs -o size={bytes},mode=755 small {folder} && ");
        let mounting = |then: &str| {
            let mut command = Command::new("unshare");
            let script = String::from_iter(folders.iter().map(mount)) + then;
            command.args(["--map-root-user", "--mount", "sh", "-c", &script]).current_dir(scene.path(""));
            command
        };
        let trial = mounting("command -v nsenter").output();
        assert!(trial.is_ok_and(|it| it.status.success()), "this user may not mount in a namespace");
        let holder = Run::start(scene, mounting("exec sleep 1000"));
        let is_sleep =
            || fs::read_to_string(format!("/proc/{}/comm", holder.pid())).is_ok_and(|name| name == "sleep\n");
        wait_for("the mounts", || is_sleep().then_some(()));
        Self { scene, holder }
    }

    /// The words before a command that is to see them.
    pub fn enter(&self) -> Vec<String> {
        let words = format!("nsenter --target {} --user --preserve-credentials --mount --wd", self.holder.pid());
        words.split(' ').map(String::from).collect()
    }

    /// The way from outside to a file of the scene, as those commands see it.
    pub fn path(&self, name: &str) -> PathBuf {
        format!("/proc/{}/cwd/{name}", self.holder.pid()).into()
    }

    /// Runs a subcommand among them, to its end.
    pub fn ledgerline(&self, line: &str) -> Ended {
        let words = self.enter();
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).arg(COMMAND).args(line.split(' '));
        Run::start(self.scene, command).wait()
    }
}
