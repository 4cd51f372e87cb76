"""Copies a task's two streams as they come, through all its attempts."""

import hashlib
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import IO

from allot.model import AllotError, Output, Stream, Task

_FIRST_PAUSE_S = 0.1
_LONGEST_PAUSE_S = 0.5
# A stream that always has more must not keep the other from being read.
_PIECES_PER_TURN = 8


class Sink:
    """Takes one attempt after another, as suits a log."""

    def __init__(self, file: IO[bytes]) -> None:
        self.file = file

    def write(self, data: bytes) -> None:
        # A raw file may take only a part.
        rest = memoryview(data)
        while rest:
            rest = rest[self.file.write(rest) :]
        self.file.flush()

    def restart(self) -> None:
        """What came so far was from an attempt that does not count."""

    def finish(self) -> None:
        """The bytes since the last restart are all of the stream."""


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


@dataclass
class _Copy:
    stream: Stream
    sink: Sink
    offset: int = 0

    def take(self, piece: Output) -> None:
        if piece.offset != self.offset:
            raise self.lost("its peer no longer has what comes next")
        self.sink.write(piece.data)
        self.offset += len(piece.data)

    def lost(self, cause: str) -> AllotError:
        where = f"the task's {self.stream} is missing from byte {self.offset} on"
        return AllotError("output_lost", f"{where}: {cause}")


def follow(
    read_task: Callable[[float], Task],
    read_piece: Callable[[int, Stream, int], Output],
    sinks: dict[Stream, Sink],
) -> Task:
    """`read_task` waits that long for a result. `read_piece` takes attempt, stream and offset."""
    copies: list[_Copy] = []
    attempt, pause_s = 0, _FIRST_PAUSE_S
    while True:
        task = read_task(pause_s)
        if task.attempts > attempt:
            for copy in copies:
                copy.sink.restart()
            attempt, copies = task.attempts, [_Copy(*each) for each in sinks.items()]
        busy = [_copy_some(copy, task, attempt, read_piece) for copy in copies]
        if task.result is not None and not any(busy):
            for sink in sinks.values():
                sink.finish()
            return task
        pause_s = 0 if any(busy) else min(max(2 * pause_s, _FIRST_PAUSE_S), _LONGEST_PAUSE_S)


def _copy_some(
    copy: _Copy, task: Task, attempt: int, read_piece: Callable[[int, Stream, int], Output]
) -> bool:
    """Returns whether more can be read at once."""
    # The run of a task that was cancelled or lost has no end to reach.
    ran_to_its_end = task.result is not None and task.result.exit_code is not None
    for _ in range(_PIECES_PER_TURN):
        try:
            piece = read_piece(attempt, copy.stream, copy.offset)
        except AllotError as error:
            # Until the result, the peer may only be slow, or about to be replaced.
            if ran_to_its_end:
                raise copy.lost(error.message) from error
            return False
        copy.take(piece)
        if piece.ended or not piece.data:
            return ran_to_its_end and not piece.ended
    return True
