"""What a Python kernel is handed, and what it may not do."""

import gc

import ledgerline as ll
import numpy as np
import pytest
import threadpoolctl

KEPT = {}.setdefault


def run_once(function):
    with ll.Flow() as flow:
        source, target = flow.tile("source", 1000, init=3), flow.tile("target", 1000, init=1)
        ll.kernel(function)(source, target)
        return flow.read(target)


def test_views_are_the_tiles_own_memory(monkeypatch):
    monkeypatch.setenv("LEDGERLINE_AUDIT", "0")

    @ll.kernel
    def note_address(tile: ll.Update, turn):
        assert not tile.flags.owndata
        tile[turn] = tile.ctypes.data

    with ll.Flow() as flow:
        tile = flow.tile("tile", 2, np.uint64)
        note_address(tile, 0)
        note_address(tile, 1)
        first, second = flow.read(tile)
    assert first == second and first % 64 == 0


@pytest.mark.parametrize("change", [lambda x: x.fill(0), lambda x: x.setflags(write=True), lambda x: x[1:].sort()])
def test_inputs_are_read_only(change):
    def scribble(source: ll.Read, target: ll.Update):
        change(source)

    with pytest.raises(ll.Error, match=r"read-only|WRITEABLE"):
        run_once(scribble)


@pytest.mark.parametrize("view", [lambda x: x, lambda x: x[::2][1:], lambda x: np.asarray(memoryview(x))])
def test_a_kept_view_fails_the_run_and_stays_harmless(view, request):
    key = request.node.name

    def keep(source: ll.Read, target: ll.Update):
        KEPT(key, view(target))

    with pytest.raises(ll.Error, match=r"(?s)task 1 \(keep\).*kept a view"):
        run_once(keep)

    def copy(source: ll.Read, target: ll.Fill):
        KEPT(key)[:] += 0
        target[:] = source

    # New tiles of the same size would be given that memory if it had been freed.
    assert (run_once(copy) == 3).all() and (KEPT(key) == 1).all()


def test_a_view_in_a_cycle_of_garbage_is_no_error():
    def tangle(source: ll.Read, target: ll.Update):
        cycle = [target]
        cycle.append(cycle)

    gc.disable()
    try:
        assert (run_once(tangle) == 1).all()
    finally:
        gc.enable()


def test_a_returned_value_is_not_lost_silently():
    def returns(source: ll.Read, target: ll.Update):
        return source + target

    with pytest.raises(ll.Error, match="returned a value"):
        run_once(returns)


def test_an_assignment_that_would_be_lost_is_refused():
    def rebinds(source: ll.Read, target: ll.Update):
        target = target + source

    def reshapes(source: ll.Read, target: ll.Update):
        target = target.reshape(10, 100)
        target += source[0]

    with pytest.raises(TypeError, match=r"write `target\[:\] =`"):
        run_once(rebinds)
    assert (run_once(reshapes) == 4).all()


def test_a_number_from_a_tile_and_a_name_with_a_stand_in_may_be_assigned():
    def counts(source: ll.Read, target: ll.Update):
        n = target[0]
        target[:] = n + source
        n = n + 1

    def stands_in(source: ll.Read, target: ll.Update):
        inside = target[:]
        target = (target + source) / 2
        inside[:] = 2 * target

    def writes_too_soon(source: ll.Read, target: ll.Update):
        inside = target[:]
        inside += 1
        target = target + source
        assert target.all()

    assert (run_once(counts) == 4).all() and (run_once(stands_in) == 4).all()
    with pytest.raises(ll.Error, match=r"write `target\[:\] =`"):
        run_once(writes_too_soon)


def test_an_exception_fails_the_run_even_if_the_script_catches_it():
    @ll.kernel
    def divide(x: ll.Update):
        x[0] = 1 // 0

    with pytest.raises(ll.Error, match=r"(?s)task 1 \(divide\).*1 // 0.*ZeroDivisionError"), ll.Flow() as flow:
        x = flow.tile("x", 1)
        with pytest.raises(ll.Error):
            divide(x)


def test_a_kernel_can_not_use_the_flow():
    with pytest.raises(ll.Error, match="can't use the flow"), ll.Flow() as flow:
        x = flow.tile("x", 1)

        @ll.kernel
        def peek(y: ll.Update):
            flow.read(x)

        peek(x)


def test_annotations_may_be_text_lists_or_optional():
    @ll.kernel
    def gather(parts: "list[ll.Read]", extra: "ll.Read | None", total: ll.Write, scale: "Unknown" = 2):  # noqa: F821
        total += scale * sum(parts) + (0 if extra is None else extra)

    with ll.Flow() as flow:
        x, total = flow.array("x", 3, tile=1, init=[1, 2, 3]), flow.tile("total", 1, init=9)
        gather(list(x), None, total)
        assert flow.read(total) == 12
        gather([x[0]], x[2], total, scale=10)
        assert flow.read(total) == 13


def test_blas_has_one_thread_inside_a_flow():
    def count(source: ll.Read, target: ll.Fill):
        target[:] = max(pool["num_threads"] for pool in threadpoolctl.threadpool_info())

    with threadpoolctl.threadpool_limits(2):
        assert run_once(count)[0] == 1
