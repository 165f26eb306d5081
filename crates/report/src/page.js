// The summary and the tables, and the start of it all.

const DETAILS = { "receptors.csv": "Houses and points", "peaks.csv": "Peaks at gauges", "fit.csv": "Fit to observations" };
const HEADINGS = {
  name: "Name", level_m: "Level (m)", over_floor_m: "Over the floor (m)", depth_m: "Depth (m)", speed_m_s: "Speed (m/s)", time_s: "Time (s)",
  observations: "Observations", peak_error: "Error of the peak", peak_time_error_s: "Error of its time (s)", mean_error: "Mean error",
  rmse: "RMSE", nse: "Nash–Sutcliffe",
};
const FIGURES = { "gauges.csv": "Deepest gauge (m)", "sections.csv": "Greatest discharge (m³/s)", "receptors.csv": "Floors under water" };
const VOLUMES = { initial_m3: "At first", rain_m3: "Rain", inflow_m3: "Inflow", infiltration_m3: "Soaked away", outflow_m3: "Outflow", stored_m3: "At the end" };

function showCases(floods) {
  const columns = [
    ...Object.entries(FIGURES).map(([file, heading]) => [heading, (folder) => folder.tables[file]?.figure]),
    ...Object.entries(VOLUMES).map(([key, heading]) => [`${heading} (m³)`, (folder) => folder.volume[key]]),
  ].filter(([, figure]) => floods.some(figure));
  byId("cases").hidden = !floods.length;
  if (floods.length === 1) byId("cases").firstElementChild.textContent = "In figures";
  const row = (folder) => [folder.name || "This flood", ...columns.map(([, figure]) => figure(folder))];
  showTable("case-list", ["Case", ...columns.map(([heading]) => heading)], floods.map(row));
}

async function showDetails(floods) {
  const filesOf = (folder) => Object.keys(DETAILS).filter((file) => typeof folder.tables[file]?.parcel === "number");
  const having = floods.filter((folder) => filesOf(folder).length);
  if (!having.length) return;
  byId("details").hidden = false;
  byId("detail-members").hidden = floods.length === 1;
  offer("detail-member", having.map((folder, at) => [at, folder.name]));
  const draw = redrawn(async (isNewest) => {
    const folder = having[byId("detail-member").value];
    offer("detail-table", filesOf(folder).map((file) => [file, DETAILS[file]]));
    const { headings, columns } = await tableOf(folder, byId("detail-table").value);
    const rows = columns[0].map((_, row) => columns.map((column) => column[row]));
    if (isNewest()) showTable("detail-list", headings.map((it) => HEADINGS[it] ?? it), rows, headings.includes("over_floor_m") && (columns[2].some(Boolean) ? 2 : 1));
  });
  byId("detail-member").onchange = byId("detail-table").onchange = draw;
  await draw();
}

function showAbout({ run: { notes, provenance }, left_out }) {
  const list = (title, lines) => {
    const items = [...lines.slice(0, ROWS_SHOWN), ...(lines.length > ROWS_SHOWN ? ["and more, which report.json has"] : [])];
    const summary = element("summary", {}, `${title} (${number(lines.length)})`);
    return lines.length ? element("details", {}, summary, element("ul", {}, ...items.map((line) => element("li", {}, line)))) : "";
  };
  // A client has no use for the modeler's folders.
  const inputs = (provenance?.inputs ?? []).map(({ path, blake3 }) => `${path.split("/").at(-1)}, BLAKE3 ${blake3?.slice(0, 16)}…`);
  byId("about").replaceChildren(
    element("p", {}, `Solved with Ledgerline ${provenance?.release ?? ""}`.trim() + ". The figures here are rounded, and the run's files have them in full."),
    left_out.not_fetched.length ? element("p", {}, `This page lacks what was not fetched: ${left_out.not_fetched.join(", ")}.`) : "",
    left_out.tables ? element("p", {}, `This page had no room for ${number(left_out.tables)} of the tables.`) : "",
    list("The solver's notes", notes ?? []),
    list("Input files", inputs),
  );
}

const index = await unpack(parcels.length - 1).json();
index.folders.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
const floods = index.folders.filter((folder) => folder.volume);
const start = (await tableOf(floods[0], "places.geojson"))?.start;
byId("title").textContent = document.title = index.title;
byId("summary").textContent = [
  floods.length > 1 && `${number(floods.length)} cases`,
  index.grid && `${number(index.grid.cols)} by ${number(index.grid.rows)} cells of ${number(index.grid.cell * index.grid.unit_m)} m`,
  start && floods.length === 1 && `from ${start.replace("T", " ")}`,
].filter(Boolean).join(" · ");
Object.assign(byId("error"), { hidden: !index.run.error, textContent: index.run.error });
showCases(floods);
showAbout(index);
await Promise.all([showMap(index), showChart(index), showDetails(floods)]);
document.body.dataset.isReady = "true";
