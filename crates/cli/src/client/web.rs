//! `ledgerline web`: the cluster's page, for a browser that has no credentials.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_api::{Request, RunId};
use ledgerline_web::{PATIENCE, Site};
use tokio::net::TcpListener;

use crate::connect::{Connect, call};
use crate::text::say;

const REPORTER: ledgerline_web::Reporter = ledgerline_web::Reporter {
    needs: ledgerline_report::needs,
    page: |folder, title| {
        ledgerline_report::page(folder, title, &[]).map_err(|it| std::io::Error::other(format!("{it:#}")))
    },
};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Open on this run
    run: Option<RunId>,
    /// The port on this machine's loopback [default: any free one]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
    #[command(flatten)]
    connect: Connect,
}

pub(super) async fn run(args: Args) -> Result<()> {
    // A wrong address, file or number is better told here than in the browser.
    call(&mut args.connect.client()?, &args.run.map_or(Request::Leader, Request::Run)).await?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, args.port)).await;
    let listener = listener.with_context(|| format!("can't listen on port {}: choose another --port", args.port))?;
    // Other users of this machine can reach the port too. A cookie would go to their ports, so the path is the secret.
    let (site, path) = Site::new(Connect { patience: PATIENCE, ..args.connect }.client()?).hidden(REPORTER);
    let run = args.run.map(|run| format!("#{run}")).unwrap_or_default();
    eprintln!("Open this address in a browser on this machine. It works until you press Ctrl-C.");
    say(format_args!("http://{}{path}{run}", listener.local_addr()?))?;
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(site.clone().serve(socket))),
            // Descriptors have run out, most likely. Time-outs will free some.
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}
