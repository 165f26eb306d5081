//! The environment variables that may steer a user's program. Its nodes must get them on any machine, and its saves
//! hold only for the values that they were made with.

use std::collections::BTreeMap;
use std::{env, fs};

use ledgerline_host::{is_python, settled_environment};

use crate::job::Job;

/// These describe a terminal or a machine, and not a run.
const LOCAL: &str = "_ COLORTERM COLUMNS DISPLAY HOME HOST HOSTNAME LANG LINES LOGNAME MAIL OLDPWD PWD SHELL SHLVL STY \
                     TEMP TERM TMP TMPDIR TMUX TZ USER VIRTUAL_ENV WINDOW";
const LOCAL_PREFIXES: &str = "CONDA_ CUDA_ LC_ LD_ LEDGERLINE_ PYTHON RUST_ SLURM_ SSH_ XDG_";
/// What may be a secret is never stored or sent.
const SECRET_WORDS: &str = "AUTH CREDENTIAL KEY PASS PROXY SECRET TOKEN";

/// The variables that every run gets, and those whose names are in the program or its modules, as they must be for it
/// to ask for them. The second are returned by name too.
pub fn of(job: &Job) -> (BTreeMap<String, String>, Vec<String>) {
    let code = job.inputs.iter().filter(|input| is_python(input)).chain([&job.program]);
    let code: Vec<Vec<u8>> = code.filter(|_| job.built_in.is_none()).filter_map(|file| fs::read(file).ok()).collect();
    let quotes: &[&str] = if is_python(&job.program) { &["\"", "'"] } else { &[""] };
    let is_mentioned = |name: &str| {
        let mut forms = quotes.iter().map(|quote| format!("{quote}{name}{quote}"));
        forms.any(|form| code.iter().any(|code| memchr::memmem::find(code, form.as_bytes()).is_some()))
    };
    let (mut variables, mut mentioned) = (BTreeMap::from_iter(settled_environment()), Vec::new());
    let set = env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    for (name, value) in set {
        if !variables.contains_key(&name) && is_the_runs(&name) && is_mentioned(&name) {
            mentioned.push(name.clone());
            variables.insert(name, value);
        }
    }
    (variables, mentioned)
}

fn is_the_runs(name: &str) -> bool {
    let is_local = LOCAL.split(' ').any(|local| name == local)
        || LOCAL_PREFIXES.split(' ').any(|prefix| name.starts_with(prefix))
        || name.ends_with("PATH");
    !is_local && !SECRET_WORDS.split(' ').any(|word| name.to_uppercase().contains(word))
}
