//! Who may take how much of the disks. It decides which runs wait, are refused or are stopped, and never deletes anything.
//!
//! Nobody knows beforehand how much a user will need. So a user's limit follows what is free: the more one holds, the more
//! one must leave. Whoever holds little then always finds room. journal/sharing-the-disks.md has the alternatives.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use bytesize::ByteSize;
use ledgerline_api::RunId;
use ledgerline_api::limits::Limits;

/// A run starts only if it leaves free what its owner holds, divided by this.
const LEAVES_TO_START: u64 = 4;
/// The same while no other user has been seen.
const LEAVES_ALONE: u64 = 16;
/// A run grows only while that much is free. The gap to [`LEAVES_TO_START`] lets a run of unknown size finish.
const LEAVES_TO_GROW: u64 = 8;
/// A user who holds less than this part of the disks has not filled them, and no run of theirs is stopped.
const BLAMELESS: u64 = 64;
/// Saves differ in size, so growth by this part of a run is none. It is a quarter of what is left.
const SLACK: u64 = 4 * LEAVES_TO_GROW;
/// Growth and inputs of up to this size are not worth refusing.
const SLIGHT: u64 = 1 << 20;
/// How many holders are named.
const NAMED: usize = 3;

/// The disks at one moment.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// What each machine that takes work has free, or keeps only as a cache.
    pub free: Vec<u64>,
    /// The size of all their disks.
    pub total: u64,
    /// What each user's results, inputs and saves take, with all copies. Every user of the cluster is here.
    pub held: BTreeMap<String, u64>,
    /// The admin's quotas.
    pub limits: Limits,
}

/// A run, as the disks see it.
#[derive(Clone, Copy, Debug)]
pub struct Tenant<'a> {
    /// Its number.
    pub run: RunId,
    /// Who submitted it.
    pub owner: &'a str,
    /// What two of its saves are expected to take with their copies, or 0 if that is not known.
    pub needs: u64,
    /// What its folders take now.
    pub holds: u64,
}

/// What is remembered between surveys. A new leader starts afresh, and takes what each run then holds for granted.
#[derive(Default)]
pub struct Disks {
    survey: Survey,
    /// The most that each started run has held while its owner was within the limit. It may take that much again.
    granted: HashMap<RunId, u64>,
}

impl Survey {
    /// What is free for files that have copies on two machines.
    fn usable(&self) -> u64 {
        let all = self.free.iter().copied().fold(0, u64::saturating_add);
        match self.free.iter().max() {
            Some(most) if self.free.len() > 1 => all.min((all - most).saturating_mul(2)),
            _ => all,
        }
    }

    fn held_by(&self, user: &str) -> u64 {
        self.held.get(user).copied().unwrap_or(0)
    }

    fn is_shared(&self, user: &str) -> bool {
        self.held.keys().any(|other| other != user)
    }

    fn held_by_all(&self) -> u64 {
        self.held.values().copied().fold(0, u64::saturating_add)
    }

    /// An estimate may be far too high, as for a coast that is mostly dry. If no removal could make room for it, its run
    /// would wait for ever. So that run counts as one of unknown size.
    fn believed(&self, needs: u64) -> u64 {
        let most = self.usable().saturating_add(self.held_by_all());
        if needs.saturating_add(needs / LEAVES_TO_START) <= most { needs } else { 0 }
    }

    /// Whether a user has taken the room that is meant for others.
    fn is_crowding(&self, user: &str) -> bool {
        let held = self.held_by(user).min(self.total);
        self.is_shared(user) && held > self.total / BLAMELESS && self.usable() < held / LEAVES_TO_GROW
    }

    /// Who holds the room, and how to get it back.
    fn holders(&self) -> String {
        let free = self.free.iter().copied().fold(0, u64::saturating_add);
        let strangers = self.total.saturating_sub(free).saturating_sub(self.held_by_all());
        let mut holders = Vec::from_iter(self.held.iter().filter(|&(_, &held)| held > SLIGHT));
        holders.sort_by_key(|&(_, held)| Reverse(held));
        let named = holders.iter().take(NAMED).map(|&(user, &held)| format!("{user} holds {}", ByteSize(held)));
        let strangers =
            (strangers > self.held_by_all()).then(|| format!("files of no run take {}", ByteSize(strangers)));
        let remedy = (!holders.is_empty()).then(|| "`ledgerline rm` frees what a run holds".into());
        Vec::from_iter(named.chain(strangers).chain(remedy)).join("; ")
    }
}

impl Disks {
    /// The latest survey.
    pub fn survey(&self) -> &Survey {
        &self.survey
    }

    /// Takes in a survey, with the runs that have `started` and not ended. It returns those that must stop, and why.
    /// They keep their saves.
    pub fn review(&mut self, survey: Survey, started: &[Tenant]) -> Vec<(RunId, String)> {
        let (before, mut growing) = (std::mem::take(&mut self.granted), Vec::<&Tenant>::new());
        let mut crowding = HashMap::new();
        for tenant @ &Tenant { run, owner, holds, .. } in started {
            let is_crowding = *crowding.entry(owner).or_insert_with(|| survey.is_crowding(owner));
            let had = before.get(&run).copied().unwrap_or(holds);
            self.granted.insert(run, if is_crowding { had } else { had.max(holds) });
            growing.extend((is_crowding && holds > had.saturating_add(had / SLACK + SLIGHT)).then_some(tenant));
        }
        // One user's burst can put everybody over the limit for a moment.
        let largest = growing.iter().map(|it| it.owner).max_by_key(|owner| survey.held_by(owner));
        let stop = |&Tenant { run, holds, .. }: &Tenant| {
            let why = format!(
                "the disks are nearly full, and the last {} are for other users. The run had grown to {}. It keeps its \
                 saves, so resume it when there is room: {}",
                ByteSize(survey.usable()),
                ByteSize(holds),
                survey.holders()
            );
            (run, why)
        };
        let stops = growing.into_iter().filter(|it| Some(it.owner) == largest).map(stop).collect();
        self.survey = survey;
        stops
    }

    /// The room that is left once the `started` runs have all that they may yet take.
    pub fn budget(&self, started: &[Tenant]) -> Budget {
        let (survey, usable) = (self.survey.clone(), self.survey.usable());
        let mut budget = Budget { survey, usable, promised: BTreeMap::new() };
        for &tenant in started {
            let granted = self.granted.get(&tenant.run).copied().unwrap_or(0);
            budget.promise(tenant, self.survey.believed(tenant.needs).max(granted));
        }
        budget
    }
}

/// Answers for any number of waiting runs and submissions.
pub struct Budget {
    survey: Survey,
    usable: u64,
    /// What the started runs of each user may yet take.
    promised: BTreeMap<String, u64>,
}

impl Budget {
    /// Takes off `bytes` that the survey may have missed.
    pub fn charge(&mut self, bytes: u64) {
        self.usable = self.usable.saturating_sub(bytes);
    }

    /// Sets aside what a run that starts is expected to take.
    pub fn admit(&mut self, tenant: Tenant) {
        self.promise(tenant, self.survey.believed(tenant.needs));
    }

    fn promise(&mut self, Tenant { owner, holds, .. }: Tenant, needs: u64) {
        let promised = self.promised.entry(owner.into()).or_default();
        *promised = promised.saturating_add(needs.saturating_sub(holds));
    }

    /// Why a run must wait, if it must.
    pub fn objection(&self, Tenant { owner, needs, holds, .. }: Tenant) -> Option<String> {
        // An estimate may be high. With no other run to harm, room for one save is worth a try.
        let more = |needs: u64| if self.promised.is_empty() { needs / 2 } else { needs }.saturating_sub(holds);
        let promised = self.promised.get(owner).copied().unwrap_or(0);
        let all_promised = self.promised.values().copied().fold(0, u64::saturating_add);
        let lack = || self.lack(owner, promised, all_promised, more(self.survey.believed(needs)));
        self.over_quota(owner, promised, more(needs)).or_else(lack)
    }

    /// Why a submission is refused, if it is. Its `inputs` take so many bytes that the disks don't have yet.
    pub fn refusal(&self, Tenant { owner, needs, .. }: Tenant, inputs: u64) -> Option<String> {
        let (least, Survey { total, limits, .. }) = (needs / 2, &self.survey);
        match limits.quota_of(owner) {
            Some(quota) if least > quota => Some(format!(
                "one save of this run takes about {} with its copies, and the quota of {owner} is {}",
                ByteSize(least),
                ByteSize(quota)
            )),
            _ if let Some(why) = self.over_quota(owner, 0, inputs) => Some(why),
            // A few small inputs harm nobody, and their run waits for the room.
            _ if inputs > SLIGHT && *total > 0 && self.survey.is_shared(owner) => self.lack(owner, 0, 0, inputs),
            _ => None,
        }
    }

    fn over_quota(&self, owner: &str, promised: u64, more: u64) -> Option<String> {
        let (held, quota) = (self.survey.held_by(owner).saturating_add(promised), self.survey.limits.quota_of(owner)?);
        (held.saturating_add(more) > quota).then(|| {
            let needs = if held > quota { String::new() } else { format!(", and this run needs {}", ByteSize(more)) };
            let (held, quota) = (ByteSize(held), ByteSize(quota));
            format!("{owner} holds {held} of a quota of {quota}{needs}; `ledgerline rm` frees what a run holds")
        })
    }

    fn lack(&self, owner: &str, promised: u64, all_promised: u64, more: u64) -> Option<String> {
        let survey = &self.survey;
        let held = survey.held_by(owner).saturating_add(promised).saturating_add(more).min(survey.total);
        let kept = held / if survey.is_shared(owner) { LEAVES_TO_START } else { LEAVES_ALONE };
        // Whatever the others' runs are expected to take, they are stopped before they have it all.
        let others = (all_promised - promised).min(self.usable - self.usable / (LEAVES_TO_GROW + 1));
        let free = (self.usable - others).saturating_sub(promised);
        (!survey.free.is_empty() && more.saturating_add(kept) > free).then(|| {
            let needs = (more > 0).then(|| format!("it needs about {}", ByteSize(more)));
            let kept = (more <= free).then(|| format!("{owner} must leave {} to others", ByteSize(kept)));
            let promised = (all_promised > 0).then(|| format!("runs under way may take {}", ByteSize(all_promised)));
            let figures = Vec::from_iter([needs, promised, kept].into_iter().flatten()).join(", ");
            format!("the disks are too full: {} are free, {figures}; {}", ByteSize(self.usable), survey.holders())
        })
    }
}
