//! How a client finds its cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use ledgerline_api::client::{self, Client};
use ledgerline_api::options::LONGEST;
use ledgerline_api::witness::Witness;
use ledgerline_api::{Reply, Request};
use ledgerline_files::{WITNESS_FOLDER, WITNESS_PREFIX};
use ledgerline_wire::credentials::Credentials;
use ledgerline_wire::link::Dialer;
use rustix::process::{Resource, getrlimit};

use crate::exit;

/// The port of an agent whose address names none.
pub const PORT: u16 = 7411;
const WITNESS_KEPT: Duration = Duration::from_secs(30 * 24 * 3600);

/// The options of every command that talks to a standing cluster.
#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Reaching the cluster")]
pub struct Connect {
    /// Some of the cluster's agents, separated by commas. One that is up is enough
    #[arg(long, env = "LEDGERLINE_CLUSTER", value_name = "HOST[:PORT]", value_delimiter = ',', value_parser = address)]
    pub cluster: Vec<String>,
    /// Your credentials file
    #[arg(long, env = "LEDGERLINE_CREDENTIALS", value_name = "FILE")]
    pub credentials: Option<PathBuf>,
    /// How long to keep trying while the cluster doesn't answer
    #[arg(long, env = "LEDGERLINE_PATIENCE", value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    pub patience: Duration,
}

impl Connect {
    /// A client of that cluster. It connects on first use.
    pub fn client(&self) -> Result<Client> {
        if self.cluster.is_empty() {
            return Err(exit::bad_input("say where the cluster is, with --cluster HOST or LEDGERLINE_CLUSTER"));
        }
        let credentials = self.load_credentials()?;
        let client = Client::new(Dialer::new(&credentials)?, self.cluster.clone(), self.patience);
        Ok(client.with_witness(Witness::open(witness_file(&credentials))))
    }

    /// Forgets what the registry has confirmed to these credentials.
    pub fn forget_confirmed(&self) -> Result<()> {
        Witness::open(witness_file(&self.load_credentials()?)).forget();
        Ok(())
    }

    fn load_credentials(&self) -> Result<Credentials> {
        let missing = || exit::bad_input("give your credentials, with --credentials FILE or LEDGERLINE_CREDENTIALS");
        Credentials::load(self.credentials.as_ref().ok_or_else(missing)?).map_err(exit::bad_input)
    }
}

/// Where this user keeps what was last confirmed to these credentials.
fn witness_file(credentials: &Credentials) -> Option<PathBuf> {
    // The first byte would end the process.
    if getrlimit(Resource::Fsize).current == Some(0) {
        return None;
    }
    let folder = |name| std::env::var_os(name).map(PathBuf::from).filter(|folder| folder.is_absolute());
    let folder = folder("XDG_STATE_HOME").or_else(|| Some(folder("HOME")?.join(".local/state")))?.join(WITNESS_FOLDER);
    std::fs::create_dir_all(&folder).ok()?;
    let own = folder.join(format!("{WITNESS_PREFIX}{}", &blake3::hash(credentials.to_pem().as_bytes()).to_hex()[..16]));
    // Each Slurm job has credentials of its own, so a new file clears the old ones away.
    if !own.exists() {
        let is_old = |file: &std::fs::DirEntry| {
            let age = file.metadata().and_then(|it| it.modified()).ok().and_then(|at| at.elapsed().ok());
            file.file_name().to_string_lossy().starts_with(WITNESS_PREFIX) && age > Some(WITNESS_KEPT)
        };
        folder.read_dir().ok()?.flatten().filter(is_old).for_each(|file| _ = std::fs::remove_file(file.path()));
    }
    Some(own)
}

/// Like [`Client::call`], with a refusal as exit code 2.
pub async fn call(client: &mut Client, request: &Request) -> Result<Reply> {
    client.call(request).await.map_err(|error| match error {
        client::Error::Refused(_) => exit::bad_input(error),
        _ => error.into(),
    })
}

/// The error for a reply of the wrong kind.
pub fn unexpected(reply: &Reply) -> anyhow::Error {
    anyhow::anyhow!("the cluster's reply makes no sense here, so it may run another release: {reply:?}")
}

/// Parses `HOST` or `HOST:PORT` into `HOST:PORT`. An IPv6 address with a port goes in brackets.
pub fn address(text: &str) -> Result<String, String> {
    with_port(text, PORT)
}

/// Like [`address`], with another default port.
pub fn with_port(text: &str, default: u16) -> Result<String, String> {
    let text = text.trim();
    if let Ok(ip) = text.trim_matches(['[', ']']).parse::<std::net::IpAddr>() {
        return Ok(std::net::SocketAddr::new(ip, default).to_string());
    }
    match text.rsplit_once(':') {
        None if !text.is_empty() => Ok(format!("{text}:{default}")),
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err(format!("give a host name or address, with a port if it is not {default}")),
    }
}

/// Parses a time such as `30` or `0.5`.
pub fn seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=LONGEST.as_secs_f64()).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or_else(|| "give seconds, such as 30 or 0.5, up to a year".into())
}
