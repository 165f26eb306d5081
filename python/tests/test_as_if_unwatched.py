"""Programs with signals, children and threads do under the watch just what they do without it."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import COMMAND, PATIENCE, open_bug
from test_controls import needs_root
from test_no_trace import needs_namespaces

HELPERS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
static int ends[2], noted[2];
static volatile sig_atomic_t signals;
static char byte;
static void note(int _) { signals++; if (noted[1]) (void)!write(noted[1], "", 1); }
static void handle(int signal, int flags) {
    sigaction(signal, &(struct sigaction){.sa_handler = note, .sa_flags = flags}, 0);
}
static void await_call(int process, int number) {
    char path[99], text[999] = "";
    sprintf(path, "/proc/%d/syscall", process);
    for (int now = -1; now != number; usleep(1000)) {
        FILE *file = fopen(path, "r");
        if (!fgets(text, sizeof text, file) || sscanf(text, "%d", &now) != 1) now = -1;
        fclose(file);
    }
}
/* A child sends the signal once this process waits in the call, and feeds the pipe once the handler has run. */
static int interrupter(int signal, int call) {
    int parent = getpid(), child;
    if (pipe(ends) || pipe(noted) || (child = fork()) < 0) exit(1);
    if (child) return child;
    await_call(parent, call), kill(parent, signal);
    _exit(read(noted[0], &byte, 1) + write(ends[1], "x", 1));
}
static void show(const char *what, long result) {
    printf("%s: %s\n", what, result < 0 ? strerror(errno) : "done"), fflush(stdout);
}
static void show_read(const char *what, int signal) { interrupter(signal, 0), show(what, read(ends[0], &byte, 1)); }
"""

PROGRAMS = {
    "every signal breaks off a read, unless its handler asks for a restart": r"""
        int all[] = {SIGALRM, SIGTERM, SIGWINCH, SIGURG, SIGPROF, SIGRTMIN, SIGRTMAX};
        for (int at = 0; at < 14; at++) handle(all[at / 2], at % 2 * SA_RESTART), show_read("read", all[at / 2]);
    """,
    "so does a child's end": r"""
        handle(SIGCHLD, 0), show_read("read", SIGCHLD);
    """,
    "a handler is saved and set again, edited, and inherited": r"""
        struct sigaction old;
        handle(SIGALRM, 0), sigaction(SIGALRM, &(struct sigaction){.sa_handler = SIG_IGN}, &old);
        sigaction(SIGALRM, &old, 0);
        show_read("set again", SIGALRM);
        if (!fork()) return show_read("inherited", SIGALRM), 0;
        while (wait(0) > 0);
        siginterrupt(SIGALRM, 0), show_read("edited", SIGALRM);
        siginterrupt(SIGALRM, 1), show_read("edited back", SIGALRM);
    """,
    "a read is broken off even if the handler closes its pipe": r"""
        void shut(int signal) { close(ends[0]), note(signal); }
        sigaction(SIGTERM, &(struct sigaction){.sa_handler = shut}, 0), show_read("read", SIGTERM);
    """,
    "a wait for a child is broken off": r"""
        handle(SIGUSR1, 0), show("wait", waitpid(interrupter(SIGUSR1, 61), 0, 0));
    """,
    "an ignored signal cuts no write short": r"""
        static char much[1 << 20];
        int parent = getpid();
        handle(SIGALRM, 0), (void)!pipe(ends);
        if (!fork()) {
            await_call(parent, 1), kill(parent, SIGCHLD), usleep(50000), close(ends[1]);
            while (read(ends[0], much, sizeof much) > 0);
            return 0;
        }
        printf("%zd\n", write(ends[1], much, sizeof much));
    """,
    "no signal fails a call that doesn't wait": r"""
        int parent = getpid(), failures = 0, file = open("/etc/passwd", O_RDONLY), child;
        struct stat found;
        handle(SIGTERM, 0), handle(SIGINT, 0);
        if (!(child = fork())) for (;; usleep(200)) kill(parent, SIGTERM), kill(parent, SIGINT);
        while (signals < 2000)
            failures += stat("helper.c", &found) + access("helper.c", R_OK) + (read(file, &byte, 1) < 0);
        kill(child, SIGKILL), printf("%d\n", failures);
    """,
    "no signal fails the open of a named pipe that doesn't wait": r"""
        int parent = getpid(), failures = 0, child;
        mkfifo("pipe", 0600), handle(SIGTERM, 0);
        if (!(child = fork())) for (;; usleep(200)) kill(parent, SIGTERM);
        while (signals < 2000) failures += close(open("pipe", O_RDONLY | O_NONBLOCK)) + close(open("pipe", O_RDWR));
        kill(child, SIGKILL), printf("%d\n", failures);
    """,
    "a process with an alarm may be traced": r"""
        int status;
        handle(SIGALRM, 0);
        if (!fork()) return handle(SIGALRM, 0), show("trace", ptrace(PTRACE_TRACEME, 0, 0, 0)), 0;
        wait(&status);
    """,
    "a traced process's alarm breaks off a read": r"""
        int status, child = fork();
        if (!child) return ptrace(PTRACE_TRACEME, 0, 0, 0), handle(SIGALRM, 0), show_read("read", SIGALRM), 0;
        while (waitpid(child, &status, 0) > 0 && WIFSTOPPED(status)) ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status));
    """,
}
CALLS_IT = """
import subprocess
printed = subprocess.check_output("./helper", text=True)
with ll.Flow() as flow:
    flow.report("printed", printed)
"""


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_helper_prints_the_same_watched_and_unwatched(scene, name):
    Path("helper.c").write_text(f"{HELPERS}int main(void) {{{PROGRAMS[name]}}}")
    subprocess.run(["cc", "-w", "-O1", "helper.c", "-o", "helper"], check=True)
    right = scene.run("--nodes", 1, "--unwatched", scene.script(CALLS_IT), out="free").report["printed"]
    assert right and scene.run("--nodes", 1, "model.py").report["printed"] == right


def test_a_filter_gets_all_that_a_wrapper_with_a_trap_has_printed(scene):
    scene.script("with ll.Flow() as flow:\n    print('the answer')")
    Path("job").write_text(f"#!/bin/bash\ntrap 'rm -f scratch' EXIT\n{sys.executable} model.py\ntrue")
    Path("job").chmod(0o755)
    assert "the answer" in scene.command("run", "--nodes", 1, "--out", "out", "sh", "-c", "./job | sort")


# The server is the program's own child, so it is watched too.
MOUNTS = f"""
import os, signal, subprocess, sys, threading
from pathlib import Path
def mount(point, seconds):
    os.mkdir(point)
    words = [sys.executable, {str(Path(__file__).with_name("slow_folder.py"))!r}, "archive", point, str(seconds)]
    subprocess.Popen(words, stdout=-1).stdout.readline()
def late(*_):
    raise TimeoutError
"""
READS = {
    "its own mount": "mount('near', 0)\nrain = Path('near/rain').read_text()",
    "beside a thread that waits": """
mount("silent", 3600)
stuck = threading.Thread(target=os.path.exists, args=["silent/rain"], daemon=True)
stuck.start()
while Path(f"/proc/self/task/{stuck.native_id}/syscall").read_text().split()[0] not in ("4", "262", "332"): pass
rain = Path("archive/rain").read_text()
""",
    "after a time limit": """
mount("silent", 3600)
signal.signal(signal.SIGALRM, late), signal.alarm(1)
try: rain = Path("silent/rain").read_text()
except TimeoutError: rain = Path("archive/rain").read_text()
""",
}


@needs_root
@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="it needs FUSE")
@pytest.mark.parametrize("case", READS)
def test_a_file_system_that_waits_holds_up_only_the_call_that_needs_it(scene, case):
    Path("archive").mkdir()
    Path("archive/rain").write_text("7")
    script = scene.script(f"{MOUNTS}{READS[case]}\nwith ll.Flow() as flow:\n    print('rain', rain)")
    words = "unshare", "-m", COMMAND, "run", "--nodes", "1", "--silence", str(PATIENCE), "--out", "out", script
    assert "rain 7" in subprocess.check_output(words, text=True, timeout=PATIENCE)


UNLIKE = {
    "not dumpable, with two signals": r"""
        int parent = getpid(), child;
        prctl(PR_SET_DUMPABLE, 0), handle(SIGTERM, 0), handle(SIGINT, 0);
        if (!(child = fork())) for (close(1); !kill(parent, SIGTERM) && !kill(parent, SIGINT); usleep(20));
        else { while (signals < 20000); kill(child, SIGKILL), puts("done"); }
    """,
    "a new handler with the old flags": r"""
        struct sigaction old;
        handle(SIGALRM, 0), sigaction(SIGALRM, 0, &old), old.sa_handler = note, sigaction(SIGALRM, &old, 0);
        show_read("read", SIGALRM);
    """,
}


# The crash takes two signals within microseconds, which a busy machine may not bring about.
@open_bug(strict=False)
@needs_namespaces
@pytest.mark.parametrize("name", UNLIKE)
def test_known_issue_the_watch_changes_what_signals_do_to_some_helpers(scene, name):
    Path("helper.c").write_text(f"{HELPERS}int main(void) {{{UNLIKE[name]}}}")
    subprocess.run(["cc", "-w", "-O1", "helper.c", "-o", "helper"], check=True)
    script = scene.script("import os\nos.system('./helper > printed')\nwith ll.Flow(): pass")

    def printed(*options):
        words = (
            "unshare",
            "--map-user=1000",
            "--map-group=1000",
            COMMAND,
            "run",
            "--nodes",
            "1",
            "--silence",
            str(PATIENCE),
            *options,
        )
        subprocess.run([*words, "--out", "out", script], check=True, timeout=PATIENCE)
        return Path("printed").read_text()

    assert (right := printed("--unwatched"))
    assert printed() == right, "known issue"
