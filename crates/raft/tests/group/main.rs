//! Groups on real sockets and files, with members that stop, restart and lose their disks.

mod faults;
mod images;
mod power_cuts;
mod support;
mod upsets;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use ledgerline_raft::Error;
use tokio::time::sleep;

use self::support::{Cluster, ERASE, LARGE, eventually};

#[tokio::test]
async fn one_member_keeps_its_state_through_snapshots_and_restarts() {
    let cluster = Cluster::new(1, 1).await;
    let group = cluster.group(0);
    let replies = futures_util::future::try_join_all((0..5000).map(|item| group.propose(item))).await.unwrap();
    let before = cluster.list().await;
    assert!((0..5000).zip(replies).all(|(item, length)| before[length - 1] == item));
    cluster.stop(0).await;
    cluster.start(0).await;
    cluster.group(0).found().await.unwrap();
    assert_eq!(cluster.list().await, before);
}

#[tokio::test]
async fn a_follower_points_to_the_leader_and_takes_over_when_it_is_lost() {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    let leader = cluster.leader().await;
    let follower = cluster.group((leader + 1) % 3);
    eventually(async || follower.status().borrow().leader).await;
    assert!(matches!(follower.propose(9).await, Err(Error::NotLeader(Some(member))) if member.id == leader as u64));
    assert!(matches!(follower.read(|_| ()).await, Err(Error::NotLeader(_))));
    cluster.stop(leader).await;
    cluster.push(2).await;
    cluster.start(leader).await;
    cluster.holds(leader, 2).await;
    assert_eq!(cluster.list().await, [1, 2]);
}

#[tokio::test]
async fn a_leader_without_a_majority_neither_writes_nor_reads() {
    let cluster = Cluster::new(3, 3).await;
    let leader = cluster.leader().await;
    cluster.stop((leader + 1) % 3).await;
    cluster.stop((leader + 2) % 3).await;
    let group = cluster.group(leader);
    let (written, read) = tokio::join!(group.propose(1), group.read(|_| ()));
    assert!(written.is_err() && read.is_err());
    eventually(async || cluster.leader_now().is_none().then_some(())).await;
}

#[tokio::test]
async fn a_leader_whose_large_messages_are_lost_makes_way() {
    let cluster = Cluster::new(3, 3).await;
    let leader = cluster.leader().await;
    cluster.cuts.send_replace([(leader, LARGE)].into());
    let group = cluster.group(leader);
    tokio::spawn(async move { futures_util::future::join_all((0..1000).map(|item| group.propose(item))).await });
    eventually(async || cluster.leader_now().filter(|&next| next != leader)).await;
}

#[tokio::test]
async fn the_group_comes_back_after_two_or_all_restart_even_if_one_never_does() {
    let cluster = Cluster::new(3, 3).await;
    let rounds: [(&[usize], &[usize]); 3] = [(&[0, 1], &[0, 1]), (&[0, 1, 2], &[0, 1, 2]), (&[0, 1, 2], &[1, 2])];
    for (item, (stopped, started)) in (0..).zip(rounds) {
        cluster.push(item).await;
        cluster.set_voters(&[0, 1, 2]).await;
        for &id in stopped {
            cluster.stop(id).await;
        }
        for &id in started {
            cluster.start(id).await;
        }
        assert_eq!(cluster.list().await, Vec::from_iter(0..=item));
    }
}

/// Item 2 commits on members 0 and 1 only. Member 1's disk then forgets it while 0 is down. In plain Raft, 1 and 2
/// would now elect a leader that lacks it.
async fn forgetful_voter(rebooted: bool, spoil: impl Fn(PathBuf, Vec<u8>)) {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    cluster.holds(1, 1).await;
    cluster.stop(2).await;
    let old = fs::read(cluster.file(1)).unwrap();
    cluster.push(2).await;
    cluster.push(3).await;
    cluster.stop(0).await;
    cluster.stop(1).await;
    spoil(cluster.file(1), old);
    if rebooted {
        cluster.reboot(1);
        // A start that waits must not make the disk pass for proven at the next.
        cluster.start(1).await;
        cluster.stays_leaderless(1).await;
        cluster.stop(1).await;
    }
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.stays_leaderless(PAST_THE_GRACE).await;
    cluster.start(0).await;
    assert_eq!(cluster.list().await, [1, 2, 3]);
    cluster.caught_up(1).await;
    cluster.stop(0).await;
    assert_eq!(cluster.list().await, [1, 2, 3], "once it has caught up, it counts as a voter again");
}

/// Longer than the grace and an election together.
const PAST_THE_GRACE: u32 = 15;

#[tokio::test]
async fn a_voter_with_an_empty_disk_waits_for_the_voter_that_remembers() {
    forgetful_voter(false, |file, _| fs::remove_file(file).unwrap()).await;
}

#[tokio::test]
async fn a_voter_with_a_damaged_disk_waits_for_the_voter_that_remembers() {
    forgetful_voter(false, |file, old| {
        let mut bytes = fs::read(&file).unwrap();
        bytes[old.len() + 1] ^= 1;
        fs::write(file, bytes).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_voter_restored_from_a_file_copy_waits_for_the_voter_that_remembers() {
    forgetful_voter(false, |file, old| {
        // Birth times move in ticks of a few milliseconds.
        std::thread::sleep(Duration::from_millis(20));
        fs::remove_file(&file).unwrap();
        fs::write(file, old).unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_voter_restored_from_a_disk_image_waits_for_the_voter_that_remembers() {
    let put_back = |file, old| fs::write(file, old).unwrap();
    tokio::join!(forgetful_voter(false, put_back), forgetful_voter(true, put_back));
}

#[tokio::test]
async fn after_a_reboot_of_all_with_one_lost_the_others_go_on_once_their_disks_are_vouched_for() {
    let comes_back = async |voters: usize| {
        let cluster = Cluster::new(voters, voters).await;
        cluster.push(1).await;
        for id in 0..voters {
            cluster.stop(id).await;
            cluster.reboot(id);
        }
        for id in 1..voters {
            cluster.start_with(id, &[], true).await;
        }
        assert_eq!(cluster.list().await, [1]);
    };
    tokio::join!(comes_back(5), comes_back(3));
}

#[tokio::test]
async fn a_wiped_founder_neither_founds_again_nor_leads_its_first_membership() {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    cluster.stop(0).await;
    fs::remove_file(cluster.file(0)).unwrap();
    cluster.start_with(0, &[0, 1, 2], false).await;
    cluster.group(0).found().await.unwrap();
    cluster.push(2).await;
    cluster.holds(0, 2).await;
    assert_eq!(cluster.group(0).peek(|list| list.0[0]), 1);
}

/// It is left alone as soon as it knows of any voters, which may be the founding membership, in which it voted alone.
#[tokio::test]
async fn a_wiped_founder_does_not_lead_alone() {
    let cluster = Cluster::new(3, 1).await;
    for item in 0..3 {
        cluster.push(item).await;
    }
    cluster.set_voters(&[0, 1, 2]).await;
    cluster.push(9000).await;
    cluster.stop(0).await;
    cluster.push(9001).await;
    fs::remove_dir_all(cluster.file(0).parent().unwrap()).unwrap();
    cluster.reboot(0);
    cluster.start_with(0, &[1, 2], false).await;
    cluster.group(0).status().wait_for(|status| !status.voters.is_empty()).await.unwrap();
    tokio::join!(cluster.stop(1), cluster.stop(2));
    cluster.stays_leaderless(25).await;
}

#[tokio::test]
async fn one_of_two_voters_is_wiped_and_then_the_other() {
    let cluster = Cluster::new(2, 2).await;
    for id in 0..2 {
        cluster.push(id as u32).await;
        cluster.stop(id).await;
        fs::remove_file(cluster.file(id)).unwrap();
        cluster.start(id).await;
        cluster.caught_up(id).await;
    }
    assert_eq!(cluster.list().await, [0, 1]);
}

/// The survivor can't tell this from having been replaced long ago, by voters that go on elsewhere.
#[tokio::test]
async fn with_two_of_three_voters_wiped_the_group_goes_on_only_when_the_admin_says_so() {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    cluster.holds(2, 1).await;
    for id in 0..3 {
        cluster.stop(id).await;
    }
    (0..2).for_each(|id| fs::remove_file(cluster.file(id)).unwrap());
    for id in 0..3 {
        cluster.start(id).await;
    }
    cluster.stays_leaderless(PAST_THE_GRACE).await;
    cluster.stop(0).await;
    cluster.start_with(0, &[], true).await;
    cluster.caught_up(1).await;
    assert_eq!(cluster.list().await, [1]);
}

#[tokio::test]
async fn a_founder_restored_to_when_it_was_alone_waits_for_its_silent_seeds() {
    let cluster = Cluster::new(3, 1).await;
    let old = fs::read(cluster.file(0)).unwrap();
    cluster.set_voters(&[0, 1, 2]).await;
    cluster.push(1).await;
    for id in 0..3 {
        cluster.stop(id).await;
    }
    fs::write(cluster.file(0), old).unwrap();
    cluster.reboot(0);
    cluster.start_with(0, &[1, 2], false).await;
    cluster.stays_leaderless(PAST_THE_GRACE).await;
    tokio::join!(cluster.start(1), cluster.start(2));
    cluster.holds(0, 1).await;
}

#[tokio::test]
async fn a_founder_restored_to_when_it_was_alone_rejoins_the_grown_group() {
    let cluster = Cluster::new(3, 1).await;
    let old = fs::read(cluster.file(0)).unwrap();
    cluster.set_voters(&[0, 1, 2]).await;
    cluster.push(1).await;
    cluster.stop(0).await;
    cluster.push(2).await;
    fs::write(cluster.file(0), old).unwrap();
    cluster.start(0).await;
    cluster.holds(0, 2).await;
    assert_eq!(cluster.list().await, [1, 2]);
}

#[tokio::test]
async fn a_second_founding_never_mixes_with_the_first() {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    for id in 0..3 {
        cluster.stop(id).await;
    }
    fs::remove_file(cluster.file(0)).unwrap();
    cluster.start(0).await;
    cluster.group(0).found().await.unwrap();
    cluster.group(0).propose(7).await.unwrap();
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.holds(2, 1).await;
    assert_eq!(cluster.group(0).read(|list| list.0.clone()).await.unwrap(), [7]);
    assert!(!cluster.group(2).peek(|list| list.0.contains(&7)));
}

#[tokio::test]
async fn a_dead_voter_and_then_the_leader_are_replaced_from_a_snapshot() {
    let cluster = Cluster::new(5, 3).await;
    let group = cluster.group(cluster.leader().await);
    futures_util::future::join_all((0..3000).map(|item| group.propose(item))).await;
    let before = cluster.list().await;
    assert!(before.len() > 2000 && !cluster.file(3).exists());
    cluster.stop(2).await;
    cluster.set_voters(&[0, 1, 3]).await;
    cluster.set_voters(&[1, 3, 4]).await;
    cluster.stop(0).await;
    cluster.stop(1).await;
    assert_eq!(cluster.list().await, before);
}

/// The faults follow `RAFT_SEED`, and their timing doesn't. One disk at a time forgets, which the group must survive.
async fn random_faults(voters: usize) {
    let cluster = Cluster::new(voters, voters).await;
    let done = std::cell::Cell::new(false);
    let writer = async {
        let mut count = 0;
        while !done.get() {
            cluster.push(count).await;
            count += 1;
            sleep(Duration::from_millis(2)).await;
        }
        count
    };
    let faults = async {
        let mut rng = fastrand::Rng::with_seed(std::env::var("RAFT_SEED").map_or(12, |seed| seed.parse().unwrap()));
        for _ in 0..8 {
            let victim = rng.usize(..voters);
            let old = fs::read(cluster.file(victim)).unwrap();
            sleep(Duration::from_millis(rng.u64(20..300))).await;
            let mut down = Vec::from_iter((0..voters).filter(|&id| id == victim || rng.bool()));
            for &id in &down {
                cluster.stop(id).await;
            }
            match rng.u8(..3) {
                0 => fs::remove_file(cluster.file(victim)).unwrap(),
                1 => fs::write(cluster.file(victim), old).unwrap(),
                _ => fs::write(cluster.file(victim), &old[..rng.usize(..old.len())]).unwrap(),
            }
            rng.shuffle(&mut down);
            for &id in &down {
                cluster.start(id).await;
                sleep(Duration::from_millis(rng.u64(..300))).await;
            }
            cluster.leader().await;
            cluster.caught_up(victim).await;
        }
        done.set(true);
    };
    let (count, ()) = tokio::join!(writer, faults);
    assert_eq!(cluster.list().await, Vec::from_iter(0..count));
}

#[tokio::test]
async fn no_confirmed_item_is_lost_while_members_restart_and_forget() {
    tokio::join!(random_faults(3), random_faults(5));
}

#[tokio::test]
async fn a_restarted_member_writes_its_file_again_before_it_takes_part() {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    let follower = (cluster.leader().await + 1) % 3;
    cluster.holds(follower, 1).await;
    cluster.stop(follower).await;
    let old = fs::File::open(cluster.file(follower)).unwrap();
    cluster.start(follower).await;
    cluster.holds(follower, 1).await;
    assert_eq!(old.metadata().unwrap().nlink(), 0, "the old file may never have been synced");
}

#[tokio::test]
async fn what_is_erased_leaves_the_files_of_former_voters_which_can_vote_again() {
    const SECRET: u32 = 0x5ec2_e75e;
    let cluster = Cluster::new(5, 5).await;
    let has_secret = |id| fs::read(cluster.file(id)).unwrap().windows(4).any(|it| it == SECRET.to_be_bytes());
    cluster.push(SECRET).await;
    eventually(async || (0..5).all(has_secret).then_some(())).await;
    // One of the two loses its vote while it is down, and is never told.
    cluster.stop(4).await;
    cluster.set_voters(&[0, 1, 2]).await;
    cluster.start(4).await;
    cluster.push(ERASE).await;
    eventually(async || (!(0..5).any(has_secret)).then_some(())).await;
    cluster.push(1).await;
    cluster.set_voters(&[3, 4]).await;
    cluster.push(2).await;
    assert_eq!(cluster.list().await, [1, 2]);
}

#[tokio::test]
async fn with_four_of_five_voters_wiped_the_admin_has_to_say_so_only_once() {
    let cluster = Cluster::new(5, 5).await;
    cluster.push(1).await;
    cluster.holds(4, 1).await;
    for id in 0..5 {
        cluster.stop(id).await;
    }
    (0..4).for_each(|id| fs::remove_file(cluster.file(id)).unwrap());
    for id in 0..5 {
        cluster.start_with(id, &[], id == 0).await;
    }
    assert_eq!(cluster.list().await, [1]);
    for id in 0..5 {
        tokio::join!(cluster.caught_up(id), cluster.holds(id, 1));
    }
    // The three that had no word of their own must be a majority.
    tokio::join!(cluster.stop(0), cluster.stop(4));
    cluster.push(2).await;
    assert_eq!(cluster.list().await, [1, 2]);
}
