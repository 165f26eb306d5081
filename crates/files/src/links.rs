//! Following a path's symbolic links, on the disk or in a record of them.

use std::fs;
use std::path::{Component, Path, PathBuf};

/// Linux follows no more for one path.
const LINKS_MAX: usize = 40;

/// `path` made absolute, with every symbolic link followed. What it leads to need not exist.
pub fn resolved(path: &Path) -> PathBuf {
    follow_links(&std::path::absolute(path).unwrap_or(path.into()), |place| fs::read_link(place).ok())
}

/// The real path of an absolute one. `target_of` is asked about each step, and gives a link's text.
pub fn follow_links(path: &Path, mut target_of: impl FnMut(&Path) -> Option<PathBuf>) -> PathBuf {
    let (mut real, mut rest, mut links) = (PathBuf::new(), path.to_owned(), 0);
    'anew: loop {
        let mut steps = rest.components();
        while let Some(step) = steps.next() {
            match step {
                Component::CurDir => {}
                Component::ParentDir => drop(real.pop()),
                step => {
                    real.push(step);
                    if let Some(target) = target_of(&real).filter(|_| links < LINKS_MAX) {
                        real.pop();
                        (rest, links) = (target.join(steps), links + 1);
                        continue 'anew;
                    }
                }
            }
        }
        return real;
    }
}

/// An absolute path to the same file, without `..`. Only the links before the last of those are followed, since other
/// machines may not have the folders that the rest lead to.
pub fn without_steps_back(path: &Path) -> std::io::Result<PathBuf> {
    match path.ancestors().find(|start| start.ends_with("..")) {
        Some(start) => crate::normalized(&resolved(start).join(path.strip_prefix(start).unwrap_or(path))),
        None => crate::normalized(path),
    }
}
