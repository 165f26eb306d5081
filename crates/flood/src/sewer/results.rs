//! Gathering the sewer's state and its readings from the blocks.

use bytemuck::Pod;
use ledgerline::{Flow, Result, Tile};
use ledgerline_flood_io::{self as io, Readings};
use ledgerline_sewer::{Overrun, Sewer, Water};

use super::{LEVELS, Pipes};
use crate::settings::MOST_READ_BYTES;
use crate::solve::Unstable;
use crate::tally::Tally;

impl Pipes {
    /// Waits for all the water, which is none if there is no sewer. No two calls have the same `moment`.
    pub fn water(&self, flow: &mut Flow, moment: &str) -> Result<Water> {
        let Some(laid) = &self.model.sewerage.laid else { return Ok(Water::default()) };
        let tiles = Vec::from_iter(self.blocks.values().map(|tiles| tiles.turns[self.turn]));
        let mut words = joined(flow, &self.model.own(&format!("{moment} sewer")), &tiles)?;
        let (mut water, mut rest) = (laid.first.clone(), &mut words[..]);
        for own in laid.holdings.values() {
            let (nodes, links) = own.split(rest.split_off_mut(..own.words()).expect("each has a tile"));
            own.nodes.iter().zip(nodes).for_each(|(&node, store)| water.nodes[node] = *store);
            own.links.iter().zip(links).for_each(|(&link, flow)| water.links[link] = *flow);
        }
        Ok(water)
    }

    /// Checks and writes the peaks, and adds the water that sewers began with and end with to the last tally.
    pub fn finish(&self, flow: &mut Flow, tally: &mut Tally) -> Result<()> {
        let (sewerage, water) = (&self.model.sewerage, self.water(flow, "last")?);
        tally.initial_m3 += sewerage.initial_m3;
        tally.sewer_outflow_m3 += sewerage.removed_m3;
        water.nodes.iter().for_each(|store| tally.stored_m3 += store.m3);
        if let Some(laid) = &sewerage.laid {
            check(&laid.sewer, &water)?;
            flow.write_file(&self.model.own("sewer_peaks.csv"), io::sewer_peaks(&laid.sewer.network, &water));
        }
        Ok(())
    }

    /// Its tables of readings, each with its file's name.
    pub fn tables(&self, flow: &mut Flow) -> Result<Vec<(&'static str, Readings)>> {
        let Some(laid) = &self.model.sewerage.laid else { return Ok(Vec::new()) };
        let (network, times_s) = (&laid.sewer.network, &self.model.gauge_times_s);
        let tiles = Vec::from_iter(self.blocks.values().map(|tiles| tiles.readings));
        let all = joined(flow, &self.model.own("sewer readings"), &tiles)?;
        let table = |names: Vec<String>| Readings {
            values: vec![0.0; names.len() * times_s.len()],
            names,
            times_s: times_s.clone(),
        };
        let mut tables = [
            table(network.nodes.iter().map(|node| node.name.clone()).collect()),
            table(network.links.iter().map(|link| link.name.clone()).collect()),
        ];
        let mut rest = &all[..];
        for (own, tile) in laid.holdings.values().zip(tiles) {
            let rows = rest.split_off(..tile.len()).expect("each has a tile");
            let columns = own.nodes.iter().map(|&node| (0, node)).chain(own.links.iter().map(|&link| (1, link)));
            for (column, (kind, number)) in columns.enumerate() {
                let values = &mut tables[kind].values[number * times_s.len()..][..times_s.len()];
                values.iter_mut().zip(rows[column..].iter().step_by(own.columns())).for_each(|(to, from)| *to = *from);
            }
        }
        Ok([LEVELS, "sewer_flows.csv"].into_iter().zip(tables).collect())
    }
}

/// Fails a flood whose sewer had heads that its steps could not follow.
fn check(sewer @ Sewer { network, step_s, .. }: &Sewer, water: &Water) -> Result<(), Unstable> {
    let Some(Overrun { node, link, step_s: shorter_s }) = sewer.overrun(water) else { return Ok(()) };
    Err(Unstable(format!(
        "the sewer's steps of {step_s} s can't follow the head at the link {:?}, where {:?} stood {:.0} m over its floor. Its \
         levels would be too low. If that node can overflow, give it its true depth. Otherwise add `max_dt_s = {}` to [solver]",
        network.links[link].name,
        network.nodes[node].name,
        water.nodes[node].peak_m,
        (shorter_s * 1e3).floor().max(1.0) / 1e3
    )))
}

/// Waits for some tiles, one after another. They are gathered into as few as can be read, since every read stops every node.
fn joined<T: Pod + Send + Sync>(flow: &mut Flow, name: &str, tiles: &[Tile<T>]) -> Result<Vec<T>> {
    let (most, mut len) = (MOST_READ_BYTES / size_of::<T>(), 0);
    let spans = Vec::from_iter(tiles.iter().map(|tile| (len, len += tile.len()).0..len));
    let gather = |start: usize| {
        let all = flow.tile::<T>(&format!("{name} {start}"), most.min(len - start), 0);
        let places =
            spans.partition_point(|span| span.end <= start)..spans.partition_point(|span| span.start < start + most);
        let (skipped, each) =
            (start - spans[places.start].start, Vec::from_iter(tiles[places].iter().map(|tile| tile.read())));
        flow.task("gather sewer", (each, all.fill()), move |(each, all)| {
            all.iter_mut().zip(each.into_iter().flatten().skip(skipped)).for_each(|(to, from)| *to = *from);
        });
        all
    };
    let gathered = Vec::from_iter((0..len).step_by(most).map(gather));
    Ok(gathered.into_iter().map(|all| flow.read(all)).collect::<Result<Vec<_>>>()?.concat())
}
