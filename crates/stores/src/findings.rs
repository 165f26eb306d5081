//! An audit's word that no run may go on from a store's work.
//!
//! The name of one object says so, since a name can't rot. It belongs to the work and to no upload, so a run may write it
//! although another has taken the store over.

use object_store::PutMode;

use crate::format::seal;
use crate::listing::{Listing, Name, Object};
use crate::{Claim, Error, Identity, Outside, Result};

impl Claim {
    fn name_of_finding(&self) -> Name {
        let Identity { program, args, inputs } = self.identity;
        Object::Finding(blake3::hash([program, args, inputs].as_flattened()).into()).of(self.start)
    }
}

impl Outside {
    /// Rules out the work of the run with this claim, and so of all runs that share it.
    pub async fn rule_out(&self, claim: &Claim, finding: String) -> Result<()> {
        let claim = Claim { finding: Some(finding), ..claim.clone() };
        self.put(claim.name_of_finding(), seal(&claim), PutMode::Create).await?;
        // Release 0.6.0 looks only at the latest claim.
        match self.begin(&claim).await {
            Ok(_) | Err(Error::TakenOver) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// What an audit has found against this claim's work, if anything.
    pub(crate) async fn finding(&self, listing: &Listing, claim: &Claim) -> Result<Option<String>> {
        let name = claim.name_of_finding();
        if claim.finding.is_some() || !listing.0.contains_key(&name) {
            return Ok(claim.finding.clone());
        }
        let text = self.read(listing, name).await?.and_then(|it: Claim| it.finding);
        Ok(text.or_else(|| Some("a kernel is not deterministic".into())))
    }

    /// Fails if the claim's work is ruled out.
    pub(crate) async fn check_audit(&self, listing: &Listing, claim: &Claim) -> Result<()> {
        self.finding(listing, claim).await?.map_or(Ok(()), |finding| Err(Error::RuledOut(finding)))
    }
}
