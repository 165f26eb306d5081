//! What a program shows of itself while it runs. It is for people, and no result depends on it.

use serde::{Deserialize, Serialize};

/// The figures and the small map that a program has shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readout {
    /// Each label with its latest text, in the order in which they were first shown.
    pub figures: Vec<(String, String)>,
    /// The latest map.
    pub map: Option<SmallMap>,
}

/// A picture of a few thousand cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SmallMap {
    /// What it shows.
    pub caption: String,
    /// From the top down, with a digit for each cell: from 0 for nothing to 9 for the most.
    pub rows: Vec<String>,
    /// What each shade stands for, from 0 up. It may be empty.
    #[serde(default)]
    pub key: Vec<String>,
}

impl Readout {
    /// Further labels are not shown.
    pub const FIGURES_MAX: usize = 64;
    /// Longer labels, texts and captions are cut short.
    pub const CHARS_MAX: usize = 100;
    /// Further rows and columns of a map are not shown.
    pub const MAP_SIDE_MAX: usize = 128;

    /// Takes in newer figures, and a newer map if there is one, as far as they are within the limits.
    pub fn update(&mut self, newer: Self) {
        let cut = |text: &str, chars| String::from_iter(text.chars().take(chars));
        for (label, text) in newer.figures {
            let figure = (cut(&label, Self::CHARS_MAX), cut(&text, Self::CHARS_MAX));
            match self.figures.iter().position(|(label, _)| *label == figure.0) {
                Some(place) => self.figures[place] = figure,
                None if self.figures.len() < Self::FIGURES_MAX => self.figures.push(figure),
                None => {}
            }
        }
        if let Some(SmallMap { caption, rows, key }) = newer.map {
            let rows = rows.iter().take(Self::MAP_SIDE_MAX).map(|row| cut(row, Self::MAP_SIDE_MAX)).collect();
            let key = key.iter().take(10).map(|text| cut(text, Self::CHARS_MAX)).collect();
            self.map = Some(SmallMap { caption: cut(&caption, Self::CHARS_MAX), rows, key });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_keeps_its_place_and_nothing_grows_past_the_limits() {
        let (mut readout, long) = (Readout::default(), "ü".repeat(500));
        let map = SmallMap { caption: long.clone(), rows: vec!["1".repeat(500); 500], key: vec![long.clone(); 500] };
        let figures = (0..500).map(|label| (label.to_string(), long.clone())).collect();
        readout.update(Readout { figures, map: Some(map) });
        readout.update(Readout { figures: vec![("1".into(), "new".into())], map: None });

        let cut = "ü".repeat(Readout::CHARS_MAX);
        assert_eq!(readout.figures[..2], [("0".into(), cut.clone()), ("1".into(), "new".into())]);
        assert_eq!(readout.figures.len(), Readout::FIGURES_MAX);
        assert_eq!(
            readout.map,
            Some(SmallMap { caption: cut.clone(), rows: vec!["1".repeat(128); 128], key: vec![cut; 10] })
        );
    }
}
