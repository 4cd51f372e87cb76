"""How a call and its outcome travel, and the program that makes the call on a peer.

This file's text goes with every call, so a peer needs no allot package of the same version, or any.
It imports only cloudpickle and the standard library, and holds nothing that a peer does not need.
Each call pays for the imports, so it goes without pathlib, and loads hashlib only for a file.
"""

# ruff: noqa: PTH123

import base64
import io
import os
import pickle
import sys
import traceback
import zlib
from typing import Any

import cloudpickle

# A result holds this much output on three disks. More is kept only by the peer that ran the task.
_DURABLE_BYTES = 4096 // 4 * 3 - 8
MAX_OUTCOME_BYTES = 6_000_000


class TooLargeError(Exception):
    """Its argument is the size in bytes."""


class _Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
    def reducer_override(self, value: Any) -> Any:
        """Pickle calls an exception's class with `args`, which most constructors do not expect."""
        if not isinstance(value, BaseException):
            return super().reducer_override(value)
        classes = type(value).__mro__
        builtin: Any = next(each for each in classes if each.__module__ == "builtins")
        own = classes[: classes.index(builtin)]
        if any("__reduce__" in vars(each) or "__reduce_ex__" in vars(each) for each in own):
            return NotImplemented
        _, arguments, *state = builtin.__reduce__(value)
        slots = (name for each in own for name in vars(each).get("__slots__", ()))
        fields = {name: getattr(value, name) for name in slots if hasattr(value, name)}
        fields |= dict(*state, args=value.args)
        return _new_error, (type(value), builtin, arguments), fields, None, None, _set_fields


def _new_error(kind: Any, builtin: Any, arguments: Any) -> Any:
    error = builtin.__new__(kind, *arguments)
    builtin.__init__(error, *arguments)
    return error


def _set_fields(error: BaseException, fields: dict[str, Any]) -> None:
    for name, value in fields.items():
        object.__setattr__(error, name, value)


def dumps(value: object) -> bytes:
    file = io.BytesIO()
    _Pickler(file).dump(value)
    return file.getvalue()


def pack(data: bytes, room: int, file: str | None) -> bytes:
    """At most `room` bytes, which hold the data or, if it is too large, name it in the file."""
    packed = zlib.compress(data, 1)
    if len(packed) < room:
        return b"=" + packed
    if file is None:
        raise TooLargeError(len(packed))
    with open(file, "wb") as shared:
        shared.write(packed)
    return b"@" + _digest(packed)


def unpack(parcel: bytes, file: str | None) -> bytes:
    if parcel.startswith(b"="):
        return zlib.decompress(parcel[1:])
    with open(str(file), "rb") as shared:
        packed = shared.read()
    # Whoever else can write to the folder must not get their pickle loaded.
    if _digest(packed) != parcel[1:]:
        raise OSError(f"{file} was changed after it was written")
    return zlib.decompress(packed)


def _digest(data: bytes) -> bytes:
    import hashlib

    return hashlib.sha256(data).digest()


def _call(version: str, parcel: bytes, file: str | None) -> tuple[str, Any, str]:
    """The kind of outcome, its pickle or message, and the text of any traceback."""
    if version != (here := sys.implementation.cache_tag):
        return "cannot_travel", f"the caller has {version}, but {sys.executable} is {here}", ""
    try:
        function, args, kwargs = pickle.loads(unpack(parcel, file))
    except Exception as error:
        return "cannot_travel", f"its peer cannot load the call: {error!r}", traceback.format_exc()
    try:
        value = function(*args, **kwargs)
    except BaseException as error:
        frames = error.__traceback__ and error.__traceback__.tb_next
        return _raised(error, "".join(traceback.format_exception(type(error), error, frames)))
    try:
        return "returned", dumps(value), ""
    except Exception as error:
        return "cannot_travel", f"its return value cannot be pickled: {error!r}", ""


def _raised(error: BaseException, text: str) -> tuple[str, Any, str]:
    """The exception, and then each of its causes as far as they can be pickled."""
    chain: list[bytes] = []
    seen: set[int] = set()
    link: BaseException | None = error
    while link is not None and id(link) not in seen:
        seen.add(id(link))
        try:
            chain.append(dumps(link))
        except Exception as failure:
            if not chain:
                message = f"it raised {error!r}, which cannot be pickled: {failure!r}"
                return "cannot_travel", message, text
            break
        link = link.__cause__
    return "raised", chain, text


def serve(version: str, parcel: bytes, stem: str | None) -> None:
    """Prints the outcome as the last line. All else that is printed goes to standard error."""
    reply = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    kind, content, text = _call(version, parcel, stem and f"{stem}.call")
    room = _DURABLE_BYTES if stem else MAX_OUTCOME_BYTES
    file = stem and f"{stem}.{os.environ['ALLOT_ATTEMPT']}"
    try:
        parcel = pack(pickle.dumps((kind, content, text)), room, file)
    except TooLargeError as error:
        kind = "too_large"
        content = f"its outcome has {error.args[0]:,} bytes compressed, and the limit is {room:,}"
        parcel = pack(pickle.dumps((kind, content, "")), room, None)
    with reply:
        reply.write(b"\n" + base64.b64encode(parcel))
    if kind != "returned":
        sys.exit(text.rstrip() or content)
