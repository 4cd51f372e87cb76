"""Marks by which one call of `submit` can prove that another has stopped.

Silence proves nothing, as a slow or paused program is silent too.
"""

import hashlib
import os
import secrets
import socket
import uuid
from functools import cache
from pathlib import Path

_running: set[str] = set()


def begin() -> str:
    mark = f"{_machine()}.{os.getpid()}.{secrets.token_hex(8)}"
    _running.add(mark)
    return mark


def end(mark: str) -> None:
    _running.discard(mark)


def has_stopped(mark: str) -> bool:
    """False if that cannot be known from here."""
    machine, pid, _ = mark.split(".")
    if machine != _machine():
        return False
    if int(pid) == os.getpid():
        return mark not in _running
    try:
        if os.name == "posix":
            os.kill(int(pid), 0)
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return False


@cache
def _machine() -> str:
    """The same wherever a process id means the same process."""
    try:
        name = Path("/proc/sys/kernel/random/boot_id").read_text()
        name += str(Path("/proc/self/ns/pid").readlink())
    except OSError:
        name = f"{socket.gethostname()} {uuid.getnode()}"
    return hashlib.blake2b(name.encode(), digest_size=8).hexdigest()
