//! `ledgerline agent`: joins this machine to a standing cluster.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures_util::future::OptionFuture;
use ledgerline_agent::Config;
use ledgerline_api::client::resolve;
use ledgerline_api::options::Size;
use ledgerline_api::store::Place;
use ledgerline_gpu::Kind;
use ledgerline_wire::credentials::{Credentials, Role};

use crate::connect::{self, PORT};
use crate::exit::bad_input;
use crate::options::{positive_bytes, seconds};
use crate::signals::{self, Stop};

#[derive(clap::Args)]
pub struct Args {
    /// This machine's folder, on a local disk, for saves, files and the registry. At first it must be new or empty
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where a voter keeps its bookmark, for a cluster whose folders never outlive their agents
    #[arg(long, hide = true, default_value = "/dev/shm")]
    bookmarks: PathBuf,
    /// The machines' credentials file
    #[arg(long, value_name = "FILE")]
    credentials: PathBuf,
    /// A few of the cluster's agents, separated by commas. Every machine may be given the same list
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',', value_parser = connect::address)]
    join: Vec<String>,
    /// Make a new cluster without `cluster init`. It works once for a --dir, which is noted beside the credentials
    #[arg(long)]
    found: bool,
    /// Vouch that --dir was not put back from an image, so that the registry goes on without a voter that is gone. It
    /// also gives up confirmed work that no voter has any more. It works once, until the agent has been started without it
    #[arg(long)]
    trust_disk: bool,
    /// This machine's name in the cluster [default: its host name]
    #[arg(long, value_parser = name)]
    name: Option<String>,
    /// The machines that may fail together with this one, such as its rack. Copies and votes go to different zones
    /// [default: its switch in Slurm's topology, or else a zone of its own]
    #[arg(long, value_name = "NAME", value_parser = name)]
    zone: Option<String>,
    /// This machine may be reclaimed: give it no vote, and forget it once it is gone
    #[arg(long, conflicts_with = "found")]
    no_vote: bool,
    /// How long the agent may take to hand its work on after SIGTERM. SIGINT stops it at once [default: 25]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    notice: Option<Duration>,
    /// On notice, stay until the standard input closes, or the notice is up
    #[arg(long, hide = true)]
    stay_for_input: bool,
    /// Where to listen. Nodes listen on the same interface [default: 0.0.0.0, or [::] if it is reached by IPv6]
    #[arg(long, value_name = "HOST[:PORT]", value_parser = connect::address)]
    listen: Option<String>,
    /// Where other machines reach this one [default: --listen, or this machine's address on the way to --join]
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise: Option<String>,
    /// The ports for nodes, one each. Further nodes share the agent's [default: any free port]
    #[arg(long, value_name = "FIRST-LAST", value_parser = ports)]
    node_ports: Option<RangeInclusive<u16>>,
    /// The cores to offer to runs [default: all]
    #[arg(long, value_name = "N")]
    cores: Option<u32>,
    /// The memory to offer to runs' tiles [default: 3/4 of the machine's, or of its cgroup's limit]
    #[arg(long, value_name = "BYTES", value_parser = positive_bytes)]
    memory: Option<u64>,
    /// The NVIDIA cards to offer to floods [default: all that it can see]
    #[arg(long, value_name = "N")]
    gpus: Option<u32>,
    #[command(flatten)]
    policy: Policy,
}

/// The time-outs for a silent machine when `--silence` is not given.
const SILENCE: Duration = Duration::from_secs(4);
const LEAST_SILENCE: Duration = Duration::from_secs(2);

/// The options that the agent which leads the registry applies.
#[derive(clap::Args)]
#[command(next_help_heading = "The same on every machine")]
pub struct Policy {
    /// The most machines that vote in the registry
    #[arg(long, value_name = "N", default_value = "5", value_parser = voters())]
    pub voters: usize,
    /// How long a machine may be silent, or a node paused, before it is replaced. False alarms double it
    /// [default: 4, or 2 for a machine that has been punctual]
    #[arg(long, value_name = "SECONDS", value_parser = silence)]
    silence: Option<Duration>,
    /// How long a voter may be lost before another machine gets its vote
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    replace_voter: Duration,
    /// How long to keep a program or input that no run needs, in case it is submitted again
    #[arg(long, value_name = "SECONDS", default_value = "3600", value_parser = seconds)]
    keep_files: Duration,
    /// How long a machine with --no-vote may be lost before it is forgotten, if nothing needs it
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    forget_after: Duration,
    /// A folder or s3://BUCKET/PREFIX outside the cluster, made by `cluster anchor`. With it, voters that are put back
    /// from backups lose no work unnoticed
    #[arg(long, value_name = "PLACE")]
    pub anchor: Option<Place>,
}

impl Policy {
    /// The options that give another agent this policy.
    pub fn words(&self) -> Vec<String> {
        let mut words = vec![
            format!("--voters={}", self.voters),
            format!("--replace-voter={}", self.replace_voter.as_secs_f64()),
            format!("--keep-files={}", self.keep_files.as_secs_f64()),
            format!("--forget-after={}", self.forget_after.as_secs_f64()),
        ];
        words.extend(self.silence.map(|silence| format!("--silence={}", silence.as_secs_f64())));
        words.extend(self.anchor.iter().map(|anchor| format!("--anchor={anchor}")));
        words
    }
}

pub fn run(args: Args) -> Result<()> {
    let hosting = signals::runtime(args.cores.unwrap_or(Size::of_this_machine().cores) as usize)?;
    let result = signals::block_on(async {
        let mut stop = Stop::new()?;
        let (stay, leave) = tokio::sync::oneshot::channel();
        if args.stay_for_input {
            std::thread::spawn(|| stay.send(std::io::copy(&mut std::io::stdin(), &mut std::io::sink())));
        } else {
            drop(stay);
        }
        let config = configure(args).await?;
        let notice = tokio::sync::Notify::new();
        tokio::select! {
            result = ledgerline_agent::run(config, hosting.handle().clone(), notice.notified(), async { _ = leave.await }) => result,
            _ = stop.heard_urgently(|| notice.notify_one()) => Ok(()),
        }
    });
    hosting.shutdown_background();
    result
}

async fn configure(args: Args) -> Result<Config> {
    let credentials = Credentials::load(&args.credentials).map_err(bad_input)?;
    if *credentials.role() != Role::Machine {
        let (file, role) = (args.credentials.display(), credentials.role());
        return Err(bad_input(format!("{file} holds the credentials of {role}, and an agent needs a machine's")));
    }
    if args.join.is_empty() && !args.found {
        return Err(bad_input("give --join with some of the cluster's agents, or --found to make a new cluster alone"));
    }
    let host = gethostname::gethostname().to_string_lossy().into_owned();
    let (listen, advertise) = addresses(&args, &host).await?;
    let (machine, gpu) = (Size::of_this_machine(), Kind::from_env().map_err(bad_input)?.unwrap_or(Kind::Card));
    let gpus = match args.gpus {
        None => gpu.count().unwrap_or(0),
        Some(gpus) if gpus == 0 || gpu == Kind::Emulated => gpus,
        Some(gpus) => match gpu.count().map_err(|why| bad_input(format!("--gpus {gpus}: {why}")))? {
            found if found < gpus => return Err(bad_input(format!("--gpus is {gpus}, and this machine has {found}"))),
            _ => gpus,
        },
    };
    let Policy { voters, silence, replace_voter, keep_files, forget_after, anchor } = args.policy;
    let (silence, least_silence) = (silence.unwrap_or(SILENCE), silence.unwrap_or(LEAST_SILENCE));
    Ok(Config {
        name: args.name.unwrap_or(if listen.port() == PORT {
            host.clone()
        } else {
            format!("{host}:{}", listen.port())
        }),
        dir: args.dir,
        bookmarks: args.bookmarks,
        credentials,
        listen,
        advertise,
        node_ports: args.node_ports,
        join: args.join,
        found: args.found.then(|| args.credentials.with_added_extension("founded")),
        credentials_file: args.credentials,
        anchor,
        trust_disk: args.trust_disk,
        zone: args.zone.or_else(crate::cluster::zone_in_slurm),
        no_vote: args.no_vote,
        notice: args.notice.unwrap_or(signals::NOTICE),
        size: Size { cores: args.cores.unwrap_or(machine.cores), memory: args.memory.unwrap_or(machine.memory), gpus },
        gpu,
        policy: ledgerline_leader::Policy { voters, silence, least_silence, replace_voter, keep_files, forget_after },
    })
}

/// Where the agent listens, and where it is reached.
async fn addresses(args: &Args, host: &str) -> Result<(SocketAddr, SocketAddr)> {
    let listen = OptionFuture::from(args.listen.as_deref().map(one_address)).await.transpose()?;
    let port = listen.map_or(PORT, |listen| listen.port());
    let advertise = match (&args.advertise, listen) {
        (Some(text), _) => one_address(&connect::with_port(text, port).map_err(bad_input)?).await?,
        (None, Some(listen)) if !listen.ip().is_unspecified() => listen,
        (None, _) => SocketAddr::new(own_ip(&args.join, host).await?, port),
    };
    let listen = listen.unwrap_or(SocketAddr::new(any_address_like(advertise), port));
    if advertise.ip().is_unspecified() || advertise.port() == 0 || listen.port() == 0 {
        return Err(bad_input(format!("nobody could reach an agent at {advertise}: give a fixed address and port")));
    } else if listen.is_ipv4() && advertise.is_ipv6() {
        let fix = format!("give --listen [::]:{port}, or --advertise with an IPv4 address");
        return Err(bad_input(format!("the agent would listen on IPv4 alone, and be reached at {advertise}: {fix}")));
    }
    Ok((listen, advertise))
}

fn any_address_like(other: SocketAddr) -> IpAddr {
    if other.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// The address from which this machine would reach `target`, if it has a route there.
fn source_towards(target: SocketAddr) -> Option<IpAddr> {
    // Connecting a datagram socket only looks up the route: nothing is sent.
    let socket = UdpSocket::bind((any_address_like(target), 0)).ok()?;
    socket.connect(target).ok()?;
    Some(socket.local_addr().ok()?.ip().to_canonical())
}

/// The address of a `host:port`. Of several, it takes one to which this machine has a route, and IPv4 before IPv6.
pub async fn one_address(name: &str) -> Result<SocketAddr> {
    let found = resolve(name).await.map_err(bad_input)?.into_iter();
    let best = found.min_by_key(|&address| (source_towards(address).is_none(), address.is_ipv6()));
    best.ok_or_else(|| bad_input(format!("{name} has no address")))
}

/// The address from which this machine would reach another agent, or else the one that its host name has.
pub async fn own_ip(join: &[String], host: &str) -> Result<IpAddr> {
    for name in join.iter().cloned().chain([format!("{host}:{PORT}")]) {
        let sources = resolve(&name).await.unwrap_or_default().into_iter().filter_map(source_towards);
        if let Some(ip) = sources.filter(|ip| !ip.is_loopback()).min_by_key(IpAddr::is_ipv6) {
            return Ok(ip);
        }
    }
    Err(bad_input("can't tell at which address other machines reach this one: give --advertise or --listen"))
}

fn voters() -> impl TypedValueParser<Value = usize> {
    PossibleValuesParser::new(["1", "3", "5"]).try_map(|voters| voters.parse::<usize>())
}

fn silence(text: &str) -> Result<Duration, String> {
    let enough = Some(seconds(text)?).filter(|silence| silence.as_secs() >= 1);
    enough.ok_or_else(|| "give at least 1 second, since heartbeats come twice a second".into())
}

fn name(text: &str) -> Result<String, String> {
    let plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-:".contains(&byte));
    let fits = plain && (1..=100).contains(&text.len());
    fits.then(|| text.into()).ok_or_else(|| "use 1 to 100 ASCII letters, digits and . _ - :".into())
}

fn ports(text: &str) -> Result<RangeInclusive<u16>, String> {
    let range = text.split_once('-').and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    range.filter(|range| *range.start() > 0 && !range.is_empty()).ok_or_else(|| "give a range such as 7412-7499".into())
}
