//! Finding out whether large packets get from this machine to others and back, and how fast.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ledgerline_coordinator::{LinkSpeed, PROBE_TIME};
use ledgerline_wire::link::{Dialer, Link, Service, within};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

/// More than a jumbo frame holds, so that each way has packets of the full size.
const BYTES: usize = 16 << 10;
/// For how long a link's traffic is watched before it is timed, and for how long at most it is timed.
const WATCHED_FOR: Duration = Duration::from_millis(150);
const TIMED_FOR: Duration = Duration::from_millis(250);
/// How often the agent meanwhile checks that it gets a core.
const TICK: Duration = Duration::from_millis(10);

/// Whether each of these agents has sent a probe back in time.
pub async fn reach(dialer: &Dialer, addresses: &[SocketAddr]) -> Vec<bool> {
    let reaches = async |&address| echo(dialer.dial(address, Service::Probe).await?, BYTES as u64, |_| {}).await;
    join_all(addresses.iter().map(async |address| within(PROBE_TIME, reaches(address)).await.is_ok())).await
}

/// Times this machine's link, by having each of these agents send up to `bytes` back. Agents of one host share no link.
pub async fn time(dialer: &Dialer, addresses: &[SocketAddr], bytes: u64) -> Option<LinkSpeed> {
    let addresses = Vec::from_iter(addresses.iter().filter(|address| !address.ip().is_loopback()));
    addresses.first()?;
    let watch = async {
        let traffic = Traffic::now();
        sleep(WATCHED_FOR).await;
        traffic.busiest_since() as f64 / traffic.at.elapsed().as_secs_f64()
    };
    let dials = addresses.iter().map(|&&address| within(PROBE_TIME / 2, dialer.dial(address, Service::Probe)));
    let (used, links) = tokio::join!(watch, join_all(dials));
    let links = Vec::from_iter(links.into_iter().flatten());
    links.first()?;
    let (traffic, most_back, ticks) = (Traffic::now(), AtomicU64::new(0), AtomicU32::new(0));
    let note = |back| _ = most_back.fetch_max(back, Relaxed);
    let mut echoes = FuturesUnordered::from_iter(links.into_iter().map(|link| echo(link, bytes, note)));
    // The first to finish is the measure, since another's far end may be the slow one.
    let first = async { while let Some(Err(_)) = echoes.next().await {} };
    let tick = async {
        loop {
            sleep(TICK).await;
            ticks.fetch_add(1, Relaxed);
        }
    };
    tokio::select! { _ = timeout(TIMED_FOR, first) => {}, () = tick => {} }
    // The echoes get only a share of a link that is in use. The interface's counters have it all.
    let (carried, took) = (traffic.busiest_since().max(most_back.load(Relaxed)) as f64, traffic.at.elapsed());
    let awake = took.min(TICK * (ticks.load(Relaxed) + 1) * 5 / 4);
    let [least, most] = [took, awake].map(|time| (carried / time.as_secs_f64()) as u64);
    Some(LinkSpeed { used: used as u64, least, most })
}

/// Sends `bytes`, and reads them back. `note` hears how many are back so far.
async fn echo(link: Link, bytes: u64, note: impl Fn(u64)) -> io::Result<()> {
    let (mut from, mut to) = tokio::io::split(link);
    let send = async {
        tokio::io::copy(&mut tokio::io::repeat(0).take(bytes), &mut to).await?;
        to.flush().await
    };
    let receive = async {
        let (mut room, mut back) = (vec![0; BYTES], 0);
        while back < bytes {
            back += Some(from.read(&mut room).await?).filter(|&count| count > 0).ok_or(io::ErrorKind::UnexpectedEof)?
                as u64;
            note(back);
        }
        Ok(())
    };
    tokio::try_join!(send, receive).map(drop)
}

/// Sends another agent's probe back.
pub async fn serve(link: Link) -> io::Result<()> {
    let (mut from, mut to) = tokio::io::split(link);
    // The other agent hangs up once it has measured enough.
    _ = within(PROBE_TIME, tokio::io::copy(&mut from, &mut to)).await;
    Ok(())
}

/// The bytes that each of the machine's interfaces has received and sent.
struct Traffic {
    at: Instant,
    bytes: Vec<u64>,
}

impl Traffic {
    fn now() -> Self {
        Self { at: Instant::now(), bytes: counters(&std::fs::read_to_string("/proc/net/dev").unwrap_or_default()) }
    }

    /// The most that has since passed through one interface in one direction.
    fn busiest_since(&self) -> u64 {
        let now = Self::now().bytes;
        let both = now.iter().zip(&self.bytes).filter(|_| now.len() == self.bytes.len());
        both.map(|(now, then)| now.saturating_sub(*then)).max().unwrap_or(0)
    }
}

/// Each line has an interface's name, eight counts of what it has received, and eight of what it has sent. Bytes come first.
fn counters(table: &str) -> Vec<u64> {
    let lines = table.lines().filter_map(|line| line.rsplit_once(':')).filter(|(name, _)| name.trim() != "lo");
    lines.flat_map(|(_, counts)| counts.split_whitespace().step_by(8).filter_map(|count| count.parse().ok())).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn traffic_is_counted_each_way_and_not_within_the_machine() {
        let table = "Inter-|   Receive |  Transmit\n face |bytes packets|bytes packets\n    \
                     lo: 900 9 0 0 0 0 0 0 900 9 0 0 0 0 0 0\n  eth0:1200 12 0 0 0 0 0 0 3400 34 0 0 0 0 0 0\n";
        assert_eq!(super::counters(table), [1200, 3400]);
    }
}
