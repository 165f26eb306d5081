"""Members with many readings take several times --memory, since the estimate of a member's state counts only cells.

Each has 9 million readings, which is within the limit. One member at a time stays near the bound, but the run
begins one for each worker and more, and their live flows can't spill. --control has few readings.
"""

import random

import kit

MEMORY_MIB = 256


def check(folder):
    dice = random.Random(1)
    kit.ascii_grid(folder / "bed.asc", 16, 16, 10, lambda row, col: 10 + 0.05 * col + 0.1 * abs(row - 8))
    text = (
        f'terrain = "bed.asc"\nduration_s = 9000\noutput_every_s = {600 if kit.CONTROL else 1}\nmaps = ["max_depth"]\n'
    )
    text += "".join(
        f'[[gauge]]\nname = "g{at}"\nx = {dice.uniform(1, 159):.1f}\ny = {dice.uniform(1, 159):.1f}\n'
        for at in range(1000)
    )
    text += "".join(f'[[member]]\nname = "m{at}"\nrain_mm_h = {30 + at}\n' for at in range(4))
    peaks = []
    for first_line in ("members_at_once = 1\n", ""):
        (folder / "s.toml").write_text(first_line + text)
        ran = kit.run(
            [
                "run",
                "--nodes",
                1,
                "--workers",
                4,
                "--memory",
                f"{MEMORY_MIB}MiB",
                "--out",
                f"out{len(peaks)}",
                "flood",
                "s.toml",
            ],
            folder,
            140,
        )
        if ran.code != 0:
            raise kit.SetupFailed(f"{ran}: {ran.tail()}")
        peaks.append(ran.peak_one)
    return peaks[1] > max(2 * peaks[0], 2 * MEMORY_MIB), (
        f"under --memory {MEMORY_MIB}MiB the node took {peaks[0]:.0f} MiB with `members_at_once = 1`, "
        f"and {peaks[1]:.0f} MiB without"
    )


kit.main(check)
