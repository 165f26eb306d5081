//! The judgement of stored results that an earlier release has computed, for a run that fetches them and for `salvage`.

use ledgerline_coordinator::View;
use ledgerline_core::Edition;
use ledgerline_core::edition::Changed;
use ledgerline_stores::Claim;

/// Returns what their user must be told. Results that must be checked first get an error too, and so exit with 1.
///
/// A store holds no program. Only the `software` shows that it was a script, and nothing shows what the script used.
pub(super) fn judge(claim: &Claim, software: &[String], view: &mut View) -> Option<String> {
    let release = claim.release();
    // A run of today's code that went on from earlier saves has itself refused all that has changed.
    let edition = view.rules_edition.map_or(Edition::of_release(release), |_| Edition::CURRENT);
    let again = "To compute them again and keep these, submit the run with another --store";
    if !software.is_empty() && edition.differs_in(Changed::PureKernels) {
        view.error.get_or_insert(format!(
            "release {release} computed these results, and its pure kernels can give wrong values. They stand if the \
             script has none, or if `ledgerline verify --recompute` passes them. {again}"
        ));
    }
    edition.differs_in(Changed::FloodSolver).then(|| {
        format!(
            "release {release} computed these results. Its floods can be wrong, and so can other results that the \
             changelog lists. {again}"
        )
    })
}
