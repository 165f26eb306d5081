"""One process reads inputs in S3 in many calls, while objects come, change and fail. The server is a local mock."""

import concurrent.futures
import contextlib
import hashlib
import http.server
import multiprocessing
import threading
from pathlib import Path
from urllib.parse import parse_qsl, unquote

import ledgerline as ll
import numpy as np
import pytest
import rasterio
from conftest import PATIENCE, started
from test_requirements import until

POND = {"terrain": ll.flood.Raster(np.full((20, 20), 50.0), 10), "edges": "closed", "duration_s": 360}


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        path, _, query = self.path.partition("?")
        key = unquote(path)[1:].partition("/")[2]
        code, data, more = self.answer(key, dict(parse_qsl(query, keep_blank_values=True)))
        self.send_response(code)
        tag = hashlib.sha256(self.server.objects.get(key, b"")).hexdigest()
        usual = {"Content-Length": len(data), "ETag": f'"{tag}"', "Last-Modified": "Wed, 01 May 2024 00:00:00 GMT"}
        for name, value in (usual | more).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(data if self.command == "GET" else b"")

    do_HEAD = do_GET

    def answer(self, key, query):
        if not any(f"={it}/" in self.headers["Authorization"] for it in self.server.keys):
            return 403, b"<Error><Code>ExpiredToken</Code></Error>", {}
        if "list-type" in query:
            prefix, rows = query.get("prefix", ""), set()
            for name, data in [*self.server.objects.items()]:
                first, slash, _ = name.removeprefix(prefix).partition("/")
                facts = f"<Size>{len(data)}</Size><LastModified>2024-05-01T00:00:00.000Z</LastModified>"
                if name.startswith(prefix) and slash:
                    rows.add(f"<CommonPrefixes><Prefix>{prefix}{first}/</Prefix></CommonPrefixes>")
                elif name.startswith(prefix):
                    rows.add(f"<Contents><Key>{name}</Key>{facts}</Contents>")
            return 200, f"<ListBucketResult>{''.join(sorted(rows))}</ListBucketResult>".encode(), {}
        if (data := self.server.objects.get(key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        first, last = map(int, self.headers.get("Range", f"0-{len(data)}").removeprefix("bytes=").split("-"))
        last = min(last, len(data) - 1)
        return 206, data[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(data)}"}


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    """With a cluster that can reach it."""
    folder = tmp_path_factory.mktemp("s3") / "cluster"
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as server, pytest.MonkeyPatch.context() as patch:
        server.objects, server.keys, server.handle_error = {}, {"agents", "first"}, lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        patch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        patch.setenv("NO_PROXY", "127.0.0.1")
        patch.setenv("AWS_REGION", "us-east-1")
        patch.setenv("AWS_SECRET_ACCESS_KEY", "made-up")
        patch.setenv("AWS_ACCESS_KEY_ID", "agents")
        with started("cluster", "up", "--dir", folder, "--machines", 2, "--cores", 2, "--memory", "1GiB") as export:
            patch.setenv("AWS_ACCESS_KEY_ID", "first")
            patch.setenv("LEDGERLINE_CLUSTER", export.partition("=")[2])
            patch.setenv("LEDGERLINE_CREDENTIALS", str(folder / "admin.pem"))
            yield server
        server.shutdown()


def storm(mm_h):
    return f"time_s,rain_mm_h\n0,{mm_h}\n360,0\n".encode()


def rain_mm_h(key):
    """What a cluster and this process make of an object."""
    scenario = {**POND, "rain_mm_h": f"s3://radar/{key}"}
    results = ll.Cluster().submit(scenario).result(), ll.flood.run(scenario)
    (rate,) = {round(it.volume["rain_m3"] / 4) for it in results}
    return rate


def test_each_cycle_sees_the_objects_as_they_are_then(bucket):
    for mm_h in 10, 80, 120:
        with pytest.raises(ValueError, match=f"{mm_h}.csv"):
            rain_mm_h(f"cycles/{mm_h}.csv")
        bucket.objects["cycles/latest.csv"] = bucket.objects[f"cycles/{mm_h}.csv"] = storm(mm_h)
        assert rain_mm_h("cycles/latest.csv") == rain_mm_h(f"cycles/{mm_h}.csv") == mm_h


def test_a_refusal_fails_only_its_own_call_and_new_keys_are_used(bucket, monkeypatch):
    bucket.objects["keys/rain.csv"] = storm(30)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "expired")
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        refused = [pool.submit(rain_mm_h, "keys/rain.csv") for _ in range(3)]
        assert all(ll.flood.run({**POND, "rain_mm_h": 10}).volume["rain_m3"] > 0 for _ in range(10))
    assert all("403" in str(it.exception()) for it in refused)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "first")
    assert rain_mm_h("keys/rain.csv") == 30


def test_a_forked_worker_reads_too(bucket):
    bucket.objects["fork/rain.csv"] = storm(20)
    assert rain_mm_h("fork/rain.csv") == 20
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.apply_async(rain_mm_h, ["fork/rain.csv"]).get(PATIENCE) == 20


def test_an_array_lies_on_tiles_in_s3_that_all_threads_read(bucket):
    for tile in range(4):
        place = rasterio.Affine(1, 0, 200 * tile, 0, -1, 400)
        with rasterio.open("tile.tif", "w", "GTiff", 200, 400, 1, dtype="float32", transform=place) as file:
            file.write(np.full((400, 200), 50, "f4"), 1)
        bucket.objects[f"lidar/{tile}.tif"] = Path("tile.tif").read_bytes()
    scenario = {**POND, "terrain": "s3://radar/lidar", "duration_s": 1, "initial_depth": np.full((400, 800), 0.5)}
    for result in ll.flood.run(scenario, threads=4), ll.Cluster().submit(scenario).result():
        assert result.volume["initial_m3"] == 160_000

    def has_no_threads_for_s3():
        with contextlib.suppress(OSError):
            return all(it.read_text() != "inputs\n" for it in Path("/proc/self/task").glob("*/comm"))

    until(has_no_threads_for_s3)
