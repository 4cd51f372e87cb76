"""Gives a call its program's `sys.argv`. Part of `_program`."""

import binascii
import functools
import os
import pickle
import sys
import zlib
from typing import Any

# Arguments may hold a password, and a peer seals a variable with such a name.
VARIABLE = "EXECUTOR_PRIVATE_ARGV"
# Each task carries them.
_ARGV_BYTES = 16_000


@functools.lru_cache(maxsize=1)
def as_text(argv: tuple[str, ...]) -> str:
    packed = zlib.compress(pickle.dumps((argv, True), protocol=4))
    if len(packed) > _ARGV_BYTES:
        packed = zlib.compress(pickle.dumps((argv[:1], False), protocol=4))
    return binascii.b2a_base64(packed, newline=False).decode()


def adopt_arguments() -> None:
    argv, is_whole = pickle.loads(zlib.decompress(binascii.a2b_base64(os.environ[VARIABLE])))
    sys.argv = list(argv) if is_whole else _OnlyTheName(argv)


class _OnlyTheName(list[str]):
    """Libraries read the program's name, so only a look at its arguments fails."""

    def __getitem__(self, index: Any = None) -> Any:
        if index != 0:
            cause = "sys.argv is too long to travel with a call; pass what it needs as arguments"
            raise pickle.UnpicklingError(cause)
        return super().__getitem__(0)

    __iter__ = __len__ = __contains__ = __getitem__
