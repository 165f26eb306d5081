"""`ll.flood.run` keeps a state and continues from one, whose depths a filter may have changed."""

import pickle

import ledgerline as ll
import numpy as np
import pytest
from floods import assert_same_results
from ledgerline.flood import Raster

ROW, COLUMN = np.mgrid[:60, :200]
HEIGHTS = 10 - 0.004 * COLUMN + 0.04 * abs(ROW - 30)
HEIGHTS[:4, :6] = np.nan
RIVER = {
    "terrain": Raster(HEIGHTS, 2),
    "edges": "closed",
    "inflow": [{"x": 5, "y": 61, "m3_s": 2}],
    "gauge": [{"name": "near", "x": 21, "y": 61}],
    "maps": ["depth", "max_depth", "max_level", "arrival_s", "time_of_peak_s", "duration_s"],
    "solver": {"block": 32},
}


def kept(duration_s, **keys):
    return ll.flood.run({**RIVER, "duration_s": duration_s, "keep_state": True, **keys})


def test_a_chain_of_runs_has_the_bits_of_one_and_leaves_no_file(scene, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(scene.folder))
    state = None
    for duration_s in (50, 130.5, 240):
        result = kept(duration_s, continue_from=state)
        assert result.state.time_s == duration_s and result.state.depth.tobytes() == result.maps["depth"].tobytes()
        state = pickle.loads(pickle.dumps(result.state.with_depth(result.state.depth)))
    whole = ll.flood.run({**RIVER, "duration_s": 240})
    assert_same_results(result, whole)
    assert whole.state is None and not result.members and not [*scene.folder.iterdir()]


def test_an_ensemble_continues_from_its_own_state_or_from_its_members():
    members = [{"name": "smooth", "manning": 0.02}, {"name": "rough", "manning": 0.08}]
    first = kept(60, member=members)
    each = [{**member, "continue_from": first.members[member["name"]].state} for member in members]
    whole = kept(120, member=members)
    assert_same_results(kept(120, member=members, continue_from=first.state), whole)
    assert_same_results(kept(120, member=each), whole)
    with pytest.raises(ValueError, match="one member's"):
        first.state.with_depth(0 * ROW)


def test_changed_depths_flow_on_in_any_blocks_and_the_ledger_still_adds_up():
    first = kept(60)
    # A tower of water far from the river, where all blocks sleep. A part of the river is dried, and the rest is left.
    is_tower, is_dried = (abs(ROW - 30) < 4) & (abs(COLUMN - 170) < 4), (ROW > 30) & (COLUMN < 20)
    state = first.state.with_depth(np.where(is_tower, 8, np.where(is_dried, 0, np.nan)))
    added_m3 = 4 * np.nansum(state.depth.astype(float) - first.state.depth)
    assert added_m3 == pytest.approx(4 * (49 * 8 - np.nansum(first.state.depth[is_dried]))) and added_m3 < 1568

    result = kept(120, continue_from=state)
    assert result.volume["initial_m3"] == pytest.approx(added_m3)
    assert result.volume["stored_m3"] == pytest.approx(added_m3 + 240, rel=1e-6)
    assert 4 * np.nansum(result.maps["depth"], dtype=float) == pytest.approx(added_m3 + 240, rel=1e-5)
    assert (result.maps["max_depth"][is_tower] >= 8).all() and result.maps["depth"][is_tower].max() < 2
    assert (result.maps["arrival_s"][is_tower] == 60).all() and result.maps["duration_s"][30, 170] == 60
    assert np.nanmin(result.maps["duration_s"]) >= 0 and np.nanmax(result.maps["duration_s"]) <= 120
    assert ["changed at 60 s" in note for note in result.notes].count(True) == 1

    # The tower falls as one that stands there from the start does.
    fresh = {**RIVER, "inflow": None, "duration_s": 60, "initial_depth": 8.0 * is_tower}
    assert result.maps["depth"][:, 120:] == pytest.approx(ll.flood.run(fresh).maps["depth"][:, 120:], abs=0.02)
    assert_same_results(kept(120, continue_from=state, solver={"block": 80}), result)
    assert_same_results(kept(120, continue_from=kept(90, continue_from=state).state), result)


def test_depths_that_make_no_sense_are_refused():
    state = kept(10).state
    with pytest.raises(ValueError, match=r"row 7, column 0 is -1\.0"):
        state.with_depth(-1.0 * (ROW == 7))
    with pytest.raises(ValueError, match=r"shape \(200, 60\)"):
        state.with_depth(ROW.T)
    with pytest.raises(ValueError, match="changed to 20000 m"):
        kept(20, continue_from=state.with_depth(20_000 * (ROW == 7)))
    with pytest.raises(ValueError, match=r"scenario\['continue_from'\].*that run ended at 10 s"):
        kept(10, continue_from=state)
