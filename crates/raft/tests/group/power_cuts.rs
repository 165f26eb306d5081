//! All voters lose power, and not all come back.

use std::fs;
use std::time::Duration;

use futures_util::future::join_all;

use crate::PAST_THE_GRACE;
use crate::support::{Cluster, eventually};

async fn cut_power(cluster: &Cluster, voters: usize) {
    join_all((0..voters).filter(|&id| cluster.running(id).is_some()).map(|id| cluster.stop(id))).await;
    (0..voters).for_each(|id| cluster.reboot(id));
}

/// Item 2 commits on 0, 1 and 2 alone. Member 0 stays away, and the `old` one comes back from before the item.
async fn four_of_five_come_back(old: Option<usize>, as_a_copy: bool) {
    let cluster = Cluster::new(5, 5).await;
    cluster.push(1).await;
    tokio::join!(cluster.stop(3), cluster.stop(4));
    let image = old.map(|id| (cluster.file(id), fs::read(cluster.file(id)).unwrap()));
    cluster.push(2).await;
    cut_power(&cluster, 5).await;
    if let Some((file, bytes)) = image {
        if as_a_copy {
            // Birth times move in ticks of a few milliseconds.
            tokio::time::sleep(Duration::from_millis(20)).await;
            fs::remove_file(&file).unwrap();
        }
        fs::write(file, bytes).unwrap();
    }
    join_all((1..5).map(|id| cluster.start_with(id, &[0, 1, 2, 3, 4], false))).await;
    cluster.push(3).await;
    assert_eq!(cluster.list().await, [1, 2, 3]);
    cluster.start(0).await;
    join_all((0..5).map(|id| cluster.holds(id, 3))).await;
    assert_eq!(cluster.list().await, [1, 2, 3]);
}

#[tokio::test]
async fn four_of_five_go_on_unaided_with_every_commit_although_one_disk_is_old() {
    let cases = [(None, false), (Some(1), false), (Some(2), false), (Some(1), true)];
    join_all(cases.map(|(old, as_a_copy)| four_of_five_come_back(old, as_a_copy))).await;
}

#[tokio::test]
async fn two_of_three_and_three_of_five_wait_and_say_for_whom() {
    let waits = async |voters: usize, back: usize| {
        let cluster = Cluster::new(voters, voters).await;
        cluster.push(1).await;
        cut_power(&cluster, voters).await;
        join_all((0..back).map(|id| cluster.start(id))).await;
        cluster.stays_leaderless(PAST_THE_GRACE).await;
        let why = eventually(async || cluster.group(0).status().borrow().waits.clone()).await;
        assert!(why.contains(&cluster.member(back).address.to_string()) && why.contains("--trust-disk"), "{why}");
        cluster.start(back).await;
        assert_eq!(cluster.list().await, [1]);
    };
    tokio::join!(waits(3, 2), waits(5, 3));
}

/// Two old disks are more than the rule allows for. But an agent or a client that remembers the item stops them.
#[tokio::test]
async fn a_witness_stops_four_of_five_of_which_two_are_old() {
    let cluster = Cluster::new(5, 5).await;
    cluster.push(1).await;
    tokio::join!(cluster.stop(3), cluster.stop(4));
    let images = [1, 2].map(|id| (cluster.file(id), fs::read(cluster.file(id)).unwrap()));
    cluster.push(2).await;
    *cluster.remembered.lock() = Some(cluster.confirmation().await);
    cut_power(&cluster, 5).await;
    images.into_iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    join_all((1..5).map(|id| cluster.start(id))).await;
    cluster.stays_leaderless(PAST_THE_GRACE).await;
    cluster.start(0).await;
    assert_eq!(cluster.list().await, [1, 2]);
}
