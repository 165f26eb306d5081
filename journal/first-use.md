# First use

A model tried the product as a newcomer would: with the README and `docs/` alone, reading source only after something
went wrong. No person took part. The machine had 32 cores and a load of 35 to 65, so times are only rough.

## The trial

The README's first command worked on a clean clone: 2 minutes to build, 5 s to run, and a readable map.
`pip install git+file://…` into a fresh environment took under 3 minutes, beside that build.

The program to port was a plain NumPy loop for the steady head in a leaky aquifer: 600 by 900 cells, transmissivity
from a `.npy` file, harmonic means from a module beside the script, and Jacobi steps until the greatest change is under
1e-5. It takes 2,400 steps.

It was run alone, with `run`, through `plan`, and on a stand-in cluster of five machines with one of its six nodes killed
in mid-run. The fetched result passed `verify`, and equalled the plain NumPy answer in every cell. That held both for
the workaround below and, after the fixes, for the first draft unchanged.

The port was hardly faster: 24 s on six nodes against 30 s for the plain loop. It recomputes the harmonic means in every
step, which the plain loop does once, and the machine was overloaded. Those two causes were not measured apart.

## What was awkward, and what changed

| what happened | change |
| --- | --- |
| The first draft, `head.sweep(relax, transmissivity)`, was refused: "takes a tile, not a Grid". The docs didn't say how a stencil sees a second field | A sweep reads other grids, with their halos. The Python page shows it |
| `submit` left the script's own module behind, so a script that worked with `run` failed on the cluster. The docs did say to use `--input` | A script's own modules are inputs |
| That failure printed one traceback 11 times, each on one line with `\n` in it. A wrong input path also ended with "Check its log, and its machine's memory and disk" | The traceback is logged once, on indented lines, and repeats take a line. A program that exits by itself gets no advice about its machine |
| `run model.py --out o` said only that `--out` was missing | It says that options go before the program |
| `manning` added at the end of a scenario fell into the last `[[inflow]]`, and was called unknown | The message says to move it up |
| A workbook named as a series gave "no rows of numbers" | It says to save the sheet as CSV |
| A mistyped array's name gave a bare `KeyError` | It lists the names |
| The command's page lacked `plan`, and had 256 MiB for a receive buffer that is 64 MiB | Corrected |

These needed nothing: a mistyped option, a missing script or scenario, an exception in a kernel, writing to an input, an
unknown key, curly quotes, a backslash in a path, a point outside the terrain, and a series with a title, semicolons and
decimal commas in UTF-8, UTF-16 or Latin-1.

## Two decisions

**A second grid.** The workaround was one grid with two layers. It is right, but the layer that never changes is sent in
every rim: 157 MiB, against 77 MiB with a grid of its own (each with one recovery). Simply passing the other grid's tile
would be wrong once that grid is swept too, since a sweep leaves its halos one step old. So such a grid first gets a
sweep that changes nothing. Writing to a second grid is refused, as its rims would not follow.

**Finding modules.** Only the first of these was built. Reading `import` lines needs no Python where `submit` runs, and
runs none of the user's code. Shipping the script's whole folder would take along data and environments. A folder with no
`__init__.py` is entered only by the names imported, because a checkout called `ledgerline` may well lie beside a script.
The modules count as inputs for `run` too: otherwise a node that restarts after an edit would compute with other code.

## Left as it is

- Under `run`, an option after a script goes to the script. One that ignores its arguments hides `--nodes 8` there.
- `plan` on a loop with a convergence test covers only its first 5 seconds, so its totals for two node counts cover
  different numbers of tasks, and can't be compared directly.
- `status` is for `run` alone. On a cluster the process ids are in `ps RUN`, which the cluster's page now says.
