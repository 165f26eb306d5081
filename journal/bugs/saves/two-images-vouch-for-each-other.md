# Two old images vouched for each other

Since 0.7 this fix holds unless all four voters that answer have rebooted: see [power cuts](../../power-cuts.md).

**Found by** the models that wrote the registry, who listed it as a limit. With two of five voters put back from images and a third silent, a confirmed submission was lost.

**Cause.** Recovery allowed for one old image among the disks in doubt, so that five voters could go on after a power cut with one of them dead.

**Fix.** A disk in doubt is no witness for going on without a silent voter. The test is `two_old_images_do_not_vouch_for_each_other`.

**Cost.** After a power cut in which one of five voters dies, the registry waits for `--trust-disk`, as three always have. It also waits if two voters reboot while a third is silent.
Allowing for two images gives the same result at five voters. No rule can do better: that power cut and those images look the same to every machine that answers.

A machine that is put back with its memory, and a false `--trust-disk`, can't be detected.
