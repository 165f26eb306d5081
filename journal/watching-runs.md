# Watching runs

## Getting the page into a browser

An agent's port takes only mutual TLS, and a modeler won't import a certificate into a browser. Only the last option here
was built.

| option | why not |
| --- | --- |
| A second, plain port on each agent, with a token | The token and everyone's run names would cross the network in the clear |
| Client certificates optional on the one port | A browser warning each time, and strangers would reach the HTTP parser |
| A local proxy to one agent | It needs an HTTP client, and its own search for a live agent |
| **One site, built on the client library, served both by agents and by `ledgerline web`** | Chosen. It follows a change of leader with no new code, which the browser test checks |

Loopback is open to the machine's other users, so the local address needs a secret. Browsers send a cookie to every port
of a host, so the secret is the path, and the page uses only relative addresses. The command prints the address and opens
no browser, since that would put the secret in a process's arguments.

Prometheus insists on checking a host name, and certificates had none. The usual `insecure_skip_verify` would accept any
server, so machines' certificates now name the fixed host `ledgerline`. Prometheus 2.42 scraped five agents with the
documented settings. Its `promtool check metrics` says that the counters have no help text: it reads the older format, in
which a counter's help line includes `_total`. The test uses the Python client's OpenMetrics parser.

## Tiles' names

A waiting node knows a tile's number, and only the owner knows its name. Names in every status report would cost every
run something, watched or not. So the page asks for the names that it shows, 18 at most, the coordinator asks the owners,
and both remember. The price is a 200 ms pause in a refresh that has new names, and a bare number if the owner is paused.
Partitions use the same order to name missing tiles, so nothing is asked while one stalls the run.

## What looking found

With 1,000 nodes on five stand-in machines, a run's JSON was 438 kB and took 12 to 16 ms on a loaded machine, so there is
no thinner format. In a stencil with one slow node, the map showed a diamond of 526 waiting nodes around the right star.
Screenshots showed two faults that the tests had passed: a node "started 0 times", as incarnations count from 0, and a
map cut off in a window 700 pixels wide.

The first traces opened in Perfetto 52 with all their slices and arrows, but under a "Data-loss/import error" banner: tiles'
first values had a flow id with no direction. And nodes were labelled "node 0 1", because Perfetto appends the process
id, so now that id is the node's number. Times since 1970 lose their last 256 ns in JSON. I expected that to make tiny
tasks overlap and be dropped, but all 80,000 of a test loaded.

| trace | in Perfetto |
| --- | --- |
| 32 tasks, through `submit --out` | 64 arrivals and 56 arrows, each from the right task. The other 8 are first values |
| 1,200 tasks, one node killed | 1,030 tasks, and no error |
| the limit of 2 million events, 327 MB | loads in 21 s on a loaded machine, with 1,333,322 arrows and no error |
