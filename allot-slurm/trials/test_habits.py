"""What Slurm's users count on without asking for it."""

import unittest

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
        """The shortest limit is a minute, so the step's code is given a shorter one."""
        (self.work / "s").write_text("""#!/bin/bash
            set -- -t 1 sleep 20
            code=$(ALLOT_SLURM_BIN=. allot slurm srun "$@")
            (eval "${code/allot_seconds=60/allot_seconds=1}")
            echo "code $?"
        """)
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
        shown = self.ok(f"sacct -XnP -j {','.join(ids)} -o jobidraw,jobid")
        self.assertEqual(dict(line.split("|") for line in shown.splitlines()), ids)
        left = self.ok("""
            job=$(sbatch --parsable -H -a 1-3 --wrap true)
            scancel $(sacct -XnP -j ${job}_2 -o jobidraw)
            squeue -rho %K -j $job""")
        self.assertEqual(left, "1\n3\n")

    @unittest.expectedFailure
    def test_sinfo_tells_a_full_machine_from_an_idle_one(self) -> None:
        self.ok("sbatch -QW -c4 -o out --wrap 'sleep 3; sinfo -Nh -p all -o %C'")
        self.assertEqual(self.ok("sort out").split(), ["0/4/0/4", "0/4/0/4", "4/0/0/4"])
