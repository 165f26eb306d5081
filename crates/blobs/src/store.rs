//! One machine's blobs.
//!
//! Many machines that fetch one blob form a tree by themselves. A machine sends a blob to [`FAN_OUT`] others at a
//! time and refers the rest to those, which pass the bytes on as they arrive. So the last machine finishes a few
//! chunks after the first. A machine offers only bytes that are already flowing, so the tree can't have a cycle.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledgerline_chunks::Span;
use ledgerline_files::{about, begin_sync, create_durably, if_present, is_damage, sync};
use ledgerline_wire::credentials::Role;
use ledgerline_wire::link::{Dialer, Link, within};
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::excerpt::{self, Excerpter};
use crate::labels::Labels;
use crate::mend::Remains;
use crate::protocol::{FRAME_LIMIT, IDLE_TIMEOUT, Reply, Request, keep_waiting};
use crate::stream::{self, Fault};
use crate::{Blob, Relay, Spans, blocking, client, mend};

/// The folder of whole blobs. Its name is the layout's version.
const WHOLE: &str = "v1";
/// The extension of a copy with wrong bytes.
pub(crate) const DAMAGED: &str = "damaged";
const FAN_OUT: usize = 2;
/// Below this size a referral costs more than the blob.
const RELAYED_BYTES_MIN: u64 = 256 << 10;
/// How often a machine looks for a blob that another is waiting for.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Each takes a thread, and a thousand machines may ask at once.
const SPAN_READS_AT_ONCE: usize = 16;

/// What is going on with one blob. It lasts as long as some transfer holds it.
#[derive(Default)]
struct Activity {
    fetching: tokio::sync::Mutex<()>,
    /// The file that a fetch is filling, and how far it has got.
    arriving: Mutex<Option<(PathBuf, watch::Receiver<u64>)>>,
    /// The machines that are being sent the blob. An entry dies with its transfer.
    receivers: Mutex<Vec<Weak<SocketAddr>>>,
}

impl Activity {
    /// Admits `relay` as a receiver for as long as the result is kept. If there are too many, it returns the present
    /// ones.
    fn admit(&self, relay: SocketAddr) -> Result<Arc<SocketAddr>, Vec<SocketAddr>> {
        let mut receivers = self.receivers.lock();
        receivers.retain(|receiver| receiver.strong_count() > 0);
        if receivers.len() >= FAN_OUT {
            return Err(receivers.iter().filter_map(|receiver| receiver.upgrade().map(|address| *address)).collect());
        }
        let place = Arc::new(relay);
        receivers.push(Arc::downgrade(&place));
        Ok(place)
    }
}

struct Shared {
    /// Whole blobs, each named by its hash.
    whole: PathBuf,
    drafts: PathBuf,
    labels: Labels,
    address: SocketAddr,
    dialer: Dialer,
    activities: Mutex<HashMap<Blob, Weak<Activity>>>,
    missed: Notify,
    relay: Mutex<Weak<Relay>>,
    span_reads: Semaphore,
    /// The files that are there but don't count: their bytes are wrong, or the disk won't give them. The trouble may pass,
    /// or another copy have what this lacks, so one stays until a sound copy replaces it or the blob is removed.
    set_aside: Mutex<HashSet<Blob>>,
}

/// A file that is served for as long as this exists, but is not synced and does not count as held.
pub struct Offer {
    store: Store,
    activity: Arc<Activity>,
    draft: TempPath,
    blob: Blob,
}

impl Offer {
    /// The name of its contents.
    pub fn blob(&self) -> Blob {
        self.blob
    }

    /// Syncs it, after which it is held.
    pub async fn keep(self) -> io::Result<Blob> {
        self.store.publish(self.draft, self.blob).await.map(|()| self.blob)
    }
}

/// A folder of blobs. Clones share it.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

impl Store {
    /// Opens `dir`, which no other process may be using. Other machines reach this one at `address`.
    pub fn open(dir: impl AsRef<Path>, address: SocketAddr, dialer: Dialer) -> io::Result<Self> {
        let dir = std::path::absolute(dir)?;
        let (whole, drafts) = (dir.join(WHOLE), dir.join("drafts"));
        let prepare = || {
            create_durably(&whole)?;
            // The last process may have died between naming a blob and syncing that name.
            sync(&whole)?;
            let sums = mend::sums_folder(&whole);
            // Blobs do without them.
            let _ = fs::create_dir(&sums);
            for entry in fs::read_dir(&sums).into_iter().flatten().flatten() {
                let blob = whole.join(entry.file_name());
                if ["", DAMAGED].iter().all(|kind| !blob.with_extension(kind).exists()) {
                    let _ = fs::remove_file(entry.path());
                }
            }
            // The folder itself stays, as a full disk would have no room to make it again.
            let mut left = if_present(fs::read_dir(&drafts))?.into_iter().flatten();
            left.try_for_each(|draft| fs::remove_file(draft?.path()))
        };
        prepare().map_err(about(&dir))?;
        let labels = Labels::open(dir.join("labels"), &whole).map_err(about(&dir))?;
        let set_aside = Mutex::new(files_in(&whole, DAMAGED).map_err(about(&dir))?.into_iter().collect());
        let ((activities, missed, relay), span_reads) = (Default::default(), Semaphore::new(SPAN_READS_AT_ONCE));
        let store = Self(Arc::new(Shared {
            whole,
            drafts,
            labels,
            address,
            dialer,
            activities,
            missed,
            relay,
            span_reads,
            set_aside,
        }));
        // Each draft tries again.
        let _ = store.drafts();
        Ok(store)
    }

    /// Gets spans and blobs for this machine's runs. What it keeps in memory goes when the last of them drops it.
    pub fn relay(&self) -> Arc<Relay> {
        let mut known = self.0.relay.lock();
        known.upgrade().unwrap_or_else(|| {
            let relay = Arc::new(Relay::new(self.clone(), Spans::new(self.0.dialer.clone())));
            *known = Arc::downgrade(&relay);
            relay
        })
    }

    fn drafts(&self) -> io::Result<&Path> {
        fs::create_dir_all(&self.0.drafts).map(|()| &*self.0.drafts).map_err(about(&self.0.drafts))
    }

    /// Where `blob` is, if it is held. The file is read-only and executable.
    pub fn path(&self, blob: Blob) -> PathBuf {
        self.0.whole.join(blob.to_string())
    }

    /// The same for a store in `dir` that is not open.
    pub fn path_in(dir: &Path, blob: Blob) -> PathBuf {
        dir.join(WHOLE).join(blob.to_string())
    }

    fn damaged(&self, blob: Blob) -> PathBuf {
        self.path(blob).with_extension(DAMAGED)
    }

    /// Writes `blob` to a file, if two stores in `dirs` that are not open have all of it between them. It blocks.
    pub fn mend_in(dirs: &[PathBuf], blob: Blob, to: &Path) -> io::Result<bool> {
        let copies = Vec::from_iter(dirs.iter().flat_map(|dir| Remains::open(&Self::path_in(dir, blob))));
        for (place, first) in copies.iter().enumerate() {
            for second in &copies[..place] {
                if mend::splice([first, second], blob, to)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn drop_damaged(&self, blob: Blob) -> io::Result<()> {
        self.0.set_aside.lock().retain(|aside| aside.hash != blob.hash);
        if_present(fs::remove_file(self.damaged(blob))).map(drop)
    }

    /// Whether a file of the right name and size is held. [`Store::verify`] also reads it.
    pub fn has(&self, blob: Blob) -> bool {
        fs::metadata(self.path(blob)).is_ok_and(|file| file.len() == blob.bytes)
            && !self.0.set_aside.lock().contains(&blob)
    }

    /// Whether `blob` is held and intact. A copy that is wrong or unreadable is [set aside](Store::set_aside).
    pub async fn verify(&self, blob: Blob) -> io::Result<bool> {
        let store = self.clone();
        blocking(move || store.check(blob).map_err(about(&store.path(blob)))).await
    }

    fn check(&self, blob: Blob) -> io::Result<bool> {
        let path = self.path(blob);
        let found = match if_present(fs::symlink_metadata(&path)) {
            Ok(Some(found)) => found,
            Err(error) if !is_damage(&error) => return Err(error),
            // Such a file is not listed either.
            _ => return Ok(false),
        };
        // A backup may have been restored without its files' modes.
        if found.is_file() && found.permissions().mode() & 0o777 != stream::MODE {
            let _ = fs::set_permissions(&path, Permissions::from_mode(stream::MODE));
        }
        match if_present(Blob::of_path(&path)) {
            Ok(None) => return Ok(false),
            Ok(Some(held)) if held.hash == blob.hash => {
                let _ = self.drop_damaged(blob);
                return Ok(held == blob);
            }
            Ok(Some(_)) => drop(fs::rename(&path, self.damaged(blob))),
            Err(error) if is_damage(&error) || error.kind() == ErrorKind::PermissionDenied => {}
            Err(error) => return Err(error),
        }
        // It is set aside as it is listed, since the request may have had the wrong size.
        self.0.set_aside.lock().insert(Blob { bytes: found.len(), ..blob });
        self.0.missed.notify_one();
        Ok(false)
    }

    /// Reads a part of a held blob, and checks it. A failure has the whole copy [verified](Store::verify) meanwhile.
    pub async fn read_span(&self, span: Span) -> io::Result<Vec<u8>> {
        let (store, blob) = (self.clone(), span.stored().into());
        let (path, _turn) = (self.path(blob), self.0.span_reads.acquire().await);
        blocking(move || span.read_from_stored(&path)).await.inspect_err(|error| {
            if error.kind() == ErrorKind::NotFound {
                return self.0.missed.notify_one();
            }
            // The request may have had the wrong hashes. One pass serves all the requests that fail while it lasts.
            tokio::spawn(async move {
                if let Ok(_checking) = store.activity(blob).fetching.try_lock() {
                    let _ = store.verify(blob).await;
                }
            });
        })
    }

    /// Like [`Store::verify`], but it reads the disk, and leaves nothing in the page cache. A sound copy that lacks its
    /// sums, as those of 0.6 do, gets them.
    pub async fn scrub(&self, blob: Blob) -> io::Result<bool> {
        let path = self.path(blob);
        let uncache = move || Ok(rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?);
        let _ = blocking(uncache.clone()).await;
        let sound = self.verify(blob).await;
        if let (Ok(true), path) = (&sound, self.path(blob)) {
            let _ = blocking(move || File::open(&path).map(|file| mend::keep_sums(&file, blob, &path))).await;
        }
        let _ = blocking(uncache).await;
        sound
    }

    /// The blobs whose files are there but don't count, until [`Store::verify`] finds them sound.
    pub fn set_aside(&self) -> Vec<Blob> {
        self.0.set_aside.lock().iter().copied().collect()
    }

    /// Ends when a blob has turned out to be damaged, or was asked for and is absent.
    pub async fn missed(&self) {
        self.0.missed.notified().await;
    }

    /// Copies a file in.
    pub async fn import(&self, path: impl AsRef<Path>) -> io::Result<Blob> {
        let offer = match self.take_in(path.as_ref(), false).await {
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                // A damaged copy of this very file may have the room.
                let (store, sound) = (self.clone(), path.as_ref().to_owned());
                blocking(move || fs::remove_file(store.damaged(Blob::of_file(&sound)?)).map_err(|_| error)).await?;
                self.take_in(path.as_ref(), false).await
            }
            offer => offer,
        };
        offer?.keep().await
    }

    /// Serves a file at once, by a hard link if it is on the same disk. The original may be deleted, but never rewritten.
    pub async fn offer(&self, path: impl AsRef<Path>) -> io::Result<Offer> {
        let offer = self.take_in(path.as_ref(), true).await?;
        *offer.activity.arriving.lock() = Some((offer.draft.to_path_buf(), watch::channel(offer.blob.bytes).1));
        Ok(offer)
    }

    async fn take_in(&self, original: &Path, link: bool) -> io::Result<Offer> {
        let (store, source) = (self.clone(), original.to_owned());
        let work = move || {
            let drafts = store.drafts()?;
            let linked = link.then(|| tempfile::Builder::new().make_in(drafts, |to| fs::hard_link(&source, to)));
            let draft = match linked {
                Some(Ok(linked)) => linked.into_temp_path(),
                _ => {
                    let mut copy = NamedTempFile::new_in(drafts)?;
                    io::copy(&mut File::open(&source)?, copy.as_file_mut())?;
                    copy.into_temp_path()
                }
            };
            let blob = Blob::of_file(&draft)?;
            Ok(Offer { activity: store.activity(blob), store, draft, blob })
        };
        blocking(work).await.map_err(about(original))
    }

    /// Makes `blob` whole and synced here, from any of `sources` or from machines that are fetching it from them.
    /// If none has a sound copy, a damaged one here is mended with theirs.
    ///
    /// [`ErrorKind::NotFound`] means that every source answered that it has none.
    pub async fn fetch(&self, blob: Blob, sources: &[SocketAddr]) -> io::Result<()> {
        let Err(error) = self.fetch_from(blob, sources, None).await else { return Ok(()) };
        // A damaged copy gives up its room once a sound one has been read through.
        if error.kind() == ErrorKind::StorageFull
            && self.damaged(blob).exists()
            && client::read(&self.0.dialer, sources, blob, IDLE_TIMEOUT, |_| ()).await.is_ok()
        {
            self.drop_damaged(blob)?;
            return self.fetch_from(blob, sources, None).await;
        }
        for &source in HashSet::<_>::from_iter(sources).into_iter().filter(|&&source| source != self.0.address) {
            if self.mend_with(blob, source).await.is_ok() {
                return Ok(());
            }
        }
        Err(error)
    }

    async fn mend_with(&self, blob: Blob, source: SocketAddr) -> io::Result<()> {
        let (own, mut theirs) = (Remains::open(&self.path(blob))?, stream::draft(self.drafts()?, blob)?);
        let mut link = match client::ask(&self.0.dialer, source, Request::GetRemains(blob), IDLE_TIMEOUT).await? {
            (Reply::Go, link) => link,
            (other, _) => return Err(client::unexpected(other)),
        };
        theirs = stream::fill(&mut link, theirs, blob.bytes, &watch::Sender::new(0)).await?.0;
        let sums = NamedTempFile::new_in(self.drafts()?)?;
        let sums = stream::fill(&mut link, sums, mend::sums_for(blob.bytes), &watch::Sender::new(0)).await?.0;
        let theirs = Remains { bytes: theirs.into_file(), sums: Some(sums.into_file()) };
        let mended = stream::draft(self.drafts()?, blob)?;
        let splice = move || {
            let is_whole = mend::splice([&own, &theirs], blob, mended.path())?;
            is_whole.then(|| mended.into_temp_path()).ok_or_else(stream::mismatch)
        };
        self.publish(blocking(splice).await?, blob).await
    }

    /// With a time to `wait`, the sources are on this machine's route, and may have yet to get the blob.
    pub(crate) async fn fetch_from(
        &self,
        blob: Blob,
        sources: &[SocketAddr],
        wait: Option<Duration>,
    ) -> io::Result<()> {
        let activity = &self.activity(blob);
        let _fetching = activity.fetching.lock().await;
        if self.verify(blob).await? {
            return Ok(());
        }
        let mut sources: Vec<_> = sources.iter().copied().filter(|&source| source != self.0.address).collect();
        fastrand::shuffle(&mut sources);
        let relay = (blob.bytes >= RELAYED_BYTES_MIN).then_some(self.0.address);
        client::download(
            &self.0.dialer,
            &sources,
            blob,
            Request::Get { blob, relay, wait },
            wait.unwrap_or(IDLE_TIMEOUT),
            |mut link| async move {
                let draft = self.drafts().and_then(|drafts| stream::draft(drafts, blob)).map_err(Fault::Disk)?;
                let (written, progress) = watch::channel(0);
                *activity.arriving.lock() = Some((draft.path().to_owned(), progress));
                let whole = stream::receive(&mut link, draft, blob, &written).await?;
                self.publish(whole, blob).await.map_err(Fault::Disk)
            },
        )
        .await
    }

    /// Deletes `blob`, if it is held.
    pub fn remove(&self, blob: Blob) -> io::Result<()> {
        if_present(fs::remove_file(self.path(blob)))?;
        let _ = fs::remove_file(mend::sums_path(&self.path(blob)));
        self.drop_damaged(blob)
    }

    /// Puts `labels` on `blob`, and only then has `arrive` bring it, so that it is never here without them. They are synced
    /// meanwhile. A copy that is here already counts even if the disk has no room for them.
    pub async fn with_labels<T>(
        &self,
        blob: Blob,
        labels: Vec<String>,
        arrive: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let [adder, syncer] = [self.clone(), self.clone()];
        let add =
            move || adder.0.labels.add(blob.hash, labels).or_else(|it| adder.has(blob).then_some(false).ok_or(it));
        if !blocking(add).await? {
            return arrive.await;
        }
        let (synced, arrived) = tokio::join!(blocking(move || syncer.0.labels.sync()), arrive);
        synced.and(arrived)
    }

    /// Every label, with the hash of its blob.
    pub fn labels(&self) -> Vec<([u8; 32], String)> {
        self.0.labels.all()
    }

    /// Deletes each of `blobs` that will go, with its labels, and says why the others don't.
    pub fn remove_all(&self, blobs: impl IntoIterator<Item = Blob>) -> Vec<io::Error> {
        let remove = |blob: Blob| self.remove(blob).map(|()| self.0.labels.remove(blob.hash));
        blobs.into_iter().filter_map(|blob| remove(blob).map_err(about(&self.path(blob))).err()).collect()
    }

    /// The blobs that are held. It blocks.
    pub fn list(&self) -> io::Result<Vec<Blob>> {
        let mut blobs = files_in(&self.0.whole, "")?;
        let set_aside = self.0.set_aside.lock();
        blobs.retain(|blob| !set_aside.contains(blob));
        Ok(blobs)
    }

    /// Answers the requests of a [`Service::Blobs`](ledgerline_wire::link::Service::Blobs) link.
    pub async fn serve(&self, link: Link) -> io::Result<()> {
        self.serve_with(link, excerpt::none).await
    }

    /// Like [`Store::serve`], and makes excerpts too.
    pub async fn serve_with(&self, mut link: Link, excerpter: Excerpter) -> io::Result<()> {
        let served = match within(IDLE_TIMEOUT, link.recv(FRAME_LIMIT)).await? {
            Request::Get { blob, relay, wait } => {
                if let Some(wait) = wait {
                    let _ = keep_waiting(&mut link, timeout(wait.min(IDLE_TIMEOUT), self.until_arriving(blob))).await?;
                }
                let relay = relay.filter(|_| *link.peer() == Role::Machine);
                return self.serve_get(link, blob, relay).await;
            }
            first @ (Request::GetSpan(_) | Request::PassOnSpan(..)) => return self.serve_spans(link, first).await,
            Request::GetExcerpt { blob, query } => return self.serve_excerpt(link, blob, query, excerpter).await,
            Request::GetRemains(blob) => return self.serve_remains(link, blob).await,
            Request::Put(blob) => self.serve_put(&mut link, blob).await,
        };
        link.send(&served.map_or_else(|error| Reply::Failed(error.to_string()), |()| Reply::Held)).await
    }

    async fn until_arriving(&self, blob: Blob) {
        let activity = self.activity(blob);
        while activity.arriving.lock().is_none() && !self.has(blob) {
            sleep(LOOK_EVERY).await;
        }
    }

    async fn serve_spans(&self, mut link: Link, mut request: Request) -> io::Result<()> {
        let relay = self.relay();
        loop {
            let read = match request {
                Request::GetSpan(span) if span.is_valid() => self.read_span(span).await,
                Request::PassOnSpan(span, way) if span.is_valid() && *link.peer() == Role::Machine => {
                    keep_waiting(&mut link, within(IDLE_TIMEOUT, relay.get_common(&span, &way))).await?
                }
                _ => Err(io::Error::other("that part lies outside the file, or is too long")),
            };
            let bytes = match read {
                Ok(bytes) => bytes,
                Err(error) if error.kind() == ErrorKind::NotFound => return link.send(&Reply::Absent).await,
                Err(error) => return link.send(&Reply::Failed(error.to_string())).await,
            };
            let reply = [ledgerline_wire::frame::encode_in(link.protocol(), &Reply::Go)?, bytes].concat();
            within(IDLE_TIMEOUT, async { link.write_all(&reply).await.and(link.flush().await) }).await?;
            let Ok(next) = within(IDLE_TIMEOUT, link.recv(FRAME_LIMIT)).await else { return Ok(()) };
            request = next;
        }
    }

    async fn serve_put(&self, link: &mut Link, blob: Blob) -> io::Result<()> {
        if self.verify(blob).await? {
            return Ok(());
        }
        let draft = stream::draft(self.drafts()?, blob)?;
        link.send(&Reply::Go).await?;
        self.publish(stream::receive(link, draft, blob, &watch::Sender::new(0)).await?, blob).await
    }

    async fn serve_excerpt(&self, mut link: Link, blob: Blob, query: Vec<u8>, excerpter: Excerpter) -> io::Result<()> {
        let file = match File::open(self.path(blob)) {
            Ok(file) => file,
            Err(error) => return self.refuse(link, blob, error).await,
        };
        link.send(&Reply::Go).await?;
        let sent = excerpt::send(link, file, blob, query, excerpter).await;
        if sent.is_err() {
            self.verify(blob).await?;
        }
        sent
    }

    async fn serve_remains(&self, mut link: Link, blob: Blob) -> io::Result<()> {
        let Some(copy) = Remains::open(&self.path(blob)).ok().filter(|_| *link.peer() == Role::Machine).map(Arc::new)
        else {
            return link.send(&Reply::Absent).await;
        };
        link.send(&Reply::Go).await?;
        for read in [Remains::piece, Remains::sums] {
            for (start, copy) in mend::starts(blob).zip(std::iter::repeat(copy.clone())) {
                let piece = blocking(move || Ok(read(&copy, blob, start))).await?;
                within(IDLE_TIMEOUT, async { link.write_all(&piece).await.and(link.flush().await) }).await?;
            }
        }
        Ok(())
    }

    /// Answers for a blob whose file can't be opened.
    async fn refuse(&self, mut link: Link, blob: Blob, error: io::Error) -> io::Result<()> {
        if error.kind() == ErrorKind::NotFound {
            self.0.missed.notify_one();
            return link.send(&Reply::Absent).await;
        }
        let _ = self.verify(blob).await;
        link.send(&Reply::Failed(error.to_string())).await
    }

    async fn serve_get(&self, mut link: Link, blob: Blob, relay: Option<SocketAddr>) -> io::Result<()> {
        let activity = self.activity(blob);
        let arriving = activity.arriving.lock().clone();
        // A draft is renamed or deleted when its transfer ends, so it is tried first.
        let (file, written) = match arriving.and_then(|(path, written)| Some((File::open(path).ok()?, written))) {
            Some((file, written)) => (file, Some(written)),
            None => match File::open(self.path(blob)) {
                Ok(file) => (file, None),
                Err(error) => return self.refuse(link, blob, error).await,
            },
        };
        let _place = match relay.map(|relay| activity.admit(relay)).transpose() {
            Ok(place) => place,
            Err(receivers) => return link.send(&Reply::Busy(receivers)).await,
        };
        link.send(&Reply::Go).await?;
        let sent = stream::send(&mut link, file, blob, written).await;
        drop(link);
        if let Err(Fault::Disk(_)) = sent {
            // The request may have had the wrong size, so the copy is verified before it is set aside.
            self.verify(blob).await?;
        }
        Ok(sent?)
    }

    async fn publish(&self, draft: TempPath, blob: Blob) -> io::Result<()> {
        let (store, path) = (self.clone(), self.path(blob));
        let publish = move || {
            let sound = File::open(&draft)?;
            // The sums are made while the disk writes.
            begin_sync(&sound);
            mend::keep_sums(&sound, blob, &path);
            stream::publish(draft, &path).map(|()| _ = store.drop_damaged(blob))
        };
        blocking(publish).await
    }

    fn activity(&self, blob: Blob) -> Arc<Activity> {
        let mut activities = self.0.activities.lock();
        activities.get(&blob).and_then(Weak::upgrade).unwrap_or_else(|| {
            activities.retain(|_, activity| activity.strong_count() > 0);
            let activity = Arc::default();
            activities.insert(blob, Arc::downgrade(&activity));
            activity
        })
    }
}

/// The files in `dir` that are named by a hash and this extension.
fn files_in(dir: &Path, extension: &str) -> io::Result<Vec<Blob>> {
    let mut blobs = Vec::new();
    for entry in fs::read_dir(dir)? {
        let (path, file) = entry.map(|entry| (entry.path(), entry.metadata()))?;
        let stem = path.file_stem().filter(|_| path.extension().unwrap_or_default() == extension).unwrap_or_default();
        let Ok(hash) = blake3::Hash::from_hex(stem.as_encoded_bytes()) else { continue };
        blobs.extend(file.map(|file| Blob { hash: hash.into(), bytes: file.len() }));
    }
    Ok(blobs)
}
