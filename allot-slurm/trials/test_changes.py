"""Jobs that are killed, changed, placed by name, or told of."""

import shutil
import tempfile
from pathlib import Path

from slurm_pool import SlurmTestCase

GROW = """python3 -c 'b = bytearray(b"x") * (600 << 20)'"""


class Changes(SlurmTestCase):
    mail: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.mail = Path(tempfile.mkdtemp(prefix="mail-"))
        cls.addClassCleanup(shutil.rmtree, cls.mail)
        program = cls.mail / "program"
        line = "$1|$2|$3|$SLURM_JOB_NAME|$SLURM_JOB_STATE"
        program.write_text(f'#!/bin/sh\necho "{line}" >>{cls.mail}/$SLURM_JOB_ID\n')
        program.chmod(0o755)
        cls.up_options = f"--peers 3 --slots 4 -- --notify-program {program}"
        super().setUpClass()

    def send(self, options: str) -> str:
        return self.ok(f"sbatch --parsable {options}").strip()

    def await_state(self, job: str, state: str) -> None:
        self.until(lambda: set(self.ok(f"sacct -XnP -j {job} -o state").split()) == {state})

    def notices(self, job: str, count: int) -> list[str]:
        file = self.mail / job
        self.until(lambda: file.exists() and file.read_text().count("\n") >= count)
        return file.read_text().splitlines()

    def test_only_the_kernels_victim_dies_for_memory(self) -> None:
        (self.work / "job").write_text(f'#!/bin/bash\n{GROW}\necho "code $?"; sleep 1; echo on\n')
        job = self.send("--mem=200M -o out --mail-type=FAIL job")
        self.await_state(job, "OUT_OF_MEMORY")
        out = (self.work / "out").read_text()
        self.assertRegex(out, r"code 137\non\nallot: error: .*oom-kill.*200 MiB\)\n$")
        self.assertRegex(self.notices(job, 1)[0], r"lack of memory.*\|ann\|job\|OUT_OF_MEMORY$")

    def test_a_cancelled_job_says_so_in_its_errors(self) -> None:
        job = self.send("-o out -e err --wrap 'touch began; sleep 900'")
        self.until((self.work / "began").exists)
        self.ok(f"scancel {job}")
        self.assertRegex((self.work / "err").read_text(), r"\*\*\* JOB CANCELLED AT .*\n$")
        self.assertEqual((self.work / "out").read_text(), "")

    def test_an_array_has_one_notice_of_its_start_and_one_of_its_end(self) -> None:
        job = self.send("-a 1-9 -J '$(id); x' --mail-type=ALL --mail-user=a@example.org --wrap :")
        started, ended = self.notices(job, 2)
        name = f"allot job {job} ($(id); x)"
        self.assertEqual(started, f"-s|{name} started|a@example.org|$(id); x|RUNNING")
        self.assertTrue(ended.startswith(f"-s|{name} succeeded"), ended)

    def test_the_notice_of_a_skipped_job_says_so(self) -> None:
        first = self.send("-H --wrap true")
        job = self.send(f"-d afternotok:{first} --mail-type=END --wrap true")
        self.ok(f"scontrol release {first}")
        self.await_state(job, "CANCELLED")
        self.assertRegex(self.notices(job, 1)[0], r"\(wrap\) skipped: .*\|CANCELLED$")

    def test_a_bad_address_costs_only_the_notice(self) -> None:
        done = self.bash("sbatch -W --mail-type=END --mail-user='<you>' --wrap true")
        self.assertEqual(done.returncode, 0)
        self.assertIn("--mail-type is ignored: must be addresses", done.stderr)

    def test_a_running_job_outlasts_its_first_limit_and_its_warning_moves(self) -> None:
        script = "trap 'echo $SECONDS >>warned' USR1; touch began; while :; do sleep 0.1; done"
        options = "--lane batch --job long --time 8s --warn-signal USR1 --warn-before 2s --cwd ."
        (self.work / "job").write_text(f"#!/bin/bash\n{script}\n")
        self.ok(f"allot submit {options} --script job")
        self.until((self.work / "began").exists)
        self.ok("allot job set long --time-limit 12s")
        self.until(lambda: "over its time limit of 12s" in self.ok("allot job tasks long --json"))
        self.assertGreaterEqual(int((self.work / "warned").read_text().split()[-1]), 9)

    def test_scontrol_changes_limits(self) -> None:
        job = self.send("-a 1-9%1 -t 5 --wrap 'sleep 900'")
        self.addCleanup(self.ok, f"scancel {job}")
        self.ok(f"scontrol update JobId={job} TimeLimit=1:00:00 ArrayTaskThrottle=3")
        self.ok(f"scontrol update JobId={job} TimeLimit+=30")
        self.ok(f"scontrol update job {job} TimeLimit=-9")
        self.ok(f"scontrol update job {job} TimeLimit-=1")
        listed = f"squeue -h -j {job} -o '%t %l %K' | sort"
        expected = "PD 1:20:00 4-9%3\n" + "".join(f"R 1:20:00 {i}\n" for i in (1, 2, 3))
        self.until(lambda: self.ok(listed) == expected, 30)
        self.assertIn("not supported", self.fails(f"scontrol update JobId={job} NumCPUs=2"))

    def test_submit_needs_no_lane_only_if_the_token_has_one(self) -> None:
        self.assertIn("--lane is missing", self.fails("allot submit -- true"))
        token = "ALLOT_TOKEN=$(allot token create lab --lane lab)"
        lane = self.ok(f"{token} allot submit --wait -- printenv ALLOT_LANE")
        self.assertEqual(lane, "lab/genes\n")

    def test_hosts_are_named_as_in_slurm(self) -> None:
        self.ok("sbatch -W -w $HOSTNAME -x 'other[01-99]' --wrap true")
        self.assertIn("Invalid node name", self.fails("sbatch -w other --wrap true"))
        self.assertIn("not available", self.fails("sbatch -x $HOSTNAME --wrap true"))
        self.assertIn("not available", self.fails("sbatch --mem=50T --wrap true"))

    def test_raw_ids_include_the_arrays_own_with_the_state_of_all_its_elements(self) -> None:
        job = self.send("-a 1-2 --wrap 'test $SLURM_ARRAY_TASK_ID = 2 || sleep 60'")

        def states() -> list[str]:
            lines = self.ok(f"sacct -XnP -j {job} -o JobIdRaw,State").split()
            return [line if line.startswith(f"{job}|") else line.split("|")[1] for line in lines]

        self.until(lambda: states() == ["RUNNING", "COMPLETED", f"{job}|RUNNING"], 30)
        self.ok(f"scancel {job}_1")
        self.until(lambda: states() == ["CANCELLED", "COMPLETED", f"{job}|CANCELLED"], 30)
        self.assertEqual(len(self.ok(f"sacct -XnP -j {job} -o JobID,JobIdRaw").split()), 2)
        self.assertEqual(len(self.ok(f"sacct -XnP -j {job}_2 -o JobIdRaw").split()), 1)

    def test_snakemakes_poll_finds_how_each_array_has_ended(self) -> None:
        good = self.send("-J snake -a 1-2 --wrap true")
        bad = self.send("-J snake -a 1-2 --wrap 'test $SLURM_ARRAY_TASK_ID = 2'")
        poll = "sacct -X --parsable2 --noheader --format=JobIdRaw,State --name snake"
        self.until(lambda: {f"{good}|COMPLETED", f"{bad}|FAILED"} < set(self.ok(poll).split()), 30)
        self.assertEqual(len(self.ok(poll).split()), 6)
