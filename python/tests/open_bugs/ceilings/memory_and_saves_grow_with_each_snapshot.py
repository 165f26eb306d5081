"""Each snapshot of a flood stays in the nodes' memory and in every later save, as the records of its discarded tiles.

A nearly dry grid of 36 million cells costs each of two nodes over 1 MiB a snapshot for good, outside --memory, so
the allowed 10,000 need over 10 GiB a node. The saves grow in the same way. --control runs for as long, and takes no
more snapshots than the short run.
"""

import contextlib

import kit

FEW, MANY, MEMORY_MIB = 20, 300, 64


def measure(folder, seconds, every_s):
    (folder / "s.toml").write_text(
        f'terrain = {{ seed = 1, rows = 6000, cols = 6000, cell_m = 10 }}\nduration_s = {seconds}\nedges = "closed"\n'
        f'snapshot_every_s = {every_s}\nmaps = ["max_depth"]\ninflow = [{{ x = 3000, y = 3000, m3_s = 1 }}]\n'
    )
    state, out, saves = folder / f"state{seconds}", folder / f"out{seconds}", [0]

    def each(*_):
        # Early parts are results, so they may grow.
        sizes = (
            it.stat().st_size
            for it in state.rglob("*")
            if it.is_file() and "early" not in str(it) and "log" not in str(it.parent)
        )
        with contextlib.suppress(OSError):
            saves.append(sum(sizes) / kit.MIB)

    ran = kit.run(
        [
            "run",
            "--nodes",
            2,
            "--workers",
            3,
            "--memory",
            f"{MEMORY_MIB}MiB",
            "--save-every",
            2,
            "--state",
            state,
            "--out",
            out,
            "flood",
            "s.toml",
        ],
        folder,
        240,
        each=each,
    )
    if ran.code != 0:
        raise kit.SetupFailed(f"{ran}: {ran.tail()}")
    return ran.peak_one, max(saves), sum(1 for _ in (out / "tiles.jsonl").open())


def check(folder):
    few, many = measure(folder, FEW, 1), measure(folder, MANY, MANY // FEW if kit.CONTROL else 1)
    count = FEW if kit.CONTROL else MANY
    return many[0] - few[0] > 2 * MEMORY_MIB, (
        f"under --memory {MEMORY_MIB}MiB the largest process took {few[0]:.0f} MiB for {FEW} snapshots "
        f"and {many[0]:.0f} MiB for {count}. "
        f"The saves took {few[1]:.0f} and {many[1]:.0f} MiB, and tiles.jsonl has {few[2]} and {many[2]} lines"
    )


kit.main(check)
