//! The environment variables that may steer a user's program. Its nodes must get them on any machine, and its saves
//! hold only for the values that they were made with.
//!
//! No name is judged to be a secret or a setting. What a program mentions, the user must send or hold back.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{env, fs};

use anyhow::Result;
use ledgerline_api::package::HELD_BACK;
use ledgerline_host::{Code, set_variables, settled_environment};

use crate::exit::bad_input;
use crate::job::Job;
use crate::system;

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

/// These describe a login, a terminal, a batch job or where software lies. Libraries ask for them, and they differ from one
/// shell to the next. One that ends with `_` is the start of many.
const SESSIONS_OWN: &str = "ATUIN_ EDITOR GHOSTTY_ GITHUB_ JPY_ MOTD_SHOWN P9K_ PAGER STARSHIP_ TERMINATOR_ TILIX_ WEZTERM_ ZELLIJ_ \
    ALACRITTY_ BASH_ CLICOLOR COLORTERM COLUMNS CONDA_ CUDA_VISIBLE_DEVICES DBUS_ DESKTOP_SESSION DISPLAY \
    GNOME_ GPG_ INVOCATION_ID ITERM_ JOURNAL_STREAM KDE_ KITTY_ KONSOLE_ KRB5CCNAME LANGUAGE LC_ LD_ LEDGERLINE_ LINES LSB_ \
    LS_COLORS NO_COLOR PBS_ PMIX_ PMI_ PS1 PYTEST_ PYTHONDONTWRITEBYTECODE PYTHONPATH RUST_ SESSION_MANAGER SGE_ SHLVL SLURMD_ \
    SLURM_ SSH_ STY SUDO_ SYSTEMD_ TEMP TERMCAP TERMINFO TERM_ TMP TMUX TMUX_ VIRTUAL_ENV VSCODE_ VTE_ WAYLAND_ WINDOW WINDOWID \
    WSL_ WT_SESSION XAUTHORITY XDG_ _";

/// Whether a variable counts for a resume though the program doesn't mention it, if it may have asked for it.
pub fn may_be_a_setting(name: &str) -> bool {
    let is_settled = settled_environment().iter().any(|(settled, _)| settled == name);
    let is_it = |own: &str| own == name || own.len() > 1 && own.ends_with('_') && name.starts_with(own);
    !is_settled && !SESSIONS_OWN.split_whitespace().any(is_it) && !MACHINES_OWN.contains(&name)
}

/// What the user has said about variables.
#[derive(clap::Args, Clone)]
pub struct Named {
    /// Give the nodes your value of this environment variable. The cluster keeps it until `rm`
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    env: Vec<String>,
    /// Hold back your value of a variable that the program mentions. The nodes have their machine's own, if any
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = name)]
    no_env: Vec<String>,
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

/// The values that the saves of a user's program depend on.
pub fn of_a_run(job: &Job) -> Result<BTreeMap<String, Vec<u8>>> {
    let files = files_of(job);
    let Mentioned { mut settings, held, .. } = Mentioned::in_files(&files)?;
    // A program that walks `environ` is never heard to ask. Shells and interpreters name a session's variables for themselves.
    let is_the_users = |file: &PathBuf| !system::has(file) && !system::is_of_an_environment(file);
    let own = Code::of(files.iter().flat_map(fs::canonicalize).filter(is_the_users)).map_err(bad_input)?;
    settings.extend(held.into_iter().filter(|name| may_be_a_setting(name) || own.executable_names(name)));
    if Code::source_of(&files).map_err(bad_input)?.computes_a_name() {
        settings.extend(set_variables().filter(|name| may_be_a_setting(name)));
    }
    let value = |name: String| env::var_os(&name).map(|value| (name, value.into_encoded_bytes()));
    let settled = settled_environment().into_iter().map(|(name, value)| (name, value.into_bytes()));
    Ok(settings.into_iter().chain(job.variables.clone()).filter_map(value).chain(settled).collect())
}

/// Whether a variable that the program was heard to ask for counts. A session's does if the program's own executable names it.
pub fn counts_if_asked_for(name: &str, job: &Job) -> bool {
    let is_ours_or_the_machines = name.starts_with("LEDGERLINE_") || MACHINES_OWN.contains(&name);
    may_be_a_setting(name)
        || !is_ours_or_the_machines && Code::of(files_of(job)).is_ok_and(|it| it.executable_holds(name))
}

fn files_of(job: &Job) -> Vec<PathBuf> {
    job.inputs.iter().chain([&job.program]).cloned().collect()
}

impl Named {
    #[cfg(test)]
    pub fn holding_back_all() -> Self {
        Self { env: Vec::new(), no_env: set_variables().collect() }
    }

    /// What the nodes of a program with these `files` get. It says what it has settled without being told.
    pub fn for_nodes(&self, files: &[PathBuf]) -> Result<Vec<(String, String)>> {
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
        if !kept.is_empty() {
            eprintln!("the executable may ask for {}: its nodes have their machine's, unless --env", kept.join(", "));
        }
        Ok(variables.into_iter().collect())
    }
}
