"""The page in a real browser, the metrics through Prometheus's own parser, and the trace."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request

import pytest
from conftest import COMMAND, PATIENCE, started
from playwright.sync_api import expect, sync_playwright
from prometheus_client.openmetrics.parser import text_string_to_metric_families

MARKUP = '<img src=x onerror="document.title=1"> \\ & </td>'
BROWSER_FLAGS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
SHOWING = f"""
with ll.Flow() as flow:
    for step in range(3):
        flow.show("step", step)
    flow.show({MARKUP!r}, {MARKUP!r})
"""
ENDLESS_RIVER = """
terrain = { seed = 1, rows = 256, cols = 512, cell_m = 10 }
duration_s = 360000
edges = "closed"
boundary = [{ edge = "east", kind = "free" }]
inflow = [{ x = 5, y = 1280, m3_s = 500 }]
gauge = [{ name = "inlet", x = 50, y = 1280 }]
"""
expect.set_options(timeout=PATIENCE * 1000)


class Cluster:
    def __init__(self, scene):
        self.scene = scene
        self.machines = json.loads((scene.folder / "cluster/machines.json").read_text())["machines"]

    def submit(self, name, nodes, hold_seconds=3600):
        """Every node runs a task. Then node 2 sleeps in one, node 1 waits for that, and the others wait for node 1."""
        tiles = [f"{MARKUP} {node}" for node in range(nodes)]
        lines = [{"tile": tile, "bytes": 8} for tile in tiles] + [{"task": "mix", "update": [tile]} for tile in tiles]
        lines.append({"task": "mix", "update": [tiles[2]], "sleep_us": hold_seconds * 10**6})
        lines.append({"task": "mix", "read": [tiles[2]], "update": [tiles[1]]})
        lines += [{"task": "mix", "read": [tiles[1]], "update": [tile]} for tile in [tiles[0], *tiles[3:]]]
        (self.scene.folder / "list.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        options = ["--name", name, "--nodes", nodes, "--memory", "16MiB", "--save-every", 0.1, "--trace"]
        self.scene.command("submit", *options, "tasks", "list.jsonl")

    def until(self, test):
        """Run 1, once it passes the test."""
        deadline = time.monotonic() + PATIENCE
        while not test(run := json.loads(self.scene.command("ps", 1, "--json"))):
            assert time.monotonic() < deadline, run
            time.sleep(0.1)
        return run

    @contextlib.contextmanager
    def pausing(self, is_chosen):
        """Holds some agents, once all have votes, so that the others stay a majority."""
        status = ["cluster", "status", "--json"]
        self.until(lambda _: all(it["voter"] for it in json.loads(self.scene.command(*status))["machines"]))
        with contextlib.ExitStack() as stack:
            for machine in list(filter(is_chosen, self.machines)):
                os.kill(machine["pid"], signal.SIGSTOP)
                stack.callback(os.kill, machine["pid"], signal.SIGCONT)
            yield

    def get(self, machine, path, credentials="ana.pem", method="GET"):
        """Asks an agent as Prometheus does, which checks the agent's certificate too."""
        context = ssl.create_default_context(cafile="ana.pem")
        if credentials:
            context.load_cert_chain(credentials)
        with contextlib.closing(http.client.HTTPConnection(machine["address"], timeout=PATIENCE)) as connection:
            connection.connect()
            connection.sock = context.wrap_socket(connection.sock, server_hostname="ledgerline")
            connection.request(method, path)
            response = connection.getresponse()
            return response.status, response.read().decode()


@pytest.fixture
def cluster(scene, monkeypatch, request):
    size = ["--machines", getattr(request, "param", 3)]
    with started("cluster", "up", "--dir", "cluster", *size, "--cores", 16, "--memory", "1GiB") as export:
        scene.command("credentials", "add", "ana", "--credentials", "cluster/admin.pem", "--out", "ana.pem")
        monkeypatch.setenv("LEDGERLINE_CLUSTER", export.split("=")[1])
        monkeypatch.setenv("LEDGERLINE_CREDENTIALS", "ana.pem")
        yield Cluster(scene)


@pytest.fixture
def page():
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium") or shutil.which("chromium-browser")
    assert chromium, "install Chromium, or set CHROMIUM to its path"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium, args=BROWSER_FLAGS).new_page()
        page.set_default_timeout(PATIENCE * 1000)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert not errors


def test_the_page_follows_a_run_through_the_loss_of_a_node_and_of_the_leader(cluster, page):
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#summary")).to_contain_text("3 of 3 machines up")
        expect(page.locator("#runs")).to_contain_text("There are no runs")
        cluster.submit(MARKUP, nodes=40)
        cluster.submit("next", nodes=40)

        expect(page.locator("#runs tbody tr").nth(0)).to_contain_text(re.compile(r"running.*50%.*about \d"))
        expect(page.locator("#runs tbody tr").nth(1)).to_contain_text("queued")
        expect(page.locator("#standing bdi")).to_have_text(MARKUP)
        expect(page.locator("dl .done")).to_contain_text("40 tasksof 80")
        expect(page.locator("#straggler")).to_contain_text(re.compile(r"Node 2 on m\d holds up 39 nodes"))
        expect(page.locator("#map .waiting")).to_have_count(39)
        expect(page.locator("#map .straggler")).to_have_attribute("href", "#1/2")
        waits = [["1", f"{MARKUP} 2", "2 ★"], ["0, 3, 4, 5, 6, 7, 8, 9 and 30 more", f"{MARKUP} 1", "1"]]
        expect(page.locator("#waits td")).to_have_text(waits[0] + waits[1])
        page.locator("#map a").nth(7).click()
        expect(page.locator("#node")).to_contain_text(f"Waits for {MARKUP} 1 of node 1")

        os.kill(cluster.until(lambda run: run["state"] == "running")["nodes"][5]["pid"], signal.SIGKILL)
        expect(page.locator("dl .recoveries dd").first).to_have_text("1")
        expect(page.locator("#events")).to_contain_text(re.compile("node 5 .*ended"))

        cluster.scene.command("cancel", 1, 2)
        expect(page.locator("#standing .badge")).to_have_text("cancelled")
        expect(page.locator("#map")).to_be_hidden()
        cluster.submit("short", nodes=3, hold_seconds=0)
        page.get_by_role("link", name="short").click()
        expect(page.locator("#standing .badge")).to_have_text("complete")
        expect(page.locator("dl .progress")).to_contain_text("100%")

        leader = page.locator("#machines tr", has_text="leader").locator("td").first.inner_text()
        os.kill(next(machine["pid"] for machine in cluster.machines if machine["name"] == leader), signal.SIGKILL)
        expect(page.locator("#machines tbody tr").first).to_contain_text(re.compile(f"{leader}.*down"))
        expect(page.locator("#trouble")).to_be_hidden()
    expect(page.locator("#trouble")).to_contain_text("Not up to date")
    assert page.locator("img").count() == 0 and page.title() == "Ledgerline"
    assert all(url.startswith(address) for url in requests)


def test_nothing_is_shown_without_credentials_or_the_secret(cluster):
    agent, paths = cluster.machines[0], ["/", "/page.js", "/metrics", "/api/cluster"]
    cluster.scene.command("credentials", "init", "others")
    for path in paths:
        assert cluster.get(agent, path)[0] == 200
        assert cluster.get(agent, path, method="POST")[0] == 405
        for credentials in [None, "others/admin.pem"]:
            with pytest.raises((ssl.SSLError, ConnectionError)):
                cluster.get(agent, path, credentials)
    cluster.scene.command("web", "--credentials", "others/admin.pem", code=2)

    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with started("web") as address, started("web") as other:
        origin, other_secret = address.rsplit("/", 2)[0], other.split("/")[3]
        for path in paths:
            assert browser.open(address + path[1:]).status == 200
            for wrong in [origin + path, f"{origin}/{other_secret}{path}"]:
                with pytest.raises(urllib.error.HTTPError, match="403"):
                    browser.open(wrong)


def test_every_agent_gives_the_whole_clusters_metrics(cluster):
    cluster.submit(MARKUP, nodes=4)
    cluster.until(lambda run: run["straggler"] == 2 and run["tasks_done"] == 4 and run["fraction"] == 0.5)
    for machine in cluster.machines:
        families = text_string_to_metric_families(cluster.get(machine, "/metrics")[1])
        samples = [sample for family in families for sample in family.samples]
        values = {
            (sample.name.removeprefix("ledgerline_"), *sample.labels.values()): sample.value for sample in samples
        }
        assert values["runs", "running"] == 1 and values["runs", "queued"] == 0
        assert values["machine_up", "m2"] == 1 and values["machine_cores", "m2"] == 16
        assert values["registry_leaders_total",] >= 1
        expected = {"nodes": 4, "tasks_done": 4, "progress_ratio": 0.5, "straggler_node": 2, "recoveries_total": 0}
        assert {name: values[f"run_{name}", "1", "ana", MARKUP] for name in expected} == expected


def test_a_fetched_trace_has_every_task_and_an_arrow_for_every_transfer(cluster):
    cluster.submit("traced", nodes=4, hold_seconds=0)
    cluster.scene.command("wait", 1, "--out", "out")
    events = json.loads((cluster.scene.folder / "out/trace.json").read_text())
    tasks = {event["args"]["task"]: event for event in events if event.get("flow_out")}
    arrivals = [event for event in events if event.get("flow_in")]
    assert sorted(tasks) == list(range(1, 9))
    assert sorted((arrival["args"]["from"], arrival["args"]["version"]) for arrival in arrivals) == [
        (1, 6),
        (1, 6),
        (2, 5),
    ]
    for arrival in arrivals:
        writer = tasks[arrival["args"]["version"]]
        assert writer["bind_id"] == arrival["bind_id"] and writer["ts"] < arrival["ts"]
        assert writer["pid"] == arrival["args"]["from"]
    # Perfetto reports a binding without an arrow as lost data.
    assert sum("bind_id" in event for event in events) == len(tasks) + len(arrivals)


def test_the_page_shows_a_scripts_figures_as_text_and_a_floods_map(cluster, page):
    scene = cluster.scene
    scene.command("submit", "--nodes", 2, "--wait", scene.script(SHOWING))
    assert cluster.until(lambda run: run["readout"]["figures"])["readout"]["figures"] == [["step", "2"], [MARKUP] * 2]
    (scene.folder / "river.toml").write_text(ENDLESS_RIVER)
    scene.command("submit", "--nodes", 2, "flood", "river.toml")
    with started("web") as address:
        page.goto(f"{address}#1")
        expect(page.locator("#figures dd")).to_have_text(["2", MARKUP])
        expect(page.locator("#picture")).to_be_hidden()

        page.goto(f"{address}#2")
        expect(page.locator("#figures")).to_contain_text(re.compile(r"simulated\d+:\d\d:\d\d of 100:00:00"))
        expect(page.locator("#figures")).to_contain_text(re.compile(r"gauge inlet\d+\.\d\d m"))
        expect(page.locator("#caption")).to_contain_text("Depth at")
        expect(page.locator("#shades span").nth(8)).to_have_text("from 10 m")
        expect(page.locator("#shades i").nth(8)).to_have_css("background-color", "rgb(62, 12, 84)")
        colour = "([x, y]) => [...document.querySelector('canvas').getContext('2d').getImageData(x, y, 1, 1).data]"
        (red, _, blue, _), land = (page.evaluate(colour, pixel) for pixel in ([0, 32], [0, 0]))
        assert blue > red and land == [0xDA, 0xD6, 0xB0, 255]
    scene.command("cancel", 2)


def test_the_page_and_ps_show_an_ensembles_progress_and_its_wettest_member(cluster, page):
    members = '[[member]]\nname = "high"\n[[member]]\nname = "low"\ninflow = [{ x = 5, y = 1280, m3_s = 50 }]\n'
    (cluster.scene.folder / "both.toml").write_text(ENDLESS_RIVER + members)
    cluster.scene.command("submit", "--nodes", 2, "flood", "both.toml")
    with started("web") as address:
        page.goto(f"{address}#1")
        expect(page.locator("#caption")).to_contain_text(re.compile(r"Depth at \d+:\d\d:\d\d in high"))
        expect(page.locator("#figures")).to_contain_text(re.compile(r"slowest member[1-9]\d*:\d\d:\d\d of 100:00:00"))
        expect(page.locator("#figures")).to_contain_text(re.compile(r"stored[\d.]+ million m³.*gauge inlet\d+\.\d\d m"))
    assert re.search(r"wettest member\W+high", cluster.scene.command("ps", 1))
    cluster.scene.command("cancel", 1)


HIDE = """hidden => {
    Object.defineProperty(document, "hidden", {value: hidden, configurable: true});
    document.dispatchEvent(new Event("visibilitychange"));
    return document.getElementById("trouble").hidden;
}"""


def test_a_connection_that_stalls_without_closing_brings_the_banner(cluster, page):
    with subprocess.Popen([COMMAND, "web"], stdout=subprocess.PIPE, text=True) as web:
        try:
            page.goto(web.stdout.readline().strip())
            expect(page.locator("#summary")).to_contain_text("3 of 3 machines up")
            web.send_signal(signal.SIGSTOP)
            expect(page.locator("#trouble")).to_contain_text("Not up to date")
            web.send_signal(signal.SIGCONT)
            expect(page.locator("#trouble")).to_be_hidden()
        finally:
            web.kill()


def test_a_tab_that_comes_back_has_the_banner_until_it_has_news(cluster, page):
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#summary")).to_contain_text("3 of 3 machines up")
        page.evaluate(HIDE, True)
        expect(page.locator("#trouble")).to_contain_text("Not up to date")
        assert not page.evaluate(HIDE, False)
        expect(page.locator("#trouble")).to_be_hidden()


def test_a_removed_run_is_shown_as_removed(cluster, page):
    cluster.submit("short", nodes=3, hold_seconds=0)
    with started("web") as address:
        page.goto(f"{address}#1")
        expect(page.locator("#standing .badge")).to_have_text("complete")
        cluster.scene.command("rm", 1)
        expect(page.locator("#absent")).to_have_text("run 1 has been removed")
        expect(page.locator("#run")).to_be_hidden()
        expect(page.locator("#trouble")).to_be_hidden()


def test_the_page_keeps_its_run_and_its_focus_and_reaches_older_runs(cluster, page):
    cluster.submit("watched", nodes=3)
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#standing bdi")).to_have_text("watched")
        link = page.get_by_role("link", name="watched")
        link.focus()
        cluster.submit("other", nodes=3)
        cluster.scene.command("cancel", 1)
        expect(page.locator("#runs a")).to_have_text(["other", "watched"])
        expect(page.locator("#standing h2")).to_have_text("Run 1: watched cancelled")
        expect(link).to_be_focused()

        for _ in range(10):
            cluster.submit("short", nodes=3, hold_seconds=0)
        expect(link).to_have_count(0)
        page.get_by_role("button", name="Show older runs (1)").click()
        expect(link).to_have_count(1)


def test_without_a_majority_every_open_page_blames_the_cluster(cluster, page):
    pages = [page, *(page.context.browser.new_page() for _ in range(2))]
    with started("web") as address:
        for one in pages:
            one.goto(address)
            expect(one.locator("#summary")).to_contain_text("3 of 3 machines up")
        for machine in cluster.machines[:2]:
            os.kill(machine["pid"], signal.SIGKILL)
        for one in pages:
            expect(one.locator("#trouble")).to_contain_text("the registry has no leader")


five_voters = pytest.mark.parametrize("cluster", [5], indirect=True)


@five_voters
def test_the_page_shows_a_stall_with_its_missing_tiles_until_their_machines_return(cluster, page):
    steps = [{"task": "mix", "update": [MARKUP], "sleep_us": 10**5}] * 100 * PATIENCE
    (cluster.scene.folder / "list.jsonl").write_text("\n".join(map(json.dumps, [{"tile": MARKUP, "bytes": 8}, *steps])))
    cluster.scene.command("submit", "--nodes", 1, "--stall-timeout", PATIENCE, "tasks", "list.jsonl")
    nodes = cluster.until(lambda run: run["tasks_saved"] and not run["short_of_copies"])["nodes"]
    pair = [nodes[node]["machine"] for node in [0, *nodes[0]["backups"]]]
    with started("web") as address:
        page.goto(f"{address}#1")
        with cluster.pausing(lambda machine: machine["name"] in pair):
            expect(page.locator("#standing .badge")).to_have_text("stalled")
            expect(page.locator("#standing .alert code")).to_have_text([MARKUP])
        expect(page.locator("#standing .badge")).to_have_text("running")
        expect(page.locator("#standing .alert")).to_have_count(0)


@five_voters
def test_the_page_shows_lost_results_until_their_machines_return(cluster, page):
    def holds_results(machine):
        files = (cluster.scene.folder / machine["dir"] / "files/v1").iterdir()
        return any(file.is_file() and file.read_bytes().startswith(b"LLPART") for file in files)

    complete_a_pond(cluster, "")
    with started("web") as address:
        page.goto(f"{address}#1")
        expect(page.locator("#drawings img")).to_be_visible()
        with cluster.pausing(holds_results):
            expect(page.locator("#standing .badge")).to_have_text("lost")
            expect(page.locator("#standing")).to_contain_text("Bring back")
        expect(page.locator("#standing .badge")).to_have_text("complete")
        expect(page.locator("#standing .alert")).to_have_count(0)
        expect(page.locator("#drawings img")).to_be_visible()


def complete_a_pond(cluster, keys, code=0):
    pond = "terrain = { rows = 4, cols = 4, cell_m = 100 }\nedges = 'closed'\nduration_s = 3600\nrain_mm_h = 30\n"
    (cluster.scene.folder / "pond.toml").write_text(pond + keys)
    return cluster.scene.command("submit", "--nodes", 1, "--wait", "flood", "pond.toml", code=code)


def test_a_run_whose_files_cannot_be_read_shows_no_other_runs_map(cluster, page):
    complete_a_pond(cluster, "")
    cluster.submit("short", nodes=3, hold_seconds=0)
    page.route("**/api/runs/2/files", lambda route: route.fulfill(status=503, body="no holder answers"))
    with started("web") as address:
        page.goto(f"{address}#1")
        expect(page.locator("#drawings img")).to_be_visible()
        page.get_by_role("link", name="short").click()
        expect(page.locator("#files")).to_have_text("no holder answers")
        assert not page.locator("#drawings img").is_visible()


def test_the_list_marks_an_ensemble_that_failed_in_part(cluster, page):
    members = "[matrix]\nflow.wild.inflow = [{ line = [[50, 0], [50, 400]], m3_s = 1e6 }]\nflow.calm.rain_mm_h = 5"
    assert "1 of 2 members failed" in complete_a_pond(cluster, members, code=1)
    with started("web") as address:
        page.goto(address)
        assert "failed" in page.locator("#runs tbody tr").inner_text()


def test_the_page_calls_a_drained_machine_drained(cluster, page):
    cluster.scene.command("cluster", "drain", "m2", "--credentials", "cluster/admin.pem")
    with started("web") as address:
        page.goto(address)
        assert page.locator("#machines .badge", has_text="drain").text_content() == "drained"


def test_a_hydrograph_has_the_name_of_a_gauge_that_begins_with_a_minus(cluster, page):
    complete_a_pond(cluster, "gauge = [{ name = '-5 km', x = 50, y = 50 }]")
    with started("web") as address:
        page.goto(f"{address}#1")
        assert "'-5 km" not in page.locator("#drawings", has_text="-5 km").text_content()


def test_a_run_with_a_blank_name_has_a_link(cluster, page):
    cluster.submit(" ", nodes=3, hold_seconds=0)
    with started("web") as address:
        page.goto(address)
        assert page.locator("#runs a").text_content().strip()


def test_the_event_of_a_scripts_failure_names_its_cause(cluster):
    script = cluster.scene.script("with ll.Flow():\n    raise ValueError('no such basin')")
    assert "no such basin" in cluster.scene.command("submit", "--nodes", 1, "--wait", script, code=1)
    lines = map(json.loads, cluster.scene.command("logs", 1, "--json").splitlines())
    assert any("no such basin" in line["text"] for line in lines if not line["printed"])


class KnownIssue(Exception):
    """Only this counts as the expected failure, so that a broken set-up is noticed."""


known_issue = pytest.mark.xfail(strict=True, raises=KnownIssue, reason="see the README's known issues")


def should_hold(is_right):
    if not is_right:
        raise KnownIssue


def test_a_run_that_failed_its_audit_is_not_called_resumable(cluster):
    noise = cluster.scene.folder / "noise"
    script = cluster.scene.script(f"""
        import os, time
        @ll.kernel
        def step(t: ll.Update) -> None:
            time.sleep(0.1)
            t[0] += int.from_bytes(os.urandom(4), "big") if os.path.exists({str(noise)!r}) else 1
        with ll.Flow() as flow:
            t = flow.tile("t", 1)
            for _ in range({10 * PATIENCE}):
                step(t)
    """)
    cluster.scene.command("submit", "--nodes", 1, "--audit", 1, "--save-every", 0.2, script)
    cluster.until(lambda run: run["tasks_saved"])
    noise.touch()
    run = cluster.until(lambda run: run["state"] == "failed")
    assert "can't be resumed" in run["error"]
    assert not run["resumable"]


def test_ps_works_where_it_may_write_no_file(cluster):
    cluster.submit("short", nodes=3, hold_seconds=0)
    fresh = {**os.environ, "XDG_STATE_HOME": str(cluster.scene.folder / "state")}
    assert b"short" in subprocess.check_output(["sh", "-c", 'ulimit -f 0; "$0" ps', COMMAND], env=fresh)
