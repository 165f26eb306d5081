//! Seeded faults of every kind at once, under load. The faults follow the seed, and their timing doesn't.
//!
//! `RAFT_SEEDS=100..200` runs those seeds side by side, and `RAFT_WAVES` sets how many waves of faults each has.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;
use std::{env, fs};

use fastrand::Rng;
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::support::{Cluster, eventually};

const MACHINES: usize = 6;
const SEEDS: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug)]
enum Fault {
    Stop,
    Restart,
    Reboot,
    RebootAll,
    Pause,
    Isolate,
    Split,
    OneWay,
    Heal,
    ChangeVoters,
    Wipe,
    OldImage,
    CutShort,
}

struct Trial {
    cluster: Cluster,
    /// The confirmed items, by their place in the list.
    confirmed: RefCell<BTreeMap<usize, u32>>,
    proposed: Cell<u32>,
    wanted_voters: RefCell<Vec<usize>>,
}

impl Trial {
    /// Writes and reads through one machine, whether or not it should be leading.
    async fn client(&self, id: usize) {
        loop {
            sleep(Duration::from_millis(10)).await;
            let Some(group) = self.cluster.running(id) else { continue };
            let item = self.proposed.replace(self.proposed.get() + 1);
            if let Ok(length) = group.propose(item).await {
                let other = self.confirmed.borrow_mut().insert(length - 1, item);
                assert_eq!(other, None, "two items were confirmed at place {}", length - 1);
            }
            let newest = self.confirmed.borrow().last_key_value().map(|(&place, &item)| (place, item));
            if let Some((place, item)) = newest
                && let Ok(found) = group.read(|list| list.0.get(place).copied()).await
            {
                assert_eq!(found, Some(item), "machine {id} answered without a confirmed item");
            }
        }
    }

    /// Keeps asking for the wanted voters, as an agent that leads does.
    async fn admin(&self, id: usize) {
        loop {
            sleep(Duration::from_millis(100)).await;
            let wanted = Vec::from_iter(self.wanted_voters.borrow().iter().map(|&id| self.cluster.member(id)));
            if let Some(group) = self.cluster.running(id).filter(|group| group.status().borrow().voters != wanted) {
                drop(group.set_voters(wanted).await);
            }
        }
    }

    async fn stop(&self, id: usize) {
        if self.cluster.running(id).is_some() {
            self.cluster.stop(id).await;
        }
    }

    async fn start(&self, id: usize) {
        if self.cluster.running(id).is_none() {
            self.cluster.start_with(id, &SEEDS, false).await;
        }
    }

    async fn restart(&self, ids: &[usize], reboots: bool, meanwhile: impl FnOnce()) {
        join_all(ids.iter().map(|&id| self.stop(id))).await;
        ids.iter().filter(|_| reboots).for_each(|&id| self.cluster.reboot(id));
        meanwhile();
        join_all(ids.iter().map(|&id| self.start(id))).await;
    }

    fn cut(&self, is_cut: impl Fn(usize, usize) -> bool) {
        let pairs = (0..MACHINES).flat_map(|from| (0..MACHINES).map(move |to| (from, to)));
        self.cluster.cuts.send_modify(|cuts| cuts.extend(pairs.filter(|&(from, to)| is_cut(from, to))));
    }

    async fn inflict(&self, fault: Fault, id: usize, image: &[u8], rng: &mut Rng) {
        let (file, side, coin) = (self.cluster.file(id), rng.u8(..), rng.bool());
        let is_inside = |id: usize| side >> id & 1 == 1;
        match fault {
            Fault::Stop => self.stop(id).await,
            Fault::Restart => self.restart(&[id], false, || ()).await,
            Fault::Reboot => self.restart(&[id], true, || ()).await,
            Fault::RebootAll => self.restart(&Vec::from_iter(0..MACHINES), true, || ()).await,
            Fault::Pause => self.cluster.pause(id, Duration::from_millis(rng.u64(500..13_000))),
            Fault::Isolate => self.cut(|from, to| from == id || to == id),
            Fault::Split => self.cut(|from, to| is_inside(from) != is_inside(to)),
            Fault::OneWay => self.cut(|from, to| is_inside(from) && !is_inside(to)),
            Fault::Heal => self.cluster.cuts.send_modify(|cuts| cuts.clear()),
            Fault::ChangeVoters => {
                let mut voters = Vec::from_iter(0..MACHINES);
                rng.shuffle(&mut voters);
                voters.truncate(rng.choice([2, 3, 3, 5]).unwrap());
                voters.sort_unstable();
                self.wanted_voters.replace(voters);
            }
            Fault::Wipe => self.restart(&[id], coin, || drop(fs::remove_file(file))).await,
            Fault::OldImage => self.restart(&[id], coin, || drop(fs::write(file, image))).await,
            Fault::CutShort => {
                let share = rng.f64();
                let cut = |bytes: Vec<u8>| fs::write(&file, &bytes[..(bytes.len() as f64 * share) as usize]);
                self.restart(&[id], coin, || drop(fs::read(&file).and_then(cut))).await;
            }
        }
    }

    /// Ends all faults, and waits until every wanted voter has its vote.
    async fn mend(&self) {
        self.cluster.cuts.send_modify(|cuts| cuts.clear());
        join_all((0..MACHINES).map(|id| self.start(id))).await;
        let voters = self.wanted_voters.borrow().clone();
        self.cluster.set_voters(&voters).await;
        let before = self.confirmed.borrow().len();
        eventually(async || {
            let status = self.cluster.group(self.cluster.leader().await).status().borrow().clone();
            let is_whole = status.caught_up && status.absent.is_empty() && status.voters.len() == voters.len();
            (is_whole && self.confirmed.borrow().len() > before + 3).then_some(())
        })
        .await;
    }

    /// In each wave one disk at most forgets, which the group must survive. Its image may be of any age.
    async fn waves(&self, seed: u64, count: usize) {
        use Fault::*;
        let mut rng = Rng::with_seed(seed);
        let image = |id| fs::read(self.cluster.file(id)).unwrap_or_default();
        let mut images = Vec::from_iter((0..MACHINES).map(image));
        sleep(Duration::from_millis(50)).await;
        self.wanted_voters.replace(Vec::from_iter(0..rng.choice([2, 3, 3, 5]).unwrap()));
        self.mend().await;
        for wave in 0..count {
            (0..MACHINES).filter(|_| rng.u8(..3) == 0).for_each(|id| images[id] = image(id));
            let harmless = [Stop, Restart, Reboot, RebootAll, Pause, Isolate, Split, OneWay, Heal, ChangeVoters];
            let mut faults = Vec::from_iter((0..rng.usize(2..6)).map(|_| rng.choice(harmless).unwrap()));
            faults.push(rng.choice([Wipe, Wipe, OldImage, OldImage, CutShort]).unwrap());
            rng.shuffle(&mut faults);
            for fault in faults {
                let voter = rng.choice(self.wanted_voters.borrow().clone()).unwrap();
                let victims = [self.cluster.leader_now().unwrap_or(voter), voter, voter, rng.usize(..MACHINES)];
                let id = rng.choice(victims).unwrap();
                println!("seed {seed}, wave {wave}: {fault:?} {id}, with voters {:?}", self.wanted_voters.borrow());
                self.inflict(fault, id, &images[id], &mut rng).await;
                sleep(Duration::from_millis(rng.choice([0, 0, 5, 30, 200, 1000, 3000]).unwrap())).await;
            }
            // Sometimes the faults outlast the time for which members wait for a silent voter.
            sleep(Duration::from_secs(rng.choice([0, 0, 3, 14]).unwrap())).await;
            self.mend().await;
        }
    }

    /// In each wave five voters lose power amid other faults. One stays away and one has an old disk, and the four must
    /// confirm more.
    async fn power_cuts(&self, seed: u64, count: usize) {
        use Fault::*;
        let mut rng = Rng::with_seed(seed);
        let mut machines = Vec::from_iter(0..MACHINES);
        self.wanted_voters.replace(Vec::from_iter(0..5));
        self.mend().await;
        for wave in 0..count {
            let before = self.wanted_voters.borrow().clone();
            let old = rng.choice(before).unwrap();
            let image = fs::read(self.cluster.file(old)).unwrap();
            // The image may be from before a change of voters.
            rng.shuffle(&mut machines);
            let mut voters = machines[..5].to_vec();
            voters.sort_unstable();
            self.wanted_voters.replace(voters.clone());
            self.mend().await;
            // Two fall behind, so that the last commits have a bare majority.
            let others = Vec::from_iter(machines[..5].iter().copied().filter(|&id| id != old));
            for &id in &others[..2] {
                self.inflict(rng.choice([Stop, Isolate, Heal]).unwrap(), id, &[], &mut rng).await;
            }
            sleep(Duration::from_millis(rng.choice([0, 30, 200, 3000]).unwrap())).await;
            let gone = rng.choice([others[2], others[3], others[0]]).unwrap();
            println!("seed {seed}, wave {wave}: of {voters:?}, {old} is old and {gone} is gone");
            join_all((0..MACHINES).map(|id| self.stop(id))).await;
            (0..MACHINES).for_each(|id| self.cluster.reboot(id));
            fs::write(self.cluster.file(old), image).unwrap();
            self.cluster.cuts.send_modify(|cuts| cuts.clear());
            let before = self.confirmed.borrow().len();
            for id in machines.iter().copied().filter(|&id| id != gone) {
                self.start(id).await;
                sleep(Duration::from_millis(rng.choice([0, 0, 200, 1000]).unwrap())).await;
            }
            eventually(async || (self.confirmed.borrow().len() > before + 3).then_some(())).await;
            self.mend().await;
        }
    }

    async fn check(&self) {
        let read = async || self.cluster.group(self.cluster.leader().await).read(|list| list.0.clone()).await.ok();
        let copies = Vec::from_iter((0..MACHINES).map(|id| self.cluster.group(id).peek(|list| list.0.clone())));
        let list = eventually(read).await;
        for (&place, item) in self.confirmed.borrow().iter() {
            assert_eq!(list.get(place), Some(item), "a confirmed item is lost");
        }
        assert!(copies.iter().all(|copy| list.starts_with(copy)), "a member has applied another history");
        for (term, leaders) in self.cluster.leaders.lock().iter() {
            assert_eq!(leaders.len(), 1, "term {term} had the leaders {leaders:?}");
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run(seed: u64, waves: usize, only_power_cuts: bool) {
    let (cluster, wanted_voters) = (Cluster::new(MACHINES, 1).await, RefCell::new(vec![0]));
    let trial = Trial { cluster, confirmed: RefCell::default(), proposed: Cell::new(0), wanted_voters };
    let load = join_all((0..MACHINES).map(async |id| tokio::join!(trial.client(id), trial.admin(id))));
    let faults =
        async { if only_power_cuts { trial.power_cuts(seed, waves).await } else { trial.waves(seed, waves).await } };
    tokio::select! {
        _ = load => unreachable!(),
        // The limit only turns a hang into a failure.
        ended = timeout(Duration::from_secs(200) * waves as u32, faults) => ended.unwrap(),
    }
    trial.check().await;
    let (items, terms) = (trial.confirmed.borrow().len(), trial.cluster.leaders.lock().len());
    println!("seed {seed} passed, with {items} confirmed items and {terms} leaders");
}

fn run_seeds(seeds: &str, waves: usize, only_power_cuts: bool) {
    let seeds = env::var("RAFT_SEEDS").unwrap_or(seeds.into());
    let (first, end) = seeds.split_once("..").unwrap();
    let waves = env::var("RAFT_WAVES").map_or(waves, |waves| waves.parse().unwrap());
    std::thread::scope(|scope| {
        for seed in first.parse().unwrap()..end.parse().unwrap() {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || run(seed, waves, only_power_cuts)).unwrap();
        }
    });
}

#[test]
fn there_is_one_leader_a_term_and_no_confirmed_item_is_lost() {
    run_seeds("0..6", 4, false);
}

#[test]
fn after_a_power_cut_four_of_five_go_on_and_no_confirmed_item_is_lost() {
    run_seeds("0..3", 2, true);
}
