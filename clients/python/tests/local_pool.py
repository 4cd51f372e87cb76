"""Real peer processes for a class of tests, started by the checkout's launcher."""

import atexit
import os
import signal
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import ClassVar
from unittest import mock

from allot import Client

LAUNCHER = Path(__file__).parents[3] / "allot"

# A resident JVM ends when this is deleted, at the tests' exit.
RESIDENTS = tempfile.TemporaryDirectory(prefix="allot-resident")
atexit.register(RESIDENTS.cleanup)
os.environ.setdefault("ALLOT_RESIDENT", RESIDENTS.name)


@contextmanager
def without_file_store() -> Iterator[None]:
    with mock.patch("allot.executor.has_store", return_value=False):
        yield


class PoolTestCase(unittest.TestCase):
    lanes: ClassVar[str]
    folder: ClassVar[Path]
    urls: ClassVar[list[str]]
    token: ClassVar[str]

    @classmethod
    def setUpClass(cls) -> None:
        folder = tempfile.TemporaryDirectory(prefix="allot-python")
        cls.addClassCleanup(folder.cleanup)
        cls.folder = Path(folder.name)
        lanes = cls.folder / "lanes.yaml"
        lanes.write_text(cls.lanes)
        cls.addClassCleanup(cls.allot, "down")
        exports = cls.allot("up", "--peers", "4", "--slots", "16", "--lanes", str(lanes))
        settings = dict(line.removeprefix("export ").split("=", 1) for line in exports.splitlines())
        cls.urls = settings["ALLOT_URL"].split(",")
        cls.token = settings["ALLOT_TOKEN"]

    @classmethod
    def allot(cls, *arguments: str) -> str:
        environment = os.environ | {"XDG_STATE_HOME": str(cls.folder)}
        return subprocess.check_output([LAUNCHER, *arguments], env=environment, text=True)

    def setUp(self) -> None:
        self.client = Client(self.urls, self.token)

    def python(self, script: str, folder: Path, *arguments: str) -> subprocess.Popen[str]:
        (folder / "main.py").write_text(script)
        env = os.environ | {
            "ALLOT_URL": ",".join(self.urls),
            "ALLOT_TOKEN": self.token,
            "PYTHONPATH": str(Path(__file__).parents[1]),
        }
        command = [sys.executable, str(folder / "main.py"), *arguments]
        return subprocess.Popen(
            command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )

    def kill_peer(self, index: int) -> None:
        """It is started again when the test ends."""
        self.addCleanup(self.allot, "up")
        os.kill(int((self.folder / f"allot/pool/peer-{index}/pid").read_text()), signal.SIGKILL)
