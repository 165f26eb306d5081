//! Telling people what a waiting run lacks, and who holds it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytesize::ByteSize;
use ledgerline_api::RunId;
use ledgerline_api::options::Priority;
use ledgerline_api::sizing::Shape;

use crate::demand::cores;
use crate::{Demand, Leeway, Room, Running};

/// How many owners are named, and how many runs of each.
const NAMED: usize = 3;

/// For which waiting runs a decision has set cores aside.
#[derive(Clone, Debug, Default)]
pub struct Intent {
    /// Those that get the room of runs that are stopping.
    pub(crate) held_for: BTreeMap<RunId, Priority>,
    /// The one of each priority that gets the room of runs that end.
    pub(crate) kept_for: BTreeMap<Priority, RunId>,
    /// The oldest of each priority that has neither started nor had room held.
    pub(crate) unserved: BTreeMap<Priority, RunId>,
}

impl Intent {
    /// The waiting run that `demand` must not pass, since it could not be made to give the room back.
    pub(crate) fn holds_back(&self, demand: &Demand) -> Option<RunId> {
        let (&priority, &run) = self.unserved.last_key_value()?;
        (demand.never_saves && priority > demand.priority && run != demand.run).then_some(run)
    }

    /// Whether a run of a higher priority than this waits for the runs that are stopping.
    pub fn is_pressing(&self, priority: Priority) -> bool {
        self.held_for.values().any(|&other| other > priority)
    }
}

/// Explains any number of waiting runs.
pub struct Waits {
    intent: Intent,
    free: Room,
    free_cores: u64,
    holders: String,
    stopping: Vec<RunId>,
    never_save: Vec<(RunId, Priority)>,
}

impl Waits {
    /// Sums up who holds what.
    pub fn new(capacity: &Room, running: &[Running], intent: Intent) -> Self {
        let (mut free, mut owners) = (capacity.clone(), BTreeMap::<&str, (u64, Vec<RunId>)>::new());
        let mut running = Vec::from_iter(running);
        running.sort_by_key(|run| (Reverse(run.demand.cores()), run.demand.run));
        for Running { demand, allotment, .. } in &running {
            demand.occupy(allotment, &mut free);
            let (cores, runs) = owners.entry(&demand.owner).or_default();
            *cores += demand.cores();
            runs.push(demand.run);
        }
        let mut owners = Vec::from_iter(owners);
        owners.sort_by_key(|&(_, (cores, _))| Reverse(cores));
        let (named, others) = owners.split_at(owners.len().min(NAMED));
        let holds =
            |(owner, (cores, ids)): &(&str, (u64, Vec<RunId>))| format!("{owner} holds {cores} ({})", runs(ids));
        let rest = others.iter().map(|(_, (cores, _))| cores).sum::<u64>();
        let rest = (rest > 0).then(|| format!("and others {rest}"));
        let that = |leeway| running.iter().filter(move |run| run.leeway == leeway).map(|run| &run.demand);
        Self {
            intent,
            free_cores: cores(&free),
            free,
            holders: Vec::from_iter(named.iter().map(holds).chain(rest)).join(", "),
            stopping: that(Leeway::Stopping).map(|demand| demand.run).collect(),
            never_save: that(Leeway::None).map(|demand| (demand.run, demand.priority)).collect(),
        }
    }

    /// Why a run has not started, which the empty cluster could hold.
    pub fn explain(&self, demand: &Demand) -> String {
        if self.intent.held_for.contains_key(&demand.run) && !self.stopping.is_empty() {
            return format!("it gets the cores of {} after a save", runs(&self.stopping));
        }
        let kept = self.intent.kept_for.range(demand.priority..).next_back().map(|(_, &run)| match run == demand.run {
            true => "cores are being kept free for it".into(),
            false => format!("cores are being kept free for run {run}"),
        });
        let lower = Vec::from_iter(self.never_save.iter().filter(|it| it.1 < demand.priority).map(|it| it.0));
        let stuck = (!lower.is_empty()).then(|| format!("{} can't save, and so can't give way", runs(&lower)));
        let behind = |run| format!("it can't save, and so doesn't start while run {run} waits");
        let lack = self.intent.holds_back(demand).map(behind).or_else(|| self.lack(demand));
        let lack = lack.or_else(|| kept.is_none().then(|| "it is about to start".into()));
        let holders = (!self.holders.is_empty()).then(|| self.holders.clone());
        Vec::from_iter([lack, kept, holders, stuck].into_iter().flatten()).join("; ")
    }

    fn lack(&self, demand: &Demand) -> Option<String> {
        let (free, size) = (self.free_cores, demand.node_size);
        let are_free = if free == 1 { "1 is free".into() } else { format!("{free} are free") };
        if !demand.can_restart(&self.free) {
            return Some("it needs memory on the machines that hold its saves".into());
        } else if let Some(open) = demand.open {
            let least = demand.shaped(Shape { nodes: 1, workers: open.workers.unwrap_or(1) });
            let with_cores = self.free.values().filter(|it| it.cores >= least.node_size.cores);
            return Some(match with_cores.map(|&it| least.slots(it)).max() {
                Some(0) => format!(
                    "it needs {} of memory for a node, and no machine with free cores has that",
                    ByteSize(least.node_size.memory)
                ),
                _ => format!("it needs its share of the cores, and {are_free}"),
            });
        } else if let cards = self.free.values().map(|it| it.gpus).sum::<u32>()
            && cards < demand.share(demand.nodes).gpus
        {
            let are_free = if cards == 1 { "1 is free".into() } else { format!("{cards} are free") };
            return Some(format!("it needs {}, and {are_free}", count(demand.nodes.into(), "GPU")));
        } else if demand.cores() > free {
            return Some(format!("it needs {}, and {are_free}", count(demand.cores(), "core")));
        } else if demand.fits(&self.free) {
            return None;
        }
        let slots: u64 = self.free.values().map(|&size| u64::from(demand.slots(size))).sum();
        let (nodes, each) = (count(demand.nodes.into(), "node"), count(size.cores.into(), "core"));
        Some(if slots < demand.nodes.into() {
            format!("it needs room for {nodes} of {each} and {}, and there is room for {slots}", ByteSize(size.memory))
        } else {
            format!("it needs cores on {} machines, and fewer have any free", demand.span(&self.free))
        })
    }
}

fn count(number: u64, what: &str) -> String {
    format!("{number} {what}{}", if number == 1 { "" } else { "s" })
}

fn runs(ids: &[RunId]) -> String {
    let named = Vec::from_iter(ids.iter().take(NAMED).map(RunId::to_string)).join(", ");
    match ids.len() {
        1 => format!("run {named}"),
        count if count <= NAMED => format!("runs {named}"),
        count => format!("runs {named} and {} more", count - NAMED),
    }
}
