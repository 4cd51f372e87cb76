"""Real programs that speak Slurm, unchanged. This Python must have submitit, Dask and Parsl."""

import json
import os
import signal
import subprocess
import sys
import time
import unittest
from collections.abc import Iterable
from pathlib import Path

from slurm_pool import HERE, IMPATIENT_LANES, SlurmTestCase

TOOLS = ("submitit", "dask", "parsl", "snakemake", "batchtools")
ANSWERED = dict.fromkeys(TOOLS, "^result: 42$")
slow = unittest.skipUnless(os.environ.get("ALL_TRIALS"), "it runs with .ci/check-slurm --all")


class Tools(SlurmTestCase):
    up_options = "--peers 5 --slots 4"
    lanes = IMPATIENT_LANES

    def start(self, case: str, tools: Iterable[str] = TOOLS) -> None:
        self.drivers: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(self.stop)
        for tool in tools:
            folder = self.work / tool
            folder.mkdir()
            with (folder / "said").open("w") as said, (folder / "errors").open("w") as errors:
                self.drivers[tool] = subprocess.Popen(
                    [sys.executable, HERE / "tools/drive.py", tool, case],
                    env=self.env,
                    cwd=folder,
                    stdin=subprocess.DEVNULL,
                    stdout=said,
                    stderr=errors,
                    start_new_session=True,
                )

    def stop(self) -> None:
        for driver in self.drivers.values():
            if driver.poll() is None:
                os.killpg(driver.pid, signal.SIGKILL)
                driver.wait()
        self.ok("scancel --me")

    def task_of(self, tool: str) -> str:
        starts = self.work / tool / "starts"
        try:
            self.until(lambda: starts.exists() and starts.read_text())
        except AssertionError:
            self.fail(f"no job of {tool} began:\n" + self.ok(f"cat {tool}/said; squeue -t all"))
        return starts.read_text().split()[0]

    def expect(self, patterns: dict[str, str]) -> None:
        deadline = time.monotonic() + 240
        for tool, pattern in patterns.items():
            with self.subTest(tool):
                try:
                    self.drivers[tool].wait(max(1, deadline - time.monotonic()))
                finally:
                    said = (self.work / tool / "said").read_text().strip().split("\n")[-1]
                    self.assertRegex(said, pattern, (self.work / tool / "errors").read_text())
        self.until(lambda: self.ok("squeue -h") == "", 60)

    def test_success(self) -> None:
        self.start("success")
        self.expect(ANSWERED)

    @slow
    def test_failure(self) -> None:
        self.start("failure")
        failed = dict.fromkeys(TOOLS, "^error: .*exit status 3")
        self.expect(failed | {"snakemake": "^error: .*status is: 'FAILED'"})

    @slow
    def test_cancel(self) -> None:
        self.start("cancel")
        self.expect(dict.fromkeys(TOOLS, "^cancelled$"))

    @slow
    def test_time_limit(self) -> None:
        patterns = {
            "submitit": "^error: .*timed-out and not checkpointable",
            "checkpoint": "^result: 42$",
            "dask": "^error: NoWorkerError",
            "parsl": "^error: .*(ManagerLost|WorkerLost)",
            "snakemake": "^error: .*status is: 'TIMEOUT'",
            "batchtools": "^error: .*expired",
        }
        self.start("limit", patterns)
        self.expect(patterns)

    @slow
    def test_dead_peer(self) -> None:
        self.start("death")
        for task in [self.task_of(tool) for tool in TOOLS]:
            if self.in_first_attempt(task):
                self.kill_peers(self.peer_running(task))
                self.await_loss(task)
                self.allot("up")
        # A job of batchtools deletes its own description as it starts.
        self.expect(ANSWERED | {"batchtools": "^error: .*expired"})

    @slow
    @unittest.expectedFailure  # Q42: it looks only for a file that the job leaves at its end.
    def test_snakemakes_plain_cluster_mode_learns_of_a_lost_job(self) -> None:
        rule = 'rule a:\n  output: "a"\n  shell: "echo $ALLOT_TASK_ID >starts; sleep 900"\n'
        (folder := self.work / "plain").mkdir()
        (folder / "Snakefile").write_text(rule)
        command = ["snakemake", "-q", "-j1", "--cluster", "sbatch"]
        with subprocess.Popen(command, env=self.env, cwd=folder) as snakemake:
            try:
                self.kill_peers(self.peer_running(self.task_of("plain")))
                self.until(lambda: self.ok("squeue -h") == "")
                self.assertEqual(snakemake.wait(30), 1)
            finally:
                snakemake.kill()

    def in_first_attempt(self, task: str) -> bool:
        shown = json.loads(self.allot(f"task {task} --json"))
        return (shown["state"], shown["attempts"]) == ("running", 1)

    def await_loss(self, task: str) -> None:
        self.until(lambda: not self.in_first_attempt(task))

    @slow
    def test_outage(self) -> None:
        """It lasts longer than the commands keep trying."""
        self.start("outage")
        for tool in TOOLS:
            self.task_of(tool)
        self.kill_peers(*range(5))
        time.sleep(45)
        self.allot("up")
        self.expect(ANSWERED | {"batchtools": "^error: .*Listing of jobs failed"})

    def test_a_script_that_imports_mpi_is_not_run_as_lone_copies(self) -> None:
        (self.work / "ranks.py").write_text("from mpi4py import MPI; print(MPI.COMM_WORLD.size)")
        ranks = f"-n2 -inone {sys.executable} ranks.py"
        self.assertIn("fd=999999", self.fails(f"srun {ranks}"))
        self.assertEqual(self.ok(f"srun --mpi=none {ranks}"), "1\n1\n")

    def test_mpich_may_not_give_all_ranks_the_first_machines_devices(self) -> None:
        # A peer sets this variable where a task has devices, which this pool lacks.
        mpirun = f"{Path(sys.executable).with_name('mpirun')} -genvall true"
        self.fails(f"HYDRA_ENV=none sbatch -QW -N2 -o out --wrap '{mpirun}'")
        self.assertIn("names of devices", (self.work / "out").read_text())

    def test_mpich_has_all_its_ranks_on_two_machines(self) -> None:
        (self.work / "ranks.py").write_text("from mpi4py import MPI; print(MPI.COMM_WORLD.size)")
        mpirun = f"{Path(sys.executable).with_name('mpirun')} {sys.executable} ranks.py"
        self.ok(f"sbatch -W -N2 --ntasks-per-node=2 -o out --wrap '{mpirun}'")
        self.assertEqual("".join((self.work / "out").read_text().split()), "4444")
