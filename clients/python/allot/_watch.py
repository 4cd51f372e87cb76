"""Frees the threads that wait for a peer which has fallen silent."""

import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

_TICK_S = 0.02


@dataclass(eq=False)
class Waiter:
    """One exchange. Once it is removed from its watch, `cut` no longer changes."""

    sock: socket.socket
    probe_at: float
    period_s: float
    is_silent: Callable[[], bool]
    cut: bool = False


class Watch:
    """One thread probes for all who wait for a peer. It ends when the peer is no longer called.

    A thread for each call would cost a wait for the scheduler, which is milliseconds under load.
    """

    def __init__(self) -> None:
        self.process = os.getpid()
        self._lock = threading.Lock()
        self._waiters: set[Waiter] = set()
        self._running = False
        self._used = False

    def add(self, waiter: Waiter) -> None:
        with self._lock:
            if not self._running:
                # At exit, Python may start no more threads. The call still has its own time limit.
                with suppress(RuntimeError):
                    threading.Thread(target=self._run, name="allot-watch", daemon=True).start()
                    self._running = True
            self._used = True
            self._waiters.add(waiter)

    def remove(self, waiter: Waiter) -> None:
        with self._lock:
            self._waiters.discard(waiter)

    def _run(self) -> None:
        while True:
            time.sleep(_TICK_S)
            with self._lock:
                if not (self._waiters or self._used):
                    self._running = False
                    return
                self._used = False
                due = [waiter for waiter in self._waiters if waiter.probe_at <= time.monotonic()]
            if due:
                self._settle(due, due[0].is_silent())

    def _settle(self, probed: list[Waiter], silent: bool) -> None:
        with self._lock:
            for waiter in self._waiters.intersection(probed):
                waiter.probe_at = time.monotonic() + waiter.period_s
                if silent:
                    waiter.cut = True
                    with suppress(OSError):
                        # A TLS socket's own method would change its state under the waiting thread.
                        socket.socket.shutdown(waiter.sock, socket.SHUT_RDWR)
