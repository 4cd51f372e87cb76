"""One peer's process. Whatever is done to it is marked in the record."""

import contextlib
import os
import re
import signal
import subprocess
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from blackbox.history import LOG_SKEW_S
from blackbox.record import LoggedStart, Pause, Recorder, Speed
from blackbox.rig import cgroup, cpu
from blackbox.rig.sandbox import processes_of
from blackbox.timing import now

SLOTS = 8
_RUN_LINE = re.compile(r"^([SVPRE])\t(\d+)\t(\S+)\t(\S+)\t(\d+)\t(.*)\n", re.MULTILINE)


@dataclass(frozen=True)
class Build:
    """What to test. Each peer's first start runs `previous`, so a restart can be an upgrade."""

    allot: Path
    previous: Path
    # Only a scenario that asks for it runs it.
    next: Path | None


def _signal_if_there(pid: int, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


class Peer:
    """What it is started with, from its key to its CPUs, may be changed while it is down."""

    def __init__(self, number: int, build: Build, folder: Path, recorder: Recorder) -> None:
        self.host = f"peer{number}"
        self.ip = f"127.0.1.{number}"
        self.address = f"{self.ip}:7400"
        self.url = f"http://{self.ip}:7401"
        self.data = folder / "disks" / self.host / "data"
        self.log = folder / f"{self.host}.log"
        self.key = folder / "disks" / "pool.key"
        # A worker's token and the pool's certificate, in place of the key.
        self.joins_with: tuple[Path, Path] | None = None
        # Once it is set, every start runs it.
        self.allot: Path | None = None
        self.join: list[str] = []
        self.options: list[str] = []
        # A folder that is empty on this peer alone, as where a mount is missing.
        self.unmounted: Path | None = None
        self.env: dict[str, str] = {}
        self.java_options = ""
        self.slots = SLOTS
        self.cpus = cpu.allowed()
        self.may_exit = False
        self.paused = False
        self._build = build
        self._recorder = recorder
        self._process: subprocess.Popen[bytes] | None = None
        self._killed: set[int] = set()
        self._run_logs: list[Path] = []
        self._killed_at: dict[Path, float] = {}
        self.data.parent.mkdir(parents=True)

    @property
    def is_worker(self) -> bool:
        return "--worker-only" in self.options

    def is_running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    def exit_code(self) -> int | None:
        return self._process.returncode if self._process else None

    def start(self) -> None:
        assert not self.is_running()
        allot = self.allot or (self._build.allot if self._process else self._build.previous)
        earlier = allot not in (self._build.allot, self._build.next)
        self._recorder.mark("launch", host=self.host, earlier_release=earlier)
        # Tasks inherit the host name, and so can tell which peer runs them.
        named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', self.host]
        if self.unmounted:
            cover = 'mount -t tmpfs tmpfs "$0" && exec "$@"'
            named += ["unshare", "--mount", "sh", "-c", cover, str(self.unmounted)]
        # A kill can cut a file's last line, so each start has a file of its own.
        self._run_logs.append(self.log.with_suffix(f".runs{len(self._run_logs)}"))
        self._run_logs[-1].touch()
        identity = ["--key", str(self.key)]
        if self.joins_with:
            identity = ["--join-token", str(self.joins_with[0]), "--ca", str(self.joins_with[1])]
        command = [
            *cgroup.alone(self.host, cpu.pinned(self.cpus, named)),
            *(str(allot), "peer", *identity, "--data", str(self.data)),
            *("--listen", self.address, "--http", urlsplit(self.url).netloc),
            *("--join", ",".join(self.join), "--slots", str(self.slots), *self.options),
            *("--record-runs", str(self._run_logs[-1])),
        ]
        env = {"ALLOT_JAVA_OPTS": self.java_options} | os.environ | self.env
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(
                command, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.may_exit = self.paused = False
        threading.Thread(target=self._await_exit, args=(self._process,), daemon=True).start()

    def kill(self) -> None:
        if self._process and self.is_running():
            self._killed.add(self._process.pid)
            self._signal("kill", signal.SIGKILL)
            self._killed_at[self._run_logs[-1]] = now()

    def power_off(self) -> None:
        """Ends its tasks and helpers too. All stop first, so that none sees another's end."""
        self.note("power-off")
        for pid in processes_of(self.host):
            _signal_if_there(pid, signal.SIGSTOP)
        self.kill()
        while pids := processes_of(self.host):
            for pid in pids:
                _signal_if_there(pid, signal.SIGKILL)
        self.wait()

    def expect_refusal(self) -> None:
        """The process that has just been started should exit with an error."""
        assert self._process
        self._killed.add(self._process.pid)

    def wait(self) -> None:
        if self._process:
            self._process.wait()

    def terminate(self) -> None:
        self.may_exit = True
        self._signal("terminate", signal.SIGTERM)

    def pause(self) -> None:
        self.paused = True
        self._signal("pause", signal.SIGSTOP)

    def resume(self) -> None:
        self.paused = False
        self._signal("resume", signal.SIGCONT)

    def move(self, port: int) -> None:
        self.address = f"{self.ip}:{port}"
        self._recorder.mark("move", host=self.host, address=self.address)

    def confine(self, cpus: list[int]) -> None:
        """Keeps the peer, and the tasks that it starts from now on, to these CPUs."""
        assert self._process
        for thread in Path(f"/proc/{self._process.pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)

    def note(self, kind: str) -> None:
        self._recorder.mark(kind, host=self.host)

    def said(self, since: int = 0) -> str:
        """Its log, from a byte offset."""
        return self.log.read_bytes()[since:].decode(errors="replace")

    def logged_runs(self) -> Iterator[LoggedStart | Pause | Speed]:
        """A run that a later incarnation adopts is suspended by one, and resumed by another."""
        suspended: dict[tuple[str, int], tuple[str, float]] = {}
        starts: dict[tuple[str, int, str], float] = {}
        # A kill freezes the runs that the peer keeps, and logs nothing.
        running: set[tuple[str, int]] = set()
        frozen: dict[tuple[str, int], float] = {}
        for file in self._run_logs:
            # A later process that ends one of these has not let it go on.
            inherited = set(suspended)
            for kind, micros, peer, id, attempt, rest in _RUN_LINE.findall(file.read_text()):
                run, key, at = (id, int(attempt), peer), (id, int(attempt)), int(micros) / 1e6
                if kind == "V":
                    # Its result may date a start a little before the log does.
                    since = at - LOG_SKEW_S if at == starts.get(run) else at
                    yield Speed(*run, since, int(rest) / 1e6)
                    continue
                (running.add if kind in "SR" else running.discard)(key)
                if kind == "S":
                    starts[run] = at
                    yield LoggedStart(*run)
                elif kind == "P":
                    suspended[key] = peer, at
                elif key in suspended and (kind == "R" or key not in inherited):
                    inherited.discard(key)
                    yield Pause(*key, *suspended.pop(key), at)
                elif kind == "R" and key in frozen:
                    yield Pause(*run, frozen.pop(key), at)
            if file in self._killed_at:
                frozen |= dict.fromkeys(running, self._killed_at[file])
            running.clear()
        for key, (peer, since) in suspended.items():
            yield Pause(*key, peer, since, None)

    def _signal(self, kind: str, number: signal.Signals) -> None:
        assert self._process
        self.note(kind)
        self._process.send_signal(number)

    def _await_exit(self, process: subprocess.Popen[bytes]) -> None:
        code = process.wait()
        if process.pid not in self._killed:
            log = self.said()[-2500:]
            self._recorder.mark("exit", host=self.host, code=code, allowed=self.may_exit, log=log)
