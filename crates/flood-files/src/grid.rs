//! Where cells are: grids, windows on them, and their edges. Row 0 is the northernmost.

use std::ops::Range;

/// A north-up grid of cells in map coordinates.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Grid {
    /// Cells from north to south.
    pub rows: usize,
    /// Cells from west to east.
    pub cols: usize,
    /// The x of the outer side of column 0.
    pub west: f64,
    /// The y of the outer side of row 0.
    pub north: f64,
    /// A cell's extent in x, in map units.
    pub cell_width: f64,
    /// A cell's extent in y, in map units. A terrain's cells are square.
    pub cell_height: f64,
    /// Metres in one map unit.
    pub unit_m: f64,
}

/// One cell of a grid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Cell {
    /// Counted from the north.
    pub row: usize,
    /// Counted from the west.
    pub col: usize,
}

/// A rectangle of cells. It may reach past the grid, as a block's rim does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Window {
    /// The first row.
    pub row: isize,
    /// The first column.
    pub col: isize,
    /// How many rows.
    pub rows: usize,
    /// How many columns.
    pub cols: usize,
}

/// One of the four sides of a grid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Edge {
    /// Row 0.
    North,
    /// The last row.
    South,
    /// Column 0.
    West,
    /// The last column.
    East,
}

impl Grid {
    /// A grid of square cells, in metres, with its south-west corner at (0, 0).
    pub fn new(rows: usize, cols: usize, cell_m: f64) -> Grid {
        Grid {
            rows,
            cols,
            west: 0.0,
            north: rows as f64 * cell_m,
            cell_width: cell_m,
            cell_height: cell_m,
            unit_m: 1.0,
        }
    }

    /// The side of a cell in metres.
    pub fn cell_m(&self) -> f64 {
        self.cell_width * self.unit_m
    }

    /// The x of the outer side of the last column.
    pub fn east(&self) -> f64 {
        self.west + self.cols as f64 * self.cell_width
    }

    /// The y of the outer side of the last row.
    pub fn south(&self) -> f64 {
        self.north - self.rows as f64 * self.cell_height
    }

    /// The map coordinates of its middle.
    pub fn middle(&self) -> (f64, f64) {
        (0.5 * (self.west + self.east()), 0.5 * (self.north + self.south()))
    }

    /// All the cells.
    pub fn window(&self) -> Window {
        Window::new(0, 0, self.rows, self.cols)
    }

    /// The map coordinates of a cell's centre.
    pub fn centre(&self, cell: Cell) -> (f64, f64) {
        (self.west + (cell.col as f64 + 0.5) * self.cell_width, self.north - (cell.row as f64 + 0.5) * self.cell_height)
    }

    /// The cell that holds a point. A point on a line between cells belongs to the cell east or south of it, as in
    /// GDAL, and a point on the grid's outline belongs to the grid.
    pub fn cell_at(&self, x: f64, y: f64) -> Option<Cell> {
        let row = index_at((self.north - y) / self.cell_height, self.rows)?;
        Some(Cell { row, col: index_at((x - self.west) / self.cell_width, self.cols)? })
    }

    /// The cell under the centre of a cell of another grid, which this one covers.
    pub fn cell_under(&self, other: &Grid, cell: Cell) -> Cell {
        let (x, y) = other.centre(cell);
        self.cell_at(x, y).expect("the raster covers the terrain")
    }

    /// The outline, for messages.
    pub fn extent(&self) -> String {
        format!("x {:.2} to {:.2}, y {:.2} to {:.2}", self.west, self.east(), self.south(), self.north)
    }

    /// All but its unit, as numbers.
    pub fn to_numbers(self) -> [f64; 6] {
        [self.rows as f64, self.cols as f64, self.west, self.north, self.cell_width, self.cell_height]
    }

    /// The reverse of that.
    pub fn from_numbers(numbers: &[f64], unit_m: f64) -> Grid {
        let [rows, cols, west, north, cell_width, cell_height] =
            *numbers.first_chunk().expect("a grid has six numbers");
        Grid { rows: rows as usize, cols: cols as usize, west, north, cell_width, cell_height, unit_m }
    }
}

fn index_at(position: f64, count: usize) -> Option<usize> {
    (0.0..=count as f64).contains(&position).then(|| (position as usize).min(count - 1))
}

impl Window {
    /// A window whose first cell is on the grid.
    pub fn new(row: usize, col: usize, rows: usize, cols: usize) -> Window {
        Window { row: row as isize, col: col as isize, rows, cols }
    }

    /// The smallest window that has some cells, of which there is at least one.
    pub fn around(cells: impl IntoIterator<Item = Cell>) -> Window {
        let (mut first, mut last) = ((usize::MAX, usize::MAX), (0, 0));
        for Cell { row, col } in cells {
            (first, last) = ((first.0.min(row), first.1.min(col)), (last.0.max(row), last.1.max(col)));
        }
        Window::new(first.0, first.1, last.0 + 1 - first.0, last.1 + 1 - first.1)
    }

    /// How many cells it has.
    pub fn cells(&self) -> usize {
        self.rows * self.cols
    }

    /// The same window with `rim` more cells on every side.
    pub fn grown(&self, rim: usize) -> Window {
        let by = rim as isize;
        Window { row: self.row - by, col: self.col - by, rows: self.rows + 2 * rim, cols: self.cols + 2 * rim }
    }

    /// Its cells on a grid whose cells are `factor` times as wide. Its first row and column are multiples of that.
    pub fn shrunk(&self, factor: usize) -> Window {
        let shrunk = |cells: usize| cells.div_ceil(factor);
        Window::new(shrunk(self.row as usize), shrunk(self.col as usize), shrunk(self.rows), shrunk(self.cols))
    }

    /// Its cells on a grid with `factor` cells along each of its own.
    pub fn refined(&self, factor: usize) -> Window {
        let by = factor as isize;
        Window { row: self.row * by, col: self.col * by, rows: self.rows * factor, cols: self.cols * factor }
    }

    /// Its rows.
    pub fn row_range(&self) -> Range<isize> {
        self.row..self.row + self.rows as isize
    }

    /// Its columns.
    pub fn col_range(&self) -> Range<isize> {
        self.col..self.col + self.cols as isize
    }

    /// The cells that are in both windows, if there are any.
    pub fn overlap(&self, other: Window) -> Option<Window> {
        let (row, col) = (self.row.max(other.row), self.col.max(other.col));
        let rows = self.row_range().end.min(other.row_range().end) - row;
        let cols = self.col_range().end.min(other.col_range().end) - col;
        (rows > 0 && cols > 0).then_some(Window { row, col, rows: rows as usize, cols: cols as usize })
    }

    /// Where a cell is among the window's values, which go row by row.
    pub fn index_of(&self, cell: Cell) -> Option<usize> {
        let (row, col) = (cell.row as isize, cell.col as isize);
        (self.row_range().contains(&row) && self.col_range().contains(&col)).then(|| self.offset(row, col, self.cols))
    }

    /// The cells of a window that lies inside the grid, row by row.
    pub fn each_cell(self) -> impl Iterator<Item = Cell> {
        self.blocks_touched(1, 1).map(|(row, col)| Cell { row, col })
    }

    /// The (row, column) of each block that this window touches, when the grid is cut into blocks of a size.
    pub fn blocks_touched(self, rows: usize, cols: usize) -> impl Iterator<Item = (usize, usize)> {
        let touched = |cells: Range<isize>, size| cells.start as usize / size..(cells.end as usize).div_ceil(size);
        let across = touched(self.col_range(), cols);
        touched(self.row_range(), rows).flat_map(move |row| across.clone().map(move |col| (row, col)))
    }

    /// For each row of `part`, which lies inside this window, where it is among values with `stride` to a row.
    pub fn spans(&self, part: Window, stride: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let first = self.offset(part.row, part.col, stride);
        (0..part.rows).map(move |row| first + row * stride..first + row * stride + part.cols)
    }

    fn offset(&self, row: isize, col: isize, stride: usize) -> usize {
        (row - self.row) as usize * stride + (col - self.col) as usize
    }
}
