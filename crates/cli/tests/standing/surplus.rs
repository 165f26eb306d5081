//! Copies of results beyond those that were asked for.

use crate::copies::{holders, parts};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, wait_for};

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_drain_that_is_undone_leaves_no_surplus_copy_of_results() {
    let scene = Scene::new();
    let cluster = StandIn::up(&scene, "--machines 4");
    scene.model("kept", &List::ring(2, 4096, 5), u64::MAX, "");
    scene.model("removed", &List::ring(3, 4096, 5), u64::MAX, "");
    cluster.ask("ana", "submit --nodes 1 --wait ./kept").says(0, &[]);
    let part = parts(&cluster).pop_first().unwrap();
    let before = holders(&cluster, &part);
    assert_eq!(before.len(), 2);

    let name = &cluster.machines[before[0]].name;
    cluster.ask("admin", &format!("cluster drain {name}")).says(0, &[]);
    wait_for("a new copy", || holders(&cluster, &part).iter().any(|it| !before.contains(it)).then_some(()));
    cluster.ask("admin", &format!("cluster undrain {name}")).says(0, &[]);
    // Once another run's results have come and gone, the leader has looked for files to delete.
    cluster.ask("ana", "submit --nodes 1 --wait ./removed").says(0, &[]);
    cluster.ask("ana", "rm 2").says(0, &[]);
    wait_for("its results to go", || (parts(&cluster).len() == 1).then_some(()));
    assert!(holders(&cluster, &part).len() <= 2, "known issue: the third copy stays");
}
