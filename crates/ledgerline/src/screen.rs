//! Showing figures and a small map on the page and in `ps`, while the program runs.

use std::fmt::Display;
use std::sync::Arc;

use ledgerline_core::control::{Readout, SmallMap};
use ledgerline_node_io::Gauges;

use crate::Flow;

/// Shows things from any thread of any node. A kernel that holds one can show what it computes, with no read.
///
/// What is shown is no part of the list or of the results. A sequential run shows nothing.
#[derive(Clone, Default)]
pub struct Screen(pub(crate) Option<Arc<Gauges>>);

impl Screen {
    /// The most rows and columns of a map that are shown.
    pub const MAP_SIDE_MAX: usize = Readout::MAP_SIDE_MAX;

    /// Shows `value` under `label`, in place of its last value. A run shows up to 64 labels, and up to 100 characters
    /// of each label and value.
    pub fn show(&self, label: &str, value: impl Display) {
        if let Some(gauges) = &self.0 {
            gauges.show(Readout { figures: vec![(label.into(), value.to_string())], map: None });
        }
    }

    /// Shows a map in place of the last. `shades` go row by row from the top, from 0 for nothing to 9 for the most.
    pub fn show_map(&self, caption: &str, cols: usize, shades: &[u8]) {
        self.show_map_with_key(caption, cols, shades, Vec::new());
    }

    /// The same with a colour key, which says what each shade stands for, from 0 up.
    pub fn show_map_with_key(&self, caption: &str, cols: usize, shades: &[u8], key: Vec<String>) {
        if let Some(gauges) = &self.0 {
            let digits = |row: &[u8]| row.iter().map(|&shade| char::from(b'0' + shade.min(9))).collect();
            let map = SmallMap { caption: caption.into(), rows: shades.chunks(cols.max(1)).map(digits).collect(), key };
            gauges.show(Readout { figures: Vec::new(), map: Some(map) });
        }
    }
}

impl Flow {
    /// [Shows](Screen::show) a figure that every node knows, such as the simulated time.
    pub fn show(&mut self, label: &str, value: impl Display) {
        if self.node == 0 {
            self.screen().show(label, value);
        }
    }

    /// What a kernel needs to show things itself.
    pub fn screen(&self) -> Screen {
        self.backend.screen()
    }
}
