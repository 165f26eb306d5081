// A run's files, one folder at a time, with a flood's picture and hydrographs. Each member of a flood has a folder.

import { chart } from "./chart.js";
import { get, getText } from "./server.js";
import { byId, bytes, count, element, fill, note, table } from "./show.js";

const PICTURE = "max_depth.png";
const TABLES = { "gauges.csv": "Depth at gauges (m)", "sections.csv": "Sections (m³/s)", "culverts.csv": "Culverts (m³/s)",
  "structures.csv": "Pumps and bridges (m³/s)" };
const TABLE_BYTES_MAX = 16 * 1024 ** 2;
const FILES_SHOWN = 500;

// The files on show, by folder, and the state of the run for which they were asked.
let shown = {};

const link = (run, name) => `files/${run}/${name.split("/").map(encodeURIComponent).join("/")}`;

async function drawing({ name, href, bytes: size }) {
  if (name === PICTURE) return element("img", { src: href, alt: "The greatest depths, with their colour key" });
  if (!Object.hasOwn(TABLES, name)) return;
  return size > TABLE_BYTES_MAX ? note(`${name} is too large to draw.`) : chart(TABLES[name], await getText(href));
}

async function showFolder(own) {
  const folder = byId("folder").value;
  const files = own.folders.get(folder) ?? [];
  const row = (file) => [element("a", { href: file.href, download: file.name }, file.name), bytes(file.bytes)];
  const more = files.length > FILES_SHOWN && note(`and ${count(files.length - FILES_SHOWN, "more file")}`);
  fill("files", files.length && table(["file", "size"], files.slice(0, FILES_SHOWN).map(row)), more);
  fill("drawings");
  const drawings = await Promise.all(files.map(drawing));
  if (shown === own && byId("folder").value === folder) fill("drawings", ...drawings);
}

async function load(own, run) {
  own.folders = new Map();
  for (const file of await get(`runs/${run}/files`)) {
    const [, folder, name] = file.name.match(/^(?:(.*)\/)?(.*)$/s);
    if (!own.folders.has(folder ?? "")) own.folders.set(folder ?? "", []);
    own.folders.get(folder ?? "").push({ name, bytes: file.bytes, href: link(run, file.name) });
  }
  if (shown !== own) return;
  const option = (value) => element("option", { value, id: `folder ${run}/${value}` }, value || "(top)");
  fill("folder", ...[...own.folders.keys()].sort(new Intl.Collator("en", { numeric: true }).compare).map(option));
  byId("folders").hidden = own.folders.size === Number(own.folders.has(""));
  byId("results").hidden = !own.folders.size;
  byId("report").hidden = ![...own.folders.values()].flat().some(({ name }) => name === "volume.json");
  byId("report").firstElementChild.href = `reports/${run}`;
  await showFolder(own);
}

// The next refresh tries again.
function giveUp(own, error) {
  if (shown !== own) return;
  shown = { run: own.run };
  fill("files", element("p", { className: "alert" }, error.message));
  byId("results").hidden = false;
}

// It returns at once, so that large tables don't hold up the rest of the page.
export function showResults({ run, state, early_parts }) {
  const stage = `${state === "complete"} ${early_parts}`;
  if (shown.run === run && (shown.stage === stage || shown.isLoading)) return;
  if (shown.run !== run) {
    ["folder", "files", "drawings"].forEach((id) => fill(id));
    byId("results").hidden = byId("folders").hidden = byId("report").hidden = true;
  }
  const own = (shown = { run, stage, isLoading: true });
  load(own, run)
    .catch((error) => giveUp(own, error))
    .finally(() => (own.isLoading = false));
}

byId("folder").addEventListener("change", () => {
  const own = shown;
  if (own.folders) showFolder(own).catch((error) => giveUp(own, error));
});
