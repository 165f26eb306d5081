// Readings through time, of any places in any members, with what was observed there.

const COLOURS = "#0072b2 #d55e00 #009e73 #cc79a7 #e69f00 #56b4e9 #8340b5 #777777 #7a5c00 #b3202c".split(" ");
const DASHES = ["", "7 4", "2 3"];
const LINES_MAX = COLOURS.length * DASHES.length;
const [LEFT, RIGHT, TOP, BOTTOM] = [60, 725, 26, 296];
const TIME_STEPS = [60, 300, 600, 900, 1800, ...[1, 2, 3, 6, 12, 24, 48, 168, 336, 720, 2160].map((hours) => hours * 3600)];
// Each table's title, its unit, and the kind of place whose observations go with it.
const READINGS = {
  "levels.csv": ["Level at gauges", "m", "gauge"],
  "gauges.csv": ["Depth at gauges", "m"],
  "speeds.csv": ["Speed at gauges", "m/s"],
  "sections.csv": ["Discharge through sections", "m³/s", "section"],
  "culverts.csv": ["Discharge through culverts", "m³/s"],
  "structures.csv": ["Discharge of pumps and bridges", "m³/s"],
  "sewer_levels.csv": ["Level in sewers", "m"],
  "sewer_flows.csv": ["Discharge in sewers", "m³/s"],
};

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

// A start's own clock and its moment, in seconds from 1970, and its zone as it is written.
function clockOf(start) {
  const [, clock, zone = ""] = start.match(/^(.*?)(Z|[+-]\d\d:\d\d)?$/);
  return { own: Date.parse(`${clock}Z`) / 1000, moment: Date.parse(clock + (zone || "Z")) / 1000, zone };
}

// The places of the columns of a table of readings, by their names. A column of dates has no number.
const columnsOf = (table) => (table.places ??= new Map(table.headings.map((name, at) => [name, at]).filter(([, at]) => at && table.columns[at].some((it) => it !== null))));

// Each line has `points` of a time and a value. With a `clock`, the times are on that.
function drawChart(lines, title, clock) {
  const extent = (axis) => [Math.min, Math.max].map((pick) => lines.flatMap((line) => line.points).reduce((a, b) => pick(a ?? b[axis], b[axis]), null) ?? 0);
  const [[first, last], [low, high]] = [extent(0), extent(1)];
  const [least, most] = [low - 0.05 * (high - low || 1), high + 0.05 * (high - low || 1)];
  const x = (time) => (LEFT + ((RIGHT - LEFT) * (time - first)) / (last - first || 1)).toFixed(1);
  const y = (value) => (BOTTOM - ((BOTTOM - TOP) * (value - least)) / (most - least)).toFixed(1);
  const texts = (time) => {
    if (!clock) return [last < 7200 ? `${number(time / 60)} min` : `${number(time / 3600)} h`];
    const date = new Date(1000 * time).toISOString();
    return [date.slice(11, last - first < 300 ? 19 : 16), date.slice(0, 10)];
  };
  const path = ({ points, colour, dash, isObserved, name }) => {
    const steps = points.map(([time, value], at) => (isObserved ? `M${x(time)},${y(value)}h0` : `${at ? "L" : "M"}${x(time)},${y(value)}`));
    const style = isObserved ? { style: "stroke-width: 6; stroke-linecap: round" } : { "stroke-dasharray": dash };
    return shape("path", { d: steps.join(""), stroke: colour, ...style }, shape("title", {}, name));
  };
  byId("chart").replaceChildren(
    shape("text", { x: 0, y: 12 }, title),
    ...ticks(least, most, 7).flatMap((tick) => [
      shape("line", { x1: LEFT, x2: RIGHT, y1: y(tick), y2: y(tick) }),
      shape("text", { x: LEFT - 6, y: y(tick), dy: 4, "text-anchor": "end" }, number(tick)),
    ]),
    ...ticks(first, last, 7, last - first < 180 ? [] : TIME_STEPS).flatMap((tick) => [
      shape("line", { x1: x(tick), x2: x(tick), y1: TOP, y2: BOTTOM + 4 }),
      ...texts(tick).map((text, row) => shape("text", { x: x(tick), y: BOTTOM + 18 + 15 * row, "text-anchor": "middle" }, text)),
    ]),
    ...lines.map(path),
  );
}

// The lines of some places in some folders, and the clock of the first folder if all have dates.
async function linesOf(folders, file, names) {
  const [lines, observed, all] = [[], new Map(), await Promise.all(folders.map((folder) => tableOf(folder, "places.geojson")))];
  const clocks = all.length && all.every((places) => places?.start) ? all.map((places) => clockOf(places.start)) : [];
  for (const [at, folder] of folders.entries()) {
    const [table, zero] = [await tableOf(folder, file), clocks.length ? clocks[0].own + clocks[at].moment - clocks[0].moment : 0];
    for (const name of names.filter((name) => columnsOf(table).has(name))) {
      const times = table.columns[0];
      const points = table.columns[columnsOf(table).get(name)].map((value, row) => [zero + times[row], value]);
      lines.push({ name: folder.name ? `${name}, ${folder.name}` : name, points: points.filter(([, value]) => value !== null) });
      const place = all[at]?.features.find(({ properties }) => properties.kind === READINGS[file][2] && properties.name === name);
      const seen = place?.properties.observed?.filter(([time]) => time >= times[0] && time <= times.at(-1)).map(([time, value]) => [zero + time, value]);
      if (seen) observed.set(JSON.stringify([name, seen]), { name: `${name}, observed`, points: seen, isObserved: true });
    }
  }
  return { lines: [...lines, ...observed.values()], clock: clocks[0] };
}

async function showChart({ folders }) {
  const having = (file) => folders.filter((folder) => typeof folder.tables[file]?.parcel === "number" && folder.tables[file].figure !== null);
  const files = Object.keys(READINGS).filter((file) => having(file).length);
  if (!files.length) return;
  byId("readings").hidden = false;
  const cases = folders.filter((folder) => folder.volume).map((folder) => folder.name);
  let [places, offered] = [new Set(), ""];
  const draw = redrawn(async (isNewest) => {
    const file = byId("chart-table").value;
    const chosen = having(file).filter((folder) => members.has(folder.name));
    const tables = await Promise.all((chosen.length ? chosen : having(file).slice(0, 1)).map((folder) => tableOf(folder, file)));
    const names = [...new Set(tables.flatMap((table) => [...columnsOf(table).keys()]))];
    if (!isNewest()) return;
    if (offered !== (offered = JSON.stringify(names))) {
      const kept = names.filter((name) => places.has(name));
      places = showPicker("chart-places", names, kept.length ? kept : names.slice(0, 1), draw);
    }
    const { lines, clock } = await linesOf(chosen, file, [...places]);
    if (!isNewest()) return;
    const shown = lines.slice(0, LINES_MAX).map((line, at) => ({ ...line, colour: COLOURS[at % COLOURS.length], dash: DASHES[Math.floor(at / COLOURS.length)] }));
    drawChart(shown, `${READINGS[file][0]} (${READINGS[file][1]})`, clock);
    const patch = ({ colour, dash, isObserved }) =>
      isObserved ? `radial-gradient(circle, ${colour} 40%, #fff 45%)` : dash ? `repeating-linear-gradient(90deg, ${colour} 0 ${dash[0]}px, #fff 0 ${+dash[0] + 2}px)` : colour;
    showKey("chart-key", shown.map((line) => [patch(line), line.name]));
    const lacking = folders.filter((folder) => members.has(folder.name) && folder.tables[file]?.parcel === null).length;
    byId("chart-note").textContent = [
      clock?.zone && `Times are in UTC${clock.zone.replace("Z", "")}.`,
      lines.length > LINES_MAX && `The first ${LINES_MAX} of ${number(lines.length)} lines are drawn.`,
      lacking > 0 && `This page had no room for these readings of ${lacking} of the chosen cases.`,
    ].filter(Boolean).join(" ");
  });
  const members = showPicker("chart-members", cases, having(files[0]).slice(0, 4).map((folder) => folder.name), draw);
  byId("chart-members").hidden = folders.length === 1;
  offer("chart-table", files.map((file) => [file, READINGS[file][0]]));
  byId("chart-table").onchange = draw;
  await draw();
}

