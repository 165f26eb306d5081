use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_blobs::Blob;
use object_store::PutMode;
use object_store::aws::AmazonS3Builder;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use serde_json::Value;
use tempfile::TempDir;

use super::*;
use crate::listing::Object;

fn applicant(number: u8, start: Start) -> Applicant {
    let identity = Identity { program: [1; 32], args: [2; 32], inputs: [3; 32] };
    let (owner, busy) = ("ana".into(), Vec::from_iter((0..number).map(|it| [it; 32])));
    Applicant {
        submission: [number; 32],
        identity,
        owner,
        admin: "admin",
        start,
        is_flood: false,
        release: "0.7.0".into(),
        cluster: 1,
        busy,
    }
}

/// Does what a submission and its run do. Returns its claim, and whether there is work to go on from.
async fn submit(store: &Outside, applicant: &Applicant) -> Result<(Claim, bool)> {
    let Admission { claim, has_work, .. } = store.admit(applicant).await?;
    store.take_over(&claim).await.map(|()| (claim, has_work))
}

/// Stores a save with one small file, and these from earlier.
async fn store_save(store: &Outside, claim: &Claim, tasks: u64, earlier: &[File]) -> Result<File> {
    let upload = store.begin(claim).await?;
    upload.make_room().await?;
    let file = File { generation: upload.generation, blob: Blob { hash: [7; 32], bytes: 1 } };
    store.put(Object::Piece(file.blob.hash, 0).of(file.generation), vec![7], PutMode::Overwrite).await?;
    upload.finish(tasks, [earlier, &[file]].concat(), Value::Null, Replaces::SavesBut(None)).await.map(|_| file)
}

struct Folder {
    dir: TempDir,
    store: Outside,
    claim: Claim,
}

impl Folder {
    async fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let store = Outside::create(&dir.path().to_str().unwrap().parse().unwrap()).await.unwrap();
        let (claim, has_work) = submit(&store, &applicant(0, Start::Unsaid)).await.unwrap();
        assert!(!has_work);
        Self { dir, store, claim }
    }

    fn object(&self, name: impl ToString) -> PathBuf {
        self.dir.path().join("ledgerline-store").join(name.to_string())
    }

    async fn save(&self, tasks: u64) -> File {
        store_save(&self.store, &self.claim, tasks, &[]).await.unwrap()
    }

    async fn tasks(&self) -> Vec<u64> {
        self.store.manifests(&self.claim).await.unwrap().iter().map(|manifest| manifest.tasks).collect()
    }

    async fn refusal(&self, applicant: &Applicant) -> String {
        let Err(Error::Refused(why)) = self.store.admit(applicant).await else { panic!("it is not refused") };
        why
    }
}

#[tokio::test]
async fn a_file_of_any_size_comes_back_and_damage_at_either_end_is_noticed() {
    for bytes in [0, 1, files::PIECE, files::PIECE + 1] {
        let folder @ Folder { dir, store, claim } = &Folder::new().await;
        let (original, contents) = (dir.path().join("original"), Vec::from_iter((0..bytes).map(|at| (at % 251) as u8)));
        fs::write(&original, &contents).unwrap();
        let upload = store.begin(claim).await.unwrap();
        let file = File { generation: upload.generation, blob: Blob::of_file(&original).unwrap() };
        store.put_file(&original, file).await.unwrap();
        upload.finish(1, vec![file], Value::Null, Replaces::All).await.unwrap();
        let get = async |name| store.get_file(file.generation, file, &dir.path().join(name)).await;
        get("copy").await.unwrap();
        assert!(fs::read(dir.path().join("copy")).unwrap() == contents);
        let Some((last, _)) = file.pieces().last() else { continue };

        fs::write(folder.object(last.path()), "x").unwrap();
        assert!(matches!(get("rotten").await, Err(Error::Damaged(_))));
        fs::remove_file(folder.object(last.path())).unwrap();
        assert!(matches!(get("missing").await, Err(Error::Damaged(_))));
        fs::remove_file(folder.object(Object::Manifest.of(file.generation).path())).unwrap();
        assert!(matches!(get("elsewhere").await, Err(Error::Failed(_))), "a machine may see another folder");
        fs::write(&original, vec![255; bytes as usize]).unwrap();
        assert!(store.put_file(&original, file).await.unwrap_err().to_string().contains("damaged"));
    }
}

#[tokio::test]
async fn a_save_goes_only_for_a_whole_one_with_more_tasks() {
    let folder @ Folder { store, claim, .. } = &Folder::new().await;
    let first = folder.save(20).await;
    let absent = File { blob: Blob { hash: [9; 32], bytes: 1 }, ..first };
    store_save(store, claim, 30, &[absent]).await.unwrap_err();
    folder.save(10).await;
    assert!(folder.tasks().await == [20, 10] && store.list().await.unwrap().has(first));
    folder.save(20).await;
    assert!(folder.tasks().await == [20, 20] && store.list().await.unwrap().has(first), "the first may be results");
    folder.save(21).await;
    assert_eq!((folder.tasks().await, store.list().await.unwrap().0.len()), (vec![21], 3));
}

#[tokio::test]
async fn only_our_own_names_are_deleted() {
    let folder = Folder::new().await;
    let foreign = ["notes.txt", "1.manifest", "00000001.txt", "00000001.claim.old", "a#1", "../00000001.manifest"];
    let foreign = foreign.map(|name| folder.object(name));
    let draft = folder.object("00000001.manifest#1");
    foreign.iter().chain([&draft]).for_each(|path| fs::write(path, "mine").unwrap());
    std::os::unix::fs::symlink(&foreign[0], folder.object("00000001.manifest")).unwrap();
    folder.save(1).await;
    assert!(foreign.iter().all(|path| fs::read(path).unwrap() == b"mine") && !draft.exists());
}

#[tokio::test]
async fn stored_work_is_refused_and_kept_unless_it_may_be_used_or_deleted() {
    let folder @ Folder { store, claim, .. } = &Folder::new().await;
    let file = folder.save(5).await;
    fs::write(folder.object(Object::Claim.of(file.generation).path()), "torn").unwrap();
    let mut other = applicant(1, Start::Resume);
    other.identity.inputs = [4; 32];
    assert!(folder.refusal(&other).await.contains("another input"));
    assert!(folder.refusal(&applicant(1, Start::Unsaid)).await.contains("--resume"));
    let (next, has_work) = submit(store, &applicant(2, Start::Resume)).await.unwrap();
    assert!(has_work);
    assert_eq!(store_save(store, claim, 9, &[]).await, Err(Error::TakenOver));
    store.begin(&Claim { finding: Some("dice".into()), ..next }).await.unwrap();
    assert!(folder.refusal(&applicant(1, Start::Resume)).await.contains("dice"));
    assert_eq!(folder.tasks().await, [5]);

    let (fresh, has_work) = submit(store, &applicant(3, Start::Fresh)).await.unwrap();
    store_save(store, &fresh, 1, &[]).await.unwrap();
    assert!(!has_work && !store.list().await.unwrap().has(file));
}

#[tokio::test]
async fn another_version_is_refused_and_not_taken_for_damage() {
    let folder = Folder::new().await;
    let body = [b"2\n".to_vec(), serde_json::to_vec(&folder.claim).unwrap()].concat();
    fs::write(folder.object("00000002.claim"), format::ENVELOPE.seal(&body)).unwrap();
    assert!(folder.refusal(&applicant(1, Start::Fresh)).await.contains("another release"));
}

/// Each of three clusters has two leaders at once, of which one dies at some moment. Each is slow in its own way.
async fn race(seed: u64) -> u64 {
    let (objects, random, counted) =
        (Arc::new(InMemory::new()), Mutex::new(fastrand::Rng::with_seed(seed)), Mutex::new(0));
    let time = |most| Duration::from_millis(random.lock().u64(..most));
    let reach = || {
        let config = ThrottleConfig {
            wait_delete_per_call: time(30),
            wait_get_per_call: time(3),
            wait_list_with_delimiter_per_call: time(8),
            wait_put_per_call: time(30),
            ..ThrottleConfig::default()
        };
        in_memory(ThrottledStore::new(objects.clone(), config))
    };
    let lead = async |claim: &Claim| {
        let (store, mut first) = (reach(), None);
        for step in 1..6 {
            let tasks = step + random.lock().u64(..10);
            if let Ok(file) = store_save(&store, claim, tasks, first.as_slice()).await {
                first = first.or(Some(file));
                let mut most = counted.lock();
                *most = tasks.max(*most);
            } else {
                first = None;
            }
            tokio::time::sleep(time(150)).await;
        }
    };
    let cluster = async |number| {
        tokio::time::sleep(time(600)).await;
        let Ok((claim, _)) = submit(&reach(), &applicant(number, Start::Resume)).await else { return };
        let _ = tokio::join!(lead(&claim), tokio::time::timeout(time(300), lead(&claim)));
    };
    tokio::join!(cluster(0), cluster(1), cluster(2));

    let (store, counted) = (reach(), counted.into_inner());
    let (claim, _) = submit(&store, &applicant(9, Start::Resume)).await.unwrap();
    let (listing, manifests) = (store.list().await.unwrap(), store.manifests(&claim).await.unwrap());
    let best = manifests.iter().find(|manifest| manifest.files.iter().all(|&file| listing.has(file)));
    assert!(best.map_or(0, |manifest| manifest.tasks) >= counted, "seed {seed} has lost a save of {counted} tasks");
    counted
}

#[tokio::test]
async fn writers_that_race_and_die_never_lose_a_save_that_counted() {
    let counted = futures_util::future::join_all((0..300).map(race)).await;
    assert!(counted.into_iter().any(|tasks| tasks > 0));
}

#[test]
fn no_client_is_built_that_would_look_for_keys_by_itself() {
    let builder = || AmazonS3Builder::new().with_bucket_name("runs").with_endpoint("http://127.0.0.1:1");
    for lacking in
        [builder(), builder().with_access_key_id("key"), builder().with_access_key_id("").with_secret_access_key("")]
    {
        assert!(objects::client(lacking).unwrap_err().to_string().contains("AWS_ACCESS_KEY_ID"));
    }
}

#[test]
fn a_place_is_a_folder_or_a_bucket_with_a_plain_prefix() {
    for good in ["s3://runs", "s3://runs/", "s3://runs/ana/basin 2/", "/mnt/runs"] {
        assert_eq!(good.parse::<Place>().unwrap().to_string(), good);
    }
    assert_eq!("here".parse::<Place>().unwrap().folder(), std::path::absolute("here").ok());
    for bad in [
        "",
        "s3://",
        "s3:/runs",
        "gs://runs",
        "s3://key:secret@runs/a",
        "s3://runs/../b",
        "s3://runs/a//b",
        "s3://../a",
    ] {
        assert!(bad.parse::<Place>().is_err(), "{bad}");
    }
}

#[tokio::test]
async fn a_late_claim_of_the_same_run_fails_no_upload_and_one_of_another_run_does() {
    let Folder { dir: _dir, store, claim } = Folder::new().await;
    let listing = store.list().await.unwrap();
    let replaced = store.begin(&claim).await.unwrap();
    assert_eq!(store.begin_after(listing, &claim).await.unwrap().generation, replaced.generation + 1);
    let listing = store.list().await.unwrap();
    submit(&store, &applicant(1, Start::Resume)).await.unwrap();
    assert_eq!(store.begin_after(listing, &claim).await.err(), Some(Error::TakenOver));
}

#[tokio::test]
async fn only_the_owner_and_the_admin_get_a_claim_that_can_write() {
    let folder @ Folder { store, .. } = &Folder::new().await;
    let by = |owner: &str, number, start| Applicant { owner: owner.into(), ..applicant(number, start) };
    for start in [Start::Unsaid, Start::Fresh] {
        assert!(folder.refusal(&by("ben", 1, start)).await.contains("only ana or the admin"));
    }
    folder.save(5).await;
    assert_eq!(submit(store, &by("ben", 1, Start::Resume)).await, Err(Error::TakenOver));
    submit(store, &by("admin", 2, Start::Resume)).await.unwrap();
    submit(store, &by("ana", 3, Start::Fresh)).await.unwrap();
    submit(store, &by("admin", 4, Start::Fresh)).await.unwrap();
    submit(store, &by("ben", 5, Start::Resume)).await.unwrap();
    assert!(folder.refusal(&by("ben", 6, Start::Fresh)).await.contains("a run of admin"));
}

#[tokio::test]
async fn a_submission_that_never_becomes_a_run_takes_nothing_and_a_late_one_hides_no_finding() {
    let folder @ Folder { store, claim, .. } = &Folder::new().await;
    let late = store.admit(&applicant(1, Start::Resume)).await.unwrap().claim;
    store.try_writing().await.unwrap();
    folder.save(5).await;
    store.begin(&Claim { finding: Some("dice".into()), ..claim.clone() }).await.unwrap();
    assert_eq!(store.take_over(&late).await, Err(Error::TakenOver));
}

#[tokio::test]
async fn a_manifest_that_can_not_be_read_is_not_taken_for_absent() {
    let folder @ Folder { store, .. } = &Folder::new().await;
    let file = folder.save(20).await;
    let [manifest, claim] = [Object::Manifest, Object::Claim].map(|it| folder.object(it.of(file.generation).path()));
    let sound = fs::read(&manifest).unwrap();
    fs::write(&manifest, "garbled").unwrap();
    assert!(folder.refusal(&applicant(1, Start::Unsaid)).await.contains("--resume"));
    fs::write(claim, "garbled").unwrap();
    assert!(folder.refusal(&applicant(1, Start::Resume)).await.contains("damaged"));
    folder.save(10).await;
    fs::write(&manifest, sound).unwrap();
    assert!(folder.tasks().await == [20, 10] && store.list().await.unwrap().has(file));
}

#[tokio::test]
async fn a_store_that_hangs_holds_up_no_other() {
    let Folder { dir, store, claim } = &Folder::new().await;
    let config = ThrottleConfig { wait_get_per_call: Duration::from_secs(9999), ..ThrottleConfig::default() };
    let hung = in_memory(ThrottledStore::new(InMemory::new(), config));
    let path = dir.path().join("file");
    fs::write(&path, "tiles").unwrap();
    let file = File { generation: store.begin(claim).await.unwrap().generation, blob: Blob::of_file(&path).unwrap() };
    tokio::select! {
        biased;
        _ = futures_util::future::try_join_all((0..8).map(|_| hung.put_file(&path, file))) => panic!("it has timed out first"),
        put = store.put_file(&path, file) => put.unwrap(),
    }
}

#[tokio::test]
async fn an_audits_finding_outlasts_damage_to_all_that_was_written_for_it() {
    let folder @ Folder { store, claim, .. } = &Folder::new().await;
    folder.save(5).await;
    let before = store.list().await.unwrap();
    store.rule_out(claim, "dice".into()).await.unwrap();
    for name in store.list().await.unwrap().names().filter(|name| !before.0.contains_key(name)) {
        fs::write(folder.object(name.path()), "garbled").unwrap();
    }
    assert!(folder.refusal(&applicant(1, Start::Resume)).await.contains("an audit"));
}

#[tokio::test]
async fn an_audits_finding_binds_the_runs_that_have_taken_its_work_over_and_no_fresh_one() {
    let folder @ Folder { store, claim, .. } = &Folder::new().await;
    folder.save(5).await;
    let (next, _) = submit(store, &applicant(1, Start::Resume)).await.unwrap();
    let under_way = store.begin(&next).await.unwrap();
    store.rule_out(claim, "dice".into()).await.unwrap();
    under_way.finish(6, Vec::new(), Value::Null, Replaces::All).await.unwrap();
    assert!(folder.refusal(&applicant(2, Start::Resume)).await.contains("dice"));
    assert_eq!(store_save(store, &next, 9, &[]).await, Err(Error::RuledOut("dice".into())));
    assert_eq!(store.manifests(&next).await, Err(Error::RuledOut("dice".into())));

    let (fresh, _) = submit(store, &applicant(3, Start::Fresh)).await.unwrap();
    store.rule_out(claim, "dice".into()).await.unwrap();
    store_save(store, &fresh, 1, &[]).await.unwrap();
    assert_eq!(store.list().await.unwrap().0.len(), 3);
    submit(store, &applicant(4, Start::Resume)).await.unwrap();
}

#[tokio::test]
async fn the_claim_of_a_run_that_has_ended_with_no_work_keeps_no_other_command_out() {
    let folder @ Folder { store, claim, .. } = &Folder::new().await;
    let mut other = applicant(1, Start::Resume);
    other.identity.program = [4; 32];
    assert!(!folder.refusal(&other).await.contains("release"));
    other.busy.clear();
    folder.refusal(&Applicant { cluster: 2, ..other.clone() }).await;
    assert!(store.admit(&other).await.is_ok());
    store_save(store, &Claim { release: None, ..claim.clone() }, 5, &[]).await.unwrap();
    assert!(folder.refusal(&other).await.contains("under release 0.6.0"));
}

/// A claim as release 0.6.0 reads and writes it. That release knows no `.finding`, and leaves such an object alone.
#[derive(serde::Serialize, serde::Deserialize)]
struct ClaimOf060 {
    submission: [u8; 32],
    identity: Identity,
    start: Generation,
    owner: String,
    finding: Option<String>,
}

#[tokio::test]
async fn a_finding_has_the_stores_version_and_is_also_where_release_0_6_0_looks() {
    let folder @ Folder { store, claim, .. } = &Folder::new().await;
    folder.save(5).await;
    store.rule_out(claim, "dice".into()).await.unwrap();
    let listing = store.list().await.unwrap();
    let latest: ClaimOf060 = store.read(&listing, Object::Claim.of(listing.latest())).await.unwrap().unwrap();
    assert_eq!(latest.finding.as_deref(), Some("dice"));

    let finding = folder.object(listing.names().find(|it| matches!(it.object, Object::Finding(_))).unwrap().path());
    assert!(fs::read(&finding).unwrap().starts_with(b"ledgerline store 1\n"));
    fs::write(&finding, format::ENVELOPE.seal(b"2\n{}")).unwrap();
    fs::remove_file(folder.object(Object::Claim.of(listing.latest()).path())).unwrap();
    assert!(folder.refusal(&applicant(1, Start::Resume)).await.contains("another release"));
}

#[tokio::test]
async fn a_finding_that_release_0_6_0_left_in_its_claim_rules_the_work_out() {
    let folder @ Folder { store, claim: Claim { submission, identity, start, owner, .. }, .. } = &Folder::new().await;
    folder.save(5).await;
    let (owner, finding) = (owner.clone(), Some("dice".into()));
    let old = ClaimOf060 { submission: *submission, identity: *identity, start: *start, owner, finding };
    fs::write(folder.object("00000009.claim"), format::seal(&old)).unwrap();
    assert!(folder.refusal(&applicant(1, Start::Resume)).await.contains("dice"));
    assert_eq!(store.latest_work().await, Err(Error::RuledOut("dice".into())));
}

#[tokio::test]
async fn a_folders_read_back_comes_from_its_disk() {
    // The build's folder is on a disk, and the temporary one may not be.
    let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let store = Outside::create(&dir.path().to_str().unwrap().parse().unwrap()).await.unwrap();
    let read_from_disks = || {
        let counts = fs::read_to_string("/proc/self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<u64>().ok()).unwrap()
    };
    let before = read_from_disks();
    store.put_and_check(Object::Manifest.of(1), vec![7; 8 << 20]).await.unwrap();
    assert!(read_from_disks() - before >= 8 << 20);
}

#[tokio::test]
async fn a_probe_is_seen_only_in_its_own_store_and_leaves_nothing() {
    let (own, other) = (Folder::new().await, Folder::new().await);
    let (before, absent) = (own.store.list().await.unwrap().0, "/no/such/store".parse().unwrap());
    let look = async |probe: Probe| {
        for (place, is_seen) in [(&own.store.place, true), (&other.store.place, false), (&absent, false)] {
            assert_eq!(probe.is_seen_in(place).await, Ok(is_seen));
        }
        Ok(())
    };
    own.store.with_probe(look).await.unwrap();
    assert!(own.store.list().await.unwrap().0 == before);
}

fn in_memory(objects: impl object_store::ObjectStore) -> Outside {
    let place = "s3://memory".parse().unwrap();
    Outside::through(calls::direct(Arc::new(objects), &place), place)
}
