//! The output folder: holding it for one run, and publishing that run's results or its failure.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Instant;

use ledgerline_files::{Lock, Made, if_present, in_parallel, refuse_url};
use parking_lot::Mutex;

use crate::checksum::Summed;
use crate::earlier::{Earlier, file_list};
use crate::error::At;
use crate::gather::{Gathered, Intake, Part, Piece, checksum};
use crate::names::{FILE_LIST, PENDING_REPORT, PENDING_TILES, TRACE_FILE, TRACE_SHARES, folders_of, sidecars};
use crate::partial::Shown;
use crate::tiles::write_tiles;
use crate::{
    Checksum, Error, FIRST_RELEASE, Provenance, REPORT_FILE, Report, Result, START_ENV, Start, Status, TILES_FILE, sync,
};

/// Where files are built. It is inside the output folder, so that publishing one is a rename.
const STAGING: &str = ".ledgerline-staging";

type Checksums = BTreeMap<String, Checksum>;

/// An output folder that one run holds. Dropping it removes whatever was staged and not published. Dropped before
/// [`Folder::begin`], it leaves the folder as it was.
#[derive(Debug)]
pub struct Folder {
    out: PathBuf,
    staging: PathBuf,
    earlier: Earlier,
    begun: OnceLock<Begun>,
    /// The earlier results that [`Folder::put_back`] has moved.
    put_back: OnceLock<BTreeSet<String>>,
    /// What the command's earlier tries have shown, once this one has shown a file.
    pub(crate) of_earlier_tries: Mutex<Option<Vec<Shown>>>,
    /// It is dropped before `made`, since its file is in the folder.
    hold: Hold,
    made: Mutex<Made>,
    is_durable: bool,
}

/// What keeps others out of the folder.
#[derive(Debug)]
enum Hold {
    Folder(Lock),
    /// A sequential run's command holds the folder. This lock, on that command's file, keeps its own flows apart.
    Turn {
        _lock: File,
    },
}

#[derive(Debug)]
struct Begun {
    start: Start,
    /// The names of the run's input files and folders that lie in the folder.
    inputs: BTreeSet<String>,
    /// Whether the folder had a run's results in place.
    had_results: bool,
}

impl Begun {
    fn reads(&self, file: &str) -> bool {
        let is_input = |name: &str| self.inputs.contains(name);
        is_input(file) || sidecars(file).any(|it| is_input(&it)) || folders_of(&[file]).into_iter().any(is_input)
    }
}

/// Holds the folder `out` for a sequential run in this process, and begins that run.
pub fn prepare(out: &Path) -> Result<Folder> {
    let mut start = Start::of_this_process()?;
    start.held.take_if(|held| !out.canonicalize().is_ok_and(|out| out == *held));
    let folder = match std::env::var_os(START_ENV).filter(|_| start.held.is_some()) {
        Some(file) => Folder::take_turn(out, file.as_ref())?,
        None => Folder::hold(out)?,
    };
    folder.begin(start)?;
    Ok(folder)
}

impl Folder {
    /// Makes the folder `out` if need be, and locks it against other runs.
    pub fn hold(out: &Path) -> Result<Self> {
        // The saves are deleted once the results are published, so a power loss must not unlink the folder itself.
        let made = refuse_url(out).and_then(|()| Made::durably(out)).at(out)?;
        let out = out.canonicalize().at(out)?;
        let Some(lock) = Lock::try_take(&out).at(&out)? else {
            made.keep();
            return Err(Error::Busy(out));
        };
        let folder = Self::new(out, Hold::Folder(lock), made);
        folder.earlier.undo_publication(&folder.staging)?;
        folder.earlier.unshelter()?;
        Ok(folder)
    }

    /// For a flow whose command holds the folder, and has handed it the file `start`.
    fn take_turn(out: &Path, start: &Path) -> Result<Self> {
        let (out, _lock) = (out.canonicalize().at(out)?, File::open(start).at(start)?);
        match _lock.try_lock() {
            Err(TryLockError::WouldBlock) => Err(Error::Busy(out)),
            _ => Ok(Self::new(out, Hold::Turn { _lock }, Made::default())),
        }
    }

    fn new(out: PathBuf, hold: Hold, made: Made) -> Self {
        let (staging, earlier, (begun, put_back)) = (out.join(STAGING), Earlier::of(&out), Default::default());
        Self {
            out,
            staging,
            earlier,
            begun,
            put_back,
            of_earlier_tries: None.into(),
            hold,
            made: made.into(),
            is_durable: true,
        }
    }

    /// Puts the earlier results that a failed run has set aside where a program would find them, so that they can be
    /// seen to be its inputs. If no run begins, they go aside again.
    pub fn put_back(&self) -> Result<()> {
        // A kill may have left them beside the results that replace them.
        if self.out.join(TILES_FILE).exists() {
            return Ok(());
        }
        self.earlier.put_back().map(|files| _ = self.put_back.set(files))
    }

    /// Leaves the folder as dropping it does, for a command that exits while another thread still has it.
    pub fn let_go(&self) {
        self.undo_put_back();
        if let Hold::Folder(lock) = &self.hold {
            lock.remove();
        }
    }

    /// Sets aside again what [`Folder::put_back`] has moved, unless a run has begun.
    fn undo_put_back(&self) {
        if let (Some(put_back), None) = (self.put_back.get(), self.begun.get()) {
            let _ = self.earlier.arrange(|file| !put_back.contains(file));
        }
    }

    /// Publishes without waiting for the disk, for results that are looked at once and deleted.
    pub fn throwaway(mut self) -> Self {
        self.is_durable = false;
        self
    }

    /// Says why [`Folder::begin`] would refuse a run with these inputs.
    pub fn admits(&self, start: &Start) -> Result<()> {
        self.earlier.inputs_among(&start.inputs).and(crate::published_files(&self.out)).map(drop)
    }

    /// Starts the run. From here on the folder's earlier results can't pass for its own.
    pub fn begin(&self, start: Start) -> Result<()> {
        let had_results = self.out.join(TILES_FILE).exists();
        let begun = Begun { inputs: self.earlier.inputs_among(&start.inputs)?, start, had_results };
        self.clear_staging()?;
        // The command that holds the folder for a sequential run has done this already.
        if begun.start.held.is_none() {
            if had_results {
                self.earlier.settle()?;
            }
            self.earlier.set_aside()?;
            self.earlier.arrange(|file| begun.start.reads_others || begun.reads(file))?;
        }
        std::mem::take(&mut *self.made.lock()).keep();
        self.begun.set(begun).expect("a folder is held for one run");
        Ok(())
    }

    /// Whether a file in the folder is among the run's inputs.
    pub(crate) fn reads(&self, file: &str) -> bool {
        self.begun().reads(file)
    }

    /// What the run began with.
    pub fn start(&self) -> &Start {
        &self.begun().start
    }

    fn begun(&self) -> &Begun {
        self.begun.get().expect("only a run that has begun can end")
    }

    /// The folder's path, without links.
    pub fn out(&self) -> &Path {
        &self.out
    }

    /// The absolute path of the staging folder, for [`PartWriter::create`](crate::PartWriter::create).
    pub fn staging(&self) -> &Path {
        &self.staging
    }

    /// Gives up all that has been staged. An [`Intake`] from before is of no more use.
    pub fn clear_staging(&self) -> Result<()> {
        if_present(fs::remove_dir_all(&self.staging)).at(&self.staging)?;
        fs::create_dir(&self.staging).at(&self.staging)
    }

    /// What takes the run's parts in, for [`Folder::complete`].
    pub fn intake(&self) -> Intake {
        Intake::new(&self.staging)
    }

    /// Reads the part files, and [completes](Folder::complete) the run with them. After an error it may be called
    /// again, or [`Folder::fail`].
    pub fn assemble(&self, parts: &[impl AsRef<Path> + Sync], report: &Report) -> Result<Report> {
        self.assemble_with(&[], parts, report)
    }

    /// Like [`Folder::assemble`], for a run that has `early` parts too. Each is given as its copies.
    pub fn assemble_with(
        &self,
        early: &[Vec<PathBuf>],
        parts: &[impl AsRef<Path> + Sync],
        report: &Report,
    ) -> Result<Report> {
        let (began, intake) = (Instant::now(), self.intake());
        intake.read_early_files(early)?;
        let read = |path: &Path| intake.read(path, File::open(path).at(path)?);
        let parts = in_parallel(parts, |part| read(part.as_ref()))?;
        let total_seconds = report.total_seconds + began.elapsed().as_secs_f64();
        self.complete(&intake, parts, &Report { total_seconds, ..report.clone() })
    }

    /// Checks that the parts are one for each of the report's nodes, and publishes the program's files, the report
    /// and, last, the tiles. Returns the report as written: complete, with the program's fields, and with the time
    /// that this call took added to `total_seconds`.
    ///
    /// A flow under a sequential run's command leaves the report and the tiles for [`Folder::complete_pending`].
    pub fn complete(&self, intake: &Intake, parts: Vec<Part>, report: &Report) -> Result<Report> {
        let began = Instant::now();
        self.begun().start.check_pins()?;
        let Gathered { tiles, mut fields, files, release, omitted, .. } = intake.gather(parts, report)?;
        let (shares, files): (Vec<_>, Vec<_>) =
            files.iter().partition(|(file, _)| Path::new(file).starts_with(TRACE_SHARES));
        let mut checksums: BTreeMap<_, _> =
            files.into_iter().map(|(file, pieces)| (file.clone(), checksum(pieces))).collect();
        let not_fetched = checksums.extract_if(.., |file, _| omitted.contains(file)).collect();
        let not_fetched = self.stage_fetched(not_fetched, report, &mut checksums)?;
        if shares.iter().any(|(share, _)| !omitted.contains(*share)) {
            checksums.insert(TRACE_FILE.into(), self.join_trace(&shares)?);
        } else if !shares.is_empty() {
            self.stage_fetched(self.fetched_trace(report).into_iter().collect(), report, &mut checksums)?;
        }
        let files = Vec::from_iter(checksums.keys().cloned());
        checksums.insert(TILES_FILE.into(), self.stage(TILES_FILE, |file| write_tiles(&tiles, file))?);
        in_parallel(&Vec::from_iter(checksums.keys()), |file| self.sync_path(&self.staging.join(file)))?;

        let provenance =
            Provenance { release: release.unwrap_or(FIRST_RELEASE.into()), ..self.start().provenance.clone() };
        let error = fields.remove(crate::ERROR_FIELD).and_then(|why| why.as_str().map(str::to_owned));
        let mut report =
            Report { status: Status::Complete, error, provenance, checksums, not_fetched, ..report.clone() };
        report.rules_edition = Some(report.edition());
        report.extra.extend(fields);
        let is_pending = self.start().held.is_some();
        if is_pending {
            self.earlier.remove_pending()?;
        }
        let published = self.publish_files(&files, &report).and_then(|()| {
            report.total_seconds += began.elapsed().as_secs_f64();
            self.publish_text(if is_pending { PENDING_REPORT } else { REPORT_FILE }, &report.to_json())?;
            self.publish_as(TILES_FILE, if is_pending { PENDING_TILES } else { TILES_FILE })?;
            self.sync()
        });
        if let Err(error) = published {
            return self.earlier.undo_publication(&self.staging).and(Err(error));
        }
        if !is_pending {
            self.confirm(&report);
        }
        Ok(report)
    }

    /// The trace that an earlier fetch of this very run has left. Another run of the same list took another time.
    fn fetched_trace(&self, run: &Report) -> Option<(String, Checksum)> {
        let is_the_same = |earlier: &Report| (earlier.run_seconds - run.run_seconds).abs() < 1e-9;
        Report::read(&self.earlier.aside()).ok().filter(is_the_same)?.checksums.remove_entry(TRACE_FILE)
    }

    /// Stages those of the `omitted` files that an earlier fetch of the same run has left, so that they are not deleted
    /// with it, and adds them to `checksums`. Returns the others.
    fn stage_fetched(&self, mut omitted: Checksums, run: &Report, checksums: &mut Checksums) -> Result<Checksums> {
        let aside = &self.earlier.aside();
        if omitted.is_empty() || !Report::read(aside).is_ok_and(|earlier| earlier.list_hash == run.list_hash) {
            return Ok(omitted);
        }
        let names = Vec::from_iter(omitted.keys().map(String::as_str));
        for ((name, &right), found) in omitted.iter().zip(Checksum::of_files(aside, &names)) {
            if found.is_ok_and(|found| found == right) {
                let (from, to) = (aside.join(name), self.staging.join(name));
                to.parent().map_or(Ok(()), fs::create_dir_all).at(&to)?;
                if_present(fs::remove_file(&to)).at(&to)?;
                // Not every file system has links.
                fs::hard_link(&from, &to).or_else(|_| fs::copy(&from, &to).map(drop)).at(&to)?;
                checksums.insert(name.clone(), right);
            }
        }
        omitted.retain(|name, _| !checksums.contains_key(name));
        Ok(omitted)
    }

    /// Completes a sequential run with the results of its last flow, and returns its report. `None` means that no flow
    /// has left any.
    pub fn complete_pending(&self) -> Result<Option<Report>> {
        if !self.out.join(PENDING_TILES).exists() {
            return Ok(None);
        }
        for (pending, name) in [(PENDING_REPORT, REPORT_FILE), (PENDING_TILES, TILES_FILE)] {
            self.earlier.displace(name)?;
            fs::rename(self.out.join(pending), self.out.join(name)).at(&self.out.join(name))?;
            self.sync()?;
        }
        Report::read(&self.out).inspect(|report| self.confirm(report)).map(Some)
    }

    /// Deletes what the published results replace. What can't be deleted now is deleted by the next run.
    fn confirm(&self, report: &Report) {
        let _ = (self.earlier.delete_replaced(report), self.earlier.settle(), self.delete_replaced_partial(report));
    }

    /// Publishes the report of a run that failed. Of the earlier results, only those stay in place that are its inputs,
    /// or that a program which runs alone may open before its flow when it is started again.
    pub fn fail(&self, report: &Report) -> Result<()> {
        // A sequential run's flows may have published files.
        self.earlier.undo_publication(&self.staging)?;
        // A full disk may be why the run failed, and the report needs a little room.
        let _ = fs::remove_dir_all(&self.staging);
        let begun = self.begun();
        let report = Report { status: Status::Failed, provenance: begun.start.provenance.clone(), ..report.clone() };
        self.earlier.set_aside()?;
        // Moving files takes no room, so that goes on whether or not the report can be written.
        let staging = fs::create_dir_all(&self.staging).at(&self.staging);
        let reported = staging.and_then(|()| self.publish_text(REPORT_FILE, &report.to_json()));
        let others = self.set_others_partial_aside();
        let stays = |file: &str| begun.start.is_alone || begun.reads(file);
        self.earlier.arrange(stays)?;
        self.earlier.link_stayers(stays).and(reported).and(others)
    }

    /// For a run that has refused its input only after it began. The folder gets back the results that it had in place.
    /// Without any, this is [`Folder::fail`].
    pub fn refuse(&self, report: &Report) -> Result<()> {
        if !self.begun().had_results {
            return self.fail(report);
        }
        // A sequential run's flow has left its own report.
        self.earlier.set_aside()?;
        self.earlier.restore()
    }

    fn join_trace(&self, shares: &[(&String, &Vec<Piece>)]) -> Result<Checksum> {
        self.stage(TRACE_FILE, |trace| {
            trace.write_all(br#"[{"ph":"M","pid":0,"name":"process_name","args":{"name":"node"}}"#)?;
            for (file, spans) in shares {
                // A lost node may have left a longer share than its replacement wrote over it.
                let length = spans.last().map_or(0, |(span, _)| span.end());
                io::copy(&mut File::open(self.staging.join(file))?.take(length), trace)?;
            }
            trace.write_all(b"]\n")
        })
    }

    /// Moves away whatever could pass for a file of these results, whether or not that is being fetched.
    fn make_room_for(&self, report: &Report) -> Result<()> {
        let is_new = |name: &str| report.checksums.contains_key(name) || report.not_fetched.contains_key(name);
        let earlier = Report::read(&self.earlier.aside()).unwrap_or_default();
        // What a failed member was to replace would pass for its result, and such a run can't be repeated in place anyway.
        let is_half_replaced =
            report.error.is_some() && earlier.checksums.keys().any(|it| self.reads(it) && is_new(it));
        let stays = |file: &str| self.reads(file) && !is_new(file) && !is_half_replaced;
        self.earlier.arrange(stays)?;
        if report.error.is_some() {
            self.earlier.link_stayers(stays)?;
        }
        // An earlier fetch of the same run has dealt with those that are left out.
        let left_out =
            report.not_fetched.keys().filter(|_| earlier.checksums.get(TILES_FILE) != report.checksums.get(TILES_FILE));
        let mut names = report.checksums.keys().chain(left_out).map(String::as_str).chain([REPORT_FILE]);
        // The same command would then read the result in its input's place, which only one who names a result expects.
        let is_users_input = |name: &&str| {
            self.begun().inputs.contains(*name)
                && self.out.join(name).exists()
                && !earlier.checksums.contains_key(*name)
        };
        if let Some(name) = names.clone().find(is_users_input) {
            return Err(Error::Displaced(self.out.join(name)));
        }
        names.try_for_each(|name| self.earlier.displace(name))
    }

    fn publish_files(&self, files: &[String], report: &Report) -> Result<()> {
        self.make_room_for(report)?;
        if files.is_empty() {
            return Ok(());
        }
        // The list goes first, so that no crash leaves a file that the next run doesn't know to remove.
        self.publish_text(FILE_LIST, &file_list(files))?;
        let folders: Vec<PathBuf> = folders_of(files).into_iter().map(|folder| self.out.join(folder)).collect();
        folders.iter().try_for_each(|folder| fs::create_dir_all(folder).at(folder))?;
        files.iter().try_for_each(|file| self.publish(file))?;
        in_parallel(&folders, |folder| self.sync_path(folder)).map(drop)
    }

    fn publish_text(&self, name: &str, text: &str) -> Result<()> {
        self.stage(name, |file| file.write_all(text.as_bytes()))?;
        self.sync_path(&self.staging.join(name))?;
        self.publish(name)?;
        self.sync()
    }

    fn stage(&self, name: &str, write: impl FnOnce(&mut BufWriter<Summed>) -> io::Result<()>) -> Result<Checksum> {
        let path = self.staging.join(name);
        let mut file = BufWriter::with_capacity(256 << 10, Summed::new(File::create(&path).at(&path)?));
        write(&mut file).and_then(|()| file.flush()).at(&path)?;
        Ok(file.get_ref().checksum)
    }

    fn publish(&self, name: &str) -> Result<()> {
        self.publish_as(name, name)
    }

    fn publish_as(&self, staged: &str, name: &str) -> Result<()> {
        let path = self.out.join(name);
        fs::rename(self.staging.join(staged), &path).at(&path)
    }

    fn sync(&self) -> Result<()> {
        self.sync_path(&self.out)
    }

    fn sync_path(&self, path: &Path) -> Result<()> {
        if self.is_durable { sync(path) } else { Ok(()) }
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // What can't be removed now is removed by the next run.
        let _ = fs::remove_dir_all(&self.staging);
        self.undo_put_back();
    }
}
