"""A notebook in a project's shared folder submits a dict with `shared=` that folder. The run is confirmed, and always
fails.

The dict's hidden files count as shared too, so they are deleted without having been sent. With --control only the
rain is shared.
"""

from pathlib import Path

import kit
import ledgerline as ll
import numpy as np

BASIN = {"terrain": ll.flood.Raster(np.full((20, 20), 50.0), 10), "edges": "closed", "duration_s": 3600}


def case():
    kit.Agents()
    rain = kit.write("rain.csv", "time_s,rain_mm_h\n0,10\n3600,0\n")
    run = ll.Cluster().submit({**BASIN, "rain_mm_h": rain}, shared=rain if kit.CONTROL else Path.cwd())
    try:
        rain_mm = round(run.result(timeout=60).volume["rain_m3"] / 40)
    except ll.RunFailed as failure:
        return True, str(failure)
    return rain_mm != 10, f"the flood has {rain_mm} mm of rain"


kit.main(case)
