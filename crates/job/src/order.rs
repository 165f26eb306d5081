//! All that a user says about a run to submit. The command and Python both give it as the command's words.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use ledgerline_api::Submission;
use ledgerline_api::options::{Priority, RunOptions, random};
use ledgerline_client::Packed;
use ledgerline_client::program::BuiltIn;
use serde_json::json;

use crate::environment::Named;
use crate::inputs::Declared;
use crate::job;
use crate::options::Options;
use crate::pack::{Contents, Parcel};

/// What to run on a cluster, and how.
#[derive(clap::Args, Clone)]
pub struct Order {
    /// What to call the run in lists [default: the file name of the program, list or scenario]
    #[arg(long)]
    name: Option<String>,
    /// A run takes cores from runs of a lower priority, which save first. `high` needs the admin's permission
    #[arg(long, default_value = "normal", value_parser = priority())]
    priority: Priority,
    #[command(flatten)]
    declared: Declared,
    /// An input file or folder that every machine can read at the same path. It is pinned by hash, and not shipped
    #[arg(long, value_name = "PATH")]
    shared: Vec<PathBuf>,
    /// The Python that runs your script, such as an environment's bin/python. Every machine must have it at that path
    /// [default: each agent's own]
    #[arg(long, value_name = "PATH")]
    python: Option<PathBuf>,
    #[command(flatten)]
    variables: Named,
    /// Your submissions with one token are one run, so a script can safely repeat this command [default: random]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    token: Option<String>,
    #[command(flatten)]
    store: crate::store::Args,
    #[command(flatten)]
    options: Options,
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true, help = job::HELP)]
    words: Vec<OsString>,
}

fn priority() -> impl TypedValueParser<Value = Priority> {
    PossibleValuesParser::new(["low", "normal", "high"]).try_map(|name| serde_json::from_value(json!(name)))
}

impl Order {
    /// Checks and hashes the run. It blocks, and makes files in `scratch` that the submission needs.
    ///
    /// `command` is the `ledgerline` command's file, unless this process runs that. `out` is the folder for the results.
    pub fn pack(self, command: Option<PathBuf>, out: Option<PathBuf>, scratch: &Path) -> Result<Packed> {
        let Self { name, priority, declared, shared, python, variables, token, store, options, words } = self;
        let written = out.into_iter().chain(store.folder()).collect();
        let gpu = options.gpu(&words)?.is_some();
        let parcel = Parcel { words, command, declared, shared, python, variables, written };
        let Contents { package, files, start, size, identity, notes } = parcel.pack(scratch)?;
        let mut options = match gpu {
            true => RunOptions { gpu, nodes: options.nodes.unwrap_or(1), ..options.resolved() },
            false => RunOptions { fit_to: options.nodes.is_none().then_some(size), ..options.resolved() },
        };
        options.roll_back |= package.has_shared_files();
        let submission = Submission {
            token: token.unwrap_or_else(|| format!("{:032x}", u128::from_le_bytes(random()))),
            name: name.unwrap_or_else(|| default_name(&parcel.words)),
            priority,
            options,
            package,
            store: store.storing(&parcel.words, &identity),
            sources: Vec::new(),
        };
        Ok(Packed { submission, files, start, notes })
    }
}

fn default_name(words: &[OsString]) -> String {
    let word = match words {
        [first, file] if BuiltIn::named(first).is_some() => file,
        _ => &words[0],
    };
    Path::new(word).file_name().unwrap_or(word).to_string_lossy().into_owned()
}
