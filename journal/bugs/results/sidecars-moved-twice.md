# A result that was another's sidecar failed the next run

Found by a model testing the command. With `x.png` and `x.png.aux.xml` among the results, 10 to 40% of later runs failed as they published.

**Cause.** `Earlier::arrange` moved the second file on two threads at once, as a result and as a sidecar.

**Fix.** The results move first, and then each sidecar that is no result, once. That also covers `x.aux` beside both `x.png` and `x.tif`.

**Test.** `results_may_have_the_names_of_each_others_sidecars` in crates/results/tests/folder.rs.
