//! A machine's Python environments: one folder for each hash of the requirements and of the Python under them.
//!
//! Whoever uses or builds one has a shared lock on its folder, and only an exclusive lock lets it be deleted. The
//! folder's time says when it was last in use. [`builder.py`](BUILDER) fills it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use ledgerline_api::hash_value;
use ledgerline_files::{about, create_private, if_present, remove_tree, sync};
use ledgerline_host::disk::blocking;
use ledgerline_host::{Exec, Machine, Supervised, Unready};

use super::Requirements;

const BUILDER: &str = include_str!("builder.py");
/// The builder makes this file last, once all else is on the disk. It lists their hashes.
const READY: &str = "ready";
/// What that file is renamed to once another differs. Runs may still use the folder, so the next build gets another.
const DAMAGED: &str = "damaged";

/// The folder that has them.
#[derive(Clone)]
pub struct Environments(pub PathBuf);

/// An environment that is not deleted while this exists.
#[derive(Debug)]
pub struct Environment {
    dir: PathBuf,
    lock: File,
}

impl Environment {
    /// Its interpreter.
    pub fn python(&self) -> PathBuf {
        self.dir.join("venv/bin/python")
    }

    fn hold(dir: PathBuf) -> io::Result<Self> {
        loop {
            create_private(&dir)?;
            let Some(lock) = if_present(File::open(&dir))? else { continue };
            lock.lock_shared()?;
            // It may have been deleted before the lock was had.
            if if_present(dir.metadata())?.map(|now| now.ino()) == Some(lock.metadata()?.ino()) {
                return Ok(Self { dir, lock });
            }
        }
    }
}

impl Drop for Environment {
    fn drop(&mut self) {
        let _ = self.lock.set_modified(SystemTime::now());
    }
}

impl Environments {
    /// The environment with these packages on the Python `base`, which is built unless it is there. Dropping the future
    /// kills the build. `name` is the machine's, for the errors and for the news that `tell` gets.
    pub async fn get(
        &self,
        requirements: Requirements,
        base: &Path,
        (machine, name): (&Machine, &str),
        tell: impl Fn(String),
    ) -> Result<Environment, Unready> {
        let subject = format!("the Python environment of {}", requirements.path.display());
        let failure = |why: &str| format!("{name} can't build {subject}: {}", why.trim());
        let unready = |error: io::Error| Unready::Run(failure(&error.to_string()));
        let release = &requirements.release.clone();
        let about_base = ask(base, release, None, machine).await.map_err(unready)?;
        let (contents, requirements) = blocking(move || requirements.hash().map(|hash| (hash, requirements))).await?;
        let hash = blake3::Hash::from(hash_value(&(contents, requirements.sources(), about_base, BUILDER)));
        let environment = loop {
            let all = self.clone();
            let environment = blocking(move || all.hold(hash)).await?;
            let (all, ready) = (self.clone(), environment.dir.join(READY));
            if !ready.exists() {
                break environment;
            } else if ask(base, release, Some(&ready), machine).await.map_err(unready)?.ends_with(b"True\n") {
                return Ok(environment);
            }
            tell(format!("on {name}, a file in {subject} has changed"));
            if_present(fs::rename(&ready, environment.dir.join(DAMAGED)))?;
            drop(environment);
            blocking(move || all.expire(Duration::MAX)).await;
        };
        let dir = environment.dir.clone();
        let order = blocking(move || write_order(&dir, requirements, contents).map_err(about(&dir))).await?;
        let order = order.ok_or_else(|| Unready::Run(failure("a package's file has just changed. Try again")))?;

        tell(format!("{name} is building {subject}"));
        let (began, exec) = (Instant::now(), Exec::of(builder(base, release).arg(order.path())));
        let status = Supervised::start(machine, exec).await?.wait().await?;
        if status.success() {
            tell(format!("{name} has built the Python environment, in {:.0} s", began.elapsed().as_secs_f64()));
            return Ok(environment);
        }
        let why = fs::read_to_string(order.path().join("error")).unwrap_or(format!("its builder ended with {status}"));
        // A build that was killed may work at the next try.
        Err(if status.code().is_some() { Unready::Run } else { Unready::Machine }(failure(&why)))
    }

    fn hold(&self, hash: blake3::Hash) -> io::Result<Environment> {
        let mut dirs = (0..u64::MAX).map(|number| self.0.join(format!("{}-{number}", &hash.to_hex()[..32])));
        let dir = dirs.find(|dir| !dir.join(DAMAGED).exists()).expect("some number is free");
        Environment::hold(dir).map_err(about(&self.0))
    }

    /// Deletes those that have not been in use for `keep`, and what failed or killed builds have left. It blocks.
    pub fn expire(&self, keep: Duration) {
        let expire = |dir: &Path| {
            let lock = File::open(dir)?;
            if lock.try_lock().is_err() {
                // Its user may be killed, and then can't set the time.
                return lock.set_modified(SystemTime::now());
            }
            if dir.join(READY).exists() {
                if lock.metadata()?.modified()?.elapsed().unwrap_or_default() < keep {
                    return Ok(());
                }
                fs::remove_file(dir.join(READY)).and_then(|()| sync(dir))?;
            }
            remove_tree(dir)
        };
        // What can't be deleted now is tried again.
        fs::read_dir(&self.0).into_iter().flatten().flatten().for_each(|entry| drop(expire(&entry.path())));
    }
}

fn builder(base: &Path, release: &str) -> Command {
    let mut command = Command::new(base);
    // This path works even after an upgrade has replaced the file.
    command.args(["-P", "-c", BUILDER, release, &format!("/proc/{}/exe", std::process::id())]);
    command
}

/// All that an environment takes from the Python under it, or else whether the one that is `ready` is sound.
async fn ask(base: &Path, release: &str, ready: Option<&Path>, machine: &Machine) -> io::Result<Vec<u8>> {
    let mut command = tokio::process::Command::from(builder(base, release));
    command.args(ready).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let said = machine.spawn(command).await.map_err(about(base))?.wait_with_output().await?;
    let why = || format!("it is no working Python of 3.11 or later: {}", String::from_utf8_lossy(&said.stderr));
    if said.status.success() { Ok(said.stdout) } else { Err(about(base)(io::Error::other(why()))) }
}

/// A folder for one build, with its lines in `lines.json` and copies of its archives, if those still have this `hash`.
fn write_order(dir: &Path, mut requirements: Requirements, hash: [u8; 32]) -> io::Result<Option<tempfile::TempDir>> {
    let order = tempfile::tempdir_in(dir)?;
    fs::write(order.path().join("lines.json"), serde_json::to_vec(&requirements.lines)?)?;
    for (name, file) in &mut requirements.archives {
        let copy = order.path().join(name);
        copy.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::copy(std::mem::replace(file, copy.clone()), copy)?;
    }
    Ok((requirements.hash()? == hash).then_some(order))
}
