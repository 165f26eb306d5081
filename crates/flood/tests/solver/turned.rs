//! A terrain that is described once, and solved with its x running from each of the four edges.

use ledgerline_flood::io::{Boundary, Edge, Face, LevelBoundary};

use crate::*;

/// Its x and y are in metres from a corner of the edge that it starts at.
#[derive(Clone, Copy, Debug)]
pub struct Turned {
    /// The edge at x = 0.
    pub start: Edge,
    /// The opposite one.
    pub end: Edge,
    /// The edge at y = 0.
    pub side: Edge,
    cells: (usize, usize),
    cell_m: f64,
}

impl Turned {
    pub fn each(along: usize, across: usize, cell_m: f64) -> [Turned; 4] {
        use Edge::*;
        [(West, East, North), (East, West, North), (North, South, West), (South, North, West)]
            .map(|(start, end, side)| Turned { start, end, side, cells: (along, across), cell_m })
    }

    /// The edge opposite `side`.
    pub fn far_side(self) -> Edge {
        if self.side == Edge::West { Edge::East } else { Edge::South }
    }

    fn grid(self) -> Grid {
        let (rows, cols) = if self.side == Edge::West { self.cells } else { (self.cells.1, self.cells.0) };
        Grid::new(rows, cols, self.cell_m)
    }

    /// Turns an index along x into a row or column, and back.
    fn mirrored(self, index: usize) -> usize {
        if matches!(self.start, Edge::East | Edge::South) { self.cells.0 - 1 - index } else { index }
    }

    pub fn cell(self, x: f64, y: f64) -> Cell {
        let (along, across) = (self.mirrored((x / self.cell_m) as usize), (y / self.cell_m) as usize);
        if self.side == Edge::West { Cell { row: along, col: across } } else { Cell { row: across, col: along } }
    }

    /// The faces along a line.
    pub fn faces(self, line: &[[f64; 2]]) -> Vec<Face> {
        let grid = self.grid();
        let on_map = |&[x, y]: &[f64; 2]| match self.start {
            Edge::West => [x, grid.north - y],
            Edge::East => [grid.east() - x, grid.north - y],
            Edge::North => [y, grid.north - x],
            Edge::South => [y, x],
        };
        grid.faces_along(&Vec::from_iter(line.iter().map(on_map)))
    }

    pub fn raster(self, value: impl Fn(f64, f64) -> f64 + Send + Sync + 'static) -> Raster {
        Raster::from_fn(self.grid(), move |Cell { row, col }| {
            let (along, across) = if self.side == Edge::West { (row, col) } else { (col, row) };
            value((self.mirrored(along) as f64 + 0.5) * self.cell_m, (across as f64 + 0.5) * self.cell_m)
        })
    }

    /// With free edges, in blocks of 32 cells.
    pub fn scenario(self, duration_s: f64, n: f64, bed: impl Fn(f64, f64) -> f64 + Send + Sync + 'static) -> Scenario {
        let mut scenario = Scenario::new(self.raster(bed), duration_s);
        (scenario.manning, scenario.solver.block) = (Field::Uniform(n), Some(32));
        scenario
    }

    /// An inflow on a line across the whole terrain.
    pub fn across(self, x: f64, m3_s: &[(f64, f64)]) -> Inflow {
        let cells = (0..self.cells.1).map(|across| (self.cell(x, across as f64 * self.cell_m), self.cell_m));
        Inflow { cells: cells.collect(), m3_s: Series::new(m3_s.to_vec()) }
    }

    pub fn point(self, x: f64, y: f64, m3_s: f64) -> Inflow {
        let cell = self.cell(x, y);
        inflow(cell.row, cell.col, &[(0.0, m3_s)])
    }

    pub fn level(self, edge: Edge, level_m: &[(f64, f64)]) -> LevelBoundary {
        LevelBoundary { points: Vec::new(), stretch: whole(&self.grid(), edge), level_m: Series::new(level_m.to_vec()) }
    }

    pub fn boundary(self, edge: Edge, kind: Beyond) -> Boundary {
        Boundary { stretch: whole(&self.grid(), edge), kind }
    }

    /// A map, as a function of x and y.
    pub fn map(self, run: &Run, file: &str) -> impl Fn(f64, f64) -> f64 + use<> {
        let (map, window) = (run.map(file), self.grid().window());
        move |x, y| map[window.index_of(self.cell(x, y)).unwrap()]
    }
}
