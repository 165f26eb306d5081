# A script's saves of 0.6.0 were taken up

*Superseded by [editions](../../editions.md).*

**Found by** a model testing the operator's tools. A script that 0.6.0 computes wrongly went on through the upgrade, and ended with 10,489 for 8,400. So did `run --resume`, and a store gave 0.6.0's results back.

**Cause.** [The guard](upgrade-mixed-two-releases-halos.md) knew only releases before 0.6.0, and only the registry had it.

**Fix.** A script's software, which every resume and every store compares, has one more line if its own sources have pure kernels. At first every script got it, which refused sound saves.

**Cost.** Such scripts must start again even if 0.6.0 computed them rightly. Pure kernels in installed packages [came later](pure-kernels-in-packages-went-on-from-0-6-0.md).

**Test.** `saves_of_0_6_0_are_refused_if_the_script_has_pure_kernels`, and `an_ordinary_scripts_saves_of_0_6_0_are_not_refused`.
