"""What a C program may count on, alone and on nodes alike."""

import json
import subprocess
from pathlib import Path

import pytest
from conftest import COMMAND, ROOT, compile_with

HEAD = r"""
#include <ledgerline.h>
#include <fenv.h>
#include <stdlib.h>
#include <threads.h>
#include <unistd.h>
#pragma GCC diagnostic ignored "-Wunused-parameter"
"""


def program(built, text):
    Path("program.c").write_text(HEAD + text)
    return compile_with(built, Path("program.c"))


TIDIES_UP = r"""
static int table[1] = {3};

static int add(const ll_view *views, size_t count, const void *arg) {
    thrd_sleep(&(struct timespec){.tv_nsec = 2000000}, NULL);
    *(int *)views[0].data += table[0];
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_declare_pure(flow, add);
    for (int group = 0; group < 2; group++) {
        ll_tile sum = ll_declare(flow, group ? "b" : "a", sizeof(int), group, NULL, NULL, 0);
        for (int step = 0; step < 50; step++) ll_task(flow, "add", add, &(ll_access){sum, LL_UPDATE}, 1, NULL, 0);
        ll_export(flow, sum, "sums.bin", sizeof(int) * group);
    }
    int code = ll_close(flow);
    table[0] = 0;
    return code;
}
"""


def test_no_kernel_runs_after_the_flow_is_closed(scene, built):
    folder = scene.run("--nodes", 2, program(built, TIDIES_UP)).folder
    assert memoryview((folder / "sums.bin").read_bytes()).cast("i").tolist() == [150, 150]


ENDS = r"""
#include <sys/wait.h>

static int add(const ll_view *views, size_t count, const void *arg) {
    volatile char work[BYTES];
    for (long at = BYTES - 1; at >= 0; at -= 2048) work[at] = 1;
    *(int *)views[0].data += work[BYTES - 1];
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_declare_pure(flow, add);
    ll_tile sum = ll_declare(flow, "sum", sizeof(int), 0, NULL, NULL, 0);
    for (int step = 0; step < 3; step++) ll_task(flow, "add", add, &(ll_access){sum, LL_UPDATE}, 1, NULL, 0);
    ll_export(flow, sum, "sum.bin", 0);
    if (ll_close(flow)) return 1;
    THEN;
}
"""
ways = pytest.mark.parametrize("way", ["--sequential", "--nodes 2"])


@ways
def test_a_program_that_fails_after_its_flow_fails_the_run(scene, built, way):
    error = scene.fail(*way.split(), program(built, f"#define BYTES 1\n#define THEN return 5\n{ENDS}"))
    assert "5 after its flow had ended" in error and not Path("out/sum.bin").exists()


@ways
def test_a_program_that_fails_after_its_flow_leaves_the_earlier_results(scene, built, way):
    run = ["run", *way.split(), "--out", "out"]
    source = f"#define BYTES 1\n#define THEN return 0\n{ENDS}"
    for _ in range(2):
        scene.command(*run, program(built, source))
    assert not Path("out/ledgerline-previous").exists()
    scene.command(*run, program(built, source.replace("THEN return 0", "THEN return 5").replace("< 3", "< 9")), code=1)
    assert Path("out/ledgerline-previous/sum.bin").read_bytes() == (3).to_bytes(4, "little")
    assert not Path("out/sum.bin").exists()


def test_a_sequential_program_that_is_stopped_after_its_flow_is_not_complete(scene, built):
    stops = f'#define BYTES 1\n#define THEN system("kill $(cat launcher)"); pause()\n{ENDS}'
    line = f"echo $$ >launcher; exec '{COMMAND}' run --sequential --out out '{program(built, stops)}'"
    assert subprocess.run(line, shell=True).returncode == 1
    assert json.loads(Path("out/report.json").read_text())["error"] == "stopped by SIGTERM"
    assert not Path("out/tiles.jsonl").exists()


@ways
def test_a_program_that_fails_after_its_flow_leaves_the_users_file_in_place(scene, built, way):
    Path("out").mkdir()
    Path("out/sum.bin").write_text("mine")
    scene.fail(*way.split(), program(built, f"#define BYTES 1\n#define THEN return 5\n{ENDS}"))
    assert Path("out/sum.bin").read_text() == "mine"


DIES_AS_IT_PUBLISHES = r"""
#include <signal.h>
#include <string.h>

int renameat(int, const char *, int, const char *);

int rename(const char *from, const char *to) {
    int result = renameat(-100, from, -100, to);
    if (strstr(to, "out/tiles.jsonl")) raise(SIGKILL);
    return result;
}
"""
CANT_MAKE_ITS_MARK = r"""
#include <stdio.h>

int symlink(const char *, const char *);

__attribute__((constructor)) static void block(void) {
    char mark[4096];
    snprintf(mark, sizeof mark, "%s.unfinished", getenv("LEDGERLINE_START"));
    if (symlink("no/such/file", mark)) abort();
}
"""


@pytest.mark.parametrize("fault", [DIES_AS_IT_PUBLISHES, CANT_MAKE_ITS_MARK], ids=["killed", "no mark"])
def test_a_sequential_program_that_fails_is_never_complete(scene, built, fault):
    run = ["run", "--sequential", "--out", "out"]
    scene.command(*run, program(built, f"#define BYTES 1\n#define THEN return 0\n{ENDS}"))
    failing = f"#define BYTES 1\n#define THEN return 5\n{fault}{ENDS.replace('< 3', '< 9')}"
    scene.command(*run, program(built, failing), code=1)
    assert Path("out/ledgerline-previous/sum.bin").read_bytes() == (3).to_bytes(4, "little")
    assert not Path("out/tiles.jsonl").exists()


UNLOADS = r"""
#include <dlfcn.h>

#define CALL(name) ((__typeof__(name) *)dlsym(library, #name))

static int set(const ll_view *views, size_t count, const void *arg) {
    *(int *)views[0].data = 7;
    return 0;
}

static int model(void *library) {
    ll_flow *flow = CALL(ll_open)();
    ll_tile tile = CALL(ll_declare)(flow, "tile", sizeof(int), 0, NULL, NULL, 0);
    CALL(ll_task)(flow, "set", set, &(ll_access){tile, LL_UPDATE}, 1, NULL, 0);
    CALL(ll_export)(flow, tile, "tile.bin", 0);
    return CALL(ll_close)(flow);
}

int main(int count, char **words) {
    void *library = dlopen(words[1], RTLD_NOW);
    thrd_t thread;
    int code = 1;
    thrd_create(&thread, model, library);
    thrd_join(thread, &code);
    dlclose(library);
    return code;
}
"""


@ways
def test_a_program_may_unload_the_library_after_its_flow(scene, built, way):
    Path("host.c").write_text(HEAD + UNLOADS)
    subprocess.run(["cc", f"-I{ROOT / 'include'}", "host.c", "-o", "host"], check=True)
    scene.run(*way.split(), "./host", built / "libledgerline_c.so")
    assert Path("out/tile.bin").read_bytes() == (7).to_bytes(4, "little")


@ways
def test_its_child_may_fail(scene, built, way):
    scene.run(*way.split(), program(built, f"#define BYTES 1\n#define THEN if (fork()) wait(0); else exit(5)\n{ENDS}"))
    assert Path("out/sum.bin").read_bytes() == (3).to_bytes(4, "little")


def test_a_pure_kernel_has_as_much_stack_as_the_limit_gives(built):
    made = program(built, f"#define BYTES 100000000\n#define THEN\n{ENDS}")
    subprocess.run(f"ulimit -s 200000 && '{COMMAND}' run --nodes 2 --out out '{made}'", shell=True, check=True)
    assert Path("out/sum.bin").read_bytes() == (3).to_bytes(4, "little")


ARRAY_FROM_ITS_ARGUMENT = r"""
static int fill(void *data, const ll_block *block, const void *arg) {
    *(int *)data = block->row ? *(const int *)arg : 0;
    return 0;
}

int main(int argc, char **argv) {
    ll_flow *flow = ll_open();
    ll_array x = {.item_bytes = sizeof(int), .rows = 4, .tile_rows = 1};
    ll_declare_array(flow, "x", &x, NULL, fill, &(int){argc > 1 ? getpid() : 7}, sizeof(int));
    ll_export_npy(flow, &x, "i4", "x.npy");
    return ll_close(flow);
}
"""


def test_nodes_compare_the_argument_of_an_arrays_recipe(scene, built):
    model = program(built, ARRAY_FROM_ITS_ARGUMENT)
    assert scene.run("--nodes", 2, model)["x"].tolist() == [0, 7, 7, 7]
    assert "different lists" in scene.fail("--nodes", 2, model, "by-process")


BESIDE_AN_ARRAY = r"""
static int copy(const ll_view *views, size_t count, const void *arg) {
    *(int *)views[1].data = *(int *)views[0].data;
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_array x = {.item_bytes = sizeof(int), .rows = 16, .tile_rows = 1}, y = x;
    ll_declare_array(flow, "x", &x, NULL, NULL, NULL, 0);
    uint64_t groups[16];
    for (int i = 0; i < 16; i++) groups[i] = ll_group(flow, ll_at(&x, i, 0));
    ll_declare_array(flow, "y", &y, &(ll_placement){.kind = LL_BY_HAND, .groups = groups}, NULL, NULL, 0);
    for (int i = 0; i < 16; i++) {
        ll_tile beside[] = {ll_declare(flow, "beside", sizeof(int), groups[i], NULL, NULL, 0), ll_at(&y, i, 0)};
        for (int j = 0; j < 2; j++)
            ll_task(flow, "copy", copy, (ll_access[]){{ll_at(&x, i, 0), LL_READ}, {beside[j], LL_FILL}}, 2, NULL, 0);
    }
    return ll_close(flow);
}
"""


def test_a_tile_in_the_group_of_an_arrays_tile_shares_its_home(scene, built):
    folder = scene.run("--nodes", 4, program(built, BESIDE_AN_ARRAY)).folder
    assert json.loads((folder / "report.json").read_text())["transfers"] == 0


WARNS_ON_ONE_NODE = r"""
static int overtopped;

static int rise(const ll_view *views, size_t count, const void *arg) {
    overtopped = 1;
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_task(flow, "rise", rise, &(ll_access){ll_declare(flow, "level", 8, 1, NULL, NULL, 0), LL_UPDATE}, 1, NULL, 0);
    if (overtopped) ll_report(flow, "overtopped", 1);
    return ll_close(flow);
}
"""


def test_a_report_field_that_only_one_node_gives_fails_the_run_by_name(scene, built):
    error = scene.fail("--nodes", 2, program(built, WARNS_ON_ONE_NODE))
    assert "node 1 gives the report's field `overtopped`, and node 0 does not" in error


OVERFLOWS = r"""
static int solve(const ll_view *views, size_t count, const void *arg) {
    volatile char work[1 << 30];
    for (long at = sizeof work - 1; at >= 0; at--) work[at] = 1;
    return work[7];
}

int main(int argc, char **argv) {
    ll_flow *flow = ll_open();
    if (argc > 1) ll_declare_pure(flow, solve);
    ll_task(flow, "solve", solve, &(ll_access){ll_declare(flow, "x", 8, 0, NULL, NULL, 0), LL_UPDATE}, 1, NULL, 0);
    return ll_close(flow);
}
"""


def test_a_kernel_that_overflows_its_stack_is_named(scene, built):
    model = ["prlimit", "--stack=8388608", program(built, OVERFLOWS)]
    assert "task 1 (solve)" in scene.fail("--nodes", 2, *model)
    assert "task 1 (solve)" in scene.fail("--nodes", 2, *model, "pure")
    assert "task 1 (solve) crashed" in scene.command("run", "--out", "out", "--sequential", *model, code=1)


TRAPS = r"""
int feenableexcept(int);

static int rise(const ll_view *views, size_t count, const void *arg) {
    *(int *)views[0].data += 1;
    return thrd_sleep(&(struct timespec){.tv_nsec = *(const int *)arg}, NULL) == -2;
}

int main(void) {
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
    ll_flow *flow = ll_open();
    ll_tile level = ll_declare(flow, "level", 4, 0, NULL, NULL, 0);
    ll_tile peak = ll_declare(flow, "peak", 4, 1, NULL, NULL, 0);
    for (int step = 0; step < 40; step++) {
        ll_task(flow, "rise", rise, &(ll_access){level, LL_UPDATE}, 1, &(int){50000000}, sizeof(int));
        ll_task(flow, "gauge", rise, (ll_access[]){{peak, LL_UPDATE}, {level, LL_READ}}, 2, &(int){0}, sizeof(int));
    }
    return ll_close(flow);
}
"""


def test_a_program_that_traps_floating_point_errors_meets_none_of_the_librarys(scene, built):
    report = scene.run("--nodes", 2, "--save-every", 0.02, program(built, TRAPS)).report
    assert report["saves"] > 0 and report["recoveries"] == 0


PRINTS = r"""
#include <signal.h>
#include <stdio.h>

/* Whether the status says that 200 tasks are saved. */
static int saved(void) {
    return system(LEDGERLINE " status --state out --json | grep -Eq '\"tasks_saved\": ?200'") == 0;
}

static int add(const ll_view *views, size_t count, const void *arg) {
    int step = *(const int *)arg;
    *(int *)views[0].data += 1;
    if (step == 350 && access(".killed", F_OK) && !fclose(fopen(".killed", "w"))) raise(SIGKILL);
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_tile sum = ll_declare(flow, "sum", sizeof(int), 0, NULL, NULL, 0);
    for (int step = 0; step < 400; step++) {
        /* No save is under way when the equal lines come. */
        while (step == 200 && access(".killed", F_OK) && !saved()) sleep(1);
        ll_task(flow, "add", add, &(ll_access){sum, LL_UPDATE}, 1, &step, sizeof step);
        printf("step %d\n----------\n%s", step, step > 340 ? "it overflows\n" : "");
    }
    return ll_close(flow);
}
"""


def test_each_line_is_shown_once_and_whole_although_node_0_is_killed(scene, built):
    made = program(built, f'#define LEDGERLINE "{COMMAND}"\n{PRINTS}')
    words = [COMMAND, "run", "--nodes", "2", "--save-every", "3", "--out", "out", made]
    lines = (f"step {step}\n----------\n" + "it overflows\n" * (step > 340) for step in range(400))
    assert subprocess.check_output(words, text=True) == "".join(lines)
    assert json.loads(Path("out/report.json").read_text())["recoveries"] == 1


DIES_IN_A_LINE = r"""
#include <signal.h>
#include <stdio.h>

static int die_once(const ll_view *views, size_t count, const void *arg) {
    if (access(".killed", F_OK) && !fclose(fopen(".killed", "w"))) raise(SIGKILL);
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_tile tile = ll_declare(flow, "tile", 4, 0, NULL, NULL, 0);
    printf("solving... ");
    fflush(stdout);
    ll_task(flow, "die_once", die_once, &(ll_access){tile, LL_UPDATE}, 1, NULL, 0);
    printf("done\nno newline");
    fflush(stdout);
    return ll_close(flow);
}
"""


def test_a_line_that_a_killed_node_left_unfinished_is_shown_once_and_whole(scene, built):
    words = [COMMAND, "run", "--nodes", "2", "--out", "out", program(built, DIES_IN_A_LINE)]
    assert subprocess.check_output(words, text=True) == "solving... done\nno newline"
    assert json.loads(Path("out/report.json").read_text())["recoveries"] == 1


ROUNDS_AND_TRAPS = r"""
#include <string.h>
int feenableexcept(int);

static int divide(const ll_view *views, size_t count, const void *arg) {
    volatile double by = *(const double *)arg, one = 1;
    volatile long double third = one / (long double)by;
    memcpy(views[0].data, (double[]){one / by, third - 0.3333333333333333, fegetround()}, 3 * sizeof(double));
    return 0;
}

int main(int count, char **words) {
    double by = atoi(words[1]), plain[3], got[3];
    fesetround(FE_UPWARD);
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
    ll_flow *flow = ll_open();
    ll_array depth = {8, 40, 10, 40, 10, 0};
    ll_declare_array(flow, "depth", &depth, &(ll_placement){0}, NULL, NULL, 0);
    feraiseexcept(FE_UNDERFLOW);
    ll_balance(flow, &depth, (double[16]){0});
    if (!fetestexcept(FE_UNDERFLOW)) ll_fail(flow, "a flag is lost");
    ll_balance(flow, &depth, (double[16]){1e308});
    ll_declare_pure(flow, divide);
    ll_tile tile = ll_declare(flow, "tile", sizeof got, 1, NULL, NULL, 0);
    ll_task(flow, "divide", divide, &(ll_access){tile, LL_FILL}, 1, &by, sizeof by);
    if (ll_read_value(flow, tile, got, sizeof got) == 0 && by) {
        divide(&(ll_view){plain, sizeof plain}, 1, &by);
        if (memcmp(got, plain, sizeof got)) ll_fail(flow, "the kernel rounds otherwise");
    }
    return ll_close(flow);
}
"""


@pytest.mark.parametrize("way", ["--sequential", "--nodes 3"])
def test_rounding_and_traps_hold_in_pure_kernels_and_not_in_the_library(scene, built, way):
    made = program(built, ROUNDS_AND_TRAPS)
    scene.run(*way.split(), made, 3)
    assert "divide" in scene.command("run", *way.split(), "--out", "trapped", made, 0, code=1)


@pytest.mark.parametrize(("value", "written"), [("NAN", "NaN"), ("-INFINITY", "-inf")])
def test_a_reported_number_that_json_cannot_hold_becomes_text(scene, built, value, written):
    text = 'int main(void) { ll_flow *flow = ll_open(); ll_report(flow, "peak", VALUE); return ll_close(flow); }'
    made = program(built, f"#include <math.h>\n{text.replace('VALUE', value)}")
    assert scene.run("--nodes", 2, made).report["peak"] == written
