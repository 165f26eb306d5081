//! What to run: `tasks FILE`, `flood SCENARIO` or a user's own program, checked and made into one command line.

use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use ledgerline_cluster::host::{self, is_python};
use ledgerline_flood::Model;
use ledgerline_flood::io::Scenario;

use crate::exit::{self, bad_input};
use crate::imports::own_modules;
use crate::program::BuiltIn;

/// The help of the argument that [`prepare`] takes.
pub const HELP: &str = "`tasks FILE`, `flood SCENARIO`, or your own program and its arguments";

/// The command that every node runs, and that is the sequential reference when it is run alone.
#[derive(Clone, Debug)]
pub struct Job {
    /// The absolute path of the executable or script.
    pub program: PathBuf,
    /// Its arguments.
    pub args: Vec<OsString>,
    /// The files that it reads. For a user's program, these are the arguments that name files, and a script's own modules.
    pub inputs: Vec<PathBuf>,
}

impl Job {
    /// The command that runs it.
    pub fn command(&self) -> Command {
        let mut command = host::command(&self.program);
        command.args(&self.args);
        command
    }

    /// Runs a [`Job::command`] to its end. If it fails, the error begins with `upshot`.
    pub fn run_alone(&self, command: &mut Command, upshot: &str) -> Result<()> {
        let status = command.status().with_context(|| format!("can't start {}", self.program.display()))?;
        if !status.success() {
            return Err(exit::like_program(status, format!("{upshot}: the sequential run failed ({status})")));
        }
        Ok(())
    }
}

/// Checks the input that `words` name, before anything starts. A task list is compiled into the folder `scratch`,
/// always under the same name, and to the same bytes for the same list.
pub fn prepare(words: &[OsString], scratch: &Path) -> Result<Job> {
    let (first, rest) = words.split_first().ok_or_else(|| bad_input(format!("say what to run: {HELP}")))?;
    match (BuiltIn::named(first), rest) {
        (Some(BuiltIn::Tasks), [list]) => tasks(list.as_ref(), scratch),
        (Some(BuiltIn::Flood), [scenario]) => flood(scenario.as_ref()),
        (Some(_), _) => {
            let name = first.display();
            Err(bad_input(format!("`{name}` takes exactly one file, and options go before `{name}`")))
        }
        (None, _) => {
            let program = std::path::absolute(find(first)?)?;
            let mut inputs: Vec<_> = rest.iter().map(PathBuf::from).filter(|path| path.is_file()).collect();
            if is_python(&program) {
                inputs.extend(own_modules(&program).map_err(bad_input)?);
            }
            Ok(Job { program, args: rest.to_vec(), inputs })
        }
    }
}

fn tasks(list: &Path, scratch: &Path) -> Result<Job> {
    let compiled = scratch.join("tasks.compiled");
    ledgerline_tasks::compile(list, &compiled).map_err(|error| match error {
        ledgerline_tasks::Error::Unwritable { .. } => error.into(),
        _ => bad_input(error),
    })?;
    built_in("tasks", &compiled, vec![compiled.clone()])
}

fn flood(path: &Path) -> Result<Job> {
    let scenario = Scenario::open(path).map_err(bad_input)?;
    scenario.check().map_err(bad_input)?;
    let inputs = scenario.inputs().to_vec();
    Model::new(scenario).map_err(bad_input)?;
    built_in("flood", path, inputs)
}

fn built_in(name: &str, input: &Path, inputs: Vec<PathBuf>) -> Result<Job> {
    let program = env::current_exe().context("can't find the ledgerline command's own file")?;
    Ok(Job { program, args: vec!["program".into(), name.into(), "--".into(), input.into()], inputs })
}

/// Finds a program as given, or else on the `PATH`.
fn find(name: &OsStr) -> Result<PathBuf> {
    let given = Path::new(name);
    let on_path = || env::split_paths(&env::var_os("PATH")?).map(|dir| dir.join(name)).find(|path| is_runnable(path));
    if is_runnable(given) {
        return Ok(given.into());
    }
    if given.is_file() {
        let why = "is not executable. A task list goes after `tasks`, and a scenario after `flood`";
        return Err(bad_input(format!("{} {why}", given.display())));
    }
    let found = if name.as_encoded_bytes().contains(&b'/') { None } else { on_path() };
    found.ok_or_else(|| bad_input(format!("there is no program {}. Give {HELP}", given.display())))
}

fn is_runnable(path: &Path) -> bool {
    path.metadata().is_ok_and(|file| file.is_file() && (is_python(path) || file.permissions().mode() & 0o111 != 0))
}
