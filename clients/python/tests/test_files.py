"""Files that travel with tasks, through the command line and the client, on real peers."""

import hashlib
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from allot import AllotError, Client, Executor, Result, TaskRequest
from allot.files import _spell
from tests.local_pool import LAUNCHER, PoolTestCase

EDITS_ITS_MODULES = """
import allot, importlib, pathlib, sys
here = pathlib.Path(__file__).parent
def write(name, value): (here / name).write_text(f"def f(): return {value}")
def show(module): print(pool.submit(module.f).result())
write("lib/aside.py", 1); write("aside.py", 0); write("edited.py", 22)
sys.path.insert(0, str(here / "lib")); import aside; sys.path.pop(0)
importlib.invalidate_caches(); import edited
with allot.Executor("batch") as pool:
    show(aside); show(edited)
    write("edited.py", 333); show(edited)
    show(importlib.reload(edited))
"""


class FilesTest(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}, small: {weight: 1, file_quota: 1M}}"

    def setUp(self) -> None:
        super().setUp()
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.here = Path(folder.name)
        self.files = self.client.files("batch")

    def cli(self, words: str, *more: str) -> None:
        env = os.environ | {"ALLOT_URL": ",".join(self.urls), "ALLOT_TOKEN": self.token}
        command = [str(LAUNCHER), *words.split(), *more]
        done = subprocess.run(command, env=env, cwd=self.here, capture_output=True, check=False)
        self.assertEqual(done.returncode, 0, done.stderr)

    def shell(self, script: str, lane: str = "batch", **fields: Any) -> Result:
        result = self.client.run(TaskRequest(lane, ["sh", "-ec", script], **fields)).result
        assert result is not None
        return result

    def until(self, holds: Callable[[], object]) -> None:
        deadline = time.monotonic() + 60
        while not holds():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.05)

    def test_a_local_image_travels_through_the_store(self) -> None:
        make = """tar chPf layer.tar /bin/sh $(ldd /bin/sh | grep -o '/[^ ]*')
        umoci init --layout oci; umoci new --image oci:x
        umoci raw add-layer --image oci:x layer.tar
        """
        subprocess.run(["sh", "-ec", make], cwd=self.here, check=True)
        image = self.files.send_image(self.here / "oci")
        sent = self.files.send_as({f"in{number}": b"" for number in range(6)})
        script = "echo /bin/* in5* /host/passwd* >out"
        mounts = ["/etc/passwd:/host/passwd:ro"]
        result = self.shell(script, image=image, mounts=mounts, send=[sent], collect=["out"])
        self.assertEqual(self.files.read(result.files or "", "out"), b"/bin/sh in5 /host/passwd\n")
        self.cli("submit --lane batch --image oci:oci:x --array 1-2 --wait -- sh -c", "! cd /opt")
        with self.assertRaises(AllotError):
            self.shell("true", "small", image=image)

    def test_stages_pass_files_on_and_job_get_fetches_them(self) -> None:
        for item in range(3):
            (self.here / f"ín{item}").write_text(f"{item}\n")
        submit = "submit --lane batch --collect out* --job"
        self.cli(f"{submit} map --array 0-2 --send ín{{}} -- sh -c", "cp ín{} out; touch out.log")
        each = "--array 0-2 --after-each map --input-from map"
        self.cli(f"{submit} twice {each} -- sh -c", "cat map/*/out map/*/out > out")
        inputs = "--input-from twice --input-from map:*.log"
        self.cli(f"{submit} sum --wait {inputs} -- sh -c", "(cat twice/*/*; ls map/1) > out")
        self.cli("job get sum got")
        [got] = self.here.glob("got/*/out")
        self.assertEqual(got.read_text().split(), [*"001122", "out.log"])

    def test_one_tasks_changes_never_reach_another(self) -> None:
        for count in 1, 20:
            sent = self.files.send_as({f"src/{n}": b"%d\n" % n for n in range(count)})
            for _ in range(8):
                script = "cat src/0; ls; echo more >> src/0; chmod 600 src/0; mv src moved"
                result = self.shell(script, send=[sent], collect=["moved/0"], near="one")
                self.assertEqual((result.output, result.stderr), ("0\nsrc\n", ""))
                self.assertEqual(self.files.read(str(result.files), "moved/0"), b"0\nmore\n")
        self.assertEqual(self.shell("ls -A", near="one").output, "")

    def test_only_the_attempt_that_counts_publishes(self) -> None:
        script = "touch $ALLOT_ATTEMPT; test $ALLOT_ATTEMPT = 2"
        self.shell(script, collect=["*"], retries=1, job="again", key="again:4")
        self.assertEqual(self.files.get_job("again", self.here), [self.here / "4/2"])

    def test_a_rerun_stands_in_for_the_tasks_that_it_repeats(self) -> None:
        script = "echo $ALLOT_TASK_KEY > out; test $ALLOT_TASK_KEY != mend:1"
        self.client.submit(
            TaskRequest("batch", script=script, collect=["out"], job="mend", key=f"mend:{n}")
            for n in range(2)
        )
        self.client.wait_for_job("batch", "mend")
        self.client.rerun_job("batch", "mend")
        result = self.shell("cut -d: -f1 mend/0/out mend/1/out", input_from=["mend"])
        self.assertEqual(result.output, "mend\nmend.rerun-1\n", result)
        self.files.get_job("mend", self.here)
        self.assertIn("mend.rerun-1", (self.here / "1/out").read_text())

    def test_a_job_that_its_rerun_did_not_mend_still_gives_its_files(self) -> None:
        scripts = (
            "echo $ALLOT_TASK_KEY > out; test $ALLOT_TASK_KEY != half:1",
            "echo late >out; false",
        )
        self.client.submit(
            TaskRequest("batch", script=script, collect=["out"], job="half", key=f"half:{n}")
            for n, script in enumerate(scripts, 1)
        )
        self.client.wait_for_job("batch", "half")
        self.client.rerun_job("batch", "half")
        self.client.wait_for_job("batch", "half")
        self.files.get_job("half", self.here / "python")
        with self.assertRaisesRegex(AssertionError, "has not succeeded"):
            self.cli("job get half java")
        for client in "python", "java":
            self.assertIn("half.rerun-1", (self.here / client / "1/out").read_text())
            self.assertEqual((self.here / client / "2/out").read_text(), "late\n")

    def test_a_task_whose_files_cannot_be_stored_fails(self) -> None:
        for script, cause in ("ln -s /elsewhere o", "lead out"), ("seq 500000 > o", "file_quota"):
            result = self.shell(script, "small", collect=["o"])
            self.assertEqual((result.exit_code, result.files), (126, None))
            self.assertIn(cause, str(result.reason))

    def test_a_task_that_has_failed_says_why_it_has_no_files(self) -> None:
        result = self.shell("ln -s ../up o; exit 3", collect=["o"])
        self.assertEqual(result.exit_code, 3)
        self.assertIn("lead out", str(result.reason))

    def test_all_is_kept_but_what_cannot_be(self) -> None:
        script = "echo 1 > kept; ln -s $PWD/kept own; ln -s /etc out; seq 500000 > large"
        result = self.shell(script, "small", collect=["*"])
        self.assertEqual(result.exit_code, 126)
        self.assertRegex(str(result.reason), "out: it is a link.*large: .*file_quota")
        self.client.files("small").get(str(result.files), self.here)
        self.assertEqual((self.here / "own").read_text(), "1\n")

    def test_a_glob_that_matches_nothing_is_named(self) -> None:
        result = self.shell("touch a1", collect=["a[0-9]", "b*"], may_collect=["c"])
        self.assertEqual(result.exit_code, 0)
        self.assertEqual(result.reason, "it left no file to collect for b*")

    def test_a_task_with_very_deep_folders_fails_alone(self) -> None:
        result = self.shell("echo 1 > a.log; mkdir -p " + "d/" * 1900, collect=["**/*.log"])
        self.assertEqual((result.exit_code, result.attempt), (126, 1))
        self.assertIn("folders deep", str(result.reason))
        self.assertEqual(self.files.read(str(result.files), "a.log"), b"1\n")

    def test_a_large_input_is_a_plain_file(self) -> None:
        sent = self.files.send_as({"in": bytes(9 << 20)})
        program = """import mmap, os
seen = mmap.mmap(os.open("in", os.O_RDONLY), 0, prot=mmap.PROT_READ)
links = os.stat("in").st_nlink
os.write(os.open("in", os.O_WRONLY), bytes([7]))
print(links, seen[0])"""
        self.assertEqual(self.shell("python3", stdin=program, send=[sent]).output, "1 7\n")

    def test_a_file_keeps_its_time_on_every_way(self) -> None:
        (file := self.here / "old").touch()
        os.utime(file, (0, 1234.5))
        copy = "cp -p old copy"
        self.cli("submit --lane batch --job timed --send old --collect copy --wait -- sh -c", copy)
        script = "stat -c %.1Y old timed/*/copy"
        result = self.shell(script, send=[self.files.send(file)], input_from=["timed"])
        self.assertEqual(result.output, "1234.5\n1234.5\n")
        self.cli("job get timed java")
        self.files.get_job("timed", self.here / "python")
        self.assertEqual([got.stat().st_mtime for got in self.here.glob("*/*/copy")], [1234.5] * 2)

    def test_the_same_files_with_other_times_make_the_same_task(self) -> None:
        (file := self.here / "input").write_text("same")
        self.cli("submit --lane batch --job resumed --array 0-1 --send input -- true")
        timeless = self.files.send_as({"input": b"same"})
        first = self.client.run(TaskRequest("batch", ["true"], key="same", send=[timeless]))
        os.utime(file, (0, 1234.5))
        self.cli("submit --lane batch --job resumed --array 0-2 --send input --wait -- true")
        again = TaskRequest("batch", ["true"], key="same", send=[self.files.send(file)])
        self.assertEqual(self.client.run(again).id, first.id)

    def test_a_touched_file_makes_no_new_key_or_name(self) -> None:
        (file := self.here / "input").write_text("same")
        (self.here / "lines").write_text('{"key": "own", "command": ["true"]}')
        for seconds in 1000, 2000:
            os.utime(file, (0, seconds))
            self.cli("submit --lane batch --job once --send input -- true")
            self.cli("submit --lane batch --send input --json-lines lines")
        self.assertEqual(len(list(self.client.tasks("batch", job="once"))), 1)

    def test_a_resend_of_touched_files_mends_a_lost_list(self) -> None:
        (file := self.here / "input").write_text("lost and found")
        submit = "submit --lane batch --job mended --hold --send input -- cat input"
        sets = "allot/pool/file-store/lanes/*/sets/*/*"
        before = set(self.folder.glob(sets))
        self.cli(submit)
        [own] = set(self.folder.glob(sets)) - before
        own.unlink()
        os.utime(file, (0, 1000))
        self.cli(submit)
        self.cli("job release mended")
        self.cli("job wait mended")

    def test_an_items_folder_keeps_its_leading_zeros(self) -> None:
        submit = "submit --lane batch --array 009-010 --wait --job"
        self.cli(f"{submit} padded --collect part -- touch part")
        self.cli(f"{submit} next --after-each padded --input-from padded -- cat padded/{{}}/part")
        self.cli("job get padded java")
        self.files.get_job("padded", self.here / "python")
        self.assertEqual(len(list(self.here.glob("*/0[01][09]/part"))), 4)

    def test_an_item_from_level_5_gets_the_zeros_of_its_jobs_others(self) -> None:
        timed = {"entries": [{"mtime_ms": 1}]}
        sets: list[Any] = [{"entries": [{}]}, timed | {"item": "010"}, timed, {"entries": []}]
        self.assertEqual(_spell(["9", "10", "5", "w"], sets), ["009", "010", "5", "w"])
        self.assertEqual(_spell(["1", "2"], [sets[0], timed | {"item": "02139"}]), ["1", "2"])

    def test_two_files_never_get_one_name(self) -> None:
        (self.here / "a").write_text("one")
        with self.assertRaisesRegex(AllotError, "d/a: two different files"):
            self.files.send_as({"d": self.here, "d/a": b"two"})
        with self.assertRaisesRegex(AllotError, "would share the folder run_a"):
            self.shell("true", input_from=["run/a", "run_a"])

    def test_two_fetches_into_one_folder_both_give_whole_files(self) -> None:
        sent = self.files.send_as({"file": b"whole"})
        fetch = self.files._fetch

        def with_another(kind: str, digest: str) -> bytes:
            if kind == "pieces":
                self.client.files("batch").get(sent, self.here)
            return fetch(kind, digest)

        with mock.patch.object(self.files, "_fetch", with_another):
            self.files.get(sent, self.here)
        self.assertEqual([file.read_text() for file in self.here.iterdir()], ["whole"])

    def test_job_get_writes_through_no_link_that_is_named_as_a_lane(self) -> None:
        for lane in "batch", "small":
            self.shell("touch part", lane, job="spread", collect=["part"])
        (self.here / "outside").mkdir()
        (self.here / "got").mkdir()
        (self.here / "got/small").symlink_to("../outside")
        with self.assertRaisesRegex(AssertionError, "in the way"):
            self.cli("job get spread got")
        self.assertEqual(list((self.here / "outside").iterdir()), [])

    def test_equal_files_of_two_sets_are_two_files(self) -> None:
        for content in b"", b"equal":
            sets = [self.files.send_as({f"{d}/{n}": content for n in range(3)}) for d in "ab"]
            self.assertEqual(self.shell("cp a/0 b/0", send=sets).stderr, "")

    def test_a_file_that_changes_while_it_is_read_is_refused(self) -> None:
        (file := self.here / "file").write_text("old")

        def rewrite(data: bytes) -> str:
            file.write_text("old and new")
            return hashlib.sha256(data).hexdigest()

        with (
            mock.patch("allot.files._digest", rewrite),
            self.assertRaisesRegex(AllotError, "changed while"),
        ):
            self.files.send(file)

    def test_a_lane_has_only_its_own_files(self) -> None:
        sent = self.files.send_as({"secret": b"text"})
        team = Client(self.urls, self.client.create_token("team", "small"))
        reader = Client(self.urls, self.client.create_token("reader", "batch", read_only=True))
        self.assertEqual(reader.files("batch").read(sent, "secret"), b"text")
        with self.assertRaisesRegex(AllotError, "read-only"):
            reader.files("batch").send_as({"a": b"b"})
        with self.assertRaisesRegex(AllotError, "this token is for lane small"):
            team.files("batch").read(sent, "secret")
        with self.assertRaisesRegex(AllotError, "send: lane small has no set"):
            team.submit([TaskRequest("small", ["true"], send=[sent])])

    def test_while_the_store_is_away_only_the_tasks_that_need_it_wait(self) -> None:
        sent = self.files.send_as({"in": b"waited"})
        held: dict[str, Any] = {"job": "outage", "hold": True, "time_limit_ms": 2000}
        reads, writes = (
            str(each.id)
            for each in self.client.submit(
                [
                    TaskRequest("batch", ["cat", "in"], send=[sent], **held),
                    TaskRequest("batch", script="date > out", collect=["out"], **held),
                ]
            )
        )
        store = self.folder / "allot/pool/file-store"
        away = store.rename(store.with_name("away"))
        try:
            self.client.release_job("batch", "outage")
            self.until(lambda: self.client.why(reads).cause == "file_store")
            self.until(lambda: self.client.why(writes).cause == "file_store")
            self.until(lambda: "file store" in str(self.client.status()["waiting_for"]))
            self.assertEqual(self.shell("sleep 2; echo plain").output, "plain\n")
        finally:
            away.rename(store)
        self.assertEqual(self.client.output(reads), b"waited")
        written = self.client.wait(writes)
        self.assertEqual((written.state, written.attempts), ("succeeded", 1), written)

    def test_output_that_the_store_may_have_is_not_called_lost(self) -> None:
        task = self.client.run(TaskRequest("batch", script="seq 5000"))
        for kept in self.folder.glob(f"allot/pool/**/output/**/*{task.id}*"):
            kept.unlink()
        peer = Client(self.urls[:1], self.token)
        call = Request(
            f"{self.urls[0]}/v1/tasks/{task.id}/output",
            headers={"Authorization": f"Bearer {self.token}"},
        )
        store = self.folder / "allot/pool/file-store"
        away = store.rename(store.with_name("away"))
        try:
            with self.assertRaisesRegex(HTTPError, "503"):
                urlopen(call).close()
        finally:
            away.rename(store)
            peer.files("batch").send_as({"back": b""})

    def test_an_executor_sends_large_values_and_one_copy_of_each(self) -> None:
        data = os.urandom(7_000_000)
        pieces = self.folder / "allot/pool/file-store"
        with Executor(TaskRequest("batch", cwd="/"), self.client) as executor:
            self.assertTrue(executor.submit(lambda: data[::-1]).result() == data[::-1])
            before = sum(file.stat().st_size for file in pieces.glob("lanes/*/pieces/*/*"))
            futures = [executor.submit(bytes.count, data, b"x" * n) for n in (1, 2)]
            self.assertEqual([f.result() for f in futures], [data.count(b"x"), data.count(b"xx")])
        after = sum(file.stat().st_size for file in pieces.glob("lanes/*/pieces/*/*"))
        self.assertLess(after - before, 100_000)

    def test_a_call_that_cannot_run_again_has_its_value_in_the_store(self) -> None:
        with Executor(TaskRequest("batch", at_most_once=True), self.client) as executor:
            self.assertEqual(len((future := executor.submit(os.urandom, 5000)).result()), 5000)
        result = self.client.task(str(executor.task_id(future))).result
        self.assertTrue(result and result.files)

    def test_an_executor_sends_the_programs_own_modules(self) -> None:
        # Tasks cannot see the pool's folder.
        hidden = self.folder / "allot/pool/program"
        (hidden / "kit").mkdir(parents=True)
        (hidden / "kit/__init__.py").write_text(
            "def run():\n import late\n return late.WORD + open(__path__[0] + '/data').read()"
        )
        (hidden / "kit/data").write_text("data")
        (hidden / "late.py").write_text("WORD = 'late '")
        script = "import allot, kit\nwith allot.Executor('batch') as pool:\n"
        script += " print({pool.submit(kit.run).result() for _ in range(12)})\n"
        script += " open(kit.__path__[0] + '/data', 'w').write('newer')\n"
        script += " print(pool.submit(kit.run).result())"
        self.assertEqual(
            self.python(script, hidden).communicate()[0], "{'late data'}\nlate newer\n"
        )

    def test_calls_run_the_code_that_the_program_has_loaded(self) -> None:
        self.here.chmod(0o755)
        for folder in self.here, self.folder / "allot/pool/unshared":
            (folder / "lib").mkdir(parents=True)
            printed = self.python(EDITS_ITS_MODULES, folder).communicate()[0]
            self.assertEqual(printed, "1\n22\n22\n333\n")
