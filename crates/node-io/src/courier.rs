//! What a node waits to hear from outside: before it seals a save, that its early parts are kept and its inputs unchanged,
//! and before it makes a choice, that the run's record has it.

use std::fmt::Display;
use std::sync::OnceLock;
use std::time::Duration;

use ledgerline_core::Position;
use ledgerline_core::control::{Choice, Launch, Order, Report};
use parking_lot::{Condvar, Mutex};

use crate::notice::await_own_signal;
use crate::process::{Process, SMALL_STACK};

/// A request is repeated at this interval, since a new leader knows nothing of it.
const REPEAT: Duration = Duration::from_secs(1);

type Answer = Result<(), String>;

/// What the node's threads share for this.
#[derive(Default)]
pub struct Post {
    gate: OnceLock<Box<dyn Fn() + Send + Sync>>,
    part: Question<Answer>,
    seal: Question<()>,
    choice: Question<u64>,
    /// Held at the gate, to which a save that is staged comes on another thread than one that is sealed.
    turn: Mutex<()>,
}

impl Post {
    /// Takes in an order, if it is an answer.
    pub fn hear(&self, order: &Order) {
        match order {
            Order::Kept(part, answer) => self.part.answer(*part, answer.clone()),
            Order::Seal(save) => self.seal.answer(*save, ()),
            Order::Chosen(choice) => self.choice.answer(choice.position, choice.value),
            _ => {}
        }
    }
}

/// A request that one thread at a time makes.
struct Question<A> {
    /// The number that it is about, and the answer once it has come.
    asked: Mutex<(u64, Option<A>)>,
    answered: Condvar,
}

impl<A> Default for Question<A> {
    fn default() -> Self {
        Self { asked: Mutex::default(), answered: Condvar::new() }
    }
}

impl<A> Question<A> {
    fn ask(&self, process: &Process, about: u64, report: impl Fn(u64) -> Report) -> A {
        let mut asked = self.asked.lock();
        *asked = (about, None);
        loop {
            process.agent.report(report(about));
            self.answered.wait_for(&mut asked, REPEAT);
            if let Some(answer) = asked.1.take() {
                return answer;
            }
        }
    }

    fn answer(&self, about: u64, answer: A) {
        let (asked, slot) = &mut *self.asked.lock();
        if *asked == about {
            slot.get_or_insert(answer);
            self.answered.notify_one();
        }
    }
}

impl Process {
    /// Returns once the save with this number may be sealed. If an input has changed, the agent ends the run instead.
    pub fn pass_gate(&self, save: u64) {
        let _turn = self.post.turn.lock();
        self.post.gate.get().into_iter().for_each(|gate| gate());
        await_own_signal();
        self.post.seal.ask(self, save, Report::Sealing);
    }
}

/// A handle for whatever writes the node's early parts or makes its choices.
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

    /// Returns once the finished part with this number, and exports up to `position`, is safe, or can't be made so. One thread may call it.
    pub fn hand_in(self, part: u64, position: Position) -> Answer {
        await_own_signal();
        let doubt = self.0.lock().node.doubt_of_exports();
        if let Some(failure) = doubt {
            self.0.kernel_failed(failure)
        }
        self.0.sync_early_part(part).map_err(|error| format!("an early export can't be synced: {error}"))?;
        self.0.post.part.ask(self.0, part, |part| Report::Exported(part, position))
    }

    /// Returns the value that the run's record has for a choice, which is the proposed one if it had none. One thread at a time may call it.
    pub fn choose(self, proposal: Choice) -> u64 {
        self.0.post.choice.ask(self.0, proposal.position, |_| Report::Proposed(proposal))
    }

    /// Ends the node. A restart, maybe elsewhere, may help.
    pub fn fail(self, error: impl Display) -> ! {
        self.0.results_failed(error)
    }
}
