//! The Python and the packages that a script runs under. They are not shipped, so the coordinator compares them.

use std::io;
use std::path::Path;
use std::process::Stdio;

use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::{Machine, Setup, disk, is_python};

const PROBE: &str = include_str!("software.py");

/// In a node's folder: the software under which its saves are made. It outlasts a lost record.
const SOFTWARE_FILE: &str = "software";

/// The lines of [`mark_folder`], or none if they are not known.
pub(super) async fn of_folder(dir: &Path) -> Vec<String> {
    let path = dir.join(SOFTWARE_FILE);
    disk::blocking(move || disk::load(&path).unwrap_or_default().unwrap_or_default()).await
}

pub(super) async fn mark_folder(dir: &Path, software: Vec<String>) -> io::Result<()> {
    let path = dir.join(SOFTWARE_FILE);
    disk::blocking(move || disk::store(&path, &software)).await
}

/// One run's latest look at its software on this machine.
#[derive(Default)]
pub(super) struct Software(Mutex<Option<(Instant, Vec<String>)>>);

impl Software {
    /// A line for each part, or none if the program is no Python script. Nodes that start together share one look.
    pub async fn describe(&self, machine: &Machine, setup: &Setup, began: Instant) -> io::Result<Vec<String>> {
        let scripts = setup.pins.iter().map(|pin| pin.path()).filter(|path| is_python(path));
        let scripts = scripts.map(std::path::absolute).collect::<io::Result<Vec<_>>>()?;
        if scripts.is_empty() || !setup.exec.is_interpreter() {
            return Ok(Vec::new());
        }
        let mut latest = self.0.lock().await;
        if let Some((_, lines)) = latest.as_ref().filter(|(at, _)| *at >= began) {
            return Ok(lines.clone());
        }
        let exec = crate::Exec { args: vec!["-c".into(), PROBE.into()], ..setup.exec.clone() };
        let mut command = tokio::process::Command::from(exec.command());
        command.args(scripts).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let said = machine.spawn(command).await?.wait_with_output().await?;
        if !said.status.success() {
            let why = String::from_utf8_lossy(&said.stderr);
            return Err(io::Error::other(format!("its Python can't list its packages ({}): {why}", said.status)));
        }
        let text = String::from_utf8_lossy(&said.stdout);
        let lines = Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix("uses ")).map(String::from));
        *latest = Some((Instant::now(), lines.clone()));
        Ok(lines)
    }
}
