"""The commands themselves, on real peers."""

import re
from concurrent.futures import ThreadPoolExecutor

from slurm_pool import HERE, IMPATIENT_LANES, ROOT, SlurmTestCase


class LikeSlurm(SlurmTestCase):
    def test_a_session_prints_what_it_does_under_slurm(self) -> None:
        self.assertEqual(self.ok(f"'{HERE}/session'"), (HERE / "session.txt").read_text())


class Jobs(SlurmTestCase):
    up_options = "--peers 3 --slots 4 -- --label fast --label a100 --device gpu=4,5"

    def test_the_manuals_first_script(self) -> None:
        page = (ROOT / "docs/from-slurm.md").read_text()
        (self.work / "hello.sh").write_text(re.findall(r"```sh\n(#!.*?)```", page, re.S)[0])
        self.assertRegex(self.ok("sbatch -W hello.sh"), r"^Submitted batch job \d+\n$")
        self.assertEqual(self.ok("cat hello-*_3.out"), "element 3 has 2 CPUs\n")

    def test_what_cannot_be_honoured_is_refused_by_name(self) -> None:
        for option in ("--deadline=1", "--licenses=x", "--dependency=after:1", "--container=x"):
            name = option.split("=")[0]
            self.assertRegex(self.fails(f"sbatch {option} --wrap true"), f"{name}.* not supported")
        self.assertIn("lab/genes", self.fails("sbatch -A other --wrap true"))
        warned = self.ok("sbatch -A genes --mail-type END --wrap true 2>&1")
        self.assertRegex(warned, r"^Submitted batch job (\d+) .*--mail-type is ignored.* \1\n$")

    def test_a_teams_token_needs_no_account(self) -> None:
        printed = self.ok("""
            other=$(sbatch --parsable -H --wrap true)
            export ALLOT_TOKEN=$(allot token create lab --lane lab) SBATCH_ACCOUNT=
            squeue -h -o %a -j $(sbatch --parsable -H --wrap true)
            sacct -j $other || echo refused""")
        self.assertEqual(printed, "lab/genes\nrefused\n")

    def test_odd_text_stays_text(self) -> None:
        script = b'\xef\xbb\xbf#!/bin/sh\r\n#SBATCH -o new/%x.%%\r\n# \xe9\r\necho "$1"\r\n'
        (self.work / "s").write_bytes(script)
        self.ok("""sbatch -W -J '$(touch no)"é' s "it's \\`x\\`" """)
        self.assertEqual((self.work / 'new/$(touch no)"é.%').read_text(), "it's `x`\n")
        name = self.ok("squeue -ho %j -j $(sbatch --parsable -H -J $'a\\n1 R' --wrap true)")
        self.assertEqual(name, "a?1 R\n")

    def test_each_element_has_an_id_that_leads_back_to_it(self) -> None:
        job = self.ok("sbatch --parsable -W -a 0,7 --wrap 'squeue -ho %i -j $SLURM_JOB_ID'").strip()
        self.assertEqual(self.ok("cat slurm-*"), f"{job}_0\n{job}_7\n")

    def test_dependencies_on_elements_and_namesakes(self) -> None:
        printed = self.ok("""
            first=$(sbatch --parsable -J x -a 0-1 --wrap 'sleep 2; exit $SLURM_ARRAY_TASK_ID')
            sbatch -QW -J x -d singleton -o seen --wrap "squeue -h -j $first"
            for way in "-d afterok:${first}_0" "-d afterok:${first}_1" "-a 0-1 -d aftercorr:$first"
            do sacct -XnP -o state -j $(sbatch --parsable -W $way --wrap true); done
            cat seen""")
        self.assertEqual(printed.split(), ["COMPLETED", "CANCELLED"] * 2)

    def test_whole_machines_and_gpus(self) -> None:
        printed = self.ok("""
            srun --exclusive -p none,fast printenv SLURM_CPUS_ON_NODE
            srun -C 'slow|fast' --gres gpu:a100:2 printenv SLURM_JOB_GPUS
            srun -n2 --gpus-per-task 1 printenv CUDA_VISIBLE_DEVICES | sort -u | grep -vc ,""")
        self.assertEqual(printed.split(), ["4", "4,5", "2"])

    def test_steps_take_turns_at_the_jobs_cpus(self) -> None:
        self.ok("""sbatch -W -n2 --wrap 'for i in 1 2 3 4 5; do
            srun -n1 --exact sh -c "echo 1; sleep 3; echo -1" & done; wait' -o steps""")
        changes = [int(line) for line in (self.work / "steps").read_text().split()]
        self.assertEqual(len(changes), 10)
        self.assertLessEqual(max(sum(changes[:end]) for end in range(10)), 2)

    def test_a_bad_rank_can_stop_the_others(self) -> None:
        done = self.bash("srun -K -n2 sh -c '[ $SLURM_PROCID = 0 ] && exec sleep 900; exit 4'")
        self.assertIn("task 1: Exited with exit code 4", done.stderr)

    def test_an_mpi_program_is_not_run_as_lone_copies(self) -> None:
        (self.work / "mpi").write_text("#!/bin/sh\n# libmpi.so.40\n")
        self.assertIn("mpirun", self.fails("chmod +x mpi; srun -n2 ./mpi"))


class Endings(SlurmTestCase):
    def test_limits_have_their_states(self) -> None:
        printed = self.ok("""
            sacct -XnP -o state -j $(sbatch --parsable -W --mem 50 --wrap 'tail /dev/zero')""")
        self.assertEqual(printed, "OUT_OF_MEMORY\n")

    def test_the_calls_of_nextflow(self) -> None:
        """Nextflow itself is not run."""
        (self.work / ".command.run").write_text(
            f"#!/bin/bash\n#SBATCH -J nf-align_(1)\n#SBATCH -o {self.work}/.command.log\n"
            "#SBATCH --no-requeue\n#SBATCH --signal B:USR2@30\n#SBATCH -c 2\n"
            "#SBATCH -t 01:00:00\n#SBATCH --mem 1024M\n#SBATCH -p all\n"
            "trap 'echo warned' USR2\nsleep 900 & wait; wait\n"
        )
        # The lane's limit is shorter than any that sbatch can ask for.
        job = self.ok("sbatch -H -t 0 -A brief .command.run").split()[-1]
        poll = "squeue --noheader -o '%i %t' -t all -u ann"
        self.assertIn(f"{job} PD", self.ok(poll).splitlines())
        self.ok(f"scontrol release {job}")
        self.until(lambda: f"{job} TO" in self.ok(poll).splitlines())
        log = self.ok(f"scancel {job}; cat .command.log")
        self.assertRegex(log, r"^warned\nallot: error: .* DUE TO TIME LIMIT .*\n$")

    def test_a_job_requeues_itself(self) -> None:
        self.ok("""sbatch -W -o log --open-mode append --wrap '
            echo "start $SLURM_RESTART_COUNT"
            trap : TERM
            [ $SLURM_RESTART_COUNT ] || { scontrol requeue $SLURM_JOB_ID; echo "code $?"; }'""")
        log = (self.work / "log").read_text()
        self.assertRegex(log, r"^start \ncode 0\nallot: error: .*\(requeued\)\nstart 1\n$")

    def test_stopping_srun_cancels_its_job(self) -> None:
        printed = self.ok("""
            srun -J stopped sh -c 'touch began; sleep 900' &
            until [ -e began ]; do sleep 0.1; done
            kill $!; wait
            sacct -XnP -o state --name stopped""")
        self.assertEqual(printed, "CANCELLED\n")


class Outages(SlurmTestCase):
    lanes = IMPATIENT_LANES

    def test_shards_out_of_reach_give_errors_and_then_true_states(self) -> None:
        hang = "--wrap 'echo $ALLOT_TASK_ID; [ $SLURM_RESTART_COUNT ] || sleep 900'"
        again = self.ok(f"sbatch --parsable -o again {hang}").strip()
        lost = self.ok(f"sbatch --parsable -o lost --no-requeue {hang}").strip()
        self.until(lambda: len(self.bash("cat again lost").stdout.split()) == 2)
        busy = {self.peer_running(task) for task in self.ok("cat again lost").split()}
        self.kill_peers(*sorted(range(3), key=lambda peer: peer not in busy)[:2])

        calls = [f"{call} {again}" for call in ("squeue -j", "sacct -j", "scontrol show job")]
        calls += ["squeue", "sacct", "sacct -j 99999", "scancel 99999", "scancel -n none"]
        with ThreadPoolExecutor(len(calls)) as threads:
            for error in threads.map(self.fails, calls):
                self.assertIn("error: ", error)
                self.assertNotIn("Invalid job id", error)

        self.allot("up")
        states = f"sacct -XnP -o state -j {again},{lost}"
        self.until(lambda: self.ok(states).split() == ["COMPLETED", "NODE_FAIL"])


class Builds(SlurmTestCase):
    lanes = IMPATIENT_LANES

    def test_make_does_not_repeat_a_line_on_its_half_made_target(self) -> None:
        make = re.findall(r"(?m)^make -j.*", (ROOT / "examples/README.md").read_text())[0]
        self.ok(f"cp '{ROOT}/examples/make/pool.mk' .")
        (self.work / "Makefile").write_text(
            "rows:\n\techo 1 >>$@; [ -e id ] || { echo $$ALLOT_TASK_ID >id; sleep 900; }\n"
        )
        with ThreadPoolExecutor() as threads:
            made = threads.submit(self.bash, make)
            self.until(lambda: self.bash("cat id").stdout)
            self.kill_peers(self.peer_running(self.ok("cat id").strip()))
            self.until(lambda: self.allot("up") and made.done())
        self.assertEqual(self.ok(f"{make} >&2; cat rows"), "1\n")
