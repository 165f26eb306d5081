"""Options are named for who proposes them. The report takes the folder `state` for a kept state."""

import json

from kit import CONTROL, FLAT, flat, flood, ledgerline, main, parcels


def test():
    flat()
    names = ["county", "province" if CONTROL else "state", "federal"]
    flood(
        "out",
        FLAT
        + "duration_s = 10\n"
        + "".join(f'[[member]]\nname = "{name}"\ninitial_level_m = {101 + at}\n' for at, name in enumerate(names)),
    )
    ledgerline("report", "out")
    shown = [folder["name"] for folder in json.loads(parcels("out/report.html")[-1])["folders"] if folder["volume"]]
    return set(shown) != set(names), f"of {names}, the report has {shown}"


main(test, refusal_passes=True)
