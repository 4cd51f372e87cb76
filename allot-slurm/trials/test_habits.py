"""What Slurm's users count on without asking for it."""


from slurm_pool import SlurmTestCase


class Habits(SlurmTestCase):
    up_options = "--peers 3 --slots 4 -- --device gpu=4,5"

    def test_a_filter_of_scancel_spares_colleagues(self) -> None:
        printed = self.ok("""
            for name in ann bob; do USER=$name sbatch -QH -J train --wrap true; done
            scancel -t PENDING
            squeue -ho %u -n train
            scancel -u bob
            squeue -ho %u -n train""")
        self.assertEqual(printed, "bob\n")

    def test_a_clean_environment_still_has_its_home_and_its_pool(self) -> None:
        self.ok("""sbatch -W --export=A=1 -o out \
            --wrap 'echo ~ $USER $A $SBATCH_ACCOUNT; squeue -ho %t -j $SLURM_JOB_ID'""")
        self.assertEqual(self.ok("cat out"), f"{self.env['HOME']} ann 1\nR\n")

    def test_a_login_shell_finds_our_commands(self) -> None:
        (self.work / "s").write_text("#!/bin/bash -l\n#SBATCH -o out\necho $LINENO; type -P srun")
        self.assertEqual(self.ok("HOME=$PWD sbatch -QW s; cat out"), f"3\n{self.folder}/bin/srun\n")

    def test_a_step_ends_at_its_own_time_limit(self) -> None:
        (self.work / "s").write_text('#!/bin/bash\nsrun -t 1 sleep 200\necho "code $?"')
        self.assertRegex(self.ok("sbatch -QW -o out s; cat out"), "(?s)TIME LIMIT.*code 143\n$")

    def test_nothing_is_dropped_in_silence(self) -> None:
        self.assertIn("not supported", self.fails("srun -n1 echo a : -n1 echo b"))
        self.assertIn("--wait is ignored", self.ok("srun --wait 5 true 2>&1"))
        warned = self.ok("sbatch --test-only --kill-on-invalid-dep=no --wrap true 2>&1")
        self.assertIn("--kill-on-invalid-dep=no is ignored", warned)

    def test_an_elements_id_can_be_a_seed(self) -> None:
        printed = self.ok("sbatch -QW -a 1 -o out --wrap 'echo $SLURM_JOB_ID'; cat out")
        self.assertLess(int(printed), 2**31)

    def test_an_elements_id_names_it_alone_also_in_a_rerun(self) -> None:
        printed = self.ok("""
            code='echo $SLURM_JOB_ID ${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID; exit 1'
            job=$(sbatch --parsable -W -a 10,30,70 -o out-%j --wrap "$code" || :)
            allot job rerun --wait $job >&2 || :
            allot job rerun --wait --as again $job >&2 || :
            cat out-*""")
        ids = dict(line.split() for line in printed.splitlines())
        self.assertEqual(len(ids), 9)
        self.assertLess(max(map(int, ids)), 2**31)
        shown = self.ok(f"sacct -XnP -j {','.join(ids)} -o jobidraw,jobid")
        self.assertEqual(dict(line.split("|") for line in shown.splitlines()), ids)
        left = self.ok("""
            job=$(sbatch --parsable -H -a 1-3 --wrap true)
            scancel $(sacct -XnP -j ${job}_2 -o jobidraw)
            squeue -rho %K -j $job""")
        self.assertEqual(left, "1\n3\n")

    def test_sinfo_tells_a_full_machine_from_an_idle_one(self) -> None:
        self.ok("sbatch -QW -c4 -o out --wrap 'sleep 3; sinfo -Nh -p all -o %C'")
        self.assertEqual(self.ok("sort out").split(), ["0/4/0/4", "0/4/0/4", "4/0/0/4"])

    def test_ranks_can_open_their_input_after_its_end(self) -> None:
        self.ok("""sbatch -QW -n2 -t1 -o out \
            --wrap 'seq 3 | srun -n2 sh -c "sleep 1; wc -l </dev/stdin"'""")
        self.assertEqual(self.ok("cat out"), "3\n3\n")

    def test_a_rank_gets_a_signal_once_whoever_else_does(self) -> None:
        (self.work / "rank").write_text("""
            trap 'echo $SLURM_PROCID >>got' USR1
            touch ready
            until [[ -e over ]]; do sleep 0.01 & wait; done""")
        (self.work / "s").write_text("""#!/bin/bash
            trap : USR1
            srun bash rank &
            until [[ -e again ]]; do sleep 0.1; done
            kill -USR1 $!
            wait""")
        printed = self.ok("""
            await() { timeout 60 bash -c "until $1; do sleep 0.1; done"; }
            job=$(sbatch --parsable s)
            await '[[ -e ready ]]'
            scancel -f -s USR1 $job
            await '[[ -e got ]]'; sleep 2; wc -l <got
            rm got; touch again
            await '[[ -e got ]]'; sleep 1; wc -l <got
            touch over""")
        self.assertEqual(printed, "1\n1\n")

    def test_a_labelled_last_line_stays_apart_and_a_broken_pipe_shows_no_code(self) -> None:
        self.ok("""sbatch -QW -n4 -o out \
            --wrap 'srun -n2 -l printf x | sort; srun -n4 yes 2>errors | head -1'""")
        self.assertEqual(self.ok("cat out; grep -v ^srun: errors || :"), "0: x\n1: x\ny\n")

    def test_a_job_has_its_callers_shell_options_and_index(self) -> None:
        (self.work / "s").write_text("#!/bin/bash\necho $SHELLOPTS $SLURM_ARRAY_TASK_ID")
        local = self.ok(
            "set +e; export SHELLOPTS SLURM_ARRAY_TASK_ID=2; sbatch -QW -o out s; bash s"
        )
        self.assertEqual(self.ok("cat out"), local)

    def test_a_steps_folder_is_not_sought_in_cdpath(self) -> None:
        self.ok("mkdir -p a b/a; CDPATH=$PWD/b sbatch -QW -o out --wrap 'srun -D a pwd'")
        self.assertEqual(self.ok("cat out"), f"{self.work}/a\n")

    def test_a_step_has_its_code_in_posix_mode(self) -> None:
        code = "export POSIXLY_CORRECT=1; srun printenv POSIXLY_CORRECT; echo $?"
        self.ok(f"sbatch -QW -o out --wrap '{code}'")
        self.assertEqual(self.ok("cat out"), "1\n0\n")

    def test_a_directive_that_is_not_utf_8_is_refused(self) -> None:
        (self.work / "s").write_bytes(b"#!/bin/sh\n#SBATCH --export=CITY=Z\xfcrich\ntrue")
        self.assertIn("not UTF-8", self.fails("sbatch s"))

    def test_nothing_is_left_of_an_array_that_is_ended_while_it_is_sent(self) -> None:
        (self.work / "s").write_text("#!/bin/sh\n" + "# a line\n" * 2000 + "sleep 300")
        for name, end in ("killed", "kill $!"), ("cancelled", "scancel -n cancelled"):
            left = self.ok(f"""
                sbatch -Q -J {name} -a 1-200000 -o /dev/null s >&2 &
                timeout 90 bash -c 'until allot job list | grep -q "{name}[.]"; do :; done'
                {end} || :
                wait
                squeue -h -t PENDING -n {name}""")
            self.assertEqual(left, "", name)

    def test_javas_variables_are_the_jobs_own(self) -> None:
        said = self.ok("""
            mkdir -p lib/server; touch lib/server/libjvm.so
            export JAVA_TOOL_OPTIONS=-Xms512m LD_LIBRARY_PATH=$PWD/lib/server
            sbatch -W -o out --wrap 'srun printenv JAVA_TOOL_OPTIONS LD_LIBRARY_PATH' 2>&1""")
        self.assertRegex(said, r"^Submitted batch job \d+\n$")
        self.assertEqual(self.ok("cat out"), f"-Xms512m\n{self.work}/lib/server\n")

    def test_a_large_array_is_one_line_that_leaves_out_what_was_cancelled(self) -> None:
        job = self.ok("sbatch --parsable -H -J large -a 1-12000,999999 --wrap true").strip()
        self.ok(f"scancel {job}_[1,7]")
        self.assertEqual(self.ok("squeue -h -o %i -n large"), f"{job}_[2-6,8-12000,999999]\n")
        self.assertEqual(self.ok("scancel -n large; squeue -h -n large"), "")

    def test_a_job_has_the_limit_on_files_that_java_raises_for_itself(self) -> None:
        self.ok("ulimit -Sn 500; sbatch -QW -o out --wrap 'ulimit -Sn'")
        self.assertEqual(self.ok("cat out"), "500\n")

    def test_propagate_chooses_among_the_limits(self) -> None:
        job = "sbatch -QW --propagate=stack -o out --wrap 'ulimit -Sn; ulimit -Ss'"
        self.ok(f"ulimit -Sn 500 -s 5000; {job}")
        self.assertRegex(self.ok("cat out"), r"^(?!500\n)\d+\n5000\n$")

    def test_a_job_has_its_callers_limit_on_the_stack(self) -> None:
        self.ok("ulimit -Ss 5000; sbatch -QW -o out --wrap 'ulimit -Ss'")
        self.assertEqual(self.ok("cat out"), "5000\n")
