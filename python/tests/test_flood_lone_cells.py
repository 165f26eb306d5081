"""Single cells that long steps get wrong, in the random floods of the benches."""

import importlib

import pytest
from conftest import COMMAND, ROOT
from floods import known_issue


@pytest.fixture
def bench(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "bench")
    return importlib.import_module


@known_issue
@pytest.mark.parametrize(("seed", "pixels"), [(147, 1), (8, 4)])
def test_known_issue_a_cell_under_a_sudden_front_is_too_fast(bench, tmp_path, seed, pixels):
    _, excess_m_s = bench("flood_shores").compare(COMMAND, tmp_path, seed, pixels)
    assert excess_m_s < 0.5


@known_issue
def test_known_issue_ripples_grow_in_deep_pools_between_sills(bench, tmp_path):
    _, depth_mm, *_ = bench("flood_lakes").compare(COMMAND, tmp_path, 5059)
    assert depth_mm < 10
