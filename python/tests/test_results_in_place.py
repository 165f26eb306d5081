"""A run's files as `ledgerline web` serves them, to GDAL and to the page."""

import json
import os
import re
import signal
import subprocess
import urllib.error
import urllib.request

from conftest import PATIENCE, started
from playwright.sync_api import expect
from test_watching import ENDLESS_RIVER, MARKUP, cluster, page

__all__ = ["cluster", "page"]

RIVER = f"""
terrain = {{ seed = 1, rows = 512, cols = 1024, cell_m = 5 }}
duration_s = 1800
snapshots_s = [600]
edges = "closed"
boundary = [{{ edge = "east", kind = "free" }}]
inflow = [{{ x = 2, y = 1280, m3_s = 500 }}]
gauge = [{{ name = {json.dumps(MARKUP + ", inlet")}, x = 50, y = 1280 }}, {{ name = "dry", x = 50, y = 10 }}]
section = [{{ name = "across", line = [[200, 10], [200, 2500]] }}]
"""
FILES = """
with ll.Flow() as flow:
    flow.write_file("page.html", "<script>document.title = 1</script>")
    flow.write_file("a #1?/%41 é.bin", np.random.default_rng(1).bytes(21 << 20))
    flow.write_file("empty", "")
"""


def get(address, method="GET", **headers):
    """The status, the headers and the body."""
    browser = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        answer = browser.open(urllib.request.Request(address, headers=headers, method=method), timeout=PATIENCE)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        return answer.status, answer.headers, answer.read()


def flood(cluster, scenario):
    (cluster.scene.folder / "river.toml").write_text(scenario)
    cluster.scene.command("submit", "--nodes", 5, "--out", "out", "flood", "river.toml")
    return cluster.scene.folder / "out"


def test_every_file_is_the_fetched_one_and_gdal_reads_a_window_also_with_a_machine_lost(cluster):
    out = flood(cluster, RIVER)
    fetched = {path.name: path.read_bytes() for path in out.glob("[a-z]*") if path.stem not in ("report", "tiles")}

    def window(path):
        line = ["gdal_translate", "-q", "-of", "XYZ", "-srcwin", "250", "240", "20", "30", path, "/vsistdout/"]
        return subprocess.check_output(line, env=os.environ | {"no_proxy": "*"})

    with started("web") as address:
        listed = json.loads(get(f"{address}api/runs/1/files")[2])
        assert {file["name"]: file["bytes"] for file in listed} == {name: len(it) for name, it in fetched.items()}
        assert "depth_000600s.tif" in fetched
        assert window(f"/vsicurl/{address}files/1/max_level.tif") == window(out / "max_level.tif")
        os.kill(cluster.machines[1]["pid"], signal.SIGKILL)
        for name, content in fetched.items():
            assert get(f"{address}files/1/{name}")[2] == content
        cluster.scene.command("rm", 1)
        assert get(f"{address}files/1/gauges.csv")[::2] == (404, b"run 1 has been removed")


def test_ranges_follow_http_and_rotten_bytes_are_never_served(cluster):
    cluster.scene.command("submit", "--nodes", 2, "--out", "out", cluster.scene.script(FILES))
    name = "a #1?/%41 é.bin"
    content = (cluster.scene.folder / "out" / name).read_bytes()
    size = len(content)
    with started("web") as address:
        file = f"{address}files/1/{urllib.request.quote(name)}"
        for asked, start, end in [("0-0", 0, 1), ("-5", size - 5, size), ("4194300-", 4194300, size)]:
            status, headers, body = get(file, Range=f"bytes={asked}")
            assert (status, headers["Content-Range"]) == (206, f"bytes {start}-{end - 1}/{size}")
            assert body == content[start:end]
        assert get(file, Range=f"bytes={size - 1}-{2 * size}")[::2] == (206, content[-1:])
        assert get(file, Range=f"bytes={size}-")[0] == 416
        assert get(file, Range="bytes=0-1,5-6")[::2] == (200, content)
        assert get(file, "HEAD")[1]["Content-Length"] == str(size)
        assert get(f"{address}files/1/empty")[::2] == (200, b"")
        assert get(f"{address}files/1/page.html")[1]["Content-Type"] == "application/octet-stream"
        assert get(f"{address}files/1/other")[0] == 404

        disks = (cluster.scene.folder / "cluster").glob("m*/files/**/*")
        copies = [path for path in disks if size < path.stat().st_size < size + 10**5]
        assert len(copies) >= 2
        for copy in copies:
            assert get(file, Range="bytes=0-9")[2] == content[:10]
            copy.chmod(0o600)
            with copy.open("r+b") as part:
                part.seek(10**6)
                part.write(b"rot")
        assert get(file, Range="bytes=0-9")[0] >= 400


def test_a_snapshot_opens_while_its_flood_goes_on(cluster, page):
    (cluster.scene.folder / "river.toml").write_text("snapshots_s = [60]" + ENDLESS_RIVER.replace("360000", "3600000"))
    cluster.scene.command("submit", "--nodes", 2, "flood", "river.toml")
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#files a")).to_have_text([re.compile(r"depth_0+60s\.tif")])
        assert get(address + page.locator("#files a").get_attribute("href"))[2].startswith(b"II")
    cluster.scene.command("cancel", 1)


def test_the_page_shows_each_members_map_hydrographs_and_files_and_the_notes(cluster, page):
    members = '[[member]]\nname = "high"\n[[member]]\nname = "low"\ninflow = [{ x = 2, y = 1280, m3_s = 50 }]\n'
    out = flood(cluster, RIVER + members)
    notes = json.loads((out / "report.json").read_text())["notes"]
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#notes li")).to_have_text(notes)
        for member in ["high", "low"]:
            page.locator("#folder").select_option(member)
            expect(page.locator("#drawings img")).to_have_attribute("src", f"files/1/{member}/max_depth.png")
            expect(page.locator("#drawings img")).not_to_have_js_property("naturalWidth", 0)
            expect(page.locator(".chart .key span")).to_have_text([f"{MARKUP}, inlet", "dry", "across"])
            rows = (out / member / "sections.csv").read_text().split()[1:]
            peak, chart = max(float(row.split(",")[1]) for row in rows), page.locator(".chart").last
            assert len(chart.locator("polyline").get_attribute("points").split()) == len(rows)
            assert peak <= float(chart.locator("[text-anchor=end]").last.text_content()) < 2 * peak
            with page.expect_download() as download:
                page.get_by_role("link", name="max_depth.tif").click()
            assert download.value.path().read_bytes() == (out / member / "max_depth.tif").read_bytes()
    assert notes and page.locator("img").count() == 1 and page.title() == "Ledgerline"
