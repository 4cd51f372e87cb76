"""Gives a call its program's working folder, or fails it for needing that. Part of `_program`."""

# ruff: noqa: PTH100, PTH103, PTH109, PTH110, PTH116, PTH208

import os
import sys
from typing import Any

_LISTINGS = "os.listdir", "os.scandir", "pathlib.Path.glob", "pathlib.Path.rglob"


def identify_folder() -> tuple[str, int, str]:
    """The working folder's path and inode, and the running kernel's id if it is on a local disk.

    A path alone says little, as each machine may have its own /home/ann.
    """
    try:
        path, status, boot = os.getcwd(), os.stat("."), ""
        if os.path.exists(f"/sys/dev/block/{os.major(status.st_dev)}:{os.minor(status.st_dev)}"):
            with open("/proc/sys/kernel/random/boot_id") as file:  # noqa: PTH123
                boot = file.read()
    except (OSError, AttributeError):
        return "", 0, ""
    return path, status.st_ino, boot


class WorkingFolder:
    """On a peer that lacks it, an empty one stands in, which the calls must do without."""

    def __init__(self, path: str, inode: int, boot: str) -> None:
        scratch = os.getcwd()
        self._path, self._stand_in, self._has_listed = path, "", False
        # `python -c` imports from the working folder, which the program may not do.
        sys.path[:] = filter(None, sys.path)
        try:
            os.chdir(path)
            _, inode_here, boot_here = identify_folder()
            same_disk = boot == boot_here or not (boot and boot_here)
            is_shared = inode == inode_here and same_disk and os.access(".", os.R_OK)
        except OSError:
            is_shared = False
        if not is_shared:
            self._stand_in = f"{scratch}/.cwd"
            # It lies as deep as the program's, so that `..` leads to a stand-in too.
            os.makedirs(self._stand_in + path, exist_ok=True)
            os.chdir(self._stand_in + path)
            sys.addaudithook(self._note)
        os.environ["PWD"] = os.getcwd()

    def _note(self, event: str, arguments: Any) -> None:
        """To open a missing file raises, but a listing would be empty without a word."""
        if event in _LISTINGS and not isinstance(arguments[0], int):
            listed = os.path.abspath(os.fsdecode(arguments[0] or "."))
            # A call may list what it has made itself.
            if f"{listed}/".startswith(f"{self._stand_in}/") and not self._entries():
                self._has_listed = True

    def _entries(self) -> list[str]:
        found, path = [], self._stand_in
        for inner in *filter(None, self._path.split("/")), "":
            folder = os.open(path, os.O_RDONLY)
            found += [name for name in os.listdir(folder) if name != inner]
            os.close(folder)
            path += "/" + inner
        return found

    def lack(self) -> str | None:
        left = self._stand_in and self._entries()
        if not (left or self._has_listed):
            return None
        use = f"left {left[0]} in" if left else "looked for files in"
        return (
            f"the call {use} its working folder, but its peer does not share or may not read"
            f" {self._path}; give TaskRequest a cwd, or send and collect, or use $TMPDIR"
        )
