"""A script's own child processes."""

import sys
from pathlib import Path

from conftest import compile_with


def is_alive(stat: str) -> bool:
    """Whether the process that once had this `stat` is. Another may have got its number, but not its time of start."""
    try:
        now = Path(f"/proc/{stat.split()[0]}/stat").read_text()
    except OSError:
        return False
    then, fields = (text.rpartition(") ")[2].split() for text in (stat, now))
    return fields[0] not in "ZX" and fields[19] == then[19]


def test_a_process_pool_neither_outlives_its_node_nor_blocks_the_next(scene) -> None:
    script = scene.script("""
        import os, time
        from concurrent.futures import ProcessPoolExecutor

        def leave_the_group():
            os.setsid()
            with open("workers", "a") as workers:
                workers.write(open("/proc/self/stat").read())

        @ll.kernel
        def step(x: ll.Update):
            time.sleep(0.005)
            x += 1

        if __name__ == "__main__":
            with ProcessPoolExecutor(1, initializer=leave_the_group) as pool:
                steps = pool.submit(int, "200").result()
                with ll.Flow() as flow:
                    x = flow.array("x", 3, tile=1)
                    for _ in range(steps):
                        step.map(x)
                    flow.export(x)
    """)
    assert scene.run_and_lose_a_node(script)["x"].tolist() == [200] * 3
    workers = Path("workers").read_text().splitlines()
    assert is_alive(Path("/proc/self/stat").read_text())
    assert len(workers) > 3 and not any(map(is_alive, workers))


# The system's own timer sends the node its signal, so that a busy machine can't widen the gap.
CUT_OFF = r"""
#define _POSIX_C_SOURCE 200809L
#include <ledgerline.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>

static int count(const ll_view *views, size_t length, const void *arg) {
    (void)length, (void)arg;
    int *lines = views[0].data, is_cut_off = *lines == 30 && !mkdir("once", 0700);
    timer_t timer;
    if (is_cut_off) {
        timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM}, &timer);
        timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_sec = GAP}, NULL);
    }
    FILE *child = popen(is_cut_off ? "seq 5; kill $$" : "seq 10", "r");
    for (int byte; (byte = fgetc(child)) != EOF;) *lines += byte == '\n';
    pclose(child);
    return 0;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_tile lines = ll_declare(flow, "lines", sizeof(int), 0, NULL, NULL, 0);
    for (int step = 0; step < 5; step++) ll_task(flow, "count", count, &(ll_access){lines, LL_UPDATE}, 1, NULL, 0);
    ll_export(flow, lines, "lines.bin", 0);
    return ll_close(flow);
}
"""


def lines_counted(scene, built, gap_s):
    Path("program.c").write_text(CUT_OFF.replace("GAP", str(gap_s)))
    results = scene.run("--nodes", 2, "--audit", 0, "--save-every", 0.02, compile_with(built, Path("program.c")))
    return int.from_bytes((results.folder / "lines.bin").read_bytes(), "little")


def test_nothing_is_kept_of_a_child_that_gets_sigterm_before_its_node(scene, built):
    assert lines_counted(scene, built, 2) == 50


def test_a_kernel_that_checks_its_childs_exit_code_keeps_nothing_however_late_its_own_signal_is(scene, built):
    checks = CUT_OFF.replace("pclose(child);\n    return 0;", "return pclose(child) != 0;")
    Path("program.c").write_text(checks.replace("GAP", "10000"))
    assert "(count) failed" in scene.fail("--nodes", 2, "--audit", 0, compile_with(built, Path("program.c")))


def test_a_script_that_fails_before_its_flow_fails_its_wrappers_run_even_behind_a_pipe(scene):
    scene.script("import sys\nsteps = int(sys.argv[1])\nwith ll.Flow() as flow:\n    flow.report('steps', steps)")
    load = f"{sys.executable} -c 'import ledgerline; ledgerline.load()'"
    Path("job").write_text(f"for steps; do {sys.executable} model.py $steps | cat; done; {load}")
    assert scene.run("--sequential", "sh", "job", 3, 100).report["steps"] == 100
    assert "before it had opened its flow" in scene.fail("--sequential", "sh", "job", 3, "many")


def test_a_last_step_may_end_without_its_exit_handlers_but_a_driver_may_not_fail(scene):
    scene.script("with ll.Flow():\n    pass")
    Path("job").write_text(f"{sys.executable} driver | cat")
    driver = "import ledgerline, os, subprocess, sys\nsubprocess.run([sys.executable, 'model.py'])\n"
    Path("driver").write_text(driver + "subprocess.run([sys.executable, '-c', 'import ledgerline, os; os._exit(0)'])")
    scene.run("--sequential", "sh", "job")
    Path("driver").write_text(driver + "sys.exit(1)")
    assert "before it had opened its flow" in scene.fail("--sequential", "sh", "job")


def test_a_childs_end_interrupts_no_call_of_a_kernel(scene, built):
    waits = CUT_OFF.replace('"r");', '"r");\n    if (nanosleep(&(struct timespec){0, 2e8}, NULL)) return 1;')
    Path("program.c").write_text(waits.replace("GAP", "0").replace("== 30", "< 0"))
    scene.run("--nodes", 2, compile_with(built, Path("program.c")))
