"""What these scripts and options mean under Slurm, they mean here, or they are refused."""

from slurm_pool import SlurmTestCase


class Meanings(SlurmTestCase):
    up_options = "--peers 3 --slots 4 -- --device gpu=4,5"

    def send(self, options: str) -> str:
        job = self.ok(f"sbatch --parsable {options}").strip()
        self.addCleanup(self.ok, f"scancel {job}")
        return job

    def test_bash_env_is_read_only_by_the_users_own_shells(self) -> None:
        (self.work / "defaults").write_text("IFS=:; export THREADS=1 EXTRA=1 SBATCH_ACCOUNT=batch")
        (self.work / "job").write_text("#!/bin/bash\nunset EXTRA; THREADS=8 srun env >step")
        (self.work / "env").write_text("#!/usr/bin/env -S sh -c env")
        self.ok("""export BASH_ENV=$PWD/defaults; unset SBATCH_ACCOUNT
            THREADS=8 sbatch -W -o script env; sbatch -W job""")
        for name in "script", "step":
            lines = (self.work / name).read_text().splitlines()
            self.assertIn("THREADS=8", lines)
            self.assertIn(f"BASH_ENV={self.work}/defaults", lines)
            self.assertNotIn("EXTRA=1", lines)

    def test_a_filter_of_a_scripts_output_writes_its_last_lines(self) -> None:
        script = "#!/bin/bash\nexec > >(sleep 0.2; cat); sleep 900 >/dev/null & echo last"
        (self.work / "job").write_text(script)
        self.assertEqual(self.ok("sbatch -QW -o out job; cat out"), "last\n")

    def test_a_job_that_a_rank_sends_is_not_barred_from_mpi(self) -> None:
        ranks = "OMPI_MCA_pml=use-mpirun-alone-or-give-srun--mpi=none PMI_FD=999999"
        self.ok(f"{ranks} OMPI_MCA_op=avx sbatch -QW -o out --wrap env")
        self.assertEqual(self.ok("grep -E '^(OMPI_MCA_(pml|op)|PMI_FD)=' out"), "OMPI_MCA_op=avx\n")

    def test_a_requeue_says_that_it_has_left_out_what_has_ended(self) -> None:
        job = self.send("-a 1-2 --wrap '[ $SLURM_ARRAY_TASK_ID = 2 ] && sleep 900'")
        self.until(lambda: self.ok(f"sacct -XnP -j {job} -o state") == "FAILED\nRUNNING\n")
        self.assertIn(f"finished for job {job}_1;", self.fails(f"scontrol requeue {job}"))

    def test_a_user_may_be_named_by_number(self) -> None:
        job = self.send("-H --wrap true")
        self.assertIn(job, self.ok("squeue -h -o %i -u $UID").split())
        self.assertIn(job, self.ok("sacct -XnP -o jobid --uid $UID").split())
        self.assertIn("user's name", self.fails("scancel -u $((UID + 1))"))

    def test_a_cancel_of_waiting_elements_spares_all_that_start(self) -> None:
        code = "echo >>begun; sleep 0.$((SLURM_ARRAY_TASK_ID % 9 + 1)); echo >>done"
        job = self.send(f"-a 1-2000 -o /dev/null --wrap '{code}'")
        self.until((self.work / "done").exists)
        self.ok(f"scancel -t PENDING {job}")
        self.until(lambda: not self.ok(f"squeue -h -j {job}"))
        self.assertEqual(*self.ok("wc -l <begun; wc -l <done").split())

    def test_it_leaves_the_other_elements_free_to_start(self) -> None:
        job = self.send("-a 1-3%1 --wrap 'until [ -e go ]; do sleep 0.1; done'")
        self.ok(f"scancel -t PENDING {job}_2; touch go")
        self.until(lambda: not self.ok(f"squeue -h -j {job}"))
        self.assertEqual(self.ok(f"sacct -XnP -j {job}_3 -o state"), "COMPLETED\n")

    def test_an_exclusive_job_has_the_memory_of_all_its_cpus(self) -> None:
        job = self.send("-W -o out --exclusive --mem-per-cpu=50M --wrap 'echo $SLURM_MEM_PER_CPU'")
        self.assertEqual(self.ok(f"cat out; sacct -XnP -j {job} -o reqmem"), "50\n200M\n")

    def test_it_has_all_its_machines_gpus_too(self) -> None:
        code = "echo $SLURM_GPUS_ON_NODE $ALLOT_DEVICES_GPU"
        self.ok(f"sbatch -W -o out --exclusive --gres=gpu:1 --wrap '{code}'")
        self.assertEqual((self.work / "out").read_text(), "2 4,5\n")
        # Only one of this pool's peers has them.
        self.assertIn("--gres", self.bash("sbatch --test-only --exclusive --wrap true").stderr)

    def test_a_rank_has_its_own_steps_count_of_tasks(self) -> None:
        self.ok("sbatch -W -o out -n1 -c2 --wrap 'srun -n2 -c1 printenv SLURM_TASKS_PER_NODE'")
        self.assertEqual((self.work / "out").read_text(), "2\n2\n")

    def test_a_job_is_shown_with_its_lanes_time_limit(self) -> None:
        job = self.send("-H -A brief --wrap true")
        self.assertEqual(self.ok(f"squeue -h -j {job} -o %l"), "1:00\n")

    def test_sacct_asks_for_the_state_within_its_period(self) -> None:
        job = self.send("-W --wrap 'sleep 1; date +%FT%T >then; sleep 1'")
        listed = f"sacct -XnP -j {job} -o jobid -S 2000-01-01 -E $(cat then) -s "
        self.assertEqual([self.ok(listed + state) for state in ("CD", "R")], ["", job + "\n"])
