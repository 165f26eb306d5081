"""Kernels from Numba, C and Fortran."""

import ctypes
import subprocess
from pathlib import Path

import ledgerline as ll
import numba
import numpy as np
import pytest
from numba import types

C = """
int PyGILState_Check(void);
void holds_gil(double *x) { x[0] = PyGILState_Check(); }
int scale(int n, float by, double *x) { for (int i = 0; i < n; i++) x[i] *= by; return by == 0 ? 7 : 0; }
"""
FORTRAN = """
subroutine axpy(n, a, x, y)
  integer :: n
  double precision :: a, x(n), y(n)
  y = y + a * x
end subroutine
"""
DOUBLES = types.CPointer(types.float64)


def library(compiler, file, source):
    Path(file).write_text(source)
    subprocess.run([compiler, "-shared", "-fPIC", "-o", "kernels.so", file], check=True)
    return ctypes.CDLL(str(Path("kernels.so").absolute()))


@numba.cfunc(types.void(DOUBLES, types.int64, types.int64))
def divide(x, length, by):
    for i in range(length):
        x[i] = x[i] // by


def test_a_c_function_runs_without_the_gil():
    holds_gil = ll.compiled(library("cc", "kernels.c", C).holds_gil, x=ll.Fill)
    with ll.Flow() as flow:
        x = flow.tile("x", 1, init=-1)
        holds_gil(x)
        assert flow.read(x) == 0


@pytest.mark.parametrize(("n", "by", "message"), [(2, 0, "status 7"), (2**31, 1, "argument 1"), (2, "1", "argument 2")])
def test_a_c_function_takes_numbers_by_value_and_may_fail(n, by, message):
    function = library("cc", "kernels.c", C).scale
    scale = ll.compiled(function, n=ctypes.c_int, by=ctypes.c_float, x=ll.Update, returns_status=True)
    with pytest.raises(ll.Error, match=rf"task 3 \(scale\) failed.*{message}"), ll.Flow() as flow:
        x = flow.array("x", 4, tile=2, init=1)
        scale.map(2, ll.each([3, np.float32(0.5)]), x)
        assert flow.read(x).tolist() == [3, 3, 0.5, 0.5]
        scale(n, by, x[0])


def test_a_fortran_routine_takes_numbers_by_reference():
    numbers = {"n": ctypes.POINTER(ctypes.c_int), "a": ctypes.POINTER(ctypes.c_double)}
    axpy = ll.compiled(library("gfortran", "kernels.f90", FORTRAN).axpy_, **numbers, x=ll.Read, y=ll.Update)
    with ll.Flow() as flow:
        x, y = flow.tile("x", 3, init=[1, 2, 3]), flow.tile("y", 3, init=1)
        axpy(x.size, 10, x, y)
        assert flow.read(y).tolist() == [11, 21, 31]


def test_an_exception_in_numba_fails_the_run():
    kernel = ll.compiled(divide, x=ll.Update, length=ctypes.c_int64, by=ctypes.c_int64)
    with pytest.raises(ll.Error, match=r"(?s)task 2 \(divide\) failed.*ZeroDivisionError"), ll.Flow() as flow:
        x = flow.tile("x", 2, init=9)
        kernel(x, 2, by=2)
        assert flow.read(x).tolist() == [4, 4]
        kernel(x, 2, by=0)


def test_a_known_signature_is_checked():
    with pytest.raises(TypeError, match="has 3 parameters"):
        ll.compiled(divide, x=ll.Update)
    with pytest.raises(TypeError, match="`by` is a c_long, not a c_double"):
        ll.compiled(divide, x=ll.Update, length=ctypes.c_int64, by=ctypes.c_double)
    kernel = ll.compiled(divide, x=ll.Update, length=ctypes.c_int64, by=ctypes.c_int64)
    with ll.Flow() as flow, pytest.raises(TypeError, match="points to float64, and the tile holds float32"):
        kernel(flow.tile("x", 2, np.float32), 2, 2)


def test_a_compiled_kernel_reads_one_block():
    @numba.cfunc(types.void(DOUBLES, types.int64, DOUBLES))
    def pick(cells, at, found):
        found[0] = cells[at]

    kernel = ll.compiled(pick, cells=ll.Read, at=ctypes.c_int64, found=ll.Fill)
    with ll.Flow() as flow:
        grid = flow.grid("grid", (6, 6), block=3, init=np.arange(36.0).reshape(6, 6))
        gauge, found = grid.cell(4, 2), flow.tile("found", 1)
        gauge.visit(kernel, gauge.index[0] * grid.strides[gauge.block] + gauge.index[1], found)
        assert flow.read(found) == 26


def test_a_compiled_kernel_sweeps_a_grid():
    @numba.cfunc(types.void(DOUBLES, types.int64, types.int64))
    def pull_up(cells, side, stride):
        u = numba.carray(cells, (side + 2, stride))
        u[1 : side + 1, 1 : side + 1] = u[2:, 1 : side + 1].copy()

    kernel = ll.compiled(pull_up, cells=ll.Update, side=ctypes.c_int64, stride=ctypes.c_int64)
    first = np.arange(36.0).reshape(6, 6)
    with ll.Flow() as flow:
        grid = flow.grid("grid", (6, 6), block=3, init=first)
        for _ in range(2):
            grid.sweep(kernel, 3, ll.each(grid.strides))
        np.testing.assert_array_equal(flow.read(grid), np.vstack([first[2:], np.zeros((2, 6))]))
