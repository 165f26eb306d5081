//! `sewer_peaks.csv`.

use ledgerline_sewer::{Network, Water};

use super::tables::as_text;

/// The bytes of the file, which has a row for each node and link.
pub fn sewer_peaks(network: &Network, water: &Water) -> Vec<u8> {
    const IN_MEMORY: &str = "writing to memory can't fail";
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record(["name", "kind", "level_m", "spilt_m3", "flow_m3_s"]).expect(IN_MEMORY);
    for (node, store) in network.nodes.iter().zip(&water.nodes) {
        let [level_m, spilt_m3] =
            [node.invert_m + f64::from(store.peak_m), store.spilt_m3].map(|it| (it as f32).to_string());
        csv.write_record([&as_text(&node.name), "node", &level_m, &spilt_m3, ""]).expect(IN_MEMORY);
    }
    for (link, flow) in network.links.iter().zip(&water.links) {
        csv.write_record([&as_text(&link.name), "link", "", "", &flow.peak_m3_s.to_string()]).expect(IN_MEMORY);
    }
    csv.into_inner().expect(IN_MEMORY)
}
