"""Frees a thread that waits on a socket whose peer has fallen silent."""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress


class Watch:
    """Watches one exchange. Once `stop` has returned, `cut` no longer changes."""

    def __init__(self, sock: socket.socket) -> None:
        self._sock = sock
        self._stopped = threading.Event()
        self._lock = threading.Lock()
        self.cut = False

    def start(self, first_s: float, period_s: float, is_silent: Callable[[], bool]) -> None:
        arguments = (first_s, period_s, is_silent)
        threading.Thread(target=self._run, args=arguments, name="allot-watch", daemon=True).start()

    def stop(self) -> None:
        with self._lock:
            self._stopped.set()

    def _run(self, wait_s: float, period_s: float, is_silent: Callable[[], bool]) -> None:
        while not self._stopped.wait(wait_s):
            if is_silent():
                self._cut_off()
                return
            wait_s = period_s

    def _cut_off(self) -> None:
        with self._lock, suppress(OSError):
            if not self._stopped.is_set():
                self.cut = True
                # The method of a TLS socket would also change its state under the waiting thread.
                socket.socket.shutdown(self._sock, socket.SHUT_RDWR)
