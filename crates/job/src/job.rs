//! What to run: `tasks FILE`, `flood SCENARIO` or a user's own program, checked and made into one command line.

use std::collections::BTreeSet;
use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_agent::python::{Environment, Requirements};
use ledgerline_api::sizing::JobSize;
use ledgerline_chunks::Access;
use ledgerline_flood::io::Scenario;
use ledgerline_flood::{Effort, Model};
use ledgerline_host::{Exec, is_python};
use ledgerline_tasks::List;

use crate::exit::bad_input;
use crate::flood_files::FloodFiles;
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
    /// The files and folders that it reads. Those of a user's program are known after [`Job::declare`].
    pub inputs: Vec<PathBuf>,
    /// Those of the inputs that only lie beside another. A library may make them, so a later try may have more.
    pub companions: BTreeSet<PathBuf>,
    /// What it writes, which is left out of the folders that it reads.
    pub outputs: Vec<PathBuf>,
    /// Which of the command's own programs it is, if any.
    pub built_in: Option<BuiltIn>,
    /// How it checks its inputs as it reads them, once their chunks have been hashed.
    pub access: Option<Access>,
    /// Its files and its size, if it is a flood.
    pub flood: Option<(FloodFiles, Effort)>,
    /// The packages that a script asks for.
    pub requirements: Option<Requirements>,
    /// Where they are on this machine, once they are built.
    pub environment: Option<Arc<Environment>>,
    /// The kind of GPU that it is to use, if an option has asked for one.
    pub gpu: Option<ledgerline_gpu::Kind>,
}

impl Job {
    /// The command that runs it.
    pub fn command(&self) -> Command {
        let python = self.environment.as_ref().map(|environment| environment.python());
        let mut command = ledgerline_host::command_under(python.as_deref(), &self.program);
        command.args(&self.args).envs(self.access.as_ref().map(|access| (ledgerline_chunks::ENV, access.to_env())));
        command.envs(self.gpu.map(|kind| (ledgerline_gpu::ENV, kind.name())));
        command
    }

    /// Whether it reads all its inputs through [`ledgerline_chunks`], if it is told how.
    pub fn reads_by_chunk(&self) -> bool {
        self.built_in == Some(BuiltIn::Flood)
    }

    /// Whether its kernels run on the program's own thread, as Python's do.
    pub fn is_single_threaded(&self) -> bool {
        is_python(&self.program) || Exec::of(&self.command()).is_interpreter()
    }

    /// What it can put to use. It blocks, for a pass over a task list.
    pub fn size(&self) -> Result<JobSize> {
        let unknown = JobSize { single_threaded: self.is_single_threaded(), ..JobSize::UNKNOWN };
        Ok(match (self.built_in, self.args.last().map(Path::new)) {
            (Some(BuiltIn::Tasks), Some(list)) => {
                let effort = List::open(list)?.effort()?;
                JobSize { cores: effort.cores, core_seconds: effort.core_seconds, memory: effort.memory, ..unknown }
            }
            _ if let Some((_, Effort { cores, core_seconds, memory, rounds, parts, .. })) = self.flood => {
                JobSize { cores, core_seconds, memory, rounds, parts, divisible: true, ..unknown }
            }
            _ => unknown,
        })
    }

    /// Refuses a Python script that does not compile. Whatever else is wrong with a script shows when it runs.
    pub fn check_syntax(&self) -> Result<()> {
        const COMPILE: &str = "import sys
try: compile(open(sys.argv[1], 'rb').read(), sys.argv[1], 'exec')
except SyntaxError as error: print(f'line {error.lineno}: {type(error).__name__}: {error.msg}')";
        if !is_python(&self.program) {
            return Ok(());
        }
        let mut python = Command::new(self.command().get_program());
        let found = python.args(["-I", "-S", "-c", COMPILE]).arg(&self.program).output();
        match found.ok().filter(|found| found.stdout.starts_with(b"line ")) {
            Some(found) => {
                Err(bad_input(format!("{}: {}", self.program.display(), String::from_utf8_lossy(&found.stdout).trim())))
            }
            None => Ok(()),
        }
    }
}

/// Checks the input that `words` name, before anything starts. A task list is compiled into the folder `scratch`,
/// always under the same name, and to the same bytes for the same list.
pub fn prepare(words: &[OsString], scratch: &Path) -> Result<Job> {
    prepare_with(words, scratch, |scenario| scenario.check().map_err(bad_input))
}

/// Like [`prepare`], with `check` in place of reading every cell of a flood's rasters.
pub fn prepare_with(words: &[OsString], scratch: &Path, check: impl Fn(&Scenario) -> Result<()>) -> Result<Job> {
    let (first, rest) = words.split_first().ok_or_else(|| bad_input(format!("say what to run: {HELP}")))?;
    match (BuiltIn::named(first), rest) {
        (Some(BuiltIn::Tasks), [list]) => tasks(list.as_ref(), scratch),
        (Some(BuiltIn::Flood), [scenario]) => flood(&ledgerline_files::path_or_object(scenario.as_ref()), check),
        (Some(_), _) => {
            let name = first.display();
            Err(bad_input(format!("`{name}` takes exactly one file, and options go before `{name}`")))
        }
        (None, _) => {
            let program = std::path::absolute(find(first)?)?;
            Ok(Job {
                program,
                args: rest.to_vec(),
                inputs: Vec::new(),
                companions: BTreeSet::new(),
                outputs: Vec::new(),
                built_in: None,
                access: None,
                flood: None,
                requirements: None,
                environment: None,
                gpu: None,
            })
        }
    }
}

fn tasks(list: &Path, scratch: &Path) -> Result<Job> {
    let compiled = scratch.join("tasks.compiled");
    ledgerline_tasks::compile(list, &compiled).map_err(|error| match error {
        ledgerline_tasks::Error::Unwritable { .. } => error.into(),
        _ => bad_input(error),
    })?;
    built_in(BuiltIn::Tasks, &compiled, vec![compiled.clone()])
}

fn flood(path: &Path, check: impl Fn(&Scenario) -> Result<()>) -> Result<Job> {
    let scenario = Scenario::open(path).map_err(bad_input)?;
    scenario.check_kept_states().map_err(bad_input)?;
    check(&scenario)?;
    let (files, inputs) = FloodFiles::new(&scenario)?;
    let effort = Model::new(scenario).map_err(bad_input)?.effort();
    Ok(Job { flood: Some((files, effort)), ..built_in(BuiltIn::Flood, path, inputs)? })
}

fn built_in(which: BuiltIn, input: &Path, inputs: Vec<PathBuf>) -> Result<Job> {
    let program = env::current_exe().context("can't find the ledgerline command's own file")?;
    let args = vec!["program".into(), which.name().into(), "--".into(), input.into()];
    Ok(Job {
        program,
        args,
        inputs,
        companions: BTreeSet::new(),
        outputs: Vec::new(),
        built_in: Some(which),
        access: None,
        flood: None,
        requirements: None,
        environment: None,
        gpu: None,
    })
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
