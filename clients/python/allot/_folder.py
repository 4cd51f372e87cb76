"""Fails a call that needs its program's working folder, which it lacks. Part of `_program`."""

# ruff: noqa: PTH100, PTH103, PTH109, PTH208

import os
import sys
from typing import Any

_LISTINGS = "os.listdir", "os.scandir", "pathlib.Path.glob", "pathlib.Path.rglob"


def program_folder() -> str:
    try:
        return os.getcwd()
    except OSError:
        return "/"


class WorkingFolder:
    """An empty one stands in. In the real one, calls would share their throwaway files."""

    def __init__(self, path: str) -> None:
        self._path, self._stand_in, self._has_listed = path, f"{os.getcwd()}/.cwd", False
        # `python -c` imports from the working folder, which the program may not do.
        sys.path[:] = filter(None, sys.path)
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
        left = self._entries()
        if not (left or self._has_listed):
            return None
        use = f"left {left[0]} in" if left else "looked for files in"
        return (
            f"the call {use} its working folder, which is an empty one and not {self._path};"
            " give TaskRequest a cwd, or send and collect, or use $TMPDIR"
        )
