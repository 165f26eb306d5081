"""`ledgerline report`, in a real browser."""

import json
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import COMMAND, started
from floods import CLOSED, cells, solve, write_grid
from ledgerline.flood import run
from playwright.sync_api import expect
from test_results_in_place import RIVER, flood
from test_watching import MARKUP, cluster, page

__all__ = ["cluster", "page"]

NAME = f"=</script>{MARKUP}"
STUDY = f"""{CLOSED}start = 2024-06-01T23:50:00+02:00
    rain_mm_h = 400
    output_every_s = 60
    dates = true
    compare_to = "base"
    receptors = "houses.geojson"
    gauge = [{{ name = {json.dumps(NAME)}, x = 15, y = 205, observed = [[100, 10.2], [900, 10.9]] }},
             {{ name = "upper", x = 305, y = 205 }}]
    weir = [{{ line = [[200, 100], [200, 300]], crest_m = 12.5 }}]
    [[member]]
    name = "base"
    [[member]]
    name = "dug"
    add.edit = [{{ shape = [[50, 100], [50, 300]], width_m = 40, raise_m = -1 }}]\n"""


def report(*args):
    return subprocess.run([COMMAND, "report", *args], capture_output=True, text=True, check=False)


def show(page, *args):
    requests = []
    page.on("request", lambda request: requests.append(request.url))
    address = Path(report(*args).stdout.strip()).absolute().as_uri()
    page.goto(address)
    expect(page.locator("body")).to_have_attribute("data-is-ready", "true")
    assert requests == [address]


def click(page, share):
    """The row, the column and the value at a share of the map's width."""
    box = page.locator("#map").bounding_box()
    page.locator("#map").click(position={"x": share * box["width"], "y": box["height"] * 0.47})
    x, y, value = map(float, re.search(r"x = (.*), y = (.*): (\S+)", page.locator("#clicked").text_content()).groups())
    return int((400 - y) // 10), int(x // 10), value


def write_study():
    write_grid(40, 60, 10, lambda x, y: 10 + 0.01 * x + 0.01 * abs(y - 200))
    house = {"type": "Feature", "properties": {"name": NAME}, "geometry": {"type": "Point", "coordinates": [15, 205]}}
    Path("houses.geojson").write_text(json.dumps(house))


def test_a_report_shows_maps_readings_and_tables_with_no_network_and_names_stay_text(page):
    write_study()
    out = solve("out", 1200, STUDY)
    show(page, "out", "--title", NAME)
    assert page.title() == NAME and page.locator("img").count() == 0
    for member, layer, margin in [("base", "max_depth", 0.005), ("dug", "level_change", 0.0005)]:
        page.locator("#map-member").select_option(label=member)
        expect(page.locator("#map")).to_have_attribute("data-shows", f"{member}/max_depth.tif")
        page.locator("#map-layer").select_option(f"{layer}.tif")
        expect(page.locator("#map")).to_have_attribute("data-shows", f"{member}/{layer}.tif")
        for share in (0.21, 0.27):
            row, col, value = click(page, share)
            assert abs(value) > 0.05 and value == pytest.approx(
                cells(out / member / f"{layer}.tif")[row, col], abs=margin
            )
    expect(page.locator("#place-key span")).to_have_text(["gauge", "weir"])

    page.get_by_label("upper").check()
    lines = [f"{gauge}, {member}" for member in ("base", "dug") for gauge in (NAME, "upper")]
    expect(page.locator("#chart-key span")).to_have_text([*lines, f"{NAME}, observed"])
    assert [path.get_attribute("d").count(",") for path in page.locator("#chart path").all()] == [21] * 4 + [2]
    expect(page.locator("#chart")).to_contain_text("00:002024-06-02")
    expect(page.locator("#chart-places label")).to_have_count(2)
    expect(page.locator("#case-list tbody td:first-child")).to_have_text(["base", "dug"])
    expect(page.locator("#detail-list tbody td").first).to_have_text(NAME)


def test_any_of_many_members_can_be_found_drawn_and_given_a_map(page):
    write_grid(4, 4, 10, lambda x, y: 1)
    members = "".join(
        f'[[member]]\nname = "e{mm}"\nrain_mm_h = {3600 * mm}\nrate_per_year = 0.01\n' for mm in range(1, 21)
    )
    solve("out", 1, f'{CLOSED}return_periods = [10]\ngauge = [{{ name = "g", x = 5, y = 5 }}]\n{members}')
    show(page, "out")
    expect(page.locator("#map-note")).to_contain_text("8 more cases have no map")
    expect(page.locator("#map-layer")).to_contain_text("Depth of 10 years")
    page.locator("#chart-members").get_by_label("Find a name").fill("e20")
    page.get_by_label("e20").check()
    expect(page.locator("#chart-key span").last).to_have_text("g, e20")
    page.get_by_role("button", name="Rain").click()
    expect(page.locator("#case-list tbody td").first).to_have_text("e20")
    show(page, "out", "--member", "e9", "--out", "nine.html")
    expect(page.locator("#map-member option")).to_have_text(["All together", "e9"])
    for args, words in [(["out", "--member", "e21"], 'no member "e21"'), (["absent"], "can't list absent")]:
        refusal = report(*args)
        assert refusal.returncode == 2 and words in refusal.stderr


def test_the_clusters_page_links_to_the_same_report(cluster, page):
    flood(cluster, RIVER.replace("1800", "600"))
    with started("web") as address:
        page.goto(address)
        page.goto(address + page.get_by_role("link", name="Open the report").get_attribute("href"))
        expect(page.locator("#map")).to_have_attribute("data-shows", "/max_depth.tif")
        served = page.locator("#parcels script").all_text_contents()
    show(page, "out")
    assert page.locator("#parcels script").all_text_contents()[:-1] == served[:-1]


def test_python_gets_names_and_dates_as_text():
    write_study()
    keys = {"terrain": "dem.asc", "duration_s": 1, "start": "2024-06-01", "dates": True, "receptors": "houses.geojson"}
    dug = {"raster": np.full((40, 60), 3.0), "shape": [[0, 0], [0, 400]], "width_m": 60}
    gauge = {"name": "name", "x": 15, "y": 205}
    flood = run({**keys, "edges": "closed", "initial_level_m": 4, "edit": [dug], "gauge": [gauge]})
    assert [*flood.readings["gauges"]["date"]] == ["2024-06-01T00:00:00", "2024-06-01T00:00:01"]
    assert [*flood.readings["gauges"]["name"]] == [1, 1]
    assert [*flood.readings["receptors"]["name"]] == [NAME]


def test_a_report_is_made_only_from_the_files_that_the_run_wrote():
    write_study()
    out = solve("out", 60, STUDY.replace('"dug"', '"state"'))
    for name in "base/receptors.csv", "base/max_depth.tif", "state/volume.json", "report.json":
        whole = (out / name).read_bytes()
        for damage in lambda file, part=whole[:-9]: file.write_bytes(part), Path.unlink:
            damage(out / name)
            done = report("out")
            assert done.returncode == 2 and name in done.stderr
        (out / name).write_bytes(whole)
    assert report("out", "--member", "state").returncode == report("out/base").returncode == 0
    (out / "base/gauges.csv").write_text("")
    assert "gauges.csv is not as" in report("out/base").stderr


@pytest.mark.parametrize("members", ["", 'member = [{ name = "a" }, { name = "b" }]'])
def test_a_page_goes_aside_with_the_results_that_it_shows(members):
    write_study()
    solve("out", 1, f"{CLOSED}rain_mm_h = 1\n{members}")
    page = Path(report("out").stdout.strip()).read_bytes()
    solve("out", 2, f"{CLOSED}rain_mm_h = 1\n{members}")
    assert not Path("out/report.html").exists()
    assert [file.read_bytes() for file in Path("out/ledgerline-replaced").rglob("report.html")] == [page]
