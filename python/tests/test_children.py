"""A script's own child processes."""

from pathlib import Path


def is_alive(pid: str) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False


def test_a_process_pool_neither_outlives_its_node_nor_blocks_the_next(scene) -> None:
    script = scene.script("""
        import os, time
        from concurrent.futures import ProcessPoolExecutor

        def leave_the_group():
            os.setsid()
            with open("workers", "a") as workers:
                print(os.getpid(), file=workers)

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
    workers = Path("workers").read_text().split()
    assert len(workers) > 3 and not any(map(is_alive, workers))
