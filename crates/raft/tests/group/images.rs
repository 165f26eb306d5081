//! Old images that were believed, since nobody within reach knew better.

use std::fs;

use futures_util::future::join_all;
use ledgerline_wire::confirmation::Confirmation;

use crate::PAST_THE_GRACE;
use crate::support::{CHORE, Cluster, ERASE};

/// The group grows from its `first` voters by two, and commits items 0 and 1. The first are then put back to before that, go on
/// alone, and commit a chore. The later two are left stopped, and a last member has never voted.
async fn branched(first: usize) -> Cluster {
    branched_after(first).await.0
}

/// The same, with the confirmation of item 1.
async fn branched_after(first: usize) -> (Cluster, Confirmation) {
    let cluster = Cluster::new(first + 3, first).await;
    let images = Vec::from_iter((0..first).map(|id| fs::read(cluster.file(id)).unwrap()));
    // The group grows in the very term that comes next for the images.
    for id in 0..first {
        cluster.stop(id).await;
        cluster.start(id).await;
    }
    cluster.set_voters(&Vec::from_iter(0..first + 2)).await;
    // So many that no number of elections makes the branch the longer log.
    join_all((0..100).map(|_| cluster.push(0))).await;
    cluster.push(1).await;
    let confirmed = cluster.confirmation().await;
    tokio::join!(cluster.holds(first, 1), cluster.holds(first + 1, 1));
    for id in 0..first + 2 {
        cluster.stop(id).await;
    }
    for (id, image) in images.into_iter().enumerate() {
        fs::write(cluster.file(id), image).unwrap();
        cluster.reboot(id);
        cluster.start(id).await;
    }
    cluster.push(CHORE).await;
    (cluster, confirmed)
}

async fn later_voters_return(first: usize, rebooted: bool) {
    let cluster = branched(first).await;
    for id in first..first + 2 {
        if rebooted {
            cluster.reboot(id);
        }
        cluster.start(id).await;
    }
    for id in 0..first + 2 {
        cluster.holds(id, 1).await;
    }
    cluster.push(2).await;
    assert_eq!(cluster.list().await, [0, 1, 2]);
}

#[tokio::test]
async fn images_from_before_the_group_grew_give_way_to_the_later_voters() {
    tokio::join!(later_voters_return(1, true), later_voters_return(1, false), later_voters_return(3, true));
}

#[tokio::test]
async fn a_former_voter_undoes_nothing_after_all_voters_were_restored() {
    let cluster = Cluster::new(2, 1).await;
    cluster.push(1).await;
    let backup = fs::read(cluster.file(0)).unwrap();
    for _ in 0..3 {
        cluster.stop(0).await;
        cluster.start(0).await;
        cluster.leader().await;
    }
    cluster.set_voters(&[0, 1]).await;
    cluster.push(ERASE).await;
    cluster.push(9).await;
    cluster.set_voters(&[0]).await;
    tokio::join!(cluster.stop(0), cluster.stop(1));
    fs::write(cluster.file(0), backup).unwrap();
    cluster.reboot(0);
    cluster.start(0).await;
    cluster.push(2).await;
    cluster.stop(0).await;
    cluster.reboot(0);
    cluster.start(1).await;
    cluster.start_with(0, &[1], false).await;
    assert_eq!(cluster.list().await, [1, 2]);
    cluster.set_voters(&[1]).await;
    cluster.stop(0).await;
    assert_eq!(cluster.list().await, [1, 2]);
}

#[tokio::test]
async fn a_restored_majority_that_has_confirmed_work_keeps_it_and_takes_a_later_voter_in() {
    let cluster = branched(3).await;
    cluster.push(9).await;
    cluster.start(3).await;
    cluster.set_voters(&[0, 1, 3]).await;
    cluster.holds(3, 9).await;
    assert_eq!(cluster.list().await, [CHORE, 9]);
}

#[tokio::test]
async fn one_later_voter_stops_an_image_from_leading() {
    let cluster = branched(1).await;
    cluster.reboot(1);
    cluster.start(1).await;
    cluster.until_leaderless().await;
    cluster.start(2).await;
    assert_eq!(cluster.list().await, [0, 1]);
}

#[tokio::test]
async fn an_image_that_has_restarted_gives_way_all_the_same() {
    let cluster = branched(1).await;
    cluster.stop(0).await;
    cluster.start(0).await;
    cluster.leader().await;
    tokio::join!(cluster.start(1), cluster.start(2));
    cluster.holds(0, 1).await;
    assert_eq!(cluster.list().await, [0, 1]);
}

#[tokio::test]
async fn an_image_that_has_given_out_a_vote_gives_way_to_confirmed_work() {
    let (cluster, confirmed) = branched_after(1).await;
    cluster.set_voters(&[0, 3]).await;
    *cluster.remembered.lock() = Some(confirmed);
    tokio::join!(cluster.start(1), cluster.start(2));
    cluster.holds(0, 1).await;
    assert_eq!(cluster.list().await, [0, 1]);
}

/// The image must stop, and the admin must be able to keep either history.
async fn admin_chooses(keeps_the_image: bool) {
    let cluster = branched(1).await;
    cluster.push(9).await;
    cluster.start(1).await;
    cluster.group(1).call_on(cluster.member(0).address).await;
    cluster.until_leaderless().await;
    // The true log has one of its three voters, so neither history may answer.
    assert!(cluster.group(0).read(|_| ()).await.is_err() && cluster.group(0).propose(8).await.is_err());
    cluster.stays_leaderless(PAST_THE_GRACE).await;
    cluster.start(2).await;
    assert_eq!(cluster.list().await, [0, 1]);
    assert_eq!(cluster.group(0).status().borrow().leader, None);
    join_all((0..3).map(|id| cluster.stop(id))).await;
    (if keeps_the_image { 1..3 } else { 0..1 }).for_each(|id| fs::remove_file(cluster.file(id)).unwrap());
    join_all((0..3).map(|id| cluster.start(id))).await;
    assert_eq!(cluster.list().await, if keeps_the_image { [CHORE, 9] } else { [0, 1] });
}

#[tokio::test]
async fn an_image_that_has_confirmed_work_alone_hides_nothing_and_both_logs_survive() {
    tokio::join!(admin_chooses(true), admin_chooses(false));
}

#[tokio::test]
async fn the_true_log_survives_an_image_with_voters_of_its_own_although_it_has_the_later_term() {
    let cluster = branched(1).await;
    cluster.set_voters(&[0, 3]).await;
    cluster.push(9).await;
    let term = cluster.group(0).status().borrow().term;
    tokio::join!(cluster.stop(0), cluster.stop(3));
    for id in 1..3 {
        cluster.reboot(id);
        cluster.start_with(id, &[], true).await;
    }
    assert!(cluster.group(cluster.leader().await).status().borrow().term > term);
    tokio::join!(cluster.start(0), cluster.start(3));
    for id in 1..3 {
        cluster.group(0).call_on(cluster.member(id).address).await;
    }
    cluster.set_voters(&[1, 2]).await;
    assert_eq!(cluster.list().await, [0, 1]);
}

/// One of item 2's two holders is put back from before it, and the other, which is member 0, stays silent.
async fn an_old_image_is_believed(with_its_memory: bool) -> (Cluster, Confirmation) {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    cluster.holds(1, 1).await;
    cluster.stop(1).await;
    let bookmarks = fs::read_dir(cluster.bookmarks(1)).unwrap().map(|file| file.unwrap().path());
    let files = bookmarks.filter(|_| with_its_memory).chain([cluster.file(1)]);
    let image = Vec::from_iter(files.map(|file| (fs::read(&file).unwrap(), file)));
    // An image of a whole disk has the file's inode too.
    let inode = cluster.bookmarks(2).join("inode");
    fs::hard_link(cluster.file(1), &inode).unwrap();
    cluster.start(1).await;
    cluster.caught_up(1).await;
    cluster.stop(2).await;
    cluster.push(2).await;
    let confirmed = cluster.confirmation().await;
    tokio::join!(cluster.stop(0), cluster.stop(1));
    fs::rename(inode, cluster.file(1)).unwrap();
    if !with_its_memory {
        cluster.reboot(1);
    }
    image.into_iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    // At its old address, the stopped leader's last message could still bring it the item.
    cluster.change_address(2).await;
    cluster.start_with(1, &[2], !with_its_memory).await;
    cluster.start(2).await;
    (cluster, confirmed)
}

/// The vote has moved to member 0, which has confirmed item 2 and stays silent.
async fn a_sole_voter_is_restored() -> (Cluster, Confirmation) {
    let cluster = Cluster::new(2, 1).await;
    cluster.set_voters(&[1]).await;
    cluster.push(1).await;
    let image = fs::read(cluster.file(1)).unwrap();
    cluster.set_voters(&[0]).await;
    cluster.push(2).await;
    let confirmed = cluster.confirmation().await;
    tokio::join!(cluster.stop(0), cluster.stop(1));
    cluster.reboot(1);
    fs::write(cluster.file(1), image).unwrap();
    cluster.start(1).await;
    (cluster, confirmed)
}

async fn a_witness_saves_item_2((cluster, confirmed): (Cluster, Confirmation)) {
    cluster.push(CHORE).await;
    let leader = cluster.group(cluster.leader().await);
    assert!(leader.witness(confirmed));
    assert!(leader.propose(9).await.is_err() && leader.read(|_| ()).await.is_err());
    cluster.until_leaderless().await;
    cluster.stays_leaderless(PAST_THE_GRACE).await;
    cluster.start(0).await;
    cluster.push(3).await;
    assert_eq!(cluster.list().await, [1, 2, 3]);
}

#[tokio::test]
async fn a_witness_stops_a_voter_that_is_put_back_with_its_memory() {
    a_witness_saves_item_2(an_old_image_is_believed(true).await).await;
}

#[tokio::test]
async fn a_witness_stops_an_old_image_that_is_vouched_for() {
    a_witness_saves_item_2(an_old_image_is_believed(false).await).await;
}

#[tokio::test]
async fn a_witness_stops_a_restored_sole_voter() {
    a_witness_saves_item_2(a_sole_voter_is_restored().await).await;
}

#[tokio::test]
async fn a_voter_that_returns_is_not_overwritten_by_a_leader_that_lacks_what_it_confirmed() {
    let (cluster, confirmed) = an_old_image_is_believed(true).await;
    cluster.push(CHORE).await;
    *cluster.remembered.lock() = Some(confirmed);
    cluster.start(0).await;
    cluster.holds(1, 2).await;
    // The true log has the last member's former address.
    cluster.set_voters(&[0, 1, 2]).await;
    cluster.holds(2, 2).await;
    assert_eq!(cluster.list().await, [1, 2]);
}

#[tokio::test]
async fn one_word_of_the_admins_revives_a_lost_majority_whose_survivor_lacks_confirmed_work() {
    let revives = async |voters: usize, rebooted: bool| {
        let cluster = Cluster::new(voters, voters).await;
        cluster.push(1).await;
        cluster.holds(1, 1).await;
        cluster.stop(1).await;
        cluster.push(2).await;
        *cluster.remembered.lock() = Some(cluster.confirmation().await);
        join_all((0..voters).filter(|&id| id != 1).map(|id| cluster.stop(id))).await;
        (0..voters).filter(|&id| id != 1).for_each(|id| fs::remove_file(cluster.file(id)).unwrap());
        if rebooted {
            cluster.reboot(1);
        }
        join_all((0..voters).map(|id| cluster.start_with(id, &[], id == 0))).await;
        assert_eq!(cluster.list().await[..1], [1]);
    };
    tokio::join!(revives(3, false), revives(3, true), revives(5, false));
}

#[tokio::test]
async fn an_old_image_supersedes_no_later_voters_log() {
    let cluster = branched(1).await;
    cluster.push(9).await;
    cluster.start(1).await;
    assert!(!cluster.group(1).is_superseded_by(&[cluster.member(0).address]).await);
}

#[tokio::test]
async fn work_that_no_disk_has_is_given_up_on_the_admins_word_once_and_for_all() {
    let cluster = Cluster::new(3, 3).await;
    cluster.push(1).await;
    join_all((0..3).map(|id| cluster.holds(id, 1))).await;
    let images = [0, 1, 2].map(|id| fs::read(cluster.file(id)).unwrap());
    cluster.push(2).await;
    let confirmed = cluster.confirmation().await;
    *cluster.remembered.lock() = Some(confirmed);
    for (is_put_back, trusts) in [(true, false), (false, true), (false, false)] {
        join_all((0..3).map(|id| cluster.stop(id))).await;
        for (id, image) in images.iter().enumerate() {
            if is_put_back {
                fs::write(cluster.file(id), image).unwrap();
            }
            cluster.start_with(id, &[], trusts && id == 2).await;
        }
        if is_put_back {
            cluster.stays_leaderless(PAST_THE_GRACE).await;
        } else {
            assert_eq!(cluster.list().await, [1]);
        }
    }
    assert!(cluster.group(cluster.leader().await).has_lost(confirmed));
}

/// Each history has a twin in which item 2 never was, and going on is promised. Only an anchor tells them apart.
#[tokio::test]
async fn with_no_witness_an_old_image_goes_on_and_can_tell_what_it_has_lost() {
    let histories =
        tokio::join!(an_old_image_is_believed(true), an_old_image_is_believed(false), a_sole_voter_is_restored());
    for (cluster, confirmed) in <[_; 3]>::from(histories) {
        cluster.push(3).await;
        assert_eq!(cluster.list().await, [1, 3]);
        assert!(cluster.group(cluster.leader().await).has_lost(confirmed));
    }
}

/// A sole voter that was put back from before item 2, and has gone on with `later`.
async fn has_gone_on_with(later: [u32; 2]) -> (Cluster, Confirmation) {
    let cluster = Cluster::new(1, 1).await;
    let image = fs::read(cluster.file(0)).unwrap();
    cluster.push(2).await;
    let confirmed = cluster.confirmation().await;
    cluster.stop(0).await;
    cluster.reboot(0);
    fs::write(cluster.file(0), image).unwrap();
    cluster.start(0).await;
    for item in later {
        cluster.push(item).await;
    }
    (cluster, confirmed)
}

#[tokio::test]
async fn only_work_of_an_era_in_which_this_history_has_no_part_may_be_a_copys() {
    let (cluster, lost) = has_gone_on_with([3, 4]).await;
    let (group, own) = (cluster.group(0), cluster.confirmation().await);
    let in_term = |term| Confirmation { entry: ((term, 0), own.entry.1), ..own };
    let (elected_later, drill) = (in_term(own.by.0 + 60), in_term(own.by.0 / 2));
    assert_eq!([lost, own, elected_later, drill].map(|it| group.may_be_of_a_copy(it)), [false, false, false, true]);
    assert_eq!([lost, own, elected_later, drill].map(|it| group.has_lost(it)), [true, false, true, true]);
}

#[tokio::test]
async fn a_loss_is_told_although_the_log_has_been_purged_since() {
    const ITEM: u32 = 0x5ec2_e75e;
    let (cluster, lost) = has_gone_on_with([ITEM, ERASE]).await;
    let kept = cluster.confirmation().await;
    let has_item = || fs::read(cluster.file(0)).unwrap().windows(4).any(|it| it == ITEM.to_be_bytes());
    crate::support::eventually(async || (!has_item()).then_some(())).await;
    for _ in 0..2 {
        assert_eq!([lost, kept].map(|it| cluster.group(0).has_lost(it)), [true, false]);
        cluster.stop(0).await;
        cluster.start(0).await;
        cluster.leader().await;
    }
}
