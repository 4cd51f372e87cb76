"""Fails a call that needs its program's working folder, which it lacks. Part of `_program`."""

# ruff: noqa: PTH100, PTH103, PTH109, PTH119, PTH120, PTH123, PTH208, PTH211

import functools
import os
import re
import struct
import sys
from typing import Any

from allot._parcel import LEFT_BEHIND, MODULES_FOLDER

_LISTINGS = "os.listdir", "os.scandir", "pathlib.Path.glob", "pathlib.Path.rglob"
_REMOVALS = "os.remove", "os.rename", "os.rmdir"
_WATCHED = {*_LISTINGS, *_REMOVALS, "open", "os.mkdir", "os.system", "subprocess.Popen"}
# For openat2: O_PATH, and RESOLVE_CACHED.
_OPENAT2, _ONLY_IF_CACHED = 437, struct.pack("3Q", 0o10000000, 0, 32)
_ASKED_BY_A_SHELL = r"""(?:\[|test) !? ?-\w ['"]?([\w./-]+)|([\w./-]+/[\w.-]*\*[\w./*-]*)"""
# It is a regular file that not even root can open for reading.
_UNREADABLE = "/proc/sys/net/ipv4/route/flush"
_ABILITIES = [each for each in vars(os).values() if type(each) is set]
_exists, _status = os.access, os.stat
# Any change to a folder replaces this time, however coarse the clock.
_UNCHANGED_S = 12_345


def stand_in_for_data() -> None:
    """Each data file that stayed behind is there, and cannot be read."""
    folder = f"{os.environ.get('ALLOT_SCRATCH')}/{MODULES_FOLDER}/"
    if os.access(folder + LEFT_BEHIND, os.F_OK):
        with open(folder + LEFT_BEHIND, "rb") as file:
            for path in os.fsdecode(file.read()).split("\0"):
                os.makedirs(os.path.dirname(path := folder + path), exist_ok=True)
                os.symlink(_UNREADABLE, path)


class WorkingFolder:
    """An empty one stands in. In the real one, calls would share their throwaway files."""

    def __init__(self, path: str, *names: str) -> None:
        # Those of the program's folder, but for what Python itself has sought or removed.
        self._names = set(names)
        self._path, self._stand_in, self._has_listed = path, f"{os.getcwd()}/.cwd", False
        # Each folder on the way down, with the name of the next.
        self._levels, level = {}, self._stand_in
        for inner in *filter(None, path.split("/")), "":
            self._levels[level] = inner
            level += "/" + inner
        # `python -c` imports from the working folder, which the program may not do.
        sys.path[:] = filter(None, sys.path)
        # It lies as deep as the program's, so that `..` leads to a stand-in too.
        os.makedirs(self._stand_in + path, exist_ok=True)
        self._stamp()
        os.chdir(self._stand_in + path)
        os.environ["PWD"] = self._inside = os.getcwd()
        self._sought: dict[str, None] = {}
        self._children_may_list = self.may_have_changed = False
        # Python has no audit event for these. A partial does not become a class's method.
        for name in "stat", "lstat", "access":
            setattr(os, name, asks := functools.partial(self._ask, plain := getattr(os, name)))
            functools.update_wrapper(asks, plain)
            for able in _ABILITIES:
                if plain in able:
                    able.add(asks)
        # Every event calls it, and a method would take Python three times as long.
        sys.addaudithook(lambda event, given: self._note(event, given) if event in _WATCHED else 0)

    def _ask(self, plain: Any, *arguments: Any, **options: Any) -> Any:
        answer = None
        try:
            return (answer := plain(*arguments, **options))
        finally:
            if not answer and arguments and options.get("dir_fd") is None:
                self._seek(arguments[0])

    def _seek(self, path: Any, wild: str = "") -> None:
        """Notes a pattern for it, if it is missing, and may be in the program's folder."""
        try:
            path = os.path.abspath(os.fsdecode(path))
            if (own := path.removeprefix(self._stand_in)) != path and not _exists(path, os.F_OK):
                self._names -= {*path[len(self._inside) :].split("/")[:2]}
                self._sought[re.sub(r"[*?[]", lambda c: c[0] if wild else f"[{c[0]}]", own)] = None
        except (TypeError, ValueError, OSError):
            pass

    def _note(self, event: str, arguments: Any) -> None:
        """A listing would be empty without a word."""
        self.may_have_changed = True
        if event in _LISTINGS and not isinstance(arguments[0], int):
            self._seek(listed := os.path.abspath(os.fsdecode(arguments[0] or ".")))
            # A call may list what it has made itself.
            if f"{listed}/".startswith(f"{self._stand_in}/") and not self._entries():
                self._has_listed = True
        elif event == "open" and arguments[1] and not arguments[2] & os.O_CREAT:
            self._seek(arguments[0])
        elif event in _REMOVALS:
            self._names -= {os.path.basename(os.fsdecode(arguments[0]))}
            if arguments[-1] == -1:
                self._seek(arguments[0])
        elif event == "os.system":
            self._note_command(["sh", *arguments])
        elif event == "subprocess.Popen" and not arguments[2]:
            self._note_command(arguments[1])

    def _note_command(self, command: Any) -> None:
        """A child's listing sets the folder's time of access. Python's is for its imports."""
        words = [*map(os.fsdecode, command)]
        if not (self._children_may_list or "python" in " ".join(words) or self._entries()):
            self._children_may_list = True
            os.utime(self._inside, (0, 0))
        # A shell tests and matches names in silence.
        if words[0].endswith("sh"):
            for test, pattern in re.findall(_ASKED_BY_A_SHELL, words[-1]):
                self._seek(test or pattern, pattern)

    def misses(self) -> list[object]:
        """Libraries look for files that may be nowhere, so the caller is the judge."""
        if self._children_may_list:
            self._children_may_list = False
            status = _status(self._inside)
            if status.st_atime and not status.st_mtime:
                self._sought["*"] = None
        sought, self._sought = self._sought, {}
        return [*sought]

    def _entries(self) -> list[str]:
        found = []
        for path, inner in self._levels.items():
            folder = os.open(path, os.O_RDONLY)
            found += [name for name in os.listdir(folder) if name != inner]
            os.close(folder)
        return found

    def _stamp(self) -> None:
        for path in self._levels:
            os.utime(path, (0, _UNCHANGED_S))

    def missed_outside_python(self) -> str | None:
        """Linux remembers each name that was not found, whoever looked for it."""
        if self._names:
            import ctypes

            call = ctypes.CDLL(None, use_errno=True).syscall
            for name in tuple(self._names):
                path = os.fsencode(f"{self._inside}/{name}")
                if (file := call(_OPENAT2, 0, path, _ONLY_IF_CACHED, 24)) >= 0:
                    os.close(file)
                elif ctypes.get_errno() == 2:
                    return self._refusal(f"looked for {name} in")
        return None

    def lack(self) -> str | None:
        """A listing would take longer than a small call."""
        left, self.may_have_changed = [], False
        for path in self._levels:
            if _status(path).st_mtime != _UNCHANGED_S:
                self._stamp()
                left = self._entries()
                break
        if not (left or self._has_listed):
            return None
        return self._refusal(f"left {left[0]} in" if left else "looked for files in")

    def _refusal(self, use: str) -> str:
        return (
            f"the call {use} its working folder, which is an empty one and not {self._path};"
            " give TaskRequest a cwd, or send and collect, or use $TMPDIR"
        )
