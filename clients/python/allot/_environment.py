"""Keeps the caller's variables out of a call, as the lane's readers see a failed task's input."""

import os
import pickle
import re
from collections.abc import Iterable

ADVICE = "give the variables that the call needs as TaskRequest(env=...), and read os.environ in it"
# A copy has at least one of these names, so most pickles need no closer look.
_USUAL_NAMES = b"PATH", b"HOME", b"ALLOT_"
_LEAST_OF_A_COPY = 3
# The names and values that a peer would seal.
_SECRET = re.compile(
    r"(?!(OLD)?PWD=)[^=]*(secret|pass|pw|token|key|cred|auth|cookie|private|dsn)"
    r"|.*(://[^/@]*:[^/@]*@|password=|PRIVATE KEY)",
    re.IGNORECASE | re.DOTALL,
)
# Shorter texts are alike by chance.
_SHORTEST_SECRET, _SHORTEST_IN_A_TEXT, _SHORTEST_OTHER = 5, 8, 12


def name_of(value: object) -> str | None:
    """Its name in `os`, if it is the environment itself."""
    if value is os.environ:
        return "environ"
    return "environb" if os.supports_bytes_environ and value is os.environb else None


def refuse_copy(pieces: Iterable[object]) -> None:
    """A pickler is not asked about plain dicts, so this looks at what it wrote."""
    frames = [piece for piece in pieces if isinstance(piece, bytes)]

    def has(text: bytes) -> bool:
        return any(text in frame for frame in frames)

    if any(map(has, _USUAL_NAMES)):
        pairs = os.environ.copy().items()
        found = sum(has(os.fsencode(name)) and has(os.fsencode(text)) for name, text in pairs)
        if found >= max(_LEAST_OF_A_COPY, len(pairs) / 2):
            raise pickle.PicklingError(f"it holds a copy of this program's environment; {ADVICE}")


class Values:
    """The texts that seem to have been taken from a variable."""

    def __init__(self) -> None:
        pairs = os.environ.copy().items()
        secrets = [text for name, text in pairs if _SECRET.match(f"{name}={text}")]
        self._parts = [text for text in secrets if len(text) >= _SHORTEST_IN_A_TEXT]
        self._wholes = {text for text in secrets if len(text) >= _SHORTEST_SECRET}
        # A shell puts the script's path in a variable, and each function holds that path.
        self._wholes |= {t for _, t in pairs if len(t) >= _SHORTEST_OTHER and t[0] not in "/."}

    def __contains__(self, value: object) -> bool:
        if isinstance(value, bytes):
            value = value.decode(errors="surrogateescape")
        if type(value) is not str:
            return False
        return value in self._wholes or any(part in value for part in self._parts)
