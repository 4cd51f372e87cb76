"""Nextflow itself. NEXTFLOW_JAVA and NEXTFLOW_JARS say where it is."""

import json
import os
import subprocess

from slurm_pool import HERE, IMPATIENT_LANES, SlurmTestCase


class Nextflow(SlurmTestCase):
    up_options = "--peers 5 --slots 4"
    lanes = IMPATIENT_LANES

    def test_a_failure_a_kill_for_memory_a_time_limit_and_a_dead_peer(self) -> None:
        opened = [f"--add-opens=java.base/java.{name}=ALL-UNNAMED" for name in ("lang", "util")]
        java = [os.environ["NEXTFLOW_JAVA"], *opened, "-cp", os.environ["NEXTFLOW_JARS"] + "/*"]
        run = ["nextflow.cli.Launcher", "run", "-ansi-log", "false", f"{HERE}/tools/nextflow"]
        offline = {"NXF_OFFLINE": "true", "NXF_DISABLE_CHECK_LATEST": "true"}
        env = self.env | offline | {"NXF_HOME": str(self.work / "home")}
        nextflow = subprocess.Popen(
            java + run, env=env, cwd=self.work, stdout=subprocess.PIPE, text=True
        )
        self.addCleanup(nextflow.kill)

        def ended_once(name: str) -> bool:
            return f"\n{name}\t" in self.ok("cat trace.txt || :") or nextflow.poll() is not None

        # The peer that dies must take no other process with it, as those are not tried again.
        self.until(lambda: ended_once("SLOW"), 300)
        self.until(lambda: self.ok("squeue -h -o %j") == "nf-LOSE\n" and self.succeeded() == 9)
        task = (self.work / "doomed").read_text().strip()
        self.kill_peers(self.peer_running(task))

        self.assertIn("sum: 25", nextflow.communicate(timeout=300)[0])
        self.assertEqual(json.loads(self.allot(f"task {task} --json"))["state"], "lost")
        rows = [row.split("\t") for row in (self.work / "trace.txt").read_text().splitlines()]
        failures = {name: code for name, _, state, code in rows if state == "FAILED"}
        self.assertEqual(failures, {"FAIL": "3", "GROW": "137", "SLOW": "140", "LOSE": "-"})

    def succeeded(self) -> int:
        return (self.work / "trace.txt").read_text().count("COMPLETED")
