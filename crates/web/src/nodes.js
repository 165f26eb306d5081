// One run's nodes: the map, the node that was clicked, and who waits for which tile.

import { byId, bytes, count, element, fill, note, number, table } from "./show.js";

// Each kind of node has a sign as well as a colour.
const SIGNS = { starting: "○", working: "", waiting: "–", recovering: "↻", stalled: "!", done: "✓", straggler: "★" };
// Up to this many nodes, a cell has room for words.
const FEW = 32;
const WAITS_SHOWN = 10;
const WAITERS_SHOWN = 8;

function kindOf(node, run) {
  if (node.state === "complete") return "done";
  if (node.state !== "running") return node.state;
  if (node.node === run.straggler) return "straggler";
  return node.waits_for.length ? "waiting" : "working";
}

// The tiles that nodes need next: the straggler's first, then those with the most waiters.
function longestWaits(run) {
  const waits = new Map();
  for (const node of run.nodes.filter((node) => node.waits_for.length)) {
    const [owner, tile] = node.waits_for[0];
    if (!waits.has(tile)) waits.set(tile, { owner, tile, waiters: [] });
    waits.get(tile).waiters.push(node.node);
  }
  const weight = (wait) => wait.waiters.length + (wait.owner === run.straggler ? run.nodes.length : 0);
  const sorted = [...waits.values()].sort((a, b) => weight(b) - weight(a));
  return { shown: sorted.slice(0, WAITS_SHOWN), more: Math.max(0, sorted.length - WAITS_SHOWN) };
}

// The tiles that `showNodes` names, each as [owner, tile].
export function tilesShown(run, chosen) {
  const listed = longestWaits(run).shown.map((wait) => [wait.owner, wait.tile]);
  return [...listed, ...(run.nodes[chosen]?.waits_for ?? [])];
}

export function showNodes(run, chosen, names) {
  const link = (node) => element("a", { href: `#${run.run}/${node}` }, `${node}`);
  const name = (tile) => (names.has(tile) ? element("code", {}, names.get(tile)) : `tile number ${tile}`);
  byId("nodes").hidden = run.nodes.length === 0;
  showLegend(run);
  showMap(run, chosen);
  showNode(run.nodes[chosen], link, name);
  showWaits(run, link, name);
}

function showLegend(run) {
  const key = (className, sign, text) => element("span", {}, element("i", { className }, sign), text);
  const tally = (test) => run.nodes.filter(test).length;
  const kinds = Object.entries(SIGNS).map(([kind, sign]) => {
    const nodes = tally((node) => kindOf(node, run) === kind);
    return nodes && key(`cell ${kind}`, sign, `${number(nodes)} ${kind}`);
  });
  const saving = tally((node) => node.saving);
  fill("legend", ...kinds, saving && key("cell saving", "", `${number(saving)} yet to finish the current save`));
}

// The cells are made once and then updated, so that a click or a tooltip outlives a refresh.
function showMap(run, chosen) {
  const [map, few] = [byId("map"), run.nodes.length <= FEW];
  const columns = few ? 8 : run.nodes.length <= 200 ? 25 : 50;
  if (map.querySelectorAll("a").length !== run.nodes.length) {
    const rowLabel = (node) => (!few && node % columns === 0 ? [element("span", {}, `${node}`)] : []);
    map.replaceChildren(...run.nodes.flatMap(({ node }) => [...rowLabel(node), element("a", {})]));
    map.className = few ? "few" : "many";
    map.style.setProperty("--columns", columns);
  }
  const awaited = run.nodes[chosen]?.waits_for.map(([owner]) => owner) ?? [];
  map.querySelectorAll("a").forEach((cell, index) => {
    const node = run.nodes[index];
    const [kind, machine] = [kindOf(node, run), node.machine ?? "no machine"];
    const marks = [node.saving && "saving", index === chosen && "chosen", awaited.includes(index) && "awaited"];
    const text = few
      ? `${index} ${SIGNS[kind]} ${kind}\n${machine}\n${count(node.counters.tasks_done, "task")}`
      : SIGNS[kind];
    cell.className = ["cell", kind, ...marks.filter(Boolean)].join(" ");
    cell.href = `#${run.run}/${index}`;
    cell.title = cell.ariaLabel = `node ${index} on ${machine}: ${kind}`;
    if (cell.textContent !== text) cell.textContent = text;
  });
}

const commas = (items) => items.flatMap((item, index) => (index ? [", "] : []).concat(item));

function showNode(node, link, name) {
  if (!node) return fill("node", element("span", { className: "note" }, "Click a node for its details."));
  const { tasks_done, transfer_bytes, peak_memory_bytes } = node.counters;
  const waits = node.waits_for.map(([owner, tile]) => [name(tile), " of node ", link(owner)]);
  fill(
    "node",
    element("b", {}, `Node ${node.node}`),
    ` on ${node.machine ?? "no machine"}: ${count(tasks_done, "task")} done, ${bytes(transfer_bytes)} sent, `,
    `at most ${bytes(peak_memory_bytes)} of tiles in memory, restarted ${count(node.incarnation, "time")}.`,
    ...(node.backups.length ? [" Backed up by node ", ...commas(node.backups.map(link)), "."] : []),
    ...(waits.length ? [" Waits for ", ...commas(waits), "."] : []),
  );
}

function showWaits(run, link, name) {
  const straggler = run.nodes[run.straggler];
  const holdsUp =
    straggler && ` on ${straggler.machine ?? "no machine"} holds up ${count(straggler.waited_for_by, "node")}`;
  fill("straggler", ...(straggler ? ["★ Node ", link(straggler.node), holdsUp, ", directly or through others."] : []));
  const { shown, more } = longestWaits(run);
  const row = ({ owner, tile, waiters }) => {
    const rest = waiters.length - WAITERS_SHOWN;
    return [
      element(
        "span",
        {},
        ...commas(waiters.slice(0, WAITERS_SHOWN).map(link)),
        rest > 0 && ` and ${number(rest)} more`,
      ),
      name(tile),
      element("span", {}, link(owner), owner === run.straggler && " ★"),
    ];
  };
  const list = shown.length ? table(["these nodes", "wait for", "of node"], shown.map(row)) : note("No node waits.");
  fill("waits", list, more && note(`and ${count(more, "more tile")}`));
}
