//! The command's client, for `ledgerline.Cluster`. Options come as the command's words, and runs go back as its JSON.
//!
//! Each call has a runtime and connections of its own. So no thread is left between calls, a fork is safe, and many of
//! Python's threads may call at once.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::error::ErrorKind;
use ledgerline_api::client::Error::Unanswered;
use ledgerline_api::package::Package;
use ledgerline_api::{Line, Request, RunId, RunView, unix_seconds};
use ledgerline_client::connect::Connect;
use ledgerline_client::scratch::Scratch;
use ledgerline_client::store::ensure_stored;
use ledgerline_client::{Cluster, Destination, Files, Listener, Tail, exit};
use ledgerline_job::{Order, find_again};
use ledgerline_results::Report;
use pyo3::exceptions::{PyTimeoutError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use serde_json::{Value, json};

use crate::flood::{SIGNALS_EVERY, STACK_BYTES, as_one_call};

/// They only pass bytes on. Hashing and writing have threads of their own.
const THREADS: usize = 2;
const CONCLUDED: &str = "concluded";

/// The settings with which a cluster is reached.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct Client(Connect);

/// The list of a complete run's files.
#[pyclass(frozen, module = "ledgerline._native")]
pub struct RunFiles(Files);

#[pymethods]
impl RunFiles {
    fn names(&self) -> Vec<&str> {
        self.0.names().collect()
    }
}

/// `tell` gets a kind of news and its text: "note", "line", or "view" or "concluded" with the run's JSON.
#[pymethods]
impl Client {
    #[new]
    fn new(words: Vec<OsString>) -> PyResult<Self> {
        let mut connect: Connect = parse(words)?;
        // The caller may move to another folder.
        connect.credentials = connect.credentials.map(std::path::absolute).transpose()?;
        connect.client().map_err(raise)?;
        Ok(Self(connect))
    }

    #[getter]
    fn addresses(&self) -> Vec<String> {
        self.0.cluster.clone()
    }

    fn submit(&self, tell: Bound<PyAny>, words: Vec<OsString>, command: Option<PathBuf>) -> PyResult<RunId> {
        let order: Order = parse(words)?;
        self.call(tell, None, async |cluster| {
            let scratch = Scratch::new()?;
            let folder = scratch.path().to_owned();
            let pack = move || as_one_call(true, || order.pack(command, None, &folder));
            cluster.submit(&tokio::task::spawn_blocking(pack).await??).await
        })
    }

    fn runs(&self, tell: Bound<PyAny>, owner: Option<&str>) -> PyResult<String> {
        self.call(tell, None, async |cluster| {
            Ok(Value::from_iter(cluster.runs(owner).await?.iter().map(RunView::to_json)).to_string())
        })
    }

    fn status(&self, tell: Bound<PyAny>, run: RunId, seconds: Option<f64>) -> PyResult<String> {
        self.call(tell, seconds, async |cluster| Ok(to_json(&cluster.status(run).await?)))
    }

    fn wait(&self, tell: Bound<PyAny>, run: RunId, out: Option<PathBuf>, seconds: Option<f64>) -> PyResult<()> {
        let out = out.map(Destination::parse).transpose().map_err(PyValueError::new_err)?;
        self.call(tell, seconds, async |cluster| {
            let view = cluster.view(Request::Run(run)).await?;
            cluster.wait(run, out.map(|out| out.hold()?.begin(&view)).transpose()?).await
        })
    }

    fn fetch(&self, tell: Bound<PyAny>, run: RunId, out: PathBuf, only: Vec<String>) -> PyResult<()> {
        let out = Destination::parse(out).map_err(PyValueError::new_err)?;
        self.call(tell, None, async |cluster| cluster.fetch(run, &out, &only).await)
    }

    /// The lines from the one numbered `first` on, the number of the next, and whether they are the last.
    #[expect(clippy::type_complexity, reason = "they are Python's tuples")]
    fn log(&self, tell: Bound<PyAny>, run: RunId, first: u64) -> PyResult<(Vec<(f64, bool, String, bool)>, u64, bool)> {
        self.call(tell, None, async |cluster| {
            let mut tail = Tail::new(run);
            tail.next = first;
            let lines = tail.next(cluster).await?.into_iter();
            Ok((
                lines.map(|it| (unix_seconds(it.at), it.printed, it.text, it.withdrawn)).collect(),
                tail.next,
                tail.ended,
            ))
        })
    }

    fn node_log(&self, tell: Bound<PyAny>, run: RunId, node: u16) -> PyResult<Vec<(String, String)>> {
        self.call(tell, None, async |cluster| cluster.node_log(run, node).await)
    }

    fn timeline(&self, tell: Bound<PyAny>, run: RunId) -> PyResult<String> {
        self.call(tell, None, async |cluster| cluster.timeline(run).await)
    }

    fn cancel(&self, tell: Bound<PyAny>, run: RunId) -> PyResult<()> {
        self.call(tell, None, async |cluster| {
            let run = cluster.view(Request::Cancel(run)).await?;
            cluster.after_last_upload(&run).await?.map_or(Ok(()), |store| ensure_stored(&store, &run))
        })
    }

    fn resume(
        &self,
        tell: Bound<PyAny>,
        run: RunId,
        nodes: Option<u16>,
        outputs: Vec<PathBuf>,
        command: Option<PathBuf>,
    ) -> PyResult<()> {
        self.call(tell, None, async |cluster| {
            let find = move |package: &Package, lost: &_, scratch: &_| {
                // SAFETY: it touches no memory. It gives this thread a working folder of its own, so that Python's stays.
                let is_apart = unsafe { libc::unshare(libc::CLONE_FS) } == 0;
                let folder = &package.folder;
                ensure!(is_apart || std::env::current_dir()? == *folder, "resume it from {}", folder.display());
                as_one_call(true, || find_again(command, package, lost, scratch))
            };
            cluster.resume(run, nodes, &outputs, find).await.map(drop)
        })
    }

    fn remove(&self, tell: Bound<PyAny>, run: RunId, force: bool) -> PyResult<()> {
        let request = if force { Request::Discard(run) } else { Request::Remove(run) };
        self.call(tell, None, async |cluster| cluster.call(&request).await.map(drop))
    }

    fn files(&self, tell: Bound<PyAny>, run: RunId) -> PyResult<RunFiles> {
        self.call(tell, None, async |cluster| cluster.files(run).await.map(RunFiles))
    }

    fn copy(&self, tell: Bound<PyAny>, files: &RunFiles, names: Vec<String>, folder: PathBuf) -> PyResult<()> {
        self.call(tell, None, async |cluster| cluster.copy_files(&files.0, &names, &folder).await)
    }

    fn report(&self, tell: Bound<PyAny>, run: RunId) -> PyResult<String> {
        self.call(tell, None, async |cluster| Ok(cluster.report(run).await?.to_json()))
    }
}

impl Client {
    /// Does `work` on a thread of its own. This one runs `tell` and the signals' handlers meanwhile, so they may make calls too.
    /// The work is dropped when its time is up, or when one of those raises an exception.
    fn call<T: Send>(
        &self,
        tell: Bound<PyAny>,
        seconds: Option<f64>,
        work: impl AsyncFnOnce(&mut Cluster) -> Result<T> + Send,
    ) -> PyResult<T> {
        let (py, tell, began) = (tell.py(), tell.as_unbound(), Instant::now());
        let ((teller, news), (wanted, unwanted)) = (mpsc::sync_channel(0), tokio::sync::oneshot::channel::<()>());
        let run = move || {
            let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
            let mut cluster = Cluster::new(&self.0, Teller(teller))?;
            let outcome = runtime.block_on(async {
                tokio::select! {
                    done = work(&mut cluster) => done,
                    gone = unwanted => Err(gone.expect_err("nothing is sent").into()),
                }
            });
            // After an interruption, files may still be being hashed. That ends by itself.
            runtime.shutdown_timeout(SIGNALS_EVERY);
            outcome
        };
        let listen = move || {
            let _wanted = wanted;
            loop {
                let told = match news.recv_timeout(SIGNALS_EVERY) {
                    Err(RecvTimeoutError::Disconnected) => return Ok(()),
                    told => told.ok(),
                };
                let has_ended = told.as_ref().is_some_and(|(kind, _)| *kind == CONCLUDED);
                let attend =
                    |py: Python| told.map(|it| tell.call1(py, it)).transpose().and_then(|_| py.check_signals());
                Python::try_attach(attend).transpose()?;
                let is_late = |seconds: f64| began.elapsed().as_secs_f64() >= seconds.max(SIGNALS_EVERY.as_secs_f64());
                if !has_ended && seconds.is_some_and(is_late) {
                    return Err(PyTimeoutError::new_err(()));
                }
            }
        };
        py.detach(|| {
            std::thread::scope(|scope| {
                let worker = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, run)?;
                listen()?;
                worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).map_err(raise)
            })
        })
    }
}

/// Passes the client's news to the thread that made the call, for as long as that listens.
struct Teller(SyncSender<(&'static str, String)>);

impl Teller {
    fn tell(&self, kind: &'static str, text: &str) {
        _ = self.0.send((kind, text.into()));
    }
}

impl Listener for Teller {
    fn note(&self, text: &str) {
        self.tell("note", text);
    }

    fn line(&self, line: &Line) {
        self.tell("line", &line.marked_text());
    }

    fn view(&self, run: &RunView) {
        self.tell("view", &to_json(run));
    }

    fn concluded(&self, run: &RunView, _: &Report) -> Result<()> {
        self.tell(CONCLUDED, &to_json(run));
        Ok(())
    }
}

/// The command's object, and the words that named the program.
fn to_json(run: &RunView) -> String {
    let mut object = run.to_json();
    object["command"] = json!(run.provenance.as_ref().map(|it| &it.command));
    object.to_string()
}

/// Reads options as the command does.
fn parse<T: clap::Args>(words: Vec<OsString>) -> PyResult<T> {
    let command = T::augment_args(clap::Command::new("ledgerline").no_binary_name(true).disable_help_flag(true));
    command.try_get_matches_from(words).and_then(|given| T::from_arg_matches(&given)).map_err(|error| {
        let text = error.to_string();
        let why = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default().trim_end().to_owned();
        if error.kind() == ErrorKind::UnknownArgument { PyTypeError::new_err(why) } else { PyValueError::new_err(why) }
    })
}

fn raise(error: anyhow::Error) -> PyErr {
    let message = format!("{error:#}");
    match error.downcast_ref() {
        Some(Unanswered { .. }) => crate::NoAnswer::new_err(message),
        _ if exit::code_of(&error) == exit::BAD_INPUT => PyValueError::new_err(message),
        _ => crate::Error::new_err(message),
    }
}
