//! One web page with a flood's results, which opens with no cluster and no network.
//!
//! The page's code is the same for all floods. Each map and table is a compressed *parcel* in it, which the browser unpacks
//! when it is shown. So no text of a user's is ever in the page's markup.

mod choice;
mod layers;
mod listing;
mod tables;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use ledgerline_flood_io::{Raster, ground_of_picture};
use serde_json::{Value, json};

use choice::Choice;
use listing::Listing;

const PAGE: &str = include_str!("page.html");
const STYLE: &str = include_str!("page.css");
const SCRIPTS: [&str; 4] =
    [include_str!("show.js"), include_str!("map.js"), include_str!("chart.js"), include_str!("page.js")];
/// The most compressed bytes of maps, and likewise of tables.
const BUDGET: usize = 20 << 20;

/// What a page holds besides its code.
#[derive(Default)]
struct Parcels {
    all: Vec<Vec<u8>>,
    /// How many bytes more it may take.
    room: usize,
    left_out: usize,
}

impl Parcels {
    /// Returns the parcel's number, if there is room for it. One that is like an earlier one takes none.
    fn add(&mut self, packed: Vec<u8>) -> Option<usize> {
        if let Some(same) = self.all.iter().position(|known| *known == packed) {
            return Some(same);
        }
        let Some(room) = self.room.checked_sub(packed.len()) else {
            self.left_out += 1;
            return None;
        };
        self.room = room;
        self.all.push(packed);
        Some(self.all.len() - 1)
    }
}

fn pack(bytes: &[u8]) -> Vec<u8> {
    let mut compressor = libdeflater::Compressor::default();
    let mut packed = vec![0; compressor.zlib_compress_bound(bytes.len())];
    let len = compressor.zlib_compress(bytes, &mut packed).expect("it has room for any outcome");
    packed.truncate(len);
    packed
}

/// Those of a run's files that its page is made from.
pub fn needs(files: &[String]) -> Vec<String> {
    Choice::among(files, &[]).map(|choice| choice.files()).unwrap_or_default()
}

/// The page for the results in a folder. It has the maps of some `members`, or of the first few if none is named.
pub fn page(results: &Path, title: &str, members: &[String]) -> Result<String> {
    let listing = Listing::of(results)?;
    let (files, report) = (&listing.files, &listing.report);
    let choice = Choice::among(files, members)?;
    ensure!(!choice.folders.is_empty(), "{} has no results of a flood", results.display());
    listing.check(results, &choice.files())?;
    let json = |file: &str| -> Result<Value> {
        let text = files
            .binary_search_by(|it| it.as_str().cmp(file))
            .is_ok()
            .then(|| fs::read(results.join(file)))
            .transpose()?;
        text.map_or(Ok(Value::Null), |text| serde_json::from_slice(&text)).with_context(|| format!("{file} is damaged"))
    };
    let mut folders = Vec::new();
    for folder in &choice.folders {
        folders.push(
            json!({ "name": folder, "volume": json(&choice::path(folder, "volume.json"))?, "maps": {}, "tables": {} }),
        );
    }

    let (mut parcels, mut grid) = (Parcels { room: BUDGET, ..Parcels::default() }, Value::Null);
    for (folder, name) in &choice.maps {
        let file = results.join(choice::path(&choice.folders[*folder], name));
        let raster = Raster::open(&file).map_err(anyhow::Error::msg)?;
        if grid.is_null() {
            let picture = choice.picture.as_ref().map(|file| fs::read(results.join(file))).transpose()?;
            let ground = picture
                .map(|png| ground_of_picture(&png, raster.grid()))
                .transpose()
                .context("max_depth.png is damaged")?;
            grid = layers::describe(&raster, ground.and_then(|(png, factor)| Some((parcels.add(pack(&png))?, factor))));
        }
        // Reading a large map takes seconds, so none is read once one has not fitted.
        let layer = (parcels.left_out == 0).then(|| layers::shrunk(&raster, name)).transpose()?;
        match layer.map(|(bytes, step)| (parcels.add(pack(&bytes)), step)) {
            Some((Some(parcel), step)) => folders[*folder]["maps"][name] = json!({ "parcel": parcel, "step": step }),
            Some((None, _)) => {}
            None => parcels.left_out += 1,
        }
    }
    let maps_left_out = std::mem::take(&mut parcels.left_out);
    parcels.room = BUDGET;
    for some in choice.tables.chunks(tables::AT_ONCE) {
        let read = |(folder, name): &(usize, String)| {
            tables::read(&results.join(choice::path(&choice.folders[*folder], name)))
        };
        for ((folder, name), table) in some.iter().zip(ledgerline_files::in_parallel(some, read)?) {
            folders[*folder]["tables"][name] = json!({ "parcel": parcels.add(table.packed), "figure": table.figure });
        }
    }

    let run = ["notes", "error", "provenance"].map(|key| (key.to_owned(), report[key].clone()));
    let index = json!({
        "title": title, "grid": grid, "folders": folders, "run": Value::from_iter(run),
        "left_out": { "maps": maps_left_out, "tables": parcels.left_out, "not_fetched": listing.not_fetched },
    });
    parcels.all.push(pack(index.to_string().as_bytes()));
    let encode = |packed: &Vec<u8>| base64::engine::general_purpose::STANDARD.encode(packed);
    let data = String::from_iter(
        parcels.all.iter().map(|it| format!("<script type=\"text/plain\">{}</script>\n", encode(it))),
    );
    Ok(PAGE.replace("/*STYLE*/", STYLE).replace("/*SCRIPTS*/", &SCRIPTS.concat()).replace("<!--PARCELS-->", &data))
}
