//! `ledgerline submit`: ships a run to the cluster, exactly once.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use ledgerline_api::client::Client;
use ledgerline_api::options::{Priority, RunOptions, random};
use ledgerline_api::{REQUEST_BYTES, Reply, Request, RunId, Submission};
use serde_json::json;

use super::out::{Destination, Out};
use super::pack::{Packed, Parcel};
use super::upload::Upload;
use super::wait;
use crate::connect::{Connect, call, unexpected};
use crate::environment::Named;
use crate::inputs::Declared;
use crate::options::Options;
use crate::program::BuiltIn;
use crate::scratch::Scratch;
use crate::signals::Stop;
use crate::text::say;
use crate::{exit, job};

#[derive(clap::Args)]
pub(crate) struct Args {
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
    store: super::store::Args,
    #[command(flatten)]
    pub then: wait::Then,
    /// Print a JSON object instead of the bare number
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    options: Options,
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true, help = job::HELP)]
    words: Vec<OsString>,
    #[command(flatten)]
    connect: Connect,
}

fn priority() -> impl TypedValueParser<Value = Priority> {
    PossibleValuesParser::new(["low", "normal", "high"]).try_map(|name| serde_json::from_value(json!(name)))
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client()?;
    // Signals are caught so that the compiled list, which may be large, is removed.
    let mut stop = Stop::new()?;
    let scratch = Scratch::new()?;
    let packed = tokio::select! {
        packed = pack_aside(&args, scratch.path()) => packed?,
        signal = stop.heard() => bail!("stopped by {signal}. Nothing was submitted"),
    };
    let out = args.then.out.as_ref().map(Destination::hold).transpose()?;
    if let Some(out) = &out {
        tokio::select! {
            admitted = out.admits(&mut client, &packed.start, &args.connect) => admitted?,
            signal = stop.heard() => bail!("stopped by {signal}. Nothing was submitted"),
        }
    }
    let token = args.token.clone().unwrap_or_else(|| format!("{:032x}", u128::from_le_bytes(random())));
    let doubt =
        || format!("the run may be queued. To submit it at most once, repeat this command with --token {token}");
    let id = tokio::select! {
        id = submit(&mut client, &args, &packed, &token) => id.map_err(|error| match exit::code_of(&error) {
            exit::BAD_INPUT => error,
            _ => anyhow!("{error:#}\nnote: {}", doubt()),
        })?,
        signal = stop.heard() => bail!("stopped by {signal}: {}", doubt()),
    };
    drop(scratch);
    say(if args.json { json!({ "run": id, "token": token }).to_string() } else { id.to_string() })?;
    if !args.then.waits() {
        return Ok(());
    }
    if let Some(Out::Folder(folder)) = &out {
        folder.begin(packed.start.clone())?;
    }
    tokio::select! {
        ended = wait::finish(&mut client, id, out, &args.connect, args.json) => ended,
        signal = stop.heard() => bail!("stopped by {signal}. Run {id} stays on the cluster: see `ledgerline ps`"),
    }
}

async fn pack_aside(args: &Args, scratch: &Path) -> Result<Packed> {
    let parcel = Parcel {
        words: args.words.clone(),
        declared: args.declared.clone(),
        shared: args.shared.clone(),
        python: args.python.clone(),
        variables: args.variables.clone(),
        written: args.then.out.iter().flat_map(Destination::folder).chain(args.store.folder()).collect(),
    };
    let scratch = scratch.to_owned();
    tokio::task::spawn_blocking(move || parcel.pack(&scratch)).await?
}

fn default_name(words: &[OsString]) -> String {
    let word = match words {
        [first, file] if BuiltIn::named(first).is_some() => file,
        _ => &words[0],
    };
    Path::new(word).file_name().unwrap_or(word).to_string_lossy().into_owned()
}

async fn submit(client: &mut Client, args: &Args, packed: &Packed, token: &str) -> Result<RunId> {
    let mut options =
        RunOptions { fit_to: args.options.nodes.is_none().then_some(packed.size), ..args.options.resolved() };
    options.roll_back |= packed.package.has_shared_files();
    let mut submission = Submission {
        token: token.into(),
        name: args.name.clone().unwrap_or_else(|| default_name(&args.words)),
        priority: args.priority,
        options,
        package: packed.package.clone(),
        store: args.store.storing(&args.words, &packed.identity),
        sources: Vec::new(),
    };
    // The rest is for its sources.
    if ledgerline_wire::frame::encode(&submission)?.len() > REQUEST_BYTES - (1 << 20) {
        return Err(exit::bad_input(format!(
            "the list of this run's files takes about {} MiB or more, which is the limit: give it fewer files, or shorter paths",
            REQUEST_BYTES >> 20
        )));
    }
    // Asking first means that a refusal, or a repeat of a confirmed submission, uploads nothing.
    let mut upload = Upload::new(args.connect.patience);
    loop {
        match call(client, &Request::Submit(Box::new(submission.clone()))).await? {
            Reply::Submitted(id) => return Ok(id),
            Reply::Lacking(lacking) => submission.sources = upload.send(client, &packed.files, lacking).await?,
            other => return Err(unexpected(&other)),
        }
    }
}
