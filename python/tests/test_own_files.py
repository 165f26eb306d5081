"""A file that a program writes for itself is as whole on nodes as it is alone, or else the run fails."""

import gzip
import sqlite3
import subprocess
import sys
import textwrap
import zipfile
from pathlib import Path

import pytest
from conftest import COMMAND, PATIENCE, compile_with, open_bug
from test_c_on_nodes import program

ON_A_NODE = "--nodes", 1, "--output", "gauge"

FORTRAN = """
program gauge
  use ledgerline
  open (10, file='gauge')
  write (10, '(a)') 'whole'
  if (ll_close(ll_open()) /= 0) error stop
end program
"""


def test_a_fortran_unit_that_is_left_open(scene, built):
    Path("gauge.f90").write_text(FORTRAN)
    scene.run(*ON_A_NODE, compile_with(built, Path("gauge.f90")))
    assert Path("gauge").read_text() == "whole\n"


def test_a_fortran_program_may_be_linked_statically(scene, built):
    Path("gauge.f90").write_text(FORTRAN)
    scene.run(*ON_A_NODE, compile_with(built, Path("gauge.f90"), "-static"))
    assert Path("gauge").read_text() == "whole\n"


AT_EXIT = r"""
#include <stdio.h>
static void write_last(void) { fputs("whole\n", fopen(PATH, "w")); }
int main(void) {
    atexit(write_last);
    return ll_close(ll_open());
}
"""


def test_what_a_c_programs_exit_handler_writes(scene, built):
    scene.run(*ON_A_NODE, program(built, AT_EXIT.replace("PATH", '"gauge"')))
    assert Path("gauge").read_text() == "whole\n"
    assert "No space left" in scene.fail("--nodes", 1, program(built, AT_EXIT.replace("PATH", '"/dev/full"')))


FLOW = "with ll.Flow() as flow:"
SCRIPTS = {
    "left open": f"log = open('gauge', 'w')\n{FLOW} log.write('whole')",
    "in one block with the flow": "with open('gauge', 'w') as log, ll.Flow() as flow: log.write('whole')",
    "in a finally": f"try:\n    {FLOW} pass\nfinally: open('gauge', 'w').write('whole')",
    "beside a thread and a process that later lines stop": "import multiprocessing as m, threading as t\n"
    "m.set_start_method('fork')\n"
    "stop = m.Event()\nt.Thread(target=stop.wait).start()\nm.Process(target=stop.wait).start()\n"
    f"log = open('gauge', 'w')\n{FLOW} log.write('whole')\nstop.set()",
    "deleted after any failure": f"log = open('gauge', 'w')\ntry:\n    {FLOW} log.write('whole')\n"
    "except: __import__('os').remove('gauge'); raise",
    "committed on success": "import contextlib\n@contextlib.contextmanager\ndef kept():\n  yield\n"
    "  open('gauge', 'w').write('whole')\nwith kept(), ll.Flow(): pass\nopen('gauge', 'w')",
    "at exit": f"import atexit\natexit.register(lambda: open('gauge', 'w').write('whole'))\n{FLOW} pass",
    "a copy of what it prints": "import sys\nclass Tee:\n  log = open('gauge', 'w')\n"
    f"  write, flush = log.write, log.flush\nsys.stdout = Tee()\n{FLOW} print(end='whole')",
    "gzip": f"import gzip\nclass Logs: log = gzip.open('gauge', 'wt')\n{FLOW} Logs.log.write('whole')",
    "zip": "import zipfile\ndef main():\n  log = zipfile.ZipFile('gauge', 'w')\n"
    f"  {FLOW} log.writestr('a', 'whole')\nmain()",
    "by C": "import ctypes as c\nlib = c.CDLL(None)\nlib.fopen.restype = c.c_void_p\n"
    f"{FLOW} lib.fputs(b'whole', c.c_void_p(lib.fopen(b'gauge', b'w')))",
}


KERNEL = "@ll.kernel\ndef step(x: ll.Update): x += 1\n"


def test_a_kernel_keeps_no_file_open_under_plain_python(scene):
    script = scene.script(f"{KERNEL}log = open('gauge', 'w')\n{FLOW} step(flow.tile('x', 1)); log.write('whole')")
    subprocess.run([sys.executable, script], check=True, timeout=PATIENCE)
    assert Path("gauge").read_text() == "whole"


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
def test_an_exit_code_that_the_block_returns_counts(scene, way):
    script = scene.script(
        f"import sys\ndef main(n):\n  {FLOW}\n    if n > 1: return 7\n  ll.load()\nsys.exit(main(len(sys.argv)))"
    )
    scene.run(way, script)
    assert "7" in scene.fail(way, script, "fails")


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
@pytest.mark.parametrize("how", SCRIPTS)
def test_a_scripts_file(scene, how, way):
    scene.run(way, "--output", "gauge", scene.script(KERNEL + SCRIPTS[how]))
    opener = {"gzip": gzip.open, "zip": lambda path, _: zipfile.Path(path, "a").open("rb")}.get(how, open)
    with opener("gauge", "rb") as file:
        assert file.read() == b"whole"


def test_a_scripts_file_whose_end_does_not_fit_fails_the_run(scene):
    fills = "log.write('cut'); resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))"
    script = scene.script(f"import resource\nlog = open('gauge', 'w')\nlog.seek(1 << 30)\n{FLOW} {fills}")
    assert "can't write the end of a file" in scene.fail(*ON_A_NODE, script)


# A kernel's trial falsifies `os.getpid`, which may then be the other node's.
SERVES = """
    import os, time, weakref

    DEPTH = np.full(1, 3.0)

    @ll.kernel
    def add(total: ll.Update, one: ll.Read, other: ll.Read):
        total += one + other
        open("reader" + os.readlink("/proc/self"), "w").close()

    try:
        with ll.Flow() as flow:
            one, other = flow.tile("one", 1, init=2.0), flow.tile("other", 1, init=lambda it: it.fill(DEPTH[0]))
            add(total := flow.tile("total", 1, group=1), one, other)
            flow.export(total)
    finally:
        if not os.path.exists("reader" + os.readlink("/proc/self")):
            variable = np.zeros(1)
            os.watcher = weakref.ref(variable, lambda _: open("dropped", "w").close())
        elif not os.path.exists("killed"):
            while not os.path.exists("dropped"):
                time.sleep(0.02)
            open("killed", "w").close()
            os.kill(os.getpid(), 9)
"""


def test_a_node_whose_script_has_ended_still_gives_first_values_to_a_restarted_one(scene):
    results = scene.run("--nodes", 2, "--save-every", 600, scene.script(SERVES))
    assert results["total"] == 5 and results.report["recoveries"] == 1


AROUND = """
    import atexit, contextlib, multiprocessing, os, queue, sqlite3, sys, threading, time
    from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

    multiprocessing.set_start_method("fork")

    def note(word):
        with open("gauge", "a") as file:
            print(word, file=file)

    @contextlib.contextmanager
    def kept():
        try:
            yield
        except BaseException:
            note("undone")
            raise
        note("kept")

    class Kept(contextlib.AbstractContextManager):
        def __exit__(self, *failure):
            note("undone" if any(failure) else "kept")

    def write_all(words):
        for word in iter(words.get, None):
            note(word)

    def main():
        with ll.Flow() as flow:
            flow.export(flow.tile("y", 1))
        LATER
"""
# Each notes "kept" once.
ENDINGS = {
    "a finally beside a bare except": "try:\n  main()\nexcept:\n  note('undone')\n  raise\nfinally:\n  note('kept')",
    "a block in the caller": "with kept(): main()",
    "a block with later lines": "with Kept():\n  main()\n  try:\n    note('later')\n  finally:\n    note('later')",
    "a stack": "with contextlib.ExitStack() as stack:\n  stack.enter_context(kept())\n  main()",
    "a deaf block": "with kept():\n  with contextlib.suppress(BaseException):\n    main()\n  note('later')",
    "a monitor": "threading.Thread(target=(stop := threading.Event()).wait).start()\n"
    "try:\n  main()\n  note(os.path.join('later'))\nfinally:\n  stop.set()\n  note('kept')",
    "a transaction in no block": "base = sqlite3.connect(':memory:')\nbase.execute('begin')\nnote('kept')\nmain()\n"
    "with contextlib.nullcontext(): note('later')",
    "a use of the result": "with kept():\n  note(main() or 'later')",
    "a thread that outlasts it": "threading.Thread(target=lambda: (threading.main_thread().join(), note('kept')))"
    ".start()\nmain()",
    "a thread that a finally stops": "threading.Thread(target=write_all, args=[words := queue.Queue()]).start()\n"
    "try:\n  main()\nfinally:\n  words.put('kept')\n  words.put(None)",
    "executors": "ProcessPoolExecutor(1).submit(int).result()\nThreadPoolExecutor().submit(note, 'kept')\nmain()\n"
    "note('later')",
    "a process that outlasts the script": "words = multiprocessing.SimpleQueue()\n"
    "multiprocessing.Process(target=write_all, args=[words]).start()\n"
    "atexit.register(lambda: (words.put('kept'), words.put(None)))\nmain()",
    "a sudden exit at the end": "atexit.register(os._exit, 0)\natexit.register(note, 'kept')\nmain()",
}


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
@pytest.mark.parametrize("later", ["", "ll.load()"])
@pytest.mark.parametrize("how", ENDINGS)
def test_a_script_ends_as_if_its_functions_returned(scene, how, later, way):
    script = around(scene, later, ENDINGS[how])
    subprocess.run([sys.executable, script], check=True, timeout=PATIENCE)
    assert Path("gauge").read_text().replace("later", "").split() == ["kept"]
    Path("gauge").unlink()
    scene.run(way, "--output", "gauge", script)
    assert Path("gauge").read_text().split() == ["kept"]


def around(scene, later, rest):
    return scene.script(textwrap.dedent(AROUND).replace("LATER", later.replace("\n", "\n    ")) + rest)


WRITER = "(writer := threading.Thread(target=write_all, args=[words := queue.Queue()], name='writer')).start()\nmain()"


STOPS = [
    "print('{:.1f}'.format(time.time()))\nwords.put(None)\nwriter.join()",
    "for _ in range(2): words.put(None)\nfor it in [writer]: it.join()",
    "finish()",
    "try:\n  assert writer.is_alive()\n  sys.stderr.write('.')\nfinally:\n  words.put(None)\n  time.sleep(0)",
]


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
@pytest.mark.parametrize("stop", STOPS)
def test_a_script_goes_on_until_its_thread_has_ended(scene, stop, way):
    finish = "def finish():\n  words.put(None)\n  writer.join()\n"
    later = f"words.put('kept')\n{stop}\nnote('later'); words.put(None)"
    scene.run(way, "--output", "gauge", around(scene, later, finish + WRITER))
    assert Path("gauge").read_text().split() == ["kept"]


def test_a_thread_that_can_never_be_stopped_fails_the_run(scene):
    script = around(scene, "ll.load()\nwords.put(None)", "ll._ending._PATIENCE_S = 0\n" + WRITER)
    assert "while `writer` goes on" in scene.fail(*ON_A_NODE, script)
    assert "ZeroDivisionError" in scene.fail(*ON_A_NODE, "--fresh", around(scene, "1 / 0\nwords.put(None)", WRITER))


def test_a_databases_transaction_is_committed_or_the_run_fails(scene):
    rest = "base = sqlite3.connect('gauge')\nbase.execute('create table if not exists runs(n)')\n"
    rest += "with base:\n  base.execute('insert into runs values (1)')\n  main()\nos.remove('gauge')"
    scene.run(*ON_A_NODE, around(scene, "print('done')", rest))
    assert sqlite3.connect("gauge").execute("select n from runs").fetchall() == [(1,)]
    for manager in "base", "[base][0]":
        script = around(scene, "ll.load()", rest.replace("with base", f"with {manager}"))
        assert "transaction is open" in scene.fail(*ON_A_NODE, "--fresh", script)


@pytest.mark.parametrize("later", ["", "ll.load()"])
def test_a_block_that_fails_to_commit_fails_the_run_and_is_seen_to(scene, later):
    rest = "class Full(Kept):\n  def __exit__(self, *_): raise OSError('it is full')\n"
    rest += "try:\n  with kept(), Full():\n    main()\nexcept OSError:\n  note('seen')\n  raise"
    assert "it is full" in scene.fail(*ON_A_NODE, around(scene, later, rest))
    assert Path("gauge").read_text().split() == ["undone", "seen"]


@pytest.mark.parametrize("way", ["--sequential", "--nodes=2"])
def test_an_exit_handler_may_end_the_process_with_its_own_code(scene, built, way):
    text = "static void leave(void) { _exit(0); }\nint main(void) { atexit(leave); return ll_close(ll_open()); }"
    scene.run(way, program(built, text))
    assert "3" in scene.fail(way, program(built, text.replace("_exit(0)", "_Exit(3)")))


EXITS_IN_A_KERNEL = """
#include <stdlib.h>
static ll_flow *flow;
static void finish(void) { ll_close(flow); }
static int leave(const ll_view *views, size_t count, const void *arg) { exit(CODE); }
int main(void) {
    flow = ll_open();
    atexit(finish);
    ll_task(flow, "leave", leave, &(ll_access){ll_declare(flow, "a", 4, 0, NULL, NULL, 0), LL_UPDATE}, 1, NULL, 0);
}
"""


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
@pytest.mark.parametrize("code", "01")
def test_a_kernel_that_exits_fails_the_run_even_if_a_handler_closes_the_flow(scene, built, code, way):
    assert "can't be closed inside a kernel" in scene.command(
        "run", way, "--out", "out", program(built, EXITS_IN_A_KERNEL.replace("CODE", code)), code=1
    )


OUTLASTS_MAIN = """
#include <pthread.h>
#include <stdio.h>
static void *write_last(void *path) { sleep(1); fputs("whole", fopen(path, "w")); return NULL; }
int main(void) {
    ll_close(ll_open());
    pthread_create(&(pthread_t){0}, NULL, write_last, "gauge");
    pthread_exit(NULL);
}
"""


def test_a_program_may_end_with_its_last_thread(scene, built):
    scene.run(*ON_A_NODE, program(built, OUTLASTS_MAIN))
    assert Path("gauge").read_text() == "whole"


THREADS = """
#include <pthread.h>
#include <stdio.h>
static void *work(void *_) { fputs("whole", fopen("gauge", "w")); ll_close(ll_open()); return NULL; }
FILE *fdopen(int, const char *); int ftrylockfile(FILE *); void funlockfile(FILE *);
void *await_line(void *stream) { fgetc(stream); return NULL; }
int main(void) { pthread_t thread; MAIN; }
"""
MAINS = {
    "the flow's thread is the last": "pthread_create(&thread, NULL, work, NULL); pthread_exit(NULL)",
    "the flow's thread is joined": "pthread_create(&thread, NULL, work, NULL); pthread_join(thread, NULL)",
    "a thread reads a stream": 'int ends[2]; if (pipe(ends)) return 1; FILE *stream = fdopen(ends[0], "r");'
    "pthread_create(&thread, NULL, await_line, stream); while (!ftrylockfile(stream)) funlockfile(stream); work(NULL)",
}


@pytest.mark.parametrize("how", MAINS)
def test_a_programs_threads_hold_up_no_node(scene, built, how):
    scene.run(*ON_A_NODE, program(built, THREADS.replace("MAIN", MAINS[how])))
    assert Path("gauge").read_text() == "whole"


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
def test_no_statement_reads_earlier_results_for_a_threads_sake(scene, way):
    script = around(scene, "note(np.load('out/y.npy')); words.put(None)", WRITER.replace("main()", "try: main()"))
    script.write_text(script.read_text() + "\nfinally: words.put(None)")
    for _ in range(2):
        scene.run(way, script)
    assert not Path("gauge").exists()


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
def test_a_finally_finds_no_exception(scene, way):
    rest = "try:\n  with kept(), Kept():\n    main()\nfinally:\n  note(sys.exc_info()[0])"
    scene.run(way, around(scene, "try: ll.load()\nfinally: note('later')", rest))
    assert Path("gauge").read_text().split() == ["kept", "kept", "None"]


def with_a_flag(scene, in_main, in_try, flag="ok"):
    rest = f"{flag} = False\ntry:\n  main()\n  {in_try}\n  {flag} = True\nfinally:\n  note({flag})\nll.load()"
    return around(scene, in_main, rest)


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
def test_a_finally_sees_what_is_set_right_after_the_flow(scene, way):
    scene.run(way, with_a_flag(scene, "print(f'took {time.time():.0f} s')\nreturn 0", "print('done')"))
    assert Path("gauge").read_text().split() == ["True"]


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
@pytest.mark.parametrize("lines", [("ll.load()", "", "ok"), ("", "note('archived')", "note.ok")])
def test_a_finally_that_would_miss_its_flag_is_refused_before_the_flow(scene, way, lines):
    script = with_a_flag(scene, *lines)
    script.write_text(script.read_text().replace("flow.export(", "note('began'); flow.export("))
    assert f"`finally` reads `{lines[2]}`" in scene.fail(way, script)
    assert not Path("gauge").exists() or Path("gauge").read_text().split() == ["False"]


def test_a_finally_may_read_a_name_that_only_another_function_or_branch_sets(scene):
    rest = "word = 'kept'\ntry:\n  if word:\n    main()\n  else:\n    word = input()\n"
    rest += "  [ll.load(word) for word in 'ab']\nfinally:\n  note(word)"
    scene.run(*ON_A_NODE, around(scene, "word = ll.load()", rest))
    assert Path("gauge").read_text().split() == ["kept"]


def test_no_later_statement_runs_unless_clean_up_or_a_thread_may_need_it(scene):
    assert "later" not in scene.command("run", *ON_A_NODE, "--out", "out", around(scene, "print('later')", "main()"))


def test_a_method_of_the_scripts_is_no_signal_by_its_name_alone(scene):
    rest = "class Study:\n  def close(self): note('later')\nstudy = Study()\nwith kept():\n  main()\n  study.close()"
    scene.run(*ON_A_NODE, around(scene, "", rest))
    assert Path("gauge").read_text().split() == ["kept"]


def test_an_executors_task_gets_its_signal(scene):
    rest = "stop = threading.Event()\nThreadPoolExecutor().submit(lambda: note(stop.wait()))\nmain()\nstop.set()"
    scene.run(*ON_A_NODE, around(scene, "", rest))
    assert Path("gauge").read_text().split() == ["True"]


@open_bug
def test_known_issue_clean_up_waits_for_a_thread_whose_stop_was_skipped(scene):
    # The thread gives up by itself, so that the test ends.
    rest = "ll._ending._PATIENCE_S = 0\nstop = threading.Event()\n"
    rest += "(monitor := threading.Thread(target=lambda: note(stop.wait(5)))).start()\n"
    rest += "try:\n  main()\n  stop.set()\nfinally:\n  monitor.join()"
    words = [COMMAND, "run", "--nodes", "1", "--out", "out", around(scene, "ll.load()", rest)]
    assert subprocess.run(words, timeout=PATIENCE).returncode or Path("gauge").read_text() == "True\n", "known issue"


@open_bug
def test_known_issue_other_work_before_a_threads_stop_fails_the_run(scene):
    later = "with contextlib.suppress(OSError): os.remove('none')\n"
    # Its thread has ended before the script does, unless this stop is skipped.
    later += "words.put('kept')\nwords.put(None)\nwriter.join()"
    script = around(scene, later, "ll._ending._PATIENCE_S = 0\n" + WRITER)
    words = [COMMAND, "run", *map(str, ON_A_NODE), "--out", "out", script]
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE)
    assert "while `writer` goes on" not in done.stderr, "known issue"
    done.check_returncode()
    assert Path("gauge").read_text().split() == ["kept"]


DAEMON = """
words = queue.Queue()
def write():
    while True:
        word = words.get()
        # It has work left for as long as the flow's block lasts.
        while not ll._ending.Script._ending: time.sleep(0.01)
        time.sleep(PAUSE), note(word), words.task_done()
threading.Thread(target=write, daemon=True).start()
for word in "abc": words.put(word)
main()
"""


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
def test_a_daemon_threads_queue_is_waited_for(scene, way):
    scene.run(way, around(scene, "", DAEMON.replace("PAUSE", "0.1") + "words.join()"))
    assert Path("gauge").read_text().split() == ["a", "b", "c"]


@pytest.mark.parametrize("way", ["--sequential", "--nodes=1"])
def test_a_wait_for_a_daemon_is_not_skipped_in_silence(scene, way):
    rest = DAEMON.replace("PAUSE", str(PATIENCE)) + "ll.load()\n"
    script = around(scene, "", rest + "words.join()")
    assert "cut off the thread or queue" in scene.command("run", way, "--out", "out", script, code=1)
    scene.run(way, around(scene, "", rest + "print(' '.join(words.queue))"))


def test_another_classs_method_and_an_unrelated_transaction_stop_nothing(scene):
    rest = "class Study:\n  def set(self): note('later')\nbase = sqlite3.connect(':memory:')\nbase.execute('begin')\n"
    rest += "stop = threading.Event()\nwith kept():\n  main()\n  stop.set()\n  ll.load()\n"
    rest = "atexit.register(lambda: note(stop.is_set()))\n" + rest
    scene.run(*ON_A_NODE, around(scene, "", rest))
    assert Path("gauge").read_text().split() == ["kept", "True"]
