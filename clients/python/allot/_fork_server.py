"""Keeps a warm interpreter on a peer, and forks each task from it. Part of `_program`.

The server loads no call, so it is the same for each. docs/fork-servers.md has the protocol.
"""

# ruff: noqa: PTH116, PTH208

import atexit
import contextlib
import gc
import marshal
import os
import pickle
import site
import struct
import sys
import threading
import time
import traceback
from typing import Any, NoReturn

from allot._arguments import adopt_arguments
from allot._callee import serve
from allot._parcel import MODULES_FOLDER

_PR_SET_DUMPABLE = 4
_PR_SET_CHILD_SUBREAPER = 36
_KEYCTL_DESCRIBE, _KEYCTL_READ, _SESSION_KEYRING = 6, 11, -3
_STREAMS = 3
_RESTARTED = b"ALLOT_SERVER_RESTARTED_NS"
# A file that changed this shortly before the interpreter began may be newer than what it read.
_SETTLING_NS = 2 * 10**9


def run(task: list[Any]) -> NoReturn:
    """`task` has the modules to import early, and then the arguments of `serve`."""
    modules = task.pop(0)
    _find_sent_modules()
    adopt_arguments()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    connection = os.environ.pop("ALLOT_FORK_SERVER", None)
    if connection is None:
        _leave(serve(*task), None)
    server = _Server(int(connection), modules)
    while server.fork():
        task.clear()
        server.await_task()
    _leave(serve(*(task or pickle.load(sys.stdin.buffer)[2:])), server.libc)


def _find_sent_modules() -> None:
    """They come after the caller's own folders, which a peer may share, and before libraries."""
    folder = f"{os.environ.get('ALLOT_SCRATCH')}/{MODULES_FOLDER}"
    if "ALLOT_SCRATCH" in os.environ and folder not in sys.path and os.access(folder, os.F_OK):
        own = [entry for entry in os.environ.get("PYTHONPATH", "").split(os.pathsep) if entry]
        places = (place for place, entry in enumerate(sys.path) if entry in own)
        sys.path.insert(1 + max(places, default=0), folder)
        os.environ["PYTHONPATH"] = os.pathsep.join([*own, folder])
    if folder in sys.path:
        from importlib.machinery import PathFinder

        sys.meta_path.insert(sys.meta_path.index(PathFinder), _SentCode(folder, PathFinder))


class _SentCode:
    """Runs the caller's code, also where a peer has another version at the caller's path.

    Such a module keeps that path, as it may read the data beside it.
    """

    def __init__(self, folder: str, finder: Any) -> None:
        self._folder, self._find = folder, finder.find_spec
        self._names = {name.partition(".")[0] for name in os.listdir(folder)}

    def find_spec(self, name: str, path: Any = None, _target: object = None) -> Any:
        names = name.split(".")
        if names[0] not in self._names:
            return None
        sent = self._find(name, ["/".join([self._folder, *names[:-1]])])
        if not sent or not sent.origin:
            return None
        # `pip install -e` adds a finder that comes after the one for `sys.path`.
        others = (each for each in sys.meta_path if each is not self and hasattr(each, "find_spec"))
        found = (finder.find_spec(name, path) for finder in others)
        here = next((spec for spec in found if spec and spec.origin != sent.origin), None)
        if here and here.origin and here.parent == sent.parent:
            with contextlib.suppress(OSError):
                if _content(here.origin) == _content(sent.origin):
                    return here
                if sent.origin.endswith(".py"):
                    sent.origin = here.origin
                    sent.submodule_search_locations = here.submodule_search_locations
        return sent


def _content(path: str) -> bytes:
    with open(path, "rb") as file:  # noqa: PTH123
        return file.read()


def _leave(code: int, libc: Any) -> NoReturn:
    """Freeing every object takes five times as long as a fork. Only open files need that."""
    if libc is None or len(os.listdir("/proc/self/fd")) != _STREAMS + 1:
        sys.exit(code)
    threading._shutdown()  # type: ignore[attr-defined]
    atexit._run_exitfuncs()
    _flush()
    libc.fflush(None)
    os._exit(code)


def _flush() -> None:
    for stream in sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__:
        with contextlib.suppress(Exception):
            stream.flush()  # type: ignore[union-attr]


def _stamp(path: str | bytes) -> tuple[int, int]:
    try:
        status = os.stat(path)
    except OSError:
        return 0, 0
    return status.st_ino, status.st_ctime_ns


class _Misses(dict[str, Any]):
    """As the last finder, it learns of each module that was looked for in vain, and where."""

    def find_spec(self, name: str, path: Any = None, _target: object = None) -> None:
        self[name] = path or ()


class _Sources:
    """The files that this interpreter has loaded, and the folders where it looked for them."""

    def __init__(self, began_ns: int, misses: _Misses) -> None:
        modules = [vars(each) for each in list(sys.modules.values()) if hasattr(each, "__dict__")]
        self._names = {name.partition(".")[0] for name in sys.modules}
        self._names |= {"sitecustomize", "usercustomize", *(n.rpartition(".")[2] for n in misses)}
        folders = set(sys.path).union(*misses.values())
        if site.ENABLE_USER_SITE:
            # It is not on the path until the first `pip install --user` has made it.
            folders.add(site.getusersitepackages())
        self._folders = {each or ".": _stamp(each or ".") for each in folders}
        self._entries = {folder: self._list(folder) for folder in self._folders}
        files = {sys.executable, f"{sys.prefix}/pyvenv.cfg", *(m.get("__file__") for m in modules)}
        files |= {getattr(finder, "archive", None) for finder in sys.path_importer_cache.values()}
        files |= {f"{f}/{n}" for f in self._entries for n in self._entries[f] if n.endswith(".pth")}
        self._files = b"\0".join(os.fsencode(file) for file in files if isinstance(file, str))
        self._stamps = self._stamp_files()
        changed_ns = max(changed_ns for _, changed_ns in marshal.loads(self._stamps))
        self._is_settled = changed_ns < began_ns - _SETTLING_NS

    def _stamp_files(self) -> bytes:
        """Names and stamps are one object each, as a fork makes every page dear to touch."""
        return marshal.dumps(list(map(_stamp, self._files.split(b"\0"))), 2)

    def _list(self, folder: str) -> set[str]:
        """The entries that bear on what it has loaded. Calls often write beside their script."""
        try:
            entries = os.listdir(folder)
        except OSError:
            return set()
        if folder.endswith("-packages"):
            return set(entries) - {"__pycache__"}
        return {n for n in entries if n.endswith(".pth") or n.partition(".")[0] in self._names}

    def are_current(self) -> bool:
        for folder, before in self._folders.items():
            if (now := _stamp(folder)) != before:
                if self._list(folder) != self._entries[folder]:
                    return False
                self._folders[folder] = now
                sys.path_importer_cache.pop(folder, None)
        return self._is_settled and self._stamp_files() == self._stamps


def process_began_ns() -> int:
    with open("/proc/self/stat", "rb") as file:  # noqa: PTH123
        ticks = int(file.read().rpartition(b")")[2].split()[19])
    booted_ns = time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    return booted_ns + ticks * 10**9 // os.sysconf("SC_CLK_TCK")


class _Server:
    def __init__(self, connection: int, modules: list[str]) -> None:
        import _signal  # type: ignore[import-not-found]
        import _socket
        import ctypes

        self._signal = _signal
        began_ns = int(os.environb.pop(_RESTARTED, 0)) or process_began_ns()
        self._environment = dict(os.environb)
        self._variables = [name for name in os.environb if name.startswith(b"ALLOT_")]
        self._socket = _socket.socket(fileno=connection)
        self._control_bytes = _socket.CMSG_SPACE(4 * _STREAMS)
        os.set_inheritable(connection, False)
        sys.meta_path.append(misses := _Misses())
        for name in modules:
            try:
                __import__(name)
            except Exception:
                traceback.print_exc()
        _flush()
        sys.meta_path.remove(misses)
        self._sources = _Sources(began_ns, misses)
        self.libc = ctypes.PyDLL(None)
        self.libc.fflush(None)
        self.libc.prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        # So that no call can write to its memory.
        self.libc.prctl(_PR_SET_DUMPABLE, 0, 0, 0, 0)
        # A signal to all of the task's processes is for the call alone.
        _signal.pthread_sigmask(_signal.SIG_SETMASK, _signal.valid_signals())
        self._buffer = ctypes.create_string_buffer(256)
        self._keyctl, self._ioprio_get = (250, 252) if os.uname().machine == "x86_64" else (219, 31)
        self._first_inheritance = self._inheritance()
        # A collection in a child would copy each page that it looks at.
        gc.freeze()

    def _inheritance(self) -> list[object]:
        """What the next call would get from the kernel, and an earlier one may change."""
        found: list[object] = [os.sched_getaffinity(0), os.sched_getscheduler(0), os.nice(0)]
        found.append(self.libc.syscall(self._ioprio_get, 1, 0))
        for query in _KEYCTL_DESCRIBE, _KEYCTL_READ:
            size = self.libc.syscall(self._keyctl, query, _SESSION_KEYRING, self._buffer, 256)
            found += size, self._buffer[:size]
        for name in "self/limits", "sysvipc/msg", "sysvipc/sem", "sysvipc/shm":
            with contextlib.suppress(OSError):
                found.append(os.read(file := os.open(f"/proc/{name}", os.O_RDONLY), 2048))
                os.close(file)
        return found

    def fork(self) -> bool:
        """Returns False in the child, and True in the server once the child's task has ended."""
        signal = self._signal
        child = os.fork()
        if not child:
            self._socket.close()
            self.libc.prctl(_PR_SET_DUMPABLE, 1, 0, 0, 0)
            if numpy := sys.modules.get("numpy.random"):
                numpy.seed()
            if torch := sys.modules.get("torch.random"):
                torch.default_generator.seed()
            signal.pthread_sigmask(signal.SIG_SETMASK, ())
            return False
        if signal.sigtimedwait([signal.SIGTERM], 0):
            os.kill(child, signal.SIGTERM)
        ended = 0
        while ended != child:
            ended, status, usage = os.wait3(0)
        code = os.waitstatus_to_exitcode(status)
        # The peer knows best what to make of these, so the server ends as its child did.
        if code < 0:
            with contextlib.suppress(OSError):
                signal.signal(-code, signal.SIG_DFL)
            os.kill(os.getpid(), -code)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [-code])
        if code < 0 or _has_children() or self._inheritance() != self._first_inheritance:
            os._exit(code)
        while signal.sigtimedwait(signal.sigpending(), 0):
            pass
        os.chdir("/")
        os.closerange(0, _STREAMS)
        self._socket.send(struct.pack("<II", code, usage.ru_maxrss))
        return True

    def await_task(self) -> None:
        """The task's streams arrive as the lowest free descriptors."""
        text, streams = b"", None
        while not streams:
            more, streams, _, _ = self._socket.recvmsg(4096, self._control_bytes)
            text += more
            if not more:
                os._exit(0)
        folder, *variables, _ = text[:-1].split(b"\0")
        given = dict(variable.split(b"=", 1) for variable in variables)
        for name in self._variables:
            if name not in given:
                del os.environb[name], self._environment[name]
        self._variables = list(given)
        self._environment |= given
        os.environb.update(given)
        try:
            os.chdir(folder)
        except OSError as error:
            print(f"allot: cannot enter the working folder: {error}", file=sys.stderr)
            os._exit(126)
        if not self._sources.are_current():
            self._start_again()

    def _start_again(self) -> NoReturn:
        os.set_inheritable(connection := self._socket.fileno(), True)
        self._signal.pthread_sigmask(self._signal.SIG_SETMASK, ())
        variables = self._environment | {b"ALLOT_FORK_SERVER": b"%d" % connection}
        variables[_RESTARTED] = b"%d" % time.time_ns()
        os.execvpe(sys.orig_argv[0], sys.orig_argv, variables)


def _has_children() -> bool:
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True
