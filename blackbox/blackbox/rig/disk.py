"""Faults of a peer's disk. All but filling it are done while the peer is down."""

import errno
import itertools
import os
import shutil
import tempfile
from pathlib import Path

from blackbox.rig.peer import Peer
from blackbox.rig.sandbox import system


def wipe(peer: Peer) -> None:
    # The dead peer's helpers may still be tidying up in it, so it is moved away first.
    grave = Path(tempfile.mkdtemp(dir=peer.data.parent))
    peer.data.rename(grave / "data")
    shutil.rmtree(grave, ignore_errors=True)


def back_up(peer: Peer) -> None:
    scratch = shutil.ignore_patterns("allot-cells-*")
    shutil.copytree(peer.data, peer.data.with_name("backup"), ignore=scratch)


def roll_back(peer: Peer) -> None:
    wipe(peer)
    peer.data.with_name("backup").rename(peer.data)


def largest(peer: Peer, pattern: str) -> Path:
    return max((peer.data / "store").glob(pattern), key=lambda file: file.stat().st_size)


def zero_middle(file: Path) -> None:
    size = file.stat().st_size
    with file.open("r+b") as content:
        content.seek(size // 3)
        content.write(bytes(size // 3))


def zero_all(file: Path) -> None:
    file.write_bytes(bytes(file.stat().st_size))


def cut_in_half(file: Path) -> None:
    os.truncate(file, file.stat().st_size // 2)


def make_small(peer: Peer) -> None:
    system("mount", "-t", "tmpfs", "-o", "size=256m,mode=755", "tmpfs", str(peer.data.parent))


def fill(peer: Peer) -> None:
    with peer.data.with_name("ballast").open("ab", buffering=0) as ballast:
        try:
            for block in itertools.repeat(bytes(1 << 20)):
                ballast.write(block)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def free(peer: Peer) -> None:
    peer.data.with_name("ballast").unlink()
