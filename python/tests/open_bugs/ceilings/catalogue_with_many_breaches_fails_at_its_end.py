"""A catalogue whose members' notes add up to over 64 MiB solves every member, and then fails. Each repeat fails again.

Each breach that the water starts gives one note, and all members' notes go into one field of the report, which may
have 64 MiB. The run has no envelope and no tiles.jsonl. --control gives each member a tenth of the breaches.
"""

import kit

MEMBERS, SIDE = 2000, 16  # the levees lie on a square of this side


def check(folder):
    count = SIDE * SIDE // (10 if kit.CONTROL else 1)
    kit.ascii_grid(folder / "bed.asc", 3 * SIDE + 2, 3 * SIDE + 2, 20, lambda row, col: 10)
    text = 'terrain = "bed.asc"\nduration_s = 60\ninitial_level_m = 10.499\nedges = "closed"\nmaps = ["max_depth"]\n'
    for at in range(count):
        x, y = 40 + 60 * (at % SIDE), 40 + 60 * (at // SIDE)
        text += (
            f'[[weir]]\nname = "Long Level, north bank of the Old Drain, section {at:04}"\nline = '
            f"[[{x}, {y}], [{x}, {y + 20}]]\n"
            "crest_m = 11\nbreach = { level_m = 10.5 }\n"
        )
    for at in range(MEMBERS):
        # The first event is too light to start any.
        text += (
            f'[[member]]\nname = "synthetic-catalogue-2027-winter-event-{at:05}"\nrain_mm_h = '
            f"{0.01 if at == 0 else 150 + at / 100}\n"
        )
    (folder / "catalogue.toml").write_text(text)
    words = ["run", "--nodes", 3, "--workers", 2, "--out", "out", "flood", "catalogue.toml"]
    first = kit.run(words, folder, 200)
    if first.code == 0 and (folder / "out/max_depth.tif").exists():
        return False, f"{MEMBERS} members with {count} breaches each: {first}"
    if first.code == 2 and "tasks done" not in first.text and "64 MiB" in first.text:
        return False, f"refused at once: {first.tail()}"
    if first.code in (None, 2):
        raise kit.SetupFailed(f"{first}: {first.tail()}")
    solved = len(list((folder / "out").glob("ledgerline-partial/*/max_depth.tif")))
    error = next((line for line in first.text.splitlines() if line.startswith("error")), first.tail())
    again = kit.run(words, folder, 80)
    return True, (
        f"{MEMBERS} members with {count} breaches each: exit {first.code} after {first.seconds:.0f} s "
        f"with {solved} members solved and no "
        f"joint map. The repeat gave exit {again.code}. {error[:80]} ... {error[-90:]}"
    )


kit.main(check)
