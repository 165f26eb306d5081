// The map: the shaded ground, one layer of results, the places, and coordinates along the frame.

const BLUES = ["#b0e2f4", "#84cbee", "#56aee4", "#308dd4", "#1c6bbe", "#16489e", "#1e2874", "#3e0c54"];
const REDS = ["#ffe9a8", "#fdc161", "#f58b3c", "#dc4a26", "#a3142a", "#5c0a2e"];
const rising = (bounds, colours, unit) => bounds.map((from, at) => [from, colours[at], `from ${from}${unit}`]);
const DEPTHS = { unit: " m", classes: rising([0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10], BLUES, " m") };
// A class has its least value, its colour and its text. One with no colour is left clear.
const LAYERS = {
  "max_depth.tif": { title: "Greatest depth", ...DEPTHS },
  "level_change.tif": {
    title: "Change of the greatest level",
    unit: " m",
    classes: [
      [-Infinity, "#1b5e9c", "over 0.3 m lower"], [-0.3, "#5aa2cf", "over 0.1 m lower"], [-0.1, "#b5d9ea", "over 0.01 m lower"],
      [-0.01, "#e8e8e8", "within 0.01 m"],
      [0.011, "#fbc9a3", "over 0.01 m higher"], [0.101, "#ee8152", "over 0.1 m higher"], [0.301, "#b3202c", "over 0.3 m higher"],
    ],
  },
  "wet_change.tif": { title: "Change of the flooded area", classes: [[-1, "#1b8a5a", "no longer flooded"], [0], [1, "#c2185b", "newly flooded"]] },
  "flooded_share.tif": { title: "Share of the cases that flood", unit: "", classes: rising([0.001, 0.05, 0.1, 0.25, 0.5, 0.9], BLUES, "") },
  "hazard_class.tif": { title: "Hazard class", classes: REDS.map((colour, at) => [at + 1, colour, `class ${at + 1}`]) },
  "max_hazard.tif": { title: "Greatest depth times speed", unit: " m²/s", classes: rising([0.05, 0.3, 0.6, 1, 2, 4], REDS, " m²/s") },
  "max_speed.tif": { title: "Greatest speed", unit: " m/s", classes: rising([0.25, 0.5, 1, 2, 3, 5], REDS, " m/s") },
};
const PLACES = { gauge: "#111111", section: "#7b3fb5", weir: "#8a4b08", culvert: "#d81b60", pump: "#00796b", bridge: "#e65100" };
const [FRAME_LEFT, FRAME_BOTTOM, LABELS_MAX, NODATA] = [74, 24, 40, -32768];

const layerOf = (name) => LAYERS[name] ?? { title: `Depth of ${name.slice(6, -5)} years`, ...DEPTHS };
const classOf = (layer, value) => layer.classes.findLast(([from]) => value >= from - 1e-9);

// A map's values, and its picture.
async function loadLayer(grid, name, { parcel, step }) {
  const bytes = new Uint8Array(await unpack(parcel).arrayBuffer());
  const [layer, values] = [layerOf(name), new Int16Array(bytes.length / 2)];
  const colours = Uint32Array.from({ length: 65536 }, (_, at) => {
    const colour = at && classOf(layer, (at + NODATA) * step)?.[1];
    return colour ? parseInt(`ff${colour.slice(5)}${colour.slice(3, 5)}${colour.slice(1, 3)}`, 16) : 0;
  });
  const image = new ImageData(Math.ceil(grid.cols / grid.factor), Math.ceil(grid.rows / grid.factor));
  const pixels = new Uint32Array(image.data.buffer);
  for (let at = 0; at < values.length; at++) {
    values[at] = bytes[at] | (bytes[values.length + at] << 8);
    pixels[at] = colours[values[at] - NODATA];
  }
  return { ...layer, values, step, picture: await createImageBitmap(image) };
}

async function showMap({ grid, folders, left_out }) {
  const mapped = folders.filter((folder) => Object.keys(folder.maps).length);
  if (!mapped.length) return;
  byId("maps").hidden = false;
  const canvas = byId("map");
  const ground = grid.ground && (await createImageBitmap(await unpack(grid.ground.parcel).blob()));
  // The view has the map's x and y at its middle, and its pixels to a unit of those.
  let [view, layer, places, clicked] = [];
  const size = () => [canvas.clientWidth - FRAME_LEFT, canvas.clientHeight - FRAME_BOTTOM];
  const onScreen = ([x, y]) => [FRAME_LEFT + size()[0] / 2 + (x - view.x) * view.scale, size()[1] / 2 - (y - view.y) * view.scale];
  const onMap = (left, top) => [view.x + (left - FRAME_LEFT - size()[0] / 2) / view.scale, view.y - (top - size()[1] / 2) / view.scale];
  const wholeScale = () => Math.min(size()[0] / grid.cols, size()[1] / grid.rows) / grid.cell;
  const seeAll = () => (view = { x: grid.west + (grid.cols * grid.cell) / 2, y: grid.north - (grid.rows * grid.cell) / 2, scale: wholeScale() });

  function drawPlaces(pen) {
    const [width, height] = size();
    const lines = places.map((place) => [place.properties, [place.geometry.coordinates].flat(place.geometry.type === "Point" ? 0 : 1).map(onScreen)]);
    const seen = lines.filter(([, points]) => points.some(([x, y]) => x > FRAME_LEFT && x < FRAME_LEFT + width && y > 0 && y < height));
    pen.lineCap = pen.lineJoin = "round";
    for (const [kind, colour] of Object.entries(PLACES).reverse()) {
      const path = new Path2D();
      for (const [, points] of lines.filter(([place]) => place.kind === kind)) {
        path.moveTo(...points[0]);
        points.forEach(([x, y]) => path.lineTo(x + 0.01, y));
      }
      const thickness = (["gauge", "pump", "culvert"].includes(kind) ? 7 : 3) / (seen.length > 10 * LABELS_MAX ? 3 : 1);
      for (const [strokeStyle, lineWidth] of [["#fff", 1.3 * thickness + 1], [colour, thickness]]) Object.assign(pen, { strokeStyle, lineWidth }).stroke(path);
    }
    Object.assign(pen, { strokeStyle: "#fff", lineWidth: 3, fillStyle: "#111", textAlign: "left" });
    const taken = [];
    for (const [{ name }, points] of seen.filter(([place]) => place.name && (seen.length <= LABELS_MAX || place.kind === "gauge")).slice(0, LABELS_MAX)) {
      const [x, y, text] = [points[0][0] + 8, points[0][1] - 6, name.slice(0, 40)];
      const end = x + pen.measureText(text).width;
      if (taken.some(([from, to, top]) => from < end && x < to && Math.abs(top - y) < 13)) continue;
      taken.push([x, end, y]);
      pen.strokeText(text, x, y);
      pen.fillText(text, x, y);
    }
  }

  function draw() {
    const [[width, height], pen] = [size(), canvas.getContext("2d")];
    [canvas.width, canvas.height] = [canvas.clientWidth * devicePixelRatio, canvas.clientHeight * devicePixelRatio];
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "12px system-ui, sans-serif";
    pen.save();
    pen.rect(FRAME_LEFT, 0, width, height);
    pen.clip();
    for (const [picture, factor] of [[ground, grid.ground?.factor], [layer.picture, grid.factor]].filter(([picture]) => picture)) {
      const pixel = factor * grid.cell * view.scale;
      Object.assign(pen, { imageSmoothingEnabled: pixel < 1 || picture === ground, imageSmoothingQuality: "high" });
      pen.drawImage(picture, ...onScreen([grid.west, grid.north]), picture.width * pixel, picture.height * pixel);
    }
    drawPlaces(pen);
    if (clicked) Object.assign(pen, { strokeStyle: "#111", lineWidth: 2 }).strokeRect(...onScreen(clicked).map((at) => at - 5), 10, 10);
    pen.restore();
    Object.assign(pen, { strokeStyle: "#5a6675", fillStyle: "#5a6675", lineWidth: 1, textAlign: "center" }).strokeRect(FRAME_LEFT + 0.5, 0.5, width - 1, height);
    const [[west, north], [east, south]] = [onMap(FRAME_LEFT + 30, 8), onMap(FRAME_LEFT + width - 30, height - 8)];
    for (const x of ticks(west, east, width / 130)) {
      pen.fillRect(onScreen([x, 0])[0], height, 1, 5);
      pen.fillText(x, onScreen([x, 0])[0], height + 18);
    }
    pen.textAlign = "right";
    for (const y of ticks(south, north, height / 90)) {
      pen.fillRect(FRAME_LEFT - 5, onScreen([0, y])[1], 5, 1);
      pen.fillText(y, FRAME_LEFT - 8, onScreen([0, y])[1] + 4);
    }
  }

  function tell() {
    if (!clicked) return;
    const [col, row] = [clicked[0] - grid.west, grid.north - clicked[1]].map((far) => Math.floor(far / grid.cell));
    const isOnGrid = col >= 0 && col < grid.cols && row >= 0 && row < grid.rows;
    const stored = isOnGrid ? layer.values[Math.floor(row / grid.factor) * layer.picture.width + Math.floor(col / grid.factor)] : NODATA;
    const value = stored * layer.step;
    const figure = layer.unit === undefined ? (classOf(layer, value)?.[2] ?? "none") : value.toFixed(layer.step < 0.01 ? 3 : 2) + layer.unit;
    const text = stored === NODATA ? "no value" : (Math.abs(stored) === -NODATA - 1 ? "beyond " : "") + figure;
    byId("clicked").textContent = `${layer.title} at x = ${clicked[0].toFixed(1)}, y = ${clicked[1].toFixed(1)}: ${text}`;
  }

  function zoom(by, [x, y] = [view.x, view.y]) {
    const scale = Math.max(wholeScale() / 2, Math.min(view.scale * by, Math.max(80 / grid.cell, wholeScale())));
    view = { x: x + ((view.x - x) * view.scale) / scale, y: y + ((view.y - y) * view.scale) / scale, scale };
    draw();
  }

  const choose = redrawn(async (isNewest) => {
    const folder = mapped[byId("map-member").value];
    const rank = (name) => (Object.hasOwn(LAYERS, name) ? Object.keys(LAYERS).indexOf(name) : 1 - 1 / (1 + parseFloat(name.slice(6))));
    offer("map-layer", Object.keys(folder.maps).sort((a, b) => rank(a) - rank(b)).map((name) => [name, layerOf(name).title]));
    const [name, withPlaces] = [byId("map-layer").value, folder.volume ? folder : folders.find((it) => it.tables["places.geojson"])];
    const loaded = [await loadLayer(grid, name, folder.maps[name]), (await tableOf(withPlaces, "places.geojson"))?.features ?? []];
    if (!isNewest()) return;
    [layer, places] = loaded;
    showKey("map-key", layer.classes.filter(([, colour]) => colour).map(([, ...entry]) => entry));
    showKey("place-key", Object.entries(PLACES).filter(([kind]) => places.some((it) => it.properties.kind === kind)).map((it) => it.reverse()));
    draw();
    tell();
    canvas.dataset.shows = `${folder.name}/${name}`;
  });

  const [pixel_m, unmapped] = [grid.factor * grid.cell * grid.unit_m, folders.length - mapped.length];
  byId("map-note").textContent = [
    `Coordinates are ${grid.epsg ? `in EPSG:${grid.epsg}` : "the terrain's"}.`,
    grid.factor > 1 && `Each pixel has the greatest value within a square of ${number(pixel_m)} m.`,
    unmapped > 0 && `${number(unmapped)} more cases have no map here.`,
    left_out.maps > 0 && `This page had no room for ${number(left_out.maps)} of the maps.`,
  ].filter(Boolean).join(" ");
  offer("map-member", mapped.map((folder, at) => [at, folder.name || "All together"]));
  byId("map-members").hidden = folders.length === 1;
  seeAll();
  await choose();
  byId("map-member").onchange = byId("map-layer").onchange = choose;
  [byId("zoom-in").onclick, byId("zoom-out").onclick, byId("zoom-all").onclick] = [() => zoom(2), () => zoom(0.5), () => (seeAll(), draw())];
  canvas.onwheel = (event) => (event.preventDefault(), zoom(event.deltaY < 0 ? 1.25 : 0.8, onMap(event.offsetX, event.offsetY)));
  canvas.onpointerdown = (down) => {
    const from = { ...view };
    const moved = (event) => [event.clientX - down.clientX, event.clientY - down.clientY];
    canvas.setPointerCapture(down.pointerId);
    canvas.onpointermove = (event) => {
      view = { ...from, x: from.x - moved(event)[0] / from.scale, y: from.y + moved(event)[1] / from.scale };
      draw();
    };
    canvas.onpointercancel = () => (canvas.onpointermove = null);
    canvas.onpointerup = (event) => {
      canvas.onpointermove = null;
      if (Math.hypot(...moved(event)) < 4) clicked = onMap(event.offsetX, event.offsetY);
      draw();
      tell();
    };
  };
  addEventListener("resize", draw);
}

