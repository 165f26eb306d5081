"""Tiles, VRTs and shapefiles mean what they mean to GDAL."""

import json
import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
from conftest import COMMAND, PATIENCE
from floods import CLOSED, attempt, cells, solve, write_grid

LAKE = 'terrain = "a.vrt"\nedges = "closed"\ninitial_level_m = 5\nexact_maps = true'
COVER = (
    CLOSED
    + 'rain_mm_h = 10\ninfiltration_mm_h = { classes = "c.shp", property = "use", n = { "%s" = 6 }, default = 1 }'
)


def shell(command):
    subprocess.run(["sh", "-ec", command], check=True, capture_output=True)


def write_shore():
    write_grid(4, 8, 10, lambda x, y: np.maximum(x - 25, 0) / 100)
    shell("gdal_translate -a_nodata 0 dem.asc sea.tif; gdal_translate -a_scale 0.5 -a_offset 2 dem.asc packed.tif")


@pytest.mark.parametrize(
    ("command", "scale"),
    [
        ("gdal_translate -a_nodata -9999 sea.tif a.vrt", 1),
        ("gdal_translate -a_nodata none sea.tif a.vrt", 1),
        ("gdalbuildvrt -srcnodata -9999 a.vrt sea.tif", 1),
        ("gdal_translate -a_scale 0.5 -a_offset 0 packed.tif a.vrt", 0.5),
    ],
)
def test_a_vrts_labels_overrule_its_tiles(command, scale):
    write_shore()
    shell(command)
    assert cells(solve("out", 1, LAKE) / "depth.tif") == pytest.approx(5 - scale * cells("dem.asc"))


@pytest.mark.parametrize(
    ("command", "words"),
    [
        ("gdalbuildvrt -hidenodata a.vrt sea.tif", "fills gaps with 0"),
        (
            "gdalbuildvrt b.vrt sea.tif; gdal_translate -a_nodata 7 b.vrt a.vrt; sed -i s/sea.tif/b.vrt/ a.vrt",
            "fills gaps with 0",
        ),
        ("gdal_translate -a_scale 1 -a_offset 0 packed.tif a.vrt", "its VRT has neither"),
    ],
)
def test_a_vrt_that_hides_its_tiles_labels_is_refused(command, words):
    write_shore()
    shell(command)
    assert words in attempt("out", 1, LAKE).stderr


def test_a_vrt_of_whole_numbers_rounds_its_tiles():
    write_grid(4, 8, 10, lambda x, y: x / 17 - 2)
    shell("gdal_translate -ot Byte -a_nodata none dem.asc a.vrt; gdal_translate a.vrt copy.tif")
    assert cells(solve("out", 1, LAKE) / "depth.tif") == pytest.approx(5.0 - cells("copy.tif"))


def test_a_first_tile_with_no_system_has_that_of_the_others():
    write_grid(4, 12, 10, lambda x, y: 30)
    cut = "gdal_translate -a_ullr {0} 200040 {1} 200000 -srcwin 0 0 4 4 {2} dem.asc {0}.tif"
    for west, system in [(1000000, ""), (1000040, "-a_srs EPSG:2263")]:
        shell(cut.format(west, west + 40, system))
    keys = 'terrain = "*.tif"\nvertical_unit = "ft"\nedges = "closed"\nrain_mm_h = 100'
    volume = json.loads((solve("out", 36, keys) / "volume.json").read_text())
    assert volume["rain_m3"] == pytest.approx(3.2 * 0.3048**2, rel=1e-3)
    shell("gdalbuildvrt -allow_projection_difference a.vrt *.tif")
    assert "it names no coordinate system" in attempt("out", 36, keys.replace("*.tif", "a.vrt")).stderr
    shell(cut.format(1000080, 1000120, "-a_srs EPSG:2260"))
    assert "its coordinate system is not that of" in attempt("out", 36, keys).stderr


def write_cover(use, encoding):
    write_grid(4, 4, 10, lambda x, y: 1)
    Path("c.csv").write_text(f'WKT,use\n"POLYGON ((0 0,0 40,40 40,40 0,0 0))",{use}', "utf-8")
    shell(f"ogr2ogr -lco ENCODING={encoding} c.shp c.csv")


def test_true_is_a_class_in_a_geopackage_too():
    write_cover("true", "UTF-8")
    shell("ogr2ogr -oo AUTODETECT_TYPE=YES c.gpkg c.csv")
    results = solve("out", 3600, COVER.replace("shp", "gpkg") % "true")
    assert cells(results / "depth.tif") == pytest.approx(0.004, rel=0.01)


@pytest.mark.parametrize(
    ("use", "encoding"), [("łąka", "CP852"), ("林地", "CP950"), ("forêt", "LDID/2"), ("forêt", "LDID/87")]
)
def test_classes_are_read_in_their_code_page(use, encoding):
    write_cover(use, encoding)
    assert cells(solve("out", 3600, COVER % use) / "depth.tif") == pytest.approx(0.004, rel=0.01)


def test_a_class_that_cannot_be_decoded_does_not_get_the_default():
    write_cover("δάσος", "CP737")
    assert "can't be decoded" in attempt("out", 60, COVER % "δάσος").stderr


def test_an_oversized_part_of_a_shapefile_is_named():
    write_cover("wood", "UTF-8")
    os.truncate("c.cpg", 2 << 20)
    assert "c.cpg: it has 2 MiB" in attempt("out", 60, COVER % "wood").stderr


@pytest.mark.parametrize("name", ["System", "ANSI", "LDID/87", "latin-1", "WIN1252"])
def test_a_cpg_may_have_other_words_for_western_text(name):
    write_cover("forêt", "LDID/87")
    Path("c.cpg").write_text(name)
    assert cells(solve("out", 3600, COVER % "forêt") / "depth.tif") == pytest.approx(0.004, rel=0.01)


@pytest.mark.parametrize("marker", [-99, -32000])
@pytest.mark.parametrize("option", ["-srcnodata 0", "-hidenodata"])
def test_a_tiles_marker_far_below_zero_stays_one_in_a_vrt(marker, option):
    write_grid(4, 8, 10, lambda x, y: np.where(x > 70, marker, 1))
    shell(f"gdal_translate -a_nodata {marker} dem.asc dem.tif; gdalbuildvrt {option} a.vrt dem.tif")
    assert cells(solve("out", 1, LAKE) / "depth.tif")[0, -2:] == pytest.approx([4, -9999])


def test_a_long_side_in_degrees_bends_on_the_terrain():
    write_grid(4, 4, 10, lambda x, y: 1)
    # From 30 to 230 m north of the 50th parallel.
    shell("gdal_translate -a_srs EPSG:32632 -a_ullr 499900 5538860 500100 5538660 dem.asc dem.tif")
    box = {"type": "Polygon", "coordinates": [[[8.5, 50], [9.5, 50], [9.5, 51], [8.5, 51], [8.5, 50]]]}
    Path("c.geojson").write_text(json.dumps({"type": "Feature", "properties": {"use": "wood"}, "geometry": box}))
    done = attempt("out", 3600, COVER.replace("shp", "geojson").replace("dem.asc", "dem.tif") % "wood")
    assert done.returncode == 0 and cells("out/depth.tif") == pytest.approx(0.004, rel=0.01)


def test_rain_on_a_terrain_that_can_not_fit_in_memory_is_refused_before_it_is_read():
    write_grid(20, 20, 8000, lambda x, y: 1)
    shell("gdal_translate dem.asc dem.tif; gdal_translate -of VRT -outsize 160000 160000 dem.tif a.vrt")
    Path("s.toml").write_text('terrain = "a.vrt"\nduration_s = 60\nrain_mm_h = 10\nedges = "closed"')
    line = f"ulimit -v 8000000; exec {COMMAND} run --sequential --out out flood s.toml"
    done = subprocess.run(line, shell=True, capture_output=True, text=True, timeout=PATIENCE)
    assert done.returncode == 2 and "160000 by 160000 cells needs over" in done.stderr


def test_a_side_across_the_180th_meridian_goes_the_short_way():
    write_grid(4, 4, 10, lambda x, y: 1)
    # At 17 degrees south, just west of it.
    shell("gdal_translate -a_srs EPSG:32760 -a_ullr 819200 8118100 819400 8117900 dem.asc dem.tif")
    ring = [[179.98, -17.02], [-179.98, -17.02], [-179.98, -16.98], [179.98, -16.98], [179.98, -17.02]]
    box = {"type": "Polygon", "coordinates": [ring]}
    Path("c.geojson").write_text(json.dumps({"type": "Feature", "properties": {"use": "wood"}, "geometry": box}))
    results = solve("out", 3600, COVER.replace("shp", "geojson").replace("dem.asc", "dem.tif") % "wood")
    assert cells(results / "depth.tif") == pytest.approx(0.004, rel=0.01)
