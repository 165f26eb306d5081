//! The files in `include/` match the library.

use std::fs;
use std::path::Path;

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

fn generated() -> String {
    let config = cbindgen::Config::from_file(Path::new(CRATE).join("cbindgen.toml")).unwrap();
    let builder = cbindgen::Builder::new().with_config(config).with_src(Path::new(CRATE).join("src/lib.rs"));
    let mut header = Vec::new();
    builder.generate().unwrap().write(&mut header);
    String::from_utf8(header).unwrap()
}

#[test]
fn the_header_is_current() {
    let path = Path::new(CRATE).join("../../include/ledgerline.h");
    if std::env::var_os("UPDATE_HEADER").is_some() {
        fs::write(&path, generated()).unwrap();
    }
    assert!(fs::read_to_string(path).unwrap() == generated(), "run `UPDATE_HEADER=1 cargo test -p ledgerline-c`");
}

#[test]
fn the_fortran_module_has_every_name_of_the_header() {
    let module = fs::read_to_string(Path::new(CRATE).join("../../include/ledgerline.f90")).unwrap();
    let header = generated();
    let words = header.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    let names: Vec<&str> = words.filter(|word| word.to_lowercase().starts_with("ll_")).collect();
    assert!(names.contains(&"ll_task"));
    let lacking: Vec<_> = names.iter().filter(|name| !module.contains(**name)).collect();
    assert!(lacking.is_empty(), "{lacking:?}");
}
