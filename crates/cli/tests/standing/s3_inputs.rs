//! Floods whose inputs are in a bucket.

use std::fs;
use std::process::Command;

use crate::chunks::{rot, terrain};
use crate::resume::until;
use crate::s3::{self, Door, S3};
use crate::stand_in::StandIn;
use crate::store::{cluster, cluster_with_odd_machine};
use crate::support::{Ended, List, Run, Scene, wait_for};

const PREPARE: &str = "mkdir -p 'in/lidar/far south'; cd in; mv ../dem.tif .
gdal_translate -q -srcwin 0 300 600 300 -co TILED=YES -co COMPRESS=DEFLATE dem.tif 'lidar/far south/a+b é.tif'
for col in $(seq 0 30 570); do gdal_translate -q -srcwin $col 0 30 300 -co PROFILE=BASELINE -co TFW=YES dem.tif lidar/$col.tif; done
gdalbuildvrt -q near.vrt lidar/*.tif lidar/*/*.tif
sed 's#relativeToVRT=.1.>#>/vsis3/runs/in/#' near.vrt >../far.vrt
printf 'time_s,mm_h\\n0,50\\n15,90\\n' >rain.csv
echo '{\"type\": \"Polygon\", \"coordinates\": [[[500500, 4999500], [505000, 4999000], [503000, 4995000]]]}' >houses.json";

/// A folder `in`, and its copy at `s3://runs/in`.
struct Site<'a> {
    scene: &'a Scene,
    s3: S3<'a>,
    door: Door,
}

impl<'a> Site<'a> {
    fn new(scene: &'a Scene) -> Self {
        let s3 = S3::start(scene);
        let site = Self { scene, door: s3.door(), s3 };
        fs::write(scene.path("dem.tif"), terrain()).unwrap();
        assert!(Command::new("sh").args(["-ec", PREPARE]).current_dir(scene.path("")).status().unwrap().success());
        scene.files("in").iter().filter(|(_, bytes)| !bytes.is_empty()).for_each(|(name, _)| site.upload(name));
        site
    }

    fn upload(&self, name: &str) {
        let escape = |byte: u8| if byte == b'/' { "/".into() } else { format!("%{byte:02X}") };
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'.';
        let key = String::from_iter(name.bytes().map(|it| if plain(it) { char::from(it).into() } else { escape(it) }));
        let file = self.scene.path("in").join(name);
        // The server makes buckets before it can take objects.
        wait_for(name, || self.s3.curl(&format!("/in/{key}"), &["-T", file.to_str().unwrap()]).then_some(()));
    }

    /// Writes `storm.toml`, in which `@` stands for `place`.
    fn scenario(&self, place: &str, terrain: &str, more: &str) {
        let keys = "rain_mm_h = '@/rain.csv'\nbuildings = { file = '@/houses.json', height_m = 2 }";
        let text = format!("terrain = '{terrain}'\n{keys}\n{more}");
        fs::write(self.scene.path("storm.toml"), text.replace('@', place)).unwrap();
    }

    fn reference(&self, more: &str) -> Ended {
        self.scenario("in", "@/dem.tif", more);
        self.scene.run("--sequential", "flood storm.toml").complete()
    }

    fn start(&self, mut command: Command) -> Run<'a> {
        command.envs(self.door.env.split(' ').filter_map(|variable| variable.split_once('=')));
        Run::start(self.scene, command)
    }

    fn here(&self, line: &str) -> Ended {
        self.start(self.scene.command(line)).wait()
    }

    fn submit(&self, cluster: &StandIn, options: &str) -> Ended {
        self.start(cluster.command("ana", &format!("submit {options} flood storm.toml"))).wait()
    }

    /// Submits the flood, and lets it start after `meanwhile`. Returns its number.
    fn submit_and_then(&self, cluster: &StandIn, options: &str, meanwhile: impl FnOnce()) -> u64 {
        let blocker = cluster.json("ana", "submit --nodes 4 ./held").as_u64().unwrap();
        until(cluster, blocker, |now| now.state == "running");
        self.submit(cluster, options).says(0, &[]);
        meanwhile();
        cluster.ask("ana", &format!("cancel {blocker}")).says(0, &[]);
        blocker + 1
    }
}

#[test]
#[ignore = "needs SeaweedFS"]
fn an_object_a_prefix_a_pattern_and_a_vrt_give_the_map_of_local_files() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    let (cluster, map) =
        (cluster(&scene, 3, &site.door.env), |_: Ended| fs::read(scene.path("out/max_depth.tif")).unwrap());
    let right = map(site.reference("duration_s = 30"));
    for terrain in ["@/dem.tif", "@/lidar/", "@/lidar/**/*.tif", "far.vrt", "@/near.vrt"] {
        site.scenario("s3://runs/in", terrain, "duration_s = 30");
        assert!(map(site.here("run --sequential --out out flood storm.toml").complete()) == right, "{terrain}");
        assert!(map(site.submit(&cluster, "--nodes 3 --out out").complete()) == right, "{terrain}");
        site.here("verify out flood storm.toml").says(0, &[]);
    }
    fs::rename(scene.path("storm.toml"), scene.path("in/storm.toml")).unwrap();
    site.upload("storm.toml");
    assert!(map(site.here("run --nodes 2 --out out flood s3://runs/in/storm.toml").complete()) == right);
    let (dem, secret) = (terrain(), b"open-sesame");
    for machine in 0..3 {
        let stored = fs::read_dir(cluster.machines[machine].dir.join("files/v1")).unwrap().flatten();
        assert!(stored.flat_map(|file| file.metadata()).all(|file| file.len() != dem.len() as u64));
    }
    assert!(!scene.files("cluster/m0/registry").values().any(|it| it.windows(secret.len()).any(|it| it == secret)));
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_flood_continues_from_results_in_a_bucket() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    let (cluster, map) =
        (cluster(&scene, 2, &site.door.env), |_: Ended| fs::read(scene.path("out/max_depth.tif")).unwrap());
    site.reference("duration_s = 20\nkeep_state = true");
    site.submit(&cluster, "--out s3://runs/first").says(0, &[]);
    fs::rename(scene.path("out"), scene.path("first")).unwrap();
    let right = map(site.reference("duration_s = 40\ncontinue_from = 'first'"));
    site.scenario("in", "@/dem.tif", "duration_s = 40\ncontinue_from = 's3://runs/first'");
    assert!(map(site.submit(&cluster, "--out out").complete()) == right);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn an_object_that_has_changed_fails_the_run_by_name() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    let (cluster, dem) = (cluster(&scene, 2, &site.door.env), scene.path("in/dem.tif"));
    scene.model("held", &List::ring(4, 64, 400), 0, "");
    site.scenario("s3://runs/in", "@/dem.tif", "duration_s = 30");
    site.here("run --out out --nodes 1 flood storm.toml").complete();
    for change in [rot, |path: &_| fs::write(path, "II").unwrap()] {
        fs::write(&dem, terrain()).unwrap();
        site.upload("dem.tif");
        change(&dem);
        let run = site.submit_and_then(&cluster, "--nodes 2", || site.upload("dem.tif"));
        cluster
            .ask("ana", &format!("wait {run}"))
            .says(1, &["s3://runs/in/dem.tif changed while the run was using it"]);
    }
    fs::write(&dem, terrain()).unwrap();
    rot(&dem);
    site.upload("dem.tif");
    site.here("verify out flood storm.toml").says(1, &["s3://runs/in/dem.tif is not an input that the run had"]);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_run_waits_in_the_queue_for_a_server_that_is_away_and_sees_no_later_tile() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    let cluster = cluster(&scene, 2, &site.door.env);
    scene.model("held", &List::ring(4, 64, 400), 0, "");
    site.scenario("s3://runs/in", "@/lidar", "duration_s = 30");
    let reference = site.here("run --sequential --out out flood storm.toml").complete();
    site.submit_and_then(&cluster, "--nodes 4 --stall-timeout 10", || site.door.refuse(|_| Some(503)));
    wait_for("the reason", || cluster.ask("ana", "ps").output.contains("waiting until s3://runs/in/").then_some(()));
    cluster.ask("ben", "submit --wait --nodes 4 ./program sum").says(0, &[]);
    fs::write(scene.path("in/lidar/late.tif"), "no raster").unwrap();
    site.upload("lidar/late.tif");
    site.door.refuse(|_| None);
    assert_eq!(cluster.ask("ana", "wait 2 --out out").complete().values(), reference.values());
}

#[test]
#[ignore = "needs SeaweedFS"]
fn what_can_not_be_listed_or_read_is_refused_and_never_taken_for_absent() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    let run = "run --sequential --out out flood storm.toml";
    site.scenario("in", "s3://runs/in/absent.tif", "duration_s = 30");
    site.here(run).says(2, &["there is no file \"s3://runs/in/absent.tif\""]);
    site.scenario("in", "s3://runs/in/lidar", "duration_s = 30");
    let keyless = cluster(&scene, 2, &site.door.env.replace("open-sesame", ""));
    site.submit(&keyless, "--wait").says(1, &["s3://runs/in/lidar/", "AWS_SECRET_ACCESS_KEY"]);
    site.door.refuse(|request| (request.contains("list-type") && request.contains("south")).then_some(403));
    site.here(run).says(2, &["s3://runs/in/lidar/far south", "403"]);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_run_on_one_machine_waits_for_a_server_that_is_away() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    site.scenario("s3://runs/in", "@/dem.tif", "duration_s = 30");
    let reference = site.here("run --sequential --out out flood storm.toml").complete();
    for options in ["--sequential", "--nodes 2"] {
        // Only a node asks for a range that begins with the second chunk.
        site.door.refuse(|request| request.contains("bytes=16384-").then_some(503));
        let mut run = site.start(scene.command(&format!("run {options} --out out flood storm.toml")));
        wait_for("the wait", || run.output().contains("again for a part of s3://runs/in/dem.tif").then_some(()));
        site.door.refuse(|_| None);
        let ended = run.wait().complete();
        assert_eq!((ended.values(), ended.count("recoveries")), (reference.values(), 0));
    }
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_machine_that_alone_can_not_reach_the_server_is_named_and_the_run_ends() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    let shut = site.s3.door();
    shut.refuse(|_| Some(503));
    let cluster = cluster_with_odd_machine(&scene, &site.door.env, &shut.env);
    site.scenario("s3://runs/in", "@/dem.tif", "duration_s = 30");
    site.submit(&cluster, "--wait --nodes 6 --stall-timeout 10").says(1, &["can't be read (m2", "drain that machine"]);
}

/// SeaweedFS can't hold such a key.
#[test]
fn a_key_with_a_doubled_slash_does_not_hide_the_object_beside_it() {
    const GRID: &str = "ncols 3\nnrows 3\nxllcorner 0\nyllcorner 0\ncellsize 10\n1 2 3\n1 2 3\n1 2 3\n";
    const ODD: &str = "<ListBucketResult><CommonPrefixes><Prefix>in//</Prefix></CommonPrefixes></ListBucketResult>";
    let server = s3::mock(|head| {
        let (status, body) = match head {
            _ if head.contains("list-type") => (200, ODD),
            _ if head.contains("/in/dem.asc ") => (206, GRID),
            _ => (404, ""),
        };
        let (length, body) = (body.len(), if head.starts_with("HEAD") { "" } else { body });
        let range = format!("Content-Range: bytes 0-{}/{length}", length.saturating_sub(1));
        (status, format!("Content-Length: {length}\r\n{range}\r\n\r\n{body}"))
    });
    let scene = Scene::new();
    let run = |terrain: &str| {
        fs::write(scene.path("storm.toml"), format!("terrain = '{terrain}'\nduration_s = 60\nrain_mm_h = 10\n"))
            .unwrap();
        let mut command = scene.command("run --sequential --out out flood storm.toml");
        command.envs(s3::env(server).split(' ').filter_map(|variable| variable.split_once('=')));
        Run::start(&scene, command).wait()
    };
    run("s3://runs/in/dem.asc").complete();
    run("s3://runs/in/*.asc").says(2, &["Rename that key"]);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_change_that_no_node_meets_leaves_the_results_of_the_submitted_object_and_verify_names_it() {
    let scene = Scene::new();
    let site = Site::new(&scene);
    let cluster = cluster(&scene, 2, &site.door.env);
    scene.model("held", &List::ring(4, 64, 400), 0, "");
    site.reference("duration_s = 30");
    site.scenario("s3://runs/in", "@/dem.tif", "duration_s = 30");
    fs::write(scene.path("in/dem.tif"), [terrain(), vec![0]].concat()).unwrap();
    let run = site.submit_and_then(&cluster, "--nodes 2", || site.upload("dem.tif"));
    cluster.ask("ana", &format!("wait {run} --out got")).says(0, &[]);
    assert!(scene.files("got")["max_depth.tif"] == scene.files("out")["max_depth.tif"]);
    site.here("verify got flood storm.toml").says(1, &["s3://runs/in/dem.tif is not an input that the run had"]);
    fs::write(scene.path("in/dem.tif"), terrain()).unwrap();
    site.upload("dem.tif");
    site.here("verify --recompute got flood storm.toml").says(0, &[]);
}
