"""Makes a task's calls on a peer, and prints their outcomes. Part of `_program`.

A task has one call, or a chunk of those of a `map`. Each is two items of a parcel: its pickle,
which is empty if it is the one before, and its arguments, if they are not in that pickle. Each
outcome is two items too: how it failed, which is empty if it did not, and its value.
"""

import atexit
import binascii
import contextlib
import gc
import os
import pickle
import sys
import threading
import time
import traceback
import zlib
from typing import Any, BinaryIO

import cloudpickle

from allot._folder import WorkingFolder, stand_in_for_data
from allot._parcel import (
    CALL_FOLDER,
    COMPARED,
    DURABLE_BYTES,
    IN_STORE,
    MARKED,
    OUTCOME_FILE,
    Pieces,
    TooLargeError,
    pack,
    split,
    unpack,
    write_shared,
)
from allot._pickler import dump_value, load_value

MAX_OUTCOME_BYTES = 6_000_000
_LINGER_S = 2
# A chunk begins no call after this long, unless its own start took over an eighth of that.
_CHUNK_S = 0.2
_CHUNK_PER_START = 8
_LONGEST_CHUNK_S = 5.0
# Printed twice, and with one more of the largest size, these fit the output that a peer keeps.
_CHUNK_OUTCOME_BYTES = 140_000
# Each call's copy of its globals refers to itself, so only a collection frees it.
_GARBAGE_BYTES = 1_000_000

_Outcome = tuple[Pieces, Pieces]


def _failed(kind: str, content: object, text: str = "") -> _Outcome:
    return Pieces([pickle.dumps((kind, content, text))]), Pieces()


def _not_loaded(error: Exception) -> _Outcome:
    cause = f"its peer cannot load the call: {error!r}"
    return _failed("cannot_travel", cause, traceback.format_exc())


class Loader:
    """Each call gets its own copy of the function, unless an initializer has set that up."""

    def __init__(self, folder: WorkingFolder | None) -> None:
        self._folder = folder
        self._kept: Any = None
        self._comparison: Any = None
        self._failure: _Outcome | None = None

    def load(self, call: memoryview, arguments: memoryview) -> tuple[Any, ...]:
        if not (loaded := self._kept):
            # Or else a chunk's second call would get the classes of its first, as that left them.
            cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.clear()
            if call[-1:] == COMPARED and not self._comparison:
                size = int.from_bytes(call[-5:-1], "little")
                source, *expected = pickle.loads(call[-5 - size :])
                names: dict[str, Any] = {"__name__": "allot"}
                exec(zlib.decompress(source), names)
                self._comparison = names["Comparison"](*expected)
            loaded = pickle.loads(call)
        (function, args, kwargs, set_up), definitions, *_, checks = loaded
        if set_up and not self._kept:
            self._kept = loaded
            try:
                if not self._comparison:
                    set_up[0](*set_up[1])
                elif lack := self._comparison.set_up(set_up[0], *set_up[1]):
                    self._failure = _failed(
                        "cannot_travel", f"the call would lack a change: {lack}"
                    )
            except (Exception, SystemExit) as error:
                cause = f"its initializer raised {error!r}"
                self._failure = _failed("task_failed", cause, traceback.format_exc())
        args = load_value(arguments, definitions) if arguments else args
        return function, args, kwargs, definitions, checks, self._folder

    def checked(self, outcomes: list[_Outcome], has_ended: bool) -> list[_Outcome]:
        """For what Python has not seen. It takes long, so all of a chunk are refused together."""
        folder = self._folder
        if not folder or self._failure:
            return outcomes
        lack = (has_ended and folder.lack()) or folder.missed_outside_python()
        return [_failed("cannot_travel", lack)] * len(outcomes) if lack else outcomes

    def run(self, loaded: tuple[Any, ...]) -> _Outcome:
        outcome = self._failure or _call(*loaded)
        folder = self._folder
        if folder and folder.may_have_changed and not self._failure and (lack := folder.lack()):
            raised = pickle.loads(outcome[0][0])[2] if outcome[0] else ""
            self._failure = _failed("cannot_travel", lack, raised)
        return self._failure or outcome


def _call(
    function: Any,
    args: Any,
    kwargs: Any,
    definitions: list[type],
    checks: Any,
    folder: WorkingFolder | None,
) -> _Outcome:
    """`_checks` says what a check is."""
    # A child that the call forks ends as it would in a script, and has no say in the outcome.
    caller = os.getpid()
    try:
        if checks:
            checks = [check(*arguments) for check, *arguments in checks]
            list(map(next, checks))
        try:
            value = function(*args, **kwargs)
        except BaseException as error:
            if os.getpid() != caller:
                raise
            frames = error.__traceback__ and error.__traceback__.tb_next
            text = "".join(traceback.format_exception(type(error), error, frames))
            return _raised(error, text, definitions)
        if os.getpid() != caller:
            sys.exit()
        marks = folder.misses() if folder else []
        for check in checks:
            marks += check
    except Exception as error:
        if os.getpid() != caller:
            raise
        return _failed("cannot_travel", str(error))
    try:
        pieces = dump_value((value, marks) if marks else value, definitions)
    except Exception as error:
        return _failed("cannot_travel", f"its return value cannot be pickled: {error!r}")
    if marks:
        pieces.write(MARKED)
    return Pieces(), pieces


def _raised(error: BaseException, text: str, definitions: list[type]) -> _Outcome:
    """The exception, and then each of its causes as far as they can be pickled."""
    chain: list[bytes] = []
    seen: set[int] = set()
    link: BaseException | None = error
    while link is not None and id(link) not in seen:
        seen.add(id(link))
        try:
            chain.append(b"".join(dump_value(link, definitions)))
        except Exception as failure:
            if not chain:
                message = f"it raised {error!r}, which cannot be pickled: {failure!r}"
                return _failed("cannot_travel", message, text)
            break
        link = link.__cause__
    return _failed("raised", chain, text)


class _Cutoff:
    """Ends a chunk early, so that its other calls need not wait behind a long one.

    When its time is up, it prints the outcomes before the last call that has begun. The caller
    need not wait for those either, and sends the calls after that one again.
    """

    def __init__(self, reply: BinaryIO, loader: Loader) -> None:
        self._reply, self._loader = reply, loader
        self._lock = threading.Lock()
        self._begun = 0
        self._earlier: list[_Outcome] = []
        self._timer: threading.Timer | None = None
        self._is_over = False
        self._began_at = time.monotonic()
        self._seconds = _CHUNK_S

    def admits_another(self, outcomes: list[_Outcome]) -> bool:
        if not self._begun:
            start_s = time.process_time()
            self._seconds = min(max(_CHUNK_S, _CHUNK_PER_START * start_s), _LONGEST_CHUNK_S)
            self._began_at, self._begun = time.monotonic(), 1
            self._timer = _after(self._seconds, self._close)
            return True
        with self._lock:
            if not self._is_over:
                self._begun += 1
                self._earlier.append(outcomes[-1])
            return not self._is_over

    def _close(self) -> None:
        with self._lock:
            self._is_over = True
        earlier = self._loader.checked(self._earlier, False)
        text = binascii.b2a_base64(_pack_outcomes(earlier, 0, None), newline=False) + b";"
        while text:
            text = text[os.write(self._reply.fileno(), text) :]

    def end(self) -> int:
        """Returns how many such calls would surely fit a chunk."""
        if self._timer:
            self._timer.cancel()
            self._timer.join()
        part = self._seconds / 2 / max(time.monotonic() - self._began_at, self._seconds / 2)
        return int(self._begun * part)


def call_each(items: list[memoryview], cutoff: _Cutoff | None, loader: Loader) -> list[_Outcome]:
    outcomes: list[_Outcome] = []
    call, size, garbage = items[0], 0, 0
    items.reverse()
    while items and not (cutoff and size > _CHUNK_OUTCOME_BYTES):
        if garbage > _GARBAGE_BYTES:
            garbage = 0
            gc.collect()
        call = items.pop() or call
        garbage += len(call)
        loaded = None
        try:
            loaded = loader.load(call, items.pop())
        except Exception as error:
            failure, value = _not_loaded(error)
        if not items:
            call.release()
        if cutoff and not cutoff.admits_another(outcomes):
            break
        if loaded:
            failure, value = loader.run(loaded)
        del loaded
        # The pieces may refer to memory that the next call changes.
        outcomes.append((failure, Pieces([b"".join(value)]) if items else value))
        size += failure.size + value.size + 16
    return loader.checked(outcomes, True)


def _enter_empty_folder() -> None:
    """A call must not find the executor's own files among those that it makes."""
    scratch = os.environ["ALLOT_SCRATCH"]
    os.mkdir(folder := f"{scratch}/work", 0o700)  # noqa: PTH102
    for name in "HOME", "TMPDIR", "PWD":
        if os.environ.get(name) == scratch:
            os.environ[name] = folder
    if os.getcwd() == scratch:  # noqa: PTH109
        os.chdir(folder)


def _leave_for_store(data: Pieces) -> bytes:
    with open(f"{os.environ['ALLOT_SCRATCH']}/{OUTCOME_FILE}", "wb") as file:  # noqa: PTH123
        file.writelines(data)
    return IN_STORE


def _read_from_store(size: int) -> list[memoryview]:
    import mmap

    data = memoryview(mmap.mmap(-1, size, access=mmap.ACCESS_COPY))
    start = part = 0
    while start < size:
        with open(f"{os.environ['ALLOT_SCRATCH']}/{CALL_FOLDER}/{part}", "rb") as file:  # noqa: PTH123
            start += file.readinto(data[start:])
        part += 1
    return split(data)


def _pack_outcomes(
    outcomes: list[_Outcome], fitting: int, stem: str | None, stored_from: int = 0
) -> bytes:
    """If the last is too large, and has nowhere to go, it is replaced."""
    items = [Pieces([b"%d" % fitting]), *(item for outcome in outcomes for item in outcome)]
    if stem:
        file = f"{stem}.{os.environ['ALLOT_ATTEMPT']}"
        return pack(items, DURABLE_BYTES, lambda data: write_shared(data, file))
    if stored_from:
        return pack(items, stored_from, _leave_for_store)
    try:
        return pack(items, MAX_OUTCOME_BYTES + sum(8 + item.size for item in items[:-2]), None)
    except TooLargeError as error:
        size = f"{error.args[0]:,} bytes compressed, and the limit is {MAX_OUTCOME_BYTES:,}"
        outcomes[-1] = _failed("too_large", f"its outcome has {size}")
        return _pack_outcomes(outcomes, fitting, stem)


def serve(
    version: str,
    key: str,
    parcel: bytes,
    stem: str | None,
    stored_from: int,
    hides_files: bool,
    folder: list[str] | None,
) -> int:
    """Prints the outcomes as the last line, and returns the exit code.

    All that the calls print goes to standard error. Outcomes of `stored_from` bytes go to the file
    store, unless that is 0. `folder` has the path and some names of the program's, unless the task
    has chosen its own.
    """
    reply = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    if hides_files:
        _enter_empty_folder()
    cutoff = None
    if version != (here := sys.implementation.cache_tag):
        cause = f"the caller has {version}, but {sys.executable} is {here}"
        outcomes = [_failed("cannot_travel", cause)]
    else:
        try:
            stand_in_for_data()
            if parcel.startswith(IN_STORE):
                items = _read_from_store(int(parcel[1:]))
            else:
                items = unpack(parcel, stem and f"{stem}.call")
        except Exception as error:
            outcomes = [_not_loaded(error)]
        else:
            loader = Loader(WorkingFolder(*folder) if folder else None)
            # Under another key this is a rerun, for which nobody would send the rest.
            if len(items) > 2 and os.environ["ALLOT_TASK_KEY"].startswith(key):
                cutoff = _Cutoff(reply, loader)
            outcomes = call_each(items, cutoff, loader)
    parcel = _pack_outcomes(outcomes, cutoff.end() if cutoff else 0, stem, stored_from)
    with reply:
        reply.write(b"\n" + binascii.b2a_base64(parcel, newline=False))
    failures = [pickle.loads(failure[0]) for failure, _ in outcomes if failure]
    for _kind, content, text in failures:
        with contextlib.suppress(Exception):
            print(text.rstrip() or content, file=sys.stderr)
    code = int(bool(failures))
    if threading.active_count() > 1:
        _after(_LINGER_S, _leave_threads, code)
    return code


def _after(seconds: float, function: Any, *args: object) -> threading.Timer:
    import _signal  # type: ignore[import-not-found]

    timer = threading.Timer(seconds, function, args)
    timer.daemon = True
    # Or else its thread would take a signal that the call blocks.
    mask = _signal.pthread_sigmask(_signal.SIG_SETMASK, _signal.valid_signals())
    timer.start()
    _signal.pthread_sigmask(_signal.SIG_SETMASK, mask)
    return timer


def _leave_threads(exit_code: int) -> None:
    """Python waits for every thread that the call has left, and the outcome would wait with it."""
    others = set(threading.enumerate()) - {threading.main_thread()}
    if names := [thread.name for thread in others if not thread.daemon]:
        with contextlib.suppress(Exception):
            os.write(2, f"allot: the call has ended, so its threads end too: {names}\n".encode())
            _after(_LINGER_S, os._exit, exit_code)
            atexit._run_exitfuncs()
            sys.stdout.flush()
        os._exit(exit_code)
