//! Holds the known issues in README.md to the tests that show them.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// The rest of each name in `text` that begins with one of `starts`.
fn names(text: &str, starts: [&str; 2]) -> BTreeSet<String> {
    let rests = starts.into_iter().flat_map(|start| text.split(start).skip(1));
    rests.map(|rest| rest.chars().take_while(|&it| it.is_ascii_alphanumeric() || it == '_').collect()).collect()
}

#[test]
fn the_docs_list_exactly_the_tests_that_are_expected_to_fail() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let entries = ["crates", "python", "checker"].into_iter().flat_map(|it| walkdir::WalkDir::new(root.join(it)));
    let mut tests = BTreeSet::new();
    for path in entries.map(|entry| entry.unwrap().into_path()) {
        if path.extension().is_some_and(|it| it == "rs" || it == "py") && !path.ends_with("known_issues.rs") {
            tests.extend(names(&fs::read_to_string(path).unwrap(), ["fn known_issue_", "def test_known_issue_"]));
        }
    }
    let scripts = walkdir::WalkDir::new(root.join("python/tests/open_bugs")).min_depth(2).max_depth(2);
    let scripts = scripts.into_iter().map(|entry| entry.unwrap().file_name().to_string_lossy().into_owned());
    tests.extend(scripts.filter(|name| name.ends_with(".py") && name != "kit.py"));
    let page = fs::read_to_string(root.join("README.md")).unwrap();
    let (_, issues) = page.split_once("## Known issues").unwrap();
    let mut listed = names(issues, ["`known_issue_", "`test_known_issue_"]);
    listed.extend(issues.split('`').filter(|code| code.ends_with(".py") && !code.contains(' ')).map(String::from));
    assert_eq!(Vec::from_iter(tests.symmetric_difference(&listed)), [""; 0], "each must be in both places");
}
