//! `ledgerline report`: one web page with a flood's results.

use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::exit;
use crate::text::say;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder of a flood's results
    results: PathBuf,
    /// Where to write the page [default: report.html in that folder]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The page's heading [default: the folder's name]
    #[arg(long)]
    title: Option<String>,
    /// Give the page this member's maps, in place of the first few members'. It may be repeated
    #[arg(long = "member", value_name = "NAME")]
    members: Vec<String>,
}

pub(crate) fn run(Args { results, out, title, members }: Args) -> Result<()> {
    let name = || Some(results.canonicalize().ok()?.file_name()?.to_string_lossy().into_owned());
    let page = ledgerline_report::page(&results, &title.or_else(name).unwrap_or_default(), &members);
    let page = page.map_err(|error| exit::bad_input(format!("{error:#}")))?;
    let out = out.unwrap_or_else(|| results.join("report.html"));
    std::fs::write(&out, page).with_context(|| format!("can't write {}", out.display()))?;
    say(out.display().to_string()).map(drop)
}
