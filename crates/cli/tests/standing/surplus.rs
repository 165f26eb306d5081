//! Copies of results beyond those that were asked for.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use crate::copies::{holders, parts};
use crate::stand_in::StandIn;
use crate::support::{List, Scene, wait_for};

/// Gives a run's one part a third copy, by draining one of its holders. Returns the part and that holder.
fn drain_a_holder(scene: &Scene, cluster: &StandIn, list: &List) -> (String, usize) {
    scene.model("kept", list, u64::MAX, "");
    cluster.ask("ana", "submit --nodes 1 --wait ./kept").says(0, &[]);
    let part = parts(cluster).pop_first().unwrap();
    let before = holders(cluster, &part);
    assert_eq!(before.len(), 2);
    cluster.ask("admin", &format!("cluster drain {}", cluster.machines[before[0]].name)).says(0, &[]);
    wait_for("a new copy", || (holders(cluster, &part).len() == 3).then_some(()));
    (part, before[0])
}

#[test]
fn a_drain_that_is_undone_leaves_no_surplus_copy_of_results() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 5));
    let cluster = StandIn::up(&scene, "--machines 4");
    let (part, drained) = drain_a_holder(&scene, &cluster, &list);
    cluster.ask("admin", &format!("cluster undrain {}", cluster.machines[drained].name)).says(0, &[]);
    wait_for("the third copy to go", || (holders(&cluster, &part).len() == 2).then_some(()));
    cluster.ask("ana", "fetch 1 --out out").right(&list);
}

/// The two that rank first have rotted unseen.
#[test]
fn the_only_sound_copy_of_three_is_not_taken_for_surplus() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 5));
    let cluster = StandIn::up(&scene, "--machines 3");
    let (part, drained) = drain_a_holder(&scene, &cluster, &list);
    let path = |machine: usize| cluster.machines[machine].dir.join("files/v1").join(&part);
    let right = fs::read(path(drained)).unwrap();
    let name = &cluster.machines[drained].name;
    cluster.ask("admin", &format!("cluster undrain {name}")).says(0, &[]);
    let last = wait_for("the third copy to go", || (0..3).find(|&machine| !path(machine).exists()));

    let first = (last + 1) % 3;
    cluster.ask("admin", &format!("cluster drain {}", cluster.machines[first].name)).says(0, &[]);
    wait_for("the third copy to return", || path(last).exists().then_some(()));
    for machine in [first, (last + 2) % 3] {
        fs::set_permissions(path(machine), Permissions::from_mode(0o600)).unwrap();
        fs::write(path(machine), Vec::from_iter(right.iter().map(|byte| !byte))).unwrap();
    }
    cluster.ask("admin", &format!("cluster undrain {}", cluster.machines[first].name)).says(0, &[]);
    wait_for("two sound copies", || {
        let sound = (0..3).filter(|&machine| fs::read(path(machine)).is_ok_and(|bytes| bytes == right)).count();
        assert!(sound > 0, "the sound copy has been deleted");
        (sound >= 2).then_some(())
    });
    cluster.ask("ana", "fetch 1 --out out").right(&list);
}
