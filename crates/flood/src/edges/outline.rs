//! The terrain's outline: every face between the terrain and the outside.
//!
//! The outside is all beyond the raster's border, and the nodata that joins it. Each piece of terrain in it has a *ring*
//! of faces. Holes have none, so they are walls.

use std::collections::{HashMap, VecDeque};
use std::ops::{Index, Range};

use ledgerline::Result;
use ledgerline_flood_io::{Cell, Edge, Grid};

use super::cells::Cells;
use super::compass::{ALL, Point, clockwise, heading, opposite, step};

/// So many faces before a face, and so many after it, give the direction of a staircase.
const SMOOTHED: isize = 4;
/// A [run](Outline::run_around) goes on over so many faces that fail its test.
const MOST_SKIPPED: usize = 6;

/// A face of the outline.
#[derive(Clone, Copy)]
pub struct Post {
    pub cell: Cell,
    /// Which of that cell's faces it is.
    pub facing: Edge,
    /// The way that the outline faces there, if its steps are smoothed out.
    pub normal: Point,
    /// The side of the terrain that is nearest to that.
    pub side: Edge,
    /// Whether it is on the raster's border.
    pub is_on_border: bool,
    pub bed_m: f64,
    /// The number of its ring.
    pub ring: usize,
}

/// All faces, ring after ring, each ring clockwise. A face is known by its index.
#[derive(Default)]
pub struct Outline {
    pub posts: Vec<Post>,
    rings: Vec<Range<usize>>,
    indices: HashMap<(Cell, Edge), usize>,
}

impl Index<usize> for Outline {
    type Output = Post;

    fn index(&self, index: usize) -> &Post {
        &self.posts[index]
    }
}

impl Outline {
    /// Reads the outside, and the terrain along it.
    pub fn trace(grid: &Grid, beds: &Cells<'_>) -> Result<Self> {
        // Each row enters the outside at the west border, and wherever it leaves a ring.
        let mut outline = Self::default();
        let mut entries = VecDeque::from_iter((0..grid.rows).map(|row| Cell { row, col: 0 }));
        while let Some(entry) = entries.pop_front() {
            if let Some(cell) = beds.first_from(entry)?.filter(|&cell| outline.find(cell, Edge::West).is_none()) {
                let ring = outline.add_ring(grid, beds, cell)?;
                let exits = outline.posts[ring].iter().filter(|post| post.facing == Edge::East);
                entries.extend(exits.map(|post| step(post.cell, Edge::East, 1)));
            }
        }
        Ok(outline)
    }

    /// Follows the outline from a cell's west face until it comes back.
    fn add_ring(&mut self, grid: &Grid, beds: &Cells<'_>, first: Cell) -> Result<Range<usize>> {
        let (start, ring, mut cell, mut facing) = (self.posts.len(), self.rings.len(), first, Edge::West);
        while self.find(cell, facing).is_none() {
            let is_on_border = grid.window().index_of(step(cell, facing, 1)).is_none();
            let (normal, bed_m) = (heading(facing), beds.at(cell)?);
            self.indices.insert((cell, facing), self.posts.len());
            self.posts.push(Post { cell, facing, normal, side: facing, is_on_border, bed_m, ring });
            let (ahead, next) = (clockwise(facing), step(cell, clockwise(facing), 1));
            (cell, facing) = if beds.at(next)?.is_nan() {
                (cell, ahead)
            } else if beds.at(step(next, facing, 1))?.is_nan() {
                (next, facing)
            } else {
                (step(next, facing, 1), opposite(ahead))
            };
        }
        self.rings.push(start..self.posts.len());
        (start..self.posts.len()).for_each(|index| self.smooth(index));
        Ok(start..self.posts.len())
    }

    fn smooth(&mut self, index: usize) {
        let Post { facing, is_on_border, .. } = self[index];
        let near = (-SMOOTHED..=SMOOTHED).map(|by| self[self.moved(index, by)]).filter(|post| !post.is_on_border);
        let sum: Point = near.map(|post| heading(post.facing)).sum();
        if let Some(normal) = sum.try_normalize().filter(|_| !is_on_border) {
            let weight = |side: Edge| heading(side).dot(normal) + if side == facing { 1e-9 } else { 0.0 };
            let side = ALL.into_iter().max_by(|&a, &b| weight(a).total_cmp(&weight(b))).unwrap_or(facing);
            self.posts[index] = Post { normal, side, ..self[index] };
        }
    }

    /// Every face's index.
    pub fn all(&self) -> Range<usize> {
        0..self.posts.len()
    }

    /// One of a cell's faces, if it is on the outline.
    pub fn find(&self, cell: Cell, facing: Edge) -> Option<usize> {
        self.indices.get(&(cell, facing)).copied()
    }

    /// The face that is some places further round a face's ring.
    pub fn moved(&self, index: usize, by: isize) -> usize {
        let ring = &self.rings[self[index].ring];
        ring.start + ((index - ring.start) as isize + by).rem_euclid(ring.len() as isize) as usize
    }

    /// How many faces a face's ring has.
    pub fn ring_len(&self, index: usize) -> usize {
        self.rings[self[index].ring].len()
    }

    /// The first of some faces that has the lowest bed.
    pub fn lowest(&self, faces: impl IntoIterator<Item = usize>) -> Option<usize> {
        faces.into_iter().min_by(|&a, &b| self[a].bed_m.total_cmp(&self[b].bed_m))
    }

    /// That bed, or infinity if there are no faces.
    pub fn floor_m(&self, faces: impl IntoIterator<Item = usize>) -> f64 {
        self.lowest(faces).map_or(f64::INFINITY, |index| self[index].bed_m)
    }

    /// The way that some faces face as a whole.
    pub fn normal(&self, faces: &[usize]) -> Point {
        faces.iter().map(|&index| heading(self[index].facing)).sum::<Point>().normalize_or(self[faces[0]].normal)
    }

    /// The faces to both sides of one, clockwise, as far as they pass a test. A few in between may fail it.
    pub fn run_around(&self, seed: usize, passes: impl Fn(usize) -> bool) -> Vec<usize> {
        let reach = |way: isize, most: usize| {
            let passes = |&count: &usize| passes(self.moved(seed, way * count as isize));
            let next = |&last: &usize| (last + 1..=most.min(last + MOST_SKIPPED + 1)).find(passes);
            std::iter::successors(Some(0), next).last().unwrap_or(0)
        };
        let others = self.ring_len(seed) - 1;
        let after = reach(1, others);
        (-(reach(-1, others - after) as isize)..=after as isize).map(|by| self.moved(seed, by)).collect()
    }

    /// Splits some faces into unbroken runs, each clockwise.
    pub fn runs(&self, faces: impl IntoIterator<Item = usize>) -> Vec<Vec<usize>> {
        let mut faces = Vec::from_iter(faces);
        faces.sort_unstable();
        faces.dedup();
        let mut all = Vec::new();
        for ring in faces.chunk_by(|&a, &b| self[a].ring == self[b].ring) {
            let mut runs = Vec::from_iter(ring.chunk_by(|a, b| a + 1 == *b).map(<[_]>::to_vec));
            if runs.len() > 1 && self.moved(ring[ring.len() - 1], 1) == ring[0] {
                let first = runs.remove(0);
                runs.last_mut().expect("there was more than one").extend(first);
            }
            all.extend(runs);
        }
        all
    }
}
