//! Machines that each run one member, behind links that can be cut.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use ledgerline_raft::{Config, Group, Machine, Member, Seeds};
use ledgerline_wire::confirmation::Confirmation;
use ledgerline_wire::credentials::{Credentials, Role};
use ledgerline_wire::frame::HEADER_BYTES;
use ledgerline_wire::link::{self, Dialer, Link, Service};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::sleep;

/// The pairs of machines whose messages, from the first to the second, are held up.
type Cuts = watch::Sender<BTreeSet<(usize, usize)>>;

/// In place of the second machine of a cut: the first one's large messages are held up, to whomever they go.
pub const LARGE: usize = usize::MAX;

/// The command that empties a [`List`], and leaves none of its items in any file.
pub const ERASE: u32 = u32::MAX;

/// An item that confirms nothing to anybody.
pub const CHORE: u32 = u32::MAX - 1;

#[derive(Default, Serialize, Deserialize)]
pub struct List(pub Vec<u32>);

impl Machine for List {
    type Command = u32;
    type Reply = usize;
    type OldState = Self;
    type OldCommand = u32;

    fn apply(&mut self, item: u32) -> usize {
        match item {
            ERASE => self.0.clear(),
            _ => self.0.push(item),
        }
        self.0.len()
    }

    fn confirms(item: &u32) -> bool {
        *item != CHORE
    }

    fn erases(item: &u32) -> bool {
        *item == ERASE
    }
}

/// A machine keeps its port while its member is down, so that no other test can take it.
struct Host {
    address: SocketAddr,
    member: Arc<watch::Sender<Option<Group<List>>>>,
    /// Its one thread, which a pause blocks.
    runtime: Option<Runtime>,
}

impl Drop for Host {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

pub struct Cluster {
    dir: tempfile::TempDir,
    credentials: Credentials,
    hosts: Vec<Host>,
    pub cuts: Cuts,
    /// What the machine of each member that starts knows to be confirmed.
    pub remembered: Mutex<Option<Confirmation>>,
    /// For each term, the machines that have led in it.
    pub leaders: Arc<Mutex<BTreeMap<u64, BTreeSet<usize>>>>,
}

impl Cluster {
    /// Starts `count` members. The first founds the group, and the first `voters` vote.
    pub async fn new(count: usize, voters: usize) -> Self {
        let credentials = Credentials::new_cluster().unwrap().issue(Role::Machine).unwrap();
        let (hosts, cuts, remembered, leaders) = Default::default();
        let mut cluster = Self { dir: tempfile::tempdir().unwrap(), credentials, hosts, cuts, remembered, leaders };
        for id in 0..count {
            cluster.add_host().await;
            cluster.start(id).await;
        }
        cluster.group(0).found().await.unwrap();
        cluster.set_voters(&Vec::from_iter(0..voters)).await;
        cluster
    }

    async fn add_host(&mut self) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let runtime = Some(Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());
        let host = Host { address: listener.local_addr().unwrap(), member: Arc::default(), runtime };
        let inner = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (behind, dialer) = (inner.local_addr().unwrap(), Dialer::new(&self.credentials).unwrap());
        let (id, cuts, credentials) = (self.hosts.len(), self.cuts.clone(), self.credentials.clone());
        let forward = move |_, link| {
            let (dialer, cuts) = (dialer.clone(), cuts.clone());
            async move { relay(link, dialer.dial(behind, Service::Raft).await?, id, cuts).await }
        };
        tokio::spawn(async move { link::serve(listener, &credentials, forward).await });
        let (member, credentials) = (host.member.clone(), self.credentials.clone());
        // As in an agent, a link stays with the member that was open when it came.
        let handle = move |_, link| {
            let member = member.borrow().clone();
            async move {
                let Some(group) = member else { return Ok(()) };
                group.serve(link).await
            }
        };
        self.hosts.push(host);
        self.runtime(id).spawn(async move { link::serve(inner, &credentials, handle).await });
    }

    /// Moves a stopped member's machine to another port. Cuts don't apply to it there.
    pub async fn change_address(&mut self, id: usize) {
        self.add_host().await;
        self.hosts.swap_remove(id);
    }

    fn runtime(&self, id: usize) -> &Runtime {
        self.hosts[id].runtime.as_ref().unwrap()
    }

    pub fn pause(&self, id: usize, time: Duration) {
        self.runtime(id).spawn(async move { std::thread::sleep(time) });
    }

    pub fn member(&self, id: usize) -> Member {
        Member { id: id as u64, address: self.hosts[id].address }
    }

    pub fn running(&self, id: usize) -> Option<Group<List>> {
        self.hosts[id].member.borrow().clone()
    }

    pub fn file(&self, id: usize) -> PathBuf {
        self.dir.path().join(id.to_string()).join("raft.log")
    }

    pub fn group(&self, id: usize) -> Group<List> {
        self.running(id).unwrap()
    }

    pub async fn start(&self, id: usize) {
        self.start_with(id, &[], false).await;
    }

    pub fn bookmarks(&self, id: usize) -> PathBuf {
        self.dir.path().join(format!("memory-{id}"))
    }

    /// Empties a stopped member's machine's memory.
    pub fn reboot(&self, id: usize) {
        fs::remove_dir_all(self.bookmarks(id)).unwrap();
    }

    pub async fn start_with(&self, id: usize, seeds: &[usize], trust_disk: bool) {
        fs::create_dir_all(self.bookmarks(id)).unwrap();
        let addresses = seeds.iter().map(|&seed| self.hosts[seed].address).collect();
        let config = Config {
            id: id as u64,
            address: self.hosts[id].address,
            dir: self.file(id).parent().unwrap().into(),
            bookmarks: self.bookmarks(id),
            trust_disk: std::sync::Arc::new(trust_disk.into()),
            dialer: Dialer::new(&self.credentials).unwrap(),
            seeds: watch::channel(Seeds { addresses, unresolved: Vec::new() }).1,
            hints: Vec::new(),
            confirmed: *self.remembered.lock(),
        };
        let group = self.runtime(id).spawn(Group::open(config)).await.unwrap().unwrap();
        let (mut status, leaders) = (group.status(), self.leaders.clone());
        self.hosts[id].member.send_replace(Some(group));
        tokio::spawn(async move {
            while status.changed().await.is_ok() {
                let now = status.borrow_and_update();
                if now.leading {
                    leaders.lock().entry(now.term).or_default().insert(id);
                }
            }
        });
    }

    pub async fn stop(&self, id: usize) {
        self.hosts[id].member.send_replace(None).unwrap().shutdown().await;
    }

    pub fn leader_now(&self) -> Option<usize> {
        self.hosts
            .iter()
            .position(|host| host.member.borrow().as_ref().is_some_and(|group| group.status().borrow().leading))
    }

    pub async fn leader(&self) -> usize {
        eventually(async || self.leader_now()).await
    }

    pub async fn set_voters(&self, ids: &[usize]) {
        let voters = Vec::from_iter(ids.iter().map(|&id| self.member(id)));
        eventually(async || self.group(self.leader().await).set_voters(voters.clone()).await.ok()).await;
        for &id in ids {
            self.caught_up(id).await;
        }
    }

    pub async fn caught_up(&self, id: usize) {
        eventually(async || self.group(id).status().borrow().caught_up.then_some(())).await;
    }

    pub async fn push(&self, item: u32) {
        eventually(async || self.group(self.leader().await).propose(item).await.ok()).await;
    }

    /// The leader's list, without the repeats that a retried push can leave.
    pub async fn list(&self) -> Vec<u32> {
        let mut list =
            eventually(async || self.group(self.leader().await).read(|list| list.0.clone()).await.ok()).await;
        list.dedup();
        list
    }

    /// What an agent or a client would keep now.
    pub async fn confirmation(&self) -> Confirmation {
        eventually(async || self.group(self.leader().await).confirmation()).await
    }

    pub async fn until_leaderless(&self) {
        eventually(async || self.leader_now().is_none().then_some(())).await;
    }

    pub async fn holds(&self, id: usize, item: u32) {
        eventually(async || self.group(id).peek(|list| list.0.contains(&item)).then_some(())).await;
    }

    pub async fn stays_leaderless(&self, seconds: u32) {
        for _ in 0..seconds * 20 {
            assert_eq!(self.leader_now(), None);
            sleep(Duration::from_millis(50)).await;
        }
    }
}

/// The limit only turns a hang into a failure.
pub async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let tries = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(90), tries).await.expect("it never happened")
}

/// Passes on the requests that come to machine `to`, and their replies. What a cut holds up arrives after it heals.
async fn relay(mut caller: Link, mut member: Link, to: usize, cuts: Cuts) -> io::Result<()> {
    async fn read(link: &mut Link) -> io::Result<Vec<u8>> {
        let mut frame = vec![0; HEADER_BYTES];
        link.read_exact(&mut frame).await?;
        frame.resize(HEADER_BYTES + u32::from_le_bytes(frame[1..].try_into().unwrap()) as usize, 0);
        link.read_exact(&mut frame[HEADER_BYTES..]).await.map(|_| frame)
    }
    loop {
        let request = read(&mut caller).await?;
        let from = postcard::take_from_bytes::<Member>(&request[HEADER_BYTES..]).unwrap().0.id as usize;
        pass(&request, &mut member, (from, to), &cuts).await?;
        pass(&read(&mut member).await?, &mut caller, (to, from), &cuts).await?;
    }
}

async fn pass(frame: &[u8], link: &mut Link, way: (usize, usize), cuts: &Cuts) -> io::Result<()> {
    let is_cut = |cuts: &BTreeSet<_>| cuts.contains(&way) || frame.len() > 500 && cuts.contains(&(way.0, LARGE));
    drop(cuts.subscribe().wait_for(|cuts| !is_cut(cuts)).await);
    link.write_all(frame).await?;
    link.flush().await
}
