"""The load: modelers who submit, repeat, poll, cancel, fetch and remove, and now and then reach for another's run."""

import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from . import jobs
from .client import ENDED, REFUSED, Client
from .lists import Json

# How long after the load's end a run may take to end. It only turns a hang into a verdict.
HANG = float(os.environ.get("CHECKER_HANG", "400"))
POLL = 0.3


def confirm(client: Client, token: str, job: Json, give_up: float) -> int | None:
    """Repeats a submission until the cluster answers."""
    while time.monotonic() < give_up:
        event = client.submit(token, job)
        if event["code"] in (0, REFUSED):
            return event["reply"] and int(event["reply"]["run"])
    return None


def follow(client: Client, run: int, give_up: float) -> bool:
    """Polls a run, and says whether it has ended by `give_up`."""
    while time.monotonic() < give_up:
        event = client.about("ps", run)
        if event["code"] == REFUSED or (event["reply"] and event["reply"]["state"] in ENDED):
            return True
        time.sleep(POLL)
    return False


def meddle(client: Client, dice: random.Random) -> None:
    others = [run["run"] for run in client.list_runs()["reply"] or [] if run["owner"] != client.who]
    if others:
        client.about(dice.choice(["cancel", "rm"]), dice.choice(others))


def one_run(client: Client, dice: random.Random, token: str, job: Json, give_up: float) -> None:
    # All is drawn first, so that a seed gives the same jobs and choices whatever the cluster answers.
    die, repeat, cancel, hurry, wait, remove = (dice.random() < odds for odds in (0.3, 0.5, 0.15, 0.15, 0.2, 0.5))
    delay, aside = dice.random(), random.Random(dice.random())
    if die:
        client.submit(token, job, kill_after=0.3 * delay)
    if (run := confirm(client, token, job, give_up)) is None:
        return
    if repeat:
        client.submit(token, job)
    meddle(client, aside)
    if hurry:
        client.fetch(run)
    if cancel:
        follow(client, run, time.monotonic() + 3 * delay)
        client.about("cancel", run)
    if follow(client, run, give_up):
        fetched = client.fetch(run, "wait" if wait else "fetch")
        client.logs(run)
        if remove and fetched["folder"]["report"]:
            client.about("rm", run)
            client.about("ps", run)
        if repeat:
            client.submit(token, job)


def model(client: Client, seed: str, kinds: list[str], until: float) -> None:
    """Submits one of each kind, and more until `until`. All modelers use the same tokens, which must not clash."""
    dice = random.Random(f"{seed} {client.who}")
    for number, kind in enumerate(itertools.cycle(dice.sample(kinds, len(kinds)))):
        if number >= len(kinds) and time.monotonic() > until:
            return
        one_run(client, dice, f"{seed}-{number}", jobs.draw(dice, kind), until + HANG)


def work(clients: list[Client], seed: str, kinds: list[str], seconds: float) -> None:
    until = time.monotonic() + seconds
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(lambda client: model(client, seed, kinds, until), clients))


def close(client: Client, seed: str) -> None:
    """Once the faults are over: lists the runs a last time, and fetches each of this seed's again."""
    give_up = time.monotonic() + HANG
    while (runs := client.list_runs(last=True)["reply"]) is None and time.monotonic() < give_up:
        time.sleep(POLL)
    for run in runs or []:
        if run["name"].startswith(f"{run['owner']}/{seed}-"):
            client.fetch(run["run"])
