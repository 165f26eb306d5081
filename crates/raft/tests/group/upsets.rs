//! Voters that change, or whose addresses do, and whose files are moved, unreadable or put back.

use std::fs;
use std::time::Duration;

use tokio::time::sleep;

use crate::PAST_THE_GRACE;
use crate::support::{Cluster, ERASE, eventually};

/// Three stopped voters that all hold the item 1.
async fn stopped_three() -> Cluster {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    for id in 0..3 {
        cluster.holds(id, 1).await;
    }
    for id in 0..3 {
        cluster.stop(id).await;
    }
    cluster
}

/// Gives a stopped member's file another birth time.
async fn copy_file(cluster: &Cluster, id: usize) {
    // Birth times move in ticks of a few milliseconds.
    sleep(Duration::from_millis(20)).await;
    let copy = cluster.file(id).with_extension("copy");
    fs::copy(cluster.file(id), &copy).and_then(|_| fs::rename(copy, cluster.file(id))).unwrap();
}

#[tokio::test]
async fn voters_that_all_have_new_addresses_find_each_other_through_a_seed() {
    let goes_on = async |copied: bool| {
        let mut cluster = stopped_three().await;
        for id in 0..3 {
            cluster.change_address(id).await;
            if copied {
                copy_file(&cluster, id).await;
                cluster.reboot(id);
            }
        }
        for id in 0..3 {
            cluster.start_with(id, &[0], false).await;
        }
        cluster.push(2).await;
        assert_eq!(cluster.list().await, [1, 2]);
    };
    tokio::join!(goes_on(false), goes_on(true));
}

#[tokio::test]
async fn lost_disks_may_be_replaced_at_new_addresses() {
    let mut cluster = stopped_three().await;
    for id in 1..3 {
        fs::remove_file(cluster.file(id)).unwrap();
        cluster.change_address(id).await;
        cluster.start_with(id, &[0], id == 1).await;
    }
    cluster.start_with(0, &[1, 2], false).await;
    cluster.caught_up(2).await;
    assert_eq!(cluster.list().await, [1]);
}

#[tokio::test]
async fn the_admin_can_vouch_for_a_folder_that_was_moved() {
    let cluster = stopped_three().await;
    copy_file(&cluster, 1).await;
    cluster.reboot(1);
    cluster.start(0).await;
    cluster.start_with(1, &[], true).await;
    assert_eq!(cluster.list().await, [1]);
}

#[tokio::test]
async fn a_voter_whose_file_gives_read_errors_copies_the_others() {
    let cluster = stopped_three().await;
    fs::remove_file(cluster.file(1)).unwrap();
    // Nothing is mapped at address 0, so this reads as a bad sector does.
    std::os::unix::fs::symlink("/proc/self/mem", cluster.file(1)).unwrap();
    for id in 0..3 {
        cluster.start(id).await;
    }
    cluster.caught_up(1).await;
    cluster.stop(0).await;
    assert_eq!(cluster.list().await, [1]);
}

/// Item 2 commits on 0, 1 and 2. Then 0 is silent, and 1 and 2 come back from images.
#[tokio::test]
async fn two_old_images_do_not_vouch_for_each_other() {
    let cluster = Cluster::new(5, 5).await;
    cluster.push(1).await;
    tokio::join!(cluster.stop(3), cluster.stop(4));
    let images = [1, 2].map(|id| (id, fs::read(cluster.file(id)).unwrap()));
    cluster.push(2).await;
    tokio::join!(cluster.stop(0), cluster.stop(1), cluster.stop(2));
    for (id, image) in images {
        fs::write(cluster.file(id), image).unwrap();
        cluster.reboot(id);
    }
    for id in 1..5 {
        cluster.start(id).await;
    }
    cluster.stays_leaderless(PAST_THE_GRACE).await;
    cluster.start(0).await;
    assert_eq!(cluster.list().await, [1, 2]);
}

#[tokio::test]
async fn an_erasure_takes_a_former_voters_damaged_file_too() {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    let damaged = cluster.file(2).with_extension("damaged");
    fs::copy(cluster.file(2), &damaged).unwrap();
    cluster.set_voters(&[0, 1]).await;
    cluster.push(ERASE).await;
    eventually(async || (!damaged.exists()).then_some(())).await;
}

#[tokio::test]
async fn the_founder_may_go_as_soon_as_the_status_says_that_only_the_new_voters_are_needed() {
    let cluster = Cluster::new(5, 1).await;
    let (founder, all) = (cluster.group(0), Vec::from_iter((0..5).map(|id| cluster.member(id))));
    let mut status = founder.status();
    tokio::spawn(async move { founder.set_voters(all).await });
    drop(status.wait_for(|status| status.electorates.first().is_some_and(|oldest| oldest.len() == 5)).await);
    cluster.cuts.send_replace((1..5).map(|id| (0, id)).collect());
    cluster.stop(0).await;
    cluster.push(1).await;
    assert_eq!(cluster.list().await, [1]);
}

#[tokio::test]
async fn a_leader_fails_no_request_for_as_long_as_it_leads() {
    let cluster = Cluster::new(2, 2).await;
    let leader = cluster.leader().await;
    let group = cluster.group(leader);
    cluster.cuts.send_replace([(1 - leader, leader)].into());
    let read = async { group.read(|_| ()).await.is_err() && group.status().borrow().leading };
    let write = async {
        // This outlasts the leader's lease.
        sleep(Duration::from_secs(2)).await;
        group.propose(1).await.is_err() && group.status().borrow().leading
    };
    assert_eq!(tokio::join!(read, write), (false, false));
}
