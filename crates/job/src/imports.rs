//! Finds the modules that a Python script imports from its own folder. They are inputs like any other.
//!
//! The script is parsed and not run, so `submit` needs no Python. An import in a branch that is never taken counts, and
//! one whose name is computed does not.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ledgerline_host::is_python;
use tree_sitter::{Node, Parser};
use walkdir::WalkDir;

/// The files in the script's folder that it imports, directly or through each other.
pub fn own_modules(script: &Path) -> Result<BTreeSet<PathBuf>> {
    // Python looks beside a link's target, and beside the link too if that is the working folder on `PYTHONPATH`.
    let target = if script.is_symlink() { script.canonicalize()? } else { script.into() };
    let roots = BTreeSet::from_iter([script, &target].into_iter().filter_map(Path::parent));
    let mut found = modules_in(&roots, vec![script.into()])?;
    found.retain(|module| module != script && *module != target);
    Ok(found)
}

/// What some files import from the folders of `PYTHONPATH`, but for those of installed packages.
pub fn modules_on_the_path(importers: Vec<PathBuf>) -> BTreeSet<PathBuf> {
    let Some(path) = std::env::var_os("PYTHONPATH") else { return BTreeSet::new() };
    let is_own = |folder: &PathBuf| {
        let mut entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
        !folder.ends_with("site-packages")
            && !folder.ends_with("dist-packages")
            && !entries.any(|entry| entry.path().extension().is_some_and(|it| it == "dist-info"))
    };
    let folders = Vec::from_iter(std::env::split_paths(&path).filter(is_own));
    modules_in(&folders.iter().map(|it| &**it).collect(), importers).unwrap_or_default()
}

fn modules_in(roots: &BTreeSet<&Path>, mut unread: Vec<PathBuf>) -> Result<BTreeSet<PathBuf>> {
    let (mut found, mut walked) = (BTreeSet::new(), BTreeSet::new());
    while let Some(file) = unread.pop() {
        let text = std::fs::read(&file).with_context(|| format!("can't read {}", file.display()))?;
        let places_of = |name: &String| {
            let rest = name.trim_start_matches('.');
            match name.len() - rest.len() {
                0 => Vec::from_iter(roots.iter().filter_map(|root| place_of(root, name))),
                dots => Vec::from_iter(file.ancestors().nth(dots).and_then(|package| place_of(package, rest))),
            }
        };
        let mut places = Vec::from_iter(imports(&String::from_utf8_lossy(&text)).iter().flat_map(places_of));
        places.retain(|place| walked.insert(place.clone()));
        let files = places.into_iter().flat_map(|place| WalkDir::new(place).follow_links(true)).flatten();
        for module in files.map(|entry| entry.into_path()).filter(|file| is_python(file) && file.is_file()) {
            if found.insert(module.clone()) {
                unread.push(module);
            }
        }
    }
    Ok(found)
}

/// Deletes the bytecode that Python has cached from an earlier file in a module's place. Python would take it for current
/// if the two have one size, and times within one second. A folder stands for all the modules in it.
pub fn drop_stale_bytecode(path: &Path) {
    WalkDir::new(path).into_iter().flatten().for_each(|entry| drop_stale_bytecode_of(entry.path()));
}

fn drop_stale_bytecode_of(module: &Path) {
    let Some(stem) = module.file_stem().filter(|_| is_python(module)) else { return };
    let changed = [module.metadata(), module.symlink_metadata()].into_iter().flatten();
    let changed = changed.map(|it| (it.ctime(), it.ctime_nsec())).max();
    let prefix = format!("{}.cpython-", stem.to_string_lossy());
    for entry in std::fs::read_dir(module.with_file_name("__pycache__")).into_iter().flatten().flatten() {
        let is_its = entry.file_name().to_str().is_some_and(|name| name.starts_with(&prefix) && name.ends_with(".pyc"));
        if is_its && entry.metadata().is_ok_and(|it| Some((it.mtime(), it.mtime_nsec())) <= changed) {
            _ = std::fs::remove_file(entry.path());
        }
    }
}

/// The dotted names in a file's imports, relative ones with their leading dots. `from a import b` gives `a.b`, since `b` may be a module.
fn imports(text: &str) -> Vec<String> {
    let mut parser = Parser::new();
    parser.set_language(&tree_sitter_python::LANGUAGE.into()).expect("the grammar is built for this parser");
    let tree = parser.parse(text, None).expect("it has a language and no time limit");
    // A name may have spaces and line breaks around its dots.
    let dotted = |node: Node| text[node.byte_range()].replace(|it: char| it.is_whitespace() || it == '\\', "");
    let (mut names, mut unseen) = (Vec::new(), vec![tree.root_node()]);
    while let Some(node) = unseen.pop() {
        let mut cursor = node.walk();
        if !matches!(node.kind(), "import_statement" | "import_from_statement") {
            unseen.extend(node.named_children(&mut cursor));
            continue;
        }
        let package = node.child_by_field_name("module_name").map(dotted);
        let prefix = package.map_or(String::new(), |it| if it.ends_with('.') { it } else { it + "." });
        for item in node.children_by_field_name("name", &mut cursor) {
            // `a as b` has its own field for `a`.
            names.push(prefix.clone() + &dotted(item.child_by_field_name("name").unwrap_or(item)));
        }
        names.extend((!prefix.is_empty()).then_some(prefix));
    }
    names
}

/// A module's file, or the folder of the package that holds it. Any other folder is entered only by name.
fn place_of(root: &Path, name: &str) -> Option<PathBuf> {
    let mut path = root.to_owned();
    for step in name.split('.').take_while(|step| !step.is_empty() && !step.contains('/')) {
        path.push(step);
        if path.join("__init__.py").is_file() {
            return Some(path);
        } else if path.with_extension("py").is_file() {
            return Some(path.with_extension("py"));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_imported_is_found() {
        let root = tempfile::tempdir().unwrap();
        let script = "\u{feff}import numpy as np, \\\r\n soil as unused\r\n# import unused\nfrom maps import (\n a)\n\
                      if True: from loose import one as x; import ledgerline\n\
                      from loose import (  # Both.\n\tthree as y,\n    four,\n)\nprint('import unused')\n\
                      '''\nimport unused\n'''\nmark = '#'; import\tsnow\nfrom tide import*";
        let wanted = [
            ("loose/four.py", ""),
            ("loose/near.py", "from . import sibling"),
            ("loose/one.py", "from .near import rate"),
            ("loose/sibling.py", ""),
            ("loose/three.py", ""),
            ("maps/__init__.py", "from . import a"),
            ("maps/a.py", "def f():\n    import units"),
            ("snow.py", ""),
            ("soil.py", "import model, soil"),
            ("tide.py", ""),
            ("units.py", ""),
        ];
        let others = [("model.py", script), ("unused.py", ""), ("loose/two.py", ""), ("ledgerline/check.py", "")];
        for (name, text) in wanted.iter().chain(&others) {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let found = own_modules(&root.path().join("model.py")).unwrap();
        assert_eq!(Vec::from_iter(found), wanted.map(|(name, _)| root.path().join(name)));

        let link = root.path().join("ledgerline/link.py");
        std::os::unix::fs::symlink("../model.py", &link).unwrap();
        assert_eq!(own_modules(&link).unwrap().len(), wanted.len());
    }
}
