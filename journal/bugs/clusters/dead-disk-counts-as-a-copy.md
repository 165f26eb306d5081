# A dead disk went on counting as a copy

**Found by** a model testing the registry and stored files. With every read and write failing, the machine stayed `up` and the count 0. One more loss took results and a save.

**Cause.** The watchdog looked only for hangs, and took any error for a sign of life. The list of files came from the kernel's cache.

**Fix.** A probe that fails takes the machine out, as a hang does, until one succeeds. Lack of room, memory or descriptors is no failure.
The test is `a_machine_whose_disk_fails_is_out_until_it_works_again`.

**Cost.** A disk that has turned read-only is out too, although it may still be readable. ext4 turns read-only when its device dies, so the error can't tell the two apart.
