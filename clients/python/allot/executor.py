"""Python calls as tasks of a pool, behind the interface of `concurrent.futures`."""

import atexit
import concurrent.futures as futures
import itertools
import os
import secrets
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from types import TracebackType
from typing import Any, Literal, ParamSpec, TypeVar, cast

from allot import _unsent
from allot._call_store import CallStore, has_store
from allot._exit_code import has_failed
from allot._tracker import TaskFuture, Tracker
from allot.client import Client
from allot.model import TaskRequest

_P = ParamSpec("_P")
_T = TypeVar("_T")

_SET_BY_EXECUTOR = ["command", "script", "sleep_ms", "stdin", "stdout", "key", "followed"]
_SET_BY_EXECUTOR += ["fork_server"]
_NAME_CHARS = 100
# An exception that is caught drops its frames' executors, and the exit code often follows at once.
_DROP_S = 1.0


class Executor(futures.Executor):
    """Runs each call, or each chunk of a `map`, as one task in a process of its own.

    `tasks` is a lane, or a request with no command whose other fields every task gets. A token
    for one lane needs none. The tasks form a new job, whose name is in `job` and begins with the
    request's. `python` must be this version of Python on every peer, with cloudpickle and the
    libraries that the calls import.
    The program's own modules go through the pool's file store. So do calls and outcomes that are
    too large for a task, unless there is a `shared_folder` for them.
    After a fork, the child's calls form a job of their own.
    The modules in `preload` are imported once for many calls, so they must bear a fork.
    Each process runs `initializer(*initargs)` before its calls. At most `max_workers` run at once.
    A call is not refused for lacking what the program has changed in `fresh_modules`.

    A future raises what its call raised. For anything else it raises `AllotError`, whose code is
    "cannot_travel", "too_large", "task_failed", "output_lost" or one of the pool's.
    """

    def __init__(
        self,
        tasks: str | TaskRequest | None = None,
        client: Client | None = None,
        *,
        python: str = sys.executable,
        shared_folder: str | os.PathLike[str] | None = None,
        preload: Sequence[str] = (),
        max_workers: int | None = None,
        initializer: Callable[..., object] | None = None,
        initargs: Iterable[Any] = (),
        fresh_modules: Sequence[str] = (),
    ) -> None:
        try:
            from allot._caller import Caller
            from allot._changed_modules import SetUp
        except ModuleNotFoundError as error:
            raise ImportError("Executor needs cloudpickle: pip install cloudpickle") from error
        if tasks is None:
            client = client or Client()
            tasks = _only_lane(client)
        template = TaskRequest(tasks) if isinstance(tasks, str) else tasks
        if taken := [name for name in _SET_BY_EXECUTOR if getattr(template, name) is not None]:
            raise ValueError(f"an Executor's tasks cannot be given {', '.join(taken)}")
        if max_workers is not None:
            if max_workers < 1:
                raise ValueError("max_workers must be greater than 0")
            if template.max_running not in (None, max_workers):
                raise ValueError("max_workers and the request's max_running differ; give only one")
            template = replace(template, max_running=max_workers)
        if initializer is not None and not callable(initializer):
            raise TypeError("initializer must be a callable")
        fresh = (fresh_modules,) if isinstance(fresh_modules, str) else tuple(fresh_modules)
        set_up = SetUp(None if initializer is None else (initializer, tuple(initargs)), fresh)
        folder = None if shared_folder is None else Path(shared_folder).resolve(strict=True)
        client = client or Client()
        stores = has_store(client, template.lane)
        if template.at_most_once and folder is None and not stores:
            raise ValueError(
                "with at_most_once, an Executor needs a shared_folder or a file store:"
                " a large outcome lies on one peer, and a call cannot run again if that dies"
            )
        modules = [preload] if isinstance(preload, str) else list(preload)

        def new_tracker() -> Tracker:
            job = f"{template.job or 'python'}-{secrets.token_hex(6)}"
            request = replace(template, job=job)
            store = CallStore(client, template.lane, job) if stores else None
            caller = Caller(client, request, python, folder, modules, store, set_up)
            return Tracker(client, template.lane, job, caller)

        self._client = client
        self._lane = template.lane
        self._set_up = set_up
        # An executor may live wholly inside an `except` block.
        self._handled_at_start = sys.exc_info()[1]
        # These are promises to each call, which the pool can keep only for a task.
        self._may_chunk = not (template.time_limit_ms or template.retries or template.at_most_once)
        # An item's number is that of its task, and the rest of a chunk would run last.
        self._may_chunk &= template.after_each is None and template.max_running != 1
        self._new_tracker = new_tracker
        self._tracker = new_tracker()
        # A wrong URL, token or lane shows by now. Later the executor waits out any outage.
        client.jobs(template.lane, self.job)
        _executors.add(self)
        self._end_job_when_dropped()

    def _end_job_when_dropped(self) -> None:
        weakref.finalize(self, _drop_soon, self._tracker).atexit = False  # type: ignore[misc]

    @property
    def job(self) -> str:
        return self._tracker.job

    def submit(
        self, fn: Callable[_P, _T], /, *args: _P.args, **kwargs: _P.kwargs
    ) -> futures.Future[_T]:
        """Pickles the call now, and sends it in the background.

        The future can be cancelled until it is done, which kills a task that has started.
        """
        return self._tracker.add(_name(fn), (fn, args, kwargs))

    @staticmethod
    def task_id(future: futures.Future[Any]) -> str | None:
        """The id of a future's task, or None until the pool has accepted it."""
        return cast(TaskFuture[Any], future).task_id

    def map(
        self,
        fn: Callable[..., _T],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int | None = None,
        **options: Any,
    ) -> Iterator[_T]:
        """Short calls share a task, but each has its own outcome and copy of the function.

        A `chunksize` makes one task of so many calls. They share one copy, as in a local pool, and
        the first of them to raise ends the task.
        """
        if chunksize is not None and chunksize < 1:
            raise ValueError("chunksize must be at least 1")
        try:
            return self._map(fn, iterables, timeout, chunksize, options)
        except BaseException:
            self._tracker.break_off()
            raise

    def _map(
        self,
        fn: Callable[..., _T],
        iterables: Sequence[Iterable[Any]],
        timeout: float | None,
        chunksize: int | None,
        options: dict[str, Any],
    ) -> Iterator[_T]:
        if chunksize is None and self._may_chunk and not options:
            from allot._map import Map

            rows = zip(*iterables, strict=False)
            chunks_of = Map(self._tracker, self._client, self._lane, _name(fn))
            return chunks_of.start(fn, rows, timeout, self._set_up)
        if chunksize in (None, 1):
            return super().map(fn, *iterables, timeout=timeout, **options)

        def call_each(chunk: list[tuple[Any, ...]]) -> list[_T]:
            return [fn(*args) for args in chunk]

        call_each.__name__ = _name(fn)
        vars(call_each)["__wrapped__"] = fn
        rows = zip(*iterables, strict=False)
        chunks = iter(lambda: list(itertools.islice(rows, chunksize)), [])
        lists = super().map(call_each, chunks, timeout=timeout, **options)
        return (value for values in lists for value in values)

    def seal(self) -> None:
        """Takes no more calls, so that the job can end, and another program's followers start."""
        self._tracker.seal()

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """`cancel_futures` also kills the calls that have started.

        If an exception has led here, as through `with` or `finally`, the job fails.
        """
        error = sys.exc_info()[1]
        is_clean_exit = isinstance(error, SystemExit) and not error.code
        # A generator that is read no further is like a loop that ends by `break`.
        is_clean_exit |= isinstance(error, GeneratorExit) and not has_failed()
        if error is not None and error is not self._handled_at_start and not is_clean_exit:
            self._tracker.break_off()
        self._tracker.close(wait=wait, cancel=cancel_futures)

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> Literal[False]:
        """Ctrl-C reaches no peer, so it cancels here what it would interrupt in a local pool."""
        try:
            self.shutdown(cancel_futures=isinstance(error, KeyboardInterrupt))
        except KeyboardInterrupt:
            self.shutdown(cancel_futures=True)
            raise
        return False


_executors: weakref.WeakSet[Executor] = weakref.WeakSet()


def _drop_soon(tracker: Tracker) -> None:
    if tracker.may_grow:
        timer = threading.Timer(_DROP_S, lambda: tracker.drop(has_failed=has_failed()))
        timer.daemon = True
        # No thread starts once the program exits, which then closes the job.
        with suppress(RuntimeError):
            timer.start()
    else:
        tracker.drop(has_failed=False)


def _start_afresh() -> None:
    """A child of a fork has none of the threads, and would use the same keys as its parent."""
    for tracker in list(_unsent.by_job.values()):
        tracker.leave_to_parent()
    for executor in _executors:
        inherited, executor._tracker = executor._tracker, executor._new_tracker()
        executor._tracker.closed = inherited.closed
        executor._end_job_when_dropped()


@atexit.register
def _close_jobs() -> None:
    """A program need not shut its executors down. Only one that is killed leaves its jobs open."""
    for tracker in list(_unsent.by_job.values()):
        tracker.close_at_exit(has_crashed=has_failed())


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_start_afresh)


def _only_lane(client: Client) -> str:
    names, node = [], client.lanes()
    while lanes := node.get("lanes"):
        if len(lanes) > 1:
            raise ValueError("the token has several lanes, so name one, as in Executor('batch')")
        ((name, node),) = lanes.items()
        names.append(name)
    return "/".join(names)


def _name(fn: object) -> str:
    return str(getattr(fn, "__name__", type(fn).__name__))[:_NAME_CHARS]
