// A hydrograph: the columns of a table of readings, drawn against its first column, which is the time in seconds.

import { colourKey, element, note, number } from "./show.js";

const COLOURS = "#0072b2 #d55e00 #009e73 #cc79a7 #e69f00 #56b4e9 #8340b5 #777777".split(" ");
const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [480, 220, 56, 464, 10, 194];
const TICKS = 5;

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

// In a table, a name that starts like a spreadsheet's formula has an apostrophe before it.
const nameIn = (heading) => heading.replace(/^'(?=\s*[=+@-])/, "");

// Only the headings of a flood's tables can be quoted.
function columnsOf(csv) {
  const [head] = csv.match(/^(?:"[^"]*"|[^"\n]+)*/);
  const rows = csv.slice(head.length).trim().split("\n").map((line) => line.split(",").map(parseFloat));
  const headings = [...head.matchAll(/"((?:[^"]|"")*)"|[^,]+/g)];
  // The last column may have dates.
  return headings.slice(0, csv.includes(":", head.length) ? -1 : undefined).map(([plain, quoted], at) => {
    const points = rows.map((row) => [row[0], row[at]]).filter(([, value]) => Number.isFinite(value));
    const peak = points.reduce((most, [, value]) => (Math.abs(value) > Math.abs(most) ? value : most), 0);
    return { name: nameIn(quoted?.replaceAll('""', '"') ?? plain), points, peak };
  });
}

// Round ticks that cover `values`, and where on the picture a value lies.
function axis(values, from, to) {
  const [least, most] = [Math.min, Math.max].map((pick) => values.reduce((a, b) => pick(a, b), values[0] ?? 0));
  const rough = (most - least || 1) / TICKS;
  const step = [1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(rough))).find((it) => it >= rough);
  const first = Math.floor(least / step);
  const steps = Math.max(1, Math.ceil(most / step) - first);
  const ticks = Array.from({ length: steps + 1 }, (_, at) => Number(((first + at) * step).toPrecision(10)));
  return { ticks, place: (value) => from + ((to - from) * (value / step - first)) / steps };
}

export function chart(title, csv) {
  const [times, ...all] = columnsOf(csv);
  if (!all.length) return;
  const largest = all.toSorted((a, b) => Math.abs(b.peak) - Math.abs(a.peak)).slice(0, COLOURS.length);
  const shown = all.filter((column) => largest.includes(column));
  const x = axis(times.points.map(([seconds]) => seconds / 3600), LEFT, RIGHT);
  const y = axis(shown.flatMap(({ points }) => points.map(([, value]) => value)), BOTTOM, TOP);
  const line = ({ points }, at) => {
    const places = points.map(([seconds, value]) => `${x.place(seconds / 3600).toFixed(1)},${y.place(value).toFixed(1)}`);
    return shape("polyline", { points: places.join(" "), stroke: COLOURS[at] });
  };
  const picture = shape(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    ...y.ticks.flatMap((tick) => [
      shape("line", { x1: LEFT, x2: RIGHT, y1: y.place(tick), y2: y.place(tick) }),
      shape("text", { x: LEFT - 6, y: y.place(tick) + 4, "text-anchor": "end" }, `${tick}`),
    ]),
    ...x.ticks.map((tick) => shape("text", { x: x.place(tick), y: HEIGHT - 6, "text-anchor": "middle" }, `${tick} h`)),
    ...shown.map(line),
  );
  const names = colourKey(shown.map(({ name }, at) => [COLOURS[at], name]));
  const more = all.length > shown.length && note(`These have the largest values of ${number(all.length)}. The report draws any of them.`);
  return element("figure", { className: "chart" }, element("figcaption", {}, title), picture, names, more);
}
