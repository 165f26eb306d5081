//! Names the flood solver by its sources, so that its saves outlast a rebuild and never meet another solver.
//! It also compiles the library that `run` preloads into a user's program.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::process::Command;
use std::{env, fs, io};

/// All that decides a flood's list and its tiles' bytes.
const SOURCES: [&str; 5] = ["../flood/src", "../flood-io/src", "../ledgerline/src", "../core/src", "../../Cargo.lock"];

fn main() -> io::Result<()> {
    let mut hasher = DefaultHasher::new();
    for source in SOURCES {
        println!("cargo::rerun-if-changed={source}");
        add(source.as_ref(), &mut hasher)?;
    }
    println!("cargo::rustc-env=FLOOD_SOLVER={:016x}", hasher.finish());
    compile_preload()
}

/// It names no version of the C library, so that it loads into a program that has an older one.
fn compile_preload() -> io::Result<()> {
    println!("cargo::rerun-if-changed=preload");
    let set = |name| env::var_os(name).expect("Cargo sets it");
    let mut rustc = Command::new(set("RUSTC"));
    rustc.args(["preload/lib.rs", "--crate-name=preload", "--crate-type=cdylib", "--edition=2024", "-Dwarnings"]);
    rustc.args(["-Aunsafe_op_in_unsafe_fn", "-Copt-level=2", "-Cpanic=abort", "-Clto", "-Cstrip=symbols"]);
    rustc.arg("-Clink-args=-nostartfiles -Wl,--no-as-needed -l:libdl.so.2");
    rustc.args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")));
    let status = rustc.arg("--target").arg(set("TARGET")).arg("--out-dir").arg(set("OUT_DIR")).status()?;
    if status.success() { Ok(()) } else { Err(io::Error::other("the preloaded library does not compile")) }
}

fn add(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    if !path.is_dir() {
        return fs::read(path).map(|bytes| (path, bytes).hash(hasher));
    }
    let mut entries = fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    entries.sort();
    entries.iter().try_for_each(|entry| add(entry, hasher))
}
