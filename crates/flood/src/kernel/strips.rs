//! What the strips of a face of [sub-grid terrain](crate::subgrid) mean for its flow. All here is a pure function of lanes.
//!
//! The wet strips count as one rectangular *channel* that has their area and their critical flow. The momentum equation
//! then treats that as it treats any face.

use fearless_simd::Fallback;
use fearless_simd::prelude::*;

use super::lanes::Lanes;
use super::vector::SIDE;
use super::{U, V};
use crate::subgrid::tables::{Entry, Table, Tables};

/// A depth that is as good as none, and can be divided by.
const LEAST_M: f32 = 1e-12;

/// The strips of a part's east and south faces.
#[derive(Clone, Copy)]
pub struct Strips<'a, S: Simd> {
    simd: S,
    table: Table<'a>,
    part: usize,
}

/// The channel that stands for a face's wet strips.
#[derive(Clone, Copy)]
pub struct Channel<T> {
    /// Its depth.
    pub depth: T,
    /// Its width, as a share of the face's.
    pub width: T,
    /// Its Manning's n, if the roughness varies.
    pub manning: Option<T>,
}

impl<'a, S: Simd> Strips<'a, S> {
    /// Those of a patch's table.
    #[inline(always)]
    pub fn new(simd: S, table: Table<'a>, part: usize) -> Self {
        Self { simd, table, part }
    }

    #[inline(always)]
    fn get(&self, east: &Entry, south: &Entry) -> Lanes<S, 2> {
        let at = self.part * S::f32s::LEN;
        Lanes::load(self.simd, east, at).and(Lanes::load(self.simd, south, at))
    }

    /// The share of a face that one strip is.
    #[inline(always)]
    fn share(&self) -> f32 {
        1.0 / self.table.strips[U].len() as u8 as f32
    }

    /// The width of one strip, over the side of a cell.
    #[inline(always)]
    fn width(&self) -> Lanes<S, 2> {
        self.get(&self.table.widening[U], &self.table.widening[V]).mul_add(self.share(), self.share())
    }

    /// The height of the lowest. Like all levels here, it is over the higher of the two cells' beds.
    #[inline(always)]
    pub fn lowest(&self) -> Lanes<S, 2> {
        self.get(&self.table.strips[U][0], &self.table.strips[V][0])
    }

    /// The wet area at a level, over the face's width.
    #[inline(always)]
    pub fn area(&self, level: Lanes<S, 2>) -> Lanes<S, 2> {
        let mut sum = level.all(0.0);
        for (east, south) in self.table.strips[U].iter().zip(self.table.strips[V]) {
            sum = sum + (level - self.get(east, south)).max(0.0);
        }
        sum * self.width()
    }

    /// The channel at a level.
    ///
    /// Each strip counts by its depth to the power of 3/2. That is exact for critical flow. Manning's law has 5/3, which
    /// would cost twice as much, and give the channel up to 3% more flow.
    #[inline(always)]
    pub fn channel(&self, level: Lanes<S, 2>) -> Channel<Lanes<S, 2>> {
        let Table { strips, per_n, .. } = self.table;
        let [mut area, mut flow, mut eased] = [level.all(LEAST_M); 3];
        for (strip, (east, south)) in strips[U].iter().zip(strips[V]).enumerate() {
            let depth = (level - self.get(east, south)).max(0.0);
            let own = depth * depth.sqrt();
            (area, flow) = (area + depth, flow + own);
            if let (Some(east), Some(south)) = (per_n[U].get(strip), per_n[V].get(strip)) {
                eased = eased + own * self.get(east, south);
            }
        }
        let root = flow / area;
        let (depth, manning) = (root * root, if per_n[U].is_empty() { None } else { Some(flow / eased) });
        Channel { depth, width: area * self.width() / depth, manning }
    }

    /// The depth that flows in the `channel` of the upwind `level`, given the `fall` to the next level, and the upwind `volume`.
    ///
    /// On a slope, a cell's flat water lies deepest at its low side, and would leave too fast. So the face takes the level
    /// halfway down the fall. But it keeps the cell's mean depth, or all that it has if that is less, as on a crest.
    #[inline(always)]
    pub fn flowing(&self, channel: &Channel<Lanes<S, 2>>, [level, fall, volume]: [Lanes<S, 2>; 3]) -> Lanes<S, 2> {
        let area = self.area(level - fall.max(0.0) * 0.5).max(volume);
        (area / channel.width).max(channel.depth * self.share()).min(channel.depth)
    }
}

/// The channel of one face with the depth that [flows](Strips::flowing), given its layer, and its cell's row and column in the tile.
pub fn of_face(tables: &Tables<'_>, (layer, row, col): (usize, usize, usize), water: [f32; 3]) -> Channel<f32> {
    let simd = Fallback::new();
    let strips = Strips::new(simd, tables.at(row / SIDE, col / SIDE), row % SIDE);
    let water = water.map(|value| strips.lowest().all(value));
    let (channel, own) = (strips.channel(water[0]), |lanes: Lanes<_, 2>| lanes.nth(layer).lane(col % SIDE));
    Channel {
        depth: own(strips.flowing(&channel, water)),
        width: own(channel.width),
        manning: channel.manning.map(own),
    }
}

/// The heights of its strips, the lowest first. Without tables, it is one strip on the higher bed.
#[inline]
pub fn heights<'a>(
    tables: &Tables<'a>,
    (layer, row, col): (usize, usize, usize),
) -> impl ExactSizeIterator<Item = f32> + Clone + use<'a> {
    let entries = if tables.are_some() { tables.at(row / SIDE, col / SIDE).strips[layer] } else { &[[0.0; _]] };
    entries.iter().map(move |entry| entry[super::sheet::place(row, col)])
}

/// That of the lowest.
#[inline]
pub fn sill(tables: &Tables<'_>, face: (usize, usize, usize)) -> f32 {
    heights(tables, face).next().expect("a face has a strip")
}
