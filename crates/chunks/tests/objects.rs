//! Objects that are replaced while a command reads them.

use std::io;
use std::ops::Range;
use std::sync::Mutex;

use ledgerline_chunks::objects::{Buckets, Listing, Object, Version, check_unchanged, use_buckets};
use ledgerline_files::path_or_object;

/// Every upload of the one object.
struct Uploads(Mutex<Vec<&'static str>>);

impl Buckets for &Uploads {
    fn list(&self, bucket: &str, _: &str) -> io::Result<Listing> {
        Ok([("rain".into(), self.length(bucket, "rain")?)].into())
    }

    fn length(&self, _: &str, _: &str) -> io::Result<Option<u64>> {
        Ok(self.0.lock().unwrap().last().map(|text| text.len() as u64))
    }

    fn read(&self, _: &str, _: &str, range: Range<u64>) -> io::Result<(Vec<u8>, Version)> {
        let uploads = self.0.lock().unwrap();
        let text = uploads.last().unwrap();
        let bytes = text.bytes().take(range.end as usize).skip(range.start as usize).collect();
        Ok((bytes, Version { bytes: text.len() as u64, tag: Some(uploads.len().to_string()) }))
    }
}

#[test]
fn all_reads_are_of_one_version_and_only_other_bytes_fail_a_run() {
    static BUCKET: Uploads = Uploads(Mutex::new(Vec::new()));
    let upload = |text| BUCKET.0.lock().unwrap().push(text);
    use_buckets(&BUCKET);
    upload("0,10");
    let object = Object::open(&path_or_object("s3://runs/rain".as_ref())).unwrap();
    upload("0,1000");
    assert_eq!(object.hash().unwrap_err().to_string(), "it has been replaced");
    upload("0,10");
    object.hash().unwrap();
    upload("0,10");
    check_unchanged().unwrap();
    upload("0,20");
    assert!(object.read_exact_at(&mut [0; 4], 0).is_err());
    assert!(check_unchanged().unwrap_err().to_string().starts_with("s3://runs/rain changed while"));
}
