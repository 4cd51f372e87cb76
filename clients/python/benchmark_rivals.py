"""Other ways to run Python calls, for benchmark.py. Each takes its number of workers."""

import importlib
import os
import tempfile
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any


@contextmanager
def dask(workers: int) -> Iterator[Any]:
    warnings.filterwarnings("ignore", "Sending large graph")
    options = {"host": "127.0.0.1", "dashboard_address": None, "silence_logs": 50}
    distributed = importlib.import_module("distributed")
    with distributed.Client(n_workers=workers, threads_per_worker=1, **options) as client:
        yield SimpleNamespace(
            submit=partial(client.submit, pure=False),
            map=lambda function, items: client.gather(client.map(function, items, pure=False)),
        )


@contextmanager
def ray(workers: int) -> Iterator[Any]:
    with tempfile.TemporaryDirectory() as home:
        # Without this file, Ray asks the clouds' metadata addresses even with its statistics off.
        Path(home, "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
        os.environ.update(HOME=home, RAY_TMPDIR=home, RAY_USAGE_STATS_ENABLED="0")
        # This keeps it to loopback.
        os.environ.update(RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0", RAY_enable_metrics_collection="0")
        core = importlib.import_module("ray")
        options = {"num_gpus": 0, "include_dashboard": False, "_node_ip_address": "127.0.0.1"}
        core.init("local", num_cpus=workers, object_store_memory=10**9, **options)
        remote = cache(core.remote)

        def submit(function: Any, item: Any) -> Any:
            return SimpleNamespace(result=partial(core.get, remote(function).remote(item)))

        try:
            yield SimpleNamespace(
                submit=submit,
                map=lambda function, items: core.get(list(map(remote(function).remote, items))),
            )
        finally:
            core.shutdown()


BY_NAME: dict[str, Callable[[int], AbstractContextManager[Any]]] = {
    "processes": ProcessPoolExecutor,
    "dask": dask,
    "ray": ray,
}
