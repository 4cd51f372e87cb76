"""The caller's side of a call: turns it into a task, and the task's result into its outcome."""

import base64
import functools
import hashlib
import json
import os
import pickle
import secrets
import sys
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

from allot import _arguments, _call_pickle, _checks, _parcel, _preload, _program
from allot._call_pickle import Head, PickledCall
from allot._call_store import CallStore
from allot._callee import MAX_OUTCOME_BYTES
from allot._changed_modules import PLAIN, ChangedModuleError, SetUp
from allot._local_modules import own_folders
from allot._marks import Marked
from allot._parcel import Pieces
from allot._pickler import load_value
from allot.client import Client
from allot.files import PackedSet
from allot.model import AllotError, Task, TaskRequest, is_cut

_MAX_TASK_BYTES = 256 << 10
# For a task's digests, and the pickle around its parcel.
_ENVELOPE_BYTES = 300
_NAMES_BYTES = 4_000
_AFTER_THE_CALL = "allot: the call has ended, so its threads end too"
_LONGEST_DURABLE_LINE = len(base64.b64encode(bytes(_parcel.DURABLE_BYTES)))
_FOLDER_ADVICE = "the pool has no file store, so give the Executor a shared_folder"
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
    """A task's first key, the heads of its calls without their pickles, and its modules."""

    key: str
    heads: list[Head]
    modules: PackedSet | None


def unpicklable(name: str, cause: Exception) -> AllotError:
    if isinstance(cause, ChangedModuleError):
        return AllotError("cannot_travel", f"the call of {name} would lack a change: {cause}")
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
        store: CallStore | None = None,
        set_up: SetUp = PLAIN,
    ) -> None:
        self._set_up = set_up
        self._client = client
        self._folder = folder
        self._preload = preload
        self._store = store
        own_files = template.send, template.collect, template.may_collect, template.input_from
        self._has_own_files = any(own_files)
        if template.cwd is not None and not self._has_own_files:
            template = replace(template, cwd=str(Path(template.cwd).absolute()))
        self._lacks_folder = not (self._has_own_files or template.cwd)
        self._stored_from = 0
        if store and not folder:
            # A call that cannot run again must not leave its outcome on one peer.
            self._stored_from = (
                _parcel.DURABLE_BYTES if template.at_most_once else MAX_OUTCOME_BYTES
            )
            globs = [*(template.may_collect or ()), _parcel.OUTCOME_FILE]
            template = replace(template, may_collect=globs)
        env = {"PYTHONPATH": os.pathsep.join(map(str, own_folders())), "PYTHONHASHSEED": _HASH_SEED}
        env |= template.env or {}
        self._template = replace(template, command=[python, "-c", _program.BOOT], env=env)
        fields = json.dumps(self._template.to_json())
        self._room = _MAX_TASK_BYTES - len(_program.SOURCE) - len(fields) - _ENVELOPE_BYTES

    def pickle(self, name: str, call: tuple[object, object, object]) -> PickledCall:
        try:
            return PickledCall(_call_pickle.dumps(call, self._set_up))
        except Exception as error:
            raise unpicklable(name, error) from error

    def may_mark(self, head: Head) -> bool:
        """Whether its peer may leave something for the caller to judge."""
        draws = any(check[0] is _checks.draws_in for check in head.checked)
        return self._lacks_folder or draws or bool(head.copied_generators)

    def pack(self, key: str, name: str, calls: Sequence[PickledCall]) -> tuple[Call, TaskRequest]:
        """`name` is only shown, as the command's last word. It raises if they are too large."""
        items: list[Pieces] = []
        named: set[str] = set()
        heads: list[Head] = []
        last = None
        for head, arguments, modules in calls:
            items += Pieces() if head is last else head.pieces, Pieces([arguments])
            named |= modules if head is last else modules | head.modules
            heads.append(heads[-1] if head is last else head._replace(pieces=Pieces()))
            last = head
        stem = self._stem(key)
        local = self._store.modules() if self._store else None
        sets = [*(self._template.send or ()), *([local.digest] if local else ())]
        argv = _arguments.as_text(tuple(map(str, sys.argv)))
        context = f"{_PROGRAM_DIGEST}{sets}"
        preloaded = [*self._preload, *_preload.choose(frozenset(named))]
        env = {_arguments.VARIABLE: argv}
        folder = [calls[0].head.folder] if self._lacks_folder else None
        room = self._room - len(ascii((env, name, key, key, stem, preloaded, folder)))

        def spill(data: Pieces) -> bytes:
            if stem or not self._store:
                return _parcel.write_shared(data, f"{stem}.call")
            sets.append(self._store.store_call(data))
            return _parcel.IN_STORE + b"%d" % data.size

        try:
            parcel = _parcel.pack(items, room, spill if stem or self._store else None)
        except _parcel.TooLargeError as error:
            size = f"has {error.args[0]:,} bytes compressed, and the limit is {room:,}"
            raise AllotError("too_large", f"the call of {name} {size}; {_FOLDER_ADVICE}") from None
        if folder and len(parcel) + _NAMES_BYTES < room:
            folder += _names_in(folder[0])
        server = hashlib.sha256(f"{context}{preloaded}".encode()).hexdigest()[:32]
        task = _program.SOURCE, preloaded, sys.implementation.cache_tag, key, parcel, stem
        request = replace(
            self._template,
            key=key,
            command=[*(self._template.command or ()), name],
            # Any Python 3 can read this much, and then say if its version differs.
            stdin=pickle.dumps(
                (*task, self._stored_from, bool(sets) and not self._has_own_files, folder),
                protocol=4,
            ),
            env={**(self._template.env or {}), **env},
            fork_server=server,
            send=sets or None,
        )
        return Call(key, heads, local), request

    def store_modules(self, call: Call, client: Client) -> None:
        """Comes before its task is sent."""
        if self._store and call.modules:
            self._store.store_modules(call.modules, client)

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
            if self._store and parcel == _parcel.IN_STORE:
                if result.files is None:
                    raise _failure(task, where)
                fitting, *items = _parcel.split(self._store.outcome(result.files))
            else:
                fitting, *items = _parcel.unpack(parcel, stem and f"{stem}.{result.attempt}")
        except AllotError:
            raise
        except Exception as error:
            raise _not_loaded(where, error) from error
        # A call that raised has printed its traceback too, which its future has.
        if result.exit_code == 0 and result.stderr:
            with suppress(Exception):
                print(result.stderr.partition(_AFTER_THE_CALL)[0], end="", file=sys.stderr)
        each = zip(items[::2], items[1::2], call.heads, strict=False)
        return ChunkOutcome([_load(where, *one) for one in each], int(bytes(fitting)))

    def clean_up(self, call: Call, attempts: int) -> None:
        if stem := self._stem(call.key):
            for suffix in ("call", *range(1, attempts + 1)):
                with suppress(OSError):
                    Path(f"{stem}.{suffix}").unlink()

    def _stem(self, key: str) -> str | None:
        return str(self._folder / key.replace("/", "_")) if self._folder else None


def _names_in(folder: str) -> list[str]:
    try:
        return _some_names_in(folder, Path(folder).stat().st_mtime_ns)
    except OSError:
        return []


@functools.lru_cache(maxsize=1)
def _some_names_in(folder: str, _changed_ns: int) -> list[str]:
    """As many as each task can afford."""
    names, size = [], 0
    with os.scandir(folder) as entries:
        for entry in entries:
            if (size := size + len(os.fsencode(entry.name)) + 8) > _NAMES_BYTES:
                break
            names.append(entry.name)
    return names


def early_outcomes(task_id: str, printed: bytes, calls: Sequence[PickledCall]) -> list[Outcome]:
    """Those that a chunk printed when its time was up."""
    _, *items = _parcel.unpack(base64.b64decode(printed, validate=True), None)
    each = zip(items[::2], items[1::2], (call.head for call in calls), strict=False)
    return [_load(f"task {task_id}", *one) for one in each]


def _load(where: str, failure: memoryview, value: memoryview, head: Head) -> Outcome:
    cause: BaseException | None = None
    try:
        if not failure:
            loaded = load_value(value, head.definitions)
            if value[-1:] == _parcel.MARKED:
                loaded = Marked(loaded[0], loaded[1], where, head.folder, head.copied_generators)
            return loaded, None
        kind, content, text = pickle.loads(failure)
        cause = RemoteTraceback(f"{where}\n{text}".rstrip()) if text else None
        if kind == "raised":
            return None, _linked(content, head.definitions, cause)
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
