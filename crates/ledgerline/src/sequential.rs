//! The reference: one thread runs each task as the program adds it. It shares nothing with the engine.

use std::env;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use ledgerline_core::engine::log_read;
use ledgerline_core::job::{Job, Operand, Outputs, Writer};
use ledgerline_core::walk::{Batch, Step, Sweep, Walk};
use ledgerline_core::{Access, Buffer, Digest, Mode, TileId, stamp};
use ledgerline_node_io::crash;
use ledgerline_results::{Folder, Part, PartWriter, READS_FILE, Report, TileLine};

use crate::backend::{Backend, Shape};
use crate::exports::Exports;
use crate::flow::early::EarlyParts;
use crate::kernel::{DEFAULT_AUDIT, Kernel, Runner};
use crate::only_flow::Mark;
use crate::private::Crew;
use crate::spool::Spool;
use crate::stamps::Stamps;
use crate::{Error, Result};

/// Names the folder for a sequential run's results.
pub const OUT_ENV: &str = "LEDGERLINE_OUT";
/// If set, a sequential run also writes every final tile to `data/`.
pub const DUMP_ENV: &str = "LEDGERLINE_DUMP";
/// Names the results of an earlier run. A sequential run then takes the values of `flow.read` from there, runs no
/// kernel, and writes only versions and stamps.
pub const DRY_ENV: &str = "LEDGERLINE_DRY";
/// Names the results of an earlier run, whose [choices](crate::Flow::choose) a sequential run then makes too.
pub const CHOICES_ENV: &str = "LEDGERLINE_CHOICES";
/// The share of a sequential run's kernel time to spend on the audit.
pub const AUDIT_ENV: &str = "LEDGERLINE_AUDIT";
/// The seconds that the command spent before it started a sequential run, which count in its total time.
pub const ELAPSED_ENV: &str = "LEDGERLINE_ELAPSED";

/// Where a sequential run writes its files if [`OUT_ENV`] is not set.
pub const DEFAULT_OUT: &str = "ledgerline-out";

const PART: &str = ".ledgerline-part";

pub(crate) struct Sequential {
    out: Option<PathBuf>,
    /// Whether files go to [`DEFAULT_OUT`] when there is no `out`.
    keep_files: bool,
    folder: Option<Arc<Folder>>,
    /// The run's one part, once something has been written to it.
    part: Option<Arc<PartWriter>>,
    dump: bool,
    names: Vec<String>,
    values: Values,
    /// The log of reads, with which `verify` retraces the walk.
    reads: Option<Spool>,
    /// See [`CHOICES_ENV`].
    choices: Option<PathBuf>,
    audit: f64,
    /// The walk needs somewhere to put what an engine would be told.
    unused: Batch<()>,
    opened: Instant,
    first_task: Option<Instant>,
    /// For the command that has started the program, if one has.
    mark: Result<Option<Mark>>,
}

enum Values {
    /// Every tile's bytes. A tile of zeros has none until it is used.
    Computed { tiles: Vec<Option<Arc<Buffer>>>, runner: Runner },
    /// Every tile's stamp, the last task of the newest sweep, and the folder that has the log of reads.
    Dry { stamps: Stamps, swept: u64, earlier: PathBuf },
}

impl Sequential {
    pub fn new(out: Option<&Path>) -> Self {
        Self {
            out: out.map(Path::to_owned),
            keep_files: false,
            folder: None,
            part: None,
            dump: false,
            names: Vec::new(),
            values: Values::Computed { tiles: Vec::new(), runner: Runner::new(DEFAULT_AUDIT) },
            reads: None,
            choices: None,
            audit: DEFAULT_AUDIT,
            unused: Batch::default(),
            opened: Instant::now(),
            first_task: None,
            mark: Ok(None),
        }
    }

    /// Tracks versions and stamps alone. It can't answer a read.
    pub fn without_kernels() -> Self {
        Self { values: Values::Dry { stamps: Stamps::default(), swept: 0, earlier: PathBuf::new() }, ..Self::new(None) }
    }

    pub fn from_env() -> Self {
        // A program that runs by itself keeps its own handlers, such as a Fortran runtime's.
        if env::var_os(ledgerline_results::START_ENV).is_some() {
            crash::name_crashes();
        }
        let audit = env::var(AUDIT_ENV).ok().and_then(|share| share.parse().ok()).unwrap_or(DEFAULT_AUDIT);
        let values = match env::var_os(DRY_ENV) {
            Some(earlier) => Values::Dry { stamps: Stamps::default(), swept: 0, earlier: earlier.into() },
            None => Values::Computed { tiles: Vec::new(), runner: Runner::new(audit) },
        };
        let (out, dump) = (env::var_os(OUT_ENV).map(PathBuf::from), env::var_os(DUMP_ENV).is_some());
        let elapsed = env::var(ELAPSED_ENV).ok().and_then(|text| Duration::try_from_secs_f64(text.parse().ok()?).ok());
        let opened = elapsed.and_then(|elapsed| Instant::now().checked_sub(elapsed)).unwrap_or_else(Instant::now);
        // An earlier run's results there must not pass for this one's, however this one ends.
        let out = out.or_else(|| Path::new(DEFAULT_OUT).is_dir().then(|| DEFAULT_OUT.into()));
        let choices = env::var_os(CHOICES_ENV).map(PathBuf::from);
        Self { out, keep_files: true, dump, values, choices, audit, opened, mark: Mark::open(), ..Self::new(None) }
    }

    /// The walk that it needs.
    pub fn walk(&self) -> Walk {
        match self.values {
            Values::Computed { .. } => Walk::new(0, 1, None),
            Values::Dry { .. } => Walk::skipping_only_in_sweeps(1),
        }
    }

    /// Takes hold of the output folder, if there is one, which clears it of earlier results.
    pub fn claim(&mut self) -> Result<()> {
        if let Err(error) = &self.mark {
            bail!("{error:#}");
        }
        if self.folder.is_none() {
            let folder = self.out.as_deref().map(ledgerline_results::prepare).transpose()?;
            let is_dry = matches!(self.values, Values::Dry { .. });
            self.folder = folder.map(|folder| if is_dry { folder.throwaway() } else { folder }.into());
        }
        Ok(())
    }

    /// The output folder and the part in it, unless the run leaves nothing.
    fn staged(&mut self, has_files: bool) -> Result<Option<Staged>> {
        if self.keep_files && has_files {
            self.out.get_or_insert_with(|| DEFAULT_OUT.into());
        }
        self.claim()?;
        let Some(folder) = self.folder.clone() else { return Ok(None) };
        let create = || PartWriter::create(&folder.staging().join(PART), 0, Some(folder.staging())).map(Arc::new);
        let part = self.part.take().map_or_else(create, Ok)?;
        Ok(Some(Staged { folder, part: self.part.insert(part).clone() }))
    }

    /// Reads a tile, or else takes the value that the run in the folder `earlier` read here.
    fn read_as_in(&mut self, earlier: Option<PathBuf>, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        let place = walk.read(tile, &mut self.unused)?;
        self.unused.clear();
        let mut value = match &mut self.values {
            Values::Computed { tiles, .. } => value(tiles, walk, tile).clone(),
            Values::Dry { earlier, .. } => return logged(earlier, place),
        };
        if let Some(earlier) = earlier {
            value = Buffer::copy_of(&logged(&earlier, place)?, value.stamp()).into();
        }
        let mut record = Vec::new();
        log_read(&mut record, &value);
        let log = self.reads.get_or_insert_with(|| Spool::new(self.folder.as_deref().map(Folder::staging)));
        log.append(&record).context("can't keep the log of reads")?;
        Ok(value.bytes().to_vec())
    }

    fn close_mark(&mut self) {
        self.mark.iter_mut().filter_map(Option::take).for_each(Mark::close);
    }

    fn summary(&self, walk: &Walk) -> Report {
        let end = walk.end(&mut Batch::<()>::default()).unwrap_or_default();
        let computed = matches!(self.values, Values::Computed { .. });
        Report {
            nodes: 1,
            tiles: end.tiles,
            tasks: end.tasks,
            list_hash: end.list_hash,
            tasks_executed: if computed { end.tasks } else { 0 },
            peak_memory_bytes: (0..end.tiles).map(|tile| walk.bytes(tile) as u64).sum(),
            run_seconds: self.first_task.map_or(0.0, |began| began.elapsed().as_secs_f64()),
            ..Report::default()
        }
    }
}

struct Staged {
    folder: Arc<Folder>,
    part: Arc<PartWriter>,
}

impl EarlyParts for Staged {
    fn write(&self, write: &dyn Fn(&PartWriter) -> Result<()>) -> Result<()> {
        write(&self.part)
    }

    /// Every earlier task has run, so the files have all their bytes.
    fn closed(&self, files: &[&str]) -> Result<()> {
        Ok(self.folder.show(files)?)
    }
}

fn run(runner: &mut Runner, kernel: &Kernel, job: Job) -> Result<Outputs> {
    let audited = runner.audit_is_due(kernel, &job);
    Ok(crash::blaming(crash::number_of(job.writer), kernel.name, || runner.run(kernel, job, audited))?.0)
}

fn value<'a>(tiles: &'a mut [Option<Arc<Buffer>>], walk: &Walk, tile: TileId) -> &'a Arc<Buffer> {
    tiles[tile as usize].get_or_insert_with(|| Arc::new(Buffer::zeros(walk.bytes(tile), stamp::first(tile))))
}

/// The value at a place in the log of reads of the run in a folder.
fn logged(folder: &Path, place: std::ops::Range<usize>) -> Result<Vec<u8>> {
    let (log, mut value) = (folder.join(READS_FILE), vec![0; place.len()]);
    match File::open(&log).and_then(|file| file.read_exact_at(&mut value, place.start as u64)) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            bail!("the program reads more values than the run that is being checked")
        }
        read => read.map(|()| value).with_context(|| format!("can't read {}", log.display())),
    }
}

/// The buffer for an access to a tile that has the value `old`, and whose size is now `bytes`.
pub(crate) fn operand(mode: Mode, old: Arc<Buffer>, bytes: usize) -> Operand {
    match mode {
        Mode::Read => Operand::Read(old),
        _ if old.bytes().len() == bytes => Operand::Reuse(mode, old),
        _ => Operand::Fresh { mode, bytes, stamp: old.stamp() },
    }
}

impl Backend for Sequential {
    fn declare(
        &mut self,
        walk: &mut Walk,
        shape: Shape,
        local: &mut dyn FnMut() -> (String, Option<Kernel>),
    ) -> Result<TileId> {
        let tile = walk.declare(shape.bytes, shape.group, shape.fingerprint, &mut self.unused, || None)?;
        self.unused.clear();
        let (name, recipe) = local();
        self.names.push(name);
        match &mut self.values {
            Values::Dry { stamps, .. } => stamps.declare(),
            Values::Computed { tiles, runner } => {
                let made = recipe.map(|recipe| run(runner, &recipe, Job::recipe(tile, shape.bytes))).transpose()?;
                tiles.push(made.and_then(|mut outputs| outputs.pop()));
            }
        }
        Ok(tile)
    }

    fn task(&mut self, walk: &mut Walk, step: Step, kernel: &mut dyn FnMut() -> Kernel) -> Result<()> {
        self.first_task.get_or_insert_with(Instant::now);
        walk.task(step, &mut self.unused, || ())?;
        self.unused.clear();
        let outputs = step.accesses.iter().filter(|access| access.mode.is_output()).map(|access| access.tile as usize);
        match &mut self.values {
            Values::Dry { swept, .. } if walk.tasks() <= *swept => {}
            Values::Dry { stamps, .. } => stamps.task(walk.tasks(), step.accesses),
            Values::Computed { tiles, runner } => {
                let operand =
                    |&Access { tile, mode }: &Access| operand(mode, value(tiles, walk, tile).clone(), walk.bytes(tile));
                let job = Job {
                    writer: Writer::Task(walk.tasks()),
                    operands: step.accesses.iter().map(operand).collect(),
                    for_others: 0,
                };
                // Letting go of the old versions allows the job to change them in place.
                outputs.clone().for_each(|tile| tiles[tile] = None);
                outputs.zip(run(runner, &kernel(), job)?).for_each(|(tile, new)| tiles[tile] = Some(new));
            }
        }
        Ok(())
    }

    fn begin_sweep(&mut self, walk: &mut Walk, sweep: Sweep, list: &mut dyn FnMut(u32, &mut Vec<Access>)) {
        let Values::Dry { stamps, swept, .. } = &mut self.values else { return walk.begin_sweep(sweep, list) };
        *swept = walk.tasks() + u64::from(sweep.tasks);
        let pattern = stamps.sweep(walk.tasks(), sweep, list);
        walk.begin_sweep(sweep, &mut |place, list| list.extend(pattern.task(place as usize)));
    }

    fn read(&mut self, walk: &mut Walk, tile: TileId) -> Result<Vec<u8>> {
        self.read_as_in(None, walk, tile)
    }

    fn read_choice(&mut self, walk: &mut Walk, tile: TileId, _task: ledgerline_core::Position) -> Result<Vec<u8>> {
        self.read_as_in(self.choices.clone(), walk, tile)
    }

    fn crew(&mut self) -> Arc<Crew> {
        Crew::without_helpers(self.audit)
    }

    fn disk(&self) -> Option<&Path> {
        self.folder.as_deref().map(Folder::staging)
    }

    fn early_parts(&mut self) -> Result<Option<Arc<dyn EarlyParts>>> {
        Ok(self.staged(true)?.map(|staged| Arc::new(staged) as _))
    }

    fn finish(&mut self, walk: &Walk, exports: &Exports) -> Result<()> {
        let summary = self.summary(walk);
        let Some(Staged { folder, part }) = self.staged(exports.has_files())? else {
            self.close_mark();
            return Ok(());
        };
        let (opened, names) = (self.opened, (0..).zip(std::mem::take(&mut self.names)));
        let report = || Report { total_seconds: opened.elapsed().as_secs_f64(), ..summary };
        match &mut self.values {
            Values::Dry { stamps, .. } => {
                let lines = names.map(|(number, tile)| {
                    let (version, stamp) = (walk.current(number).version, stamps.of(number));
                    TileLine { tile, version, stamp, xxh3: Digest([0; 16]), node: 0 }
                });
                folder.complete(&folder.intake(), vec![Part::of_tiles(lines)], &report())?
            }
            Values::Computed { tiles, .. } => {
                for (tile, label) in names {
                    exports.deliver_tile(&part, walk.current(tile), &label, value(tiles, walk, tile), self.dump)?;
                    tiles[tile as usize] = None;
                }
                exports.deliver_rest(&part)?;
                self.reads.take().map_or(Ok(()), |mut log| log.deliver(log.all(), &part, READS_FILE, 0))?;
                part.finish()?;
                folder.assemble(&[folder.staging().join(PART)], &report())?
            }
        };
        self.close_mark();
        Ok(())
    }

    fn fail(&mut self, walk: &Walk, error: &Error) {
        self.mark.iter().flatten().for_each(|mark| mark.say(&format!("{error:#}")));
        let total_seconds = self.opened.elapsed().as_secs_f64();
        let report = Report { error: Some(format!("{error:#}")), total_seconds, ..self.summary(walk) };
        if let Some(Err(also)) = self.folder.as_ref().map(|folder| folder.fail(&report)) {
            eprintln!("warning: the report could not be written: {also}");
        }
    }
}
