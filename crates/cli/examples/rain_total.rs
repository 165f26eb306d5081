//! A test program whose kernels read an input: `rain_total STEPS RAIN FOLDER`.
//!
//! Each step adds the number in the file RAIN to a total, and that to a sum. Files in the folder steer it. With
//! `spoil-N`, the kernel of step N overwrites RAIN. The walk stops after step N while `brake-N` exists, and says so by
//! `reached-N`. With `early`, each step exports the total at once, and with `early-sum` the sum.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::Duration;

fn main() -> ExitCode {
    let words: Vec<String> = std::env::args().skip(1).collect();
    ledgerline::main(|flow| {
        let (steps, folder): (u32, _) = (words[0].parse()?, Path::new(&words[2]));
        let [near, far] = [0, 1].map(|group| flow.tile::<u64>(&format!("t{group}"), 1, group));
        for step in 1..=steps {
            let (rain, spoils) = (PathBuf::from(&words[1]), folder.join(format!("spoil-{step}")).exists());
            flow.task("read", far.update(), move |total| {
                if spoils {
                    fs::write(&rain, "1000").unwrap();
                }
                total[0] += fs::read_to_string(&rain).unwrap().parse::<u64>().unwrap();
            });
            flow.task("add", (near.update(), far.read()), |(sum, total)| sum[0] += total[0]);
            if folder.join("early").exists() {
                flow.export_now(|flow| flow.export(far, &format!("total-{step}.bin"), 0));
            }
            if folder.join("early-sum").exists() {
                flow.export_now(|flow| flow.export(near, &format!("sum-{step}.bin"), 0));
            }
            flow.read(near)?;
            while folder.join(format!("brake-{step}")).exists() {
                fs::create_dir_all(folder.join(format!("reached-{step}")))?;
                sleep(Duration::from_millis(20));
            }
        }
        flow.export(near, "sum.bin", 0);
        Ok(())
    })
}
