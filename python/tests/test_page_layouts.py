"""The report and the cluster's page when they are narrow, printed or crowded, and what they leave unexplained."""

import json
import os
import re
import signal
from pathlib import Path

from conftest import open_bug, started
from floods import CLOSED, solve, write_grid
from playwright.sync_api import expect
from test_report import STUDY, show, write_study
from test_watching import ENDLESS_RIVER, cluster, complete_a_pond, page

__all__ = ["cluster", "page"]


def members(names, keys=""):
    return "".join(f'[[member]]\nname = "{name}"\n{keys}' for name in names)


def test_a_narrow_report_keeps_its_names_whole_and_a_printed_one_its_maps_shape(page):
    write_grid(4, 4, 10, lambda x, y: 1)
    keys = 'rain_mm_h = 3600\ngauge = [{ name = "g", x = 5, y = 5 }]\ninitial_level_m = 2\ninitial_fills = "all"\n'
    solve("out", 1, f"{CLOSED}{keys}inflow = [{{ x = 5, y = 5, m3_s = 1 }}]\n{members(['winter', 'summer'])}")
    page.set_viewport_size({"width": 400, "height": 800})
    show(page, "out")
    assert page.locator("#case-list td bdi").first.evaluate("name => name.getClientRects().length") == 1
    # Printing narrows the page, and gives no script the chance to draw again.
    page.emulate_media(media="print")
    expect(page.locator("#map")).to_have_css("object-fit", "contain")
    # A table repeats its headings only if it is not in a box that scrolls.
    expect(page.locator("#case-list .scroll")).to_have_css("overflow", "visible")


def test_the_page_has_results_before_notes_and_folders_in_the_order_of_their_numbers(cluster, page):
    complete_a_pond(cluster, members(["m10", "m2", "m1"]))
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#folder option")).to_have_text(["(top)", "m1", "m2", "m10"])
        expect(page.locator("#results ~ #notes")).to_have_count(1)


def test_the_page_counts_a_resumed_runs_earlier_time(cluster, page):
    complete_a_pond(cluster, "")

    def as_if_resumed(route):
        overview = route.fetch().json()
        overview["runs"][0]["earlier_seconds"] = 7200
        route.fulfill(json=overview)

    page.route("**/api/cluster/*", as_if_resumed)
    with started("web") as address:
        page.goto(address)
        assert re.match(r"2\D", page.locator("#runs tbody td").nth(7).inner_text())
        page.unroute_all(behavior="ignoreErrors")


@open_bug
def test_known_issue_a_map_of_change_names_its_base(page):
    write_study()
    solve("out", 60, STUDY)
    show(page, "out")
    page.locator("#map-member").select_option(label="dug")
    expect(page.locator("#map")).to_have_attribute("data-shows", "dug/max_depth.tif")
    page.locator("#map-layer").select_option("level_change.tif")
    expect(page.locator("#map")).to_have_attribute("data-shows", "dug/level_change.tif")
    assert "base" in "".join(page.locator("#map-layer, #map-key, #map-note").all_text_contents()), "known issue"


@open_bug
def test_known_issue_a_report_without_floors_has_no_column_for_them(page):
    write_study()
    solve("out", 600, STUDY)
    show(page, "out")
    assert "Over the floor" not in page.locator("#detail-list").inner_text(), "known issue"


@open_bug
def test_known_issue_joint_maps_take_no_members_place_in_a_report(page):
    write_grid(4, 4, 10, lambda x, y: 1)
    matrix = "[matrix]\nstorm.a.rain_mm_h = 100\nstorm.b.rain_mm_h = 200\n"
    matrix += "".join(f"ground.n{at}.manning = 0.0{at}\n" for at in range(1, 7))
    solve("out", 1, f'{CLOSED}{matrix}[reduce]\nground = "max"\n')
    show(page, "out")
    assert "have no map" not in page.locator("#map-note").text_content(), "known issue"


@open_bug
def test_known_issue_the_report_of_a_running_ensemble_says_that_cases_are_missing(cluster, page):
    quick = members(["first", "second"], "duration_s = 1\n")
    Path("three.toml").write_text(ENDLESS_RIVER + quick + members(["endless"]))
    cluster.scene.command("submit", "--nodes", 3, "--workers", 1, "flood", "three.toml")
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#folder option", has_text=re.compile("first|second"))).to_have_count(2)
        expect(page.locator("#report")).to_be_visible()
        page.goto(f"{address}reports/1")
        expect(page.locator("body")).to_have_attribute("data-is-ready", "true")
    cluster.scene.command("cancel", 1)
    assert re.search("of 3|not complete|running", page.locator("header").inner_text()), "known issue"


@open_bug
def test_known_issue_a_complete_ensemble_keeps_its_wettest_members_map(cluster, page):
    complete_a_pond(cluster, members(["one", "other"]))
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#standing .badge")).to_have_text("complete")
        assert page.locator("#picture").is_visible(), "known issue"


@open_bug
def test_known_issue_a_silent_cluster_is_not_blamed_on_the_pages_server(cluster, page):
    with started("web") as address:
        page.goto(address)
        expect(page.locator("#summary")).to_contain_text("3 of 3 machines up")
        # An answer that is late, from a server that is there.
        page.route("**/api/cluster/*", lambda route: None)
        expect(page.locator("#trouble")).to_be_visible()
        said = page.locator("#trouble").inner_text()
        page.unroute_all(behavior="ignoreErrors")
    assert "ledgerline web" not in said, "known issue"


# The others may dial the new leader before it is asked.
@open_bug(strict=False)
def test_known_issue_a_new_leader_calls_no_machine_down_before_it_has_heard(cluster):
    def machines():
        return json.loads(cluster.scene.command("cluster", "status", "--json"))["machines"]

    cluster.submit("held", nodes=3)
    with cluster.pausing(lambda _: False):
        leader = next(it["name"] for it in machines() if it["leader"])
    os.kill(next(it["pid"] for it in cluster.machines if it["name"] == leader), signal.SIGKILL)
    assert sum(it["up"] for it in machines()) >= 2, "known issue"


@open_bug
def test_known_issue_ps_does_not_call_a_cancelled_run_failed(cluster):
    cluster.submit("held", nodes=3)
    cluster.until(lambda run: run["state"] == "running")
    cluster.scene.command("cancel", 1)
    assert "fail" not in cluster.scene.command("ps", 1), "known issue"
