//! The reports of a working node that count only once its inputs have been checked.
//!
//! It repeats some until they are answered. A check may take far longer than the pause between two repeats, so each
//! question gets only one.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledgerline_core::control::Report;
use tokio::sync::mpsc;

/// Whether a report is such a question.
pub(super) fn is_question(report: &Report) -> bool {
    matches!(report, Report::Sealing(_) | Report::Exported(..) | Report::Vouched(_))
}

/// Gives `pass` those of one node's questions whose `check` holds, until no more can come.
pub(super) async fn vouch<Check: Future<Output = bool>>(
    mut questions: mpsc::UnboundedReceiver<Report>,
    check: impl Fn() -> Check,
    pass: impl Fn(Report),
) {
    let (mut checks, mut open) = (FuturesUnordered::new(), Vec::new());
    // A new leader has yet to hear of the last part, so its repeats go on.
    let mut last_part = None;
    loop {
        tokio::select! {
            biased;
            question = questions.recv() => match question {
                None => return,
                Some(question) if last_part.as_ref() == Some(&question) => pass(question),
                Some(question) if open.contains(&question) => {}
                Some(question) => {
                    open.push(question.clone());
                    let check = check();
                    checks.push(async move { check.await.then_some(question.clone()).ok_or(question) });
                }
            },
            Some(checked) = checks.next() => {
                let (Ok(question) | Err(question)) = &checked;
                open.retain(|it| it != question);
                if let Ok(part @ Report::Exported(..)) = &checked {
                    last_part = Some(part.clone());
                }
                checked.into_iter().for_each(&pass);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures_util::FutureExt;
    use tokio::sync::watch;

    use super::*;

    #[test]
    fn a_question_is_checked_once_however_often_it_is_repeated_and_passes_only_if_that_holds() {
        let ((ask, questions), (end, verdict)) = (mpsc::unbounded_channel(), watch::channel(None));
        let (checks, passed) = (Cell::new(0), RefCell::new(Vec::new()));
        let check = || {
            let mut verdict = verdict.clone();
            checks.set(checks.get() + 1);
            async move { *verdict.wait_for(Option::is_some).await.unwrap() == Some(true) }
        };
        let mut vouching = Box::pin(vouch(questions, check, |question| passed.borrow_mut().push(question)));
        let mut after = |questions: &[Report]| {
            questions.iter().for_each(|question| ask.send(question.clone()).unwrap());
            assert!((&mut vouching).now_or_never().is_none());
            (checks.get(), passed.take().len())
        };
        for _ in 0..3 {
            assert_eq!(after(&[Report::Exported(7, 1), Report::Sealing(1)]), (2, 0));
        }
        end.send_replace(Some(true));
        assert_eq!(after(&[]), (2, 2));
        assert_eq!(after(&[Report::Exported(7, 1)]), (2, 1));
        end.send_replace(Some(false));
        assert_eq!(after(&[Report::Exported(8, 2), Report::Sealing(2)]), (4, 0));
        assert_eq!(after(&[Report::Exported(8, 2)]), (5, 0));
    }
}
