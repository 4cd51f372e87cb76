"""The blanks after a set's JSON, which spell its times and item. See docs/internals/files.md."""

import io
import itertools
import json
from collections.abc import Sequence

from allot.model import Json

_BLANKS = b" \t\n\r"
_SPELLINGS = [bytes(four) for four in itertools.product(_BLANKS, repeat=4)]
_BYTES = {four: byte for byte, four in enumerate(_SPELLINGS)}
_START = b"time"
_TIME_BYTES = 6
_NO_TIME = 256**_TIME_BYTES - 1


def spell(times_ms: Sequence[int | None]) -> bytes:
    if all(ms is None for ms in times_ms):
        return b""
    numbers = (_NO_TIME if ms is None else min(max(ms, 0), _NO_TIME - 1) for ms in times_ms)
    tail = _START + b"".join(number.to_bytes(_TIME_BYTES, "big") for number in numbers)
    return b"".join(_SPELLINGS[byte] for byte in tail)


def read(stored: bytes) -> Json:
    """The set, with `mtime_ms` and `item` as its tail gives them."""
    listing: Json = json.loads(stored)
    starts = range(len(stored.rstrip(_BLANKS)), len(stored) - 3, 4)
    tail = io.BytesIO(bytes(_BYTES[bytes(stored[at : at + 4])] for at in starts))
    if tail.read(len(_START)) == _START:
        for entry in listing["entries"]:
            if "size" in entry and (ms := int.from_bytes(tail.read(_TIME_BYTES), "big")) < _NO_TIME:
                entry["mtime_ms"] = ms
        if item := tail.read().decode():
            listing["item"] = item
    return listing
