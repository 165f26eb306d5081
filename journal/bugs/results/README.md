# Bugs: results and printed lines

- [`fetch` kept an early part that it had rejected](fetch-kept-a-rejected-early-part.md)
- [`ll.load` gave damaged files, or another run's](load-gave-damaged-or-other-files.md)
- [`ll.load` listed arrays that the run had not exported](load-listed-other-arrays.md)
- [`ll.load` took results with lost exports](load-took-results-with-lost-exports.md)
- [`verify --recompute` passed over extra files](verify-passed-over-extra-files.md)
- [`verify` left a child, emptied a log and passed a new input](verify-left-a-child-and-emptied-a-log.md)
- [`verify` paired an argument with its namesake](verify-paired-a-namesake.md)
- [`verify` passed a damaged report](verify-passed-a-damaged-report.md)
- [`verify` passed what it had not checked](verify-passed-what-it-had-not-checked.md)
- [`verify` put back another run's file](verify-put-back-another-runs-file.md)
- [`verify` rewrote an output folder](verify-rewrote-an-output-folder.md)
- [A complete run could never be fetched](complete-run-with-overlapping-exports.md)
- [A damaged report named no file](a-damaged-report-named-no-file.md)
- [A failed member cost the last complete results](a-failed-member-cost-the-last-complete-results.md)
- [A failed member gave exit code 0 in two places](a-failed-member-gave-exit-code-0.md)
- [A fetch that got nothing deleted the fetched snapshots](a-failed-fetch-deleted-snapshots.md)
- [A kernel's child's lines counted as the walk's](a-kernels-childs-lines-were-the-walks.md)
- [A killed node's unfinished line was shown twice](a-killed-node-tore-its-line.md)
- [A large report hid a rise beside a fall](a-report-hid-a-rise-beside-a-fall.md)
- [A refused flood moved the results aside](a-refused-flood-moved-the-results.md)
- [A report changed the numbers that it was given](report-changed-numbers.md)
- [A report counted fewer kernel runs than tasks](saved-tasks-not-counted.md)
- [A report field that only one node gave was dropped](report-field-of-one-node.md)
- [A report showed damaged results as sound](a-report-showed-damaged-results.md)
- [A reported NaN was `null`](a-reported-nan-was-null.md)
- [A result displaced its run's own input](a-result-displaced-its-own-input.md)
- [A result that was another's sidecar failed the next run](sidecars-moved-twice.md)
- [A run deleted the results of another run in its subfolder](a-run-deleted-the-results-of-a-run-in-its-subfolder.md)
- [A run moved its own inputs aside, or left old maps in place](a-run-moved-its-own-inputs-aside.md)
- [A second flow deleted the earlier results](second-flow-deleted-the-earlier-results.md)
- [A sequential run took another run's results for its own](sequential-run-let-go-of-its-folder.md)
- [A stopped run dropped its program's unfinished line](a-stopped-run-dropped-its-last-line.md)
- [A wrapper's filter keeps the last lines](a-wrappers-filter-keeps-the-last-lines.md)
- [After a failure, a program's input was not where it was looked for](earlier-results-hidden-after-a-failure.md)
- [An earlier result that the user had removed came back](removed-result-came-back.md)
- [An edit after a cut-off publication was deleted](an-edit-after-a-cut-off-publication.md)
- [An export that came of a different call was handed out](an-export-of-a-different-call-was-handed-out.md)
- [An old `report.html` stayed among new results](an-old-page-stayed-among-new-results.md)
- [Exports of an abandoned try came out with the results](an-abandoned-try-came-out.md)
- [Files that were not fetched read as empty](unfetched-files-read-as-empty.md)
- [Half a line was shown after a full disk](half-a-line-after-a-full-disk.md)
- [Lazy maps turned to NaN when their result went](lazy-maps-turned-to-nan.md)
- [Loaded results gave a later run's arrays](load-gave-a-later-runs-arrays.md)
- [Printed lines repeated or went missing after a resume](printed-lines-after-a-resume.md)
- [Printed lines were doubled or lost](lines-were-doubled-or-lost.md)
- [Results were replaced behind a link](results-were-replaced-behind-a-link.md)
- [Return periods were too deep beyond 63 m](return-periods-beyond-63-m.md)
- [The restart's mark doubled a script's lines, and could be shown](faults-of-the-restart-mark.md)
- [The results folder deleted files by their names alone](files-deleted-by-name-alone.md)
- [Users' files went with the earlier results](users-files-went-with-the-results.md)
