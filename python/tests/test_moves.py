"""Moves, and tasks that write several groups, from Python, C and Fortran."""

import json
from pathlib import Path

import ledgerline as ll
import numpy as np
import pytest
from conftest import assert_same_bits, compile_with

SCRIPT = """
@ll.kernel
def spread(h: ll.Update) -> None:
    h[1:-1, 1:-1] = 0.25 * (h[:-2, 1:-1] + h[2:, 1:-1] + h[1:-1, :-2] + h[1:-1, 2:])

@ll.kernel
def swap(a: ll.Update, b: ll.Update) -> None:
    a[...], b[...] = b + 1, a.copy()

start = np.arange(6.0)

def first_values(tile, block):
    tile[...] = start[block]

with ll.Flow() as flow:
    h = flow.grid("h", (32, 32), block=4, boundary=1.0)
    x = flow.array("x", 6, tile=1, init=first_values)
    # The first values have been made, and must not be made again where the tiles go.
    start += 100
    for step in range(300):
        if step % 20 == 0:
            corner = np.ones(h.grid)
            corner[: 2 + step % 3, :4] = 20
            flow.balance(h, corner if step % 40 else corner[::-1, ::-1])
            flow.balance(x, 1 + flow.read(x) % 5)
            flow.place(x[step % 6], step)
        h.sweep(spread)
        swap(x[step % 6], x[(step + 3) % 6])
    flow.export(h)
    flow.export(x)
"""

C = """
#include <ledgerline.h>

static int add(const ll_view *views, size_t count, const void *arg) {
    for (size_t i = 0; i < count; i++) *(double *)views[i].data += 1 + i;
    return arg == views;
}

int main(void) {
    ll_flow *flow = ll_open();
    ll_array x = {.item_bytes = sizeof(double), .rows = 4, .tile_rows = 1};
    ll_declare_array(flow, "x", &x, NULL, NULL, NULL, 0);
    ll_balance(flow, &x, (double[]){9, 1, 1, 1});
    ll_task(flow, "add", add, &(ll_access){ll_at(&x, 1, 0), LL_UPDATE}, 1, NULL, 0);
    ll_place(flow, ll_group(flow, ll_at(&x, 3, 0)), 0);
    ll_task(flow, "add", add, (ll_access[]){{ll_at(&x, 3, 0), LL_UPDATE}, {ll_at(&x, 2, 0), LL_UPDATE}}, 2, NULL, 0);
    ll_export_npy(flow, &x, "f8", "x.npy");
    return ll_close(flow);
}
"""

FORTRAN = """
module kernels
  use ledgerline
  implicit none
contains
  integer(c_int) function add(views, count, arg) bind(c)
    integer(c_size_t), value :: count
    type(ll_view), intent(in) :: views(count)
    type(c_ptr), value :: arg
    real(c_double), pointer :: item
    integer :: i
    do i = 1, int(count)
      call c_f_pointer(views(i)%data, item)
      item = item + i
    end do
    add = 0
  end function
end module

program moves
  use kernels
  implicit none
  type(c_ptr) :: flow
  type(ll_array) :: x
  flow = ll_open()
  x = ll_array(item_bytes=8, rows=4, tile_rows=1)
  call ll_declare_array(flow, "x" // c_null_char, x, ll_placement(), c_null_funptr, c_null_ptr, 0_c_size_t)
  call ll_balance(flow, x, [9d0, 1d0, 1d0, 1d0])
  call ll_task(flow, "add" // c_null_char, c_funloc(add), [ll_access(1, LL_UPDATE)], 1_c_size_t, c_null_ptr, 0_c_size_t)
  call ll_place(flow, ll_group(flow, 3), 0_c_size_t)
  call ll_task(flow, "add" // c_null_char, c_funloc(add), [ll_access(3, LL_UPDATE), ll_access(2, LL_UPDATE)], &
               2_c_size_t, c_null_ptr, 0_c_size_t)
  call ll_export_npy(flow, x, "f8" // c_null_char, "x.npy" // c_null_char)
  if (ll_close(flow) /= 0) stop 1
end program
"""


def owners(results: ll.Results) -> list[int]:
    return [json.loads(line)["node"] for line in (results.folder / "tiles.jsonl").read_text().splitlines()]


def test_moves_change_no_bit_on_nodes_or_when_one_is_lost(scene) -> None:
    script = scene.script(SCRIPT)
    alone = scene.run("--sequential", script, out="alone")
    assert alone["x"].sum() == 15 + 300
    assert_same_bits(alone, scene.run("--nodes", 4, script))
    assert_same_bits(alone, scene.run_and_lose_a_node(script))


@pytest.mark.parametrize("name", ["program.c", "program.f90"])
def test_c_and_fortran_move_tiles(scene, built, name: str) -> None:
    Path(name).write_text(C if name.endswith(".c") else FORTRAN)
    results = scene.run("--nodes", 2, compile_with(built, Path(name)))
    assert results["x"].tolist() == [0, 1, 2, 1]
    assert owners(results) == [0, 1, 0, 0]


def test_the_qr_example_agrees_with_numpy_on_any_number_of_nodes(scene, built) -> None:
    words = [built / "qr", "--tiles", 5, "--tile", 8]
    alone = scene.run("--sequential", *words, out="alone")
    assert_same_bits(alone, scene.run("--nodes", 6, *words))

    def scramble(x: int) -> int:
        x = (x + 0x9E3779B97F4A7C15) % 2**64
        for shift, factor in [(30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)]:
            x = (x ^ x >> shift) * factor % 2**64
        return x ^ x >> 31

    a = np.array([[(scramble(row << 32 | col) >> 11) / 2**52 - 1 for col in range(40)] for row in range(40)])
    assert np.allclose(np.abs(np.triu(alone["qr"])), np.abs(np.linalg.qr(a, mode="r")), rtol=0, atol=1e-12)
