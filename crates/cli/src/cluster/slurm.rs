//! `ledgerline cluster slurm`: a cluster on the machines of a Slurm allocation, for as long as one command runs.
//!
//! One `srun` starts a task on every machine, which becomes its agent. Each task prints its name and a free port. The
//! launcher answers on their standard input with a [`Briefing`], so the credentials never lie on shared storage. Each
//! further line is an [`Order`]. Once an agent has ended, its folder is deleted, but for
//! [`unfetched`] results.
//!
//! Slurm may kill the launcher as soon as a job ends, while the tasks have time left. So an input that closes is a notice, and
//! the task on the launcher's machine then winds the cluster up in its place.

mod answers;
mod spares;
mod unfetched;
mod winding_up;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::BufRead;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use ledgerline_api::options::Size;
use ledgerline_host::Machine;
use ledgerline_wire::credentials::{Credentials, Role};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::winding_up::{keep_spares, wind_up, wind_up_on_notice};
use super::up::{PATIENCE, SEEDS, free_ports, until_ready};
use crate::agent::{self, Policy};
use crate::connect::Connect;
use crate::exit::{self, bad_input};
use crate::fetched;
use crate::scratch::Scratch;
use crate::signals::{self, NOTICE, NOTICE_SIGNAL, Stop};

/// How long the agents have to stop and delete their folders, beyond any notice, before `srun` is killed.
const STOPPING: Duration = Duration::from_secs(30);

/// What a task prints when it gets SIGTERM. Slurm may send that to a job's steps alone, as when it preempts the job.
const HAS_NOTICE: &str = "ledgerline-notice";

/// The variable in which Slurm tells a task its machine's place in the network.
const TOPOLOGY: &str = "SLURM_TOPOLOGY_ADDR";

/// How the variables begin that tell Slurm's commands where Slurm is, and which job this is. Its others are options in
/// disguise: the job's own, which are not those of the agents' step, and the user's defaults.
const NOT_OPTIONS: [&str; 11] = [
    "SLURM_CONF",
    "SLURM_CLUSTER_NAME",
    "SLURM_WORKING_CLUSTER",
    "SLURM_JWT",
    "SLURM_SACK_",
    "SLURM_SPANK_",
    "SLURM_NETWORK",
    "SLURM_NODE_ALIASES",
    "SLURM_JOB_",
    "SLURM_ARRAY_",
    "SLURM_SUBMIT_",
];

#[derive(clap::Args)]
pub struct Args {
    /// The command to run, such as `ledgerline submit --out results flood basin.toml`, or a script of several
    #[arg(value_name = "COMMAND", required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
    /// Don't take the switches of Slurm's topology for zones, as when nearly all of the job's machines are on one
    #[arg(long)]
    no_zones: bool,
    /// How long the agents may take to save and store their runs, once Slurm has sent SIGTERM [default: 25]
    #[arg(long, value_name = "SECONDS", value_parser = crate::options::seconds)]
    notice: Option<Duration>,
    #[command(flatten)]
    policy: Policy,
}

/// What the launcher tells every task, as one line of JSON.
#[derive(Serialize, Deserialize)]
struct Briefing {
    /// By Slurm's names for the machines.
    addresses: BTreeMap<String, SocketAddr>,
    /// The job's MiB on each, if Slurm counts memory.
    memory: BTreeMap<String, u64>,
    credentials: String,
    policy: Vec<String>,
    notice: Duration,
    no_zones: bool,
    /// The launcher's machine, if Slurm has started it, and the admin's credentials there.
    launcher: Option<String>,
    admin: PathBuf,
    /// The marker of [`unfetched`] results.
    unfetched: Option<PathBuf>,
}

/// What the launcher tells every task later.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Order {
    /// Runs save, and write to their stores. The agents stay, so that results can still be fetched.
    Notice,
    /// The same, but they go as soon as that is done.
    Leave,
    /// They stop at once.
    Stop,
}

async fn tell(input: &mut ChildStdin, line: &impl Serialize) -> Result<()> {
    Ok(input.write_all((serde_json::to_string(line)? + "\n").as_bytes()).await?)
}

impl Briefing {
    /// The agents that others ask first. The first of them founds the cluster.
    fn seeds(&self) -> Vec<String> {
        self.addresses.values().take(SEEDS).map(SocketAddr::to_string).collect()
    }

    fn connect(&self) -> Connect {
        Connect { cluster: self.seeds(), ..notes_beside(self.admin.clone()) }
    }

    /// Takes the place of this machine's agent, which has ended, for the tasks that watch its port. It returns once no other
    /// agent is left.
    async fn stand_in_for_agent(&self, name: &str) -> Result<()> {
        let port = tokio::net::TcpListener::bind(self.addresses[name]).await?;
        let others_end = async {
            for (_, address) in self.addresses.iter().filter(|&(other, _)| other != name) {
                until_closed(address).await;
            }
        };
        tokio::select! {
            () = others_end => {}
            () = async { while port.accept().await.is_ok() {} } => {}
        }
        Ok(())
    }

    /// Returns once the cluster of a launcher that was killed is wound up, by this machine or by the launcher's.
    async fn outlive_launcher(&self, name: &str, its_folder: Option<File>) -> Result<()> {
        let Some((deputy, address)) = self.launcher.as_ref().and_then(|it| self.addresses.get_key_value(it)) else {
            return Ok(());
        };
        if deputy == name {
            let wound_up = wind_up_on_notice(&self.connect(), &variable("SLURM_JOB_ID")?).await;
            spares::end(&self.connect());
            // This removes the launcher's.
            drop(its_folder);
            drop(Scratch::new());
            return wound_up;
        }
        until_closed(address).await;
        Ok(())
    }
}

/// Enough of a cluster's options for its notes, which lie beside the admin's credentials.
fn notes_beside(admin: PathBuf) -> Connect {
    Connect { cluster: Vec::new(), credentials: Some(admin), patience: PATIENCE }
}

async fn until_closed(address: &SocketAddr) {
    while tokio::net::TcpStream::connect(address).await.is_ok() {
        sleep(Duration::from_secs(1)).await;
    }
}

pub async fn run(args: Args) -> Result<()> {
    let mut stop = Stop::new()?;
    let (job, hosts) = (variable("SLURM_JOB_ID")?, allocation().await?);
    let memory = memory_of(&job).await?;
    let (scratch, admin) = (Scratch::new()?, Credentials::new_cluster()?);
    let credentials = scratch.path().join("admin.pem");
    admin.save(&credentials)?;
    let log = format!("ledgerline-{job}.log");
    let mut srun = srun(hosts.len())?;
    srun.stderr(File::options().create(true).append(true).open(&log).with_context(|| log.clone())?);
    let mut srun = srun.kill_on_drop(true).spawn().context("srun")?;
    let (mut input, output) = srun.stdin.take().zip(srun.stdout.take()).expect("both are pipes");
    let notes = notes_beside(credentials.clone());
    spares::begin(&notes, &job);
    let (mut has_more_to_store, mut heard, mut ready, notice) = (false, None, None, args.notice.unwrap_or(NOTICE));
    let (notices, mut tasks_on_notice) = watch::channel(BTreeSet::new());
    let command = async {
        let mut lines = BufReader::new(output).lines();
        let briefing = brief(&mut input, &mut lines, &hosts, memory, (&admin, credentials), &args).await;
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                notices.send_if_modified(|heard| line.ends_with(HAS_NOTICE) && heard.insert(line));
            }
        });
        let briefing = briefing.with_context(|| format!("see {log}"))?;
        let (connect, agents) = (briefing.connect(), Vec::from_iter(briefing.addresses.values().copied()));
        let mut command = Command::new(&args.command[0]);
        command.args(&args.command[1..]).env("LEDGERLINE_CLUSTER", connect.cluster.join(","));
        command.envs(connect.credentials.iter().map(|path| ("LEDGERLINE_CREDENTIALS", path)));
        fetched::begin(&connect)?;
        let joined = timeout(PATIENCE, until_ready(&connect, &agents, args.policy.voters)).await;
        joined.with_context(|| format!("not all agents have joined: see {log}"))??;
        ready = Some((spares::Copier::start(connect.clone()), connect));
        eprintln!("a cluster is up on the {} machines of job {job}. Its agents log to {log}", hosts.len());
        let started = command.kill_on_drop(true).spawn();
        let status = started.map_err(|error| bad_input(format!("{:?}: {error}", args.command[0])))?.wait().await?;
        match status.code().or(status.signal().map(|signal| 128 + signal)) {
            Some(0) => Ok(()),
            code => Err(exit::with_code(code.map_or(exit::FAILED, |code| code as u8), "")),
        }
    };
    let all_have_ended = || anyhow!("all agents have ended: see {log}");
    let mut result = tokio::select! {
        result = command => result,
        _ = srun.wait() => Err(all_have_ended()),
        Ok(_) = tasks_on_notice.wait_for(|tasks| tasks.len() > hosts.len() / 2) => {
            Err(anyhow!("the agents were stopped by {}", heard.insert(NOTICE_SIGNAL)))
        }
        signal = stop.heard() => Err(anyhow!("stopped by {}", heard.insert(signal))),
    };
    let has_hung_up = heard == Some("SIGHUP");
    if has_hung_up {
        // A terminal that has closed takes no more lines.
        let _ = File::options().append(true).open(&log).map(rustix::stdio::dup2_stderr);
    }
    let mut is_on_notice = has_hung_up || heard == Some(NOTICE_SIGNAL);
    if let Some((copier, connect)) = ready.filter(|_| heard.is_none() || is_on_notice) {
        let winding_up = async {
            if heard.is_some() {
                // Slurm may have told the agents itself.
                let _ = tell(&mut input, &Order::Notice).await;
                copier.finish().await;
                return wind_up_on_notice(&connect, &job).await;
            }
            copier.finish().await;
            let runs = winding_up::runs(&connect).await?;
            has_more_to_store = runs.iter().flat_map(|run| &run.store).any(|store| !store.has_results);
            wind_up(&connect, &runs, &job).await
        };
        let wound_up = tokio::select! {
            wound_up = winding_up => wound_up,
            _ = srun.wait() => Err(all_have_ended()),
            signal = stop.heard_urgently(|| is_on_notice = true) => Err(anyhow!("stopped by {signal}")),
        };
        if let (Err(error), Some(_)) = (&wound_up, heard) {
            eprintln!("error: {error:#}");
        }
        result = result.and(wound_up);
    }
    keep_spares(&notes, &job);
    spares::end(&notes);
    if (has_more_to_store || is_on_notice) && tell(&mut input, &Order::Leave).await.is_ok() {
        tokio::select! {
            _ = timeout(notice + STOPPING, srun.wait()) => {}
            _ = stop.heard_urgently(|| {}) => {}
        }
    }
    let _ = tell(&mut input, &Order::Stop).await;
    drop(input);
    let _ = timeout(STOPPING, srun.wait()).await;
    result
}

/// The zone that Slurm's topology gives this machine, if this process is one of its tasks and there is one.
pub fn zone() -> Option<String> {
    let (topology, pattern) = (variable(TOPOLOGY).ok()?, variable(&format!("{TOPOLOGY}_PATTERN")).ok()?);
    answers::switch(&topology, &pattern).map(String::from)
}

fn variable(name: &str) -> Result<String> {
    std::env::var(name).map_err(|_| bad_input(format!("{name} is not set: run this under sbatch or salloc")))
}

/// One of Slurm's commands, with no options but those that it is given.
fn slurm(program: &str) -> Command {
    let mut command = Command::new(program);
    for (name, _) in std::env::vars_os() {
        let begins = |start: &&str| name.as_encoded_bytes().starts_with(start.as_bytes());
        if ["SLURM", "SRUN_", "SINFO_", "SCONTROL_"].iter().any(begins) && !NOT_OPTIONS.iter().any(begins) {
            command.env_remove(name);
        }
    }
    command
}

async fn ask(program: &str, words: &[&str]) -> Result<String> {
    let answer = slurm(program).args(words).stderr(Stdio::inherit()).output().await.context(program.to_owned())?;
    anyhow::ensure!(answer.status.success(), "`{program} {}` has failed", words.join(" "));
    Ok(String::from_utf8_lossy(&answer.stdout).into_owned())
}

/// The MiB that the job has on each machine, however it or the site's defaults asked for them.
async fn memory_of(job: &str) -> Result<BTreeMap<String, u64>> {
    let shown = ask("scontrol", &["show", "job", "--details", job]).await?;
    let mut memory = BTreeMap::new();
    for (machines, mebibytes) in answers::memory(&shown, job) {
        let names = ask("scontrol", &["show", "hostnames", machines]).await?;
        memory.extend(names.lines().map(|name| (name.to_owned(), mebibytes)));
    }
    Ok(memory)
}

/// The allocation's machines, each with the address at which Slurm itself reaches it.
async fn allocation() -> Result<BTreeMap<String, IpAddr>> {
    let machines = variable("SLURM_JOB_NODELIST")?;
    let listed = ask("sinfo", &["--all", "--noheader", "--Node", "--format=%N %o", "--nodes", &machines]).await?;
    let mut hosts = BTreeMap::new();
    for (name, host) in answers::hosts(&listed) {
        let address = agent::one_address(&crate::connect::address(host).map_err(anyhow::Error::msg)?).await?;
        hosts.insert(name.to_owned(), address.ip());
    }
    if hosts.len() < 2 {
        return Err(bad_input(
            "a cluster needs two machines: ask Slurm for --nodes=2 or more, or use `ledgerline run`",
        ));
    }
    // Debian gives a machine's own name a loopback address, at which the others would reach themselves.
    if let Some(other) =
        hosts.values().find(|ip| !ip.is_loopback()).map(|&ip| SocketAddr::new(ip, crate::connect::PORT))
    {
        for (name, ip) in hosts.iter_mut().filter(|(_, ip)| ip.is_loopback()) {
            *ip = agent::own_ip(&[other.to_string()], name).await?;
        }
    }
    Ok(hosts)
}

/// One task on each machine, with all that the job has there. The step goes on when a task or a machine is lost.
fn srun(machines: usize) -> Result<Command> {
    let mut srun = slurm("srun");
    srun.args([format!("--nodes={machines}"), format!("--ntasks={machines}")]);
    srun.args(["--ntasks-per-node=1", "--whole", "--overlap", "--cpu-bind=none", "--mpi=none", "--export=ALL"]);
    srun.args(["--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--input=all", "--label", "--job-name=ledgerline"]);
    srun.arg(std::env::current_exe()?).args(["cluster", "slurm-task"]);
    // A Ctrl-C must reach only the launcher, which then stops the agents in good order.
    srun.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
    Ok(srun)
}

/// Hears every task's port, and tells them all where the others are.
async fn brief(
    input: &mut ChildStdin,
    lines: &mut Lines<BufReader<ChildStdout>>,
    hosts: &BTreeMap<String, IpAddr>,
    memory: BTreeMap<String, u64>,
    (admin, file): (&Credentials, PathBuf),
    args: &Args,
) -> Result<Briefing> {
    let mut addresses = BTreeMap::new();
    while addresses.len() < hosts.len() {
        let line = timeout(PATIENCE, lines.next_line()).await.ok().transpose()?.flatten();
        let Some(line) = line else { bail!("only {} of {} agents have started", addresses.len(), hosts.len()) };
        if let Some((name, port)) = answers::port(&line)
            && let Some(&ip) = hosts.get(name)
        {
            addresses.insert(name.to_owned(), SocketAddr::new(ip, port));
        }
    }
    let credentials = admin.issue(Role::Machine)?.to_pem();
    let briefing = Briefing {
        addresses,
        memory,
        credentials,
        policy: args.policy.words(),
        notice: args.notice.unwrap_or(NOTICE),
        no_zones: args.no_zones,
        launcher: variable("SLURMD_NODENAME").ok(),
        unfetched: unfetched::marker(&notes_beside(file.clone())),
        admin: file,
    };
    tell(input, &briefing).await?;
    Ok(briefing)
}

/// The task that `srun` starts on each machine.
pub async fn task() -> Result<()> {
    // `sbatch --signal` warns every process of every step.
    signals::ignore_warnings();
    let mut stop = Stop::new()?;
    let name = variable("SLURMD_NODENAME")?;
    // The agent will listen on an address that is not known yet.
    let reserved = free_ports(Ipv4Addr::UNSPECIFIED).next().context("no port is free")?;
    crate::text::say(format!("{name} {}", reserved.address.port()))?;
    let (sender, mut lines) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || {
        std::io::stdin().lock().lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
    });
    let briefing: Briefing = tokio::select! {
        line = lines.recv() => line.and_then(|line| serde_json::from_str(&line).ok()).context("the launcher has ended")?,
        _ = stop.heard() => return Ok(()),
    };
    let scratch = Scratch::new()?;
    let (folder, credentials) = (scratch.path().join("agent"), scratch.path().join("machine.pem"));
    Credentials::from_pem(&briefing.credentials)?.save(&credentials)?;
    let Size { cores, memory, .. } = allotted_size(briefing.memory.get(&name).copied());
    let mut agent = Command::new(std::env::current_exe()?);
    agent.arg("agent").arg("--dir").arg(&folder).arg("--credentials").arg(credentials);
    agent.arg("--bookmarks").arg(scratch.path());
    agent.args([format!("--name={name}"), format!("--listen={}", briefing.addresses[&name])]);
    agent.args([format!("--cores={cores}"), format!("--memory={memory}")]);
    agent.arg(format!("--join={}", briefing.seeds().join(","))).args(&briefing.policy);
    agent.arg("--stay-for-input").stdin(Stdio::piped());
    agent.arg(format!("--notice={}", briefing.notice.as_secs_f64()));
    if briefing.no_zones {
        agent.env_remove(TOPOLOGY);
    }
    let parent = Machine::on_loopback()?;
    let agent = parent.spawn(agent).await?;
    let ended = attend(agent, &name, &briefing, lines, stop).await;
    unfetched::leave_behind(&folder, briefing.unfetched.as_deref(), &variable("SLURM_JOB_ID")?)
        .context("can't keep the results")?;
    ended
}

/// Passes orders and signals on to the agent of the machine `name`, until it has ended.
async fn attend(
    mut agent: Child,
    name: &str,
    briefing: &Briefing,
    mut lines: UnboundedReceiver<String>,
    mut stop: Stop,
) -> Result<()> {
    // Its nodes must be dead before their folders can be deleted, so it is told to stop and is waited for.
    let (mut is_told, mut has_launcher, mut stay) = (false, true, agent.stdin.take());
    let is_deputy = briefing.launcher.as_deref() == Some(name);
    let launchers_folder = briefing.admin.parent().filter(|_| is_deputy).and_then(|dir| crate::scratch::hold(dir).ok());
    let mut outliving = std::pin::pin!(briefing.outlive_launcher(name, launchers_folder.map(|(lock, _)| lock)));
    let (mut standing_in, mut has_agent) = (std::pin::pin!(briefing.stand_in_for_agent(name)), true);
    loop {
        let order = tokio::select! {
            status = agent.wait(), if has_agent => {
                let status = status?;
                if is_deputy && stay.is_some() {
                    ledgerline_leader::log(format_args!("the agent has ended ({status})"));
                    has_agent = false;
                    continue;
                }
                return if is_told || status.success() { Ok(()) } else { bail!("the agent has ended ({status})") };
            }
            ended = &mut standing_in, if !has_agent => return ended,
            line = lines.recv(), if has_launcher => {
                has_launcher = line.is_some();
                line.and_then(|line| serde_json::from_str(&line).ok()).unwrap_or(Order::Notice)
            }
            wound_up = &mut outliving, if !has_launcher && stay.is_some() => {
                wound_up.unwrap_or_else(|error| ledgerline_leader::log(format_args!("error: {error:#}")));
                Order::Leave
            }
            signal = stop.heard() => if signal == NOTICE_SIGNAL {
                let _ = crate::text::say(HAS_NOTICE);
                Order::Notice
            } else { Order::Stop },
        };
        if has_agent {
            signals::send(&agent, if order == Order::Stop { Signal::INT } else { Signal::TERM })?;
        } else if order != Order::Notice {
            return Ok(());
        }
        (is_told, stay) = (true, stay.filter(|_| order == Order::Notice));
    }
}

/// What Slurm has given the job on this machine, whether or not it enforces that.
fn allotted_size(mebibytes: Option<u64>) -> Size {
    let machine = Size::of_this_machine();
    let cores = variable("SLURM_CPUS_ON_NODE").ok().and_then(|cores| cores.parse().ok()).filter(|&cores| cores > 0);
    let cores = cores.unwrap_or(machine.cores);
    Size::new(cores, mebibytes.map_or(machine.memory, |all| machine.memory.min(Size::for_tiles(all << 20))))
}
