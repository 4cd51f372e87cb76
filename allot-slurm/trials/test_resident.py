"""Commands that a resident JVM runs, beside the same commands in JVMs of their own."""

import os
import shlex
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from slurm_pool import ROOT, SlurmTestCase

# Notes each JVM that starts, so that a test can tell which way a command went.
JAVA = """#!/bin/bash
if [[ $* == *.resident.Resident* ]]; then
  echo $$ >>{folder}/residents
  [[ ! -e {folder}/impatient ]] || export _JAVA_OPTIONS=-Dallot.resident.idle_seconds=2
else
  echo >>{folder}/jvms
fi
exec {java} "$@"
"""


class Residents(SlurmTestCase):
    build: str
    jdk: str

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        find = 'root=$0; . "$0/packaging/checkout.sh"; prepare_build; echo "$build"; require_jdk'
        found = subprocess.check_output(["bash", "-c", find, ROOT], text=True)
        cls.build, cls.jdk = found.splitlines()

    def setUp(self) -> None:
        super().setUp()
        self.own = Path(tempfile.mkdtemp(dir=self.folder))
        self.addCleanup(shutil.rmtree, self.own)
        programs = {
            "java": JAVA.format(folder=self.own, java=f"{self.jdk}/bin/java"),
            **{
                name: f'#!/bin/bash\nexec {self.build}/bin/allot slurm {name} "$@"\n'
                for name in ("sbatch", "squeue", "sacct", "scancel", "scontrol")
            },
        }
        (self.own / "bin").mkdir()
        for name, text in programs.items():
            (self.own / "bin" / name).write_text(text)
            (self.own / "bin" / name).chmod(0o755)
        for name in "residents", "jvms":
            (self.own / name).touch(0o666)
        self.env = type(self).env | {  # type: ignore[misc]
            "PATH": f"{self.own}/bin:{self.build}/bin:/usr/bin:/bin",
            "ALLOT_JAVA_HOME": str(self.own),
            "ALLOT_RESIDENT": str(self.own),
        }
        self.until(lambda: self.jvms_of("squeue") == 0)

    def residents(self) -> list[int]:
        return [int(pid) for pid in (self.own / "residents").read_text().split()]

    def jvms(self) -> int:
        return (self.own / "jvms").stat().st_size

    def jvms_of(self, code: str) -> int:
        before = self.jvms()
        self.ok(code)
        return self.jvms() - before

    def both_ways(self, code: str, served: bool = True) -> str:
        """Gives what was printed, which must be the same."""
        apart = self.bash(f"export ALLOT_RESIDENT=off; {code}")
        before = self.jvms()
        usual = self.bash(code)
        self.assertEqual(
            (usual.returncode, usual.stdout, usual.stderr),
            (apart.returncode, apart.stdout, apart.stderr),
            code,
        )
        self.assertEqual(self.jvms() == before, served, code)
        return usual.stdout + usual.stderr

    def start(self, command: str, **more: str) -> "subprocess.Popen[str]":
        pipe = subprocess.PIPE
        process = subprocess.Popen(
            ["bash", "-c", f"exec {command}"],
            env=self.env | more,
            cwd=self.work,
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
            text=True,
        )
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    @staticmethod
    def runs(pid: int) -> bool:
        return Path(f"/proc/{pid}/root").exists()

    def holds_nothing(self) -> bool:
        resident = f"/proc/{self.residents()[-1]}"
        held = self.bash(f"readlink {resident}/fd/* {resident}/task/*/cwd").stdout
        return "0.calls" in held and "pipe:" not in held and str(self.work) not in held

    def start_reading(self) -> "subprocess.Popen[str]":
        sbatch = self.start("sbatch -J half")
        assert sbatch.stdin is not None
        # More than a pipe holds, so it is reading by now.
        sbatch.stdin.write("#!/bin/sh\n" + "# more\n" * 20_000)
        sbatch.stdin.flush()
        return sbatch

    def test_a_job_gets_the_callers_folder_variables_umask_and_limits(self) -> None:
        (self.work / "é x").mkdir()
        (self.work / "é x/job").write_text(
            "#!/bin/bash\npwd; umask; ulimit -Sn; echo $1; greet\n"
            "env | grep -Ev '^(ALLOT_|SLURM_|TMPDIR|HOSTNAME)' | sort\n"
        )
        printed = self.both_ways(
            """cd 'é x'; umask 027; greet() { echo hello; }; export -f greet
            A=$'two\\nlines' LC_ALL=POSIX LD_LIBRARY_PATH=/mine sbatch -QW -o out job é; cat out"""
        )
        self.assertRegex(printed, r"(?s)é x\n0027\n\d+\né\nhello\n.*LC_ALL=POSIX\nLD_L.*=/mine\n")
        limited = "ulimit -Sn 345; sbatch -QW -o out --wrap 'ulimit -Sn'; cat out"
        self.until(lambda: self.jvms_of(limited) == 0)
        self.assertEqual(self.both_ways(limited), "345\n")

    def test_each_caller_has_its_own_token_and_time_zone(self) -> None:
        self.assertIn("ALLOT_TOKEN", self.both_ways("ALLOT_TOKEN=wrong allot queue"))
        job = self.ok("sbatch --parsable -W --wrap true").strip()
        self.both_ways(f"TZ=Asia/Tokyo sacct -Xn -j {job} -o submit", served=False)
        secret = self.env["ALLOT_TOKEN"].encode()
        self.assertNotIn(secret, Path(f"/proc/{self.residents()[0]}/environ").read_bytes())

    def test_streams_of_every_kind(self) -> None:
        job = self.ok("sbatch --parsable -H -a 1-3000 --wrap true").strip()
        self.addCleanup(self.ok, f"scancel {job}")
        few, many = f"squeue -rh -j {job}_1,{job}_2 -o %i", f"squeue -r -j {job} -o %100i"
        self.assertEqual(len(self.both_ways(many).splitlines()), 3001)
        for code in (
            f"{many} | head -1; echo ${{PIPESTATUS[0]}}",
            f"set -o pipefail; {few} | grep -q _1",
            f"{{ echo a; {few}; echo b; }} >file; {few} >>file; cat file",
            f"{few} >/dev/full",
            f"{few} >&- <&-",
            "squeue --bad 2>&-",
            "sbatch <&-",
            f"script -qec 'allot queue --limit 0; {few}' /dev/null",
            f"printf 'a\\nb\\n' | while read -r line; do echo $line; {few}; done",
            "{ echo a; sleep 1; } | { sleep 0.1; allot submit --lane batch true >/dev/null; }",
            "echo a >file; allot submit --lane batch true <file >/dev/null",
        ):
            self.both_ways(code)
        self.ok("head -c 150000 /dev/urandom >bytes")
        script = "echo '#!/bin/sh'; echo 'tail -n +3 $0 | cksum; exit'; base64 bytes"
        self.assertEqual(
            self.both_ways(f"{{ {script}; }} | sbatch -QW -o out; cat out"),
            self.ok("base64 bytes | cksum"),
        )
        before = self.jvms()
        task = self.ok("head -c 50000 bytes | allot submit --lane batch --stdin - cksum").strip()
        self.assertEqual(self.jvms(), before)
        self.assertEqual(self.ok(f"allot logs -f {task}"), self.ok("head -c 50000 bytes | cksum"))

    def test_a_path_that_only_its_own_process_can_open_gets_a_new_jvm(self) -> None:
        self.ok("printf '#!/bin/sh\\necho ran\\n' >job; ln -s /dev/stdin link")
        for script in "<(cat job)", "/dev/stdin <job", "link <job":
            code = f"sbatch -QW -o out {script}; cat out; rm out"
            self.assertEqual(self.both_ways(code, served=False), "ran\n")

    def test_a_caller_in_another_namespace_is_not_served(self) -> None:
        if os.geteuid() != 0:
            self.skipTest("needs root")
        hidden = "mount -t tmpfs none $PWD; cd $PWD; echo 1 >job; sbatch job"
        self.assertIn("#!", self.both_ways(f"unshare -m sh -c '{hidden}'", served=False))
        self.assertEqual(self.jvms_of("! unshare -n allot queue --patience 0s"), 1)

    def test_only_its_user_can_reach_it_and_it_holds_nothing_of_a_callers(self) -> None:
        self.assertEqual((self.own / f"allot-{os.geteuid()}").stat().st_mode & 0o777, 0o700)
        os.kill(self.residents()[0], signal.SIGKILL)
        self.until(lambda: self.jvms_of("squeue 7>held 8<.") == 0)
        self.until(self.holds_nothing)

    def test_a_job_that_is_stopped_while_it_is_sent_leaves_nothing_in_it(self) -> None:
        self.addCleanup(self.ok, "scancel -n wide")
        sbatch = self.start("sbatch -W -H -J wide -a 1-100000 --wrap true")
        self.until(lambda: '"wide' in self.ok("allot job list --json"))
        sbatch.terminate()
        self.assertEqual(sbatch.wait(), 143)
        self.until(self.holds_nothing)

        with socket.socket() as deaf:
            deaf.bind(("127.0.0.1", 0))
            url = f"http://127.0.0.1:{deaf.getsockname()[1]}"
            submit = self.start("allot submit --lane batch --array 1-3 true", ALLOT_URL=url)
            assert submit.stderr is not None
            self.assertIn("trying again", submit.stderr.readline())
            submit.terminate()
            self.assertIn("0 of 3 tasks", submit.stderr.read())
        self.until(self.holds_nothing)

    def test_a_signal_ends_it_as_it_ends_a_jvm(self) -> None:
        for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL:
            sbatch = self.start_reading()
            sbatch.send_signal(number)
            self.assertEqual(sbatch.wait(), -9 if number == signal.SIGKILL else 128 + number)
            with self.assertRaises(BrokenPipeError):
                self.until(lambda: os.write(sbatch.stdin.fileno(), b"#") < 0)  # type: ignore[union-attr]  # noqa: B023
            self.assertEqual(sbatch.communicate(), ("", ""))
        self.assertEqual(self.ok("sacct -Xn --name half"), "")

    def test_a_signal_ends_it_while_nobody_reads_its_output(self) -> None:
        self.addCleanup(self.ok, "scancel -n long")
        self.ok("sbatch -H -J long -a 1-3000 --wrap true")
        for turn in range(20):
            listing = self.start(("squeue -r -o %200i", "allot queue --json")[turn % 2])
            assert listing.stdout is not None
            listing.stdout.readline()
            listing.terminate()
            self.assertEqual(listing.wait(60), 143)

    def test_a_killed_command_does_not_submit_later(self) -> None:
        with socket.socket() as late:
            late.bind(("127.0.0.1", 0))
            url, before = f"http://127.0.0.1:{late.getsockname()[1]}", self.jvms()
            submit = self.start("allot submit --lane batch true", ALLOT_URL=url)
            assert submit.stderr is not None
            self.assertIn("trying again", submit.stderr.readline())
            self.assertEqual(self.jvms(), before)
            submit.kill()
            submit.wait()
            self.ok("squeue")
            late.listen()
            late.settimeout(2)
            self.assertRaises(TimeoutError, late.accept)

    def test_a_command_whose_resident_dies_says_so_and_does_not_submit_again(self) -> None:
        self.addCleanup(self.ok, "scancel -n once")
        sbatch = self.start("sbatch -W -H -J once --wrap true")
        assert sbatch.stdout is not None
        self.assertIn("Submitted", sbatch.stdout.readline())
        os.kill(self.residents()[0], signal.SIGKILL)
        self.assertIn("may or may not have taken effect", sbatch.communicate()[1])
        self.assertEqual(sbatch.returncode, 1)
        self.assertEqual(self.ok("squeue -h -n once -o %j"), "once\n")

    def test_a_command_that_waits_for_input_ends_with_its_resident(self) -> None:
        sbatch = self.start_reading()
        assert sbatch.stderr is not None
        self.ok("squeue")
        os.kill(self.residents()[0], signal.SIGKILL)
        self.assertEqual(sbatch.wait(60), 1)
        # This ends only once no process has the stream.
        self.assertIn("may or may not have taken effect", sbatch.stderr.read())

    def test_a_command_whose_resident_is_stopped_says_so_and_yields_to_a_signal(self) -> None:
        self.addCleanup(self.ok, "scancel -n paused")
        ended, patient = (self.start("sbatch -W -H -J paused --wrap true") for _ in range(2))
        for sbatch in ended, patient:
            assert sbatch.stdout is not None
            self.assertIn("Submitted", sbatch.stdout.readline())
        os.kill(self.residents()[0], signal.SIGSTOP)
        try:
            assert patient.stderr is not None
            self.assertIn("is stopped", patient.stderr.readline())
            ended.terminate()
            self.assertIn("may or may not have taken effect", ended.communicate(timeout=60)[1])
            self.assertEqual(ended.returncode, 143)
        finally:
            os.kill(self.residents()[0], signal.SIGCONT)
        self.assertEqual(self.ok("squeue -h -n paused -o %j"), "paused\n" * 2)
        self.ok("scancel -n paused")
        self.assertEqual(patient.communicate(timeout=60)[1].count("allot: "), 0)

    def test_a_caller_of_another_priority_is_not_served(self) -> None:
        for lowered in "nice", "chrt --idle 0", "choom -n 999 --":
            self.assertEqual(self.jvms_of(f"{lowered} squeue"), 1, lowered)

    def test_none_is_started_under_a_limit_that_commands_would_have_to_share(self) -> None:
        for limit in "-v 9000000", "-d 9000000", "-t 900":
            self.assertEqual(self.jvms_of(f"ulimit {limit}; squeue; squeue; squeue"), 3, limit)
        self.assertEqual(len(self.residents()), 1)

    def test_it_declines_the_calls_for_which_it_has_too_few_files(self) -> None:
        limited = "bash -c 'ulimit -n 208; exec \"$@\"' - "
        self.until(lambda: self.jvms_of(limited + "squeue") == 0)
        self.addCleanup(self.ok, "scancel -n waits")
        for _ in range(2):
            self.start(limited + "sbatch -W -H -J waits --wrap true")
        self.until(lambda: self.ok("squeue -h -n waits").count("\n") == 2)
        self.assertEqual(self.jvms_of(limited + "squeue"), 1)

    def test_none_is_started_where_dd_might_empty_a_file(self) -> None:
        if os.geteuid() != 0:
            self.skipTest("needs root")
        self.ok("printf '#!/bin/sh\\necho dd 0.0.17\\n' >dd; chmod +x dd")
        calls = "mount --bind dd /usr/bin/dd; squeue; squeue; squeue"
        self.assertEqual(self.jvms_of(f"unshare -m sh -c '{calls}'"), 3)
        self.assertEqual(len(self.residents()), 1)

    def test_many_commands_at_once_keep_apart(self) -> None:
        self.addCleanup(self.ok, "scancel --me")
        one = "mkdir $0; cd $0; echo '#!/bin/sh' >$0.sh; sbatch -QH $0.sh"
        self.assertEqual(self.jvms_of(f"seq 100 | xargs -n1 -P40 bash -ec {shlex.quote(one)}"), 0)
        self.assertCountEqual(
            self.ok("squeue -h -t pd -o '%j %Z'").splitlines(),
            [f"{n}.sh {self.work}/{n}" for n in range(1, 101)],
        )
        self.assertEqual(len(self.residents()), 1)

    def test_it_ends_when_idle_or_when_its_folder_is_deleted(self) -> None:
        (self.own / "impatient").touch()
        shutil.rmtree(self.own / f"allot-{os.geteuid()}")
        self.until(lambda: not self.runs(self.residents()[0]))
        self.until(lambda: self.jvms_of("squeue") == 0)
        self.until(lambda: not self.runs(self.residents()[-1]))

    def test_none_is_started_inside_a_task(self) -> None:
        fresh = "env -u ALLOT_TASK_ID TZ=UTC0 squeue"
        self.assertEqual(self.jvms_of(f"ALLOT_TASK_ID=1 bash -c '{fresh}; {fresh}; {fresh}; :'"), 3)
        self.assertEqual(len(self.residents()), 1)
