//! `docs/architecture.md`, held to the code.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const PAGE: &str = include_str!("../../../docs/architecture.md");

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// What stands between backticks.
fn quoted(text: &str) -> impl Iterator<Item = String> {
    text.split('`').skip(1).step_by(2).map(String::from)
}

/// Each crate's folder, with those of the crates that it depends on outside its tests.
fn dependencies() -> BTreeMap<String, BTreeSet<String>> {
    let of_crate = |folder: fs::DirEntry| {
        let manifest: toml::Table = fs::read_to_string(folder.path().join("Cargo.toml")).unwrap().parse().unwrap();
        let names = manifest.get("dependencies").into_iter().flat_map(|table| table.as_table().unwrap().keys());
        let ours = names.filter(|name| name.starts_with("ledgerline")).map(|name| name.replace("ledgerline-", ""));
        (folder.file_name().into_string().unwrap(), ours.collect())
    };
    fs::read_dir(root().join("crates")).unwrap().map(|folder| of_crate(folder.unwrap())).collect()
}

#[test]
fn each_crate_uses_just_what_the_page_says_and_only_crates_above_it() {
    let rows = PAGE.lines().skip_while(|line| !line.starts_with("| crate |")).skip(2).take_while(|row| !row.is_empty());
    let mut listed = BTreeMap::new();
    for row in rows {
        let cells: Vec<&str> = row.split('|').collect();
        let uses: BTreeSet<String> = quoted(cells[3]).collect();
        assert!(uses.iter().all(|used| listed.contains_key(used)), "{} uses a crate below it", cells[1]);
        listed.extend(quoted(cells[1]).map(|name| (name, uses.clone())));
    }
    assert_eq!(listed, dependencies(), "the page is on the left, and the manifests on the right");
}

#[test]
fn each_function_on_a_tiles_path_is_in_the_file_that_the_page_links_to() {
    let links: Vec<_> = PAGE.split("[`").skip(1).filter_map(|link| link.split_once(')')?.0.split_once("`](")).collect();
    assert!(links.len() >= 20);
    for (name, file) in links {
        let source = fs::read_to_string(root().join("docs").join(file)).unwrap_or_default();
        let (owner, function) = name.split_once("::").unwrap();
        let defined = ['(', '<'].iter().any(|next| source.contains(&format!("fn {function}{next}")));
        assert!(defined && source.contains(owner), "{name} is not in {file}");
    }
}
