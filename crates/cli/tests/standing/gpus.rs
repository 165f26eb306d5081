//! Agents offer their GPUs, and the queue deals them out. They are the emulator here.

use std::fs;

use crate::resume::until;
use crate::stand_in::StandIn;
use crate::support::{Scene, wait_for};

const SHOWER: &str = "terrain = { seed = 1, rows = 40, cols = 50, cell_m = 10 }\nrain_mm_h = 80\nduration_s = 600\n";

#[test]
fn floods_take_turns_on_the_only_gpu() {
    let scene = Scene::new();
    fs::write(scene.path("short.toml"), SHOWER).unwrap();
    fs::write(scene.path("slow.toml"), format!("{SHOWER}solver = {{ max_dt_s = 0.02 }}")).unwrap();
    let mut cluster = StandIn::up(&scene, "--machines 3 --voters 3");
    cluster.ask("ana", "submit --gpu flood short.toml").says(2, &["no machine of the cluster offers a GPU"]);

    cluster.kill(&[2]);
    cluster.machines[2].command.splice(..0, ["env".into(), "LEDGERLINE_GPU=emulated".into()]);
    cluster.restart(2);
    let gpus = |which: &str| {
        cluster.json("ana", "cluster status --json")["machines"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it[which]["gpus"].as_u64().unwrap())
            .sum::<u64>()
    };
    wait_for("the GPU", || (gpus("size") == 1).then_some(()));
    assert_eq!(cluster.json("ana", "submit --gpu --workers 1 flood slow.toml"), 1);
    let running = until(&cluster, 1, |now| now.state == "running");
    assert_eq!((running.nodes[0].machine.as_deref(), gpus("used")), (Some("m2"), 1));
    assert_eq!(cluster.json("ana", "submit --gpu --workers 1 flood short.toml"), 2);
    wait_for("the reason", || {
        cluster.json("ana", "ps 2 --json")["waiting"].as_str()?.contains("it needs 1 GPU, and 0 are free").then_some(())
    });
    // A run that needs none passes it, and gets none.
    assert_eq!(cluster.ask("ana", "submit --out out flood short.toml").complete().count("gpu_cell_updates"), 0);
    let expected = fs::read(scene.path("out/max_depth.tif")).unwrap();

    cluster.ask("ana", "cancel 1").says(0, &[]);
    fs::remove_dir_all(scene.path("out")).unwrap();
    let ended = cluster.ask("ana", "wait 2 --out out").complete();
    assert_eq!(ended.count("gpu_cell_updates"), ended.count("cell_updates"));
    assert!(fs::read(scene.path("out/max_depth.tif")).unwrap() == expected);

    // One that loses the only GPU goes on without.
    fs::remove_dir_all(scene.path("out")).unwrap();
    assert_eq!(cluster.json("ana", "submit --gpu --workers 1 --save-every 0.2 flood slow.toml"), 4);
    until(&cluster, 4, |now| now.state == "running");
    cluster.kill(&[2]);
    cluster.ask("ana", "wait 4 --out out").complete().says(0, &["the CPU made"]);
}
