//! The environment variables that `submit` sends to a program's nodes, and those that may change before a resume.
//!
//! No name is judged to be a secret or a setting. What a program mentions, the user must send or hold back.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::ffi::OsStr;
use std::path::PathBuf;

use anyhow::Result;
use ledgerline_api::package::HELD_BACK;
use ledgerline_host::watch::UNWATCHED_ENV;
use ledgerline_host::{Code, set_variables, settled_environment};

use crate::exit::bad_input;

/// Each machine has its own of these, and nearly every executable holds their names, whatever its author wrote.
const MACHINES_OWN: [&str; 15] = [
    "CI",
    "HOME",
    "HOST",
    "HOSTNAME",
    "LANG",
    "LD_LIBRARY_PATH",
    "LOGNAME",
    "OLDPWD",
    "PATH",
    "PWD",
    "RUST_BACKTRACE",
    "SHELL",
    "TERM",
    "TMPDIR",
    "USER",
];

/// The variables that describe a machine, a login or one try of a batch job, with blanks and comments between them.
const SESSIONS_OWN: &str = include_str!("session_variables.txt");

/// Whether a variable may well differ in the next login or job, with no change to what a program computes.
pub fn describes_the_session(name: &OsStr) -> bool {
    SESSIONS_OWN.lines().filter(|line| !line.starts_with('#')).flat_map(str::split_whitespace).any(|it| it == name)
}

/// What the user has said about variables.
#[derive(clap::Args, Clone)]
pub(crate) struct Named {
    /// Give the nodes your value of this environment variable. The cluster keeps it until `rm`
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    env: Vec<String>,
    /// Hold back your value of a variable that the program mentions. The nodes have their machine's own, if any
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    no_env: Vec<String>,
    /// Don't watch which files the program opens, so that it can use `sudo`. With a resume, you vouch for those files
    #[arg(long)]
    unwatched: bool,
}

/// Parses a variable's name.
pub fn name(text: &str) -> Result<String, &'static str> {
    let why = "give only a name, and set the variable before the command: other users can read a command line";
    if text.is_empty() || text.contains('=') { Err(why) } else { Ok(text.into()) }
}

/// The variables that are set here and that a program mentions, other than those that every run gets.
#[derive(Default)]
struct Mentioned {
    /// Those in a script.
    settings: Vec<String>,
    /// Those in an executable, which may be there by chance.
    held: Vec<String>,
    /// Those in an executable that describe a machine.
    machines_own: Vec<String>,
}

impl Mentioned {
    fn in_files(files: &[PathBuf]) -> Result<Self> {
        let (code, settled) = (Code::of(files).map_err(bad_input)?, BTreeMap::from_iter(settled_environment()));
        let mut found = Self::default();
        for name in BTreeSet::from_iter(set_variables().filter(|name| !settled.contains_key(name))) {
            if code.source_mentions(&name) {
                found.settings.push(name);
            } else if !name.starts_with("LEDGERLINE_") && code.executable_holds(&name) {
                let is_own = MACHINES_OWN.contains(&name.as_str());
                if is_own { &mut found.machines_own } else { &mut found.held }.push(name);
            }
        }
        Ok(found)
    }
}

impl Named {
    pub fn holding_back_all() -> Self {
        Self { env: Vec::new(), no_env: set_variables().collect(), unwatched: false }
    }

    /// What the nodes of a program with these `files` get. It adds to `notes` what it has settled without being told.
    pub fn for_nodes(&self, files: &[PathBuf], notes: &mut Vec<String>) -> Result<Vec<(String, String)>> {
        if let Some(name) = self.env.iter().find(|name| self.no_env.contains(name)) {
            return Err(bad_input(format!("{name} is given with both --env and --no-env")));
        }
        let Mentioned { settings, held, machines_own } = Mentioned::in_files(files)?;
        let [unsettled, kept] = [[settings, held].concat(), machines_own].map(|mut names| {
            names.sort();
            names.retain(|name| !self.env.contains(name) && !self.no_env.contains(name));
            names
        });
        if !unsettled.is_empty() {
            let names = unsettled.join(",");
            return Err(bad_input(format!(
                "the program mentions variables that are set here. Say of each whether its nodes get your value, \
                 before the program's name:\n  --env {names}\nsends them, and the cluster keeps them until `rm`.\n  \
                 --no-env {names}\nholds them back"
            )));
        }
        let mut variables = BTreeMap::new();
        for name in &self.env {
            let value = env::var(name).map_err(|error| match error {
                env::VarError::NotPresent => bad_input(format!("--env {name}: that variable is not set")),
                env::VarError::NotUnicode(_) => bad_input(format!("{name} can't be sent: its value is not UTF-8")),
            })?;
            variables.insert(name.clone(), value);
        }
        variables.extend(settled_environment());
        variables.insert(HELD_BACK.into(), self.no_env.join(","));
        variables.extend(self.unwatched.then(|| (UNWATCHED_ENV.into(), "1".into())));
        if !kept.is_empty() {
            let names = kept.join(", ");
            notes.push(format!("the executable may ask for {names}: its nodes have their machine's, unless --env"));
        }
        Ok(variables.into_iter().collect())
    }
}
