"""A pool of processes is forked while a thread reads a cluster's result. `ll.flood.run` then never returns in a
worker.

The agents are paused for a moment, only so that the read is surely under way. With --control it has ended before
the fork.
"""

import faulthandler
import multiprocessing
import signal
import threading
import time

import kit
import ledgerline as ll
import numpy as np

RAIN = {"terrain": ll.flood.Raster(np.full((20, 20), 50.0), 10), "edges": "closed", "rain_mm_h": 36, "duration_s": 100}


def trial(manning):
    faulthandler.dump_traceback_later(15)
    return ll.flood.run({**RAIN, "manning": manning}).volume["rain_m3"]


def case():
    agents = kit.Agents()
    result = ll.Cluster().submit(RAIN).result()
    reader = threading.Thread(target=lambda: result.volume)
    if kit.CONTROL:
        reader.start()
        reader.join()
    for process in agents.processes.values():
        process.send_signal(signal.SIGSTOP)
    if not kit.CONTROL:
        reader.start()
    time.sleep(0.3)
    with multiprocessing.get_context("fork").Pool(1) as pool:
        for process in agents.processes.values():
            process.send_signal(signal.SIGCONT)
        reader.join()
        try:
            return False, f"the worker gave {pool.apply_async(trial, [0.03]).get(20):.0f} m3"
        except multiprocessing.TimeoutError:
            return True, "a flood of a few milliseconds has not returned in the worker after 20 s"


kit.main(case)
