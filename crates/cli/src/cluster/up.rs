//! `ledgerline cluster up`: real agents, each with its own folder and port, all on this machine's loopback.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ledgerline_api::options::{Size, random};
use ledgerline_api::store::Anchor;
use ledgerline_host::Machine;
use ledgerline_wire::Reserved;
use ledgerline_wire::credentials::{Credentials, Role};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::agent::Policy;
use crate::connect::Connect;
use crate::exit::bad_input;
use crate::options::positive_bytes;
use crate::signals::{self, NOTICE, NOTICE_SIGNAL, Stop};
use crate::text::say;

const LIST: &str = "machines.json";
const FORMAT: u32 = 1;
/// How many agents the others, and clients, are told of.
pub(super) const SEEDS: usize = 5;
/// Ports below those that the kernel hands out by itself, so that no connection takes one while its agent is down.
const PORTS: std::ops::Range<u16> = 10_000..32_000;
pub(super) const PATIENCE: Duration = Duration::from_secs(120);
/// How long an agent may take to end, once its notice is up.
const ENDING: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the machines' disks, their logs and the credentials. The same DIR starts the same cluster again
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// How many agents to start
    #[arg(long, value_name = "M", default_value_t = 5, value_parser = clap::value_parser!(u16).range(2..=1000))]
    machines: u16,
    /// The cores that each offers, which may be more than there are [default: its share of this machine's, at least 2]
    #[arg(long, value_name = "N")]
    cores: Option<u32>,
    /// The memory that each offers [default: its share of 3/4 of this machine's]
    #[arg(long, value_name = "BYTES", value_parser = positive_bytes)]
    memory: Option<u64>,
    /// How long the agents may take to save and store their runs after SIGTERM. SIGINT stops them at once [default: 25]
    #[arg(long, value_name = "SECONDS", value_parser = crate::options::seconds)]
    notice: Option<Duration>,
    /// Go on from DIR as it is, although it was put back from a backup. What the cluster has confirmed since is given up
    #[arg(long)]
    trust_disk: bool,
    #[command(flatten)]
    policy: Policy,
}

/// `machines.json`, from which a script can kill an agent and start it again.
#[derive(Serialize, Deserialize)]
struct List {
    format: u32,
    machines: Vec<StandIn>,
}

#[derive(Serialize, Deserialize)]
struct StandIn {
    name: String,
    address: SocketAddr,
    dir: PathBuf,
    pid: u32,
    command: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let mut stop = Stop::new()?;
    ledgerline_host::raise_descriptor_limit()?;
    if let Some(place) = &args.policy.anchor {
        // The agents would wait for it.
        Anchor::read(place).await.map_err(|error| bad_input(error.to_string()))?;
    }
    fs::create_dir_all(&args.dir).with_context(|| args.dir.display().to_string())?;
    let dir = args.dir.canonicalize()?;
    let lock = File::open(&dir)?;
    lock.try_lock().map_err(|_| bad_input(format!("a cluster is up in {} already", dir.display())))?;
    make_credentials(&dir)?;
    let (addresses, _reserved) = addresses(&dir, args.machines.into())?;
    let seeds: Vec<String> = addresses.iter().take(SEEDS).map(SocketAddr::to_string).collect();
    let parent = Machine::on_loopback()?;
    let (mut agents, mut machines, notice) = (JoinSet::new(), Vec::new(), tokio::sync::watch::Sender::new(()));
    for (index, &address) in addresses.iter().enumerate() {
        let mut machine = plan(&args, &dir, index, address, &seeds)?;
        let log = dir.join(format!("{}.log", machine.name));
        let mut command = tokio::process::Command::new(&machine.command[0]);
        command.args(&machine.command[1..]).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(File::options().create(true).append(true).open(&log)?);
        let mut child = parent.spawn(command).await?;
        machine.pid = child.id().expect("a child that nobody has waited for has a pid");
        let (name, mut notice) = (machine.name.clone(), notice.subscribe());
        agents.spawn(async move {
            tokio::select! {
                _ = child.wait() => {}
                Ok(()) = notice.changed() => drop(signals::send(&child, Signal::TERM)),
            }
            let how = child.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string());
            format!("{name} has ended ({how}): see {}", log.display())
        });
        machines.push(machine);
    }
    publish(&dir.join(LIST), &serde_json::to_string_pretty(&List { format: FORMAT, machines })?)?;
    let connect = Connect { cluster: seeds, credentials: Some(dir.join("admin.pem")), patience: PATIENCE };
    if args.trust_disk {
        connect.forget_confirmed()?;
    }
    let advise = |error: anyhow::Error| match args.trust_disk {
        true => error,
        false => {
            error.context("the cluster has not come up. If its folder was put back from a backup, add --trust-disk")
        }
    };
    tokio::select! {
        ready = until_ready(&connect, &addresses, args.policy.voters) => ready.map_err(advise)?,
        Some(ended) = agents.join_next() => bail!(ended?),
        _ = stop.heard() => return Ok(()),
    }
    announce(&dir, &connect)?;
    let signal = loop {
        tokio::select! {
            Some(ended) = agents.join_next() => eprintln!("{}", ended?),
            signal = stop.heard() => break signal,
        }
    };
    if signal == NOTICE_SIGNAL {
        notice.send_replace(());
        let all_ended = async { while agents.join_next().await.is_some() {} };
        tokio::select! {
            _ = tokio::time::timeout(args.notice.unwrap_or(NOTICE) + ENDING, all_ended) => {}
            _ = stop.heard_urgently(|| {}) => {}
        }
    }
    agents.shutdown().await;
    Ok(())
}

fn make_credentials(dir: &Path) -> Result<()> {
    let (admin, machine) = (dir.join("admin.pem"), dir.join("machine.pem"));
    if !admin.exists() {
        Credentials::new_cluster()?.save(&admin)?;
    }
    if !machine.exists() {
        Credentials::load(&admin)?.issue(Role::Machine)?.save(&machine)?;
    }
    Ok(())
}

/// The addresses of all the machines that this folder has had, and of new ones up to `count`. They are reserved,
/// so that no other cluster picks one before its agent listens, or while that is down.
fn addresses(dir: &Path, count: usize) -> Result<(Vec<SocketAddr>, Vec<Reserved>)> {
    let path = dir.join(LIST);
    let mut addresses = Vec::new();
    if path.exists() {
        let list = serde_json::from_slice::<List>(&fs::read(&path)?).ok().filter(|list| list.format == FORMAT);
        let list = list.ok_or_else(|| bad_input(format!("{} is damaged, or from another release", path.display())))?;
        addresses.extend(list.machines.iter().map(|machine| machine.address));
    }
    // An old port may still have closing connections, which keep out a reservation but no agent.
    let mut reserved = Vec::from_iter(addresses.iter().flat_map(|&address| Reserved::new(address)));
    let free = free_ports(Ipv4Addr::LOCALHOST).filter(|port| !addresses.contains(&port.address));
    let new: Vec<_> = free.take(count.saturating_sub(addresses.len())).collect();
    addresses.extend(new.iter().map(|port| port.address));
    reserved.extend(new);
    Ok((addresses, reserved))
}

/// Reserves the ports of `ip` that nothing has, from a random one on.
pub(super) fn free_ports(ip: Ipv4Addr) -> impl Iterator<Item = Reserved> {
    let start = usize::from(u16::from_le_bytes(random()));
    PORTS.cycle().skip(start).take(PORTS.len()).flat_map(move |port| Reserved::new((ip, port).into()))
}

fn plan(args: &Args, dir: &Path, index: usize, address: SocketAddr, seeds: &[String]) -> Result<StandIn> {
    let (name, whole) = (format!("m{index}"), Size::of_this_machine());
    let text = |path: &Path| path.to_str().map(str::to_owned).with_context(|| format!("{path:?} is not UTF-8"));
    let mut command = vec![
        text(&std::env::current_exe()?)?,
        "agent".into(),
        format!("--name={name}"),
        format!("--dir={}", text(&dir.join(&name))?),
        format!("--credentials={}", text(&dir.join("machine.pem"))?),
        format!("--listen={address}"),
        format!("--join={}", seeds.join(",")),
        format!("--cores={}", args.cores.unwrap_or((whole.cores / u32::from(args.machines)).max(2))),
        format!("--memory={}", args.memory.unwrap_or(whole.memory / u64::from(args.machines))),
    ];
    command.extend(args.policy.words());
    command.extend(args.trust_disk.then(|| "--trust-disk".into()));
    command.extend(args.notice.map(|notice| format!("--notice={}", notice.as_secs_f64())));
    Ok(StandIn { dir: dir.join(&name), name, address, pid: 0, command })
}

/// Makes a cluster of these agents, unless one of them has one. Then it waits until all are up, and the registry has all
/// the voters that it will get.
pub(super) async fn until_ready(connect: &Connect, agents: &[SocketAddr], most_voters: usize) -> Result<()> {
    let all = Connect { cluster: agents.iter().map(SocketAddr::to_string).collect(), ..connect.clone() };
    super::init::unless_there_is_one(&all).await?;
    let mut client = connect.client()?;
    loop {
        let view = super::look(&mut client).await?;
        let up = || view.machines.iter().filter(|machine| machine.up);
        let active = up().filter(|machine| machine.standing == ledgerline_api::Standing::Active).count();
        let voters = ledgerline_leader::voters_among(active, most_voters);
        if up().count() >= agents.len() && up().filter(|machine| machine.voter).count() >= voters {
            return Ok(());
        }
        tokio::time::sleep(super::POLL).await;
    }
}

fn announce(dir: &Path, connect: &Connect) -> Result<()> {
    let quoted = |path: PathBuf| shlex::try_quote(&path.to_string_lossy()).map(String::from);
    let (cluster, credentials) = (connect.cluster.join(","), quoted(dir.join("admin.pem"))?);
    let exports = format!("export LEDGERLINE_CLUSTER={cluster}\nexport LEDGERLINE_CREDENTIALS={credentials}\n");
    publish(&dir.join("env"), &exports)?;
    eprintln!("the cluster is up. To use it from another shell: . {}", quoted(dir.join("env"))?);
    say(exports.trim_end())?;
    Ok(())
}

/// Writes a file so that a script that waits for it never sees half of it.
fn publish(path: &Path, text: &str) -> Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, text).and_then(|()| fs::rename(&draft, path)).with_context(|| path.display().to_string())
}
