//! A machine's errands to a run's store outside the cluster.
//!
//! A node overwrites a save soon after the next one commits, and an upload may take many times as long. So a part is first
//! copied to the *dock*, a folder beside the nodes'. A fetched part waits there too, so that no node's folder ever has a
//! part of a save that turns out to be torn.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use ledgerline_blobs::Blob;
use ledgerline_core::control::SAVES_FOLDER;
use ledgerline_core::{NodeId, Rules, SaveId};
use ledgerline_files::{about, create_durably, remove_tree, sync, sync_parent};
use ledgerline_host::disk::{self, blocking};
use ledgerline_host::node_dir;
use ledgerline_registry::session::Answer;
use ledgerline_registry::store::{Errand, Part};
use ledgerline_saves::{Caller, Copying, Exchange, RealFs, Session, Step, Store};
use ledgerline_stores::{Error, File, Generation, Outside, Place};

use super::parts;

/// In a run's folder, followed by a generation.
const DOCK: &str = "dock-";
/// How long a killed node may take to let go of its folder.
const DEATH: Duration = Duration::from_secs(10);

pub struct Dock {
    pub run_dir: PathBuf,
    pub place: Place,
    pub generation: Generation,
}

impl Dock {
    pub async fn run(&self, errand: Errand, files: &ledgerline_blobs::Store) -> io::Result<Answer> {
        match self.try_to_run(errand, files).await {
            Err(Error::Damaged(why)) => Ok(Answer::Torn(why)),
            Err(Error::Unreadable(why)) => Ok(Answer::Unreadable(why)),
            answer => answer.map_err(io::Error::other),
        }
    }

    async fn try_to_run(&self, errand: Errand, files: &ledgerline_blobs::Store) -> Result<Answer, Error> {
        let (generation, open) = (self.generation, Outside::open(&self.place));
        match errand {
            Errand::SetAside { save, owner, disk } => {
                let (from, to) = (self.saves_of(disk), self.new_berth(owner).await?);
                blocking(move || copy_part(&from, &to, owner, save)).await?;
            }
            Errand::PutPart(node) => {
                let part = async { self.put_part(&open.await?, self.berth(node)).await }.await;
                remove(self.berth(node)).await;
                return part.map(Answer::Uploaded);
            }
            Errand::Call(call) => return open.await?.call(call).await.map(Answer::Relayed),
            Errand::PutFile(blob) => open.await?.put_file(&files.path(blob), File { generation, blob }).await?,
            Errand::GetPart(node, part) => self.get_part(&open.await?, &part, self.new_berth(node).await?).await?,
            Errand::GetFile(file, claim) => {
                let path = self.new_berth(file.blob).await?.join("part");
                open.await?.get_file(generation, file, &path).await?;
                files.with_labels(file.blob, vec![parts::label(&claim)], files.offer(path).await?.keep()).await?;
            }
            Errand::Install(nodes, _) => _ = try_join_all(nodes.into_iter().map(|node| self.install(node))).await?,
            Errand::Clear => remove(self.dir()).await,
        }
        Ok(Answer::Held)
    }

    fn dir(&self) -> PathBuf {
        self.run_dir.join(format!("{DOCK}{}", self.generation))
    }

    /// The folder in the dock for one node's part, or for one file.
    fn berth(&self, name: impl ToString) -> PathBuf {
        self.dir().join(name.to_string())
    }

    /// Makes it empty, after deleting what other generations have left.
    async fn new_berth(&self, name: impl ToString) -> io::Result<PathBuf> {
        let (berth, run_dir, generation) = (self.berth(name), self.run_dir.clone(), self.generation);
        blocking(move || {
            let others = disk::numbered::<Generation>(&run_dir, DOCK).into_iter().filter(|&other| other != generation);
            others.for_each(|other| _ = remove_tree(&run_dir.join(format!("{DOCK}{other}"))));
            remove_tree(&berth).and_then(|()| create_durably(&berth)).map_err(about(&berth))?;
            Ok(berth)
        })
        .await
    }

    fn saves_of(&self, node: NodeId) -> PathBuf {
        node_dir(&self.run_dir, node).join(SAVES_FOLDER)
    }

    async fn put_part(&self, store: &Outside, berth: PathBuf) -> Result<Part, Error> {
        let hash = |entry: io::Result<fs::DirEntry>| entry.and_then(|it| Ok((Blob::of_file(&it.path())?, it)));
        let found: Vec<_> = blocking(move || fs::read_dir(berth)?.map(hash).collect::<io::Result<_>>()).await?;
        let put = async |(blob, entry): (Blob, fs::DirEntry)| {
            let file = File { generation: self.generation, blob };
            store.put_file(&entry.path(), file).await.map(|()| (entry.file_name().display().to_string(), file))
        };
        Ok(try_join_all(found.into_iter().map(put)).await?.into_iter().collect())
    }

    async fn get_part(&self, store: &Outside, part: &Part, berth: PathBuf) -> Result<(), Error> {
        for (name, &file) in part {
            if Path::new(name).file_name() != Some(name.as_ref()) {
                return Err(Error::Damaged(format!("{name:?} is no name for a file of a save")));
            }
            store.get_file(self.generation, file, &berth.join(name)).await?;
        }
        Ok(blocking(move || sync(&berth)).await?)
    }

    /// It replaces nothing. If an old registry has been put back, the folder may have later saves.
    async fn install(&self, node: NodeId) -> io::Result<()> {
        let (berth, folder, saves) = (self.berth(node), node_dir(&self.run_dir, node), self.saves_of(node));
        let lock = disk::lock(&folder, DEATH).await?.ok_or_else(|| io::Error::other("a node still uses its folder"))?;
        blocking(move || {
            let _lock = lock;
            if fs::rename(&berth, &saves).is_ok() {
                return sync(&folder).and_then(|()| sync_parent(&folder));
            }
            let acks = open_saves(&berth, node, 0)?.acks();
            let ack = acks.first().ok_or_else(|| io::Error::other(format!("{} is gone", berth.display())))?;
            copy_part(&berth, &saves, node, ack.save)
        })
        .await
    }
}

/// What can't be removed now goes with the next generation, or with the run.
async fn remove(dir: PathBuf) {
    let _ = blocking(move || remove_tree(&dir)).await;
}

fn open_saves(dir: &Path, node: NodeId, epoch: u64) -> io::Result<Store> {
    Store::open(Arc::new(RealFs::new(dir.into())), Caller { epoch, node, incarnation: 0 }, Rules::ALL)
}

/// Copies a part from one folder of saves to another, as its owner would to a backup, so every version is checked. It only
/// reads `from`, which a node may be using.
fn copy_part(from: &Path, to: &Path, owner: NodeId, save: SaveId) -> io::Result<()> {
    let (source, target) = (open_saves(from, owner, save.epoch)?, open_saves(to, owner, save.epoch)?);
    let mut session = Session::new(Caller { epoch: save.epoch, node: owner, incarnation: 0 });
    let mut copying = Copying::new(save, owner);
    loop {
        match copying.poll(&source) {
            Step::Send(_, mut request) => {
                source.fill(&mut request);
                copying.answer(&source, Some(target.handle(&mut session, request)));
            }
            Step::Wait(_) => copying.answer(&source, None),
            Step::Done(outcome) => {
                return outcome.map_err(|(_, why)| io::Error::other(format!("can't copy node {owner}'s save: {why}")));
            }
        }
    }
}
