//! The `[sewer]` table: a network from a SWMM file, with its nodes found on the terrain.

use std::collections::HashMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_sewer::{Network, Node, Role};
use serde::Deserialize;
use toml::Spanned;

use super::Scenario;
use super::document::{Document, Number};
use super::inputs::Inputs;
use crate::{Cell, Error, Result, Series, table, text};

/// Every node holds the tables of readings as it writes them.
const READINGS_MAX: f64 = 5e7;

/// The networks that an ensemble's members have read, by their files and by whether subcatchments are ignored.
pub(super) type Networks = HashMap<(PathBuf, bool), Arc<Network>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SewerKeys {
    swmm: Spanned<String>,
    subcatchments: Option<Subcatchments>,
    sealed: Option<Vec<Spanned<String>>>,
    opening_m2: Option<Number>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Subcatchments {
    Ignore,
}

/// A sewer under the terrain.
#[derive(Clone)]
pub struct Sewer {
    /// Its nodes and links.
    pub network: Arc<Network>,
    /// Each node's cell, if it is within the terrain's grid and has no level of its own. It may be nodata.
    pub cells: Arc<[Option<Cell>]>,
    /// For each node, whether it keeps the street's water out, and holds its own up to its top.
    pub sealed: Arc<[bool]>,
    /// The area through which a junction trades water with its cell.
    pub opening_m2: f64,
    /// The network's time series, in its file's units, with their names.
    pub series: Vec<(String, Series)>,
    file: PathBuf,
}

impl Sewer {
    /// An error on a node's line of the file.
    pub fn error(&self, node: &Node, what: impl Display) -> Error {
        Error::on_line(&self.file, node.line, format_args!("{:?} {what}", node.name))
    }
}

impl Scenario {
    /// Call it once the weirs and the readings' times are known.
    pub(super) fn read_sewer(&mut self, document: &Document, keys: &SewerKeys, inputs: &mut Inputs) -> Result<()> {
        let (file, ignores) = (inputs.file(&keys.swmm, "swmm", keys.swmm.get_ref())?, keys.subcatchments.is_some());
        let network = match inputs.shared.networks.get(&(file.clone(), ignores)) {
            Some(network) => Arc::clone(network),
            None => read(&file, ignores)?.into(),
        };
        inputs.shared.networks.insert((file.clone(), ignores), Arc::clone(&network));
        inputs.notes.extend_from_slice(&network.notes);
        if let Some((ours, theirs)) = inputs.run.start.zip(network.start())
            && ours.seconds_to_text(&theirs) != Ok(0.0)
        {
            let fix = "Give its START_DATE and START_TIME the scenario's `start`, and count its series from there";
            return Err(document.error(&keys.swmm, format_args!("the sewer's file starts at {theirs}. {fix}")));
        }
        let columns = network.nodes.len() + network.links.len();
        let shortest_s = self.duration_s * columns as f64 / READINGS_MAX;
        if self.output_every_s < shortest_s {
            let shortest_s = shortest_s.ceil();
            let what =
                format_args!("the sewer's tables have {columns} columns. Raise `output_every_s` to {shortest_s}");
            return Err(document.error(&keys.swmm, what));
        }
        check_series(&network, &inputs.run).map_err(|fault| fault.in_file(&file))?;
        let series = network.series.iter().map(|series| (series.name.clone(), Series::new(series.points().to_vec())));
        let mut sewer = Sewer {
            cells: Arc::default(),
            sealed: sealed(document, keys, &network, &mut inputs.notes)?.into(),
            opening_m2: document.optional("opening_m2", &keys.opening_m2, 0.001..=100.0)?.unwrap_or(network.manhole_m2),
            series: series.collect(),
            network,
            file,
        };
        let cell = |(node, &is_sealed): (&Node, &bool)| match node.place {
            None if node.role == Role::Junction && !is_sealed => {
                Err(sewer.error(node, "has no line in [COORDINATES], so its street is not known. Add one, or seal it"))
            }
            Some([x, y]) if node.role != Role::Sea && self.terrain.grid().cell_at(x, y).is_some() => self
                .cell_for([x, y])
                .map(Some)
                .map_err(|fault| sewer.error(node, format_args!("at x = {x}, y = {y} {fault}"))),
            _ => Ok(None),
        };
        sewer.cells = sewer.network.nodes.iter().zip(&*sewer.sealed).map(cell).collect::<Result<_>>()?;
        if sewer.cells.iter().all(Option::is_none) {
            let what =
                "none of the sewer's nodes is on the terrain. Give [COORDINATES] in the terrain's coordinate system";
            return Err(document.error(&keys.swmm, what));
        }
        self.sewer = Some(sewer);
        Ok(())
    }
}

fn read(file: &Path, ignores_subcatchments: bool) -> Result<Network> {
    let (text, is_in_a_code_page) = text::read_names(file)?;
    let mut network =
        Network::read(&text, ignores_subcatchments).map_err(|fault| Error::on_line(file, fault.line, fault.what))?;
    let mut names = network.nodes.iter().map(|node| &node.name).chain(network.links.iter().map(|link| &link.name));
    if let Some(name) = names.find(|name| is_in_a_code_page && !name.is_ascii()) {
        let fix = "If that is wrong, save it as UTF-8";
        network.notes.push(format!("the sewer's file is read as Windows-1252, with names such as {name:?}. {fix}"));
    }
    Ok(network)
}

/// Checks each series as a level or a flow of the scenario's own would be.
fn check_series(network: &Network, run: &table::Run) -> Result<(), table::Fault> {
    for series in &network.series {
        let point = |(&(time_s, value), &line)| table::Point { line, time_s, value };
        let points = Vec::from_iter(series.points().iter().zip(&series.lines).map(point));
        for (quantity, size) in [(&table::SEWER_STAGE, series.stage_m), (&table::SEWER_INFLOW, series.inflow_m3_s)] {
            let check = |size| table::check_listed(points.clone(), (quantity, size), series.is_dated, run);
            size.filter(|&size| size > 0.0).map(check).transpose().map_err(|fault| fault.of_key(&series.name))?;
        }
    }
    Ok(())
}

/// Which nodes are sealed: the storage units, and the junctions that `sealed` names or else those with a surcharge depth.
fn sealed(document: &Document, keys: &SewerKeys, network: &Network, notes: &mut Vec<String>) -> Result<Vec<bool>> {
    let mut all = Vec::from_iter(network.nodes.iter().map(|node| node.role == Role::Storage));
    let junctions = network.nodes.iter().enumerate().filter(|(_, node)| node.role == Role::Junction);
    let Some(names) = &keys.sealed else {
        let bolted = Vec::from_iter(junctions.filter(|(_, node)| node.surcharge_m > 0.0));
        bolted.iter().for_each(|&(number, _)| all[number] = true);
        notes.extend(bolted.first().map(|(_, first)| {
            format!(
                "the junctions that have a surcharge depth are sealed: {} of them, such as {:?}. To choose others, list \
                 them as `sealed` in [sewer]",
                bolted.len(),
                first.name
            )
        }));
        return Ok(all);
    };
    let numbers = HashMap::<_, _>::from_iter(junctions.map(|(number, node)| (node.name.to_ascii_uppercase(), number)));
    for name in names {
        let unknown = || document.error(name, format_args!("`sealed`: the sewer has no junction {:?}", name.get_ref()));
        all[*numbers.get(&name.get_ref().to_ascii_uppercase()).ok_or_else(unknown)?] = true;
    }
    Ok(all)
}
