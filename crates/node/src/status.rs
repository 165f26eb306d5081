//! The node's status, and when it is reported.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ledgerline_core::control::{Order, Pace, Readout, Report, Status};

use crate::outbox::Outbox;
use crate::saves::{PriceMeter, Reading};
use crate::{Action, Named, Node, Timer, Wait};

/// How often the status is looked at. It is reported only if it has changed.
const STATUS_EVERY: Duration = Duration::from_millis(100);
/// The same, after a look that found no change. A thousand idle nodes share one machine.
const QUIET_STATUS_EVERY: Duration = Duration::from_millis(400);
/// A readout is for people, so it is reported only at one look in this many.
const LOOKS_A_READOUT: u32 = 5;

/// Figures that the node only reports, so that a driver can update them without holding it.
#[derive(Default)]
pub struct Gauges {
    /// One more than the program's progress in millionths, or 0.
    progress: AtomicU32,
    backup_bytes: AtomicU64,
    /// What the program has shown, and whether that has changed since it was reported.
    readout: Mutex<(Readout, bool)>,
}

impl Gauges {
    /// The program says how far it has got, from 0 to 1.
    pub fn set_progress(&self, share: f64) {
        self.progress.store((share.clamp(0.0, 1.0) * 1e6) as u32 + 1, Relaxed);
    }

    /// The program shows some figures, or a map.
    pub fn show(&self, newer: Readout) {
        let (readout, is_new) = &mut *self.readout();
        readout.update(newer);
        *is_new = true;
    }

    fn readout(&self) -> MutexGuard<'_, (Readout, bool)> {
        self.readout.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Tiles' bytes have been sent to another disk.
    pub fn add_backup_bytes(&self, bytes: u64) {
        self.backup_bytes.fetch_add(bytes, Relaxed);
    }
}

pub(crate) struct Reporting {
    gauges: Arc<Gauges>,
    pub kernel_time: Duration,
    pub pace: Pace,
    price: PriceMeter,
    probe: u64,
    last: Status,
    looks: u32,
    /// How long it is from the last look to the next.
    pause: Duration,
}

impl Reporting {
    pub fn new(gauges: Arc<Gauges>, out: &mut Outbox) -> Self {
        out.push(Action::Timer(STATUS_EVERY, Timer::Status));
        let (kernel_time, pace, price, last) = Default::default();
        Self { looks: 0, pause: STATUS_EVERY, gauges, kernel_time, pace, price, probe: 0, last }
    }

    /// Whether the program has said that it has got anywhere.
    pub fn has_progress(&self) -> bool {
        self.gauges.progress.load(Relaxed) > 1
    }
}

impl<K: Named> Node<K> {
    /// Says when an order came, by any steady clock, so that the node can price its saves.
    pub fn time_order(&mut self, order: &Order, at: Duration) {
        let Reporting { price, kernel_time, pace, .. } = &mut self.reporting;
        price.note(
            order,
            Reading { at, tasks: self.engine.counters().tasks_executed, kernel_time: *kernel_time, pace: *pace },
        );
    }

    pub(crate) fn look_at_status(&mut self) {
        self.reporting.looks = (self.reporting.looks + 1) % LOOKS_A_READOUT;
        if self.reporting.looks == 0 {
            self.report_readout();
        }
        self.saves.look_at_disk(STATUS_EVERY);
        let status = self.status();
        self.look_at_lead(self.reporting.pause, !status.waits_for.is_empty());
        let changed = status != self.reporting.last;
        if changed {
            self.report_status(status);
        }
        self.reporting.pause = if changed { STATUS_EVERY } else { QUIET_STATUS_EVERY };
        self.out.push(Action::Timer(self.reporting.pause, Timer::Status));
    }

    pub(crate) fn report_readout(&mut self) {
        let (readout, is_new) = &mut *self.reporting.gauges.readout();
        if std::mem::take(is_new) {
            // The figures all go again, as a new leader has none of them.
            self.out.report(Report::Readout(Readout { figures: readout.figures.clone(), map: readout.map.take() }));
        }
    }

    pub(crate) fn answer_probe(&mut self, number: u64) {
        self.reporting.probe = number;
        self.report_status(self.status());
    }

    pub(crate) fn report_status(&mut self, status: Status) {
        self.reporting.last = status.clone();
        self.out.report(Report::Status(status));
    }

    pub(crate) fn status(&self) -> Status {
        let Reporting { gauges, kernel_time, pace, price, probe, .. } = &self.reporting;
        let busy_workers = self.running.saturating_sub(self.program.works.into());
        let mut status = self.engine.status(!self.engine.has_work() && busy_workers < self.workers());
        let waits_for_peers =
            self.program.sleeps && !matches!(self.program.wait, Some(Wait::Start | Wait::Go | Wait::Release));
        status.idle &= waits_for_peers && self.phase.computes();
        (status.probe, status.pace, status.save_price_micros) = (*probe, *pace, price.micros());
        (status.holds_at, status.writes_save) = (self.hold.at, self.saves.duties.in_hand());
        status.disk = self.saves.disk_use;
        status.shifts = if self.phase.computes() { self.started().layout.shifts().len() as u32 } else { 0 };
        status.progress = gauges.progress.load(Relaxed).checked_sub(1);
        status.counters.backup_bytes = gauges.backup_bytes.load(Relaxed);
        status.counters.busy_micros = kernel_time.as_micros() as u64;
        self.links.report(&mut status);
        status
    }
}
