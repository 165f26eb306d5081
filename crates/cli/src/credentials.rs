//! `ledgerline credentials`: the files that let machines and people into a cluster.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ledgerline_api::{Reply, Request};
use ledgerline_wire::credentials::{Credentials, Role};

use crate::connect::{Connect, call, unexpected};
use crate::exit::bad_input;
use crate::signals::block_on;
use crate::text::say;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a new cluster's admin.pem and machine.pem in DIR
    Init {
        /// The folder, which is made if need be
        dir: PathBuf,
    },
    /// Make a modeler's own credentials
    Add {
        /// The modeler's name, which owns the runs that they submit
        name: String,
        /// The cluster's admin.pem
        #[arg(long, env = "LEDGERLINE_CREDENTIALS", value_name = "FILE")]
        credentials: PathBuf,
        /// The file to write [default: NAME.pem, beside admin.pem]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Check a credentials file, and say whose it is
    Show {
        /// The file
        file: PathBuf,
    },
    /// Have a cluster refuse all credentials in a modeler's name. Their runs stay
    Revoke(Modeler),
    /// Have it accept them again
    Reinstate(Modeler),
    /// Let a modeler submit runs with --priority high
    AllowHigh(Modeler),
    /// Take that back. Their high runs go on as normal ones
    DenyHigh(Modeler),
}

#[derive(clap::Args)]
struct Modeler {
    /// The modeler's name, as `credentials show` gives it
    name: String,
    #[command(flatten)]
    connect: Connect,
}

pub(crate) fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Init { dir } => init(&dir),
        Action::Add { name, credentials, out } => {
            let admin = Credentials::load(&credentials).map_err(bad_input)?;
            let modeler = admin.issue(Role::Modeler(name.clone())).map_err(bad_input)?;
            let path = out.unwrap_or_else(|| credentials.with_file_name(format!("{name}.pem")));
            refuse_existing(&path)?;
            modeler.save(&path)?;
            say(format_args!("{}: give this to {name}, and to nobody else", path.display()))?;
            Ok(())
        }
        Action::Show { file } => {
            say(Credentials::load(&file).map_err(bad_input)?.role())?;
            Ok(())
        }
        Action::Revoke(modeler) => block_on(revoke(modeler)),
        Action::Reinstate(modeler) => block_on(reinstate(modeler)),
        Action::AllowHigh(modeler) => block_on(allow_high(modeler, true)),
        Action::DenyHigh(modeler) => block_on(allow_high(modeler, false)),
    }
}

async fn revoke(Modeler { name, connect }: Modeler) -> Result<()> {
    let mut client = connect.client()?;
    call(&mut client, &Request::Revoke(name.clone(), true)).await?;
    let runs = match call(&mut client, &Request::Runs).await? {
        Reply::Runs(runs) => runs,
        other => return Err(unexpected(&other)),
    };
    let theirs: Vec<_> = runs.iter().filter(|run| run.owner == name).collect();
    let open: Vec<_> = theirs.iter().filter(|run| run.outcome.is_none()).map(|run| run.id.to_string()).collect();
    eprintln!("{name} is shut out");
    if theirs.is_empty() {
        // The cluster has no list of modelers, so this is the only sign of a slip.
        eprintln!("the cluster has no run of theirs: check the name's spelling and case");
    } else if !open.is_empty() {
        eprintln!("their runs go on. To stop them: ledgerline cancel {}", open.join(" "));
    }
    Ok(())
}

async fn reinstate(Modeler { name, connect }: Modeler) -> Result<()> {
    call(&mut connect.client()?, &Request::Revoke(name.clone(), false)).await?;
    eprintln!("all credentials in the name {name} are accepted");
    Ok(())
}

async fn allow_high(Modeler { name, connect }: Modeler, is_allowed: bool) -> Result<()> {
    call(&mut connect.client()?, &Request::AllowHigh(name.clone(), is_allowed)).await?;
    eprintln!("{name} may {}use --priority high", if is_allowed { "" } else { "not " });
    Ok(())
}

fn init(dir: &Path) -> Result<()> {
    let (admin_file, machine_file) = (dir.join("admin.pem"), dir.join("machine.pem"));
    refuse_existing(&admin_file)?;
    refuse_existing(&machine_file)?;
    DirBuilder::new().recursive(true).mode(0o700).create(dir).with_context(|| dir.display().to_string())?;
    let admin = Credentials::new_cluster()?;
    admin.save(&admin_file)?;
    admin.issue(Role::Machine)?.save(&machine_file)?;
    say(format_args!(
        "{}: keep this safe. It manages the cluster, and makes modelers' credentials",
        admin_file.display()
    ))?;
    say(format_args!("{}: copy this to every machine, for its agent", machine_file.display()))?;
    Ok(())
}

fn refuse_existing(path: &Path) -> Result<()> {
    if path.exists() {
        return Err(bad_input(format!(
            "{} exists, and a key is never overwritten: choose another place",
            path.display()
        )));
    }
    Ok(())
}
