"""The input, output and processes of srun's steps."""

import re
from collections import Counter
from unittest import expectedFailure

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
            srun printenv SLURM_JOB_ID | grep -cx $SLURM_JOB_ID
            ALLOT_SLURM_SRUN=/nowhere srun true || echo refused""",
        )
        self.assertEqual(printed.split(), ["2", "refused", "2", "refused"])

    def test_a_step_starts_though_the_peers_program_cannot_be_run_where_it_lies(self) -> None:
        """To a script, a folder that is mounted noexec looks the same."""
        code = 'chmod -x "$ALLOT_SLURM_SRUN"; srun srun -n1 echo nested; ls -A /dev/shm'
        self.assertEqual(self.job("-n2", code), "nested\nnested\n")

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

    def test_a_step_needs_only_the_jobs_id(self) -> None:
        printed = self.job(
            "-c2",
            """(for name in ${!SLURM_@}; do [ $name = SLURM_JOB_ID ] || unset $name; done
            srun -n1 --cpus-per-task=2 printenv SLURM_CPUS_PER_TASK SLURM_JOB_NAME
            srun -c3 true 2>/dev/null || echo refused)
            env -i SLURM_JOB_ID=$SLURM_JOB_ID "$(type -P srun)" printenv SLURM_STEP_ID""",
        )
        self.assertEqual(printed.split(), ["2", "job", "refused", "1"])

    def test_a_rank_has_its_callers_bytes_mask_and_limits(self) -> None:
        printed = self.job(
            "",
            """umask 027; ulimit -Sn 321; odd=$'caf\\351'; mkdir $odd; cd $odd
            X=$odd srun -o $odd sh -c 'umask; ulimit -n; [ "$X" = "$0" ] && echo same' $odd
            cat $odd; stat -c %a $odd""",
        )
        self.assertEqual(printed.split(), ["0027", "321", "same", "640"])

    def test_a_lone_rank_takes_only_the_input_that_it_reads(self) -> None:
        printed = self.job("", "seq 3 | while read n; do srun echo $n; done")
        self.assertEqual(printed, "1\n2\n3\n")

    def test_steps_at_once_keep_their_lines_whole(self) -> None:
        printed = self.job(
            "-n4", "for n in {1..16}; do srun -n1 --overlap -l seq -f %g,value 5000 & done; wait"
        )
        self.assertEqual(set(Counter(printed.splitlines()).values()), {16})

    def test_a_script_that_opens_its_streams_again_loses_nothing(self) -> None:
        code = "echo 1; echo 2 >/dev/stderr; echo 3 | tee /dev/stdout; srun -o out echo 4"
        self.assertEqual(sorted(self.job("", code).split()), ["1", "2", "3", "3", "4"])
        self.assertEqual(self.job("-e errors", "echo 1 >&2; echo 2 >/dev/stderr; echo 3"), "3\n")
        self.assertEqual(self.ok("cat errors"), "1\n2\n")

    def test_nor_does_one_that_the_last_releases_sbatch_sent(self) -> None:
        """These are the lines of its script that matter."""
        (self.work / "sent").write_text(
            "#!/bin/bash\nALLOT_SLURM_STEPS=$TMPDIR/.slurm SLURM_TMPDIR=$TMPDIR/tmp\n"
            'command -p mkdir "$ALLOT_SLURM_STEPS" "$SLURM_TMPDIR" || exit\n'
            "allot_script=job\nexec >>out 2>&1\n"
            'exec /bin/sh "$allot_script" "$@"\n'
        )
        (self.work / "job").write_text("echo 1; echo 2 >/dev/stderr; echo 3")
        options = "--lane batch --wait --cwd $PWD --env SLURM_JOB_PARTITION=all --script sent"
        self.assertEqual(self.ok(f"allot submit {options} && cat out"), "1\n2\n3\n")

    @expectedFailure  # No call of the pool names a step.
    def test_one_step_can_be_cancelled(self) -> None:
        job = self.ok("sbatch --parsable --wrap 'srun sh -c \"touch began; sleep 60\"'").strip()
        self.addCleanup(self.ok, f"scancel {job}")
        self.until((self.work / "began").exists)
        self.ok(f"scancel {job}.0")

    def test_sbatch_succeeds_once_its_job_is_sent(self) -> None:
        self.ok("sbatch --wrap true >&-")

    def test_a_scripts_last_lines_arrive_though_its_leftovers_are_killed(self) -> None:
        self.assertEqual(self.job("", "sleep 900 & seq 200000").count("\n"), 200000)

    def test_a_script_whose_output_cannot_be_written_fails(self) -> None:
        self.fails("ulimit -Sf 50; sbatch -QW -o out --wrap 'seq 20000; exit 0'")

    def test_steps_are_accounted_for(self) -> None:
        script = "srun true; srun -J second -n1 sh -c 'exit 3' || echo $SLURM_JOB_ID"
        job = self.job("-n2 -J all -e errors", script).strip()
        sacct = "sacct -nP -o jobid,jobname,state,exitcode,ntasks,derivedexitcode -j "
        lines = [
            f"{job}|all|COMPLETED|0:0||3:0",
            f"{job}.batch|batch|COMPLETED|0:0|1|",
            f"{job}.0|true|COMPLETED|0:0|2|",
            f"{job}.1|second|FAILED|3:0|1|",
        ]
        self.assertEqual(self.ok(sacct + job).splitlines(), lines)
        self.assertEqual(self.ok(f"{sacct}{job}.1,{job}.9").splitlines(), lines[3:])

    def test_a_jobs_use_shows_while_it_runs_and_afterwards(self) -> None:
        (self.work / "hold.py").write_text(
            "import os, time\nheld = b'x' * (100 << 20)\nwhile time.process_time() < 1.2: pass\n"
            "open('ready', 'w')\nwhile not os.path.exists('over'): time.sleep(0.1)"
        )
        job = self.ok("sbatch --parsable --mem 200M --wrap 'srun python3 hold.py'").strip()
        self.until((self.work / "ready").exists)
        wanted = re.compile(rf"{job}\.0\|1\d{{5}}K\|00:00:0[1-9]\n")
        self.until(lambda: wanted.match(self.ok(f"sstat -nP -o jobid,maxrss,avecpu -j {job}.0")))
        self.assertEqual(self.ok(f"sacct -nP -o state -j {job}.0"), "RUNNING\n")
        self.assertRegex(self.ok("allot queue"), r" 1\d\d/200 ")
        self.ok("touch over")
        self.until(lambda: "COMPLETED" in self.ok(f"seff {job}"))
        self.assertRegex(self.ok(f"seff {job}"), r"Memory Efficiency: [56]\d\.\d\d% of 200.00 MB")
        self.assertRegex(self.ok(f"allot job tasks {job}"), r"\ds +1\d\d ")
        self.assertIn("no steps running", self.fails(f"sstat -j {job}"))
