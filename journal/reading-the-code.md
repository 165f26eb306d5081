# Reading the code as a newcomer

The test was to follow one tile from a user's call to another node's kernel, and to a backup's disk, with only the
architecture page as a guide. Then the crates were read in order. The simulator and the flood's inner loops were left out,
and most tests were only searched for missing assertions and for waits on the clock.

## Where the path was lost

| where | why | what changed |
| --- | --- | --- |
| between `Flow` and the engine | the page skipped `raw.rs` and `walker.rs` | it lists every hop, with links |
| at the socket | `node/link.rs` was the encoding, and `node/links.rs` the connections | the first is `codec.rs` |
| at the kernel's end | `Outputs` was both a task's buffers and a program's result files | the second is `Exports` |
| in the worker's loop | `borrowed` was a flag about the worker, and then a count of bytes | the second is `audit_bytes` |
| from the coordinator to the node | the page left out the agent in between | it has a row |
| at the backup | the page stopped at the sender | it goes on to the sync and the commit |
| `keeping` and `keeper`, two each of `Report`, `Blob` and `Plan` | one word, unrelated things | the page has a table of them. Each name is right in its own crate |

The path itself is straight: nine steps to the other kernel, and six to the committed save.

## A page that nothing checks is wrong

The page said that `tasks` knew only the public API, while it depended on `core` and `results`, for file helpers. Those
helpers, for a path in an error, syncing a folder and working on many files at once, were each written up to four times.
They are now the `files` crate. A test compares the page's table with the manifests, and finds each function that the
path names. Clippy refuses sockets, threads, clocks and files in `core` and `coordinator`. The rest of the "must never
know" column is still only a promise.

## Faults that the reading found

Each has a test.

| fault | effect |
| --- | --- |
| A scale in a `.aux.xml` beside an ASCII grid was ignored. So were an offset alone, and an overriding no-data value or position | Wrong heights in silence: decimetres were read as metres. GDAL 3.6.2 writes and obeys such files. They are refused now |
| A Python kernel read a loop's variable through a method, a stored function or a class's attribute | 190 sequentially, and 380 on two nodes. See [python-safety.md](python-safety.md) |
| An import in brackets over several lines, from a folder without `__init__.py` | The module was not an input |
| Result files named `a` and `a/b` | Eight restarts, and then a message about memory and disk |
| Commands printed in several ways | Three panicked under `\| head`, and two hid a full disk |
| Asking for the groups of a grid without tiles | A panic |

## What found things, and what didn't

- A search for repeated text gave 108 pairs of five lines or more. Nearly all were trait signatures and other boilerplate.
  The real repeats were the same idea in other words, and only reading found them: the file helpers, the layout of tables,
  a recipe's kernel, the table of modes, and recognising a built-in program.
- The compiler doesn't report a dead `pub` method. Making every method private, and seeing which ones it then missed,
  found most. A text search found a frame decoder that only a test and a fuzz target used, as their
  reference. So the test now compares the two readers that the product really uses.
- Sizes were no guide. No source file had 500 lines, and the longest function had 59.
- Eight dependencies were named with a version in several manifests. One feature and one second version of a library were
  not needed. Nothing written by hand was found that a library should replace.

## Left as it was

| what | why |
| --- | --- |
| `engine/transfers.rs` holds both the reader's and the owner's side | It is under 500 lines and on the hottest path, and a small change of speed could not be measured on a busy machine |
| `in_parallel`, where Rayon would do | It is short, gives the earliest error, and is linked into every user's program |
| The checker and the command's tests each compute a list's answer | A reference that shared code with the other would check less |
| Both also build network namespaces | They are in different languages, and make different requests. Where namespaces are forbidden, the Rust test prints that it was skipped, and passes |
| The command's flood test must kill a node before the run ends | It has about a second. Losing that race fails the test, and can't hide a fault. The task-list tests have a brake, and a flood has none |
| `Location::held` is sent and never read | Removing it changes the wire format |
| `Store::import` and `Store::has` in `blobs` serve only tests and an example | Those would have to write them again |
| A coordinate system in a `.aux.xml` is not compared with the raster's own | Not done. It changes no height |
