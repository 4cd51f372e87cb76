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
    peer.note("wipe")
    # The dead peer's helpers may still be tidying up in it, so it is moved away first.
    grave = Path(tempfile.mkdtemp(dir=peer.data.parent))
    peer.data.rename(grave / "data")
    shutil.rmtree(grave, ignore_errors=True)


def back_up(peer: Peer) -> None:
    scratch = shutil.ignore_patterns("allot-cells-*")
    shutil.copytree(peer.data, peer.data.with_name("backup"), ignore=scratch)


def drop_backup(peer: Peer) -> None:
    shutil.rmtree(peer.data.with_name("backup"))


def copy_back(peer: Peer) -> None:
    wipe(peer)
    peer.data.with_name("backup").rename(peer.data)


def roll_back(peer: Peer) -> None:
    """As a snapshot of the whole disk would, which leaves the peer no sign of it."""
    copy_back(peer)
    for mark in (peer.data / "state").glob("born-*"):
        mark.unlink()


def largest(peer: Peer, pattern: str) -> Path:
    return max((peer.data / "store").glob(pattern), key=lambda file: file.stat().st_size)


def redo_log(peer: Peer) -> Path:
    """The file of the latest writes, cut back to them, so that a harm does not just hit padding."""
    file = peer.data / "store" / "REDO"
    os.truncate(file, len(file.read_bytes().rstrip(b"\0")))
    return file


def zero_middle(file: Path) -> None:
    size = file.stat().st_size
    with file.open("r+b") as content:
        content.seek(size // 3)
        content.write(bytes(size // 3))


def zero_all(file: Path) -> None:
    file.write_bytes(bytes(file.stat().st_size))


def cut_in_half(file: Path) -> None:
    os.truncate(file, file.stat().st_size // 2)


def cut_to_stub(file: Path) -> None:
    """For a file that is mostly padding, which a cut in half would take and no more."""
    os.truncate(file, 1000)


def cut_last_byte(file: Path) -> None:
    os.truncate(file, file.stat().st_size - 1)


def make_small(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    system("mount", "-t", "tmpfs", "-o", "size=256m,mode=755", "tmpfs", str(folder))


def fill(folder: Path) -> None:
    with (folder / "ballast").open("ab", buffering=0) as ballast:
        try:
            for block in itertools.repeat(bytes(1 << 20)):
                ballast.write(block)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def free(folder: Path) -> None:
    (folder / "ballast").unlink()


def make_volatile(peer: Peer) -> None:
    """Gives it a file system in a file, which holds only what has left that system's cache."""
    image = _image(peer)
    image.touch()
    os.truncate(image, 1 << 30)
    system("mkfs.ext4", "-q", str(image))
    _mount(peer)


def lose_unsynced(peer: Peer) -> None:
    """Goes on with the image as it is now, since unmounting writes the cache out."""
    image = _image(peer)
    system("cp", "--sparse=always", str(image), f"{image}.cut")
    system("umount", "--lazy", str(peer.data.parent))
    Path(f"{image}.cut").replace(image)
    _mount(peer)


def _image(peer: Peer) -> Path:
    return peer.data.parent.with_suffix(".img")


def _mount(peer: Peer) -> None:
    # With a long commit interval, the journal is written only when the peer asks.
    system("mount", "-o", "loop,commit=600", str(_image(peer)), str(peer.data.parent))
