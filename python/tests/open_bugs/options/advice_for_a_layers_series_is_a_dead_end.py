"""An attribute names a CSV that needs a key. The printed line changes nothing, since the attribute overrules it."""

import re
import subprocess
import tomllib
from pathlib import Path

from kit import COMMAND, CONTROL, FLAT, at, features, flat, main, volumes


def test():
    flat()
    for name, flow in ("a", 1), ("b", 2):
        heading = "Flow (m3/s)" if CONTROL else "Flow"
        Path(f"{name}.csv").write_text(f"Date,{heading}\n2024-05-01 00:00,{flow}\n2024-05-01 00:10,{flow}\n")
    features(
        "rivers.geojson", ("Point", at(100, 100), {"series": "a.csv"}), ("Point", at(300, 100), {"series": "b.csv"})
    )
    keys = FLAT + 'start = 2024-05-01T00:00:00Z\nduration_s = 600\n[[inflow]]\nfile = "rivers.geojson"\n'
    own = {"fields": 'fields = { m3_s = "series" }'}
    for _ in range(3):
        Path("s.toml").write_text(keys + "\n".join(own.values()))
        done = subprocess.run(
            [COMMAND, "run", "--sequential", "--out", "out", "flood", "s.toml"], capture_output=True, text=True
        )
        if done.returncode == 0:
            m3 = volumes("out")["inflow_m3"]
            return abs(m3 - 1800) > 1, f"the inflows bring {m3:.0f} m3, of 1800"
        for advice in re.findall(r"^\s+(\w+ = .*)$", done.stderr, re.M):
            advice = advice.replace('"?"', '"m3/s"')
            own[next(iter(tomllib.loads(advice)))] = advice
    return True, f"with the advice pasted in, it is still refused: {' '.join(done.stderr.split())}"


main(test)
