//! One run's coordinator: where its nodes run, when they save, and what happens when one is lost.
//!
//! It is a state machine with no sockets, threads, clocks or files. The registry's leader drives it, and so does
//! the simulator. It never sees a task or a tile's bytes.
//!
//! Pass in events with [`Coordinator::handle`]. After each batch of them, and at [`Coordinator::deadline`], carry out
//! what [`Coordinator::poll`] returns.
//!
//! ```
//! use ledgerline_coordinator::{Action, Config, Coordinator, Event, Machine, Time};
//!
//! let mut run = Coordinator::new(Config::new(2, 0, 7), None, Time::ZERO);
//! run.handle(Time::ZERO, Event::MachineUp(Machine { id: 1, share: 2, ..Machine::default() }));
//! // Nothing starts until a new leader would know of it.
//! assert!(matches!(run.poll(Time::ZERO)[..], [Action::Persist(_)]));
//! run.handle(Time::ZERO, Event::Persisted);
//! assert!(matches!(run.poll(Time::ZERO)[..], [Action::Spawn { .. }, Action::Spawn { .. }]));
//! ```
//!
//! Inside, `run::Run` holds what every decision looks at: the machines, the nodes and the durable record. Each other
//! module is one policy, which owns its state and acts on the `Run`. `coordinator.rs` routes events to them.

mod balance;
mod blame;
mod choices;
mod clock;
mod collection;
mod commit_test;
mod config;
mod coordinator;
mod copies;
mod crowding;
mod deadlock;
mod delay;
mod disk_search;
mod disk_wait;
mod failures;
mod hosts;
mod interface;
mod interval;
mod lacking_inputs;
mod lags;
mod leavers;
mod losses;
mod lossy;
mod missing;
mod names;
mod nodes;
mod outbox;
mod partition;
mod pause;
mod payback;
mod placement;
mod reach;
mod record;
mod recovery;
mod relocation;
mod reserves;
mod returns;
mod roster;
mod run;
mod save_delay;
mod saves;
mod shifts;
mod sick;
mod slow_disks;
mod slowness;
mod software;
mod stall;
mod startup;
mod text;
mod timing;
mod trials;
mod trouble;
mod unconfirmed;
mod undeclared;
mod understudies;
mod values;
mod view;
mod voters;
mod vouching;
mod walks;
mod zones;

pub use config::{Config, SaveEvery};
pub use coordinator::Coordinator;
pub use interface::{Action, Cause, Event, Instance, LatestReports, Machine, MachineId, Outcome, Process, Time};
pub use reach::{LinkSpeed, PROBE_TIME};
pub use record::Record;
pub use sick::{Ailment, needed_for_copies};
pub use timing::{Age, Reading};
pub use trials::Trials;
pub use view::{NodeView, State, View};
pub use voters::Voters;
pub use zones::{Place, Spread, Zone};
