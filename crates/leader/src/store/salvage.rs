//! Reading a store's results with no cluster, and with neither the run's command nor its inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use ledgerline_blobs::Blob;
use ledgerline_core::protocol::Build;
use ledgerline_results::Report;
use ledgerline_stores::{Error, Outside, Place, Result};

use super::{Contents, Work, earlier, in_turns};

/// A complete run's parts, as files on this machine.
pub struct StoredResults {
    /// Its report. A store keeps no provenance.
    pub report: Report,
    /// Each node's part.
    pub parts: Vec<PathBuf>,
    /// What its nodes exported while it went on.
    pub early_parts: Vec<PathBuf>,
    /// What to tell the user, if another release has computed them.
    pub warning: Option<String>,
}

impl StoredResults {
    /// Copies them from a store to the empty `folder`, and checks them. It writes nothing to the store.
    pub async fn get(place: &Place, folder: &Path) -> Result<Self> {
        let outside = Outside::open(place).await?;
        let manifests = outside.latest_work().await?;
        let results = manifests.iter().find_map(|manifest| match Contents::of(manifest).ok()? {
            Contents { early_parts, work: Work::Results { ending, software, .. }, .. } => {
                Some((manifest, early_parts, ending, software))
            }
            _ => None,
        });
        let (manifest, early_parts, mut ending, software) =
            results.ok_or(Error::Damaged("it holds no results".into()))?;
        let warning = earlier::judge(&manifest.claim, &software, Build::this().release, &mut ending.view);
        let stored = BTreeMap::from_iter(manifest.files.iter().map(|&file| (file.blob, file)));
        let path = |blob: &Blob| folder.join(blob.to_string());
        let get = async |blob: &Blob| {
            let file = *stored.get(blob).ok_or_else(|| Error::Damaged(format!("it lacks the file {blob}")))?;
            outside.get_file(manifest.generation, file, &path(blob)).await
        };
        let blobs = BTreeSet::from_iter(early_parts.iter().chain(&ending.parts));
        in_turns(1, blobs.into_iter().map(get).collect()).await.into_iter().collect::<Result<()>>()?;
        let report = ledgerline_host::drive::report(&ending.view, ending.parts.len() as u32, &ending.outcome);
        Ok(Self {
            report: Report { error: ending.view.error.clone(), ..report },
            parts: ending.parts.iter().map(path).collect(),
            early_parts: early_parts.iter().map(path).collect(),
            warning,
        })
    }
}
