//! The QR example fails by itself if its residual is too large.

use std::process::Command;

#[test]
fn qr_passes_its_residual_check_in_tiles_of_any_size() {
    for (tiles, tile) in [("1", "1"), ("1", "9"), ("7", "1"), ("5", "16")] {
        let folder = tempfile::tempdir().unwrap();
        let mut qr = Command::new(env!("CARGO_BIN_EXE_qr"));
        let output = qr.args(["--tiles", tiles, "--tile", tile]).current_dir(&folder).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(folder.path().join("ledgerline-out/qr.npy").exists());
    }
}
