//! The command line and environment of a run's program.

use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

/// What the environment must settle, or nodes would walk different lists or round differently. Python's output is
/// also unbuffered, since a node never gets to flush it, and a script ends with its flow however it is run.
const SETTLED: [(&str, &str); 9] = [
    ("LEDGERLINE_LAUNCHED", "1"),
    ("PYTHONHASHSEED", "0"),
    ("PYTHONUNBUFFERED", "1"),
    ("OMP_NUM_THREADS", "1"),
    ("OPENBLAS_NUM_THREADS", "1"),
    ("MKL_NUM_THREADS", "1"),
    ("BLIS_NUM_THREADS", "1"),
    ("NUMEXPR_NUM_THREADS", "1"),
    ("NUMBA_NUM_THREADS", "1"),
];

/// The variables that every process of a run gets. A number that the user has set is kept, and given to all.
pub fn settled_environment() -> Vec<(String, String)> {
    let chosen = |name| env::var(name).ok().filter(|value| value.parse::<u32>().is_ok());
    SETTLED.iter().map(|&(name, value)| (name.into(), chosen(name).unwrap_or(value.into()))).collect()
}

/// A command that runs `program`, an executable or a `.py` script, in the [`settled_environment`].
pub fn command(program: &Path) -> Command {
    command_under(None, program)
}

/// Like [`command`], but a script runs under the `chosen` Python, if there is one.
pub fn command_under(chosen: Option<&Path>, program: &Path) -> Command {
    let is_python = is_python(program);
    let mut command = Command::new(if is_python { chosen.map_or_else(python, Path::to_owned) } else { program.into() });
    command.args(is_python.then_some(program)).envs(settled_environment());
    command
}

/// Whether `program` is a Python script.
pub fn is_python(program: &Path) -> bool {
    program.extension().is_some_and(|extension| extension == "py")
}

/// The Python that `LEDGERLINE_PYTHON` names, or the one into which this command was installed, which has the matching
/// module, or else the one on the `PATH`.
pub fn python() -> PathBuf {
    static INSTALLER: OnceLock<Option<PathBuf>> = OnceLock::new();
    // pip puts this script beside the command and points it at its own Python, in an environment or not.
    let ask = || {
        let answer = Command::new(env::current_exe().ok()?.with_file_name("ledgerline-python")).output().ok()?;
        answer.status.success().then(|| OsStr::from_bytes(answer.stdout.trim_ascii_end()).into())
    };
    let named = env::var_os("LEDGERLINE_PYTHON").map(PathBuf::from);
    named.or_else(|| INSTALLER.get_or_init(ask).clone()).unwrap_or("python3".into())
}

/// How to start a run's program on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exec {
    /// The executable.
    pub program: OsString,
    /// Its arguments.
    pub args: Vec<OsString>,
    /// Additions to its environment.
    pub env: Vec<(OsString, OsString)>,
    /// The variables of this process that it does not get.
    pub unset: Vec<OsString>,
    /// Its working folder, if not this process's.
    pub folder: Option<OsString>,
    /// The folders that it must leave as they are. It does not start if that can't be had.
    pub overlays: Option<crate::Overlays>,
}

impl Exec {
    /// What `command` would start.
    pub fn of(command: &Command) -> Self {
        let own = command.get_envs().filter_map(|(name, value)| Some((name.into(), value?.into())));
        Self {
            program: command.get_program().into(),
            args: command.get_args().map(Into::into).collect(),
            env: own.collect(),
            unset: command.get_envs().filter(|(_, value)| value.is_none()).map(|(name, _)| name.into()).collect(),
            folder: command.get_current_dir().map(Into::into),
            overlays: None,
        }
    }

    /// Whether its executable is a Python.
    pub fn is_interpreter(&self) -> bool {
        Path::new(&self.program).file_name().is_some_and(|name| name.as_bytes().starts_with(b"python"))
    }

    /// A command that starts it.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.args(&self.args).envs(self.env.iter().cloned());
        for name in &self.unset {
            command.env_remove(name);
        }
        if let Some(folder) = &self.folder {
            command.current_dir(folder);
        }
        command
    }
}
