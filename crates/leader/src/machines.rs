//! Which machines are up, which are lost, and when one may leave.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::{ClusterView, Load, MachineView, Standing};
use ledgerline_coordinator::MachineId;
use ledgerline_raft::{Member as Voter, Status};
use ledgerline_registry::session::HEARTBEAT;
use ledgerline_registry::{Edit, Registry};
use ledgerline_wire::starvation::{self, stretch};
use tokio::time::sleep;

use super::runner::Input;
use super::sessions::Session;
use super::{Leader, Live, Policy, TICK};
use crate::log;

/// The time-out doubles at most this often.
const DOUBLINGS: u32 = 3;
/// After this long without a false alarm, a machine's time-out is halved again.
const FORGIVENESS: Duration = Duration::from_secs(300);
/// If all other machines are silent for at least this long, the leader takes itself to be the one that is cut off.
const DESERTED_AFTER: Duration = Duration::from_secs(3);
/// A machine that was heard within this time is on time. One that is busy sends a frame only every second heartbeat.
const ON_TIME: Duration = Duration::from_millis(1250);
/// How long a machine must have been on time in a new session, and after it was late, to count as punctual.
const PUNCTUAL_AT_FIRST: Duration = Duration::from_secs(5);
const PUNCTUAL_AGAIN: Duration = Duration::from_secs(300);

/// What the leader has heard from one machine. Its times are counts of the leader's own ticks, so neither a clock
/// that jumps nor a pause of the leader makes anyone look silent.
#[derive(Default)]
pub struct Member {
    session: Option<Arc<Session>>,
    /// The start of its agent that was last in session.
    boot: Option<u64>,
    quiet: Duration,
    /// For how long it has been lost.
    lost: Option<Duration>,
    /// Whether it was lost already when the admin told it to leave, which says that it is gone for good.
    is_given_up: bool,
    false_alarms: u32,
    calm: Duration,
    /// For how much longer it must be on time to count as punctual.
    probation: Duration,
    /// Whether the runs have been told that it is late.
    is_late: bool,
    /// The [stretch] that its agent last reported, if any.
    pub stretch: u32,
}

impl Member {
    fn limit(&self, silence: Duration) -> Duration {
        silence * (1 << self.false_alarms)
    }

    pub fn connect(&mut self, session: Arc<Session>) {
        let same_agent = self.boot.replace(session.profile.boot) == Some(session.profile.boot);
        if self.lost.take().is_some() && same_agent {
            (self.false_alarms, self.calm) = ((self.false_alarms + 1).min(DOUBLINGS), Duration::ZERO);
        }
        log(format_args!("{} is up", session.profile.name));
        (self.quiet, self.probation) = (Duration::ZERO, self.probation.max(PUNCTUAL_AT_FIRST));
        self.hang_up();
        (self.session, self.is_given_up, self.stretch) = (Some(session), false, 0);
    }

    pub fn hang_up(&mut self) {
        self.session.take().inspect(|session| session.ended.cancel());
    }

    pub fn is_lost(&self) -> bool {
        self.lost.is_some()
    }

    /// For how long it has been lost.
    pub fn lost_for(&self) -> Option<Duration> {
        self.lost
    }

    /// Whether it has ever been in session with this leader.
    pub fn has_been_heard(&self) -> bool {
        self.boot.is_some()
    }

    fn heard(&mut self) {
        let gap = std::mem::take(&mut self.quiet);
        self.probation = if gap > ON_TIME { PUNCTUAL_AGAIN } else { self.probation.saturating_sub(gap) };
    }

    /// How long it may be silent now. If its frames have come like clockwork, and most others' still do, then neither
    /// its load nor the leader's own link explains a silence.
    fn patience(&self, policy: &Policy, most_are_on_time: bool) -> Duration {
        let is_punctual = self.probation.is_zero() && self.false_alarms == 0;
        if is_punctual && most_are_on_time { policy.least_silence } else { policy.silence }
    }

    /// Says whether it has just missed a heartbeat and used up half of its time. Its runs may then begin to redo its work elsewhere.
    fn turns_late(&mut self, silence: Duration) -> bool {
        self.quiet >= (self.limit(silence) / 2).max(HEARTBEAT * 2)
            && !self.is_lost()
            && !std::mem::replace(&mut self.is_late, true)
    }

    /// Counts one tick, and says whether the machine is lost from now on.
    fn tick(&mut self, silence: Duration) -> bool {
        if let Some(lost) = &mut self.lost {
            *lost += TICK;
            return false;
        }
        self.calm += TICK;
        if self.calm >= FORGIVENESS {
            (self.false_alarms, self.calm) = (self.false_alarms.saturating_sub(1), Duration::ZERO);
        }
        self.quiet += TICK;
        if self.quiet > self.limit(silence) {
            self.hang_up();
            self.lost = Some(Duration::ZERO);
        }
        self.is_lost()
    }
}

impl Live {
    pub fn session(&self, machine: MachineId) -> Option<&Arc<Session>> {
        self.members.get(&machine)?.session.as_ref()
    }

    pub fn sessions(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.members.values().filter_map(|member| member.session.as_ref())
    }

    /// The machines that are up and take work.
    pub fn working<'a>(&'a self, registry: &'a Registry) -> impl Iterator<Item = &'a Arc<Session>> {
        self.sessions().filter(|session| registry.is_active(session.id) && !session.is_on_notice())
    }

    /// Whether this machine is one of them.
    pub fn works(&self, registry: &Registry, machine: MachineId) -> bool {
        registry.is_active(machine) && self.session(machine).is_some_and(|session| !session.is_on_notice())
    }

    /// Whether every machine is either up or known to be lost.
    pub fn is_settled(&self) -> bool {
        self.members.values().all(|member| member.session.is_some() || member.is_lost())
    }

    pub fn heard_from(&mut self, machine: MachineId) {
        let Some(member) = self.members.get_mut(&machine) else { return };
        member.heard();
        if std::mem::take(&mut member.is_late) {
            self.runs.values().for_each(|run| run.tell(Input::Heard(machine)));
        }
    }

    /// Whether most of the machines in session, other than the leader's own, have been heard lately.
    fn most_are_on_time(&self, leader: MachineId) -> bool {
        let others = self.members.iter().filter(|&(&id, member)| id != leader && member.session.is_some());
        others.clone().filter(|(_, member)| member.quiet <= ON_TIME).count() * 2 > others.count()
    }

    /// What depends on this machine, which takes no work. If nothing does, it may be destroyed.
    fn needed_for(&self, registry: &Registry, voters: &[Voter], machine: MachineId) -> Option<String> {
        if !self.is_settled() {
            Some("the copies of a machine that has yet to answer".into())
        } else if voters.iter().any(|voter| voter.id == machine) {
            Some("its vote in the registry".into())
        } else if let Some(run) = self.save_that_needs(registry, machine) {
            Some(format!("the save of run {run}, which is short of a copy"))
        } else if let Some((run, _)) = self.runs.iter().find(|(_, run)| run.uses(machine)) {
            Some(format!("the nodes of run {run}"))
        } else if self.is_needed_for_files(registry, machine) {
            Some("files that are short of a copy".into())
        } else if let Some(run) = self.run_to_mend_from(registry, machine) {
            Some(format!("a damaged file of run {run}, which may yet be mended. `rm {run}` gives it up"))
        } else if let Some(run) = self.lost_run_on(registry, machine) {
            Some(format!(
                "results of a run {run} that the registry has lost: `cluster salvage` them, then `rm --lost {run}`"
            ))
        } else {
            self.list_that_needs(registry, machine)
        }
    }
}

impl Leader {
    /// Where the machines that are lost were last reached.
    pub fn lost_machines(&self) -> Vec<std::net::SocketAddr> {
        self.with(|live, registry| {
            let lost = registry.members().filter(|(id, _)| live.members.get(id).is_some_and(Member::is_lost));
            lost.map(|(_, machine)| machine.profile.address).collect()
        })
    }

    pub(super) fn voters(&self) -> Vec<Voter> {
        self.group.status().borrow().voters.clone()
    }

    /// Takes note of a session's end. A live agent dials again at once, so it gets only a short while to do so.
    pub(super) fn hung_up(&self, session: &Arc<Session>) {
        let mut live = self.live.lock();
        let Some(member) = live.members.get_mut(&session.id) else { return };
        if member.session.take_if(|current| Arc::ptr_eq(current, session)).is_some() {
            let limit = member.limit(self.policy.silence);
            member.quiet = member.quiet.max(if session.is_released() { limit } else { limit * 2 / 3 });
        }
    }

    /// Whether all other machines have fallen quiet, and enough of them vote to elect another leader.
    fn is_deserted(&self) -> bool {
        // By default this comes before any is lost, so that a leader that is cut off moves no node.
        let limit = (self.policy.silence * 3 / 4).max(DESERTED_AFTER) * stretch();
        let is_quiet = |member: &Member| member.quiet + member.lost.unwrap_or_default() >= limit;
        self.voters().len() >= 3 && self.live.lock().members.iter().all(|(&id, it)| id == self.id || is_quiet(it))
    }

    /// Ends only if the voters answer this machine, but no agent reaches it.
    pub(super) async fn watch_machines(&self) {
        loop {
            sleep(TICK).await;
            if self.is_deserted() {
                return self.confirm().await;
            }
            self.with(|live, registry| {
                let (most_are_on_time, own_stretch) = (live.most_are_on_time(self.id), stretch());
                for (&id, member) in &mut live.members {
                    let silence = member.patience(&self.policy, most_are_on_time && member.session.is_some());
                    let silence = silence * member.stretch.clamp(own_stretch, starvation::MOST);
                    if member.tick(silence) {
                        let name = registry.machines.get(&id).map_or("a machine", |machine| &machine.profile.name);
                        log(format_args!("{name} is lost"));
                        live.runs.values().for_each(|run| run.tell(Input::Lost(id)));
                        live.files.touch();
                        self.requeue.notify_one();
                    } else if member.turns_late(silence) {
                        live.runs.values().for_each(|run| run.tell(Input::Late(id)));
                    }
                }
            });
        }
    }

    /// Lets leaving machines go, and forgets reclaimed ones.
    pub(super) async fn tend_leavers(&self) {
        loop {
            self.release_leavers().await;
            self.forget_reclaimed().await;
            sleep(TICK).await;
        }
    }

    async fn release_leavers(&self) {
        let voters = self.voters();
        let leavers: Vec<MachineId> = self.with(|live, registry| {
            let leaving = registry.members().filter(|(_, machine)| machine.standing == Standing::Leaving);
            let is_gone =
                |id| live.members.get(&id).is_none_or(|it| it.is_given_up) && voters.iter().all(|it| it.id != id);
            leaving
                .map(|(id, _)| id)
                .filter(|&id| is_gone(id) || live.needed_for(registry, &voters, id).is_none())
                .collect()
        });
        for id in leavers {
            self.commit(Edit::Stand(id, Standing::Left)).await;
            let live = &mut *self.live.lock();
            // The agent dials again, and is dismissed.
            live.members.remove(&id).iter_mut().for_each(Member::hang_up);
            live.files.listed_anew(id, Vec::new());
            live.runs.values().for_each(|run| run.tell(Input::Lost(id)));
        }
    }

    /// One that comes back after all joins as a new machine. One that the admin has drained stays, and so stays drained.
    async fn forget_reclaimed(&self) {
        let voters = self.voters();
        let gone: Vec<(MachineId, u64)> = self.with(|live, registry| {
            let is_gone = |id| live.members.get(&id).and_then(Member::lost_for) >= Some(self.policy.forget_after);
            let reclaimed =
                registry.members().filter(|&(id, it)| it.profile.no_vote && registry.is_active(id) && is_gone(id));
            let unneeded = reclaimed.filter(|&(id, _)| live.needed_for(registry, &voters, id).is_none());
            unneeded.map(|(id, machine)| (id, machine.profile.boot)).collect()
        });
        for (id, boot) in gone {
            let name = self.group.peek(|registry| registry.machines.get(&id).map(|it| it.profile.name.clone()));
            self.commit(Edit::Forget(id, boot)).await;
            self.with(|live, registry| {
                if registry.machines.contains_key(&id) {
                    return;
                }
                log(format_args!("{} is forgotten", name.unwrap_or_default()));
                // If its agent has come back meanwhile, it dials again, and enrols.
                live.members.remove(&id).iter_mut().for_each(Member::hang_up);
                live.files.forget(id);
                live.runs.values().for_each(|run| run.tell(Input::Lost(id)));
            });
        }
    }

    /// Drains a machine, or takes it back into use.
    pub(super) async fn stand(self: &Arc<Self>, id: MachineId, standing: Standing) {
        let was_active = self.group.peek(|registry| registry.is_active(id));
        let was_lost = self.live.lock().members.get(&id).is_some_and(Member::is_lost);
        self.commit(Edit::Stand(id, standing)).await;
        let live = &mut *self.live.lock();
        live.members
            .entry(id)
            .and_modify(|it| it.is_given_up = standing == Standing::Leaving && was_lost && it.is_lost());
        if standing != Standing::Active && id == self.id {
            // Its vote is about to move, and a change of leader in the middle of a node's move can cost a roll-back. So the
            // next leader moves the nodes, unless none comes.
            let leader = self.clone();
            self.spawn(async move {
                sleep(leader.policy.silence).await;
                leader.with(|live, registry| {
                    live.runs.values().filter(|_| !registry.is_active(id)).for_each(|it| it.tell(Input::Draining(id)));
                });
            });
        } else if standing != Standing::Active {
            live.runs.values().for_each(|run| run.tell(Input::Draining(id)));
        } else if !was_active {
            // Runs take a machine back when they get its inventory.
            live.members.get_mut(&id).map(Member::hang_up);
        }
        live.files.touch();
    }

    pub(super) fn cluster_view(&self) -> ClusterView {
        let Status { voters, electorates, absent, .. } = self.group.status().borrow().clone();
        self.with(|live, registry| {
            let view = |(id, machine): (MachineId, &ledgerline_registry::Enrolled)| {
                let on_notice = live.session(id).is_some_and(|session| session.is_on_notice());
                let is_idle = machine.standing != Standing::Active;
                let needed_for = is_idle.then(|| live.needed_for(registry, &voters, id)).flatten();
                MachineView {
                    name: machine.profile.name.clone(),
                    address: machine.profile.address,
                    release: machine.profile.release.as_deref().unwrap_or(ledgerline_results::FIRST_RELEASE).into(),
                    newest_protocol: machine.profile.protocols.map(|it| it.newest),
                    zone: machine.profile.zone.clone(),
                    no_vote: machine.profile.no_vote,
                    on_notice,
                    sick: live.sick.machines.get(&id).copied(),
                    standing: machine.standing,
                    up: live.session(id).is_some(),
                    awaited: live.members.get(&id).is_some_and(|it| !it.has_been_heard() && !it.is_lost()),
                    // A new voter counts only once the old ones can be outvoted. A machine that is back on an empty or
                    // old disk has no vote until it has caught up.
                    voter: electorates.first().is_some_and(|oldest| oldest.contains(&id))
                        && !(absent.contains(&id) && live.session(id).is_some()),
                    leader: id == self.id,
                    empty: is_idle && needed_for.is_none(),
                    needed_for,
                    size: machine.profile.size,
                    used: live.used_of(id),
                    disk_free: live.files.disk(id).map(|disk| disk.free),
                    silence_seconds: live
                        .members
                        .get(&id)
                        .map_or(0.0, |it| it.limit(self.policy.silence).as_secs_f64()),
                }
            };
            let mut machines: Vec<_> = registry.members().map(view).collect();
            machines.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
            let load = Load { seconds: self.began.elapsed().as_secs_f64(), ..live.load };
            let parts_short = |(&id, run)| u64::from(live.parts_short(registry, id, run));
            let saves_short: u64 = registry.runs.iter().map(parts_short).sum();
            let zones = live.zone_views(registry, &electorates);
            ClusterView {
                protocol: registry.protocol(),
                machines,
                any_zone_may_go: !zones.is_empty() && zones.iter().all(|zone| zone.needed_for.is_none()),
                zones,
                short_of_copies: live.short_of_copies(registry).len() as u64 + saves_short,
                revoked: registry.revoked.0.iter().cloned().collect(),
                high_priority: registry.high_priority.iter().cloned().collect(),
                held: live.holdings.by_user(),
                limits: registry.limits.clone(),
                leaders: self.fencing_token,
                load,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_punctual_machine_that_alone_falls_silent_is_given_up_early() {
        let (least_silence, silence, unused) = (TICK * 8, TICK * 16, Duration::ZERO);
        let policy = Policy {
            voters: 3,
            silence,
            least_silence,
            replace_voter: unused,
            keep_files: unused,
            forget_after: unused,
        };
        let after = |gaps: &[u32], most_are_on_time| {
            let mut member = Member { probation: PUNCTUAL_AT_FIRST, ..Member::default() };
            for &ticks in gaps {
                assert!((0..ticks).all(|_| !member.tick(silence)));
                member.heard();
            }
            member.patience(&policy, most_are_on_time)
        };
        assert_eq!(after(&[4; 10], true), least_silence);
        assert_eq!([after(&[4; 10], false), after(&[4; 2], true)], [silence; 2]);
        let late_and_then = |gaps| after(&[vec![6], vec![4; gaps]].concat(), true);
        assert_eq!([late_and_then(200), late_and_then(300)], [silence, least_silence]);
    }

    #[test]
    fn a_machine_turns_late_once_and_never_between_two_heartbeats() {
        let late_at = |silence| {
            let mut member = Member::default();
            Vec::from_iter((1..40).filter(|_| !member.tick(TICK * silence) && member.turns_late(TICK * silence)))
        };
        assert_eq!([4, 8, 16].map(late_at), [[4], [4], [8]]);
    }

    #[test]
    fn the_time_out_doubles_with_false_alarms_and_comes_back_down() {
        let ticks_to_loss = |false_alarms| {
            let mut member = Member { false_alarms, ..Member::default() };
            (1..).find(|_| member.tick(TICK * 16))
        };
        assert_eq!([0, 1, 2].map(ticks_to_loss), [17, 33, 65].map(Some));
        let mut member = Member { false_alarms: 2, calm: FORGIVENESS, ..Member::default() };
        member.tick(TICK * 16);
        assert_eq!(member.false_alarms, 1);
    }
}
