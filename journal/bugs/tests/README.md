# Bugs: tests

- [A test of repairs took unsaved tasks for saved ones](repair-test-counted-unsaved-tasks.md)
- [Some tests raced a run's end](tests-raced-a-runs-end.md)
- [The frame test knew one protocol](the-frame-test-knew-one-protocol.md)
- [The judge's test met half a save](the-judges-test-met-half-a-save.md)
