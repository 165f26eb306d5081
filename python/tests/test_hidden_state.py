"""State that kernels don't declare, and that differs between nodes. Such a run should fail, or be right."""

from pathlib import Path

import ledgerline as ll
import test_c_on_nodes
from conftest import open_bug
from test_program_order import kernel, program


@open_bug
def test_known_issue_data_that_differs_behind_a_c_librarys_handle(scene):
    before = "import ctypes\nlibc = ctypes.CDLL(None)\nlibc.strdup.restype = ctypes.c_void_p\n"
    before += "handle = libc.strdup(b'%d' % os.getpid())" + kernel("h += libc.atoi(ctypes.c_void_p(handle))")
    if scene.completes("--nodes", 2, program(scene, before, "step.map(y)")):
        assert len(set(ll.load("out")["y"])) == 1, "known issue"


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


@open_bug
def test_known_issue_numpys_error_handling_that_one_kernel_sets_for_another(scene):
    script = scene.script(SETS_NUMPYS_ERRORS)
    if scene.completes("--nodes", 2, "--workers", 1, "--audit", 0, script):
        on_one = scene.run("--sequential", "--audit", 0, script, out="one")
        assert ll.load("out")["b"] == on_one["b"], "known issue"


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


@open_bug
def test_known_issue_a_global_that_one_c_kernel_leaves_for_another(scene, built):
    if scene.completes("--nodes", 2, test_c_on_nodes.program(built, COUNTS_IN_A_GLOBAL)):
        assert Path("out/b.bin").read_bytes() == (1).to_bytes(4, "little"), "known issue"
