// Building the page. Strings only ever become text nodes, so nothing that a user wrote is taken for markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.filter(Boolean));
  return made;
}

// Content that has not changed is left alone, so that it keeps its selection and focus.
export function fill(id, ...children) {
  const [place, fresh] = [byId(id), byId(id).cloneNode()];
  fresh.append(...children.filter(Boolean));
  if (!fresh.isEqualNode(place)) place.replaceChildren(...fresh.childNodes);
}

export const note = (text) => element("p", { className: "note" }, text);
export const badge = (state) => element("span", { className: `badge ${state}` }, state);

// Each row is an array of cells, and `chosen` is the index of one to highlight.
export function table(headings, rows, chosen) {
  const head = element("tr", {}, ...headings.map((heading) => element("th", {}, heading)));
  const row = (cells, index) =>
    element("tr", { className: index === chosen ? "chosen" : "" }, ...cells.map((cell) => element("td", {}, cell)));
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
