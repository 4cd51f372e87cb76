"""The caller's side of a call: turns it into a task, and the task's result into its outcome."""

import base64
import hashlib
import os
import pickle
import secrets
import sys
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

from allot import _call_pickle, _parcel, _preload, _program
from allot._call_pickle import PickledCall
from allot._parcel import Pieces
from allot._pickler import load_value
from allot.client import Client
from allot.model import AllotError, Task, TaskRequest, is_cut

_MAX_TASK_BYTES = 256 << 10
_LONGEST_DURABLE_LINE = len(base64.b64encode(bytes(_parcel.DURABLE_BYTES)))
_FOLDER_ADVICE = "give the Executor a shared_folder, or pass the name of a file"
_PROGRAM_DIGEST = hashlib.sha256(_program.SOURCE).hexdigest()
# Python draws a seed for the hashes of text in each process, but a forked pool's workers share one.
_HASH_SEED = os.environ.get("PYTHONHASHSEED", "")
if not _HASH_SEED.isdigit():
    _HASH_SEED = str(secrets.randbits(32))


class RemoteTraceback(Exception):  # noqa: N818
    """The text of a traceback on a peer. It is the last cause of what a future raises."""


Outcome = tuple[Any, BaseException | None]


class ChunkOutcome(NamedTuple):
    """What the calls that a chunk began returned or raised, and how many would fit another."""

    each: list[Outcome]
    fitting: int


@dataclass(frozen=True)
class Call:
    """A task's first key, and the classes that went with each of its calls."""

    key: str
    definitions: list[list[type]]


def unpicklable(name: str, cause: Exception) -> AllotError:
    error = AllotError("cannot_travel", f"the call of {name} cannot be pickled: {cause!r}")
    error.__cause__ = cause
    return error


class Caller:
    """The calls of one executor, which differ only in their keys and what they call."""

    def __init__(
        self,
        client: Client,
        template: TaskRequest,
        python: str,
        folder: Path | None,
        preload: Sequence[str] = (),
    ) -> None:
        self._client = client
        self._folder = folder
        self._preload = preload
        env = {"PYTHONPATH": _own_import_path(), "PYTHONHASHSEED": _HASH_SEED}
        env |= template.env or {}
        self._template = replace(template, command=[python, "-c", _program.BOOT], env=env)
        # The slack is for the function's name, the key and the envelope.
        self._room = (
            _MAX_TASK_BYTES - len(_program.SOURCE) - len(f"{self._template}{folder}") - 1024
        )

    @staticmethod
    def pickle(name: str, call: tuple[object, object, object]) -> PickledCall:
        try:
            return PickledCall(_call_pickle.dumps(call))
        except Exception as error:
            raise unpicklable(name, error) from error

    def pack(self, key: str, name: str, calls: Sequence[PickledCall]) -> tuple[Call, TaskRequest]:
        """`name` is only shown, as the command's last word. It raises if they are too large."""
        items: list[Pieces] = []
        named: set[str] = set()
        last = None
        for head, arguments, modules in calls:
            items += Pieces() if head is last else head.pieces, Pieces([arguments])
            named |= modules if head is last else modules | head.modules
            last = head
        stem = self._stem(key)
        try:
            parcel = _parcel.pack(items, self._room, stem and f"{stem}.call")
        except _parcel.TooLargeError as error:
            size = f"has {error.args[0]:,} bytes compressed, and the limit is {self._room:,}"
            raise AllotError("too_large", f"the call of {name} {size}; {_FOLDER_ADVICE}") from None
        preloaded = [*self._preload, *_preload.choose(frozenset(named))]
        server = hashlib.sha256(f"{_PROGRAM_DIGEST}{preloaded}".encode()).hexdigest()[:32]
        task = _program.SOURCE, preloaded, sys.implementation.cache_tag, key, parcel, stem
        request = replace(
            self._template,
            key=key,
            command=[*(self._template.command or ()), name],
            # Any Python 3 can read this much, and then say if its version differs.
            stdin=pickle.dumps(task, protocol=4),
            fork_server=server,
        )
        return Call(key, [call.head.definitions for call in calls]), request

    def is_at_hand(self, task: Task) -> bool:
        """Whether the task's result has the outcome, or says that there is none."""
        result = task.result
        assert result is not None
        if result.exit_code not in (0, 1):
            return True
        last_line = result.output.rpartition("\n")[2]
        is_whole = not is_cut(result.output) or len(last_line) <= _LONGEST_DURABLE_LINE
        return is_whole and not result.output_lost

    def outcome(self, call: Call, task: Task) -> ChunkOutcome:
        """It raises if there is no such thing to be had."""
        result = task.result
        assert result is not None
        where = f"task {task.id}" + (f" on {result.host}" if result.host else "")
        if result.slowing:
            where += f" (which {result.slowing})"
        if result.exit_code not in (0, 1):
            raise _failure(task, where)
        printed = result.output.encode() if self.is_at_hand(task) else self._client.output(task.id)
        stem = self._stem(call.key)
        try:
            parcel = base64.b64decode(printed.rpartition(b"\n")[2], validate=True)
        except ValueError:
            parcel = b""
        if not parcel or b"\n" not in printed:
            raise _failure(task, where)
        try:
            fitting, *items = _parcel.unpack(parcel, stem and f"{stem}.{result.attempt}")
        except Exception as error:
            raise _not_loaded(where, error) from error
        each = zip(items[::2], items[1::2], call.definitions, strict=False)
        return ChunkOutcome([_load(where, *one) for one in each], int(bytes(fitting)))

    def clean_up(self, call: Call, attempts: int) -> None:
        if stem := self._stem(call.key):
            for suffix in ("call", *range(1, attempts + 1)):
                with suppress(OSError):
                    Path(f"{stem}.{suffix}").unlink()

    def _stem(self, key: str) -> str | None:
        return str(self._folder / key.replace("/", "_")) if self._folder else None


def early_outcomes(task_id: str, printed: bytes, calls: Sequence[PickledCall]) -> list[Outcome]:
    """Those that a chunk printed when its time was up."""
    _, *items = _parcel.unpack(base64.b64decode(printed), None)
    each = zip(items[::2], items[1::2], (call.head.definitions for call in calls), strict=False)
    return [_load(f"task {task_id}", *one) for one in each]


def _own_import_path() -> str:
    """Where this program finds modules besides its Python's own, such as the script's folder."""
    folders = (Path(entry).absolute() for entry in sys.path)
    prefixes = (sys.prefix, sys.base_prefix)
    return os.pathsep.join(
        str(folder)
        for folder in folders
        if not any(folder.is_relative_to(Path(prefix, "lib")) for prefix in prefixes)
    )


def _load(where: str, failure: memoryview, value: memoryview, definitions: list[type]) -> Outcome:
    cause: BaseException | None = None
    try:
        if not failure:
            return load_value(value, definitions), None
        kind, content, text = pickle.loads(failure)
        cause = RemoteTraceback(f"{where}\n{text}".rstrip()) if text else None
        if kind == "raised":
            return None, _linked(content, definitions, cause)
        advice = f"; {_FOLDER_ADVICE}" if kind == "too_large" else ""
        error = AllotError(kind, f"{where}: {content}{advice}")
    except Exception as trouble:
        error, cause = _not_loaded(where, trouble), cause or trouble
    error.__cause__ = cause
    return None, error


def _not_loaded(where: str, error: Exception) -> AllotError:
    return AllotError("cannot_travel", f"{where}: its outcome cannot be loaded here: {error!r}")


def _linked(
    pickles: list[bytes], definitions: list[type], remote: BaseException | None
) -> BaseException:
    """The exception with its causes, after the last of which comes the peer's traceback."""
    first: BaseException = load_value(pickles[0], definitions)
    chain = [first]
    with suppress(Exception):
        chain.extend(load_value(each, definitions) for each in pickles[1:])
    for error, cause in zip(chain, [*chain[1:], remote], strict=True):
        object.__setattr__(error, "__cause__", cause)
    return first


def _failure(task: Task, where: str) -> AllotError:
    assert task.result is not None
    result = task.result
    ending = "was lost" if task.state == "lost" else f"ended with exit code {result.exit_code}"
    cause = f"{where} {ending} before the call returned"
    if result.reason:
        cause += f": {result.reason}"
    return AllotError("task_failed", f"{cause}\n{result.stderr}".rstrip())
