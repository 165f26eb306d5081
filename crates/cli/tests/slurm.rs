//! `ledgerline cluster slurm`, under a real Slurm. It needs root, and Debian's slurmctld, slurmd, slurm-client and munge.

mod support;

use std::fs;
use std::process::Command;

use serde_json::Value;
use support::{COMMAND, Ended, List, Run, Scene};

/// Runs `job` as the command of a batch job with these options.
fn sbatch(scene: &Scene, options: &str, job: &str) -> Ended {
    sbatch_steps(scene, options, job, 1)
}

/// Like [`sbatch`], with this many clusters one after the other.
fn sbatch_steps(scene: &Scene, options: &str, job: &str, steps: usize) -> Ended {
    let isolated = || {
        let mut command = Command::new("unshare");
        command.args(["--net", "--uts", "--pid", "--mount-proc", "--kill-child", "sh"]).current_dir(scene.path(""));
        command
    };
    let tools = isolated().args(["-c", "which slurmctld slurmd sbatch munged ip"]).output();
    assert!(tools.is_ok_and(|it| it.status.success()), "there is no Slurm, or no right to make namespaces");
    std::os::unix::fs::symlink(COMMAND, scene.path("ledgerline")).unwrap();
    fs::create_dir(scene.path("tmp")).unwrap();
    scene.script("job", job);
    let steps = vec!["./ledgerline cluster slurm ./job"; steps].join(" && ");
    let batch = format!(
        "sbatch --wait --output=job.log {options} --wrap '{steps}' && code=0 || code=$?
         while squeue --noheader | grep -q .; do sleep 0.1; done
         cat job.log ledgerline-1.log; exit $code"
    );
    let mut command = isolated();
    command.args([concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/slurm.sh"), "sh", "-c", &batch]);
    command.env("TMPDIR", scene.path("tmp"));
    Run::start(scene, command).wait()
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_job_gets_a_cluster_of_just_its_allocation_and_leaves_nothing_behind() {
    let (scene, list) = (Scene::new(), List::ring(8, 4096, 20));
    let tasks = scene.tasks(&list);
    let job = format!("./ledgerline cluster status --json >status\n./ledgerline submit --nodes 6 --out out {tasks}");
    let ended = sbatch(&scene, "--nodes=3 --ntasks-per-node=2 --mem=1G", &job);
    ended.exact(&list);
    let status: Value = serde_json::from_slice(&fs::read(scene.path("status")).unwrap()).unwrap();
    let machines = status["machines"].as_array().unwrap();
    assert_eq!(Vec::from_iter(machines.iter().map(|machine| &machine["name"])), ["n1", "n2", "n3"]);
    assert!(machines.iter().all(|it| it["size"]["cores"] == 2 && it["size"]["memory"] == 768 << 20), "{status}");
    assert_eq!(scene.names("tmp"), [""; 0]);
}

/// The cores and MiB for tiles that each agent of such a job offers.
fn sizes(options: &str) -> Vec<[u64; 2]> {
    let scene = Scene::new();
    sbatch(&scene, options, "./ledgerline cluster status --json >status").says(0, &["a cluster is up"]);
    let status: Value = serde_json::from_slice(&fs::read(scene.path("status")).unwrap()).unwrap();
    let size = |it: &Value| [it["size"]["cores"].as_u64().unwrap(), it["size"]["memory"].as_u64().unwrap() >> 20];
    status["machines"].as_array().unwrap().iter().map(size).collect()
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_job_may_count_its_tasks_and_memory_by_the_gpu() {
    assert_eq!(sizes("--nodes=2 --gpus=4 --ntasks-per-gpu=2 --mem-per-gpu=512M"), [[4, 768]; 2]);
    assert_eq!(sizes("--nodes=2 --gpus-per-node=2 --cpus-per-gpu=1 --mem-per-gpu=256M"), [[2, 384]; 2]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn machines_may_have_unequal_shares_of_a_job() {
    assert_eq!(sizes("--nodes=2 --ntasks=5 --mem-per-cpu=256M"), [[4, 768], [1, 192]]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_users_defaults_for_slurms_commands_dont_reach_the_agents_step() {
    for default in ["SLURM_STDOUTMODE=steps.log", "SRUN_CPUS_PER_TASK=9", "SINFO_PARTITION=other"] {
        assert_eq!(sizes(&format!("--nodes=2 --mem=1G --export=ALL,{default}")), [[1, 768]; 2], "{default}");
    }
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_run_outlasts_a_machine_that_slurm_takes_away() {
    let (scene, list) = (Scene::new(), List::ring(8, 4096, 100));
    scene.model("model", &list, 100, "");
    let job = r#"./ledgerline submit --nodes 3 --save-every 0.2 ./model
        until ./ledgerline ps 1 --json | grep -q '"tasks_saved":[1-9]'; do sleep 0.1; done
        scontrol update nodename=n3 state=down reason=test
        until ./ledgerline ps 1 --json | grep -q '"recoveries":[1-9]'; do sleep 0.1; done
        rmdir model.d/brake
        ./ledgerline wait 1 --out out"#;
    let ended = sbatch(&scene, "--nodes=3 --cpus-per-task=2 --mem-per-cpu=512M --no-kill", job);
    assert!(ended.right(&list).count("recoveries") > 0);
}

#[test]
#[ignore = "needs root and Slurm"]
fn the_switches_of_slurms_topology_are_zones() {
    let scene = Scene::new();
    let topology = "SwitchName=left Nodes=n[1-2]\nSwitchName=right Nodes=n3\nSwitchName=top Switches=left,right\n";
    fs::write(scene.path("topology.conf"), topology).unwrap();
    sbatch(&scene, "--nodes=3 --mem=1G", "./ledgerline cluster status --json >status").says(0, &[]);
    let status: Value = serde_json::from_slice(&fs::read(scene.path("status")).unwrap()).unwrap();
    assert_eq!(
        Vec::from_iter(status["machines"].as_array().unwrap().iter().map(|it| &it["zone"])),
        ["left", "left", "right"]
    );
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_job_that_slurm_ends_gives_its_agents_notice() {
    let scene = Scene::new();
    scene.model("model", &List::ring(3, 4096, 100), 10, "");
    let job = r#"./ledgerline submit --nodes 3 --save-every 9999 ./model
        until ./ledgerline ps 1 --json | grep -q '"tasks_done":[1-9]'; do sleep 0.1; done
        scancel $SLURM_JOB_ID
        sleep 999"#;
    let ended = sbatch(&scene, "--nodes=3 --mem=1G", job);
    assert_eq!(ended.output.matches("all is handed on").count(), 3, "{}", ended.output);
    assert_eq!(scene.names("tmp"), [""; 0]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn slurms_warning_of_a_jobs_end_harms_no_run() {
    let (scene, list) = (Scene::new(), List::ring(3, 4096, 100));
    scene.model("model", &list, 10, "");
    let job = r#"./ledgerline submit --nodes 3 ./model
        until ./ledgerline ps 1 --json | grep -q '"tasks_done":[1-9]'; do sleep 0.1; done
        scancel --signal=USR1 $SLURM_JOB_ID.0
        scancel --signal=USR2 $SLURM_JOB_ID.0
        rmdir model.d/brake
        ./ledgerline wait 1 --out out"#;
    sbatch(&scene, "--nodes=3 --mem=1G", job).right(&list);
}

#[test]
#[ignore = "needs root and Slurm"]
fn the_command_finds_no_folder_of_ours_among_its_own() {
    sbatch(&Scene::new(), "--nodes=2 --mem=1G", "echo found */").says(0, &["found slurm/ tmp/\n"]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn the_job_ends_with_the_commands_exit_code() {
    let scene = Scene::new();
    let ended = sbatch(&scene, "--nodes=2 --mem=1G", "exit 7");
    ended.says(7, &["the 2 machines of job 1"]);
    assert_eq!(scene.names("tmp"), [""; 0]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn the_voters_bookmarks_go_with_the_jobs_scratch_folders() {
    let scene = Scene::new();
    sbatch(&scene, "--nodes=2 --mem=1G", "find tmp | grep ledgerline-voter-").says(0, &[]);
    assert_eq!(scene.names("tmp"), [""; 0]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_command_that_leaves_a_run_unfinished_fails_the_job() {
    let scene = Scene::new();
    sbatch(&scene, "--nodes=2 --mem=1G", "./ledgerline submit --nodes 2 sleep 9999").says(1, &["before run 1"]);
}

/// A job's line that outlasts run 1 without a `wait`, which would copy its results.
/// Each node has a `state` too, which is complete before the run is.
const UNTIL_COMPLETE: &str = r#"until ./ledgerline ps 1 --json |
    python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["state"] != "complete")'; do sleep 0.1; done"#;
const TASKS: &str = "$4 == \"slurm-task\"";

/// A job's line that signals those of its processes which this awk pattern picks.
fn signal(signal: &str, pattern: &str) -> String {
    format!("kill -{signal} $(ps -eww -o pid,args | awk '{pattern} {{print $1}}')")
}

/// A job's line that outlasts a run, as other work might, without taking its exit code.
fn until_ended(run: u32) -> String {
    format!("until ./ledgerline ps {run} --json | grep -q '\"state\":\"failed'; do sleep 0.1; done")
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_failed_run_that_nobody_has_waited_for_fails_the_job() {
    let resumed = format!("./ledgerline wait 1 || true\n./ledgerline resume 1\n{}", until_ended(1));
    for then in [until_ended(1), resumed] {
        let scene = Scene::new();
        scene.model("model", &List::ring(2, 4096, 100), 10, "");
        let job = format!("./ledgerline submit --nodes 2 --time-limit 1 ./model\n{then}");
        sbatch(&scene, "--nodes=2 --mem=1G", &job).says(1, &["did not wait for run 1", "--time-limit"]);
    }
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_command_may_deal_with_its_failed_runs_and_cancel_others() {
    let scene = Scene::new();
    scene.model("model", &List::ring(2, 4096, 100), 10, "");
    let submit = "./ledgerline submit --nodes 2 --time-limit 1";
    let job = [
        format!("{submit} --wait ./model || true"),
        format!("{submit} ./model\n{}\n./ledgerline fetch 2 --out second || true", until_ended(2)),
        format!("{submit} ./model\n{}\n./ledgerline rm 3", until_ended(3)),
        "./ledgerline submit --nodes 2 ./model\n./ledgerline cancel 4".into(),
    ];
    sbatch(&scene, "--nodes=2 --mem=1G", &job.join("\n"))
        .says(0, &["run 1 failed", "run 2 failed", "run 4: cancelled"]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn one_machine_or_no_allocation_is_refused() {
    let scene = Scene::new();
    let mut outside = scene.command("cluster slurm true");
    outside.env_remove("SLURM_JOB_ID");
    Run::start(&scene, outside).wait().says(2, &["under sbatch or salloc"]);
    let ended = sbatch(&scene, "--nodes=1 --mem=1G", "true");
    ended.says(2, &["needs two machines"]);
}

#[test]
fn a_task_ends_if_its_launcher_does_before_the_briefing() {
    let scene = Scene::new();
    let mut task = scene.command("cluster slurm-task");
    task.env("SLURMD_NODENAME", "n1");
    Run::start(&scene, task).wait().says(1, &["the launcher has ended"]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn results_that_a_job_has_not_fetched_outlast_it() {
    for code in [0, 7] {
        let (scene, list) = (Scene::new(), List::ring(2, 4096, 5));
        let submit = |then: &str| format!("./ledgerline submit --nodes 2 {then} {}", scene.tasks(&list));
        let job = [submit("--out out"), submit("--wait"), submit("--wait"), format!("./ledgerline rm 3\nexit {code}")];
        sbatch(&scene, "--nodes=2 --mem=1G", &job.join("\n")).says(code, &["ledgerline-1-results/2"]);
        assert_eq!(scene.names("ledgerline-1-results"), ["2"]);
        assert_eq!(scene.files("ledgerline-1-results/2")["tiles.jsonl"], scene.files("out")["tiles.jsonl"]);
        assert!(scene.names("tmp").is_empty() && !scene.path(".ledgerline-1-spare").exists());
    }
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_second_cluster_of_a_job_spares_the_results_of_the_first() {
    let scene = Scene::new();
    let submit = format!("./ledgerline submit --nodes 2 --wait {}", scene.tasks(&List::ring(2, 4096, 5)));
    sbatch_steps(&scene, "--nodes=2 --mem=1G", &submit, 2)
        .says(0, &["ledgerline-1-results/1", "ledgerline-1-results-2/1"]);
    let tiles = |folder| scene.files(folder)["tiles.jsonl"].clone();
    assert_eq!(tiles("ledgerline-1-results/1"), tiles("ledgerline-1-results-2/1"));
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_job_whose_results_can_not_be_copied_out_fails_and_leaves_them_to_be_salvaged() {
    for (proctrack, end) in [("linuxproc", "exit"), ("pgid", "scancel $SLURM_JOB_ID; sleep 999")] {
        let (scene, list) = (Scene::new(), List::ring(2, 4096, 5));
        fs::write(scene.path("proctrack"), proctrack).unwrap();
        let submit = format!("./ledgerline submit --nodes 2 --wait {}", scene.tasks(&list));
        let job = format!("touch ledgerline-1-results .ledgerline-1-spare/1.partial\n{submit}\n{end}");
        let ended = sbatch(&scene, "--nodes=2 --mem=1G", &job);
        if end == "exit" {
            ended.says(1, &["the results of run 1 are not copied out"]);
        }
        let kept = Vec::from_iter(scene.names("tmp").iter().map(|name| format!("tmp/{name}")));
        assert!(kept.iter().all(|folder| scene.names(folder) == ["files", "logs"]), "{kept:?}");
        scene.ledgerline(&format!("cluster salvage --out saved {}", kept.join(" "))).says(0, &["saved/1"]);
        assert!(fs::read_to_string(scene.path(".ledgerline-1-spare/unfetched.txt")).unwrap().contains("runs [1]"));
    }
}

#[test]
#[ignore = "needs root and Slurm"]
fn results_are_left_to_be_salvaged_if_the_jobs_folder_has_room_for_no_byte_and_no_file() {
    let scene = Scene::new();
    let fill = "cat /dev/zero >full || true\nfor it in $(seq 20); do touch $it || true; done";
    let submit = format!("./ledgerline submit --nodes 2 --wait {}", scene.tasks(&List::ring(2, 4096, 5)));
    scene.script("inner", &format!("{fill}\ncd ..\n{submit}"));
    let mount = "mkdir small && mount -t tmpfs -o size=1m,nr_inodes=20 small small";
    sbatch(&scene, "--nodes=2 --mem=1G", &format!("{mount} && cd small && ../ledgerline cluster slurm ../inner"))
        .says(1, &["the results of run 1 are not copied out"]);
    let kept = Vec::from_iter(scene.names("tmp").iter().map(|name| format!("tmp/{name}")));
    scene.ledgerline(&format!("cluster salvage --out saved {}", kept.join(" "))).says(0, &["saved/1"]);
}

/// The launcher is paused, so that it makes no copy.
#[test]
#[ignore = "needs root and Slurm"]
fn results_outlast_a_job_that_is_killed_as_soon_as_a_wait_has_ended() {
    let (scene, list) = (Scene::new(), List::ring(2, 4096, 5));
    let submit = format!("./ledgerline submit --nodes 2 --wait {}", scene.tasks(&list));
    let job = format!("kill -STOP $PPID\n{submit}\n{}\nkill -KILL $PPID", signal("KILL", TASKS));
    let ended = sbatch(&scene, "--nodes=2 --mem=1G", &job);
    assert!(ended.output.contains("complete: "), "{}", ended.output);
    scene.ledgerline(&format!("verify --recompute .ledgerline-1-spare/1 {}", scene.tasks(&list))).says(0, &["digests"]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn results_outlast_a_job_that_is_killed_as_soon_as_ps_shows_them_complete() {
    let scene = Scene::new();
    let submit = format!("./ledgerline submit --nodes 2 {}", scene.tasks(&List::ring(2, 4096, 5)));
    let end = format!("touch seen\n{}\nkill -KILL $PPID", signal("KILL", TASKS));
    let ended = sbatch(&scene, "--nodes=2 --mem=1G", &format!("kill -STOP $PPID\n{submit}\n{UNTIL_COMPLETE}\n{end}"));
    assert!(scene.path("seen").exists(), "{}", ended.output);
    let is_kept = [".ledgerline-1-spare/1", "ledgerline-1-results/1"].iter().any(|it| scene.path(it).exists());
    assert!(is_kept, "they are only in the scratch folders");
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_run_with_a_store_goes_on_in_the_next_job_however_the_first_ends() {
    for end in ["scancel $SLURM_JOB_ID; sleep 999", "exit"] {
        let (first, second, list) = (Scene::new(), Scene::new(), List::ring(3, 4096, 300));
        first.model("model", &list, 20, "");
        fs::copy(first.path("model"), second.path("model")).unwrap();
        let submit = format!(
            "./ledgerline submit --save-every 9999 --resume --output {0}model.d --store {0}store",
            first.path("").display()
        );
        let started = r#"until ./ledgerline ps 1 --json | grep -q '"tasks_done":[1-9][0-9]'; do sleep 0.1; done"#;
        sbatch(&first, "--nodes=3 --mem=1G", &format!("{submit} --nodes 3 ./model\n{started}\n{end}"));
        fs::remove_dir(first.path("model.d/brake")).unwrap();
        let ended = sbatch(&second, "--nodes=2 --mem=1G", &format!("{submit} --nodes 2 --out out ./model"));
        assert!(ended.right_on_any_nodes(&list).count("tasks_executed") <= list.tasks() - 10);
    }
}

/// The cluster's copies are deleted before the job ends, which no notice would be long enough for.
#[test]
#[ignore = "needs root and Slurm"]
fn complete_results_need_no_fetch_at_a_jobs_end() {
    for proctrack in ["linuxproc", "pgid"] {
        let (scene, list) = (Scene::new(), List::ring(2, 4096, 5));
        fs::write(scene.path("proctrack"), proctrack).unwrap();
        let submit = format!("./ledgerline submit --nodes 2 {}\n", scene.tasks(&list));
        let rest =
            "timeout 300 sh -c 'for run in 1 2 3; do until [ -d .ledgerline-1-spare/$run ]; do sleep 0.1; done; done'
            ./ledgerline fetch 1 --out out
            ./ledgerline rm 2
            find tmp -path '*/blobs/*' -type f -delete || true
            scancel $SLURM_JOB_ID; sleep 999";
        let ended = sbatch(&scene, "--nodes=2 --mem=1G", &(submit.repeat(3) + rest));
        assert!(scene.path("ledgerline-1-results/3/tiles.jsonl").exists(), "{}", ended.output);
        assert_eq!(scene.files("ledgerline-1-results/3")["tiles.jsonl"], scene.files("out")["tiles.jsonl"]);
        assert!(scene.names("ledgerline-1-results") == ["3"] && !scene.path(".ledgerline-1-spare").exists());
    }
}

#[test]
#[ignore = "needs root and Slurm"]
fn results_outlast_a_sigterm_for_the_steps_alone_and_a_hang_up() {
    for end in ["scancel --signal=TERM $SLURM_JOB_ID", "kill -HUP $PPID"] {
        let scene = Scene::new();
        let submit = format!("./ledgerline submit --nodes 2 {}", scene.tasks(&List::ring(2, 4096, 5)));
        let ended = sbatch(&scene, "--nodes=2 --mem=1G", &format!("{submit}\n{UNTIL_COMPLETE}\n{end}\nexec sleep 999"));
        assert!(scene.path("ledgerline-1-results/1/tiles.jsonl").exists(), "{}", ended.output);
    }
}

/// The launcher is paused, so that it makes no spare copy. So are the tasks, while it dies and a command sweeps.
#[test]
#[ignore = "needs root and Slurm"]
fn the_deputy_of_a_killed_launcher_outlasts_its_own_agent_and_another_commands_sweep() {
    let crash = signal("KILL", "$3 == \"agent\" && /--name=n1 /") + "\nkill -KILL $PPID";
    let sweep =
        "kill -KILL $PPID\nwhile [ -e /proc/$PPID/fd/1 ]; do sleep 0.1; done\n./ledgerline submit ./absent || true";
    for fault in [crash, [signal("STOP", TASKS), sweep.into(), signal("CONT", TASKS)].join("\n")] {
        let scene = Scene::new();
        let submit = format!("./ledgerline submit --nodes 2 {}", scene.tasks(&List::ring(2, 4096, 5)));
        scene.script("inner", &format!("kill -STOP $PPID\n{submit}\n{UNTIL_COMPLETE}\n{fault}"));
        let job = "./ledgerline cluster slurm --notice 300 ./inner || true
            timeout 200 sh -c 'until [ -e ledgerline-1-results/1/tiles.jsonl ]; do sleep 0.1; done'";
        sbatch(&scene, "--nodes=3 --mem=1G --no-kill", job).says(0, &[]);
    }
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_spare_copy_gives_its_room_to_the_commands_own_fetch() {
    let scene = Scene::new();
    let submit = format!("./ledgerline submit --dump --wait {}", scene.tasks(&List::ring(2, 2 << 20, 1)));
    let spare = "timeout 300 sh -c 'until [ -d .ledgerline-1-spare/1 ]; do sleep 0.1; done'";
    scene.script("inner", &format!("(cd .. && {submit})\n{spare}\ncd ..\n./ledgerline fetch 1 --out small/out"));
    let job =
        "mkdir small && mount -t tmpfs -o size=6m small small && cd small && ../ledgerline cluster slurm ../inner";
    sbatch(&scene, "--nodes=2 --mem=1G", job).says(0, &[]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_spare_copy_outlasts_a_fetch_that_lacks_room_elsewhere() {
    let scene = Scene::new();
    let submit = format!("./ledgerline submit --dump --wait {}", scene.tasks(&List::ring(2, 2 << 20, 1)));
    let rest = "timeout 300 sh -c 'until [ -d .ledgerline-1-spare/1 ]; do sleep 0.1; done'
        mkdir small && mount -t tmpfs -o size=1m small small
        ./ledgerline fetch 1 --out small/out || true
        test -d .ledgerline-1-spare/1";
    sbatch(&scene, "--nodes=2 --mem=1G", &format!("{submit}\n{rest}")).says(0, &["no room"]);
}

#[test]
#[ignore = "needs root and Slurm"]
fn a_spare_copy_is_no_part_of_an_input_folder() {
    let scene = Scene::new();
    let submit = format!("./ledgerline submit --nodes 2 --wait {}", scene.tasks(&List::ring(2, 4096, 5)));
    let same = "../ledgerline submit --nodes 2 --token same --output ledgerline-1.log --input . /bin/true";
    let spare = "timeout 300 sh -c 'until [ -d .ledgerline-1-spare/2 ]; do sleep 0.1; done'";
    scene.script("inner", &format!("{same}\n(cd .. && {submit})\n{spare}\n{same}\n../ledgerline wait 1 || true"));
    sbatch(&scene, "--nodes=2 --mem=1G", "mkdir home && cd home && ../ledgerline cluster slurm ../inner").says(0, &[]);
}

/// With `pgid`, Slurm kills the launcher as soon as the batch script's shell has died. With `linuxproc` it lives on.
#[test]
#[ignore = "needs root and Slurm"]
fn the_end_of_a_job_costs_neither_complete_results_nor_a_save_that_has_a_store() {
    for proctrack in ["linuxproc", "pgid"] {
        let (scene, list) = (Scene::new(), List::ring(2, 4096, 5));
        fs::write(scene.path("proctrack"), proctrack).unwrap();
        scene.model("model", &List::ring(2, 4096, 400), 10, "");
        let short = |then: &str| format!("./ledgerline submit --nodes 2 {then} {}", scene.tasks(&list));
        let long = r#"./ledgerline submit --nodes 2 --save-every 0.2 --store store ./model
            until ./ledgerline ps 3 --json | grep -q '"tasks_saved":[1-9]'; do sleep 0.1; done
            scancel $SLURM_JOB_ID; sleep 999"#;
        let ended = sbatch(&scene, "--nodes=2 --mem=1G", &[&short("--out out"), &short("--wait"), long].join("\n"));
        assert!(scene.path("ledgerline-1-results").exists(), "{}", ended.output);
        assert_eq!(scene.names("ledgerline-1-results"), ["2"]);
        assert_eq!(scene.files("ledgerline-1-results/2")["tiles.jsonl"], scene.files("out")["tiles.jsonl"]);
        assert!(scene.names("store/ledgerline-store").iter().any(|name| name.ends_with(".manifest")));
    }
}

#[test]
#[ignore = "needs root and Slurm"]
#[should_panic(expected = "known issue")]
fn known_issue_a_node_that_slurm_marks_down_leaves_nothing_behind() {
    let scene = Scene::new();
    let job = "scontrol update nodename=n3 state=down reason=test
        while ./ledgerline cluster status --json | grep -o '\"up\":true' | wc -l | grep -qx 3; do sleep 0.1; done";
    sbatch(&scene, "--nodes=3 --mem=1G --no-kill", job).says(0, &["a cluster is up"]);
    assert_eq!(scene.names("tmp"), [""; 0], "known issue: its scratch folder stays");
}
