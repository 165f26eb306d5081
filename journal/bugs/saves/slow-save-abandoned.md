# A save to a slow disk was abandoned after 120 s

Known from [slow-disks](../../slow-disks.md), whose test had been made smaller to avoid it. A round's only signs of life were acknowledgements and bytes
sent, and a node that writes or syncs its own disk gives neither. The next round began the same work again.

A node's status now names the save that it has in hand, and such a round is kept. A count of bytes written would not do, since one `fsync` can take
minutes. A copy has its own time-outs, and a disk that hangs is its agent's business.

Tests: `a_save_that_a_node_is_still_writing_to_a_slow_disk_is_not_given_up`. `checker/tests/test_slow_disks.py` saves 60 MiB a node again.
