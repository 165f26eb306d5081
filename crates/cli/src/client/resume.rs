//! `ledgerline resume`: goes on with a failed or cancelled run from its last save.

use anyhow::Result;
use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, RunId};
use ledgerline_core::NodeId;
use serde_json::json;

use super::out::Destination;
use super::upload::Upload;
use super::{pack, run_view, wait};
use crate::connect::{Connect, call, unexpected};
use crate::exit::bad_input;
use crate::options::node_count;
use crate::scratch::Scratch;
use crate::text::{printable, say};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The run's number, which it keeps
    run: RunId,
    /// Go on with this many nodes, 1 to 1000, each as large as before [default: as many as it had, or
    /// as fit the machines that are up if the cluster chose the count]
    #[arg(long, value_name = "N", value_parser = node_count())]
    nodes: Option<NodeId>,
    /// Go on although this undeclared file, or one in this folder, has changed since the program read it
    #[arg(long, value_name = "PATH")]
    output: Vec<std::path::PathBuf>,
    #[command(flatten)]
    pub then: wait::Then,
    /// Print JSON objects
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    let mut client = args.connect.client()?;
    let out = args.then.out.as_ref().map(Destination::hold).transpose()?;
    send_lost_inputs(&mut client, &args).await?;
    let outputs = args.output.iter().map(|path| ledgerline_files::resolved(path).to_string_lossy().into()).collect();
    let run = run_view(&mut client, Request::Resume(args.run, args.nodes, outputs)).await?;
    let (id, state) = (run.id, run.state());
    say(if args.json { json!({ "run": id, "state": state }).to_string() } else { format!("run {id}: {state}") })?;
    if !args.then.waits() {
        run.waiting.iter().for_each(|why| eprintln!("{}", printable(why)));
        return Ok(());
    }
    let out = out.map(|out| out.begin(&run)).transpose()?;
    wait::finish(&mut client, id, out, &args.connect, args.json).await
}

/// Sends the run's inputs that no machine which is up has, from where they were when it was submitted.
async fn send_lost_inputs(client: &mut Client, args: &Args) -> Result<()> {
    let Reply::Lost(package, mut lost) = call(client, &Request::Restock(args.run, Vec::new())).await? else {
        return Ok(());
    };
    let scratch = Scratch::new()?;
    let (wanted, dir) = (lost.clone(), std::path::absolute(scratch.path())?);
    let files = match tokio::task::spawn_blocking(move || pack::find_again(&package, &wanted, &dir)).await? {
        Ok(files) => files,
        Err(error) => {
            let what = printable(&format!("run {} lacks files, and they can't be sent again: {error:#}", args.run))
                .to_string();
            return match call(client, &Request::Locate(lost)).await? {
                Reply::Located(places) if places.iter().any(|place| place.gone) => {
                    Err(bad_input(format!("{what}. Its save is kept: put them back as they were, and resume it again")))
                }
                _ => {
                    eprintln!("{what}. It needs the machines that hold them");
                    Ok(())
                }
            };
        }
    };
    eprintln!("sending the files of run {} that the cluster has lost", args.run);
    let mut upload = Upload::new(args.connect.patience);
    loop {
        let sources = upload.send(client, &files, lost).await?;
        lost = match call(client, &Request::Restock(args.run, sources)).await? {
            Reply::Done => return Ok(()),
            Reply::Lost(_, lost) => lost,
            other => return Err(unexpected(&other)),
        };
    }
}
