// What the run's program shows of itself: its figures, and a small map.

import { byId, colourKey, element, fill } from "./show.js";

// From nothing to the most. They are the depth classes of a flood's picture.
const SHADES = "#dad6b0 #b0e2f4 #84cbee #56aee4 #308dd4 #1c6bbe #16489e #1e2874 #3e0c54 #1a0524".split(" ");

export function showReadout({ figures, map }) {
  const figure = ([label, value]) => element("div", {}, element("dt", {}, label), element("dd", {}, value));
  fill("figures", ...figures.map(figure));
  byId("picture").hidden = !map?.rows.length;
  if (!map?.rows.length) return;
  fill("caption", map.caption);
  fill("shades", colourKey(map.key.map((text, shade) => [SHADES[shade], text])));
  const canvas = Object.assign(document.querySelector("canvas"), { width: map.rows[0].length, height: map.rows.length });
  const pen = canvas.getContext("2d");
  map.rows.forEach((row, y) =>
    [...row].forEach((shade, x) => {
      pen.fillStyle = SHADES[shade];
      pen.fillRect(x, y, 1, 1);
    }),
  );
}
