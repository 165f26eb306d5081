"""Each key, attribute and feature of a GIS layer is used, counted or refused."""

import csv
import json
import re
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import open_bug
from floods import CLOSED, attempt, cells, known_issue, solve, write_grid

FOOT = 0.3048
ACROSS, PIPE = [[200, -10], [200, 410]], [[105, 105], [145, 105]]
TIDE = '[[level]]\nedge = "west"\nlevel_m = [[0, 100], [60, 101.5]]\n'


def box(west, south, east, north):
    return "Polygon", [[[west, south], [east, south], [east, north], [west, north], [west, south]]]


def write_layer(*features, name="a.geojson", **more):
    """Each feature is a type or None, then its coordinates and its attributes."""
    listed = [
        {"type": "Feature", "properties": values, "geometry": kind and {"type": kind, "coordinates": points}}
        for kind, points, values in features
    ]
    Path(name).write_text(json.dumps({"type": "FeatureCollection", "features": listed, **more}))


def convert(name, *options):
    subprocess.run(["ogr2ogr", "-a_srs", "EPSG:32632", *options, name, "a.geojson"], check=True)


def rows(file):
    with file.open(newline="") as table:
        return list(csv.DictReader(table))


def notes(results):
    return "\n".join(json.loads((results / "report.json").read_text())["notes"])


def outcome(keys):
    """All the figures of a short flood."""
    out = solve("out", 120, f'{CLOSED}maps = ["max_depth", "ground"]\n{keys}')
    return [cells(file).round(3).tolist() for file in sorted(out.glob("*.tif"))], [
        re.sub(r"(\.\d\d\d)\d+", r"\1", file.read_text()) for file in sorted(out.glob("*.csv"))
    ]


def refusal(keys):
    done = attempt("out", 120, CLOSED + keys)
    assert done.returncode == 2, done.stderr
    return done.stderr


@pytest.fixture(autouse=True)
def plain(scene):
    write_grid(40, 40, 10, lambda x, y: 100)


@pytest.mark.parametrize(
    ("table", "shape", "key", "value", "more"),
    [
        ("edit", box(100, 100, 200, 200), "set_m", 99, ""),
        ("edit", box(100, 100, 200, 200), "raise_m", -1, ""),
        ("edit", ("LineString", ACROSS), "width_m", 40, "raise_m = 1"),
        ("inflow", ("Point", [105, 105]), "m3_s", 2, ""),
        ("level", ("LineString", [[400, 0], [400, 400]]), "level_m", 100.5, ""),
        ("gauge", ("Point", [105, 105]), "observed", 101, ""),
        ("section", ("LineString", ACROSS), "observed", 3, ""),
        ("weir", ("LineString", ACROSS), "crest_m", 100.25, ""),
        ("culvert", ("LineString", PIPE), "diameter_m", 1, ""),
        ("pump", ("Point", [25, 105]), "on_m", 100.5, "m3_s = 2"),
        ("bridge", ("LineString", [[50, 0], [50, 400]]), "soffit_m", 100.5, "deck_m = 103"),
    ],
)
def test_a_layers_unit_converts_its_attributes(table, shape, key, value, more):
    unit, size = ("cfs", FOOT**3) if key == "m3_s" or table == "section" else ("ft", FOOT)
    keys = f'{TIDE}[[{table}]]\nfile = "a.geojson"\n{more}\nfields = {{ {key} = "own" }}\n'
    write_layer((*shape, {"own": value}))
    right = outcome(keys)
    write_layer((*shape, {"own": value / size}))
    assert outcome(f'{keys}unit = "{unit}"') == right


def test_a_unit_that_changes_nothing_is_refused():
    write_layer(("LineString", ACROSS, {"crest_m": 101}))
    assert '"bananas"' in refusal('[[weir]]\nfile = "a.geojson"\nunit = "bananas"')
    assert "Delete it" in refusal('[[weir]]\nfile = "a.geojson"\nunit = "cfs"')
    assert "Delete it" in refusal('receptors = { file = "a.geojson", unit = "ft" }')
    assert "Delete it" in refusal('[[weir]]\nline = { file = "a.geojson", unit = "ft" }\ncrest_m = 101')


@pytest.mark.parametrize("name", ["a.gpkg", "a.shp", "a.geojson"])
def test_a_layer_that_states_feet_is_believed_for_its_points_and_asked_about_its_attributes(name):
    write_layer(("LineString", [[*point, 100.25] for point in ACROSS], {}))
    weir = f'{TIDE}[[weir]]\ncrest_m = "line"\n'
    right = outcome(f'{weir}file = "a.geojson"')
    crs = {"type": "name", "properties": {"name": "urn:ogc:def:crs,crs:EPSG::32632,crs:EPSG::8228"}}
    write_layer(("LineString", [[*point, 100.25 / FOOT] for point in ACROSS], {"crest": 330}), crs=crs)
    if name != "a.geojson":
        subprocess.run(["ogr2ogr", "-a_srs", "EPSG:32632+8228", "-dim", "XYZ", name, "a.geojson"], check=True)
    assert outcome(f'{weir}file = "{name}"') == outcome(f'{weir}line = "{name}"') == right
    assert 'unit = "?"' in refusal(f'[[weir]]\nfile = "{name}"\nfields = {{ crest_m = "crest" }}')


@pytest.mark.parametrize(
    ("keys", "shape", "markers"),
    [
        (
            '[[edit]]\nfile = "a.geojson"\nset_m = 101\nfields = { set_m = "own" }',
            box(90, 90, 200, 200),
            [0, -999, 9.99],
        ),
        ('[[weir]]\nfile = "a.geojson"\ncrest_m = 101\nfields = { crest_m = "own" }', ("LineString", ACROSS), [999]),
        ('[[inflow]]\nfile = "a.geojson"\nm3_s = 1\nfields = { m3_s = "own" }', ("Point", [105, 105]), [9999]),
        ('[receptors]\nfile = "a.geojson"\nfloor = "own"\nunit = "ft"', ("Point", [25, 105]), [0, -9999, -99999]),
    ],
)
def test_a_marker_in_an_attribute_is_refused_and_the_remedy_makes_it_empty(keys, shape, markers):
    write_layer((*shape, {"own": None}))
    right = outcome(TIDE + keys.removesuffix('unit = "ft"'))
    for marker in markers:
        write_layer((*shape, {"own": marker}))
        remedy = re.search(r"feature 1 .* add (missing = \S+) beside", refusal(TIDE + keys))[1]
        assert outcome(f"{TIDE}{keys}\n{remedy}") == right


def test_heights_that_only_look_like_markers_pass():
    edit = '[[edit]]\nfile = "a.geojson"\n'
    for ground, height, more in [(100, 99, ""), (100, 99.9, ""), (-3, 0, ""), (0.5, 0, ""), (5, 0, "missing = []")]:
        write_grid(40, 40, 10, lambda x, y, ground=ground: ground)
        write_layer((*box(100, 100, 200, 200), {"set_m": height}))
        assert outcome(edit + more)[0][0][25][15] == pytest.approx(height, abs=0.01)


def test_floors_above_the_ground_are_refused():
    write_layer(("Point", [105, 105], {"ffl": 0.3}))
    assert "not one above the ground" in refusal('receptors = { file = "a.geojson", floor = "ffl" }')


def test_a_feature_with_no_geometry_is_counted_unless_it_has_water():
    write_layer(("Point", [105, 105], {}), (None, None, {"m3_s": 50}))
    assert "feature 2 has no geometry" in refusal('[[inflow]]\nfile = "a.geojson"\nm3_s = 1')
    assert "that have no geometry: 1" in notes(solve("out", 1, CLOSED + 'receptors = "a.geojson"'))


@open_bug
@pytest.mark.parametrize("keys", ['domain = "a.geojson"', 'buildings = { file = "a.geojson", height_m = 5 }'])
def test_known_issue_rows_with_no_geometry_are_not_counted_in_a_domain_or_buildings(keys):
    write_layer((*box(100, 100, 200, 200), {}), (None, None, {}))
    assert "no geometry" in notes(solve("out", 1, CLOSED + keys)), "known issue"


@open_bug
def test_known_issue_a_layers_vertical_datum_is_not_compared_with_the_terrains():
    def on(datum):
        subprocess.run(["ogr2ogr", "-a_srs", f"EPSG:26915+{datum}", "-dim", "XYZ", "a.gpkg", "a.geojson"], check=True)
        return attempt("out", 1, 'terrain = "dem.tif"\nedges = "closed"\n[[weir]]\nfile = "a.gpkg"\ncrest_m = "line"')

    navd88, ngvd29 = 5703, 7968
    subprocess.run(["gdal_translate", "-a_srs", f"EPSG:26915+{navd88}", "dem.asc", "dem.tif"], check=True)
    write_layer(("LineString", [[*point, 101] for point in ACROSS], {}))
    on(navd88).check_returncode()
    done = on(ngvd29)
    assert done.returncode, "known issue"
    assert "datum" in done.stderr


def test_a_ring_is_no_way_across_a_river():
    write_layer((*box(195, 100, 205, 300), {}))
    deck = "soffit_m = 101\ndeck_m = 102"
    assert "it is a polygon" in refusal(f'[[bridge]]\nfile = "a.geojson"\n{deck}')
    assert "it is a polygon" in refusal('[[section]]\nfile = "a.geojson"')
    assert "closed `line`" in refusal(f'[[bridge]]\nline = "a.geojson"\n{deck}')


def test_features_that_touch_no_solved_cell_are_left_out_and_counted():
    write_layer((*box(0, 0, 300, 400), {}), name="domain.geojson")
    past_the_corner = [[300, 500], [500, 500], [500, 300]]
    write_layer(*[("LineString", line, {}) for line in (PIPE, [[325, 105], [365, 105]], past_the_corner)])
    out = solve("out", 1, CLOSED + 'domain = "domain.geojson"\n[[culvert]]\nfile = "a.geojson"\ndiameter_m = 1')
    assert "off the terrain: 2" in notes(out)


def test_a_bent_culvert_has_its_ends_and_its_length():
    def passed_m3_s(line):
        keys = f"{CLOSED}{TIDE}[[weir]]\nline = {ACROSS}\ncrest_m = 105\n[[culvert]]\nline = {line}\ndiameter_m = 0.5"
        return float(rows(solve("out", 600, keys) / "culverts.csv")[-1]["culvert 1"])

    straight, in_line, bent = ([[185, 105], *middle, [215, 105]] for middle in ([], [[195, 105]], [[195, 205]]))
    assert passed_m3_s(bent) < 0.8 * passed_m3_s(straight) == 0.8 * passed_m3_s(in_line)


def test_the_keys_that_a_refusal_prints_hold_for_each_features_series():
    for name, flow in ("a", 1), ("b", 2):
        Path(f"{name}.csv").write_text(f"Date,Flow\n2024-05-01 00:00,{flow}\n2024-05-01 00:02,{flow}\n")
    write_layer(("Point", [105, 105], {"m3_s": "a.csv"}), ("Point", [305, 105], {"m3_s": "b.csv"}))
    keys = 'start = 2024-05-01T00:00:00Z\n[[inflow]]\nfile = "a.geojson"\n'
    remedy = re.search(r"m3_s = \{.*", refusal(keys))[0].replace('"?"', '"m3/s"')
    for more in remedy, 'unit = "m3/s"':
        assert json.loads((solve("out", 120, CLOSED + keys + more) / "volume.json").read_text())[
            "inflow_m3"
        ] == pytest.approx(360)


def test_dated_pairs_are_read_in_a_layers_table_and_in_the_wind():
    write_layer(("Point", [105, 105], {}))
    keys = (
        'start = 2024-05-01T00:00:00Z\nwind = { speed_m_s = X, from_deg = 9 }\n[[inflow]]\nfile = "a.geojson"\nm3_s = X'
    )
    dated = "[[2024-05-01T00:00:00Z, 9], [2024-05-01T00:02:00Z, 20]]"
    assert outcome(keys.replace("X", dated)) == outcome(keys.replace("X", "[[0, 9], [120, 20]]"))


def test_a_shapefiles_dates_are_not_empty_and_its_long_numbers_are_whole():
    write_layer(("LineString", ACROSS, {"id": 123456789012345671, "fails": "2024-05-01"}))
    convert("a.shp")
    assert "2024-05-01" in refusal('[[weir]]\nfile = "a.shp"\ncrest_m = 101\nfields.breach.time_s = "fails"')
    out = solve("out", 1, CLOSED + 'receptors = { file = "a.shp", name = "id" }')
    assert rows(out / "receptors.csv")[0]["name"] == "123456789012345671"


@pytest.mark.parametrize("ending", ["shp", "shx", "dbf", "shp alone"])
def test_a_shapefile_that_ends_in_zeros_is_refused(ending):
    write_layer(*[("Point", [5 + 10 * at, 105], {"ffl": 100.25}) for at in range(30)])
    convert("a.shp")
    if ending == "shp alone":
        Path("a.shx").unlink()
    keys, file = 'receptors = { file = "a.shp", floor = "ffl" }', Path(f"a.{ending[:3]}")
    assert len(rows(solve("out", 1, CLOSED + keys) / "receptors.csv")) == 30
    whole = file.read_bytes()
    for lost in 8, 56, 200:
        file.write_bytes(whole[:-lost] + bytes(lost))
        assert "damaged" in refusal(keys)


def test_a_geopackage_with_edits_in_a_journal_is_refused_also_behind_a_link():
    write_layer(*[("Point", [105, 105], {"note": "x" * 900}) for _ in range(500)])
    Path("gis").mkdir()
    convert("gis/a.gpkg", "-lco", "SPATIAL_INDEX=NO")
    Path("link.gpkg").symlink_to("gis/a.gpkg")
    script = "import os, sqlite3; it = sqlite3.connect('gis/a.gpkg'); it.execute('pragma cache_size = 10'); "
    subprocess.run([sys.executable, "-c", script + "it.execute('update a set note = 1'); os._exit(0)"], check=True)
    assert "a.gpkg-journal" in refusal('receptors = "link.gpkg"')
    editor = sqlite3.connect("gis/a.gpkg")
    editor.executescript("pragma journal_mode = persist; delete from a where fid > 2")
    assert len(rows(solve("out", 1, CLOSED + 'receptors = "link.gpkg"') / "receptors.csv")) == 2
    editor.executescript("pragma journal_mode = wal; delete from a where fid > 1")
    assert "a.gpkg-wal" in refusal('receptors = "link.gpkg"')
    editor.close()


def test_a_download_that_says_it_was_cut_short_is_refused():
    house, cut = ("Point", [105, 105], {}), {"exceededTransferLimit": True}
    for more in cut, {"properties": cut}, {"numberMatched": 2, "numberReturned": 1}, {"totalFeatures": 2}:
        write_layer(house, **more)
        assert "cut it short" in refusal('receptors = "a.geojson"')
    for more in {"exceededTransferLimit": False}, {"numberMatched": "unknown"}, {"totalFeatures": 1}:
        write_layer(house, **more)
        solve("out", 1, CLOSED + 'receptors = "a.geojson"')


def test_geojson_results_have_a_system_that_has_no_code():
    Path("dem.prj").write_bytes(
        subprocess.check_output(["gdalsrsinfo", "--single-line", "-o", "wkt_esri", "EPSG:32632"])
    )
    file = solve("first", 1, 'terrain = "dem.asc"\nrain_mm_h = 1') / "boundaries.geojson"
    assert "UTM zone 32N" in subprocess.check_output(["ogrinfo", "-al", "-so", file], text=True)
    solve("out", 1, f'{CLOSED}receptors = "{file}"')


@known_issue
def test_known_issue_geojson_results_have_a_system_that_a_geotiff_spells_out():
    subprocess.run(
        ["gdal_translate", "-a_srs", "+proj=tmerc +lon_0=9.3 +datum=WGS84", "dem.asc", "dem.tif"], check=True
    )
    file = solve("out", 1, 'terrain = "dem.tif"\nrain_mm_h = 1') / "boundaries.geojson"
    assert "Transverse Mercator" in subprocess.check_output(["ogrinfo", "-al", "-so", file], text=True)


@pytest.mark.parametrize("domain", [box(0, 0, 200, 400), box(200, 0, 400, 400)])
def test_a_wall_on_the_domains_outline_is_not_left_out(domain):
    write_layer((*domain, {}), name="domain.geojson")
    inside = [[[x, 100], [x, 200]] for x in (100, 300)]
    write_layer(*[("LineString", line, {"crest_m": 103}) for line in [ACROSS, *inside]])
    sea = f"level = [{{ line = {ACROSS}, level_m = 101 }}]"
    assert "feature 1 " in refusal(f'domain = "domain.geojson"\n{sea}\nweir = [{{ file = "a.geojson" }}]')


def test_an_attribute_that_is_named_in_metres_stays_in_metres():
    keys = TIDE + '[[weir]]\nfile = "a.geojson"\ncrest_m = "line"\nfields.breach.width_m = "width_m"\n'
    keys += "breach = { time_s = 0, x = 200, y = 200 }\n"
    write_layer(("LineString", [[*point, 103] for point in ACROSS], {"width_m": 30}))
    right = outcome(keys)
    write_layer(("LineString", [[*point, 103 / FOOT] for point in ACROSS], {"width_m": 30}))
    assert outcome(keys + 'unit = "ft"') == right
    assert "Delete it" in refusal('[[edit]]\nfile = "a.geojson"\nraise_m = 1\nunit = "ft"')
