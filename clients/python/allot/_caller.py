"""The caller's side of a call: turns it into a task, and the task's result into its outcome."""

import base64
import inspect
import io
import os
import pickle
import secrets
import sys
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from allot import _call_pickle, _callee
from allot.client import Client
from allot.model import AllotError, Task, TaskRequest, is_cut

_MAX_TASK_BYTES = 256 << 10
_LONGEST_DURABLE_LINE = len(base64.b64encode(bytes(_callee.DURABLE_BYTES)))
_FOLDER_ADVICE = "give the Executor a shared_folder, or pass the name of a file"
_SOURCE = zlib.compress(inspect.getsource(_callee).encode())
_BOOT = (
    "import pickle,sys,zlib;s,*a=pickle.load(sys.stdin.buffer);"
    "exec(compile(zlib.decompress(s),'<allot>','exec'));serve(*a)"
)
# Python draws a seed for the hashes of text in each process, but a forked pool's workers share one.
_HASH_SEED = os.environ.get("PYTHONHASHSEED", "")
if not _HASH_SEED.isdigit():
    _HASH_SEED = str(secrets.randbits(32))


class RemoteTraceback(Exception):  # noqa: N818
    """The text of a traceback on a peer. It is the last cause of what a future raises."""


@dataclass(frozen=True)
class Call:
    """A call's first key, and the classes that went with it."""

    key: str
    definitions: list[type]

    def loads(self, data: bytes) -> Any:
        definitions = self.definitions

        class Unpickler(pickle.Unpickler):
            def persistent_load(self, place: int) -> object:
                return definitions[place]

        return Unpickler(io.BytesIO(data)).load()[0]


class Caller:
    """The calls of one executor, which differ only in their keys and what they call."""

    def __init__(
        self, client: Client, template: TaskRequest, python: str, folder: Path | None
    ) -> None:
        self._client = client
        self._folder = folder
        env = {"PYTHONPATH": _own_import_path(), "PYTHONHASHSEED": _HASH_SEED}
        env |= template.env or {}
        self._template = replace(template, command=[python, "-c", _BOOT], env=env)
        # The slack is for the function's name, the key and the envelope.
        self._room = _MAX_TASK_BYTES - len(_SOURCE) - len(f"{self._template}{folder}") - 1024

    def pack(
        self, key: str, name: str, call: tuple[Callable[..., Any], Any, Any]
    ) -> tuple[Call, TaskRequest]:
        """`name` is only shown, as the command's last word. It raises if the call cannot travel."""
        try:
            data, definitions = _call_pickle.dumps(call)
        except Exception as error:
            cause = f"the call of {name} cannot be pickled: {error!r}"
            raise AllotError("cannot_travel", cause) from error
        stem = self._stem(key)
        try:
            parcel = _callee.pack(data, self._room, stem and f"{stem}.call")
        except _callee.TooLargeError as error:
            size = f"has {error.args[0]:,} bytes compressed, and the limit is {self._room:,}"
            raise AllotError("too_large", f"the call of {name} {size}; {_FOLDER_ADVICE}") from None
        # Any Python 3 can read this much, and then say if its version differs.
        stdin = pickle.dumps((_SOURCE, sys.implementation.cache_tag, parcel, stem), protocol=4)
        command = [*(self._template.command or ()), name]
        request = replace(self._template, key=key, command=command, stdin=stdin)
        return Call(key, definitions), request

    def is_at_hand(self, task: Task) -> bool:
        """Whether the task's result has the outcome, or says that there is none."""
        result = task.result
        assert result is not None
        if result.exit_code not in (0, 1):
            return True
        last_line = result.output.rpartition("\n")[2]
        is_whole = not is_cut(result.output) or len(last_line) <= _LONGEST_DURABLE_LINE
        return is_whole and not result.output_lost

    def outcome(self, call: Call, task: Task) -> tuple[Any, BaseException | None]:
        """What the call returned or raised. It raises if there is no such thing to be had."""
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
        remote = None
        try:
            data = _callee.unpack(parcel, stem and f"{stem}.{result.attempt}")
            kind, content, text = pickle.loads(data)
            remote = RemoteTraceback(f"{where}\n{text}".rstrip()) if text else None
            if kind == "returned":
                return call.loads(content), None
            if kind == "raised":
                return None, _linked(call, content, remote)
        except Exception as error:
            cause = f"{where}: its outcome cannot be loaded here: {error!r}"
            raise AllotError("cannot_travel", cause) from remote or error
        advice = f"; {_FOLDER_ADVICE}" if kind == "too_large" else ""
        raise AllotError(kind, f"{where}: {content}{advice}") from remote

    def clean_up(self, call: Call, attempts: int) -> None:
        if stem := self._stem(call.key):
            for suffix in ("call", *range(1, attempts + 1)):
                with suppress(OSError):
                    Path(f"{stem}.{suffix}").unlink()

    def _stem(self, key: str) -> str | None:
        return str(self._folder / key.replace("/", "_")) if self._folder else None


def _own_import_path() -> str:
    """Where this program finds modules besides its Python's own, such as the script's folder."""
    folders = (Path(entry).absolute() for entry in sys.path)
    prefixes = (sys.prefix, sys.base_prefix)
    return os.pathsep.join(
        str(folder)
        for folder in folders
        if not any(folder.is_relative_to(Path(prefix, "lib")) for prefix in prefixes)
    )


def _linked(call: Call, pickles: list[bytes], remote: RemoteTraceback | None) -> BaseException:
    """The exception with its causes, after the last of which comes the peer's traceback."""
    first: BaseException = call.loads(pickles[0])
    chain = [first]
    with suppress(Exception):
        chain.extend(call.loads(each) for each in pickles[1:])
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
