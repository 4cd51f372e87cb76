"""The command line with standard streams that its caller has closed."""

import os
import subprocess

from .local_pool import LAUNCHER, PoolTestCase


class ClosedStreams(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}}"

    def submit(self, words: str) -> tuple[int, str, str]:
        done = subprocess.run(
            ["bash", "-c", f'"$0" submit --lane=a --wait {words}', LAUNCHER],
            env=os.environ | {"XDG_STATE_HOME": str(self.folder)},
            capture_output=True,
            text=True,
            check=False,
        )
        return done.returncode, done.stdout, done.stderr

    def test_closed_input_is_empty(self) -> None:
        self.assertEqual(self.submit("--stdin - -- wc -c <&-"), (0, "0\n", ""))
        self.assertEqual(self.submit("-- echo text <&-"), (0, "text\n", ""))

    def test_only_output_that_cannot_be_written_fails(self) -> None:
        self.assertEqual(self.submit("-- true <&- >&- 2>&-")[0], 0)
        self.assertEqual(self.submit("-- echo text <&- >&- 2>&-")[0], 125)
