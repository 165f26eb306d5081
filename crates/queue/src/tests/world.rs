//! A pretend cluster whose runs speed up in step with their cores unless they wait for messages, and take a while to stop and to start.

use ledgerline_api::options::Size;
use ledgerline_api::sizing::JobSize;

use super::machines;
use crate::*;

pub const TICK: f64 = 0.25;
/// How long a run takes to save and stop, and to get going once it has started.
pub const SAVE: f64 = 0.5;
const START: f64 = 0.75;
const COST: Duration = Duration::from_secs(3);
const ROUND_TRIP: Duration = Duration::from_millis(3);

#[derive(Clone)]
pub struct Job {
    pub demand: Demand,
    pub arrives: f64,
    /// The core-seconds that are left.
    pub work: f64,
    /// How long it waits for each core-second of its work, while it is on several machines.
    pub waits: f64,
    /// Its time in kernels.
    busy: f64,
    gauge: Gauge,
    /// When it has started, and with how many cores.
    pub starts: Vec<(f64, u64)>,
    pub stops: Vec<(f64, Why)>,
    pub ended: Option<f64>,
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { demand: Demand { run, owner, priority, nodes, open, .. }, arrives, starts, stops, ended, .. } = self;
        let size = open.map_or(format!("{nodes} nodes"), |open| format!("up to {} cores", open.job.cores));
        writeln!(f, "{run} of {owner}, {priority:?}, {size}: from {arrives} to {ended:?}, {starts:?}, {stops:?}")
    }
}

impl Job {
    /// One of this many nodes of one core, which takes this long.
    pub fn fixed(owner: &str, nodes: u32, seconds: f64) -> Self {
        let node_size = Size::new(1, 1);
        let demand = Demand { owner: owner.into(), nodes, node_size, spread: 2, ..Demand::default() };
        let (waits, busy, gauge, starts, stops, ended) = Default::default();
        Self { demand, arrives: 0.0, work: seconds * f64::from(nodes), waits, busy, gauge, starts, stops, ended }
    }

    /// One that can use up to this many cores.
    pub fn elastic(owner: &str, cores: u32, work: f64) -> Self {
        let job = JobSize { cores, core_seconds: work as u64, ..JobSize::UNKNOWN };
        let mut this = Self { work, ..Self::fixed(owner, 2, 0.0) };
        this.demand.open =
            Some(Open { job, workers: None, memory: None, memory_per_core: 1, is_elastic: true, scaling: None });
        this
    }

    /// The same, but content with one node.
    pub fn flood(owner: &str, cores: u32, work: f64) -> Self {
        let mut this = Self::elastic(owner, cores, work);
        this.demand.open.iter_mut().for_each(|open| open.job.divisible = true);
        this
    }

    /// A flood of so many rounds, each with this much work and with these waits. Its estimate has `guess` times the work.
    pub fn in_rounds(rounds: u64, [work_ms, waits_ms]: [f64; 2], guess: f64) -> Self {
        let work = rounds as f64 * work_ms / 1e3;
        let mut this = Self { work, waits: waits_ms / work_ms, ..Self::flood("ana", 1000, guess * work) };
        this.demand.open.iter_mut().for_each(|open| open.job.rounds = rounds);
        this
    }

    /// A user's program, which the cluster sizes once.
    pub fn program(owner: &str, work: f64) -> Self {
        let mut this = Self::elastic(owner, 0, work);
        this.demand.open = this.demand.open.map(|open| Open { job: JobSize::UNKNOWN, is_elastic: false, ..open });
        this
    }

    pub fn at(self, arrives: f64) -> Self {
        Self { arrives, ..self }
    }

    pub fn with(mut self, priority: Priority) -> Self {
        self.demand.priority = priority;
        self
    }

    pub fn sizes(&self) -> Vec<u64> {
        self.starts.iter().map(|&(_, cores)| cores).collect()
    }

    pub fn wait(&self) -> f64 {
        self.starts.first().map_or(f64::INFINITY, |(at, _)| at - self.arrives)
    }
}

pub struct World {
    pub queue: Queue,
    pub situation: Situation,
    /// A run's number is its place here.
    pub jobs: Vec<Job>,
    pub intent: Intent,
    pub now: f64,
    starts: u64,
}

impl World {
    pub fn new(count: u64, cores: u32, mut jobs: Vec<Job>) -> Self {
        (0..).zip(&mut jobs).for_each(|(run, job)| job.demand.run = run);
        let situation = Situation { capacity: machines(count, cores), ..Situation::default() };
        Self { queue: Queue::default(), situation, jobs, intent: Intent::default(), now: 0.0, starts: 0 }
    }

    pub fn until(&mut self, time: f64) -> &mut Self {
        while self.now < time && !self.is_done() {
            self.tick();
        }
        self
    }

    /// The runs that have come and not ended, for a failed test to show.
    pub fn show(&self) -> String {
        let live = Vec::from_iter(self.jobs.iter().filter(|job| job.arrives < self.now && job.ended.is_none()));
        format!("at {} on {} cores:\n{live:?}", self.now, demand::cores(&self.situation.capacity))
    }

    pub fn is_done(&self) -> bool {
        self.jobs.iter().all(|job| job.ended.is_some())
    }

    /// A new leader knows of no decision, and its runs go on.
    pub fn elect(&mut self) {
        self.queue = Queue::default();
        let stopping = self.situation.running.iter_mut().filter(|run| run.leeway == Leeway::Stopping);
        stopping.for_each(|run| run.leeway = Leeway::Stops);
    }

    pub fn explain(&self, run: usize) -> String {
        let Situation { capacity, running, .. } = &self.situation;
        Waits::new(capacity, running, self.intent.clone()).explain(&self.jobs[run].demand)
    }

    /// It checks that no machine is overfull, and that no run is stopped but by the rules.
    pub fn tick(&mut self) {
        self.advance();
        let now = self.now;
        let arrivals = self.jobs.iter().filter(|job| (now..now + TICK).contains(&job.arrives));
        self.situation.waiting.extend(arrivals.map(|job| job.demand.clone()));
        self.situation.waiting.sort_by_key(|demand| demand.run);
        self.situation.now = Duration::from_secs_f64(now);
        let Situation { capacity, running, waiting, .. } = &mut self.situation;
        let machine = capacity.values().map(|size| size.cores).max().unwrap_or(1);
        for Demand { run, open, .. } in running.iter_mut().map(|run| &mut run.demand).chain(waiting) {
            open.iter_mut()
                .for_each(|it| it.scaling = self.jobs[*run as usize].gauge.scaling(it.job, ROUND_TRIP, machine));
        }
        let Decision { starts, stops, intent } = self.queue.decide(self.situation.clone());
        for (id, why) in stops {
            let run = self.situation.running.iter_mut().find(|run| run.demand.run == id).unwrap();
            match (why, std::mem::replace(&mut run.leeway, Leeway::Stopping)) {
                (Why::Priority(_), Leeway::Stops | Leeway::Resizes(_)) => {}
                (Why::Share(_) | Why::Growth | Why::Waste, Leeway::Resizes(_)) => {
                    assert!(run.demand.elastic().is_some())
                }
                other => panic!("run {id} was stopped: {other:?}"),
            }
            self.jobs[id as usize].stops.push((now, why));
        }
        for (mut demand, allotment) in starts {
            assert_eq!(allotment.values().sum::<u32>(), demand.nodes);
            let at = self.situation.waiting.iter().position(|other| other.run == demand.run).unwrap();
            (demand.priority, demand.open) = (self.situation.waiting.remove(at).priority, demand.elastic());
            self.jobs[demand.run as usize].starts.push((now, demand.cores()));
            self.starts += 1;
            self.situation.last_served.insert(demand.owner.clone(), self.starts);
            let leeway = if demand.never_saves { Leeway::None } else { Leeway::Stops };
            self.situation.running.push(Running { demand, allotment, pace: None, leeway });
        }
        for (id, size) in &self.situation.capacity {
            let taken = |run: &Running| run.demand.share(run.allotment.get(id).copied().unwrap_or(0));
            let taken = self.situation.running.iter().map(taken).fold(Size::default(), Size::plus);
            assert!(taken.cores <= size.cores && taken.memory <= size.memory, "machine {id} at {now}");
        }
        (self.intent, self.now) = (intent, now + TICK);
    }

    fn advance(&mut self) {
        let (now, Situation { running, waiting, .. }) = (self.now, &mut self.situation);
        running.retain_mut(|run| {
            let job = &mut self.jobs[run.demand.run as usize];
            if run.leeway == Leeway::Stopping {
                job.gauge.pause();
                let has_stopped = now >= job.stops.last().unwrap().0 + SAVE;
                waiting.extend(has_stopped.then(|| Demand { home: run.allotment.clone(), ..run.demand.clone() }));
                return !has_stopped;
            }
            let ran = now - job.starts.last().unwrap().0 - START;
            let cores = run.demand.cores().min(run.demand.open.map_or(u64::MAX, |open| open.job.cores.into())) as f64;
            if ran > 0.0 {
                let cores = if run.allotment.len() > 1 { cores / (1.0 + cores * job.waits) } else { cores };
                (job.work, job.busy) = (job.work - cores * TICK, job.busy + cores * TICK);
                let [at, busy] = [now, job.busy].map(Duration::from_secs_f64);
                let reading = Reading { at, busy, done: job.busy / (job.busy + job.work) };
                job.gauge.note(reading, run.demand.cores(), run.allotment.len());
                let [ran, left] = [ran, job.work.max(0.0) / cores].map(Duration::from_secs_f64);
                run.pace = Some(Pace { ran, left });
                run.leeway = if run.demand.never_saves { Leeway::None } else { Leeway::Resizes(COST) };
            }
            job.ended = (job.work <= 0.0).then_some(now);
            job.ended.is_none()
        });
    }
}
