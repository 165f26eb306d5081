//! Routes events to the policies, and polls them in order.

use std::cmp::Ordering;
use std::time::Duration;

use ledgerline_core::control::RunLayout;
use ledgerline_core::control::{Report, Status};
use ledgerline_core::names::MAX_NODES;
use ledgerline_core::{NodeId, Rule, TileId};

use crate::balance::Balance;
use crate::blame;
use crate::collection::Collection;
use crate::crowding::Crowding;
use crate::deadlock::Deadlock;
use crate::disk_search::DiskSearch;
use crate::failures::Failures;
use crate::lacking_inputs::LackingInputs;
use crate::leavers;
use crate::lossy::LossyLinks;
use crate::missing::{self, Answer};
use crate::names::Names;
use crate::nodes::Phase;
use crate::outbox::Outbox;
use crate::partition::Partition;
use crate::pause::{self, Halt};
use crate::payback::Way;
use crate::record::Assignment;
use crate::recovery::Recovery;
use crate::relocation::{self, Relocation};
use crate::returns::Returns;
use crate::run::{Change, Destination, Run};
use crate::saves::Saves;
use crate::shifts::Shifts;
use crate::sick;
use crate::slow_disks::SlowDisks;
use crate::slowness::Slowness;
use crate::stall::Stall;
use crate::startup::{self, Startup};
use crate::timing::{Age, Timer};
use crate::understudies::{Understudies, Understudy};
use crate::values::Comparisons;
use crate::vouching::Vouching;
use crate::walks::Walks;
use crate::{
    Action, Ailment, Cause, Config, Event, Instance, Machine, MachineId, Outcome, Process, Record, State, Time, View,
    choices, lags, reach, reserves, unconfirmed, view,
};

/// One run's state machine. See the [crate's documentation](crate).
pub struct Coordinator {
    run: Run,
    /// When it gives up on the record's machines that it has not heard of.
    patient_until: Time,
    timer: Timer,
    recovery: Recovery,
    understudies: Understudies,
    startup: Startup,
    relocation: Relocation,
    failures: Failures,
    search: DiskSearch,
    saves: Saves,
    slow_disks: SlowDisks,
    stall: Stall,
    lacking_inputs: LackingInputs,
    partition: Partition,
    balance: Balance,
    slowness: Slowness,
    returns: Returns,
    crowding: Crowding,
    lossy: LossyLinks,
    speeds: reach::Speeds,
    deadlock: Deadlock,
    shifts: Shifts,
    values: Comparisons,
    names: Names,
    vouching: Vouching,
    collection: Collection,
}

impl Coordinator {
    /// Starts a run, or takes one over. Without a record, the nodes' disks say which save to begin from, if any.
    ///
    /// Send [`Event::MachineUp`] for the machines at hand before the first [`poll`](Self::poll), which places the nodes.
    pub fn new(config: Config, record: Option<Record>, now: Time) -> Self {
        let record = record.map(Record::with_layouts);
        let inherited = record.is_some();
        let mut record = record.unwrap_or_else(|| Record::new(config.nodes));
        record.began_since_0_6 |= !record.may_have_saves();
        record.edition.get_or_insert(config.edition);
        let mut run = Run::new(config, record, now);
        let mut collection = Collection::default();
        collection.start_timing(now);
        let mut this = Self {
            patient_until: now + run.config.patience * 2,
            timer: Timer::new(&mut run),
            recovery: Recovery::new(&run),
            understudies: Understudies::default(),
            startup: Startup::default(),
            relocation: Relocation::default(),
            failures: Failures::default(),
            search: DiskSearch::new(&mut run, inherited),
            saves: Saves::new(&mut run, inherited),
            slow_disks: SlowDisks::new(&mut run),
            stall: Stall::default(),
            lacking_inputs: LackingInputs::default(),
            partition: Partition::default(),
            balance: Balance::default(),
            slowness: Slowness::default(),
            returns: Returns::default(),
            crowding: Crowding::default(),
            lossy: LossyLinks::default(),
            speeds: reach::Speeds::default(),
            deadlock: Deadlock::default(),
            shifts: Shifts::default(),
            values: Comparisons::default(),
            names: Names::default(),
            vouching: Vouching::default(),
            collection,
            run,
        };
        let (before, nodes) = (this.run.layout().nodes(), this.run.config.nodes);
        if before != nodes {
            this.run.log(format!("going on with {nodes} nodes in place of {before}"));
            // A reshard that has not committed is simply given up, if the save has the count that is wanted.
            let saved = Some(this.run.record.saved_layout.clone()).filter(|saved| saved.nodes() == nodes);
            this.search.begin_with_layout(&mut this.run, saved.unwrap_or(RunLayout::equal(nodes)));
        }
        this.run.grow_to(this.run.keepers());
        this.pass_on_changes();
        this
    }

    /// Makes the lost copies of a stopped run's save again, and moves those on draining machines. The nodes run no
    /// task and make no save. The outcome is [`Outcome::Complete`] once each part is on enough machines.
    pub fn repairing(config: Config, record: Record, now: Time) -> Self {
        let record = record.with_layouts();
        let config = Config { nodes: record.saved_layout.nodes(), time_limit: None, balance: true, ..config };
        let mut this = Self::new(config, Some(record), now);
        this.run.repairs = true;
        this
    }

    /// The run has no record, but is not known to be new. It then waits for the machines that could have its saves. Call
    /// this before the first poll.
    pub fn doubt_record(&mut self) {
        self.search.doubt_record(&mut self.run);
    }

    /// Gives a machine's name ahead of its [`Event::MachineUp`], which may never come. Name all of the cluster's: with a
    /// lost or old record, any of them may hold the newest save.
    pub fn name_machine(&mut self, machine: MachineId, name: &str) {
        self.run.hosts.set_name(machine, name);
    }

    /// Stops waiting for the named machines that are no longer the cluster's.
    pub fn keep_members(&mut self, is_member: impl Fn(MachineId) -> bool) {
        self.run.hosts.keep_members(is_member);
    }

    /// Takes note of an event. Its work does not grow with the number of nodes.
    pub fn handle(&mut self, now: Time, event: Event) {
        let run = &mut self.run;
        if run.outcome().is_some() {
            return;
        }
        run.clock.advance(now);
        if run.blame.is_some() {
            return blame::hear(run, event);
        }
        match event {
            Event::MachineUp(machine) => self.machine_up(machine),
            Event::MachineLate(machine) => run.hosts.late.extend(run.hosts.is_connected(machine).then_some(machine)),
            Event::MachineHeard(machine) => self.understudies.machine_heard(run, machine),
            Event::MachineLost(machine) => self.machine_lost(machine),
            Event::MachineSick(machine, ailment) => sick::hear(run, machine, ailment),
            Event::MachineDraining(machine) => self.drain(machine, self.saves.patience(&self.run)),
            // The other half is for a move without that save.
            Event::MachineOnNotice(machine, left) => self.drain(machine, left / 2),
            Event::MachinesNeeded(machines) => self.machines_needed(machines),
            Event::Voters(voters) => run.voters = voters,
            Event::Room(machine, nodes) => run.hosts.set_room(machine, nodes),
            Event::Clock(_) if run.repairs => {}
            Event::Clock(reading) => {
                self.collection.record_time(run);
                self.timer.hear(run, &reading);
            }
            Event::Probed(round, machine, reached) => {
                run.reach.hear(round, machine, reached);
                run.clock.wake_at(now);
            }
            Event::LinkTimed(round, machine, speed) => {
                self.speeds.hear(round, machine, speed);
                run.clock.wake_at(now);
            }
            Event::ProcessorTimed(machine, pace) => {
                self.returns.hear(machine, pace);
                run.clock.wake_at(now);
            }
            Event::Spawned(machine, process) => self.spawned(machine, process),
            Event::Exited { instance, signalled, how, crash } => {
                match run.is_current(instance) {
                    // Such a machine need not have what the program needs.
                    true if run.lacks_cores(instance.node) => self.report(instance, Report::Broken(how)),
                    true => self.failures.exited(run, instance.node, signalled, &how, crash.as_deref()),
                    false => self.understudies.exited(run, instance),
                }
                self.run.leavers.ended(instance);
            }
            Event::Report(instance, report) => self.report(instance, report),
            Event::Persisted => run.outbox.persisted(),
            Event::Collected => run.end(Outcome::Complete),
            Event::CollectFailed(instance, error) if run.is_current(instance) => {
                self.failures.broken(run, instance.node, &error)
            }
            Event::ExportsLost => {
                run.log("some early exports are lost. Those since the last save are computed again".into());
                run.note(Change::MustRollBack);
            }
            Event::Move(node) if run.has_node(node) => relocation::move_on_request(run, node),
            Event::CollectFailed(..) | Event::Move(_) => {}
            Event::Cancel => run.end(Outcome::Cancelled),
            Event::SaveAndStop => run.halt = Some(Halt::Stop),
            Event::StopIsOverdue => pause::overdue(run),
        }
        self.pass_on_changes();
    }

    /// Decides what follows from the events so far and from the time, and returns what to do.
    pub fn poll(&mut self, now: Time) -> Vec<Action> {
        self.run.clock.begin_poll(now);
        if self.run.blame.is_some() {
            blame::poll(&mut self.run);
            return self.run.outbox.drain_ready();
        }
        if !self.run.repairs {
            self.timer.poll(&mut self.run, self.partition.is_stalled());
        }
        if !self.run.hosts.unheard().is_empty() && self.run.clock.due(self.patient_until) {
            self.run.hosts.unheard().clone().into_iter().for_each(|machine| self.machine_lost(machine));
            self.pass_on_changes();
        }
        // Nothing is persisted until those machines answer. Their nodes may show that the record is stale, and a new
        // record would hide that.
        if !self.run.hosts.unheard().is_empty() && self.run.outcome().is_none() {
            return self.run.outbox.drain_ready();
        }
        let repair: &[fn(&mut Self)] = &[
            |this| sick::review(&mut this.run),
            |this| reach::poll(&mut this.run),
            |this| this.search.poll(&mut this.run),
            |this| this.partition.poll(&mut this.run),
            |this| this.stall.poll(&mut this.run, &mut this.search, &this.partition),
            Self::go_round_slow_machines,
            Self::relocate,
            |this| this.recovery.decide(&mut this.run),
            |this| this.recovery.spawn(&mut this.run),
            Self::start_nodes,
            |this| {
                let may_tidy = this.search.has_best_save(&this.run);
                startup::end_repair(&mut this.run, may_tidy);
            },
        ];
        let compute: &[fn(&mut Self)] = &[
            |this| sick::review(&mut this.run),
            |this| reach::poll(&mut this.run),
            |this| this.search.poll(&mut this.run),
            |this| this.partition.poll(&mut this.run),
            |this| this.stall.poll(&mut this.run, &mut this.search, &this.partition),
            |this| match this.understudies.are_at_work() {
                true => this.deadlock.disturb(),
                false => this.deadlock.poll(&mut this.run),
            },
            |this| this.slowness.poll(&mut this.run, &mut this.saves),
            |this| this.returns.poll(&mut this.run),
            Self::go_round_slow_machines,
            Self::rebalance,
            |this| this.shifts.poll(&mut this.run, this.saves.is_under_way()),
            |this| {
                if let Some(layout) = pause::halt_once_saved(&mut this.run) {
                    this.search.change_layout(&mut this.run, layout);
                }
            },
            Self::relocate,
            |this| leavers::poll(&mut this.run),
            |this| this.recovery.decide(&mut this.run),
            Self::let_understudies_take_over,
            |this| this.recovery.spawn(&mut this.run),
            Self::start_nodes,
            |this| this.understudies.poll(&mut this.run, this.shifts.is_under_way()),
            |this| startup::go(&mut this.run),
            |this| this.saves.confirm(&mut this.run),
            |this| this.search.delete_leftovers(&mut this.run),
            |this| this.saves.watch_machines(&mut this.run),
            |this| this.saves.watch_delay(&mut this.run),
            |this| {
                if this.relocation.prepare_reshard(&mut this.run)
                    && !this.shifts.is_under_way()
                    && this.run.leavers.is_empty()
                    && !this.understudies.are_at_work()
                {
                    this.saves.announce_if_due(&mut this.run);
                }
            },
            |this| this.vouching.poll(&mut this.run),
            |this| {
                if this.vouching.allows_collection(&this.run) {
                    this.collection.poll(&mut this.run);
                }
            },
        ];
        let refuse: &[fn(&mut Self)] = &[|this| Failures::end_for_finding(&mut this.run)];
        let steps = if self.run.record.finding.is_some() { refuse } else { compute };
        for step in if self.run.repairs { repair } else { steps } {
            if !self.has_ended() {
                step(self);
                self.pass_on_changes();
            }
        }
        self.collection.record_time(&mut self.run);
        leavers::record(&mut self.run);
        if self.has_ended() {
            self.run.outbox.close();
        }
        let run = &mut self.run;
        let copies_wait = run.record.save.is_some() && !run.copies_are_made();
        run.outbox.drain(|| {
            run.record.short_of_copies = copies_wait;
            run.record.clone()
        })
    }

    /// The record as it stands, which may not be durable yet.
    pub fn record(&self) -> &Record {
        &self.run.record
    }

    /// The machines that it has found sick.
    pub fn sick_machines(&self) -> impl Iterator<Item = (MachineId, Ailment)> {
        self.run.hosts.sick()
    }

    /// Whether the run is over, even if its outcome has yet to be polled.
    pub fn has_ended(&self) -> bool {
        self.run.outcome().is_some() || self.run.blame.is_some()
    }

    /// When [`poll`](Self::poll) is next due if no event comes first. Polling more often is harmless.
    pub fn deadline(&self) -> Option<Time> {
        self.run.clock.deadline().filter(|_| self.run.outcome().is_none())
    }

    /// How old the run is since it was last resumed. Give that to its machines, which keep it running for the next leader.
    pub fn age(&self, now: Time) -> Age {
        self.timer.age(&self.run, now)
    }

    /// The run as it stands. This looks at every node, so call it for a reader and not for each event.
    pub fn view(&self, now: Time) -> View {
        let Self { run, stall, saves, partition, .. } = self;
        let stalled = stall.reason(run, &self.search, partition).or_else(|| self.lacking_inputs.reason(run));
        let mut view = view::of(run, saves, stall, &self.collection, stalled);
        view.error = view.error.or_else(|| self.lacking_inputs.why_unstarted(run));
        let ran_for = self.collection.ran_for(run, now).unwrap_or_default();
        view.run_seconds = (run.record.times.earlier_run + ran_for).as_secs_f64();
        if run.outcome() != Some(&Outcome::Complete) {
            view.missing_tiles = match run.outcome() {
                Some(Outcome::Failed { cause: Cause::MissingTiles, missing_tiles, .. }) => missing_tiles.clone(),
                _ => {
                    missing::each_once([stall.missing_tiles(run, partition), self.search.disk_wait.tiles(run)].concat())
                }
            };
        }
        if view.state == State::Stalled && !run.has_begun() && stall.lacks_only_machines(run) {
            // It has no tiles yet.
            view.state = State::Starting;
        }
        view
    }

    /// The names known so far of these tiles, each given with its owner. The next [`poll`](Self::poll) asks the owners
    /// for the rest.
    pub fn tile_names(&mut self, tiles: &[(NodeId, TileId)]) -> Vec<(TileId, String)> {
        // While a partition stalls the run, an answer would be taken for the list of missing tiles.
        self.names.look_up(&mut self.run, tiles, !self.partition.is_stalled())
    }

    /// Changes the shares as if it had measured the machines, for the simulator, whose runs are too short for that.
    #[doc(hidden)]
    pub fn rebalance_to(&mut self, layout: RunLayout) {
        if layout.nodes() == self.run.config.nodes && !self.run.is_resharding() {
            self.balance.change_to(layout, &mut self.saves);
        }
    }

    /// The same by a shift.
    #[doc(hidden)]
    pub fn shift_to(&mut self, shares: RunLayout) {
        if shares.nodes() == self.run.layout().nodes() && !self.run.is_resharding() && self.run.nodes.all_running() {
            self.shifts.want(shares);
        }
    }

    /// Tells each policy what the others have done that concerns it.
    fn pass_on_changes(&mut self) {
        loop {
            let changes = self.run.take_changes();
            if changes.is_empty() {
                return;
            }
            changes.into_iter().for_each(|change| self.pass_on(change));
        }
    }

    fn pass_on(&mut self, change: Change) {
        let now = self.run.now();
        match change {
            Change::Began => {
                self.collection.start_timing(now);
                self.timer.begin(now);
                self.saves.begin(now);
            }
            Change::Restarted { node, loses_work, prefix } => {
                if loses_work {
                    self.recovery.work_lost();
                    self.saves.await_replay(&mut self.run, node, prefix);
                }
                self.understudies.node_restarted(&mut self.run, node);
                self.vouching.node_restarted(node);
                self.collection.node_restarted();
                self.saves.interrupt();
                self.partition.forget(node);
                self.balance.node_restarted(node);
                self.slowness.node_restarted(node);
                if self.shifts.node_restarted() {
                    self.crowding.look_again();
                }
                self.lossy.node_restarted(node, now);
                self.speeds.node_restarted();
                self.deadlock.disturb();
            }
            Change::Moved | Change::Probed => {
                self.relocation.look_again();
                self.crowding.look_again();
            }
            Change::Sickened => {
                self.crowding.take_stock(&self.run, self.saves.seconds());
                self.crowding.work_is_lost();
                self.balance.machine_gone();
                self.relocation.look_again();
                self.run.clock.wake_at(now);
            }
            Change::Reviewed => {
                self.recovery.check_backups();
                self.relocation.look_again();
                self.run.clock.wake_at(now);
            }
            Change::Shifted(position) => {
                self.understudies.dismiss(&mut self.run);
                self.run.walks.forget_after(position);
                self.balance.begin_again();
                self.saves.await_shift(&self.run, position);
            }
            Change::Spawning(node, machine) => self.search.spawning(&mut self.run, node, machine),
            Change::MustRollBack => self.recovery.roll_back(),
            Change::Unvouched => {
                // Each node checks the walk's hash in its save.
                self.run.walks = Walks::default();
                self.values.forget_unsaved();
                self.run.withdraw_lines();
            }
            Change::RolledBack => {
                self.run.leavers = Default::default();
                self.recovery.rolled_back();
                self.saves.rolled_back();
            }
            Change::Started => self.search.epoch_used(),
            Change::NeedsBackups(node) => self.startup.needs_backups(node),
            Change::BackupsOrdered => self.saves.interrupt(),
            Change::DiskSpared => self.recovery.check_backups(),
            Change::Introduced => self.partition.restart_clocks(now),
            Change::SaveAnnounced => {
                self.search.save_announced();
                self.values.save_announced();
            }
            Change::SaveChosen => {
                self.stall.forget_tries();
                self.understudies.dismiss(&mut self.run);
            }
            Change::SaveCommitted => {
                self.run.lags.save_committed();
                self.search.save_committed();
                self.values.save_committed();
                self.partition.save_committed();
                self.lossy.save_committed();
                self.crowding.save_committed();
                self.slow_disks.save_committed(&mut self.run);
                self.relocation.look_again();
                if let Some(layout) = self.balance.save_committed().filter(|_| self.run.nodes.tally.computed == 0) {
                    self.search.change_layout(&mut self.run, layout);
                }
            }
            Change::Resized => {
                self.understudies.dismiss(&mut self.run);
                self.recovery.reshaped();
                self.relocation.look_again();
                self.stall.forget_nodes_beyond(&self.run);
                self.collection.count_again();
                self.run.clock.wake_at(now);
            }
            Change::NewLayout => {
                self.recovery.reshaped();
                self.relocation.look_again();
                // The walk's hash covers the placement.
                self.run.walks = Walks::default();
            }
            Change::ReshardFailed => {
                let saved = self.run.record.saved_layout.clone();
                self.search.change_layout(&mut self.run, saved);
            }
            Change::RecordIsStale => self.search.record_is_stale(&mut self.run),
            // The nodes may have walked under a layout that the record doesn't know.
            Change::RecordSetAside => self.run.walks = Walks::default(),
        }
    }

    fn go_round_slow_machines(&mut self) {
        let run = &mut self.run;
        self.slow_disks.poll(run, &mut self.saves);
        self.slow_disks.end_restores(run, self.search.is_sure());
        self.speeds.poll(run, &self.saves);
        let is_timing = self.speeds.is_timing(run);
        lags::poll(run, &self.saves, is_timing);
        self.pass_on_changes();
        sick::leave(&mut self.run);
    }

    fn relocate(&mut self) {
        reserves::poll(&mut self.run);
        self.pass_on_changes();
        let patience = self.saves.patience(&self.run);
        self.relocation.poll(&mut self.run, patience);
    }

    fn rebalance(&mut self) {
        let (run, save) = (&mut self.run, self.saves.seconds());
        // New shares wait for a save, or must be saved themselves.
        if self.shifts.is_under_way() || !run.is_spread() || !run.to_pause.is_empty() || run.halt.is_some() {
            return;
        }
        let for_crowding = self.crowding.poll(run, save);
        // After a loss the others wait for a replay in any case, so a reshard may as well redo that work.
        let saves_first = for_crowding.is_some() && !self.crowding.follows_loss() && run.can_save_last();
        let may_change = !self.slowness.is_deciding(run);
        match for_crowding.or_else(|| self.balance.poll(run, &mut self.saves, may_change)) {
            Some((layout, Way::Reshard)) if saves_first => run.halt = Some(Halt::Reshard(layout)),
            Some((shares, Way::Shift)) => self.shifts.want(shares),
            Some((layout, Way::Reshard)) => self.search.change_layout(run, layout),
            None => self.lossy.poll(run, self.balance.is_busy()),
        }
    }

    fn let_understudies_take_over(&mut self) {
        let Some(cast) = self.understudies.take_over(&mut self.run) else { return };
        for &Understudy { instance, machine, .. } in &cast.members {
            self.recovery.adopt(&mut self.run, instance, machine);
            self.startup.taken_over(instance.node);
        }
        for Understudy { instance, machine, process, reports } in cast.members {
            process.into_iter().for_each(|process| self.spawned(machine, process));
            for report in reports {
                self.report(instance, report);
                if cast.has_started && self.run.nodes[instance.node].phase == Phase::Up {
                    startup::note_start(&mut self.run, instance.node);
                }
            }
        }
        // By this number, a record from before now is found to be stale.
        self.run.probe();
    }

    fn start_nodes(&mut self) {
        let run = &mut self.run;
        let none_started = run.nodes.tally.of(Phase::Up) == run.nodes.count();
        if !run.nodes.all_up() {
            return;
        }
        if none_started && !self.search.choose_save(run) {
            return;
        }
        if self.startup.is_due(run) {
            // The last leader may have been lost between a move and its repair.
            self.recovery.repair_backups(run, self.startup.will_repeat());
            self.startup.start_nodes(run, self.relocation.holds_starts());
            self.pass_on_changes();
        }
        self.recovery.repair_backups(&mut self.run, false);
        self.pass_on_changes();
        self.startup.order_backups(&mut self.run);
    }

    fn machine_up(&mut self, machine: Machine) {
        self.understudies.machine_heard(&mut self.run, machine.id);
        self.understudies.host_changed(&mut self.run, machine.id);
        let arrival = self.run.hosts.connect(&machine, self.run.repairs);
        let mut absent = self.run.hosts[machine.id].nodes.clone();
        self.relocation.look_again();
        // Its nodes may have missed orders. Any other machine may come and go without holding up a save.
        if !absent.is_empty() {
            self.understudies.dismiss(&mut self.run);
            self.startup.repeat_orders();
            self.shifts.repeat_orders();
            self.saves.interrupt();
            self.deadlock.disturb();
            self.vouching.ask_again();
            self.search.disk_wait.ask_again();
            self.collection.count_again();
        }
        for &node in machine.folders.iter().filter(|&&node| usize::from(node) < MAX_NODES) {
            self.run.hosts.add_folder(node, machine.id);
            self.search.folder_seen(&mut self.run, node, &machine, arrival.first_meeting);
        }
        if arrival.was_away {
            self.stall.retry_now();
            self.search.retry_all_saves();
        }
        if arrival.was_away && !arrival.first_meeting && !machine.processes.is_empty() {
            self.returns.machine_is_back(&mut self.run, machine.id);
        }
        for (process, latest) in machine.processes {
            let instance = process.instance;
            // This leader has spawned nothing on this machine. So an earlier one used this incarnation number, and the
            // record is stale.
            if arrival.first_meeting && self.run.is_current(instance) && !self.run.nodes[instance.node].inherited {
                self.search.record_is_stale(&mut self.run);
            }
            self.spawned(machine.id, process);
            if self.run.is_current(instance) {
                absent.remove(&instance.node);
                // Its order to start may have been lost.
                self.run.nodes.edit(instance.node, |state| {
                    if state.phase == Phase::Restoring {
                        (state.phase, state.inherited) = (Phase::Up, true);
                    }
                });
                latest.0.into_iter().for_each(|report| self.report(instance, report));
            }
        }
        for node in absent {
            match self.run.nodes[node].phase {
                Phase::Unplaced => {}
                _ if arrival.first_meeting => self.run.restart(node, Destination::Here),
                _ => self.failures.vanished(&mut self.run, node),
            }
        }
        self.run.leavers.give_up(machine.id);
    }

    /// The machine's nodes move once they have made a last save, or else after `wait`. Meanwhile they get backups that stay.
    fn drain(&mut self, machine: MachineId, wait: Duration) {
        let run = &mut self.run;
        run.hosts.drain(machine, run.now() + wait);
        if !run.hosts[machine].nodes.is_empty() {
            // The shares are chosen again after its nodes have moved.
            run.halt.take_if(|halt| *halt != Halt::Stop);
            self.crowding.take_stock(run, self.saves.seconds());
            self.recovery.check_backups();
        }
        self.relocation.look_again();
    }

    /// Keepers come or go, and every node's backups are chosen again before the next save.
    fn machines_needed(&mut self, machines: u8) {
        if std::mem::replace(&mut self.run.config.machines, machines) != machines {
            self.run.grow_to(self.run.keepers());
            self.relocation.look_again();
            self.startup.repeat_orders();
            self.saves.interrupt();
        }
    }

    fn machine_lost(&mut self, machine: MachineId) {
        let run = &mut self.run;
        let nodes = run.hosts.disconnect(machine);
        self.understudies.host_changed(run, machine);
        run.leavers.give_up(machine);
        if nodes.iter().any(|&node| run.nodes[node].phase != Phase::Unplaced) {
            self.balance.machine_gone();
            self.crowding.take_stock(run, self.saves.seconds());
            self.crowding.machine_lost(run, machine);
            run.log(format!("machine {} is lost, with {} of the run's nodes", run.hosts.name_of(machine), nodes.len()));
        }
        nodes.into_iter().for_each(|node| run.restart(node, Destination::Here));
    }

    fn spawned(&mut self, machine: MachineId, process: Process) {
        let (run, instance) = (&mut self.run, process.instance);
        if let Some(understudy) = self.understudies.member(instance) {
            return understudy.process = Some(process);
        }
        let ours = run.has_node(instance.node) && instance.epoch == run.record.epoch;
        let is_unknown = |assignment: &Assignment| match instance.incarnation.cmp(&assignment.incarnation) {
            Ordering::Less => false,
            Ordering::Equal => assignment.machine != Some(machine),
            Ordering::Greater => instance.incarnation > assignment.last_understudy,
        };
        // Another epoch may be an earlier one or a later one, and only the disks can tell.
        let is_news =
            if ours { is_unknown(run.assignment(instance.node)) } else { self.search.may_be_later(run, instance) };
        if is_news {
            self.search.record_is_stale(run);
        }
        if run.is_current(instance) {
            crate::software::check(run, machine, &process.software);
            run.nodes
                .edit(instance.node, |state| (state.dir, state.process) = (Some(process.dir.clone()), Some(process)));
        } else if run.config.rules.on(Rule::Fencing) {
            // A replaced node would obey a broadcast that is already queued, and file its own part of a later save.
            let replaced = ours && instance.incarnation < run.assignment(instance.node).incarnation;
            let queue = if replaced { Outbox::push_first } else { Outbox::push };
            queue(&mut run.outbox, Action::Kill(machine, instance));
        }
    }

    fn report(&mut self, instance: Instance, report: Report) {
        self.pass_on_changes();
        let (run, node) = (&mut self.run, instance.node);
        if let Report::Read(files) = report {
            return run.record.undeclared.hear(files).unwrap_or_else(|error| run.fail(error));
        }
        let Some(report) = self.understudies.hear(run, instance, report) else { return };
        // What a replaced process has sent may still be in use.
        if !run.is_current(instance) && !matches!(report, Report::Spoilt(_) | Report::Unchecked) {
            if let (Report::Saved(ack), false) = (report, run.config.rules.on(Rule::Fencing)) {
                self.saves.saved(run, ack);
            }
            return;
        }
        let Some(report) = self.search.disk_wait.hear(instance, report) else { return };
        match report {
            Report::Remains(acks) => self.search.remains_seen(node, acks),
            Report::Up(acks) => {
                if !acks.is_empty() {
                    crate::software::check_folder(run, node);
                }
                self.search.node_up(run, node, acks);
            }
            Report::Restored => {
                let computes = run.is_in_layout(node);
                // An earlier leader may have started it without the wait, and then it never says that it is ready.
                run.nodes.edit(node, |state| {
                    (state.phase, state.ready) = (Phase::Running, state.ready || state.inherited && computes)
                });
                run.note_copies(node, &[node]);
                self.search.folder_in_use(run, node);
                self.startup.needs_backups(node);
                self.stall.found(node);
            }
            Report::Missing { tiles, only, is_partial, all_answered } => {
                self.stall.missing(run, node, Answer { tiles, only, is_partial }, all_answered)
            }
            Report::Found => {
                self.stall.found(node);
                run.restart(node, Destination::Here);
            }
            Report::Ready => run.nodes.edit(node, |state| state.ready = true),
            Report::Status(status) => self.status(node, status),
            Report::Readout(readout) => run.readout.update(readout),
            Report::Marks(marks) => {
                unconfirmed::compare(run, &marks);
                run.walks.passed(node, marks).unwrap_or_else(|error| run.blame_program(error));
                unconfirmed::confirm(run);
            }
            Report::Values(values) => {
                self.values.now.add(node, values).unwrap_or_else(|error| run.blame_program(error))
            }
            Report::Exported(part, position) => {
                unconfirmed::exported(run, node, part, position);
                self.vouching.exported(run, node, part);
            }
            Report::Proposed(choice) => choices::proposed(run, node, choice),
            Report::Vouched(round) => self.vouching.vouched(node, round),
            Report::LacksInput(why) => self.lacking_inputs.hear(run, instance, why),
            Report::CutOff(why) => {
                self.search.node_broken(run, node);
                self.lacking_inputs.cut_off(run, instance, why);
            }
            Report::CheckedUp(round, pace) => {
                self.slowness.checked(run, node, round, pace);
                self.balance.checked(node, round, pace, run.now());
            }
            Report::Note(line) => run.log(line),
            Report::Unchecked => run.leavers.unchecked(instance),
            Report::Terminated if run.nodes[node].may_have_run() && run.is_in_layout(node) => {
                run.log(format!(
                    "SIGTERM may have disturbed the kernels of {}, so all unsaved work is undone",
                    run.describe(node)
                ));
                run.restart(node, Destination::Here);
                [Change::Unvouched, Change::MustRollBack].into_iter().for_each(|change| run.note(change));
            }
            Report::Terminated => {}
            // The node's own agent answers this.
            Report::Cut(_) | Report::Sealing(_) | Report::Read(_) => {}
            Report::Walked(end) => {
                run.walks.ended(node, end).unwrap_or_else(|error| run.blame_program(error));
                unconfirmed::confirm(run);
            }
            Report::Saved(ack) => self.saves.saved(run, ack),
            Report::SaveFailed(save, failure) => self.saves.failed(run, node, save, &failure),
            Report::CopyFailed(failure) => self.relocation.copy_failed(run, node, &failure),
            Report::Copied { save, ticket } => {
                if Some(save) == run.record.save && Some(ticket) == run.nodes[node].ticket {
                    run.nodes.edit(node, |state| state.short_of_copies = false);
                    run.note_copies(node, &Vec::from_iter(run.disks_of(node)));
                }
            }
            Report::NothingToCopy(ticket) if Some(ticket) == run.nodes[node].ticket => {
                let has_part = run.has_part(node);
                run.nodes.edit(node, |state| (state.short_of_copies, state.lacks_part) = (false, has_part));
            }
            Report::NothingToCopy(_) => {}
            Report::RestoredTiles(save, tiles) => run.tiles_restored(node, save, tiles),
            Report::Tiles(tiles) => run.nodes.edit(node, |state| state.tiles = tiles),
            // A node reports each version that is gone, and one roll-back answers them all.
            Report::Gone { .. } if self.recovery.will_roll_back() => {}
            Report::Gone { owner, tile } => self.failures.version_gone(run, node, owner, tile),
            Report::Names(names) => {
                self.names.learn(&names);
                self.partition.named(names);
            }
            Report::Computed => {
                run.nodes.edit(node, |state| state.computed = true);
                if run.all_computed() {
                    self.values.now.judge().unwrap_or_else(|error| run.blame_program(error));
                    self.collection.all_computed(run.now());
                }
            }
            Report::Delivered => run.nodes.edit(node, |state| state.delivered = true),
            Report::Panicked { task, error } => {
                run.log(format!("{}: {error}", run.describe(node)));
                self.failures.kernel_failed(run, node, task, &error);
            }
            Report::Broken(error) => {
                self.search.node_broken(run, node);
                self.failures.broken(run, node, &error);
            }
            Report::Spoilt(error) => {
                run.withdraw_lines();
                run.fail(error);
            }
            Report::NotDeterministic(error) => Failures::not_deterministic(run, error),
            Report::Failed { error, bad_input: true } => run.blame_program_for(Cause::BadInput, error),
            Report::Failed { error, .. } => missing::fail_for_node(run, error),
        }
        self.pass_on_changes();
    }

    fn status(&mut self, node: NodeId, mut status: Status) {
        let run = &mut self.run;
        if status.probe > run.record.probe {
            run.note(Change::RecordIsStale);
            self.pass_on_changes();
            self.run.record.probe = status.probe;
            return;
        }
        if status.shifts as usize > run.layout().shifts().len() {
            return run.note(Change::RecordIsStale);
        }
        status.unreachable.retain(|&other| run.has_node(other));
        status.lossy.retain(|&other| run.has_node(other));
        status.idle &= run.is_in_layout(node);
        status.waits_for.retain(|&(owner, _)| run.has_node(owner));
        // A node counts its restored tasks only as its walk passes them.
        status.counters.tasks_done = status.counters.tasks_done.max(run.assignment(node).tasks);
        self.deadlock.compare(&run.nodes[node].status, &status);
        if self.failures.progress(node, status.counters.tasks_done) {
            self.partition.progressed();
            self.lacking_inputs.progressed();
        }
        self.partition.note(node, !status.unreachable.is_empty(), run.now());
        self.lossy.note(node, !status.lossy.is_empty());
        self.balance.note(node, &status, run.now());
        self.slowness.note(run, node, &status);
        self.saves.advanced(node, status.prefix);
        self.slow_disks.note(run, node, &status.disk);
        run.set_status(node, status);
    }
}
