//! Who may use a store, and how it passes from one run to the next.

use serde::{Deserialize, Serialize};

use crate::listing::{Listing, Object};
use crate::{Claim, Error, Identity, Manifest, Outside, Result};

/// How often a run claims a store, if the run before it keeps being faster.
const TRIES: u32 = 8;

/// What a submission does with the work that its store holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// Its user has not said, so it is refused if there is any.
    Unsaid,
    /// It goes on from that work.
    Resume,
    /// It starts from the top, and has that work deleted.
    Fresh,
}

/// A submission that wants a store.
#[derive(Clone, Debug)]
pub struct Applicant {
    /// See [`Claim::submission`].
    pub submission: [u8; 32],
    /// What it computes.
    pub identity: Identity,
    /// Who submits it.
    pub owner: String,
    /// The user who may change every store. Anybody may go on with that user's work, since Slurm jobs have no other.
    pub admin: &'static str,
    /// What it does with the stored work.
    pub start: Start,
    /// Whether its program is the flood solver. It is given another solver's results of its scenario, and never its saves.
    pub is_flood: bool,
    /// The release of the command that submits it, which need not be the leader's.
    pub release: String,
    /// The cluster that it is submitted to.
    pub cluster: u64,
    /// The submissions there whose runs may yet store something. Its others have ended with nothing, or were removed.
    pub busy: Vec<[u8; 32]>,
}

/// What a submission may do with a store.
pub struct Admission {
    /// The claim for its run.
    pub claim: Claim,
    /// Whether that claim can take the store over. Another user's can't, nor another solver's.
    pub may_write: bool,
    /// Whether there may be work to go on from.
    pub has_work: bool,
    /// The manifests of that work that could be read.
    pub manifests: Vec<Manifest>,
}

impl Claim {
    /// The release under which the work started.
    pub fn release(&self) -> &str {
        self.release.as_deref().unwrap_or("0.6.0")
    }

    /// The refusal for a user who would change this work, and may not.
    pub fn refusal(&self) -> Error {
        let owner = &self.owner;
        Error::Refused(format!(
            "it holds a run of {owner}, which only {owner} or the admin may go on with or delete. Choose another --store"
        ))
    }

    /// Whether its run may write to a store whose latest claim is `last`.
    pub(crate) fn may_follow(&self, last: &Self) -> bool {
        let hides_finding = last.finding.is_some() && last.start == self.start;
        last.submission == self.submission || self.follows == Some(last.submission) && !hides_finding
    }
}

impl Outside {
    /// Judges a submission. It writes nothing, so one that then fails has no effect on the store's run.
    pub async fn admit(&self, applicant: &Applicant) -> Result<Admission> {
        // The library tells wrong keys from passing trouble in a look at one object, and not in a listing.
        self.has(Object::Claim.of(0)).await?;
        let (listing, &Applicant { submission, identity, ref owner, admin, start, .. }) =
            (self.list().await?, applicant);
        let last = self.latest_claim(&listing).await?;
        let follows = last.as_ref().map(|last| last.submission);
        let claim = Claim {
            submission,
            identity,
            start: listing.latest() + 1,
            owner: owner.clone(),
            finding: None,
            follows,
            release: Some(applicant.release.clone()),
            cluster: Some(applicant.cluster),
        };
        let fresh = Admission { claim, may_write: true, has_work: false, manifests: Vec::new() };
        let or_else = "choose another --store, or give --fresh to delete that work and start anew";
        let Some(last) = last else {
            if start != Start::Fresh && listing.manifests().next().is_some() {
                return Err(Error::Refused(format!(
                    "it holds work whose description is damaged. Try again, or {or_else}"
                )));
            }
            return Ok(fresh);
        };
        let (work, is_owner) = (self.work_in(&listing, &last).await?, *owner == last.owner || owner == admin);
        let has_work = !work.manifests.is_empty() || !work.unknown.is_empty();
        let has_other_solver = applicant.is_flood && has_work && identity.differs_only_in_program(&last.identity);
        let difference = identity.difference(&last.identity).filter(|_| !has_other_solver);
        let is_spent = last.cluster == fresh.claim.cluster && !applicant.busy.contains(&last.submission);
        let refusal = match (start, difference, self.finding(&listing, &last).await?) {
            (Start::Fresh, ..) if is_owner => return Ok(fresh),
            (Start::Fresh, ..) => return Err(last.refusal()),
            (_, Some(_), _) if is_owner && !has_work && is_spent => return Ok(fresh),
            (_, Some(other), _) if last.release != fresh.claim.release => format!(
                "it holds {other}, which began under release {}. If that is complete, `ledgerline cluster salvage --store {} \
                 --out DIR` gives its results. To run this command, {or_else}",
                last.release(),
                self.place
            ),
            (_, Some(other), _) => format!("it holds {other}. Repeat that command to resume it, or {or_else}"),
            (_, _, Some(finding)) => format!("an audit has ruled its work out, so {or_else}. It found: {finding}"),
            (Start::Resume, ..) => {
                let may_write = (is_owner || last.owner == admin) && !has_other_solver;
                let claim = Claim { submission, follows: follows.filter(|_| may_write), cluster: fresh.claim.cluster, ..last };
                return Ok(Admission { claim, may_write, has_work, manifests: work.manifests });
            }
            (Start::Unsaid, ..) if !has_work => return if is_owner { Ok(fresh) } else { Err(last.refusal()) },
            (Start::Unsaid, ..) => "it holds this command's work. Its program, arguments and inputs are the same, but \
                 Ledgerline can't know what else the program reads. Give --resume to go on if all of that is unchanged, \
                 or --fresh to start anew"
                .into(),
        };
        Err(Error::Refused(refusal))
    }

    /// The manifests of the store's latest work, whoever's it is, the one with the most tasks first.
    pub async fn latest_work(&self) -> Result<Vec<Manifest>> {
        match self.latest_claim(&self.list().await?).await? {
            Some(claim) => self.manifests(&claim).await,
            None => Ok(Vec::new()),
        }
    }

    /// Gives the store to the run with this claim, unless it has it already. Its first upload would do so too.
    pub async fn take_over(&self, claim: &Claim) -> Result<()> {
        for _ in 0..TRIES {
            let listing = self.list().await?;
            let has_it = self.latest_claim(&listing).await?.is_some_and(|last| last.submission == claim.submission);
            if has_it || self.claim_next(listing, claim).await?.is_some() {
                return Ok(());
            }
        }
        Err(crate::generations::overtaken())
    }

    /// A manifest repeats its claim, and stands in for one that is damaged.
    pub(crate) async fn latest_claim(&self, listing: &Listing) -> Result<Option<Claim>> {
        for name in listing.names().rev() {
            let claim = match name.object {
                Object::Claim => self.read(listing, name).await?,
                Object::Manifest => self.read(listing, name).await?.map(|manifest: Manifest| manifest.claim),
                Object::Piece(..) | Object::Finding(_) => None,
            };
            if claim.is_some() {
                return Ok(claim);
            }
        }
        Ok(None)
    }
}
