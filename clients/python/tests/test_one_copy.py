"""Output that was written before its task had to run again."""

import io
import unittest

from allot import AllotError
from allot._follow import OneCopy


def play(attempts: list[list[bytes]]) -> bytes:
    file = io.BytesIO()
    sink = OneCopy(file)
    for pieces in attempts:
        sink.restart()
        for piece in pieces:
            sink.write(piece)
    sink.finish()
    return file.getvalue()


class OneCopyTest(unittest.TestCase):
    def test_attempts_that_agree_give_one_copy(self) -> None:
        self.assertEqual(play([[b"abc"], [b"a"], [b"ab", b"cd", b"e"]]), b"abcde")

    def test_an_attempt_that_disagrees_is_a_failure(self) -> None:
        for second in (b"abXde", b"ab", b""):
            with self.assertRaisesRegex(AllotError, "the 3 bytes"):
                play([[b"abc"], [second]])
