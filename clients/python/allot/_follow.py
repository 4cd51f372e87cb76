"""Copies a task's two streams as they come, through all its attempts."""

import hashlib
import io
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import IO, get_args

from allot.model import AllotError, Output, Stream, Task

_FIRST_PAUSE_S = 0.1
_LONGEST_PAUSE_S = 0.5
_FULL_FILE_PAUSE_S = 0.01
# A stream that always has more must not keep the other from being read.
_PIECES_PER_TURN = 8
# How long the stream of an attempt that is over may give neither bytes nor its end.
_STALL_LIMIT_S = 30.0
# A reader that asks for this offset is no longer waited for.
_PAST_THE_END = 2**53 - 1


class Sink:
    """Takes the attempt that counts, and whatever came of earlier ones while they ran."""

    shows_every_attempt = False

    def __init__(self, file: IO[bytes]) -> None:
        self.file = file

    def write(self, data: bytes) -> None:
        while data:
            taken = self.file.write(data)
            if taken is None and isinstance(self.file, io.RawIOBase):
                time.sleep(_FULL_FILE_PAUSE_S)
            else:
                # A raw file may take only a part, and many wrappers give no count.
                data = b"" if taken is None else data[taken:]
        self.file.flush()

    def restart(self) -> None:
        """What came so far was from an attempt that does not count."""

    def finish(self) -> None:
        """The bytes since the last restart are all of the stream."""


class Log(Sink):
    """Takes one attempt after another, with a line for what is missing of an earlier one."""

    shows_every_attempt = True


class OneCopy(Sink):
    """A new attempt must begin by printing what is written already."""

    def __init__(self, file: IO[bytes]) -> None:
        super().__init__(file)
        self._written = hashlib.sha256()
        self._written_bytes = 0
        self._repeated = hashlib.sha256()
        self._to_repeat = 0

    def write(self, data: bytes) -> None:
        repeated, new = data[: self._to_repeat], data[self._to_repeat :]
        self._repeated.update(repeated)
        self._to_repeat -= len(repeated)
        if repeated and not self._to_repeat and self._repeated.digest() != self._written.digest():
            raise self._differs()
        super().write(new)
        self._written.update(new)
        self._written_bytes += len(new)

    def restart(self) -> None:
        self._repeated, self._to_repeat = hashlib.sha256(), self._written_bytes

    def finish(self) -> None:
        if self._to_repeat:
            raise self._differs()

    def _differs(self) -> AllotError:
        cause = f"the {self._written_bytes} bytes that were written already"
        return AllotError(
            "output_lost", f"the task ran again and printed something else than {cause}"
        )


class _LastAttempt(Sink):
    def __init__(self, spool: IO[bytes], target: IO[bytes]) -> None:
        super().__init__(spool)
        self._target = Sink(target)

    def restart(self) -> None:
        self.file.seek(0)
        self.file.truncate()

    def finish(self) -> None:
        self.file.seek(0)
        shutil.copyfileobj(self.file, self._target)


@contextmanager
def data_sink(file: IO[bytes], has_retries: bool) -> Iterator[Sink]:
    """A failed attempt seldom prints what the last one does, so with retries the output waits."""
    if has_retries:
        with tempfile.TemporaryFile() as spool:
            yield _LastAttempt(spool, file)
    else:
        yield OneCopy(file)


ReadPiece = Callable[[int, Stream, int], Output]


@dataclass
class _Copy:
    """One stream. Only the output call knows what is lost: a task's state does not tell."""

    stream: Stream
    sink: Sink
    read_piece: ReadPiece
    attempt: int = 0
    offset: int = 0
    ended: bool = True
    # Why the attempt's end was not reached.
    missing: str | None = None
    stalled_since: float | None = None

    def is_through(self, task: Task) -> bool:
        return self.ended and self.attempt >= task.attempts

    def copy_some(self, task: Task) -> bool:
        """Returns whether more can be read at once."""
        return all(self._step(task) for _ in range(_PIECES_PER_TURN))

    def _step(self, task: Task) -> bool:
        if self.is_through(task):
            return False
        if self.sink.shows_every_attempt:
            attempt = self.attempt + self.ended
        else:
            attempt = max(self.attempt, task.attempts)
        is_earlier = attempt < task.attempts
        is_over = is_earlier or task.result is not None
        offset = self.offset if attempt == self.attempt else 0
        try:
            piece = self.read_piece(attempt, self.stream, offset)
        except AllotError as error:
            # Until the attempt is over, its peer may only be slow, or about to be replaced.
            if not is_over:
                return False
            if error.code == "not_found" or (is_earlier and self._has_stalled()):
                return self._give_up(attempt, error.message)
            if is_earlier:
                return False
            raise
        if piece.offset == offset and not (piece.data or (piece.ended and (is_over or offset))):
            # The sink is not restarted yet, as a peer may still give this attempt back unstarted.
            return is_over and self._has_stalled() and self._give_up(attempt, "it was cut short")
        self._enter(attempt)
        if piece.offset != offset:
            self.missing = "its peer no longer has what comes next"
            if not is_earlier:
                raise self.lost()
            self._mark_gap()
        self.sink.write(piece.data)
        self.offset, self.ended = piece.offset + len(piece.data), piece.ended
        return True

    def _has_stalled(self) -> bool:
        self.stalled_since = self.stalled_since or time.monotonic()
        return time.monotonic() - self.stalled_since > _STALL_LIMIT_S

    def _give_up(self, attempt: int, cause: str) -> bool:
        self._enter(attempt)
        self.ended, self.missing = True, cause
        return True

    def _enter(self, attempt: int) -> None:
        self.stalled_since = None
        if attempt != self.attempt:
            self._mark_gap()
            self.sink.restart()
            self.attempt, self.offset = attempt, 0

    def _mark_gap(self) -> None:
        if self.missing and self.sink.shows_every_attempt:
            line = f"\nallot: output of attempt {self.attempt} is missing here: {self.missing}\n"
            self.sink.write(line.encode())
        self.missing = None

    def lost(self) -> AllotError:
        where = f"the task's {self.stream} is missing from byte {self.offset} on"
        return AllotError("output_lost", f"{where}: {self.missing}")


def follow(
    read_task: Callable[[float], Task], read_piece: ReadPiece, sinks: dict[Stream, Sink]
) -> Task:
    """`read_task` waits that long for a result. `read_piece` takes attempt, stream and offset."""
    copies = [_Copy(stream, sink, read_piece) for stream, sink in sinks.items()]
    pause_s = _FIRST_PAUSE_S
    while True:
        task = read_task(pause_s)
        busy = any([copy.copy_some(task) for copy in copies])  # noqa: C419
        if task.result is not None and all(copy.is_through(task) for copy in copies):
            break
        pause_s = 0 if busy else min(max(2 * pause_s, _FIRST_PAUSE_S), _LONGEST_PAUSE_S)
        if task.result is not None:
            time.sleep(pause_s)
    for copy in copies:
        if copy.missing:
            raise copy.lost()
    for copy in copies:
        copy.sink.finish()
    return task


def leave(read_piece: Callable[[None, Stream, int], Output]) -> None:
    """Spares a followed task the wait for a reader that has given up."""
    for stream in get_args(Stream):
        with suppress(AllotError):
            read_piece(None, stream, _PAST_THE_END)
