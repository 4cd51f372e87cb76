"""Clients that run side by side, one thread each."""

import random
import threading
import traceback
from collections.abc import Callable

from blackbox.client import Client


class Crew:
    """Threads that repeat a step until they are stopped together."""

    def __init__(self, client: Client, seed: int) -> None:
        self._client = client
        self._seed = seed
        self._stopping = threading.Event()
        self._threads: list[threading.Thread] = []

    def add(self, name: str, pause_s: float, step: Callable[[Client, random.Random], None]) -> None:
        def repeat() -> None:
            client, rng = self._client.named(name), random.Random(f"{self._seed} {name}")
            try:
                while not self._stopping.wait(pause_s * rng.uniform(0.5, 1.5)):
                    step(client, rng)
            except Exception:
                client.recorder.expect("checker", False, traceback.format_exc())

        self._threads.append(threading.Thread(target=repeat, daemon=True))
        self._threads[-1].start()

    def stop(self) -> None:
        self._stopping.set()
        for thread in self._threads:
            thread.join()
