"""State that kernels don't declare, and that differs between nodes. The run or `verify --recompute` finds it."""

import numpy as np
import pytest
import test_c_on_nodes
from test_program_order import both_ways, kernel, program


def test_a_full_check_finds_data_that_differs_behind_a_c_librarys_handle(scene):
    before = "import ctypes\nlibc = ctypes.CDLL(None)\nlibc.strdup.restype = ctypes.c_void_p\n"
    before += "handle = libc.strdup(b'%d' % os.getpid())" + kernel("h += libc.atoi(ctypes.c_void_p(handle))")
    assert_found_by_a_full_check(scene, program(scene, before, "step.map(y)"))


def assert_found_by_a_full_check(scene, program):
    scene.run("--nodes", 2, program)
    assert "is not this program's result" in scene.command("verify", "--recompute", "out", program, code=1)


DRAWS = "import pandas\nnp.random.seed(1)\ndef draw(**seed): return pandas.Series(range(1000)).sample(**seed).item()"


@both_ways
@pytest.mark.parametrize("body", ["h += draw()", "h += 1 if h[0] < 20 else draw()"])
def test_a_librarys_draw_from_numpys_own_generator_is_refused(scene, way, body):
    script = program(scene, DRAWS + kernel(body), "for _ in range(21):\n    step.map(y)")
    assert "step depends on NumPy's global generator" in scene.fail(*way.split(), "--audit", 0, script)


@pytest.mark.parametrize(
    "body", ["h += draw() >= 0", "h += draw(random_state=1) >= 0", "reset()\nh += draw() == first"]
)
def test_a_draw_that_is_seeded_or_reaches_no_tile_is_not(scene, body):
    before = f"{DRAWS}\ndef reset(): np.random.seed(1)\nfirst = draw()"
    assert (scene.run("--nodes", 2, program(scene, before + kernel(body), "step.map(y)"))["y"] == 1).all()


SETS_NUMPYS_ERRORS = """
    @ll.kernel
    def be_strict(a: ll.Update):
        np.seterr(divide="raise")

    @ll.kernel
    def invert(b: ll.Update):
        try:
            b[:] = 1 / b
        except FloatingPointError:
            b[:] = -1

    with ll.Flow() as flow:
        a, b = flow.tile("a", 1, group=0), flow.tile("b", 1, group=1)
        be_strict(a)
        invert(b)
        flow.export(b)
"""


@both_ways
def test_numpys_error_handling_ends_with_the_task_that_sets_it(scene, way):
    assert scene.run(*way.split(), "--audit", 0, scene.script(SETS_NUMPYS_ERRORS))["b"] == np.inf


COUNTS_IN_A_GLOBAL = r"""
static int calls;

static int count_call(const ll_view *views, size_t count, const void *arg) {
    calls++;
    return 0;
}

static int report(const ll_view *views, size_t count, const void *arg) {
    *(int *)views[0].data = calls > 0;
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_tile a = ll_declare(flow, "a", 4, 0, NULL, NULL, 0), b = ll_declare(flow, "b", 4, 1, NULL, NULL, 0);
    ll_task(flow, "count", count_call, &(ll_access){a, LL_UPDATE}, 1, NULL, 0);
    ll_task(flow, "report", report, &(ll_access){b, LL_UPDATE}, 1, NULL, 0);
    ll_export(flow, b, "b.bin", 0);
    return ll_close(flow);
}
"""


def test_a_full_check_finds_a_global_that_one_c_kernel_leaves_for_another(scene, built):
    assert_found_by_a_full_check(scene, test_c_on_nodes.program(built, COUNTS_IN_A_GLOBAL))
