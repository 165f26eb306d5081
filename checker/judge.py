"""Holds a record against each promise. It sees what clients sent and got and when, and a few looks at the disks.

A command that got no answer may or may not have taken effect, then or later. One command is known to come before
another only if it ended before the other began.
"""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from .client import ENDED, REFUSED, TILES_MISSING
from .jobs import Build
from .lists import Json
from .oracle import result_in, right_results


class Run:
    """All that the record holds about one confirmed run."""

    def __init__(self, submit: Json, events: list[Json], build: Build) -> None:
        self.id: int = submit["reply"]["run"]
        self.owner, self.name, self.job, self.build = submit["who"], submit["name"], submit["job"], build
        self.zones: Json = next((event["of"] for event in events if event["op"] == "zones"), {})
        self.confirmed: float = submit["ended"]
        self.events = [event for event in events if event.get("run") == self.id]
        lists = [event for event in events if event["op"] == "list" and event["code"] == 0]
        # A launcher knows of its own run only.
        self.lists = [event for event in lists if event.get("run", self.id) == self.id]
        # Each sight of the run, with the command that had it.
        self.sights = [(event, event["reply"]) for event in self.ops("ps", "fetch") if event["reply"]]
        self.sights += [(event, run) for event in self.lists for run in event["reply"] if run["run"] == self.id]
        self.sights.sort(key=lambda sight: sight[0]["began"])

    def ops(self, *ops: str) -> list[Json]:
        return [event for event in self.events if event["op"] in ops]

    def may_have_had(self, op: str, by: float) -> bool:
        """Whether the owner had sent this command by then, and was not refused."""
        return any(e["who"] == self.owner and e["code"] != REFUSED and e["began"] < by for e in self.ops(op))

    def sights_after(self, event: Json) -> Iterator[Json]:
        return (view for later, view in self.sights if later["began"] > event["ended"])

    def right(self) -> Json:
        return right_results(self.job, self.build)


def a_confirmed_run_is_never_lost(run: Run) -> Iterator[str]:
    denials = [event for event in run.ops("ps", "fetch") if event["code"] == REFUSED and not event["reply"]]
    denials += [event for event in run.lists if all(view["run"] != run.id for view in event["reply"])]
    for event in denials:
        if event["began"] > run.confirmed and not run.may_have_had("rm", event["ended"]):
            yield f"{event['op']} doesn't know it: {event['said']}"


def tasks_saved_never_falls(run: Run) -> Iterator[str]:
    by_end = sorted(run.sights, key=lambda sight: sight[0]["ended"], reverse=True)
    most = 0
    for event, view in run.sights:
        while by_end and by_end[-1][0]["ended"] < event["began"]:
            most = max(most, by_end.pop()[1]["tasks_saved"])
        if view["tasks_saved"] < most:
            yield f"it fell from {most} to {view['tasks_saved']}"


def stored_work_outlasts_its_cluster_unless_it_is_torn(run: Run) -> Iterator[str]:
    # The most that each cluster has called stored, since the store was last torn.
    stored: dict[int, int] = {}
    for event in run.ops("store", "fault"):
        if event.get("tears"):
            stored.clear()
        elif event["op"] == "store":
            promised = max((tasks for cluster, tasks in stored.items() if cluster < event["cluster"]), default=0)
            if event["resumed"] is not None and event["resumed"] < promised:
                yield f"{promised} tasks were stored, and cluster {event['cluster']} went on from {event['resumed']}"
            stored[event["cluster"]] = max(event["stored"], stored.get(event["cluster"], 0))


def an_end_is_final(run: Run) -> Iterator[str]:
    """A complete run is shown as lost while the machines with its results are down."""
    ends = [(event, view) for event, view in run.sights if view["state"] in ENDED]
    ends += [(event, event["reply"]) for event in run.ops("cancel") if event["code"] == 0]
    for event, end in ends:
        for view in run.sights_after(event):
            if view["state"] != end["state"] and {view["state"], end["state"]} != {"complete", "lost"}:
                yield f"it was {end['state']}, and later {view['state']}"


def results_are_lost_only_while_their_machines_are_down(run: Run) -> Iterator[str]:
    calm = min((event["began"] for event in run.lists if event["last"]), default=math.inf)
    for event, view in run.sights:
        if view["state"] == "lost" and (event["began"] >= calm or "Bring back" not in view["error"]):
            yield view["error"]


def results_are_bit_identical_with_right_stamps(run: Run) -> Iterator[str]:
    for event in run.ops("fetch"):
        found = event["folder"]
        if event["code"] != 0 and found["tiles"] is None:
            continue
        right = run.right()
        if len(found["tiles"] or []) != len(right["tiles"]):
            yield f"it has {len(found['tiles'] or [])} tiles, not {len(right['tiles'])}"
            continue
        pairs = [*zip(found["tiles"], right["tiles"], strict=True), (result_in(found["report"]), right["report"])]
        for line, wanted in pairs:
            if {key: line.get(key) for key in wanted} != wanted:
                yield f"{line} should have {wanted}"
                break
        if found["files"] != right["files"]:
            yield f"its files are {found['files']}, not {right['files']}"


def each_printed_line_is_shown_once_and_in_order(run: Run) -> Iterator[str]:
    if any(view["state"] == "complete" for _, view in run.sights) and (right := run.right()["printed"]) is not None:
        for event in run.ops("logs"):
            shown = [line["text"] for line in event["reply"] or [] if line["printed"]]
            if event["code"] == 0 and shown != right:
                yield f"its log has {shown}, not {right}"


def copies_are_on_different_machines(run: Run) -> Iterator[str]:
    """A run that says that it has all its copies must have each on a machine of its own."""
    options = run.job["options"]
    for _, view in run.sights:
        nodes = view.get("nodes") or []
        if view["state"] == "running" and view["tasks_saved"] and not view["short_of_copies"]:
            # Only `run` has fewer machines by the user's choice, and then no more than it has nodes.
            wanted = options.get("copies", 2)
            if "machines" in options:
                wanted = min(wanted, options["machines"], len(nodes))
            for node in nodes:
                machines = {nodes[holder]["machine"] for holder in [node["node"], *node["backups"]]}
                if len(machines) < wanted:
                    yield f"the {wanted} copies of node {node['node']}'s save are on {sorted(machines)}"


def copies_are_in_different_zones(run: Run) -> Iterator[str]:
    """A run that says that it has all its copies must have each in a zone of its own, as far as it spans zones."""
    for _, view in run.sights:
        if run.zones and view["state"] == "running" and view["tasks_saved"] and not view["short_of_copies"]:
            zone = [run.zones[node["machine"]] for node in view.get("nodes") or []]
            for node in view.get("nodes") or []:
                zones = {zone[holder] for holder in [node["node"], *node["backups"]]}
                if len(zones) < min(run.job["options"].get("copies", 2), len(set(zone))):
                    yield f"the copies of node {node['node']}'s save are in {sorted(zones)}"


def at_a_count_of_0_a_stopped_runs_save_is_on_the_disks(run: Run) -> Iterator[str]:
    """Until the run is removed, each part of one save is on as many disks as it has copies, and in as many zones."""
    wanted = run.job["options"].get("copies", 2)

    def is_apart(machines: list[int]) -> bool:
        zones = {run.zones.get(f"m{machine}") for machine in machines}
        return len(machines) >= wanted and len(zones) >= min(wanted, len(set(run.zones.values())))

    for event in run.ops("disks"):
        parts = [str(node) for node in range(event["node_count"])]
        if not any(all(is_apart(save.get(part, [])) for part in parts) for save in event["saves"].values()):
            yield f"its {len(parts)} parts should have {wanted} copies each, and the disks have {event['saves']}"


def a_fetch_exits_with_the_runs_code(run: Run) -> Iterator[str]:
    for event in run.ops("fetch"):
        if (view := event["reply"]) and event["code"] != view["exit_code"]:
            yield f"the run's code is {view['exit_code']}, and the fetch's {event['code']}"


def only_a_complete_run_leaves_a_result(run: Run) -> Iterator[str]:
    for event in run.ops("fetch"):
        state = event["reply"] and event["reply"]["state"]
        left = event["folder"]["tiles"] is not None or event["folder"]["files"]
        if (left or event["code"] == 0) and (state, event["code"]) != ("complete", 0):
            yield f"a fetch gave a result or success, with the state {state} and the exit code {event['code']}"


def stalls_and_losses_name_the_tiles(run: Run) -> Iterator[str]:
    named = [view for event, view in run.sights if event["op"] != "list"]
    named = [view for view in named if view["state"] == "stalled" or view["exit_code"] == TILES_MISSING]
    named += [event["folder"]["report"] for event in run.ops("fetch") if event["code"] == TILES_MISSING]
    for view in named:
        if not view["missing_tiles"]:
            # These floods lose all holders of an input on purpose. They then lack no tile, and must name the file.
            lacks_input = re.search(r"can't reach any copy of \S+ \(", view["error"] or "")
            if run.job["kind"] == "tiles" and view.get("state") == "stalled" and lacks_input:
                continue
            yield f"no tile is named: {view['error']}"
        elif run.job["kind"] == "crash":
            # It has no reference to take the names from.
            continue
        elif strangers := set(view["missing_tiles"]) - {tile["tile"] for tile in run.right()["tiles"]}:
            yield f"it has no tiles called {sorted(strangers)}"


def a_run_ends_badly_only_for_its_own_reason(run: Run) -> Iterator[str]:
    for event, view in run.sights:
        if view["state"] == "cancelled" and not run.may_have_had("cancel", event["ended"]):
            yield "it is cancelled, and its owner never asked for that"
        elif view["state"] == "complete" and run.job["kind"] == "crash":
            yield "it is complete, though a kernel always crashes"
        elif view["state"] == "failed":
            crashed = run.job["kind"] == "crash" and "task 51" in view["error"]
            if not crashed and (view["exit_code"] or 1) != run.job.get("may_exit_with"):
                yield f"it failed: {view['error']}"


def only_the_owner_cancels_or_removes(run: Run) -> Iterator[str]:
    for event in run.ops("cancel", "rm"):
        # Removing a run that is gone already succeeds for anyone, and changes nothing.
        if event["who"] != run.owner and event["code"] == 0 and not run.may_have_had("rm", event["ended"]):
            yield f"{event['who']}'s {event['op']} succeeded"


def a_removed_run_stays_removed(run: Run) -> Iterator[str]:
    for event in run.ops("rm"):
        if event["code"] == 0 and any(run.sights_after(event)):
            yield "it was seen after its removal"


def bounds_hold(run: Run) -> Iterator[str]:
    for event in run.ops("fetch"):
        for option, peak in [("memory", "peak_memory_bytes"), ("receive-buffer", "peak_receive_bytes")]:
            bound = run.job["options"].get(option)
            if bound and event["code"] == 0 and event["folder"]["report"][peak] > bound:
                yield f"{peak} is {event['folder']['report'][peak]}, over {bound}"


def after_the_faults_it_ends_and_can_be_fetched(run: Run) -> Iterator[str]:
    last = [event for event in run.lists if event["last"]]
    if not last:
        yield "the record has no last list of runs"
    elif not run.may_have_had("rm", last[-1]["ended"]):
        fetches = [event for event in run.ops("fetch") if event["began"] > last[-1]["ended"]]
        if not any(event["folder"]["report"] for event in fetches):
            yield f"no last fetch worked: {[event['said'] for event in fetches]}"


PROMISES: list[Callable[[Run], Iterator[str]]] = [
    a_confirmed_run_is_never_lost,
    tasks_saved_never_falls,
    stored_work_outlasts_its_cluster_unless_it_is_torn,
    an_end_is_final,
    results_are_lost_only_while_their_machines_are_down,
    results_are_bit_identical_with_right_stamps,
    each_printed_line_is_shown_once_and_in_order,
    copies_are_on_different_machines,
    copies_are_in_different_zones,
    at_a_count_of_0_a_stopped_runs_save_is_on_the_disks,
    a_fetch_exits_with_the_runs_code,
    only_a_complete_run_leaves_a_result,
    stalls_and_losses_name_the_tiles,
    a_run_ends_badly_only_for_its_own_reason,
    only_the_owner_cancels_or_removes,
    a_removed_run_stays_removed,
    bounds_hold,
    after_the_faults_it_ends_and_can_be_fetched,
]


def a_submission_is_one_run(events: list[Json]) -> Iterator[str]:
    submits = [event for event in events if event["op"] == "submit"]
    pairs = {(event["name"], event["reply"]["run"]) for event in submits if event["code"] == 0}
    listed = [run for event in events if event["op"] == "list" for run in event["reply"] or []]
    pairs |= {(run["name"], run["run"]) for run in listed}
    runs_of, names_of = defaultdict(set), defaultdict(set)
    for name, run in pairs:
        runs_of[name].add(run)
        names_of[run].add(name)
    for name in sorted({event["name"] for event in submits}):
        if len(runs_of[name]) > 1:
            yield f"{name} became the runs {sorted(runs_of[name])}"
        elif any(len(names_of[run]) > 1 for run in runs_of[name]):
            yield f"{name} shares the number {runs_of[name]} with another submission"
        elif not runs_of[name]:
            yield f"{name} was never confirmed: {[event['said'] for event in submits if event['name'] == name][-1]}"


def nothing_is_left_behind(events: list[Json]) -> Iterator[str]:
    return (f"{event['when']}: {left}" for event in events if event["op"] == "search" for left in event["found"])


PROMISES_OF_ALL_RUNS = [a_submission_is_one_run, nothing_is_left_behind]


class Verdict(NamedTuple):
    # Each broken promise, with the evidence.
    broken: dict[str, list[str]]
    # What the record held, which shows how much a clean verdict is worth.
    seen: Counter[str]


def judge(events: list[Json], build: Build) -> Verdict:
    confirmed = [event for event in events if event["op"] == "submit" and event["code"] == 0]
    first = {event["reply"]["run"]: event for event in reversed(confirmed)}
    runs = [Run(submit, events, build) for _, submit in sorted(first.items())]
    broken = {promise.__name__: list(promise(events)) for promise in PROMISES_OF_ALL_RUNS}
    for promise in PROMISES:
        evidence = (f"run {run.id} ({run.name}, {run.job['kind']}): {why}" for run in runs for why in promise(run))
        broken[promise.__name__] = list(dict.fromkeys(evidence))
    seen = Counter(f"fault: {e['what']}" if e["op"] == "fault" else f"{e['op']}: exit {e.get('code')}" for e in events)
    for run in runs:
        last: Json = run.sights[-1][1] if run.sights else {"state": "unseen", "recoveries": 0}
        seen[f"runs: {run.job['kind']}, {last['state']}"] += 1
        seen["recoveries"] += last["recoveries"]
        saved = [view["recoveries"] for _, view in run.sights if view["tasks_saved"]]
        seen[f"recoveries from a save: {run.job['kind']}"] += max(saved, default=0) - min(saved, default=0)
    return Verdict({promise: evidence for promise, evidence in broken.items() if evidence}, seen)
