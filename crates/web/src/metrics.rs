//! The whole cluster's state as Prometheus metrics. Runs that have ended are only counted, and nodes have no series of
//! their own, so that the number of series stays small.

use std::sync::atomic::AtomicU64;

use ledgerline_api::{ClusterView, MachineView, RunView};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const STATES: [&str; 9] =
    ["queued", "starting", "running", "recovering", "stalled", "complete", "failed", "cancelled", "lost"];

type Labels = Vec<(&'static str, String)>;
/// A name, its meaning, and its value if it has one. A name that ends in `_total` is a counter's.
type Metric<T> = (&'static str, &'static str, fn(&T) -> Option<f64>);

const OF_THE_CLUSTER: &[Metric<ClusterView>] = &[
    ("files_short_of_copies", "Programs, inputs, saves and results that are short of a copy", |cluster| {
        Some(cluster.short_of_copies as f64)
    }),
    ("registry_leaders_total", "Leaders that the registry has had", |cluster| Some(cluster.leaders as f64)),
    ("registry_commits_total", "Changes committed by this leader", |cluster| Some(cluster.load.commits as f64)),
    ("registry_messages_total", "Agents' messages to this leader", |cluster| Some(cluster.load.messages_in as f64)),
];

const OF_A_MACHINE: &[Metric<MachineView>] = &[
    ("machine_up", "Whether its agent is connected to the leader", |machine| {
        (!machine.awaited).then_some(machine.up.into())
    }),
    ("machine_voter", "Whether it has a vote in the registry", |machine| Some(machine.voter.into())),
    ("machine_leader", "Whether it leads the registry", |machine| Some(machine.leader.into())),
    ("machine_cores", "Cores that it offers", |machine| Some(machine.size.cores.into())),
    ("machine_used_cores", "Cores that runs have taken", |machine| Some(machine.used.cores.into())),
    ("machine_memory_bytes", "Memory that it offers", |machine| Some(machine.size.memory as f64)),
    ("machine_disk_free_bytes", "Free room on its disk", |machine| machine.disk_free.map(|free| free as f64)),
    ("machine_used_memory_bytes", "Memory that runs have taken", |machine| Some(machine.used.memory as f64)),
];

const OF_A_RUN: &[Metric<RunView>] = &[
    ("run_nodes", "Its nodes", |run| Some(run.nodes.into())),
    ("run_progress_ratio", "How far it has got", |run| run.view.fraction()),
    ("run_remaining_seconds", "Time left at its average pace", |run| run.view.seconds_left()),
    ("run_tasks_done", "Tasks finished, which falls when work is lost", |run| Some(run.view.tasks_done as f64)),
    ("run_tasks_saved", "Tasks in the newest committed save", |run| Some(run.view.tasks_saved as f64)),
    ("run_saves_total", "Saves committed", |run| Some(run.view.saves as f64)),
    ("run_last_save_duration_seconds", "How long the last save took", |run| run.view.save_seconds),
    ("run_nodes_short_of_copies", "Nodes whose save is yet to be copied again", |run| {
        Some(run.view.short_of_copies.into())
    }),
    ("run_recoveries_total", "Times that lost work was restarted", |run| Some(run.view.recoveries as f64)),
    ("run_roll_backs_total", "Recoveries that restarted every node", |run| Some(run.view.roll_backs as f64)),
    ("run_transfer_bytes_total", "Tile data sent as inputs", |run| Some(run.view.counters.transfer_bytes as f64)),
    ("run_backup_bytes_total", "Tile data sent only for saves", |run| Some(run.view.counters.backup_bytes as f64)),
    ("run_busy_seconds_total", "Time in kernels", |run| Some(run.view.counters.busy_micros as f64 / 1e6)),
    ("run_straggler_node", "The node that most others wait for", |run| run.view.straggler.map(f64::from)),
];

/// The answer to a scrape.
pub fn text(cluster: &ClusterView, runs: &[RunView]) -> String {
    let mut registry = Registry::with_prefix("ledgerline");
    add(&mut registry, OF_THE_CLUSTER, &[(Labels::new(), cluster)]);

    let machines = cluster.machines.iter().map(|machine| (vec![("machine", machine.name.clone())], machine));
    add(&mut registry, OF_A_MACHINE, &Vec::from_iter(machines));

    let with_cause = |machine: &MachineView| {
        let cause = serde_json::to_value(machine.sick?).ok()?.as_str()?.to_owned();
        Some((vec![("machine", machine.name.clone()), ("cause", cause)], &()))
    };
    let sick = Vec::from_iter(cluster.machines.iter().filter_map(with_cause));
    add(&mut registry, &[("machine_sick", "It has been found sick, and gets work last", |()| Some(1.0))], &sick);

    let counts = STATES.map(|state| runs.iter().filter(|run| run.state() == state).count());
    let states = STATES.iter().zip(&counts).map(|(&state, count)| (vec![("state", state.into())], count));
    add(&mut registry, &[("runs", "Runs in each state", |&count| Some(count as f64))], &Vec::from_iter(states));

    let under_way = runs.iter().filter(|run| run.is_under_way());
    let labels =
        |run: &RunView| vec![("run", run.id.to_string()), ("owner", run.owner.clone()), ("name", run.name.clone())];
    add(&mut registry, OF_A_RUN, &Vec::from_iter(under_way.map(|run| (labels(run), run))));

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

fn add<T>(registry: &mut Registry, metrics: &[Metric<T>], subjects: &[(Labels, &T)]) {
    for &(name, help, read) in metrics {
        let values = subjects.iter().filter_map(|(labels, subject)| Some((labels, read(subject)?)));
        if let Some(name) = name.strip_suffix("_total") {
            let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
            values.for_each(|(labels, value)| _ = family.get_or_create(labels).inc_by(value));
            registry.register(name, help, family);
        } else {
            let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
            values.for_each(|(labels, value)| _ = family.get_or_create(labels).set(value));
            registry.register(name, help, family);
        }
    }
}
