"""Importing this gives joblib the backend "allot"."""

import inspect
import queue
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import replace
from typing import Any, cast

from joblib import register_parallel_backend
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from allot._tracker import TaskFuture
from allot.client import Client
from allot.executor import Executor
from allot.model import TaskRequest

# joblib always passes these, which are about its own processes.
_OF_EVERY_PARALLEL = "max_nbytes temp_folder mmap_mode prefer require verbose context".split()  # noqa: SIM905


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
        nesting_level: int | None = None,
        inner_max_num_threads: int | None = None,
        **options: Any,
    ) -> None:
        super().__init__(nesting_level=nesting_level, inner_max_num_threads=inner_max_num_threads)
        inspect.signature(Executor).bind(tasks, client, **options)
        options["initargs"] = tuple(options.get("initargs", ()))
        self._tasks = TaskRequest(tasks) if isinstance(tasks, str) else tasks
        self._client = client or Client()
        self._options = options
        self._executor: Executor | None = None
        # Several of joblib's `Parallel` can use one backend at once, and may not end each other's.
        self._runs = 0
        self._pending: weakref.WeakKeyDictionary[Any, set[Future[Any]]]
        self._pending = weakref.WeakKeyDictionary()
        self._has_generator = False

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        """-1 stands for the pool's slots, but at least 2, as joblib runs one job by itself."""
        if n_jobs == 0:
            raise ValueError("n_jobs cannot be 0")
        if n_jobs is not None and n_jobs > 0:
            return n_jobs
        slots: int = self._client.status()["slots"]
        return max(2, slots + 1 + (n_jobs or -1))

    def configure(self, n_jobs: int | None = 1, parallel: Any = None, **options: Any) -> int:
        if unknown := sorted(options.keys() - _OF_EVERY_PARALLEL):
            raise TypeError(f"give {', '.join(unknown)} to parallel_config, and not to Parallel")
        self.parallel = parallel
        return self.effective_n_jobs(n_jobs)

    def start_call(self) -> None:
        if not self._runs:
            self._has_generator = False
        self._runs += 1
        self.reset_batch_stats()

    def stop_call(self) -> None:
        self._runs -= 1

    def compute_batch_size(self) -> int:
        """A global generator moves on with each batch, so the clock must not size those."""
        return 1 if self._has_generator else int(super().compute_batch_size())

    def submit(
        self, func: Callable[[], Any], callback: Callable[[Future[Any]], object] | None = None
    ) -> Future[Any]:
        self._executor = self._executor or self._new_executor()
        future = self._executor.submit(func)
        self._has_generator |= cast(TaskFuture[Any], future).has_generator
        pending = self._pending.setdefault(getattr(callback, "parallel", self.parallel), set())
        pending.add(future)
        future.add_done_callback(pending.discard)
        if callback is not None:
            future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, future: Future[Any]) -> Any:
        return future.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        if self._executor and self._runs == 1:
            executor, self._executor = self._executor, None
            executor.shutdown(wait=False, cancel_futures=True)
        for parallel, pending in list(self._pending.items()):
            if parallel._aborting:
                # joblib would begin this object's next run with the batches that it has left.
                with parallel._lock:
                    parallel._ready_batches = queue.Queue()
                for future in list(pending):
                    future.cancel()

    def _new_executor(self) -> Executor:
        # As with joblib's own processes, a library starts no more threads than its task has slots.
        threads = str(self.inner_max_num_threads or self._tasks.slots or 1)
        env = dict.fromkeys(self.MAX_NUM_THREADS_VARS, threads) | dict(self._tasks.env or {})
        tasks = replace(self._tasks, env=env, job=self._tasks.job or "joblib")
        return Executor(tasks, self._client, **self._options)


register_parallel_backend("allot", Backend)
