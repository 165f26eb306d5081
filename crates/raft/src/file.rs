//! One file of checksummed frames, and the thread that writes it.
//!
//! Each sync covers exactly one frame, so a power loss can tear only the last. A bad frame with a good one after it is
//! therefore damage.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::UNIX_EPOCH;

use ledgerline_files::{Framing, create_durably, create_private, if_present, sync};

use crate::bookmark::{Bookmark, Mark, advance};
use crate::disk::Trust;
use crate::reserve::Reserve;

const FILE: &str = "raft.log";
/// A copy of a damaged file, for people to examine.
pub(crate) const DAMAGED: &str = "raft.damaged";
const FRAMING: Framing = Framing { magic: b"LLrf", length_bytes: 8 };
/// The version of the file and of all that is in it. It opens the first frame, under that frame's checksum.
pub(crate) const FORMAT: u8 = 4;
/// The first that stores the state by field name, so that it is read as it is.
pub(crate) const FIRST_NAMED_FORMAT: u8 = 3;
/// The oldest that is still read. Its snapshots end earlier, and the state machine fills in the rest.
const OLDEST_FORMAT: u8 = 1;

/// What a file held.
#[derive(Default)]
pub(crate) struct Loaded {
    /// The bodies of the good frames before the first bad one, joined.
    pub bytes: Vec<u8>,
    pub format: u8,
    /// The mark after those frames.
    pub mark: Mark,
    pub trust: Trust,
}

pub(crate) fn load(dir: &Path, bookmark: &Bookmark) -> io::Result<Loaded> {
    let path = dir.join(FILE);
    let Some(file) = if_present(fs::read(&path))? else { return Ok(Loaded::default()) };
    let marks = bookmark.read(fs::metadata(&path)?.uid());
    let (mut bodies, mut rest, mut mark, mut reached) = (Vec::new(), &file[..], 0, false);
    while let Some((body, after)) = FRAMING.split(0, rest) {
        bodies.extend_from_slice(body);
        (rest, mark) = (after, advance(mark, body));
        reached |= marks.is_some_and(|marks| marks.contains(&mark));
    }
    // The first frame is never torn, as it is synced before the file gets its name.
    let damaged = bodies.is_empty() || (1..rest.len()).any(|start| FRAMING.split(0, &rest[start..]).is_some());
    if damaged {
        fs::copy(&path, dir.join(DAMAGED))?;
        eprintln!(
            "{}: damaged at byte {}; the rest must come from other machines",
            path.display(),
            file.len() - rest.len()
        );
    }
    let Some((&format, bodies)) = bodies.split_first() else { return Ok(Loaded::default()) };
    if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
        let why = format!("its format is {format}, and this build reads {FORMAT}: use the release that wrote it");
        return Err(io::Error::new(ErrorKind::InvalidData, why));
    }
    let (stamp, bytes): (Option<u128>, _) = postcard::take_from_bytes(bodies).map_err(io::Error::other)?;
    let looks_sound = !damaged && stamp == Some(birth(&File::open(path)?)?);
    let trust = match (looks_sound, marks) {
        (true, Some(_)) if reached => Trust::Proven,
        (true, None) => Trust::InDoubt,
        _ => Trust::Unsound,
    };
    Ok(Loaded { bytes: bytes.to_vec(), format, mark, trust })
}

/// When a file was made, or 0 where the file system doesn't say. A copy has another birth time than its original.
fn birth(file: &File) -> io::Result<u128> {
    let born = file.metadata()?.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(born.map_or(0, |age| age.as_nanos()))
}

fn write_frame(file: &File, body: &[u8], reserve: &Reserve) -> io::Result<()> {
    let frame = [&FRAMING.header(0, &[body]), body].concat();
    let end = file.metadata()?.len();
    reserve.spend(|| file.write_all_at(&frame, end))?;
    file.sync_data()
}

/// One write. The first of a process must replace the file, which also drops a torn tail.
pub(crate) struct Job {
    pub bytes: Vec<u8>,
    /// Whether the bytes are a whole file, or follow what it has.
    pub replaces: bool,
    /// Called once the bytes are durable, or can't be made so.
    pub done: Box<dyn FnOnce(io::Result<()>) + Send>,
}

/// Starts the thread that does jobs in order, those that queue up under one sync. It ends with the sender.
pub(crate) fn spawn_writer(mut writer: Writer) -> io::Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    std::thread::Builder::new().name("raft-disk".into()).spawn(move || {
        let mut health = Ok(());
        while let Ok(first) = jobs.recv() {
            let batch: Vec<Job> = [first].into_iter().chain(jobs.try_iter()).collect();
            // After a failed write or sync the file's contents are unknown, so every later job fails too.
            health = health.and_then(|()| {
                writer.write(&batch).map_err(|error| format!("{}: {error}", writer.dir.join(FILE).display()))
            });
            batch.into_iter().for_each(|job| (job.done)(health.clone().map_err(io::Error::other)));
        }
    })?;
    Ok(sender)
}

/// Writes the file, and moves the bookmark.
pub(crate) struct Writer {
    dir: PathBuf,
    file: Option<File>,
    mark: Option<Mark>,
    bookmark: Bookmark,
    reserve: Reserve,
}

impl Writer {
    /// A writer of the file in `dir`, which ends at `mark` if it is proven.
    pub fn new(dir: PathBuf, mark: Option<Mark>, bookmark: Bookmark) -> Self {
        Self { reserve: Reserve::new(&dir), dir, file: None, mark, bookmark }
    }

    fn write(&mut self, batch: &[Job]) -> io::Result<()> {
        let (mut body, mut replaces) = (Vec::new(), false);
        for job in batch {
            if job.replaces {
                body.clear();
                replaces = true;
            }
            body.extend_from_slice(&job.bytes);
        }
        match replaces {
            true => self.replace(&body),
            false if body.is_empty() => Ok(()),
            false => self.append(&body),
        }
    }

    fn append(&mut self, body: &[u8]) -> io::Result<()> {
        let unwritten = || io::Error::other("a frame was appended before the file was written");
        let (file, mark) = self.file.as_ref().zip(self.mark).ok_or_else(unwritten)?;
        write_frame(file, body, &self.reserve)?;
        self.reach(advance(mark, body));
        Ok(())
    }

    fn replace(&mut self, body: &[u8]) -> io::Result<()> {
        let dir = &self.dir;
        create_durably(dir)?;
        create_private(dir)?;
        let draft = dir.join(FILE).with_extension("new");
        let file =
            self.reserve.spend(|| File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft))?;
        let stamp = Some(birth(&file)?);
        let body = [&postcard::to_extend(&stamp, vec![FORMAT]).map_err(io::Error::other)?, body].concat();
        write_frame(&file, &body, &self.reserve)?;
        let mark = advance(0, &body);
        self.bookmark.write([self.mark.unwrap_or(mark), mark]);
        fs::rename(draft, dir.join(FILE))?;
        sync(dir)?;
        self.file = Some(file);
        self.reach(mark);
        Ok(())
    }

    fn reach(&mut self, mark: Mark) {
        self.mark = Some(mark);
        self.bookmark.write([mark, mark]);
        // This follows at once on the deletion of a replaced file, before anything else can take its room.
        let _ = self.file.as_ref().map(|file| self.reserve.refill(file.metadata()?.len()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bookmark(dir: &Path) -> Bookmark {
        Bookmark::new(dir, 1, dir).unwrap()
    }

    fn load(dir: &Path) -> io::Result<Loaded> {
        super::load(dir, &bookmark(dir))
    }

    /// Writes the frames "first", "second" and "third", and returns the file's bytes.
    fn three_frames(dir: &Path, trust: Trust) -> Vec<u8> {
        let mut writer = Writer::new(dir.into(), None, bookmark(dir));
        writer.replace(b"first").unwrap();
        writer.append(b"second").unwrap();
        writer.append(b"third").unwrap();
        if trust == Trust::InDoubt {
            let others = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
            others.filter(|path| !path.ends_with(FILE)).for_each(|bookmark| fs::remove_file(bookmark).unwrap());
        }
        fs::read(dir.join(FILE)).unwrap()
    }

    #[test]
    fn the_bookmark_tells_a_torn_write_from_a_lost_frame() {
        let dir = tempfile::tempdir().unwrap();
        let whole = three_frames(dir.path(), Trust::Proven);
        let torn = [&whole[..], FRAMING.magic].concat();
        for (bytes, trust) in
            [(&whole[..], Trust::Proven), (&torn, Trust::Proven), (&whole[..whole.len() - 25], Trust::Unsound)]
        {
            fs::write(dir.path().join(FILE), bytes).unwrap();
            assert_eq!(load(dir.path()).unwrap().trust, trust);
        }
    }

    #[test]
    fn a_bookmark_that_is_deleted_comes_back_with_the_next_frame() {
        let dir = tempfile::tempdir().unwrap();
        let memory = dir.path().join("memory");
        let bookmark = || Bookmark::new(&memory, 1, dir.path()).unwrap();
        let trust = || super::load(dir.path(), &bookmark()).unwrap().trust;
        let mut writer = Writer::new(dir.path().into(), None, bookmark());
        writer.replace(b"first").unwrap();
        for _ in 0..2 {
            assert_eq!(trust(), Trust::InDoubt);
            fs::create_dir(&memory).unwrap();
            writer.append(b"more").unwrap();
            assert_eq!(trust(), Trust::Proven);
            fs::remove_dir_all(&memory).unwrap();
        }
    }

    #[test]
    fn a_torn_last_frame_is_dropped_and_the_file_stays_trusted() {
        let dir = tempfile::tempdir().unwrap();
        let whole = three_frames(dir.path(), Trust::InDoubt);
        for cut in 1..=25 {
            fs::write(dir.path().join(FILE), &whole[..whole.len() - cut]).unwrap();
            let loaded = load(dir.path()).unwrap();
            assert_eq!((&loaded.bytes[..], loaded.trust), (&b"firstsecond"[..], Trust::InDoubt));
        }
    }

    #[test]
    fn a_flipped_bit_before_the_last_frame_loses_trust_and_never_changes_a_byte() {
        let dir = tempfile::tempdir().unwrap();
        let whole = three_frames(dir.path(), Trust::InDoubt);
        for at in 0..whole.len() - 25 {
            let mut damaged = whole.clone();
            damaged[at] ^= 4;
            fs::write(dir.path().join(FILE), damaged).unwrap();
            let loaded = load(dir.path()).unwrap();
            assert!(loaded.trust == Trust::Unsound && b"first".starts_with(&loaded.bytes), "byte {at}");
        }
    }

    #[test]
    fn another_format_is_an_error_and_not_damage() {
        let dir = tempfile::tempdir().unwrap();
        write_frame(&File::create(dir.path().join(FILE)).unwrap(), &[FORMAT + 1, 0], &Reserve::new(dir.path()))
            .unwrap();
        assert!(load(dir.path()).err().unwrap().to_string().contains("its format is 4"));
        write_frame(&File::create(dir.path().join(FILE)).unwrap(), &[OLDEST_FORMAT, 0, 7], &Reserve::new(dir.path()))
            .unwrap();
        assert_eq!(load(dir.path()).unwrap().bytes, [7]);
    }
}
