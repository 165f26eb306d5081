//! The spill file, on a real disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ledgerline_core::Buffer;
use ledgerline_saves::{RealFs, Spill};
use tempfile::TempDir;

use crate::pair::tile;

#[test]
fn spill_reuses_room_and_notices_damage() {
    let dir = TempDir::new().unwrap();
    let spill = Spill::create(Arc::new(RealFs::new(dir.path().to_owned())));
    for seed in 1..10 {
        let spilled = spill.put(&Buffer::copy_of(&tile(seed, 5000), seed)).unwrap();
        let back = spill.get(&spilled).unwrap();
        assert_eq!((back.bytes(), back.stamp(), back.digest()), (&tile(seed, 5000)[..], seed, spilled.digest()));
        fs::File::options().write(true).open(dir.path().join("spill")).unwrap().write_all_at(b"rot", 100).unwrap();
        assert!(spill.get(&spilled).is_err());
    }
    assert_eq!(fs::metadata(dir.path().join("spill")).unwrap().len(), 5000);
}
