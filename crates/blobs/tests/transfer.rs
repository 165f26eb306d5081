//! Stores on real sockets and files.

use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::try_join_all;
use ledgerline_blobs::{Blob, Store, Way, put, read, route};
use ledgerline_chunks::Span;
use ledgerline_wire::credentials::{Credentials, Role};
use ledgerline_wire::link::{self, Dialer};
use tokio::net::TcpListener;

const PATIENCE: Duration = Duration::from_secs(300);

struct World {
    dir: tempfile::TempDir,
    machine: Credentials,
    modeler: Dialer,
}

struct Agent {
    store: Store,
    address: SocketAddr,
    /// Links are cut after this many milliseconds.
    patience: Arc<AtomicUsize>,
    /// How many links it has accepted.
    links: Arc<AtomicUsize>,
}

impl World {
    fn new() -> Self {
        let admin = Credentials::new_cluster().unwrap();
        let modeler = Dialer::new(&admin.issue(Role::Modeler("ana".into())).unwrap()).unwrap();
        Self { dir: tempfile::tempdir().unwrap(), machine: admin.issue(Role::Machine).unwrap(), modeler }
    }

    async fn agent(&self) -> Agent {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let store = Store::open(self.path(&address.port().to_string()), address, Dialer::new(&self.machine).unwrap());
        let agent = Agent {
            store: store.unwrap(),
            address,
            patience: Arc::new(AtomicUsize::new(1 << 30)),
            links: Arc::default(),
        };
        let (store, patience, machine) = (agent.store.clone(), agent.patience.clone(), self.machine.clone());
        let links = agent.links.clone();
        let handle = move |_, link| {
            links.fetch_add(1, Ordering::SeqCst);
            let (store, patience) = (store.clone(), Duration::from_millis(patience.load(Ordering::SeqCst) as u64));
            link::within(patience, async move { store.serve(link).await })
        };
        tokio::spawn(async move { link::serve(listener, &machine, handle).await });
        agent
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn file(&self, bytes: usize) -> (PathBuf, Blob) {
        let path = self.path(&format!("file-{bytes}"));
        let mut contents = vec![0; bytes];
        fastrand::Rng::with_seed(bytes as u64).fill(&mut contents);
        fs::write(&path, contents).unwrap();
        (path.clone(), Blob::of_file(&path).unwrap())
    }
}

impl Agent {
    fn damage(&self, blob: Blob, change: impl Fn(&mut Vec<u8>)) {
        let mut contents = fs::read(self.store.path(blob)).unwrap();
        change(&mut contents);
        self.store.remove(blob).unwrap();
        fs::write(self.store.path(blob), contents).unwrap();
    }
}

async fn get(world: &World, sources: &[SocketAddr], blob: Blob) -> std::io::Result<Vec<u8>> {
    let all = |arriving: &mut dyn std::io::Read| {
        let mut bytes = Vec::new();
        arriving.read_to_end(&mut bytes).map(|_| bytes)
    };
    read(&world.modeler, sources, blob, PATIENCE, all).await?
}

#[tokio::test]
async fn files_of_any_size_come_back_the_same() {
    let world = World::new();
    let agent = world.agent().await;
    for bytes in [0, 1, (512 << 10) - 1, 512 << 10, 3_000_001] {
        let (path, blob) = world.file(bytes);
        assert!(!agent.store.has(blob));
        for _ in 0..2 {
            put(&world.modeler, agent.address, &path, blob).await.unwrap();
        }
        assert!(get(&world, &[agent.address], blob).await.unwrap() == fs::read(path).unwrap());
    }
}

#[tokio::test]
async fn a_file_that_changed_or_is_too_big_is_not_stored() {
    let world = World::new();
    let agent = world.agent().await;
    let (path, blob) = world.file(1_000_000);
    let huge = put(&world.modeler, agent.address, &path, Blob { bytes: u64::MAX, ..blob }).await.unwrap_err();
    assert!(huge.to_string().contains("no room"), "{huge}");
    assert!(put(&world.modeler, agent.address, &path, Blob { bytes: 0, ..blob }).await.is_err());
    for bytes in [1_000_000, 999_999] {
        fs::write(&path, vec![1; bytes]).unwrap();
        assert_eq!(put(&world.modeler, agent.address, &path, blob).await.unwrap_err().kind(), ErrorKind::InvalidData);
    }
    assert!(!agent.store.path(blob).exists());
}

#[tokio::test]
async fn a_damaged_copy_is_passed_over_and_made_again() {
    let world = World::new();
    let (bad, good) = (world.agent().await, world.agent().await);
    let (path, blob) = world.file(2_000_000);
    good.store.import(&path).await.unwrap();
    for change in [(|bytes| bytes[5] ^= 1) as fn(&mut Vec<u8>), |bytes| bytes.truncate(700_000)] {
        bad.store.import(&path).await.unwrap();
        bad.damage(blob, change);
        assert!(get(&world, &[bad.address, good.address], blob).await.unwrap() == fs::read(&path).unwrap());
        while bad.store.path(blob).exists() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        bad.store.import(&path).await.unwrap();
        bad.damage(blob, change);
        bad.store.fetch(blob, &[good.address]).await.unwrap();
        assert_eq!(Blob::of_file(&bad.store.path(blob)).unwrap(), blob);
    }
}

type Rot = fn(&mut Vec<u8>);

/// Two agents that have found their copies of a file damaged.
async fn rotten(world: &World, bytes: usize, rots: [Rot; 2]) -> ([Agent; 2], Blob) {
    let (agents, (path, blob)) = ([world.agent().await, world.agent().await], world.file(bytes));
    for (agent, rot) in agents.iter().zip(rots) {
        agent.store.with_labels(blob, vec!["claim".into()], agent.store.import(&path)).await.unwrap();
        agent.damage(blob, rot);
        assert!(!agent.store.verify(blob).await.unwrap());
    }
    (agents, blob)
}

#[tokio::test]
async fn copies_that_are_damaged_in_different_places_mend_each_other() {
    let cases: [(usize, [Rot; 2]); 5] = [
        (100, [|it| it[5] ^= 1, |it| it[7] ^= 1]),
        (900_000, [|it| it[0] ^= 1, |it| it[899_999] ^= 1]),
        (900_000, [|it| it.truncate(500_000), |it| it[4096..90_000].fill(0)]),
        (900_000, [|it| it.push(0), |it| it.clear()]),
        (900_000, [|it| (0..4).for_each(|n| it[n * 200_000] ^= 1), |it| (1..5).for_each(|n| it[n * 170_000] ^= 1)]),
    ];
    for (bytes, rots) in cases {
        let world = World::new();
        let (agents, blob) = rotten(&world, bytes, rots).await;
        for (own, other) in [(&agents[0], &agents[1]), (&agents[1], &agents[0])] {
            own.store.fetch(blob, &[other.address]).await.unwrap();
            assert_eq!((Blob::of_file(&own.store.path(blob)).unwrap(), own.store.set_aside()), (blob, vec![]));
            assert_eq!(own.store.path(blob).parent().unwrap().read_dir().unwrap().count(), 1);
        }
    }
}

#[tokio::test]
async fn a_copy_that_can_not_be_mended_stays_with_its_labels_until_it_is_removed() {
    let world = World::new();
    let ([own, other], blob) = rotten(&world, 50_000, [|it| it[5] ^= 1, |it| it[5] ^= 2]).await;
    assert_eq!(own.store.fetch(blob, &[other.address]).await.unwrap_err().kind(), ErrorKind::NotFound);
    let store = Store::open(world.path(&own.address.port().to_string()), own.address, world.modeler.clone()).unwrap();
    assert_eq!((store.list().unwrap(), store.set_aside(), store.labels().len()), (vec![], vec![blob], 1));
    assert!(store.remove_all([blob]).is_empty());
    assert_eq!(store.path(blob).parent().unwrap().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn with_no_good_copy_nothing_counts_as_read() {
    let world = World::new();
    let agent = world.agent().await;
    let (path, blob) = world.file(1000);
    assert_eq!(get(&world, &[agent.address], blob).await.unwrap_err().kind(), ErrorKind::NotFound);
    agent.store.import(&path).await.unwrap();
    agent.damage(blob, |bytes| bytes[0] ^= 1);
    assert!(get(&world, &[agent.address], blob).await.is_err());
    assert!(read(&world.modeler, &[agent.address], blob, PATIENCE, |_| "reads nothing").await.is_err());
}

#[tokio::test]
async fn a_source_that_falls_silent_is_passed_over() {
    let world = World::new();
    let good = world.agent().await;
    let (path, blob) = world.file(1_000_000);
    good.store.import(&path).await.unwrap();
    // One never shakes hands. The other says that the bytes follow, and sends none.
    let bind = || TcpListener::bind("127.0.0.1:0");
    let (paused, stalling) = (bind().await.unwrap(), bind().await.unwrap());
    let sources = [paused.local_addr().unwrap(), stalling.local_addr().unwrap(), good.address];
    let stall = async |_, mut link: link::Link| {
        link.send(&0u8).await?;
        std::future::pending().await
    };
    let machine = world.machine.clone();
    tokio::spawn(async move { link::serve(stalling, &machine, stall).await });
    let count = |arriving: &mut dyn std::io::Read| std::io::copy(arriving, &mut std::io::sink());
    let patience = Duration::from_secs(2);
    let error = read(&world.modeler, &sources[..2], blob, patience, count).await.unwrap_err().to_string();
    assert_eq!(error.matches("no answer within 2s").count(), 2, "{error}");
    assert_eq!(read(&world.modeler, &sources[1..], blob, patience, count).await.unwrap().unwrap(), blob.bytes);
}

#[tokio::test]
async fn an_offered_file_is_served_but_held_only_once_it_is_kept() {
    let world = World::new();
    let agent = world.agent().await;
    let (path, blob) = world.file(1_000_000);
    let offer = agent.store.offer(&path).await.unwrap();
    assert!(get(&world, &[agent.address], blob).await.unwrap() == fs::read(&path).unwrap());
    assert!(!agent.store.has(blob));
    drop(offer);
    assert_eq!(get(&world, &[agent.address], blob).await.unwrap_err().kind(), ErrorKind::NotFound);
    assert_eq!(agent.store.offer(&path).await.unwrap().keep().await.unwrap(), blob);
    assert!(agent.store.verify(blob).await.unwrap());
}

#[tokio::test]
async fn a_request_with_the_wrong_size_harms_no_copy() {
    let world = World::new();
    let agent = world.agent().await;
    let (path, blob) = world.file(1000);
    agent.store.import(&path).await.unwrap();
    for bytes in [10, 2000] {
        let wrong = Blob { bytes, ..blob };
        assert!(get(&world, &[agent.address], wrong).await.is_err());
        assert!(put(&world.modeler, agent.address, &world.file(bytes as usize).0, wrong).await.is_err());
        assert!(agent.store.verify(blob).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_machines_fetch_at_once_while_some_relays_fail() {
    let world = World::new();
    let source = world.agent().await;
    let blob = source.store.import(world.file(6_000_000).0).await.unwrap();
    let mut agents = Vec::new();
    for index in 0..30 {
        agents.push(world.agent().await);
        if index % 3 == 0 {
            agents[index].patience.store(index, Ordering::SeqCst);
        }
    }
    let sources = [source.address];
    try_join_all(agents.iter().chain(&agents).map(|agent| agent.store.fetch(blob, &sources))).await.unwrap();
    assert!(agents.iter().all(|agent| Blob::of_file(&agent.store.path(blob)).unwrap() == blob));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_busy_source_refers_further_machines_to_its_receivers() {
    let world = World::new();
    let (source, relay, late) = (world.agent().await, world.agent().await, world.agent().await);
    // It is larger than any socket buffer, so a receiver that reads nothing keeps its place.
    let (path, blob) = world.file(64 << 20);
    source.store.import(&path).await.unwrap();
    relay.store.import(&path).await.unwrap();
    let mut stalled = Vec::new();
    for _ in 0..2 {
        let mut link = Dialer::new(&world.machine).unwrap().dial(source.address, link::Service::Blobs).await.unwrap();
        let (get, go) = ((0u8, blob, Some(relay.address), None::<Duration>), 0u8);
        assert_eq!(link.call::<u8>(&get, 100, Duration::from_secs(300)).await.unwrap(), go);
        stalled.push(link);
    }
    late.store.fetch(blob, &[source.address]).await.unwrap();
    assert!(late.store.has(blob));
    assert_eq!(relay.links.load(Ordering::SeqCst), 1);
}

#[tokio::test]
async fn the_list_has_what_was_taken_in_and_not_removed() {
    let world = World::new();
    let store = world.agent().await.store;
    let (path, _) = world.file(10);
    let (wanted, unwanted) =
        (store.offer(&path).await.unwrap().keep().await.unwrap(), store.import(world.file(20).0).await.unwrap());
    fs::remove_file(path).unwrap();
    assert_eq!(store.list().unwrap().len(), 2);
    store.remove(unwanted).unwrap();
    assert_eq!(store.list().unwrap(), [wanted]);
}

#[tokio::test]
async fn an_unreadable_copy_does_not_count_and_stays_until_a_sound_one_replaces_it() {
    let world = World::new();
    let (sound, ailing, (path, blob)) = (world.agent().await, world.agent().await, world.file(1000));
    put(&world.modeler, sound.address, &path, blob).await.unwrap();
    // Nothing is mapped at address 0, so this reads as a bad sector does.
    std::os::unix::fs::symlink("/proc/self/mem", ailing.store.path(blob)).unwrap();
    assert!(!ailing.store.verify(blob).await.unwrap());
    assert_eq!(ailing.store.list().unwrap(), []);
    assert!(ailing.store.path(blob).is_symlink());
    ailing.store.fetch(blob, &[sound.address]).await.unwrap();
    assert_eq!(ailing.store.list().unwrap(), [blob]);
    assert!(ailing.store.verify(blob).await.unwrap());
}

#[tokio::test]
async fn a_scrub_finds_one_rotten_byte_that_nobody_has_read() {
    let world = World::new();
    let (agent, (path, blob)) = (world.agent().await, world.file(3 << 20));
    put(&world.modeler, agent.address, &path, blob).await.unwrap();
    assert!(agent.store.scrub(blob).await.unwrap());
    let (copy, mut bytes) = (agent.store.path(blob), std::fs::read(&path).unwrap());
    bytes[2 << 20] ^= 1;
    std::fs::remove_file(&copy).unwrap();
    std::fs::write(&copy, bytes).unwrap();
    assert!(!agent.store.scrub(blob).await.unwrap());
    assert_eq!(agent.store.list().unwrap(), []);
}

#[tokio::test]
async fn a_file_that_will_not_go_keeps_no_other() {
    let world = World::new();
    let (agent, (_, stuck), (path, sound)) = (world.agent().await, world.file(1000), world.file(2000));
    put(&world.modeler, agent.address, &path, sound).await.unwrap();
    std::fs::create_dir(agent.store.path(stuck)).unwrap();
    assert_eq!(agent.store.remove_all([stuck, sound]).len(), 1);
    assert!(!agent.store.path(sound).exists());
}

/// A holder of a file, and a hundred machines that all want it, with their routes.
async fn crowd(world: &World, path: &std::path::Path) -> (Agent, Vec<(Agent, Vec<SocketAddr>)>) {
    let (holder, agents) = (world.agent().await, futures_util::future::join_all((0..100).map(|_| world.agent())).await);
    holder.store.import(path).await.unwrap();
    let addresses = Vec::from_iter(agents.iter().map(|agent| agent.address));
    (holder, agents.into_iter().zip((0..).map(|place| route(&addresses, place).copied().collect())).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_machine_is_asked_by_more_than_eight_for_a_span_that_all_read() {
    let world = World::new();
    let (path, blob) = world.file(50_000);
    let ((holder, crowd), span) = (crowd(&world, &path).await, Span::whole(blob.into()));
    let relays = Vec::from_iter(crowd.iter().map(|(agent, _)| agent.store.relay()));
    for (relay, (_, route)) in relays.iter().zip(&crowd).rev() {
        let way = Way { route: route.clone(), holders: vec![holder.address], patience: PATIENCE };
        assert!(relay.get_common(&span, &way).await.unwrap() == fs::read(&path).unwrap());
    }
    assert_eq!(holder.links.load(Ordering::SeqCst), 8);
    assert!(crowd.iter().all(|(agent, _)| agent.links.load(Ordering::SeqCst) <= 8));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_route_leads_past_a_machine_that_is_gone_and_waits_for_one_that_is_late() {
    let world = World::new();
    let (path, blob) = world.file(50_000);
    let (holder, crowd) = crowd(&world, &path).await;
    let gone = tokio::net::TcpSocket::new_v4().unwrap();
    gone.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let [above, below, other] = [0, 1, 2].map(|place| &crowd[place].0);
    let (route, holders) = (vec![gone.local_addr().unwrap(), above.address], vec![holder.address]);
    let late = async {
        while above.links.load(Ordering::SeqCst) == 0 {
            tokio::task::yield_now().await;
        }
        above.store.fetch(blob, &holders).await.unwrap();
    };
    let relay = below.store.relay();
    assert!(tokio::join!(relay.fetch(blob, &route, PATIENCE), late).0 && below.store.has(blob));
    let way = Way { route, holders, patience: PATIENCE };
    assert!(other.store.relay().get_common(&Span::whole(blob.into()), &way).await.unwrap() == fs::read(&path).unwrap());
    assert_eq!(holder.links.load(Ordering::SeqCst), 1);
}

/// It takes 20 seconds, for which the relay waits for its own disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_whose_disk_hangs_is_waited_for_only_once() {
    let world = World::new();
    let (holder, hung, asker) = (world.agent().await, world.agent().await, world.agent().await.store.relay());
    let (path, blob) = world.file(50_000);
    holder.store.import(&path).await.and(hung.store.import(&path).await).unwrap();
    // Reads of a pipe with no writer use up the store's turns to read.
    let stuck = world.file(10).1;
    let _pipe = Pipe::at(hung.store.path(stuck));
    let mut reads = Vec::from_iter((0..100).map(|_| Box::pin(hung.store.read_span(Span::whole(stuck.into())))));
    assert!(reads.iter_mut().all(|read| tokio::task::unconstrained(read).now_or_never().is_none()));

    let way = Way { route: vec![hung.address], holders: vec![holder.address], patience: PATIENCE };
    let (span, links) = (Span::whole(blob.into()), || hung.links.load(Ordering::SeqCst));
    assert!(asker.get_common(&span, &way).await.unwrap() == fs::read(&path).unwrap());
    assert_eq!(links(), 1);
    // It has no copy of this one, so that the test need not wait again.
    let next = Span::whole(holder.store.import(world.file(60_000).0).await.unwrap().into());
    asker.get_common(&next, &way).await.unwrap();
    assert_eq!(links(), 1);
}

/// A named pipe. Whoever opens it to read hangs until this is dropped.
struct Pipe(PathBuf);

impl Pipe {
    fn at(path: PathBuf) -> Self {
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        Self(path)
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        let _writer = fs::File::options().read(true).write(true).open(&self.0);
        let _ = fs::remove_file(&self.0);
    }
}

#[test]
fn small_copies_with_many_blank_sectors_mend_each_other() {
    let damaged = |copy: usize| Vec::from_iter((0..512 * 100).map(|at| u8::from(at / 512 % 2 == copy)));
    assert!(ledgerline_blobs::splices([0, 1].map(damaged)).any(|file| !file.contains(&0)));
}

#[tokio::test]
async fn copies_with_many_damaged_places_mend_each_other() {
    let world = World::new();
    let (agents, (path, blob)) = ([world.agent().await, world.agent().await], world.file(1_000_000));
    for (copy, agent) in agents.iter().enumerate() {
        agent.store.import(&path).await.unwrap();
        let mut bytes = fs::read(&path).unwrap();
        (0..900).for_each(|flip| bytes[1024 * flip + 512 * copy] ^= 1);
        fs::remove_file(agent.store.path(blob)).and_then(|()| fs::write(agent.store.path(blob), bytes)).unwrap();
    }
    agents[0].store.fetch(blob, &[agents[1].address]).await.unwrap();
    assert!(fs::read(agents[0].store.path(blob)).unwrap() == fs::read(&path).unwrap());
}

#[tokio::test]
async fn a_copy_without_sums_gets_them_from_its_scrub_and_they_go_with_it() {
    let world = World::new();
    let (store, (path, blob)) = (world.agent().await.store.clone(), world.file(5120));
    fs::copy(path, store.path(blob)).unwrap();
    let sums = store.path(blob).parent().unwrap().with_file_name(format!("sums/{blob}.crc32"));
    assert!(store.scrub(blob).await.unwrap());
    assert_eq!(fs::metadata(&sums).unwrap().len(), 40);
    store.remove(blob).unwrap();
    assert!(!sums.exists());
}

/// Those of 0.6 have no sums until their first scrub.
#[test]
fn copies_of_any_size_without_sums_mend_each_others_flipped_bits() {
    let is_mended = |bytes| {
        let (dir, sound) = (tempfile::tempdir().unwrap(), vec![2; bytes]);
        let blob = Blob { hash: blake3::hash(&sound).into(), bytes: bytes as u64 };
        let disks = [0, 1].map(|copy| {
            let (disk, mut damaged) = (dir.path().join(copy.to_string()), sound.clone());
            let path = Store::path_in(&disk, blob);
            (0..3).for_each(|flip| damaged[bytes / 6 * (2 * flip + copy)] ^= 1);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, damaged)).unwrap();
            disk
        });
        Store::mend_in(&disks, blob, &dir.path().join("whole")).unwrap()
    };
    for bytes in [100, 256 << 10, (256 << 10) + 1, 2 << 20, 9_000_001] {
        assert!(is_mended(bytes), "{bytes}");
    }
}
