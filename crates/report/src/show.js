// Unpacking parcels, and building the page. Strings only ever become text nodes, so no name is taken for markup.

const ROWS_SHOWN = 200;
const byId = (id) => document.getElementById(id);
const parcels = byId("parcels").children;
const number = (value, digits = 3) => value?.toLocaleString("en", { maximumFractionDigits: digits }) ?? "";

function unpack(parcel) {
  const text = atob(parcels[parcel].textContent);
  const bytes = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) bytes[at] = text.charCodeAt(at);
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream("deflate")));
}

// A folder's table or its places, unless it has none or the page had no room for it.
async function tableOf(folder, name) {
  const table = folder?.tables[name];
  return typeof table?.parcel === "number" ? (table.read ??= unpack(table.parcel).json()) : undefined;
}

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.filter(Boolean));
  return made;
}

// Each entry is a colour and what it stands for.
function showKey(id, entries) {
  const entry = ([colour, text]) => {
    const patch = element("i", {});
    patch.style.background = colour;
    return element("span", {}, patch, element("bdi", {}, text));
  };
  byId(id).replaceChildren(...entries.map(entry));
}

// Each entry is a value and its text. What was chosen stays so, if it is still on offer.
function offer(id, entries) {
  const [select, chosen] = [byId(id), byId(id).value];
  select.replaceChildren(...entries.map(([value, text]) => element("option", { value, selected: `${value}` === chosen }, text)));
}

// Has `draw` run again on a change. It is given a test of whether it is still the newest.
function redrawn(draw) {
  let newest = 0;
  return async () => {
    const own = ++newest;
    await draw(() => own === newest);
  };
}

// A box that calls `show` with the first few of a long list's items that have its text, and with a note on the rest.
function searchBox(items, nameOf, show) {
  const box = element("input", { type: "search", placeholder: "Find a name", ariaLabel: "Find a name", hidden: items.length <= 12 });
  box.oninput = () => {
    const found = items.filter((item) => nameOf(item).toLowerCase().includes(box.value.toLowerCase()));
    const rest = found.length > ROWS_SHOWN && element("p", { className: "note" }, `The first ${ROWS_SHOWN} of ${number(found.length)} are shown.`);
    show(found.slice(0, ROWS_SHOWN), rest || "");
  };
  box.oninput();
  return box;
}

// A table whose rows each have a name and then numbers. A click on a heading sorts it.
function showTable(id, headings, rows, sortedBy = undefined) {
  const place = element("div", { className: "scroll" });
  const sort = (at) => rows.sort((a, b) => (at ? (b[at] ?? -1e300) - (a[at] ?? -1e300) : a[0].localeCompare(b[0], "en", { numeric: true })));
  if (sortedBy) sort(sortedBy);
  const heading = (text, at) => element("th", {}, element("button", { onclick: () => (sort(at), box.oninput()) }, text));
  const cell = (value, at) => element("td", {}, at ? number(value, Math.abs(value) < 1000 ? 3 : 0) : element("bdi", {}, value));
  const box = searchBox(rows, (row) => row[0], (shown, rest) => {
    const body = element("tbody", {}, ...shown.map((row) => element("tr", {}, ...row.map(cell))));
    place.replaceChildren(element("table", {}, element("thead", {}, element("tr", {}, ...headings.map(heading))), body), rest);
  });
  byId(id).replaceChildren(box, place);
}

// Boxes to tick, one for each name. It returns the set of those that are ticked.
function showPicker(id, names, first, onChange) {
  const [ticked, place] = [new Set(first), element("div", {})];
  const line = (name) => {
    const onchange = (event) => (event.target.checked ? ticked.add(name) : ticked.delete(name), onChange());
    return element("label", {}, element("input", { type: "checkbox", checked: ticked.has(name), onchange }), " ", element("bdi", {}, name));
  };
  const box = searchBox(names, (name) => name, (shown, rest) => place.replaceChildren(...shown.map(line), rest));
  byId(id).replaceChildren(byId(id).firstElementChild, box, place);
  return ticked;
}

// About `count` round numbers from `least` to `most`. Without `steps` to choose from, those are 1, 2 or 5 times a power of ten.
function ticks(least, most, count, steps = []) {
  const rough = (most - least || 1) / count;
  const step = [...steps, ...[1, 2, 5, 10].map((factor) => factor * 10 ** Math.floor(Math.log10(rough)))].find((it) => it >= rough);
  const first = Math.ceil(least / step);
  return Array.from({ length: Math.floor(most / step) - first + 1 }, (_, at) => Number(((first + at) * step).toPrecision(14)));
}

