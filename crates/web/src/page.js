// Asks the cluster where things stand, again and again, and shows the runs and machines.
// The address ends in #RUN or #RUN/NODE once one has been clicked.

import { showNodes, tilesShown } from "./nodes.js";
import { showReadout } from "./readout.js";
import { showResults } from "./results.js";
import { Absent, get } from "./server.js";
import { badge, byId, bytes, count, duration, element, fill, note, number, percent, table } from "./show.js";

const REFRESH_MS = 1500;
const EVENTS_SHOWN = 12;
const MISSING_SHOWN = 10;

// What has been learnt of the run on show.
let known = {};
// How many of the runs that have ended are listed.
let endedShown = 10;

function say(id, text) {
  fill(id, text);
  byId(id).hidden = !text;
}

// A save is a share of the tasks done, and so of the progress.
function bar(run) {
  const part = (className, share) => {
    const made = element("span", { className });
    made.style.width = `${100 * share}%`;
    return made;
  };
  const done = run.fraction ?? 0;
  const saved = run.state === "complete" ? done : (done * run.tasks_saved) / Math.max(1, run.tasks_done);
  return element("span", { className: "bar" }, part("saved", saved), part("unsaved", done - saved));
}

const timeLeft = (run) => (run.seconds_left === null ? "" : `about ${duration(run.seconds_left)}`);

// A run is complete although a part of it, such as an ensemble's member, has failed.
const runBadge = (run) => badge(run.state === "complete" && run.error ? "failed in part" : run.state);

const AILMENTS = { processor: "slow processor", disk: "slow disk", full_disk: "full disk", link: "poor link" };

function machineBadge({ on_notice, up, awaited, standing, empty, sick }) {
  if (on_notice) return badge("leaving");
  if (!up) return badge(awaited ? "awaited" : "down");
  if (sick && standing === "active") return Object.assign(badge("sick"), { textContent: AILMENTS[sick] });
  return badge(standing === "draining" && empty ? "drained" : standing);
}

function showRuns({ runs, older_runs, now }, chosen) {
  const row = (run) => [
    `${run.run}`,
    element("a", { href: `#${run.run}` }, run.name.trim() || "(no name)"),
    run.owner,
    run.priority,
    runBadge(run),
    number(run.node_count),
    run.inputs_lost ?? run.waiting ?? (run.fraction !== null && element("span", {}, bar(run), percent(run.fraction))),
    duration(run.earlier_seconds + (run.ended ?? now) - (run.started ?? run.submitted)),
    timeLeft(run),
  ];
  const headings = ["run", "name", "owner", "priority", "state", "nodes", "progress", "time", "left"];
  const properties = (at) => ({ id: `run ${runs[at].run}`, className: runs[at].run === chosen ? "chosen" : "" });
  const list = runs.length
    ? table(headings, runs.map(row), properties)
    : note("There are no runs. `ledgerline submit` adds one.");
  fill("runs", list);
  say("older", older_runs && `Show older runs (${number(older_runs)})`);
}

function showCluster({ cluster: { machines, short_of_copies }, runs }) {
  const up = machines.filter((machine) => machine.up);
  const sick = up.filter((machine) => machine.sick);
  const awaited = machines.filter((machine) => machine.awaited).length;
  const cores = (of) => number(up.reduce((sum, machine) => sum + of(machine).cores, 0));
  // A machine that takes no more work has no free core.
  const offered = ({ standing, on_notice, size, used }) => (standing === "active" && !on_notice ? size : used);
  const queued = runs.filter((run) => run.state === "queued").length;
  const facts = [
    `${number(up.length)} of ${count(machines.length, "machine")} up`,
    awaited && `${number(awaited)} awaited`,
    sick.length && `${number(sick.length)} sick`,
    `${cores(({ used }) => used)} of ${cores(offered)} cores taken`,
    `${count(queued, "run")} queued`,
    short_of_copies && `${count(short_of_copies, "file")} ${awaited ? "may be short" : "short"} of a copy`,
  ];
  fill("summary", facts.filter(Boolean).join(" · "));
  const row = (machine) => [
    machine.name,
    machine.address,
    machine.zone,
    machineBadge(machine),
    machine.leader ? "leader" : machine.voter && "voter",
    `${machine.used.cores} of ${machine.size.cores}`,
    `${bytes(machine.used.memory)} of ${bytes(machine.size.memory)}`,
    machine.disk_free !== null && bytes(machine.disk_free),
  ];
  const downFirst = [...machines.filter((machine) => !machine.up), ...sick, ...up.filter((it) => !it.sick)];
  const headings = ["machine", "address", "zone", "state", "registry", "cores", "memory", "free disk"];
  fill("machines", table(headings, downFirst.map(row)));
}

function showStanding(run) {
  const fact = (label, value, ...details) => {
    const detail = element("dd", { className: "note" }, details.filter(Boolean).join(", "));
    return element("div", { className: label }, element("dt", {}, label), element("dd", {}, value), detail);
  };
  const lastSave = run.save_seconds !== null && `the last took ${run.save_seconds.toFixed(2)} s`;
  const copying = run.short_of_copies && `${count(run.short_of_copies, "node")} short of a copy`;
  const facts = [
    fact("progress", percent(run.fraction) || "unknown", run.seconds_left !== null && `${timeLeft(run)} left`),
    fact("done", count(run.tasks_done, "task"), run.walk && `of ${number(run.walk.tasks)}`),
    fact("saved", count(run.tasks_saved, "task"), count(run.saves, "save"), lastSave, copying),
    fact("recoveries", number(run.recoveries), run.roll_backs && `${number(run.roll_backs)} restarted every node`),
    fact("sent", bytes(run.counters.transfer_bytes), `and ${bytes(run.counters.backup_bytes)} for saves`),
  ];
  const missing = run.missing_tiles.slice(0, MISSING_SHOWN).map((name) => element("code", {}, name));
  const alert = (...children) => element("p", { className: "alert" }, ...children);
  fill(
    "standing",
    element("h2", {}, `Run ${run.run}: `, element("bdi", {}, run.name), " ", runBadge(run)),
    run.waiting && note(run.waiting),
    run.error && alert(run.error),
    missing.length && alert(`${count(run.missing_tiles.length, "tile")} missing: `, ...missing),
    ...(run.started ? [bar(run), element("dl", {}, ...facts)] : []),
    !run.started && run.tasks_saved && note(`${count(run.tasks_saved, "task")} saved`),
  );
}

async function showRun(id, node) {
  if (known.id !== id) {
    known = { id, names: new Map(), events: [], next: 0 };
    byId("run").hidden = true;
  }
  if (!id) return;
  const [run, log] = await Promise.all([get(`runs/${id}`), get(`runs/${id}/events/${known.next}`)]);
  Object.assign(known, { next: log.next, events: [...log.events.reverse(), ...known.events].slice(0, EVENTS_SHOWN) });
  const unnamed = tilesShown(run, node).filter(([, tile]) => !known.names.has(tile));
  if (unnamed.length) {
    for (const [tile, name] of await get(`runs/${id}/names/${JSON.stringify(unnamed)}`)) known.names.set(tile, name);
  }
  showStanding(run);
  showReadout(run.readout);
  fill("notes", ...run.notes.map((text) => element("li", {}, text)));
  showResults(run);
  showNodes(run, node, known.names);
  const events = known.events.map(({ at, text }) => [new Date(1000 * at).toLocaleString(), text]);
  fill("events", events.length ? table(["when", "what"], events) : note("No losses, restarts or stalls."));
  byId("run").hidden = false;
}

async function refresh() {
  const overview = await get(`cluster/${endedShown}`);
  const [run, node] = location.hash.match(/\d+/g)?.map(Number) ?? [];
  const chosen = run ?? known.id ?? overview.runs[0]?.run;
  showCluster(overview);
  showRuns(overview, chosen);
  const absent = await showRun(chosen, node).catch((error) => {
    if (!(error instanceof Absent)) throw error;
    byId("run").hidden = true;
    return error.message;
  });
  say("absent", absent ?? "");
}

// One refresh follows another, so a slow cluster gets no pile of requests. A hidden tab makes none.
let [wake, due] = [() => {}, false];
const refreshNow = () => ((due = true), wake());
addEventListener("hashchange", refreshNow);
byId("older").addEventListener("click", () => ((endedShown *= 5), refreshNow()));
document.addEventListener("visibilitychange", refreshNow);
for (;;) {
  due = false;
  const trouble = document.hidden
    ? "Not up to date: this tab was hidden."
    : await refresh().then(
        () => "",
        (error) => `Not up to date: ${error.message}`,
      );
  say("trouble", trouble);
  if (!due) await new Promise((resolve) => setTimeout((wake = resolve), REFRESH_MS));
}
