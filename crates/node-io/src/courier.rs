//! Asking the run to keep a node's early parts, and holding its saves back until it does.

use std::fmt::Display;
use std::sync::OnceLock;
use std::time::Duration;

use ledgerline_core::control::{Launch, Report};
use parking_lot::{Condvar, Mutex};

use crate::process::{Process, SMALL_STACK};

/// The request is repeated at this interval, since a new leader knows nothing of it.
const REPEAT: Duration = Duration::from_secs(1);

type Answer = Result<(), String>;

/// What the node's threads share for this.
#[derive(Default)]
pub struct Post {
    gate: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// The part that is being handed in, and the answer once it has come.
    asked: Mutex<(u64, Option<Answer>)>,
    answered: Condvar,
}

impl Post {
    /// Returns once a save may be sealed.
    pub fn pass_gate(&self) {
        self.gate.get().into_iter().for_each(|gate| gate());
    }

    pub fn answer(&self, part: u64, answer: &Answer) {
        let (asked, slot) = &mut *self.asked.lock();
        if *asked == part {
            slot.get_or_insert_with(|| answer.clone());
            self.answered.notify_one();
        }
    }
}

/// A handle for whatever writes the node's early parts.
#[derive(Clone, Copy)]
pub struct Courier(pub(crate) &'static Process);

impl Courier {
    /// Who the node is.
    pub fn launch(self) -> &'static Launch {
        &self.0.launch
    }

    /// How long its process has run.
    pub fn age(self) -> Duration {
        self.0.born.elapsed()
    }

    /// Runs `sender` on a thread of its own. From now on a save is sealed only once `gate` has returned.
    pub fn begin(self, gate: impl Fn() + Send + Sync + 'static, sender: impl FnOnce() + Send + 'static) {
        self.0.post.gate.get_or_init(|| Box::new(gate));
        self.0.spawn("exports", SMALL_STACK, sender);
    }

    /// Returns once the finished part with this number is safe, or can't be made so. One thread may call it.
    pub fn hand_in(self, part: u64) -> Answer {
        let post = &self.0.post;
        let mut asked = post.asked.lock();
        *asked = (part, None);
        loop {
            self.0.agent.report(Report::Exported(part));
            post.answered.wait_for(&mut asked, REPEAT);
            if let Some(answer) = asked.1.take() {
                return answer;
            }
        }
    }

    /// Ends the node. A restart, maybe elsewhere, may help.
    pub fn fail(self, error: impl Display) -> ! {
        self.0.results_failed(error)
    }
}
