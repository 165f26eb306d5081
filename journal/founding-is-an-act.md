# Founding is an admin's act

## The problem

Five voters had a complete run. All were switched off, and the first two, which were everybody's `--join`, came back on empty disks. They founded a second cluster, and `ps` showed
no runs, with exit code 0. [The earlier analysis](witnesses.md#where-no-evidence-survives) held that nothing tells this from a first founding. That is true of the disks, but only
because `--found` was a standing order: the manual said to leave it in `agent.env`. An order that is given once is itself the evidence.

## Options

| option | emptied founder with its old options | scripts that start agents with `--found` |
| --- | --- | --- |
| `cluster init`, and no `--found` | safe | all break, and every `agent.env` stops its agent at the upgrade |
| `cluster init`, and `--found` as before, with a warning | founds a second cluster, unless the admin read the warning | work |
| Refuse `--found` on a folder that has a cluster, so that it can't stay | safe after the first restart | break when they restart their first agent, as every fault test does |
| Keep the last voters beside the credentials, and found anew once all of them answer empty | safe unless that list is stale: the founder was off while the votes moved | work, also on emptied folders |
| **`cluster init`, and a `--found` that works once for a folder** | safe | work, but for those that empty the same folders and start anew |

The fourth keeps the most, but is one more inference from what machines happen to remember. The last is a rule of one sentence.

## The design

- `cluster init` asks every agent that it is given. One that knows of a cluster ends the command, with exit code 0, so that a repeat after a lost reply is harmless. A silent one holds it up.
  It then asks the first that may vote to found, and that agent asks its own `--join`. The agent tries once for each request, so nothing is founded long after the command has given up.
- `cluster up` and `cluster slurm` call the same function with all their machines, and not only the five seeds.
- `--found` enters its `--dir` in `machine.pem.founded` before it founds, and does nothing for a folder that is listed. The credentials are the one thing that an agent has outside its folder.
  A folder that has a cluster is entered too, which covers upgrades. Where the list can't be written, as in `/etc/ledgerline`, `--found` founds nothing, so the manual's old systemd set-up is safe as it stands.
- With [an anchor](anchor.md) that has any point, neither way founds a cluster.

## What stays

- An admin can still give `cluster init` to emptied agents while the others are off. The new cluster then holds back while an old machine calls, as before.
- A machine that is installed anew, with a fresh copy of the credentials in a folder that it may write in and with `--found` in its options, is a first founding in every respect. The anchor stops that too.
- Emptying agents one by one still leaves the second in the old cluster. That was listed as a bug, with a test that wanted a cluster to appear by itself. Under this rule none may, so the test went. `cluster init`
  names the agent that still remembers, and `the_logs_advice_leads_out_of_emptying_one_agent_after_the_other` follows the advice.
