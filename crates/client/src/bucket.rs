//! `--out s3://…`: the machines write a complete run's files to a bucket, and their bytes never pass through the client.
//!
//! The client fetches the parts without those bytes, checks them as any fetch does, and makes the report and the list of tiles
//! in a scratch folder. It then [tells the agents](ledgerline_api::delivery) what to write.

mod crew;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use futures_util::future::{join_all, try_join_all};
use ledgerline_api::delivery::{self, Mark, Recipe, Reply, Request, Step};
use ledgerline_api::store::Place;
use ledgerline_api::{RunView, hash_value};
use ledgerline_blobs::Blob;
use ledgerline_coordinator::Outcome;
use ledgerline_results::{Contents, Folder, Piece, Provenance, Query, REPORT_FILE, Report, TILES_FILE, TRACE_FILE};

use self::crew::Crew;
use super::fetch;
use crate::scratch::Scratch;
use crate::{Cluster, exit, fetched};

/// S3 takes up to 10,000 stretches of a file, of which all but the last have 5 MiB or more.
const STRETCH_BYTES: u64 = 16 << 20;
const MOST_STRETCHES: u64 = 10_000;

/// A place in S3 for results.
pub struct Bucket(pub(crate) Place);

impl Bucket {
    pub(crate) async fn admits(&self, cluster: &mut Cluster, provenance: &Provenance) -> Result<()> {
        let crew = Crew::new(&mut cluster.client, None, cluster.connect.patience).await?;
        let answer = crew.ask(Request::Admits(self.0.clone(), command_of(provenance))).await;
        answer.map(drop).map_err(|error| self.blame(&error, ""))
    }

    /// Has an ended run's results written, if it has any, and gives its outcome as the call's.
    pub(crate) async fn conclude(&self, cluster: &mut Cluster, run: RunView) -> Result<()> {
        let run = cluster.once_in_reach(run).await?;
        if run.outcome == Some(Outcome::Complete) {
            let note = format!("\nnote: `ledgerline fetch {} --out …` tries again", run.id);
            self.deliver(cluster, &run).await.map_err(|error| self.blame(&error, &note))?;
            fetched::note(&cluster.connect, run.id);
        }
        cluster.conclude(&run, None).await
    }

    fn blame(&self, error: &anyhow::Error, note: &str) -> anyhow::Error {
        exit::with_code(exit::code_of(error), format!("can't write the results to {}: {error:#}{note}", self.0))
    }

    async fn deliver(&self, cluster: &mut Cluster, run: &RunView) -> Result<()> {
        let Cluster { client, connect, listener } = cluster;
        let (crew, scratch) = (&Crew::new(client, Some(run.id), connect.patience).await?, Scratch::new()?);
        let folder = fetch::begin(Folder::hold(&scratch.path().join("out"))?.throwaway(), run)?;
        let (report, contents) = outline(crew, &folder, &run.report().context("the run has not ended")?).await?;
        let mark = mark_of(&report, folder.out())?;
        let Reply::Has(there) = crew.ask(Request::Take(self.0.clone(), mark)).await? else {
            bail!("no files are listed")
        };
        let is_complete = there.contains(TILES_FILE);
        // A trace differs from run to run, so it must be that of the report.
        let is_there = |file: &str| there.contains(file) && (is_complete || file != TRACE_FILE);
        let files = Vec::from_iter(report.checksums.keys().filter(|&file| file != TILES_FILE && !is_there(file)));
        if is_complete && files.is_empty() {
            listener.note(&format!("{} has these results already", self.0));
            return Ok(());
        }
        listener.note(&format!("the machines are writing the results to {}", self.0));
        let writer = Writer { crew, place: &self.0, mark, made: folder.out(), contents };
        join_all(files.into_iter().map(|file| writer.write(file))).await.into_iter().collect::<Result<()>>()?;
        if !is_complete {
            std::fs::write(folder.out().join(REPORT_FILE), report.to_json())?;
            writer.write(REPORT_FILE).await?;
            writer.write(TILES_FILE).await?;
        }
        Ok(())
    }
}

fn command_of(provenance: &Provenance) -> [u8; 32] {
    hash_value(&(&provenance.command, Vec::from_iter(provenance.inputs.iter().map(|input| &input.blake3))))
}

/// It covers only what is the same on any number of nodes, so that another cluster can finish what one has begun.
fn mark_of(report: &Report, made: &Path) -> Result<Mark> {
    let files =
        Vec::from_iter(report.checksums.iter().filter(|(file, _)| ![TILES_FILE, TRACE_FILE].contains(&file.as_str())));
    let tiles = ledgerline_results::read_tiles(made)?;
    let tiles = Vec::from_iter(tiles.iter().map(|line| (&line.tile, line.stamp, line.xxh3)));
    let fields = serde_json::to_string(&report.extra)?;
    Ok(Mark { command: command_of(&report.provenance), results: hash_value(&(files, tiles, fields)) })
}

/// Leaves in `folder` the files that the client makes. Returns the whole report, and where the other files' pieces are.
async fn outline(crew: &Crew<'_>, folder: &Folder, report: &Report) -> Result<(Report, Contents<Blob>)> {
    let intake = folder.intake();
    let read = |bytes: &mut dyn Read| {
        let mut excerpt = Vec::new();
        bytes.read_to_end(&mut excerpt).map(|_| excerpt)
    };
    let ask = async |part, query: Query| {
        crew.patiently(async || Ok(crew.holders(part).ask(part, query.clone(), read).await?)).await
    };
    let contents = parking_lot::Mutex::new(Contents::default());
    let get = async |(part, is_early): (Blob, bool)| {
        let table = ask(part, Query::Table).await?;
        contents.lock().add(part, &table)?;
        let (excerpt, name) =
            (ask(part, Query::Files(vec![TRACE_FILE.into()])).await?, Path::new("a part of the results"));
        anyhow::Ok(if is_early {
            intake.read_early(name, &*excerpt).map(|()| None)?
        } else {
            Some(intake.read(name, &*excerpt)?)
        })
    };
    let all = {
        let roster = crew.roster.lock();
        Vec::from_iter(
            roster.parts.iter().map(|&it| (it, false)).chain(roster.early_parts.iter().map(|&it| (it, true))),
        )
    };
    let parts = try_join_all(all.into_iter().map(get)).await?.into_iter().flatten().collect();
    let mut report = tokio::task::block_in_place(|| folder.complete(&intake, parts, report))?;
    report.checksums.append(&mut report.not_fetched);
    Ok((report, contents.into_inner()))
}

struct Writer<'a> {
    crew: &'a Crew<'a>,
    place: &'a Place,
    mark: Mark,
    /// The folder with the files that the client has made.
    made: &'a Path,
    contents: Contents<Blob>,
}

/// A file to write. If it has no pieces, its bytes are in the client's folder.
struct Source<'a> {
    name: &'a str,
    pieces: Vec<Piece<Blob>>,
}

impl Source<'_> {
    fn pieces_in(&self, stretch: &Range<u64>) -> &[Piece<Blob>] {
        let later = &self.pieces[self.pieces.partition_point(|piece| piece.in_file().end <= stretch.start)..];
        &later[..later.partition_point(|piece| piece.in_file().start < stretch.end)]
    }
}

impl Writer<'_> {
    async fn write(&self, name: &str) -> Result<()> {
        let length = match self.contents.size(name, true) {
            Some(length) => length,
            None => self.made.join(name).metadata()?.len(),
        };
        let file = &Source { name, pieces: self.contents.pieces(name, 0..length)? };
        let each = STRETCH_BYTES.max(length.div_ceil(MOST_STRETCHES));
        if length <= each {
            return self.step(file, Step::Whole, 0..length).await.map(drop);
        }
        let upload = self.step(file, Step::Begin, 0..0).await?;
        let write = |number: u64| {
            self.step(
                file,
                Step::Stretch(upload.clone(), number as usize),
                number * each..length.min((number + 1) * each),
            )
        };
        let finished = match try_join_all((0..length.div_ceil(each)).map(write)).await {
            Ok(tags) => self.step(file, Step::Finish(upload.clone(), tags), 0..0).await,
            Err(error) => Err(error),
        };
        if let Some(&agent) = self.crew.machines(None).first().filter(|_| finished.is_err()) {
            let _ = delivery::ask(&self.crew.dialer, agent, &self.request(file, Step::Abort(upload), 0..0)?).await;
        }
        finished.map(drop)
    }

    /// It goes to a holder of the piece in the middle of the stretch, which is likely to have its neighbours too.
    async fn step(&self, file: &Source<'_>, step: Step, stretch: Range<u64>) -> Result<String> {
        let pieces = file.pieces_in(&stretch);
        let part = pieces.get(pieces.len() / 2).map(|piece| piece.part);
        let ask = async |agent| {
            delivery::ask(&self.crew.dialer, agent, &self.request(file, step.clone(), stretch.clone())?).await
        };
        let Reply::Done(answer) = self.crew.with_any(part, ask).await? else { bail!("{} got no answer", file.name) };
        Ok(answer)
    }

    fn request(&self, file: &Source<'_>, step: Step, stretch: Range<u64>) -> io::Result<Request> {
        let (mut given, pieces) = (Vec::new(), file.pieces_in(&stretch).to_vec());
        if file.pieces.is_empty() && !stretch.is_empty() {
            given.resize((stretch.end - stretch.start) as usize, 0);
            File::open(self.made.join(file.name))?.read_exact_at(&mut given, stretch.start)?;
        }
        let parts = BTreeSet::from_iter(pieces.iter().map(|piece| piece.part));
        let holders = parts.into_iter().map(|part| (part, self.crew.machines(Some(part)))).collect();
        Ok(Request::Write(
            self.place.clone(),
            self.mark,
            file.name.into(),
            step,
            Recipe { stretch, given, pieces, holders },
        ))
    }
}
