//! The limit holds for the whole process, so this test has one to itself.

use ledgerline_files::Pin;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
fn a_copy_does_not_pass_for_damaged_when_descriptors_run_out() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (pin, limit) = (Pin::copy(file.path()).unwrap(), getrlimit(Resource::Nofile));
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let checked = pin.check();
    setrlimit(Resource::Nofile, limit).unwrap();
    assert_eq!(checked, Ok(()));
    std::fs::write(file.path(), "rain").unwrap();
    assert!(pin.check().is_err());
}
