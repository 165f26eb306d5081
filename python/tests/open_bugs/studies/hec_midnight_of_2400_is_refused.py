"""HEC's programs write midnight as `29Jan2020 2400`. No `time_format` reads that, although `24:00` is read. The
control has `30Jan2020 0000`.
"""

from pathlib import Path

import numpy as np
from kit import CONTROL, Refused, flood, main, point, volumes, write


def test():
    write("bed.tif", np.full((20, 20), 10.0), 5)
    midnight = "30Jan2020 0000" if CONTROL else "29Jan2020 2400"
    Path("flow.csv").write_text(
        f"Date,Flow (m3/s)\n29Jan2020 2200,0\n29Jan2020 2300,0\n{midnight},1\n30Jan2020 0100,0\n30Jan2020 0200,0\n"
    )
    head = 'terrain = "bed.tif"\nedges = "closed"\nstart = 2020-01-29T22:00:00Z\nduration_s = 14400\n'
    try:
        flood("out", f'{head}[[inflow]]\n{point(50, 50)}m3_s = {{ file = "flow.csv", time_format = "%d%b%Y %H%M" }}\n')
    except Refused as error:
        return True, str(error)
    came = volumes("out")["inflow_m3"]
    return abs(came - 3600) > 1, f"{came:.0f} m3 of 3600 came in"


main(test)
