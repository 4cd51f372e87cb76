"""How pickles travel: inside a task or its output, or in files. Part of `_program`."""

# ruff: noqa: PTH120, PTH123

import contextlib
import os
import struct
import threading
import zlib
from collections.abc import Callable, Sequence
from typing import Any

# A result holds this much output on three disks. More is kept only by the peer that ran the task.
DURABLE_BYTES = 4096 // 4 * 3 - 8
# zlib does 30 MB a second, and a disk far more. So it is tried only if the file may be spared.
_LIKELY_SHRINKING = 8
_BLOCK_BYTES = 4 << 20
# What goes by the file store has these names in a task's scratch folder.
MODULES_FOLDER, CALL_FOLDER, OUTCOME_FILE = ".allot-modules", ".allot-call", ".allot-outcome"
IN_STORE = b"&"
# It ends a call's pickle if a comparison and its length follow that.
COMPARED = b"!"
# It ends an outcome's pickle if that has marks beside the value.
MARKED = b"!"
# It lists the data files that stay behind, among the sent modules.
LEFT_BEHIND = ".left-behind"


class TooLargeError(Exception):
    """Its argument is the size in bytes."""


class Pieces(list[Any]):
    """A file for a pickler, which refers to large values and does not copy them."""

    def write(self, piece: Any) -> None:
        self.append(piece.raw() if hasattr(piece, "raw") else piece)

    @property
    def size(self) -> int:
        return sum(map(len, self))


def pack(items: Sequence[Pieces], room: int, spill: Callable[[Pieces], bytes] | None) -> bytes:
    """At most `room` bytes, with the items or, if those are too large, what `spill` returns."""
    head = struct.pack(f"<{len(items) + 1}Q", len(items), *(item.size for item in items))
    data = Pieces([head, *(piece for item in items for piece in item)])
    if data.size < min(room, DURABLE_BYTES):
        return b"".join([b"=", *data])
    if spill is None or data.size < _LIKELY_SHRINKING * room:
        packed = zlib.compress(b"".join(data), 1)
        if len(packed) < room:
            return b"z" + packed
        if spill is None:
            raise TooLargeError(len(packed))
    return spill(data)


def unpack(parcel: bytes, file: str | None) -> list[memoryview]:
    data = memoryview(parcel)[1:]
    if parcel.startswith(b"z"):
        data = memoryview(zlib.decompress(data))
    elif parcel.startswith(b"@"):
        data = _read(str(file), parcel[1:])
    return split(data)


def split(data: memoryview) -> list[memoryview]:
    [count] = struct.unpack_from("<Q", data)
    items, start = [], 8 * (count + 1)
    for size in struct.unpack_from(f"<{count}Q", data, 8):
        items.append(data[start : start + size])
        start += size
    return items


def write_shared(data: Pieces, file: str) -> bytes:
    """Returns a parcel with the digest, which another thread takes meanwhile."""
    import hashlib

    digest = hashlib.sha256()
    hasher = threading.Thread(target=lambda: list(map(digest.update, data)))
    try:
        hasher.start()
    except RuntimeError:  # Some versions start no thread once the main one has ended.
        hasher.run()
    with open(file, "wb") as shared:
        shared.writelines(data)
        shared.flush()
        os.fsync(shared.fileno())
    # Not every file system can, and a folder may be writable but not readable.
    with contextlib.suppress(OSError):
        folder = os.open(os.path.dirname(file), os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
    if hasher.ident:
        hasher.join()
    return b"@" + digest.digest()


def _read(file: str, expected_digest: bytes) -> memoryview:
    import hashlib
    import mmap

    digest = hashlib.sha256()
    with open(file, "rb") as shared:
        size = os.fstat(shared.fileno()).st_size
        data = memoryview(mmap.mmap(-1, size or 1, access=mmap.ACCESS_COPY))
        for start in range(0, size, _BLOCK_BYTES):
            shared.readinto(block := data[start : start + _BLOCK_BYTES])
            digest.update(block)
    # Whoever else can write to the folder must not get their pickle loaded.
    if digest.digest() != expected_digest:
        raise OSError(f"{file} was changed after it was written")
    return data
