//! Kernels, and how a thread runs them: with a known floating-point environment, a catch for panics, and the audit.

use std::any::Any;
use std::cell::Cell;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytemuck::Pod;
use foldhash::HashMap;
use ledgerline_core::Digest;
use ledgerline_core::job::{Job, Outputs, View, Writer};
use ledgerline_node::Named;

pub use crate::floats::FloatingPoint;
use crate::printing::{self, Round};
use crate::sharing::with_outputs;

/// What a kernel may return: nothing, or a `Result` whose error fails the run, naming the task.
pub trait Outcome {
    /// The error's message, if there is one.
    fn into_result(self) -> Result<(), String>;

    /// Whether its error is one of `bad_input`.
    fn blames_input(&self) -> bool {
        false
    }

    /// Whether it is that of an audit inside the kernel.
    fn has_failed_audit(&self) -> bool {
        false
    }
}

impl Outcome for () {
    fn into_result(self) -> Result<(), String> {
        Ok(())
    }
}

impl<E: Display + Any> Outcome for Result<(), E> {
    fn into_result(self) -> Result<(), String> {
        self.map_err(|error| format!("{error:#}"))
    }

    fn blames_input(&self) -> bool {
        error_of(self).is_some_and(|error| error.is::<BadInput>())
    }

    fn has_failed_audit(&self) -> bool {
        error_of(self).is_some_and(|error| matches!(error.downcast_ref(), Some(Failure::NotDeterministic(_))))
    }
}

fn error_of<E: Any>(outcome: &Result<(), E>) -> Option<&anyhow::Error> {
    outcome.as_ref().err().and_then(|error| (error as &dyn Any).downcast_ref())
}

/// The error of a kernel that audits itself, and has found a difference. The run ends as after any failed audit.
pub fn failed_audit(message: String) -> anyhow::Error {
    Failure::NotDeterministic(message).into()
}

/// An error that blames the program's input or arguments.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

type Function = dyn Fn(&mut [View]) -> Result<(), Returned> + Send + Sync;

/// An error that a kernel returned.
struct Returned {
    message: String,
    failure: fn(String) -> Failure,
}

/// A function in another language, whose compiler doesn't keep it from reading or changing the program's variables.
#[derive(Clone, Copy, Debug)]
pub struct Foreign {
    /// Tells it from the program's other functions, so that the first call of each is audited.
    pub id: usize,
    /// Whether the program declares it to be a function of its tiles and arguments alone, and safe on any thread.
    pub pure: bool,
}

/// A named function over a task's buffers, with its arguments bound.
#[derive(Clone)]
pub struct Kernel {
    /// Its name, for messages and traces.
    pub name: &'static str,
    function: Arc<Function>,
    foreign: Option<Foreign>,
    floats: FloatingPoint,
}

impl Kernel {
    /// The name of every kernel that makes a tile's first value.
    pub const RECIPE: &str = "first value";

    /// A kernel that gets one view for each access, in declared order. The audit may call it twice.
    pub fn new(name: &'static str, run: impl Fn(&mut [View]) -> Result<(), String> + Send + Sync + 'static) -> Self {
        Self::returning(name, run)
    }

    /// Likewise, with any [`Outcome`].
    pub fn returning<R: Outcome>(name: &'static str, run: impl Fn(&mut [View]) -> R + Send + Sync + 'static) -> Self {
        let function = move |views: &mut [View]| {
            let outcome = run(views);
            let failure = match (outcome.blames_input(), outcome.has_failed_audit()) {
                (true, _) => Failure::BadInput,
                (_, true) => Failure::NotDeterministic,
                _ => Failure::Final,
            };
            outcome.into_result().map_err(|message| Returned { message, failure })
        };
        Self { name, function: Arc::new(function), foreign: None, floats: FloatingPoint::DEFAULT }
    }

    /// The kernel that has `recipe` write a tile's first value into zeros.
    pub fn recipe<T: Pod, R: Outcome>(recipe: impl Fn(&mut [T]) -> R + Send + Sync + 'static) -> Self {
        Self::returning(Self::RECIPE, move |views| match views {
            [View::Output(bytes)] => recipe(bytemuck::cast_slice_mut(bytes)),
            _ => unreachable!("a recipe is handed one output"),
        })
    }

    /// The same kernel, marked as code in another language. It then runs with the program's `floats`, on any thread.
    pub fn of(self, foreign: Foreign, floats: FloatingPoint) -> Self {
        Self { foreign: Some(foreign), floats, ..self }
    }

    /// What tells it from other kernels.
    fn key(&self) -> (&'static str, usize) {
        (self.name, self.foreign.map_or(0, |code| code.id))
    }

    /// The job and its kernel, for people.
    fn describe(&self, writer: Writer) -> String {
        match writer {
            Writer::Task(number) => format!("task {number} ({})", self.name),
            Writer::Recipe(tile) => format!("the first value of tile {tile}"),
        }
    }
}

impl Named for Kernel {
    fn name(&self) -> &str {
        self.name
    }
}

/// Why a job has no outputs. Each message names the task.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The kernel returned an error. Another try would do the same.
    #[error("{0}")]
    Final(String),
    /// The same, and the error blames the input.
    #[error("{0}")]
    BadInput(String),
    /// The kernel failed the audit.
    #[error("{0}")]
    NotDeterministic(String),
    /// The kernel panicked.
    #[error("{0}")]
    Panic(String),
}

/// The share of kernel time that the audit takes, unless the run says otherwise.
pub const DEFAULT_AUDIT: f64 = 0.005;

/// For a task that has worked once.
const IN_THE_AUDIT: &str = " when the audit ran it a second time, as a recovery may too";

/// The audit's head start, so that short runs of quick kernels are checked too.
const FIRST_CREDIT: Duration = Duration::from_micros(100);

/// The same for a kernel in another language. It is the likelier to change outer state, and one that draws a rare event
/// from a shared generator shows that only after many calls.
const FIRST_FOREIGN_CREDIT: Duration = Duration::from_millis(2);

/// What a thread may spend, unearned, on rerunning the first calls of all such kernels together. So an ensemble whose
/// members take longer runs each once. `journal/what-the-audit-may-cost.md` has the reasons.
const FIRST_CALLS_CREDIT: Duration = Duration::from_millis(500);

/// A rerun also allocates, copies and compares the outputs: about this many nanoseconds a byte.
const AUDIT_NANOS_PER_BYTE: f64 = 0.3;

/// The audit of a task this long holds up the nodes that wait for it.
const NOTICED: Duration = Duration::from_micros(200);

/// What a thread knows of one kernel.
#[derive(Default)]
struct Timing {
    /// A slowly falling maximum of its recent times.
    recent: Duration,
    /// Seconds that its audits may still take. Each kernel earns its own, so a rare one is not crowded out.
    credit: f64,
    /// What it has earned since `paid_in`.
    unpaid: f64,
    /// The clock's second when it was last paid, once it has been audited.
    paid_in: Option<u64>,
    /// Whether its only call so far was too long for the audit. That one may have compiled it, or imported a library.
    began_slowly: bool,
}

impl Timing {
    /// Takes in a task that was not audited.
    ///
    /// Long tasks are paid when the clock's second turns, so all nodes audit at the same moment. Nodes that wait for
    /// each other then lose the audit's share once, and not once for each node.
    fn earn(&mut self, took: Duration, share: f64) {
        self.recent = took.max(self.recent - self.recent / 4);
        self.unpaid += took.as_secs_f64() * share;
        let is_due = |paid_in: &mut u64| std::mem::replace(paid_in, clock_second()) != *paid_in;
        if took < NOTICED || self.paid_in.as_mut().is_none_or(is_due) {
            self.credit += std::mem::take(&mut self.unpaid);
        }
    }
}

fn clock_second() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs())
}

thread_local!(static IS_WAIVED: Cell<bool> = const { Cell::new(false) });

/// For a kernel, whose task the audit then does not run a second time.
pub fn waive_audit() {
    IS_WAIVED.set(true);
}

/// Runs kernels on the thread that made it.
pub struct Runner {
    audit: f64,
    /// What is left of [`FIRST_CALLS_CREDIT`].
    for_first_calls: Duration,
    timings: HashMap<(&'static str, usize), Timing>,
}

impl Runner {
    /// A runner that spends this share of the kernels' time on audits.
    pub fn new(audit: f64) -> Self {
        Self { audit, for_first_calls: FIRST_CALLS_CREDIT, timings: HashMap::default() }
    }

    /// About how long `kernel` takes, if this thread has run it.
    pub fn estimate(&self, kernel: &Kernel) -> Option<Duration> {
        self.timings.get(&kernel.key()).map(|timing| timing.recent)
    }

    /// Whether the audit can afford to rerun this job.
    pub fn audit_is_due(&self, kernel: &Kernel, job: &Job) -> bool {
        let affordable = |timing: &Timing| {
            timing.credit >= timing.recent.as_secs_f64() + job.output_bytes() as f64 * AUDIT_NANOS_PER_BYTE * 1e-9
        };
        let is_due = || self.is_first_call(kernel) || self.timings.get(&kernel.key()).is_some_and(affordable);
        self.audit >= 1.0 || (self.audit > 0.0 && is_due())
    }

    /// Whether this is the first call of a kernel in another language, or the second after a slow one.
    pub fn is_first_call(&self, kernel: &Kernel) -> bool {
        kernel.foreign.is_some() && self.timings.get(&kernel.key()).is_none_or(|timing| timing.began_slowly)
    }

    /// Runs a job, twice if an audit is `due` and the first run shows that it is affordable, and says how long it took.
    pub fn run(&mut self, kernel: &Kernel, job: Job, due: bool) -> Result<(Outputs, Duration), Failure> {
        let (writer, began, mut audited) = (job.writer, Instant::now(), false);
        let mut next_round = if due { Round::First } else { Round::Only };
        if due {
            IS_WAIVED.set(false);
        }
        let function = |views: &mut [View]| {
            let before = (due && kernel.foreign.is_some()).then(|| digests_of_inputs(views));
            let round = std::mem::replace(&mut next_round, Round::Again);
            printing::as_task(crate::crash::number_of(writer), kernel.foreign, round, || {
                let _environment = kernel.floats.enter();
                with_outputs(views, &*kernel.function)
            })?;
            match before.is_none_or(|before| before == digests_of_inputs(views)) {
                true => Ok(()),
                false => Err(Returned {
                    message: "it changed a tile that it may only read. Declare that access as an update".to_owned(),
                    failure: Failure::Final,
                }),
            }
        };
        let (is_first_call, mut is_too_long) = (due && self.is_first_call(kernel), false);
        let affordable = || {
            // A task may take far longer than its kernel's earlier ones, on which the audit was decided.
            let credit = self.timings.get(&kernel.key()).map_or(0.0, |timing| timing.credit);
            let unearned = if is_first_call { self.for_first_calls.max(FIRST_FOREIGN_CREDIT) } else { Duration::ZERO };
            is_too_long = self.audit < 1.0 && began.elapsed().as_secs_f64() > unearned.as_secs_f64().max(2.0 * credit);
            audited = !is_too_long && !IS_WAIVED.get();
            audited
        };
        let run = || if due { job.audit(function, affordable) } else { job.run(function).map(Some) };
        let what = || kernel.describe(writer);
        let outcome = catch_unwind(AssertUnwindSafe(run));
        let when = if audited { IN_THE_AUDIT } else { "" };
        let outputs = match outcome {
            Ok(Ok(Some(outputs))) => outputs,
            Ok(Ok(None)) => {
                return Err(Failure::NotDeterministic(format!(
                    "{} is not deterministic: two runs on the same inputs gave different bytes. A kernel must not \
                     depend on clocks, threads, addresses or state that it changes, such as a shared random generator \
                     or an open file's position, and must set all of a `fill` output",
                    what()
                )));
            }
            Ok(Err(Returned { message, failure })) => {
                return Err(failure(format!("{} failed{when}: {message}", what())));
            }
            Err(panic) => return Err(Failure::Panic(format!("{} panicked{when}: {}", what(), panic_message(&*panic)))),
        };
        let took = began.elapsed();
        if audited && is_first_call {
            self.for_first_calls = self.for_first_calls.saturating_sub(took / 2);
            let (recent, credit) = (took / 2, FIRST_FOREIGN_CREDIT.as_secs_f64());
            self.timings.insert(kernel.key(), Timing { recent, credit, ..Timing::default() });
            return Ok((outputs, took));
        }
        let first = || Timing { credit: FIRST_CREDIT.as_secs_f64(), ..Timing::default() };
        let timing = self.timings.entry(kernel.key()).or_insert_with(first);
        timing.began_slowly = is_first_call && is_too_long && !timing.began_slowly;
        if due && !audited {
            // Without this charge a kernel whose copies cost more than foreseen would be copied at every task.
            timing.credit = 0.0;
        }
        if audited {
            timing.credit -= took.saturating_sub(timing.recent).max(took / 2).as_secs_f64();
            timing.paid_in.get_or_insert_with(clock_second);
        } else {
            timing.earn(took, self.audit);
        }
        Ok((outputs, took))
    }
}

fn digests_of_inputs(views: &[View]) -> Vec<Digest> {
    views.iter().filter(|view| matches!(view, View::Input(_))).map(|view| Digest::of(view.bytes())).collect()
}

/// What a panic says.
pub fn panic_message(panic: &(dyn std::any::Any + Send)) -> &str {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("no message")
}
