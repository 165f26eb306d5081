# Bugs: resuming

- [`--rates=FILE` was no input](file-after-an-equals-sign-was-no-input.md)
- [A cluster took a hash and a date for equal](a-cluster-took-a-hash-for-a-date.md)
- [A file that arrived during a run was never noted](arriving-file-was-never-noted.md)
- [A mapped input in memory was changed and changed back](a-mapped-input-in-memory.md)
- [A new Zarr array refused a resume](a-new-zarr-array-refused-a-resume.md)
- [A package changed, kept its version, and was mixed in](a-package-changed-under-one-version.md)
- [A Python run went on through an upgrade, and mixed two releases' halos](upgrade-mixed-two-releases-halos.md)
- [A reader's empty journal hid a commit](a-readers-empty-journal-hid-a-commit.md)
- [A rebuild lost a flood's saves](a-rebuild-lost-a-floods-saves.md)
- [A rebuilt package's data was mixed](a-rebuilt-packages-data-was-mixed.md)
- [A replay hid a node's different call](replay-hides-a-different-call.md)
- [A reshard adopted the work of a node that had made another call](reshard-adopts-diverged-work.md)
- [A resume adopted work that was done on a changed input](resume-adopts-a-changed-input.md)
- [A resume missed a new file in a listed folder](resume-missed-a-new-file.md)
- [A resume missed a variable outside Python](resume-missed-a-wrappers-variable.md)
- [A resume missed a variable that was read through `environ`](resume-missed-a-variable-in-environ.md)
- [A resume missed an edit of a file that the program held open](resume-missed-an-edit-of-an-open-file.md)
- [A resume missed faraway files of compiled programs](resume-missed-faraway-files.md)
- [A resume missed inputs that it could have heard of](resume-missed-what-it-could-have-heard.md)
- [A resume missed what libraries and patterns find](resume-missed-what-libraries-and-patterns-find.md)
- [A resume mixed in files and variables with computed names](resume-missed-computed-names.md)
- [A resume mixed two versions of a file](a-resume-mixed-two-versions.md)
- [A resume mixed versions in six more ways](six-ways-past-the-watch.md)
- [A resume on a cluster mixed two versions of a file](a-clusters-resume-mixed-two-versions.md)
- [A resume on fewer stand-in machines crashed](a-resume-on-fewer-machines-crashed.md)
- [A resume took a rewritten input for an output](resume-took-a-rewritten-input-for-an-output.md)
- [A resume took other work for its own](resume-took-other-work-for-its-own.md)
- [A rewritten Zarr store stopped a resume](a-rewritten-zarr-store-stopped-a-resume.md)
- [A run that had failed its audit was called resumable](a-failed-audit-was-called-resumable.md)
- [A run that the audit had failed completed when it was repeated](audit-finding-was-forgotten.md)
- [A run with first values could not change to or from one node](resume-to-or-from-one-node.md)
- [A script's saves of 0.6.0 were taken up](a-scripts-saves-of-0-6-0-were-taken-up.md)
- [A value that differed only in the last saved calls passed a resume](last-saved-calls-were-not-compared.md)
- [An edit of a file that the program had made was mixed in](edit-of-a-generated-file-was-mixed-in.md)
- [An input that was swapped and swapped back passed](input-swapped-and-swapped-back.md)
- [An old log stopped a resume](an-old-log-stopped-a-resume.md)
- [Another run's file failed a resumed script](another-runs-file-failed-a-resumed-script.md)
- [Early exports of an older package ended up in the new one's results](early-exports-of-an-older-package.md)
- [Files that were never read refused a resume](unread-files-refused-a-resume.md)
- [Ledgerline's own mark refused a resume](own-mark-refused-a-resume.md)
- [Many small inputs refused a resume](many-small-inputs-refused-a-resume.md)
- [Our own files changed input folders](our-own-files-changed-input-folders.md)
- [Pure kernels in packages went on from the saves of 0.6.0](pure-kernels-in-packages-went-on-from-0-6-0.md)
- [The same command did not go on](same-command-did-not-go-on.md)
- [Unlike builds of one source were mixed](unlike-builds-were-mixed.md)
- [With a damaged record, a resume mixed two versions of a package](lost-record-forgets-packages.md)
- [Wrapped scripts, C programs and `ll.flood.run` mixed two releases](programs-mixed-two-releases.md)
