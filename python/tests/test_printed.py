"""Each line that a kernel prints is shown once, in every language, whatever is saved, redone or audited."""

import subprocess
import sys
from pathlib import Path

import pytest
import test_c_on_nodes
from conftest import COMMAND, PATIENCE, compile_with

# Twenty tasks print the same line, as the walk does after each. Ten are saved, and a node dies after five more.
STEP = f"""
test -e killed && exit
test $1 = 10 && until {COMMAND} status --state out --json | grep -Eq '"tasks_saved": ?10'; do sleep 0.1; done
test $1 = 15 && touch killed && kill -KILL $2
"""

PYTHON = """
import os

@ll.kernel(pure=PURE)
def warn(h: ll.Update):
    PRINT

with ll.Flow() as flow:
    h = flow.tile("h", 1)
    for step in range(1, 21):
        warn(h)
        flow.read(h)
        print("overtopped")
        os.system(f"sh step {step} $PPID")
"""

C = r"""
#include <stdio.h>
static int warn(const ll_view *views, size_t count, const void *arg) { return puts("overtopped") < 0; }

int main(void) {
    ll_flow *flow = ll_open();
    ll_tile h = ll_declare(flow, "h", 1, 0, NULL, NULL, 0);
    char text[99];
    for (int step = 1; step <= 20; step++) {
        if (step == 13) ll_declare_pure(flow, warn);
        ll_task(flow, "warn", warn, &(ll_access){h, LL_UPDATE}, 1, NULL, 0);
        ll_read_value(flow, h, text, 1);
        puts("overtopped");
        sprintf(text, "sh step %d $PPID", step);
        if (system(text) < 0) return 1;
    }
    return ll_close(flow);
}
"""
OWN_WRITE = """
#include <sys/uio.h>
ssize_t write(int to, const void *bytes, size_t count) { return writev(to, &(struct iovec){(void *)bytes, count}, 1); }
"""

FORTRAN = """
module kernels
  use ledgerline
contains
  integer(c_int) function warn(views, count, arg) bind(c)
    type(c_ptr), value :: views, count, arg
    print '(a)', 'overtopped'
    warn = 0
  end function
end module

program levee
  use kernels
  type(c_ptr) :: flow
  integer :: h, step
  real(c_double) :: now(1)
  character(99) :: text
  flow = ll_open()
  h = ll_declare(flow, 'h'//c_null_char, 8_8, 0_8, c_null_funptr, c_null_ptr, 0_8)
  do step = 1, 20
    call ll_task(flow, 'warn'//c_null_char, c_funloc(warn), [ll_access(h, LL_UPDATE)], 1_8, c_null_ptr, 0_8)
    if (ll_read_value(flow, h, now, 8_8) == 0) print '(a)', 'overtopped'
    write (text, '("sh step ",i0," $PPID")') step
    call execute_command_line(text)
  end do
  if (ll_close(flow) /= 0) error stop
end program
"""


def lines_of(program, way="--nodes 2 --save-every 1", audit="1"):
    Path("step").write_text(STEP * (way != "--sequential"))
    words = [COMMAND, "run", *way.split(), "--audit", audit, "--out", "out", program]
    return subprocess.check_output(words, text=True, timeout=PATIENCE).splitlines()


def script(scene, prints, pure=False):
    return scene.script(PYTHON.replace("PURE", str(pure)).replace("PRINT", prints))


@pytest.mark.parametrize("language", ["Python", "pure Python", "C", "C with its own write", "static C", "Fortran"])
def test_equal_lines_are_neither_doubled_nor_lost(scene, built, language):
    if "Python" in language:
        program = script(scene, "print('over', 'topped', sep='')", pure="pure" in language)
    elif language == "Fortran":
        Path("levee.f90").write_text(FORTRAN)
        program = compile_with(built, Path("levee.f90"))
    else:
        Path("levee.c").write_text(test_c_on_nodes.HEAD + C + OWN_WRITE * ("write" in language))
        program = compile_with(built, Path("levee.c"), *["-static"] * ("static" in language))
    assert lines_of(program) == ["overtopped"] * 40 and Path("killed").exists()
    assert lines_of(program, "--sequential") == ["overtopped"] * 40


def test_the_trials_of_a_cache_print_nothing(scene):
    program = script(scene, "print(known.setdefault(1, 'overtopped'))\nknown = {}")
    assert lines_of(program, "--sequential") == ["overtopped"] * 40


@pytest.mark.parametrize("prints", ["os.system('echo overtopped')", r"os.write(1, b'overtopped\n')"])
def test_the_lines_of_a_kernels_child_process_or_library_are_shown_once(scene, prints):
    assert lines_of(script(scene, prints)) == ["overtopped"] * 40


def test_no_line_of_a_pure_kernels_child_process_is_lost(scene):
    """Nobody knows which task printed one, so those of the tasks that are redone come again. They are five at most."""
    lines = lines_of(script(scene, "os.system('echo overtopped')", pure=True), audit="0")
    assert set(lines) == {"overtopped"} and 40 <= len(lines) <= 45 and Path("killed").exists()


def wrapped(scene, line):
    """A shell's line, in which MODEL is a script whose kernel prints the number of each step."""
    model = script(scene, "h += 1; print('step', int(h[0]), flush=True)")
    Path("wrapper").write_text(f"#!/bin/sh\n{line.replace('MODEL', f'{sys.executable} {model}')}\n")
    Path("wrapper").chmod(0o755)
    return "./wrapper"


EVERY_STEP = {f"step {step}" for step in range(1, 21)}


@pytest.mark.parametrize(
    "line",
    ["MODEL | sort", "timeout 900 MODEL | sort", "(timeout 900 MODEL 2>&1; echo on) | grep step | cat; touch after"],
)
def test_a_filter_ends_although_a_process_that_waits_for_the_program_holds_its_pipe(scene, line):
    Path("killed").touch()
    assert sorted(it for it in lines_of(wrapped(scene, line), audit="0") if it != "overtopped") == sorted(EVERY_STEP)
    assert not Path("after").exists()


@pytest.mark.parametrize(("first", "shown_from"), [("cat >/dev/null", 16), ("sort", 1)])
def test_a_restart_behind_a_filter_says_that_lines_may_be_missing(scene, first, shown_from):
    """`cat >/dev/null` is like a `sort` whose machine dies. One that outlives the program loses nothing."""
    program = wrapped(scene, f"MODEL | if test -e killed; then cat; else {first}; fi")
    Path("step").write_text(STEP)
    said = scene.command("run", "--nodes", 1, "--save-every", 1, "--audit", 0, "--out", "out", program)
    assert "lines may be missing" in said and Path("killed").exists()
    assert {f"step {step}" for step in range(shown_from, 21)} <= set(said.splitlines())


def test_a_line_that_differs_after_a_restart_is_shown_however_long_the_log(scene):
    """Only node 0's lines are shown, so it must be the one that dies. It is the one that runs the kernels."""

    def starts(texts):
        Path("killed").unlink(missing_ok=True)
        before = f"print(*range({texts}), sep='\\n')\nos.system('test -e killed && echo again || echo first')\n"
        text = PYTHON.replace("PURE", "False").replace("PRINT", f"os.system('touch node-$PPID')\n{before}")
        lines = lines_of(scene.script(text.replace("sh step", "test -e node-$PPID && sh step")))
        return [line for line in lines if line in ("first", "again")]

    assert starts(10) == ["first", "again"]
    assert starts(70_000) == ["first", "again"]


def test_a_kernel_that_reads_what_a_library_prints_gets_it_in_an_audit_too(scene):
    captures = "import ctypes; c = ctypes.CDLL(None); own, (out, into) = os.dup(1), os.pipe(); os.dup2(into, 1); "
    captures += "c.puts(b'7'); c.fflush(None); os.dup2(own, 1); os.close(into); h += int(os.read(out, 9))"
    assert lines_of(script(scene, captures), "--sequential") == ["overtopped"] * 20


def test_an_audit_adds_no_line_even_if_its_text_differs(scene, built):
    text = C.replace('return puts("overtopped")', r'static int calls; return printf("call %d\n", calls++)')
    Path("killed").touch()
    assert len(lines_of(test_c_on_nodes.program(built, text))) == 40


def comparing_streams(built, pure):
    """Its kernel prints only if `stdout` is what `main` saw."""
    text = C.replace("static int warn", "static FILE *own;\nstatic int warn").replace("step == 13", str(int(pure)))
    text = text.replace("char text", "own = stdout; char text").replace("return puts", "return own == stdout && puts")
    return test_c_on_nodes.program(built, text)


def test_a_c_kernels_stdout_is_the_programs(scene, built):
    program = comparing_streams(built, pure=False)
    assert lines_of(program) == lines_of(program, "--sequential") == ["overtopped"] * 40


@pytest.mark.xfail(reason="known issue: a pure kernel's `stdout` is a stand-in", raises=AssertionError)
def test_known_issue_a_pure_c_kernels_stdout_is_the_programs(scene, built):
    assert lines_of(comparing_streams(built, pure=True)) == ["overtopped"] * 40
