"""One peer's process. Whatever is done to it is marked in the record."""

import signal
import subprocess
import threading
from pathlib import Path

from blackbox.record import Recorder

SLOTS = 8


class Peer:
    def __init__(self, number: int, folder: Path, recorder: Recorder) -> None:
        self.host = f"peer{number}"
        self.ip = f"127.0.1.{number}"
        self.address = f"{self.ip}:7400"
        self.url = f"http://{self.ip}:7401"
        self.data = folder / "disks" / self.host / "data"
        self.log = folder / f"{self.host}.log"
        self.command: list[str] = []
        self.may_exit = False
        self.paused = False
        self._recorder = recorder
        self._process: subprocess.Popen[bytes] | None = None
        self._killed: set[int] = set()
        self.data.parent.mkdir(parents=True)

    def is_running(self) -> bool:
        return self._process is not None and self._process.returncode is None

    def start(self) -> None:
        assert not self.is_running()
        self._recorder.mark("launch", host=self.host)
        # Tasks inherit the host name, and so can tell which peer runs them.
        named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', self.host]
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(
                named + self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        self.may_exit = self.paused = False
        threading.Thread(target=self._await_exit, args=(self._process,), daemon=True).start()

    def kill(self) -> None:
        if self._process and self.is_running():
            self._killed.add(self._process.pid)
            self._signal("kill", signal.SIGKILL)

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

    def said(self, since: int = 0) -> str:
        """Its log, from a byte offset."""
        return self.log.read_bytes()[since:].decode(errors="replace")

    def _signal(self, kind: str, number: signal.Signals) -> None:
        assert self._process
        self._recorder.mark(kind, host=self.host)
        self._process.send_signal(number)

    def _await_exit(self, process: subprocess.Popen[bytes]) -> None:
        code = process.wait()
        if process.pid not in self._killed:
            log = self.said()[-2500:]
            self._recorder.mark("exit", host=self.host, code=code, allowed=self.may_exit, log=log)
