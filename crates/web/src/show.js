// Building the page. Strings only ever become text nodes, so nothing that a user wrote is taken for markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.filter(Boolean));
  return made;
}

// Changes only what differs, so that a link keeps its focus, and a click that spans a refresh still lands.
export function fill(id, ...children) {
  const focused = document.activeElement;
  mend(byId(id), element("div", {}, ...children));
  if (focused?.isConnected && focused !== document.activeElement) focused.focus({ preventScroll: true });
}

// Gives `place` the children of `fresh`. One of its own stays if it has the tag and the id of a fresh one.
function mend(place, fresh) {
  const kind = (node) => `${node.nodeName} ${node.id}`;
  const spare = Map.groupBy([...place.childNodes].reverse(), kind);
  const wanted = [...fresh.childNodes].map((child) => {
    const old = spare.get(kind(child))?.pop();
    if (old && !old.isEqualNode(child)) copy(old, child);
    return old ?? child;
  });
  for (const old of [...spare.values()].flat()) old.remove();
  let next = place.firstChild;
  for (const child of wanted) {
    if (child === next) next = next.nextSibling;
    else place.insertBefore(child, next);
  }
}

function copy(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) return void (old.data = fresh.data);
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    // The page's security policy allows a style only as a property.
    if (name === "style") old.style.cssText = value;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  mend(old, fresh);
}

// Each entry is a colour and what it stands for.
export function colourKey(entries) {
  const entry = ([colour, text]) => {
    const patch = element("i", {});
    patch.style.background = colour;
    return element("span", {}, patch, element("bdi", {}, text));
  };
  return element("p", { className: "key" }, ...entries.map(entry));
}

export const note = (text) => element("p", { className: "note" }, text);
export const badge = (state) => element("span", { className: `badge ${state}` }, state);

// Each row is an array of cells, and `properties` gives those of the row with this index.
export function table(headings, rows, properties = () => ({})) {
  const head = element("tr", {}, ...headings.map((heading) => element("th", {}, heading)));
  const row = (cells, index) => element("tr", properties(index), ...cells.map((cell) => element("td", {}, cell)));
  return element("table", {}, element("thead", {}, head), element("tbody", {}, ...rows.map(row)));
}

export const number = (value) => value.toLocaleString("en");
export const count = (value, noun, nouns = `${noun}s`) => `${number(value)} ${value === 1 ? noun : nouns}`;
export const percent = (share) => (share === null ? "" : `${Math.floor(100 * share)}%`);

export function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, value)) / 10));
  return power ? `${(value / 1024 ** power).toFixed(1)} ${"KMGTP"[power - 1]}iB` : `${value} B`;
}

export function duration(seconds) {
  const whole = Math.max(0, Math.round(seconds));
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor(whole / 60) % 60} min`;
}
