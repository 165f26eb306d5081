"""The parts of the C interface that the examples don't reach."""

import subprocess
from pathlib import Path

import pytest
from conftest import compile_with

PROGRAM = r"""
#include <ledgerline.h>
#include <stdlib.h>

static int set(const ll_view *views, size_t count, const void *arg) {
    *(int *)views[count - 1].data = *(const int *)arg;
    return *(const int *)arg < 0 ? 9 : 0;
}

static int append(void *total, const void *next, size_t bytes) {
    *(int *)total = 10 * *(int *)total + *(const int *)next;
    return bytes != sizeof(int);
}

int main(int argc, char **argv) {
    ll_flow *flow = ll_open();
    ll_array x = {.item_bytes = sizeof(int), .rows = 3, .tile_rows = 1};
    ll_placement placement = {.kind = LL_BY_HAND, .groups = (uint64_t[]){1, 1, 0}};
    ll_declare_array(flow, "x", &x, &placement, NULL, NULL, 0);
    ll_reduction digits = ll_declare_reduction(flow, "digits", sizeof(int), (ll_tile[]){0, 1, 2}, 3);
    for (int digit = 1; digit <= 3; digit++)
        ll_task(flow, "set", set, &(ll_access){digits.first + digit - 1, LL_FILL}, 1, &digit, sizeof digit);
    ll_export(flow, ll_combine(flow, &digits, "append", append), "digits.bin", 0);
    ll_export(flow, ll_declare(flow, "seven", sizeof(int), 1, set, &(int){7}, sizeof(int)), "digits.bin", 4);
    ll_write_file(flow, "note.txt", "dry", 3);
    double value;
    switch (argc > 1 ? atoi(argv[1]) : 0) {
    case 1: ll_task(flow, "set", set, &(ll_access){0, LL_FILL}, 1, &(int){-1}, sizeof(int)); break;
    case 2: ll_task(flow, "set", set, &(ll_access){ll_at(&x, 3, 0), LL_FILL}, 1, &argc, sizeof argc); break;
    case 3: ll_task(flow, "set", set, &(ll_access){0, 4}, 1, NULL, 0); break;
    case 4: ll_task(flow, "set", NULL, NULL, 0, NULL, 0); break;
    case 5: ll_read_value(flow, 0, &value, sizeof value); break;
    case 6: ll_export_npy(flow, &x, "f8", "x.npy"); break;
    case 7: ll_declare(flow, NULL, 8, 0, NULL, NULL, 0); break;
    }
    return ll_close(flow);
}
"""
ERRORS = ["task 5 (set) failed: it returned the status 9", "has not been declared", "unknown mode 4", "is null"]
ERRORS += ["tile 0 has 4 bytes", "not a code for numbers of 4 bytes", "null pointer"]


@pytest.fixture
def program(built):
    Path("program.c").write_text(PROGRAM)
    return compile_with(built, Path("program.c"))


def test_folds_recipes_and_files(scene, program):
    folder = scene.run("--nodes", 2, program).folder
    assert memoryview((folder / "digits.bin").read_bytes()).cast("i").tolist() == [123, 7]
    assert (folder / "note.txt").read_text() == "dry"


def test_misuse_fails_the_run_with_its_cause(program):
    for case, message in enumerate(ERRORS, 1):
        done = subprocess.run([program, str(case)], capture_output=True, text=True)
        assert done.returncode == 1 and message in done.stderr, done.stderr
