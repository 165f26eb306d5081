//! Any bytes as what clients and agents say to each other. A submission that is accepted must stay inside its folder.
#![no_main]

use std::path::Component;

use ledgerline_api::options::Size;
use ledgerline_api::{Reply, Request};
use ledgerline_fuzz::framed;
use ledgerline_registry::session::{Answer, Ask, Down, Hello, Up, Verdict};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(Request::Submit(submission)) = framed(bytes) {
        let (options, package) = (&submission.options, &submission.package);
        if options.check().is_ok() {
            options.config(&options.settings(Size::new(4, 1 << 30)));
        }
        if package.check().is_ok() {
            let paths = package.files.iter().map(|file| &file.path).chain([&package.folder]);
            assert!(paths.flat_map(|path| path.components().skip(1)).all(|step| matches!(step, Component::Normal(_))));
            drop(package.check_release());
        }
    }
    framed::<Reply>(bytes);
    framed::<Hello>(bytes);
    framed::<Verdict>(bytes);
    framed::<Up>(bytes);
    framed::<Down>(bytes);
    framed::<Ask>(bytes);
    framed::<Answer>(bytes);
});
