//! One run's coordinator.

mod config;
mod interface;
mod record;
mod view;

pub use config::{Config, SaveEvery};
pub use interface::{Action, Cause, Event, Instance, Machine, MachineId, Outcome, Process, Sticky, Time};
pub use record::Record;
pub use view::{NodeView, State, View};
