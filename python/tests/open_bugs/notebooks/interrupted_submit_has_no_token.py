"""Ctrl-C late in `submit`, while it deletes a dict's hidden files: the run is queued, and the exception has no
`.token`.

The dict has an ensemble's state, as a filter's does. It interrupts up to 20 calls at times spread over a call's
length. With --control no call is interrupted.
"""

import signal
import time
from pathlib import Path

import kit
import ledgerline as ll
import numpy as np

ENSEMBLE = {
    "terrain": ll.flood.Raster(np.full((12, 16), 20.0), 5),
    "edges": "closed",
    "keep_state": True,
    "member": [{"name": f"m{number}", "rain_mm_h": 10 + number} for number in range(60)],
}


def case():
    kit.Agents()
    cluster = ll.Cluster()
    cycle = {**ENSEMBLE, "duration_s": 120, "continue_from": ll.flood.run({**ENSEMBLE, "duration_s": 60}).state}
    cluster.submit(cycle).wait()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    lengths = []
    for number in range(20):
        began = time.monotonic()
        run = cluster.submit(cycle)
        lengths.append(time.monotonic() - began)
        run.wait()
        share = 0 if kit.CONTROL else 1 - 0.04 * (number % 10)
        try:
            signal.setitimer(signal.ITIMER_REAL, share * np.median(lengths))
            cluster.submit(cycle, name=f"try-{number}")
            signal.setitimer(signal.ITIMER_REAL, 0)
        except (KeyboardInterrupt, OSError) as stop:
            left = [it.name for it in Path().glob(".scenario*")]
            is_queued = any(it["name"] == f"try-{number}" for it in cluster.runs())
            if is_queued and (left or (not hasattr(stop, "token") and stop.__traceback__.tb_next)):
                return True, f"queued: {is_queued}, token: {getattr(stop, 'token', None)}, left in the folder: {left}"
    return False, "each interrupted call that had queued its run gave a token, and left no file"


kit.main(case)
