"""Each example gives the right answer, and the same bits on a cluster that loses a node."""

import numpy as np
import pytest
from conftest import ROOT, assert_same_bits, compile_with

both_languages = pytest.mark.parametrize("language", ["rust", "python"])


@pytest.fixture
def run_both_ways(scene):
    def run(*words):
        reference = scene.run("--sequential", *words)
        survivor = scene.run_and_lose_a_node(*words)
        assert survivor.report["recoveries"] >= 1
        assert_same_bits(reference, survivor)
        scene.command("verify", survivor.folder, *words)
        return survivor

    return run


@pytest.fixture
def example(language, built):
    return lambda name: built / name if language == "rust" else ROOT / f"examples/python/{name}.py"


def decaying(size):
    return 1 / (1 + abs(np.subtract.outer(np.arange(size), np.arange(size))))


@both_languages
def test_heat(run_both_ways, example):
    size, steps = 100, 6000
    u = np.zeros((size + 2, size + 2))
    u[0] = 100
    for _ in range(steps):
        u[1:-1, 1:-1] += 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * u[1:-1, 1:-1])
    results = run_both_ways(example("heat"), "--size", size, "--block", 40, "--steps", steps)
    np.testing.assert_array_equal(results["heat"], u[1:-1, 1:-1])


@both_languages
def test_ensemble(run_both_ways, example, language):
    results = run_both_ways(example("ensemble"), "--years", 500 if language == "rust" else 80)
    peaks = results["peak"]
    # Rain with a mean of 0.5 and a release of 5% hold the storage at 10, with a standard deviation of 0.92.
    assert peaks.min() > 12 and peaks.max() < 16 and len(set(peaks)) == len(peaks)
    assert results.report["mean_peak"] == pytest.approx(peaks.mean(), rel=1e-12)


@both_languages
def test_conjugate_gradients(run_both_ways, example):
    shift = 1e-4
    x = run_both_ways(example("cg"), "--size", 9000, "--tile", 2000, "--shift", shift)["x"]
    np.testing.assert_allclose(np.convolve(x, [-1, 2 + shift, -1], "same"), 1, atol=1e-7)


@both_languages
def test_cholesky(run_both_ways, example, language):
    tiles, tile = (56, 32) if language == "rust" else (20, 32)
    results = run_both_ways(example("cholesky"), "--tiles", tiles, "--tile", tile)
    np.testing.assert_allclose(results["u"], np.linalg.cholesky(decaying(tiles * tile)).T, atol=1e-13)
    assert results.report["residual"] < 1e-14


def test_c(run_both_ways, built):
    results = run_both_ways(compile_with(built, ROOT / "examples/c/power.c"), 400, 800)
    values, vectors = np.linalg.eigh(decaying(400))
    assert results.report["eigenvalue"] == pytest.approx(values[-1], rel=1e-12)
    np.testing.assert_allclose(results["x"], abs(vectors[:, -1]), atol=1e-10)


def test_fortran(run_both_ways, built):
    results = run_both_ways(compile_with(built, ROOT / "examples/fortran/river.f90"), 50_000)
    # The wave has long passed, and each reservoir holds the 2 that releases the inflow of 1.
    np.testing.assert_allclose(results["storage"], np.full(2000, 2.0))
    assert results.report["volume"] == pytest.approx(4000)
