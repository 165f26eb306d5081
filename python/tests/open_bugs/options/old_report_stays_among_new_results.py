"""After a second run into one folder, report.html still has the first run's figures, and nothing says so."""

import json
from pathlib import Path

from kit import CONTROL, FLAT, flat, flood, ledgerline, main, parcels, volumes


def test():
    flat()
    flood("out", FLAT + "duration_s = 10\ninitial_level_m = 101\n")
    ledgerline("report", "out")
    Path("out.toml").write_text(FLAT + "duration_s = 10\ninitial_level_m = 103\n")
    said = ledgerline("run", "--out", "out", "flood", "out.toml")
    if CONTROL:
        ledgerline("report", "out")
    if "report.html" in said or not Path("out/report.html").exists():
        return False, "the old page is gone, or the run named it"
    shown, right = (
        json.loads(parcels("out/report.html")[-1])["folders"][0]["volume"]["stored_m3"],
        volumes("out")["stored_m3"],
    )
    return abs(shown - right) > 1, f"report.html has {shown:.0f} m3, and volume.json beside it {right:.0f}"


main(test)
