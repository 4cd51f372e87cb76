"""The input, output and processes of srun's steps."""

from slurm_pool import SlurmTestCase


class Steps(SlurmTestCase):
    up_options = "--peers 3 --slots 4 -- --device gpu=4,5"

    def job(self, options: str, code: str) -> str:
        """Runs a script that must succeed, and returns its output."""
        (self.work / "job").write_text("#!/bin/bash -e\n" + code)
        return self.ok(f"sbatch -QW -o out {options} job || code=$?; cat out; exit $code")

    def test_ranks_write_whole_lines(self) -> None:
        printed = self.job(
            "-n4",
            """srun seq -f %g,value 50000 >file
            srun seq -f %g,value 50000 | cat >piped
            for name in file piped; do sort $name | uniq -c | grep -c ' 4 [0-9]*,value$'; done""",
        )
        self.assertEqual(printed.split(), ["50000"] * 2)

    def test_opening_a_stream_again_empties_nothing(self) -> None:
        printed = self.job(
            "",
            """echo 1
            srun sh -c 'echo 2 >/dev/stderr; echo 3 >/dev/stdout'
            srun -o /dev/stdout echo 4""",
        )
        self.assertEqual(printed, "1\n2\n3\n4\n")

    def test_output_passes_unchanged_or_the_step_fails(self) -> None:
        printed = self.job(
            "-n2",
            """head -c 1000000 /dev/urandom >data
            srun sh -c '[ $SLURM_PROCID = 1 ] || cat data' | cmp - data
            srun yes 2>/dev/null | head -1
            srun echo lost >/dev/full 2>/dev/null || echo failed""",
        )
        self.assertEqual(printed, "y\nfailed\n")

    def test_no_process_outlives_its_step(self) -> None:
        (self.work / "rank").write_text("""
            [ $SLURM_PROCID = 0 ] || { until [ -e $1 ]; do sleep 0.1; done; exit 3; }
            exec 5>lock; flock 5
            setsid sleep 900 & env -i sleep 900 &
            touch $1
            [ $1 = left ] || wait""")
        self.job(
            "-n2",
            """srun -K sh rank failed || flock -n lock true
            srun -n1 sh rank left
            flock -n lock true
            for signal in TERM KILL; do
              srun -n1 sh rank $signal &
              until [ -e $signal ]; do sleep 0.1; done
              kill -$signal $!
              flock -w 60 lock true
            done""",
        )

    def test_every_rank_gets_what_is_left_of_a_file(self) -> None:
        printed = self.job("-n2", "printf 'head\\nrow\\n' >table; { read; srun cat; } <table")
        self.assertEqual(printed, "row\nrow\n")

    def test_a_rank_is_as_strict_as_its_job_asked(self) -> None:
        script = "set -e; export SHELLOPTS; srun bash -c 'false; echo on' 2>errors || echo stopped"
        self.assertEqual(self.job("", script), "stopped\n")

    def test_a_step_outlasts_the_senders_idle_time(self) -> None:
        self.assertEqual(self.job("", "TMOUT=1 srun sh -c 'sleep 2; echo whole'"), "whole\n")

    def test_late_input_arrives(self) -> None:
        self.assertEqual(self.ok("(sleep 3; seq 10) | timeout 300 srun wc -l"), "10\n")

    def test_a_jvm_that_prints_does_not_stop_a_step(self) -> None:
        printed = self.job(
            "-e errors", "JAVA_TOOL_OPTIONS=-verbose:gc ALLOT_JAVA_OPTS=-verbose:gc srun echo ran"
        )
        self.assertEqual(printed, "ran\n")

    def test_a_step_never_becomes_a_job(self) -> None:
        printed = self.job(
            "-n2 -e errors",
            """find "$SLURM_TMPDIR" "$TMPDIR" -mindepth 1 -delete
            srun printenv SLURM_JOB_ID | grep -cx $SLURM_JOB_ID
            allot slurm srun true || echo refused
            rm -r "$ALLOT_SLURM_STEPS"
            srun true || echo refused""",
        )
        self.assertEqual(printed.split(), ["2", "refused", "refused"])

    def test_variables_stand_for_options(self) -> None:
        printed = self.job(
            "-c2",
            """export SLURM_WORKING_DIR=/usr SLURM_EXPORT_ENV=ALL,X=y SRUN_CPUS_PER_TASK=1
            SLURM_LABELIO=1 srun sh -c 'echo $PWD $X $SLURM_CPUS_PER_TASK'
            SLURM_LABELIO=0 srun -D / pwd""",
        )
        self.assertEqual(printed, "0: /usr y 1\n/\n")
        self.assertEqual(self.ok("SLURM_NTASKS=2 srun echo a"), "a\na\n")
        self.assertIn("SLURM_TASK_PROLOG is not", self.fails("SLURM_TASK_PROLOG=x srun true"))

    def test_a_program_in_the_working_folder_and_the_names_of_streams(self) -> None:
        (self.work / "own").write_text("#!/bin/sh\ncat\n")
        printed = self.job(
            "-e errors",
            """chmod +x own
            echo a | srun -i all -o all own
            srun -l -o labelled echo b; cat labelled
            srun -o 0 true || echo refused""",
        )
        self.assertEqual(printed, "a\n0: b\nrefused\n")

    def test_ranks_see_only_their_gpus(self) -> None:
        printed = self.job(
            "--gpus 2 --ntasks-per-gpu 1",
            """srun printenv CUDA_VISIBLE_DEVICES | sort
            srun -n1 --gres none printenv CUDA_VISIBLE_DEVICES""",
        )
        self.assertEqual(printed, "4\n5\n\n")

    def test_no_code_is_made_up_for_the_steps(self) -> None:
        job = self.job("-e errors", "srun false || echo $SLURM_JOB_ID").strip()
        self.assertEqual(self.ok(f"sacct -XnP -o derivedexitcode -j {job}"), "\n")
