"""A local pool with the Slurm commands before it, for a class of tests."""

import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import ClassVar

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LANES = """
lanes:
  batch: {weight: 1}
  brief: {weight: 1, time_limit: 8s}
  lab: {weight: 1, lanes: {genes: {weight: 1}}}
"""
# For trials that need a killed peer's tasks lost, however long those have run.
IMPATIENT_LANES = "lanes: {batch: {weight: 1, lost_after: 0}}"


class SlurmTestCase(unittest.TestCase):
    up_options: ClassVar[str] = "--peers 3 --slots 4"
    lanes: ClassVar[str] = LANES
    folder: ClassVar[Path]
    env: ClassVar[dict[str, str]]
    maxDiff = None

    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="slurm-")))
        (cls.folder / "lanes.yaml").write_text(cls.lanes)
        # Ours come first, as a machine may have Slurm's own commands too.
        cls.env = {
            "PATH": f"{cls.folder}/bin:{ROOT}:/usr/bin:/bin",
            "HOME": str(Path.home()),
            "JAVA_HOME": os.environ.get("JAVA_HOME", ""),
            "LANG": "C.UTF-8",
            "USER": "ann",
            "XDG_STATE_HOME": str(cls.folder),
            # A resident JVM ends when its folder is deleted.
            "ALLOT_RESIDENT": "off"
            if os.environ.get("ALLOT_RESIDENT") == "off"
            else str(cls.folder),
            "SBATCH_ACCOUNT": "batch",
        }
        cls.addClassCleanup(cls.allot, "down")
        exports = cls.allot(f"up --lanes lanes.yaml {cls.up_options}").splitlines()
        cls.env |= dict(line.removeprefix("export ").split("=", 1) for line in exports)
        cls.allot("slurm install bin")

    @classmethod
    def allot(cls, words: str) -> str:
        command = ["allot", *words.split()]
        done = subprocess.run(command, env=cls.env, cwd=cls.folder, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def setUp(self) -> None:
        self.work = Path(tempfile.mkdtemp(dir=self.folder))

    def bash(self, code: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            ["bash", "-ec", code],
            env=self.env,
            cwd=self.work,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=420,
        )

    def ok(self, code: str) -> str:
        done = self.bash(code)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def fails(self, code: str) -> str:
        done = self.bash(code)
        self.assertNotEqual(done.returncode, 0, code)
        self.assertEqual(done.stdout, "", code)
        return done.stderr

    def until(self, condition: Callable[[], object], seconds: float = 120) -> None:
        deadline = time.monotonic() + seconds
        while not condition():
            if time.monotonic() >= deadline:
                self.fail("it never happened; the jobs are\n" + self.bash("sacct -aX 2>&1").stdout)
            time.sleep(0.2)

    def pid_of_peer(self, index: int) -> int:
        return int((self.folder / f"allot/pool/peer-{index}/pid").read_text())

    def peer_running(self, task: str) -> int:
        peer = json.loads(self.allot(f"task {task} --json"))["peers"][-1]
        members = json.loads(self.allot("peers --json"))["peers"]
        address = next(each["address"] for each in members if each["id"] == peer)
        plans = json.loads((self.folder / "allot/pool/pool.json").read_text())["peers"]
        return next(int(plan["index"]) for plan in plans if plan["address"] == address)

    def kill_peers(self, *indexes: int) -> None:
        """They are started again when the test ends."""
        self.addCleanup(self.allot, "up")
        for index in indexes:
            os.kill(self.pid_of_peer(index), signal.SIGKILL)
