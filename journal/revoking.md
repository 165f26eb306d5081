# Revoking a modeler

With 40 modelers someone leaves or loses a laptop, and the only cure was a new cluster.

| option | why not, or why |
| --- | --- |
| a certificate revocation list in TLS | It names one file. The admin keeps no record of the files made, and a lost file can't be shown to `revoke` |
| credentials that expire | Verification ignores clocks on purpose, so that a wrong one can't lock a machine out |
| **a set of names in the registry** | A name is what the admin knows, and what owns runs. The price is a new name after a theft |

We first thought that one test in the leader would do, as it answers all requests. But every agent serves files and the
page by itself, the page with the *machine's* credentials, and most agents hold no registry. So the leader sends the set in
each session. An agent does not store it: one that has heard none yet serves no modeler, which needs no file and fails safe.

The registry's snapshot gained a last field, so its log has a new format. The old one is still read. Besides the unit test,
a cluster with 450 runs and 2,642 commits, which is past its first snapshot, was stopped under the old build and came back
whole under the new.
