//! `ledgerline cluster`: starting a cluster on this machine or under Slurm, and looking after a cluster's machines.

mod init;
mod limits;
mod salvage;
mod slurm;
mod up;

use std::fmt::Write as _;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use ledgerline_api::client::{Client, Error};
use ledgerline_api::store::{Anchor, Place};
use ledgerline_api::{ClusterView, MachineView, Reply, Request, Standing};

pub use self::slurm::zone as zone_in_slurm;
use crate::connect::{Connect, call, unexpected};
use crate::exit::bad_input;
use crate::signals::block_on;
use crate::text::{count, say, table};

/// How often a command that waits for the cluster looks at it again.
pub(crate) const POLL: Duration = Duration::from_millis(100);

/// How long a drain waits before it says what for.
const QUIET_FOR: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a new cluster of agents that have none. It is given once, by the admin.
    Init(Connect),
    /// Make a folder or s3://BUCKET/PREFIX ready to be the agents' --anchor. Give it under the agents' account.
    Anchor {
        /// A place outside the cluster that every voter reaches
        place: Place,
    },
    /// Start a stand-in cluster of real agents on this machine, and keep it up until interrupted.
    Up(up::Args),
    /// Start a cluster on the machines of this Slurm allocation, run a command against it, and stop it.
    Slurm(slurm::Args),
    #[command(hide = true)]
    SlurmTask,
    /// List the machines, and show the registry's load.
    Status {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        connect: Connect,
    },
    /// Move a machine's nodes, files and vote to others, and give it no more. Returns once it can be switched off.
    Drain(Target),
    /// Take a drained machine back into use.
    Undrain(Target),
    /// Drain a machine and stop its agent, or forget one that is gone for good.
    Leave(Target),
    /// Limit the bytes that each user may hold. It deletes nothing, and stops no run that is under way.
    Quota(limits::Quota),
    /// Have complete runs removed after some time. Runs that can be resumed always stay.
    KeepResults(limits::KeepResults),
    /// Get complete runs' results from agents' folders, when all voters' disks are lost, or from a store.
    Salvage(salvage::Args),
}

#[derive(clap::Args)]
pub struct Target {
    /// The machine's name, as `cluster status` gives it
    machine: String,
    #[command(flatten)]
    connect: Connect,
}

pub fn run(command: Command) -> Result<()> {
    block_on(async {
        match command {
            Command::Init(connect) => init::run(&connect).await,
            Command::Anchor { place } => {
                Anchor::create(&place).await?;
                eprintln!("{place} is an anchor. Start every agent with --anchor {place}");
                Ok(())
            }
            Command::Up(args) => up::run(args).await,
            Command::Slurm(args) => slurm::run(args).await,
            Command::SlurmTask => slurm::task().await,
            Command::Status { json, connect } => {
                let view = look(&mut connect.client()?).await?;
                say(if json { serde_json::to_string(&view)? } else { describe(&view) }).map(drop)
            }
            Command::Drain(target) => stand(target, Standing::Draining, "is empty, and takes no work").await,
            Command::Undrain(target) => stand(target, Standing::Active, "takes work again").await,
            Command::Quota(args) => limits::quota(args).await,
            Command::KeepResults(args) => limits::keep_results(args).await,
            Command::Salvage(args) => salvage::run(args).await,
            Command::Leave(target) => {
                stand(target, Standing::Leaving, "has left the cluster. Take it out of every agent's --join").await
            }
        }
    })
}

async fn look(client: &mut Client) -> Result<ClusterView> {
    match call(client, &Request::Cluster).await? {
        Reply::Cluster(view) => Ok(*view),
        other => Err(unexpected(&other)),
    }
}

/// Asks until the cluster agrees or the patience is up, and says meanwhile what it waits for.
async fn ask_to_stand(connect: &Connect, name: &str, standing: Standing) -> Result<()> {
    let (began, mut told) = (tokio::time::Instant::now(), String::new());
    loop {
        let patience = connect.patience.saturating_sub(began.elapsed()).clamp(QUIET_FOR / 5, QUIET_FOR);
        let mut client = Connect { patience, ..connect.clone() }.client()?;
        match client.call(&Request::Stand(name.into(), standing)).await {
            Ok(_) => return Ok(()),
            Err(Error::Refused(why)) => return Err(bad_input(why)),
            Err(Error::Unanswered { why, .. }) if began.elapsed() >= connect.patience => {
                anyhow::bail!("gave up after {:?}: {why}", connect.patience);
            }
            Err(Error::Unanswered { why, .. }) if why != told => {
                eprintln!("waiting: {why}");
                told = why;
            }
            Err(Error::Unanswered { .. }) => {}
        }
    }
}

async fn stand(Target { machine: name, connect }: Target, standing: Standing, done: &str) -> Result<()> {
    ask_to_stand(&connect, &name, standing).await?;
    let mut client = connect.client()?;
    let (began, mut told) = (tokio::time::Instant::now(), None);
    loop {
        let view = look(&mut client).await?;
        match view.machines.iter().find(|machine| machine.name == name) {
            Some(machine) if machine.standing != standing => {
                anyhow::bail!("someone else has made {name} {}", state(machine));
            }
            Some(machine) if standing == Standing::Leaving || standing == Standing::Draining && !machine.empty => {
                if began.elapsed() > QUIET_FOR && machine.needed_for != told {
                    told.clone_from(&machine.needed_for);
                    told.iter().for_each(|what| eprintln!("{name} is still needed for {what}"));
                }
            }
            _ => break,
        }
        tokio::time::sleep(POLL).await;
    }
    eprintln!("{name} {done}");
    Ok(())
}

fn state(machine: &MachineView) -> &'static str {
    match machine.standing {
        _ if machine.on_notice => "on notice",
        Standing::Active if machine.up && machine.sick.is_some() => "sick",
        Standing::Active if machine.up => "up",
        Standing::Active if machine.awaited => "awaited",
        Standing::Active => "down",
        Standing::Draining if machine.empty => "drained",
        Standing::Draining => "draining",
        Standing::Leaving | Standing::Left => "leaving",
    }
}

fn row(machine: &MachineView) -> Vec<String> {
    let role = match (machine.leader, machine.voter) {
        (true, _) => "leader",
        (false, true) => "voter",
        (false, false) if machine.no_vote => "no vote",
        (false, false) => "",
    };
    let gpus = (machine.size.gpus > 0).then(|| format!(", GPUs {}/{}", machine.used.gpus, machine.size.gpus));
    let cores = format!("{}/{}{}", machine.used.cores, machine.size.cores, gpus.unwrap_or_default());
    let memory = format!("{} of {}", ByteSize(machine.used.memory), ByteSize(machine.size.memory));
    let disk = machine.disk_free.map_or("-".into(), |free| ByteSize(free).to_string());
    let (name, release) = (machine.name.clone(), machine.release.clone());
    let zone = machine.zone.clone().unwrap_or_default();
    vec![name, machine.address.to_string(), release, state(machine).into(), role.into(), cores, memory, disk, zone]
}

fn describe(view: &ClusterView) -> String {
    let header = ["machine", "address", "release", "state", "registry", "cores", "memory", "free disk", "zone"];
    let columns = header.len() - usize::from(view.zones.is_empty());
    let mut text = table(&header[..columns], view.machines.iter().map(|it| row(it)[..columns].to_vec())) + "\n";
    for (name, ailment) in view.machines.iter().filter_map(|machine| Some((&machine.name, machine.sick?))) {
        let _ = writeln!(text, "{name} has a {ailment}, and gets work last");
    }
    if view.machines.iter().any(|it| it.newest_protocol > Some(view.protocol)) {
        let behind = view.machines.iter().filter(|it| it.newest_protocol <= Some(view.protocol));
        let names = Vec::from_iter(behind.map(|it| it.name.as_str()));
        let _ =
            (!names.is_empty()).then(|| writeln!(text, "an upgrade is under way, and waits for {}", names.join(", ")));
    }
    if view.any_zone_may_go {
        text += "any one zone may go\n";
    }
    for (name, what) in view.zones.iter().filter_map(|zone| Some((&zone.name, zone.needed_for.as_ref()?))) {
        let _ = writeln!(text, "zone {name} is needed for {what}");
    }
    if view.machines.iter().filter(|machine| machine.voter && (machine.up || machine.awaited)).count() < 3 {
        text += "fewer than three voters are up, so the loss of one more would stop the registry\n";
    }
    if view.short_of_copies > 0 {
        let doubt = if view.machines.iter().any(|it| it.awaited) { ", unless an awaited machine has one" } else { "" };
        let _ = writeln!(text, "short of a copy: {}{doubt}", count(view.short_of_copies, "file"));
    }
    if !view.high_priority.is_empty() {
        let _ = writeln!(text, "may use --priority high: {}", view.high_priority.join(", "));
    }
    if !view.revoked.is_empty() {
        let _ = writeln!(text, "revoked: {}", view.revoked.join(", "));
    }
    text += &limits::describe(view);
    let load = view.load;
    let _ = write!(
        text,
        "in this leader's {:.0} s: {} ({}), {} from agents and {} to them, {}",
        load.seconds,
        count(load.commits, "commit"),
        ByteSize(load.commit_bytes),
        count(load.messages_in, "message"),
        count(load.messages_out, "message"),
        count(load.requests, "request"),
    );
    text
}
