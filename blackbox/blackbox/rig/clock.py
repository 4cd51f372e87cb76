"""A peer's own clock, through libfaketime. Its tasks get a clean environment, and the true time."""

from pathlib import Path

from blackbox.record import Recorder
from blackbox.rig.peer import Peer


class Clock:
    """Made before its peer starts. With `timers_too`, the monotonic clock moves with the date."""

    def __init__(self, peer: Peer, recorder: Recorder, timers_too: bool = False) -> None:
        self._peer = peer
        self._recorder = recorder
        self._timers_too = timers_too
        self._file = peer.log.with_suffix(".clock")
        self._file.write_text("+0\n")
        peer.env |= {
            "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME_TIMESTAMP_FILE": str(self._file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": str(int(not timers_too)),
            # Without this, a JVM's timed waits never end once its monotonic clock is false.
            "FAKETIME_FORCE_MONOTONIC_FIX": str(int(timers_too)),
            "NO_FAKE_STAT": "1",
        }

    def set(self, ahead_s: int) -> None:
        self._recorder.mark("clock", host=self._peer.host, ahead_s=ahead_s, timers=self._timers_too)
        draft = Path(f"{self._file}.new")
        draft.write_text(f"{ahead_s:+}\n")
        draft.replace(self._file)
