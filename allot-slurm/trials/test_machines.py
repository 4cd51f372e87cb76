"""Jobs on several machines. A local pool's peers share a host, so ranks tell their cells apart."""

import json
import os
import resource
import signal
import socket
from collections import Counter
from contextlib import suppress
from unittest import expectedFailure

from slurm_pool import SlurmTestCase


class Machines(SlurmTestCase):
    up_options = "--peers 3 --workers 1 --slots 4"

    def job(self, options: str, code: str) -> list[str]:
        """Runs a script that must succeed, and returns its lines."""
        (self.work / "job").write_text("#!/bin/bash -e\n" + code)
        command = f"sbatch -QW -o out {options} job || code=$?; cat out; exit $code"
        return self.ok(command).splitlines()

    def test_ranks_are_dealt_out_in_blocks_each_machine_with_its_own_scratch(self) -> None:
        printed = self.job(
            "-N3 -n5",
            """echo $SLURM_NNODES $SLURM_TASKS_PER_NODE $(scontrol show hostnames | wc -l)
            srun sh -c 'touch $TMPDIR/$SLURM_PROCID'
            srun sh -c 'echo $SLURM_PROCID $SLURM_NODEID $SLURM_LOCALID' | sort
            srun -n3 sh -c 'echo $(ls $TMPDIR)' | sort""",
        )
        ranks = ["0 0 0", "1 0 1", "2 1 0", "3 1 1", "4 2 0"]
        self.assertEqual(printed, ["3 2(x2),1 3", *ranks, "0 1", "2 3", "4"])

    def test_tasks_that_no_machine_holds_spread_and_steps_take_the_machines_that_are_free(
        self,
    ) -> None:
        printed = self.job(
            "-n6",
            """echo $SLURM_TASKS_PER_NODE
            for each in 1 2; do
              srun -N1 -n1 -c3 sh -c "touch $each; until [ -e 1 -a -e 2 ]; do sleep 0.1; done" &
            done
            wait
            srun -N3 true 2>&1 || true""",
        )
        self.assertEqual(printed[0], "3(x2)")
        self.assertIn("asks for 3 nodes, and the job has 2", printed[1])

    def test_streams_and_codes_reach_every_machine(self) -> None:
        printed = self.job(
            "-N2 --ntasks-per-node=2",
            """head -c 5000000 /dev/urandom >data
            srun md5sum <data | uniq -c | grep -c "4 $(md5sum <data)"
            srun sh -c '[ $SLURM_PROCID != 3 ] || cat data' </dev/null | cmp - data
            srun sh -c 'exit $SLURM_PROCID' 2>/dev/null || echo $?
            srun -K sh -c '[ $SLURM_PROCID = 3 ] && exit 1; sleep 900' 2>/dev/null || echo killed
            srun yes 2>/dev/null | head -1""",
        )
        self.assertEqual(printed, ["1", "3", "killed", "y"])

    def test_a_signal_and_a_cancel_reach_each_rank_once(self) -> None:
        (self.work / "rank").write_text("""
            trap 'echo USR1 >>got.$SLURM_PROCID' USR1
            trap 'echo TERM >>got.$SLURM_PROCID; sleep 1; exit' TERM
            touch got.$SLURM_PROCID
            while :; do sleep 0.1; done""")
        job = self.ok("sbatch --parsable -N3 --wrap 'srun sh rank'").strip()
        self.until(lambda: len(list(self.work.glob("got.*"))) == 3)
        self.ok(f"scancel -s USR1 {job}")
        self.until(lambda: all(each.read_text() for each in self.work.glob("got.*")))
        self.ok(f"scancel {job}")
        self.until(lambda: not self.ok(f"squeue -h -j {job}"))
        self.assertEqual(
            [each.read_text() for each in self.work.glob("got.*")], ["USR1\nTERM\n"] * 3
        )

    def test_a_rank_finds_no_sleep_but_its_own(self) -> None:
        """So `srun pkill sleep` spares what keeps a further machine's cell."""
        code = "srun sh -c 'cat /proc/[0-9]*/comm 2>/dev/null; :' | grep -x 'sleep\\|allot-member'"
        self.assertEqual(self.job("-N3", code), ["allot-member"] * 2)

    def test_ranks_are_not_dealt_out_in_blocks_if_it_asks_for_another_way(self) -> None:
        code = "srun -m block:cyclic true\nsrun -m Pack true\nsrun -n2 -m cyclic true\n"
        code += "! srun -m cyclic true"
        self.assertRegex(self.job("-N2 -n4", code)[-1], "--distribution=cyclic is not supported")
        self.assertIn("--distribution=plane", self.fails("sbatch -N2 -m plane=2 --wrap true"))

    def test_a_step_names_its_machines_with_or_without_their_domain(self) -> None:
        code = """other=${SLURMD_NODENAME%%.*}; [ $other != $SLURMD_NODENAME ] || other+=.site.test
            srun -w $other echo ran; ! srun -x $other echo excluded 2>/dev/null"""
        for size in "-N1", "-N2":
            self.assertEqual(self.job(size, code), ["ran"])

    def test_a_ranks_list_of_machines_is_as_long_as_its_counts_of_tasks(self) -> None:
        code = "srun -N1 -n1 sh -c 'echo $SLURM_NODELIST $SLURM_TASKS_PER_NODE $SLURM_JOB_NODELIST'"
        self.assertRegex(self.job("-N2 -n4", code)[0], r"^([^,]+) 1 \1,\1$")

    def test_allot_submit_brings_its_own_srun(self) -> None:
        printed = self.ok(
            "allot submit --lane batch --machines 4 --slots 2 --wait -- sh -c"
            " 'echo $SLURM_TASKS_PER_NODE; scontrol show hostnames | wc -l; srun echo . | wc -l'"
        )
        self.assertEqual(printed.split(), ["2(x4)", "4", "4"])
        with_image = f"allot submit --lane batch --machines 2 --image oci:{'0' * 64} true"
        self.assertIn("no image", self.fails(with_image))
        self.assertIn("fewer than 5 peers", self.fails("sbatch -N5 --wrap true"))

    def test_each_task_of_allot_submit_has_an_id_of_its_own_in_every_attempt(self) -> None:
        code = "echo $SLURM_JOB_ID $(srun printenv SLURM_NTASKS_PER_NODE); [ $ALLOT_ATTEMPT = 2 ]"
        submit = "allot submit --lane batch --machines 2 --retries 1 --cwd . --wait"
        (self.work / "task").write_text(f"umask 0; exec >>ids; {code}")
        self.work.chmod(0o777)
        self.ok(f"{submit} sh task; {submit} sh task; {submit} --job ids --array 1-2 sh task")
        lines = Counter((self.work / "ids").read_text().splitlines())
        self.assertEqual(list(lines.values()), [2] * 4)
        for line in lines:
            self.assertRegex(line, r"^[1-8]\d{18} 1 1$")

    def test_a_task_gets_a_port_that_nothing_has_and_keeps_it_from_other_peers(self) -> None:
        (self.work / "task").write_text("""if True:
            import os, socket
            port = int(os.environ["MASTER_PORT"])
            socket.create_server(("", port))
            try:
                socket.socket(type=socket.SOCK_DGRAM).bind(("127.0.0.1", port))
            except OSError:
                print(port)""")
        submit = 'allot submit --lane batch --machines 2 --wait -- python3 -c "$(cat task)"'
        _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        for port in range(25_000, 28_990):
            with suppress(OSError):
                self.enterContext(socket.socket()).bind(("127.0.0.1", port))
        for _ in range(3):
            self.assertIn(int(self.ok(submit)), range(28_990, 29_000))

    def test_a_jobs_ranks_get_a_port_if_another_job_has_the_one_of_its_id(self) -> None:
        ports = "srun sh -c 'echo ${MASTER_PORT-none}'; srun sh -c 'echo ${MASTER_PORT-none}'"
        self.assertEqual(self.job("-n2", ports), ["none"] * 4)
        job = int(self.ok("sbatch --parsable --hold -n2 -o out job"))
        other = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        other.bind(("127.0.0.1", 15_000 + job % 10_000))
        self.ok(f"scontrol release {job}")
        self.until(lambda: not self.ok(f"squeue -h -j {job}"))
        [(port, count)] = Counter((self.work / "out").read_text().split()).items()
        self.assertEqual((port[:1], count), ("2", 4))

    def test_a_script_that_outlasts_a_dead_machine_gives_no_result(self) -> None:
        (self.work / "job").write_text("""#!/bin/bash
            srun sh -c 'touch began.$SLURM_PROCID; [ "$SLURM_RESTART_COUNT" ] || sleep 5'
            echo ended ${SLURM_RESTART_COUNT:-0} >>ends""")
        job = self.ok("sbatch --parsable -N4 job").strip()
        self.until(lambda: len(list(self.work.glob("began.*"))) == 4)
        plans = json.loads((self.folder / "allot/pool/pool.json").read_text())["peers"]
        os.kill(self.pid_of_peer(plans[-1]["index"]), signal.SIGKILL)
        self.allot("up")
        self.until(lambda: not self.ok(f"squeue -h -j {job}"))
        self.assertEqual((self.work / "ends").read_text().splitlines()[-1], "ended 1")
        self.assertEqual(self.ok(f"sacct -nXP -j {job} -o state,nnodes"), "COMPLETED|4\n")

    @expectedFailure  # Only the first machine is asked what the task uses.
    def test_sstat_sees_the_memory_of_each_machine(self) -> None:
        (self.work / "rank").write_text("""if True:
            import os, time
            held = b"x" * ((200 << 20) * int(os.environ["SLURM_NODEID"]))
            open("ready" + os.environ["SLURM_NODEID"], "w")
            time.sleep(60)""")
        job = self.ok("sbatch --parsable -N2 --mem=400M --wrap 'srun python3 rank'").strip()
        self.addCleanup(self.ok, f"scancel {job}")
        self.until((self.work / "ready1").exists)
        peaks = self.ok(f"sleep 2; sstat -anP --noconvert -o maxrss -j {job}").split()
        self.assertGreater(max(int(each.removesuffix("K")) for each in peaks), 200 << 10)

    def test_the_first_machine_is_the_batch_host(self) -> None:
        job = self.ok("sbatch --parsable -N4 -J wide --wrap 'touch began; sleep 900'").strip()
        self.addCleanup(self.ok, f"scancel {job}")
        self.until((self.work / "began").exists)
        first, hosts = self.ok(f"squeue -h -j {job} -o '%B %N'").split()
        self.assertEqual(hosts.split(","), [first] * 4)
        self.assertEqual(self.ok(f"sstat -nP -j {job} -o maxrssnode").strip(), first)
