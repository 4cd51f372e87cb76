"""salloc, srun --pty and srun --jobid, which enter a running job."""

import subprocess

from slurm_pool import SlurmTestCase


class Interactive(SlurmTestCase):
    def running(self, options: str = "") -> str:
        job = self.ok(f"sbatch --parsable {options} --wrap ': >begun; sleep 300'").strip()
        self.addCleanup(self.ok, f"scancel {job}")
        self.until((self.work / "begun").exists)
        return job

    def on_a_terminal(self, command: str) -> "subprocess.Popen[bytes]":
        process = self.enterContext(
            subprocess.Popen(
                ["script", "-qec", command, "/dev/null"],
                env=self.env | {"SHELL": "/bin/bash"},
                cwd=self.work,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                bufsize=0,
            )
        )
        self.addCleanup(process.kill)
        return process

    def type(self, terminal: "subprocess.Popen[bytes]", keys: str) -> None:
        assert terminal.stdin is not None
        terminal.stdin.write(keys.encode())

    def end_of(self, job: str) -> str:
        self.until(lambda: "RUNNING" not in self.ok(f"sacct -XnP -j {job} -o state"))
        return self.ok(f"sacct -XnP -j {job} -o state,exitcode").strip()

    def test_a_step_from_outside_has_the_job_and_the_callers_surroundings(self) -> None:
        job = self.running("-n2")
        done = self.bash(
            f"""mkdir here; cd here; echo in | COLOUR=red srun --jobid={job} -l sh -c '
            echo $SLURM_JOB_ID $SLURM_PROCID $COLOUR ${{PWD##*/}} $(cat); exit 3'"""
        )
        self.assertEqual(
            sorted(done.stdout.splitlines()), [f"{n}: {job} {n} red here in" for n in (0, 1)]
        )
        self.assertEqual(done.returncode, 3)

    def test_salloc_leaves_signals_to_its_command(self) -> None:
        script = """trap 'srun echo still held; exit 5' TERM
            kill -INT $PPID; sleep 1; kill -TERM $PPID
            for _ in $(seq 600); do sleep 0.1; done"""
        (self.work / "script").write_text(script)
        done = self.bash("salloc bash script")
        self.assertEqual((done.returncode, done.stdout), (5, "still held\n"))

    def test_srun_outside_a_job_passes_a_warning_on(self) -> None:
        printed = self.ok(
            """srun -inone bash -c 'trap "echo warned; exit" USR1; : >begun
                for _ in $(seq 600); do sleep 0.1; done' &
            until [[ -e begun ]]; do sleep 0.1; done; sleep 1; kill -USR1 $!; wait $!"""
        )
        self.assertIn("warned\n", printed)

    def test_the_audit_log_has_a_steps_own_words(self) -> None:
        printed = self.ok(f"srun --jobid={self.running()} env MARK=audited env")
        self.assertNotIn("ALLOT_SLURM_ENTRY", printed)
        self.assertIn("env MARK=audited env", self.ok("allot audit --action task.exec"))

    def test_a_step_finds_one_element_of_an_array(self) -> None:
        job = self.running("-a 3-4")
        self.until(lambda: self.ok(f"squeue -h -j {job} -t R").count("\n") == 2)
        printed = self.ok(f"srun --jobid={job}_4 printenv SLURM_ARRAY_TASK_ID")
        self.assertEqual(printed, "4\n")
        self.assertIn("name one element", self.fails(f"srun --jobid={job} true"))

    def test_only_a_running_job_that_is_named_is_entered(self) -> None:
        held = self.ok("sbatch --parsable -H --wrap true").strip()
        self.assertIn("pending", self.fails(f"srun --jobid={held} true"))
        self.ok(f"scancel {held}")
        self.assertIn("completed", self.fails(f"srun --jobid={held} true"))
        self.assertIn("Invalid job id", self.fails("srun --jobid=999999 true"))
        self.assertIn("only inside", self.fails(f"SLURM_JOB_ID={self.running()} srun true"))

    def test_a_terminal_in_a_running_job_leaves_it_running(self) -> None:
        job = self.running()
        terminal = self.on_a_terminal(f"srun --jobid={job} --overlap --pty bash --norc")
        self.type(terminal, "test -t 0 && echo $SLURM_JOB_ID >id; exit 4\n")
        self.assertEqual(terminal.wait(120), 4)
        self.assertEqual((self.work / "id").read_text().strip(), job)
        self.assertEqual(self.ok(f"squeue -h -j {job} -o %T"), "RUNNING\n")

    def test_a_shell_is_a_job_that_outlasts_ctrl_c_and_ends_with_its_code(self) -> None:
        terminal = self.on_a_terminal("srun -c2 --pty bash --norc")
        self.type(terminal, "flock -F asleep sh -c 'echo $SLURM_JOB_ID >id; exec sleep 300'\n")
        self.until(lambda: self.bash("test -s id").returncode == 0)
        self.type(terminal, "\x03")
        self.ok("flock asleep true")
        self.type(terminal, "srun printenv SLURM_CPUS_ON_NODE >cpus </dev/null; exit 5\n")
        self.assertEqual(terminal.wait(120), 5)
        self.assertEqual((self.work / "cpus").read_text(), "2\n")
        self.assertEqual(self.end_of((self.work / "id").read_text().strip()), "FAILED|5:0")

    def test_salloc_runs_its_command_here_and_its_steps_in_the_job(self) -> None:
        printed = self.ok(
            """salloc -n2 sh -c 'echo $SLURM_JOB_ID ${ALLOT_TASK_ID:-here}
            srun sh -c "echo \\$SLURM_JOB_ID \\${ALLOT_TASK_ID:+there}"'"""
        ).split()
        job = printed[0]
        self.assertEqual(printed, [job, "here", job, "there", job, "there"])
        self.assertEqual(self.end_of(job), "COMPLETED|0:0")
        self.assertEqual(self.bash("salloc sh -c 'exit 6'").returncode, 6)

    def test_a_job_ends_a_minute_after_its_holder_is_killed(self) -> None:
        self.bash("salloc sh -c 'srun true; echo $SLURM_JOB_ID >id; kill -9 $PPID'")
        job = (self.work / "id").read_text().strip()
        self.assertEqual(self.ok(f"squeue -h -j {job} -o %T"), "RUNNING\n")
        self.assertEqual(self.end_of(job), "FAILED|1:0")
