//! One file of checksummed frames, and the thread that writes it.
//!
//! Each sync covers exactly one frame, so a power loss can tear only the last. A bad frame with a good one after it is
//! therefore damage. A file that came from the reserve ends in zeros.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::UNIX_EPOCH;

use ledgerline_files::{Framing, create_durably, create_private, if_present, is_damage, sync};

use crate::bookmark::{Bookmark, Mark, advance};
use crate::disk::Trust;
use crate::reserve::{self, Reserve, is_full};
use crate::say;

const FILE: &str = "raft.log";
/// A copy of a damaged file, for people to examine.
const DAMAGED: &str = "raft.damaged";
const FRAMING: Framing = Framing { magic: b"LLrf", length_bytes: 8 };
/// The version of the file and of all that is in it. It opens the first frame, under that frame's checksum.
pub(crate) const FORMAT: u8 = 9;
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
    /// Whether nothing shows that the file lacks anything, though it may be a copy.
    pub is_whole: bool,
    /// Why the disk did not give the rest of the file, if it did not.
    pub unreadable: Option<io::Error>,
}

/// The bodies of the good frames at the start of `file`, each with what follows it.
fn frames(file: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::successors(FRAMING.split(0, file), |(_, rest)| FRAMING.split(0, rest))
}

/// The format, the birth time of the file that they were written to, and the state.
type Contents<'a> = (u8, Option<u128>, &'a [u8]);

/// Splits joined bodies, if there are any.
fn open_bodies(bodies: &[u8]) -> io::Result<Option<Contents<'_>>> {
    let Some((&format, bodies)) = bodies.split_first() else { return Ok(None) };
    if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
        let why = format!("its format is {format}, and this build reads {FORMAT}: use the release that wrote it");
        return Err(io::Error::new(ErrorKind::InvalidData, why));
    }
    let (stamp, bytes) = postcard::take_from_bytes(bodies).map_err(io::Error::other)?;
    Ok(Some((format, stamp, bytes)))
}

/// The [machine](crate::Member::id) whose member has written the file in `dir`, if that can be told. It blocks.
pub fn owner(dir: &Path) -> Option<u64> {
    let file = fs::read(dir.join(FILE)).ok()?;
    let (format, _, state) = open_bodies(frames(&file).next()?.0).ok()??;
    postcard::from_bytes(state).ok().filter(|_| format >= FIRST_NAMED_FORMAT)
}

pub(crate) fn load(dir: &Path, bookmark: &Bookmark) -> io::Result<Loaded> {
    let (path, mut file) = (dir.join(FILE), Vec::new());
    let Some(mut opened) = if_present(File::open(&path))? else { return Ok(Loaded::default()) };
    let unreadable = match opened.read_to_end(&mut file) {
        Err(error) if !is_damage(&error) => return Err(error),
        read => read.err(),
    };
    let marks = bookmark.read(opened.metadata()?.uid());
    let (mut bodies, mut rest, mut mark, mut reached) = (Vec::new(), &file[..], 0, false);
    for (body, after) in frames(&file) {
        bodies.extend_from_slice(body);
        (rest, mark) = (after, advance(mark, body));
        reached |= marks.is_some_and(|marks| marks.contains(&mark));
    }
    // The first frame is never torn, as it is synced before the file gets its name.
    let damaged = unreadable.is_some()
        || bodies.is_empty()
        || (1..rest.len()).any(|start| FRAMING.split(0, &rest[start..]).is_some());
    if damaged {
        // The member recovers without this copy, for which a full disk has no room.
        fs::write(dir.join(DAMAGED), &file).unwrap_or_else(|_| discard_damaged(dir));
        let at = file.len() - rest.len();
        say(format_args!("{}: damaged at byte {at}; the rest must come from other machines", path.display()));
    }
    let Some((format, stamp, bytes)) = open_bodies(&bodies)? else { return Ok(Loaded::default()) };
    let is_whole = !damaged && (reached || marks.is_none());
    let trust = match is_whole && stamp == Some(birth(&opened)?) {
        true if reached => Trust::Proven,
        true => Trust::InDoubt,
        false => Trust::Unsound,
    };
    Ok(Loaded { bytes: bytes.to_vec(), format, mark, trust, is_whole, unreadable })
}

/// Deletes the copy of a damaged file, which may hold what has been erased since.
pub(crate) fn discard_damaged(dir: &Path) {
    let _ = fs::remove_file(dir.join(DAMAGED));
}

/// When a file was made, or 0 where the file system doesn't say. A copy has another birth time than its original.
fn birth(file: &File) -> io::Result<u128> {
    let born = file.metadata()?.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(born.map_or(0, |age| age.as_nanos()))
}

/// Writes a frame at `start`, without a sync, and returns where it ends.
fn write_frame(file: &File, start: u64, body: &[u8]) -> io::Result<u64> {
    let frame = [&FRAMING.header(0, &[body]), body].concat();
    file.write_all_at(&frame, start).map(|()| start + frame.len() as u64)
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
    /// The file, and the end of its last frame.
    file: Option<(File, u64)>,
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
        let ((file, end), mark) = self.file.as_mut().zip(self.mark).ok_or_else(unwritten)?;
        match write_frame(file, *end, body) {
            Err(error) if is_full(&error) => {
                let mut held = vec![0; *end as usize];
                file.read_exact_at(&mut held, 0)?;
                let (bodies, rests): (Vec<_>, Vec<_>) = frames(&held).unzip();
                let bodies = bodies.concat();
                let is_sound = rests.last().is_some_and(|rest| rest.is_empty());
                let (.., state) = open_bodies(&bodies)?.filter(|_| is_sound).ok_or(error)?;
                return self.replace(&[state, body].concat());
            }
            written => *end = written?,
        }
        file.sync_data()?;
        self.reach(advance(mark, body));
        Ok(())
    }

    fn replace(&mut self, state: &[u8]) -> io::Result<()> {
        create_durably(&self.dir)?;
        create_private(&self.dir)?;
        // A new file would free the room of the old one, and with the reserve short, that room may be needed.
        let is_short = self.reserve.refill(state.len() as u64).is_err_and(|error| is_full(&error));
        if !is_short || self.replace_from_reserve(state).is_err() {
            match self.replace_with_new(state) {
                Err(error) if is_full(&error) && !is_short => self.replace_from_reserve(state)?,
                replaced => replaced?,
            }
        }
        self.reserve.wipe();
        Ok(())
    }

    fn replace_with_new(&mut self, state: &[u8]) -> io::Result<()> {
        let draft = self.dir.join(FILE).with_extension("new");
        let file = File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        self.install(file, state, |path| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    fn replace_from_reserve(&mut self, state: &[u8]) -> io::Result<()> {
        let (taken, file) = self.reserve.take()?;
        self.install(file, state, |path| reserve::swap(&taken, path))
    }

    /// Writes `state` to a blank file, to which `rename` then gives the name of the member's.
    fn install(&mut self, file: File, state: &[u8], rename: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let stamp = Some(birth(&file)?);
        let body = [&postcard::to_extend(&stamp, vec![FORMAT]).map_err(io::Error::other)?, state].concat();
        let end = write_frame(&file, 0, &body)?;
        file.sync_data()?;
        let mark = advance(0, &body);
        self.bookmark.write([self.mark.unwrap_or(mark), mark]);
        rename(&self.dir.join(FILE))?;
        sync(&self.dir)?;
        self.file = Some((file, end));
        self.reach(mark);
        Ok(())
    }

    fn reach(&mut self, mark: Mark) {
        self.mark = Some(mark);
        self.bookmark.write([mark, mark]);
        let _ = self.file.as_ref().map(|&(_, end)| self.reserve.refill(end));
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
        write_frame(&File::create(dir.path().join(FILE)).unwrap(), 0, &[FORMAT + 1, 0]).unwrap();
        assert!(load(dir.path()).err().unwrap().to_string().contains(&format!("its format is {}", FORMAT + 1)));
        write_frame(&File::create(dir.path().join(FILE)).unwrap(), 0, &[OLDEST_FORMAT, 0, 7]).unwrap();
        assert_eq!(load(dir.path()).unwrap().bytes, [7]);
    }

    #[test]
    fn a_file_from_the_reserve_has_only_its_own_frames_and_the_old_one_is_wiped() {
        let dir = tempfile::tempdir().unwrap();
        let mut writer = Writer::new(dir.path().into(), None, bookmark(dir.path()));
        writer.replace(b"first").unwrap();
        for _ in 0..3 {
            writer.append(b"secret").unwrap();
            writer.replace_from_reserve(b"other").unwrap();
            let loaded = load(dir.path()).unwrap();
            assert_eq!((&loaded.bytes[..], loaded.trust), (&b"other"[..], Trust::Proven));
        }
        writer.replace(b"last").unwrap();
        for entry in fs::read_dir(dir.path()).unwrap() {
            assert!(!fs::read(entry.unwrap().path()).unwrap().windows(6).any(|bytes| bytes == b"secret"));
        }
    }
}
