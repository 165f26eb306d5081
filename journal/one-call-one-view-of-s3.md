# One call, one view of S3

The command lists a folder once, pins each object's version, and remembers a failed listing. That keeps one scenario consistent, and ten thousand tiles cost ten requests.
All of it was in statics, as were the clients and their runtime. The Python client then linked the same code into processes that live for weeks. Seven bugs came of that, the worst
[a service that never saw new rain](bugs/inputs/a-service-never-saw-new-objects.md).

| option | why not |
| --- | --- |
| Clear the statics at each call | Threads may call at once. One would clear another's pins in mid-read, or get its failure |
| The same, under one lock | A long `submit` would hold up every `ll.flood.run`, and a fork could copy the lock |
| Pass a handle to every reader | It is the cleanest, but every format's reader opens files by path alone |
| Pack in a child process | Arrays in memory and `ll.flood.run` can't go there |
| **State that follows the call's threads** | chosen |

A `CallState` is a thread's pointer to its call's state. Only two places start threads that read inputs, `in_parallel` and a private run, and both pass it on. An open object holds its own.
A thread that has none falls back on the command's, which Python never sets. So a forgotten thread is refused, and can't read stale bytes.

The client's keys, connections and runtime are part of that state, and start at the first request. At first an open object kept them alive. The cache of open rasters outlasts a call, so threads stayed, and a fork that then
dropped them failed. Now the call alone owns the client.

`ll.flood.run` had read S3 by accident, once any `submit` had been made. Refusing it always would have broken those programs, so it now reads S3 as the command does. Under the command it is refused, since nothing
would make the nodes agree on the bytes.

Nothing was timed. A call pays for its own listings and connections, as each command does.
