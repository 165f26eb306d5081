//! The judgement of stored results that another release has computed, for a run that fetches them and for `salvage`.

use ledgerline_coordinator::View;
use ledgerline_core::Edition;
use ledgerline_core::edition::Changed;
use ledgerline_stores::Claim;

/// Returns what their user must be told, who has asked with the release `own`. Results that must be checked first get an error
/// too, and so exit with 1.
///
/// A store holds no program. Only the `software` shows that it was a script, and nothing shows what the script used.
pub(super) fn judge(claim: &Claim, software: &[String], own: &str, view: &mut View) -> Option<String> {
    let (release, edition) = (claim.release(), Edition::of_release(claim.release()));
    let again = "To compute them again and keep these, submit the run with another --store";
    // A run that names its edition, and went on from earlier saves, has itself refused pure kernels.
    if !software.is_empty() && view.rules_edition.is_none() && edition.differs_in(Changed::PureKernels) {
        view.error.get_or_insert(format!(
            "release {release} computed these results, and its pure kernels can give wrong values. They stand if the \
             script has none, or if `ledgerline verify --recompute` passes them. {again}"
        ));
    }
    let risk = match edition < Edition::of_release(own) && edition.differs_in(Changed::FloodSolver) {
        true => "Its floods can be wrong, and so can other results that the changelog lists".into(),
        false => format!("The changelog says where release {own} gives others"),
    };
    (release != own).then(|| format!("release {release} computed these results. {risk}. {again}"))
}
