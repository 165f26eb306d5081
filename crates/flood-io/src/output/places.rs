//! `places.geojson`: where the solver has the gauges, the sections and the structures.

use serde_json::{Value, json};

use super::stretches::collection;
use crate::{Cell, Face, Scenario};

impl Scenario {
    /// The bytes of that file, if it has any of those. Beside the features it has the `start`, if there is one.
    pub fn places(&self) -> Option<Vec<u8>> {
        let grid = self.terrain.grid();
        let on_map = |[east, south]: [f64; 2]| {
            [grid.west + east * grid.cell_width, grid.north - south * grid.cell_height]
                .map(|at| (at * 1e3).round() / 1e3)
        };
        let cells =
            |cells: &[Cell]| Vec::from_iter(cells.iter().map(|it| on_map([it.col as f64 + 0.5, it.row as f64 + 0.5])));
        let faces = |faces: &[Face]| Vec::from_iter(faces.iter().map(|face| on_map(face.middle())));
        let mut all = Vec::new();
        let mut add = |kind: &str, name: Option<&String>, points: Vec<[f64; 2]>, readings: &str| {
            let geometry = match &points[..] {
                [] => return,
                [point] => json!({ "type": "Point", "coordinates": point }),
                line => json!({ "type": "LineString", "coordinates": line }),
            };
            let mut properties = json!({ "kind": kind, "name": name });
            if let Some(observed) = self.observed.iter().find(|it| it.file == readings && Some(&it.name) == name) {
                properties["observed"] = json!(observed.series.points());
            }
            all.push(json!({ "type": "Feature", "properties": properties, "geometry": geometry }));
        };
        self.gauges.iter().for_each(|it| add("gauge", Some(&it.name), cells(&[it.cell]), "levels.csv"));
        self.sections.iter().for_each(|it| add("section", Some(&it.name), faces(&it.faces), "sections.csv"));
        self.weirs.iter().for_each(|it| add("weir", None, faces(&it.faces), ""));
        self.culverts.iter().for_each(|it| add("culvert", Some(&it.name), cells(&it.ends), ""));
        for pump in &self.pumps {
            add("pump", Some(&pump.name), cells(&Vec::from_iter([pump.intake].into_iter().chain(pump.outlet))), "");
        }
        self.bridges.iter().for_each(|it| add("bridge", Some(&it.name), faces(&it.faces), ""));
        let start = self.start.as_deref().and_then(crate::table::Start::read);
        let start = start.map(|start| ("start", Value::from(start.text_after(0.0))));
        (!all.is_empty()).then(|| collection(all.into_iter(), &self.terrain, start))
    }
}
