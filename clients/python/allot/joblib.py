"""Importing this gives joblib the backend "allot"."""

import os
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from typing import Any

from joblib import register_parallel_backend
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from allot.client import Client
from allot.executor import Executor
from allot.model import TaskRequest


class Backend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    """Runs each batch of a `Parallel` as a call of an `Executor`, whose arguments these are."""

    default_n_jobs = -1
    supports_inner_max_num_threads = True
    supports_retrieve_callback = True

    def __init__(
        self,
        tasks: str | TaskRequest,
        client: Client | None = None,
        *,
        python: str = sys.executable,
        shared_folder: str | os.PathLike[str] | None = None,
        preload: Sequence[str] = (),
        **options: Any,
    ) -> None:
        super().__init__(**options)
        self._tasks = TaskRequest(tasks) if isinstance(tasks, str) else tasks
        self._client = client or Client()
        self._open = partial(Executor, python=python, shared_folder=shared_folder, preload=preload)
        self._executor: Executor | None = None
        # Several of joblib's `Parallel` can use one backend at once, and may not end each other's.
        self._users = 0

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        """-1 stands for the pool's slots, but at least 2, as joblib runs one job by itself."""
        if n_jobs == 0:
            raise ValueError("n_jobs cannot be 0")
        if n_jobs is not None and n_jobs > 0:
            return n_jobs
        slots: int = self._client.status()["slots"]
        return max(2, slots + 1 + (n_jobs or -1))

    def configure(self, n_jobs: int | None = 1, parallel: Any = None, **_: Any) -> int:
        self.parallel = parallel
        self._users += 1
        return self.effective_n_jobs(n_jobs)

    def submit(
        self, func: Callable[[], Any], callback: Callable[[Future[Any]], object] | None = None
    ) -> Future[Any]:
        self._executor = self._executor or self._new_executor()
        future = self._executor.submit(func)
        if callback is not None:
            future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, future: Future[Any]) -> Any:
        return future.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        if self._executor and self._users == 1:
            executor, self._executor = self._executor, None
            executor.shutdown(wait=False, cancel_futures=True)

    def terminate(self) -> None:
        self._users = max(0, self._users - 1)
        self.reset_batch_stats()

    def _new_executor(self) -> Executor:
        # As with joblib's own processes, a library starts no more threads than its task has slots.
        threads = str(self.inner_max_num_threads or self._tasks.slots or 1)
        env = dict.fromkeys(self.MAX_NUM_THREADS_VARS, threads) | dict(self._tasks.env or {})
        tasks = replace(self._tasks, env=env, job=self._tasks.job or "joblib")
        return self._open(tasks, self._client)


register_parallel_backend("allot", Backend)
