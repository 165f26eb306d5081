# Bugs: status and the page

- [`ps` died where it could write no file](ps-died-where-it-could-write-no-file.md)
- [A continued flood showed too little time left](a-continued-flood-showed-too-little-time.md)
- [A resume counted as a recovery](a-resume-counted-as-a-recovery.md)
- [A run that was held back was "about to start"](a-held-back-run-was-about-to-start.md)
- [A wait for memory was blamed on cores](a-wait-for-memory-was-blamed-on-cores.md)
- [Figures on the page and in `ps` misled](figures-on-the-page-mislead.md)
- [Narrow reports, and crowded pages](narrow-reports-and-crowded-pages.md)
- [The page showed old figures as true](stale-page.md)
- [The page showed other readings than the tables](the-page-showed-other-readings.md)
- [The page showed untrue things](the-page-showed-untrue-things.md)
