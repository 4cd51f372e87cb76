"""Probes other peers while one is late."""

import math
import queue
import random
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Protocol

# The functions of `random` would move on a generator that the program may have seeded.
CHANCE = random.SystemRandom()
LONGEST_STEP_S = 0.3
_LEAST_STEP_S = 0.04
_A_ROUND = 3
_MOST_ROUNDS = 3


class Probed(Protocol):
    said_slow: bool

    def leaves_probe_unanswered(self, limit_s: float) -> bool: ...

    def is_well(self) -> bool: ...


class Scouts:
    """If other peers answer and the late one does not, the fault is not this client's. So it can
    leave that peer early, and for one that is known to be there.
    """

    def __init__(self) -> None:
        self._peers: list[weakref.ref[Probed]] = []
        self._usual_s: float | None = None
        self._found = (0, -math.inf)

    def enlist(self, peers: Iterable[Probed]) -> None:
        # A cycle would keep a dropped client's connections open until the next collection.
        self._peers = [weakref.ref(peer) for peer in peers]

    @property
    def step_s(self) -> float:
        """How long to wait before each probe: twice what calls have lately taken."""
        if self._usual_s is None:
            return LONGEST_STEP_S
        return min(max(2 * self._usual_s, _LEAST_STEP_S), LONGEST_STEP_S)

    def call_took(self, took_s: float) -> None:
        counted_s = min(took_s, 2 * self.step_s)
        usual_s = counted_s if self._usual_s is None else self._usual_s
        self._usual_s = usual_s + (counted_s - usual_s) / 8

    def is_silent(self, late: Probed, limit_s: float) -> bool:
        """Whether it leaves a probe unanswered for that long, or while another peer answers one."""
        began = time.monotonic()
        verdict: queue.SimpleQueue[bool] = queue.SimpleQueue()
        if not _in_background(lambda: verdict.put(late.leaves_probe_unanswered(limit_s))):
            return late.leaves_probe_unanswered(limit_s)
        others = [index for index, peer in enumerate(self._peers) if peer() is not late]
        rounds = 0
        while time.monotonic() - began < limit_s:
            with suppress(queue.Empty):
                silent = verdict.get(timeout=self.step_s)
                if silent or not late.said_slow:
                    return silent
                # It may answer clients and yet not reach its pool.
                self._send(others)
                time.sleep(self.step_s)
                return self.found_since(began) in others
            if rounds and self.found_since(began) in others:
                break
            rounds += 1
            if rounds <= _MOST_ROUNDS:
                self._send(others)
        return True

    def _send(self, others: list[int]) -> None:
        for index in CHANCE.sample(others, min(_A_ROUND, len(others))):
            _in_background(partial(self._scout, index))

    def found_since(self, since: float) -> int | None:
        """The place among the peers of one that has answered a scout since then."""
        index, at = self._found
        return index if at > since else None

    def _scout(self, index: int) -> None:
        peer = self._peers[index]()
        if peer is not None and peer.is_well():
            self._found = (index, time.monotonic())


def _in_background(errand: Callable[[], None]) -> bool:
    """Returns False at exit, when Python may start no more threads."""
    with suppress(RuntimeError):
        threading.Thread(target=errand, name="allot-probe", daemon=True).start()
        return True
    return False
