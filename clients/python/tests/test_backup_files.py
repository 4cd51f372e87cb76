"""Backups hold their files and output, on real peers whose disks and store are then destroyed."""

import contextlib
import http.client
import http.server
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import unittest
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast
from unittest import mock

from allot import AllotError, Client, TaskRequest, _backup_files
from allot._transport import Transport
from tests.local_pool import LAUNCHER
from tests.test_executor import wait_until

PRINTED = "".join(f"{n}\n" for n in range(1, 300_001))


def free_addresses(count: int) -> list[str]:
    """Below the ephemeral ports, which any connection could take before a peer has started."""
    found: list[str] = []
    for port in random.sample(range(10_000, 20_000), 1_000):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            found.append(f"127.0.0.1:{port}")
        if len(found) == count:
            break
    return found


def connect(url: str) -> http.client.HTTPConnection:
    """Waits until the peer listens."""
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    for _ in range(600):
        with contextlib.suppress(ConnectionRefusedError):
            connection.connect()
            break
        time.sleep(0.1)
    return connection


class BackupFilesTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory(prefix="allot-python")
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.store = self.folder / "store"
        self.environment = os.environ | {"XDG_STATE_HOME": str(self.folder)}
        self.peers: list[subprocess.Popen[bytes]] = []
        self.addCleanup(self.destroy)
        self.allot("keygen", "key")
        (self.folder / "lanes.yaml").write_text("lanes: {a: {weight: 1}}")

    def allot(self, *words: str, code: int = 0) -> str:
        done = self.launch(words, code)
        return done.stdout + done.stderr if code else done.stdout

    def complaints(self, *words: str) -> str:
        return self.launch(words, 0).stderr

    def launch(self, words: tuple[str, ...], code: int) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            [LAUNCHER, *words],
            env=self.environment,
            cwd=self.folder,
            capture_output=True,
            text=True,
            check=False,
        )
        self.assertEqual(done.returncode, code, done.stderr)
        return done

    def start(self, *options: str, store: bool = True) -> None:
        addresses = free_addresses(6)
        self.store.mkdir()
        for n in range(3):
            command = [str(LAUNCHER), "peer", "--key", "key", "--data", f"data/{n}", "--slots", "2"]
            command += ["--listen", addresses[n], "--http", addresses[n + 3], *options]
            command += ["--join", ",".join(addresses[:3])]
            command += ["--file-store", str(self.store)] if store else []
            self.peers.append(
                subprocess.Popen(
                    command, cwd=self.folder, env=self.environment, stderr=subprocess.DEVNULL
                )
            )
        self.environment["ALLOT_URL"] = ",".join(f"http://{each}" for each in addresses[3:])

    def found(self, store: bool = True) -> Client:
        self.start(store=store)
        words = self.allot("init", "--key", "key", "--lanes", "lanes.yaml").split()
        self.environment["ALLOT_TOKEN"] = next(w for w in words if w.startswith("allot_"))
        pool = self.client()
        # A task that comes sooner may be declined once, and that attempt has objects too.
        deadline = time.monotonic() + 60
        while store and "has_file_store" not in pool._get("/v1/backup"):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        return pool

    def start_worker(self, pool: Client, addresses: list[str], stable: bool = False) -> None:
        label = "s" if stable else "w"
        worker = [*map(str, cast(list[str], self.peers[0].args)), "--label", label]
        worker += [] if stable else ["--worker-only"]
        for option, value in zip(
            ("--data", "--listen", "--http"), (f"data/{label}", *addresses), strict=True
        ):
            worker[worker.index(option) + 1] = value
        self.peers.append(
            subprocess.Popen(
                worker, cwd=self.folder, env=self.environment, stderr=subprocess.DEVNULL
            )
        )
        pool.run(TaskRequest("a", ["true"], needs=[label]))

    def holder_of(self, task: str) -> subprocess.Popen[bytes]:
        copy = next(self.folder.glob(f"data/*/tasks/held-output/*/{task}_*"))
        data = str(copy.parents[3].relative_to(self.folder))
        return next(peer for peer in self.peers if data in cast(list[str], peer.args))

    def client(self) -> Client:
        return Client(self.environment["ALLOT_URL"].split(","), self.environment["ALLOT_TOKEN"])

    def destroy(self) -> None:
        while self.peers:
            peer = self.peers.pop()
            peer.kill()
            peer.wait()
        for name in "data", "store":
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def restore(self, backup: str) -> Client:
        self.destroy()
        self.start("--label", "restored")
        self.allot("restore", backup, "--key", "key")
        self.allot("resume", "--yes")
        return self.client()

    def collect(self, pool: Client, text: str, job: str | None = None) -> str:
        task = pool.run(
            TaskRequest("a", ["sh", "-c", f"echo {text} >out"], collect=["out"], job=job)
        )
        assert task.result and task.result.files
        return task.result.files

    def test_a_restored_pool_has_its_inputs_results_and_output(self) -> None:
        pool = self.found()
        printer = pool.run(TaskRequest("a", ["seq", "300000"])).id
        self.collect(pool, "mapped", "map")
        sent = pool.files("a").send_as({"input": b"sent\n"})
        command = ["sh", "-c", "cat input map/*/out"]
        [waiting] = pool.submit(
            [TaskRequest("a", command, send=[sent], input_from=["map"], needs=["restored"])]
        )
        assert waiting.id
        self.allot("backup", "java.backup")
        pool.backup(self.folder / "python.backup")
        self.allot("backup", "nightly/")

        self.assertEqual(
            objects_of(self.folder / "java.backup"), objects_of(self.folder / "python.backup")
        )
        for backup in "python.backup", "nightly":
            pool = self.restore(backup)
            self.assertEqual(self.allot("logs", printer), PRINTED)
            self.assertEqual(self.allot("logs", "--follow", waiting.id), "sent\nmapped\n")

    def test_a_restore_may_be_interrupted_at_each_call_for_files(self) -> None:
        pool = self.found()
        texts = [b"%d\n" % n * (1 if n else 20_000) for n in range(4)]
        sets = [pool.files("a").send_as({"input": text}) for text in texts]
        waiting = pool.submit(
            [TaskRequest("a", ["cat", "input"], send=[each], needs=["restored"]) for each in sets]
        )
        pool.backup(self.folder / "pool.backup")
        self.destroy()
        self.start("--label", "restored")
        self.allot("restore", "pool.backup", "--key", "key", "--without-files")
        self.allot("resume", "--yes")
        pool, send = self.client(), _backup_files._send
        with zipfile.ZipFile(self.folder / "pool.backup") as archive:
            original = json.loads(archive.read("manifest.json"))["head"]["pool"]
            listed = [
                line.split()[::-1] for line in archive.read("objects.txt").decode().splitlines()
            ]
            data = {digest: archive.read(_backup_files.name_of(digest)) for _, digest in listed}
        seen: set[tuple[str, str]] = set()

        def once_more(transport: Transport, method: str, target: str, body: bytes | None) -> Any:
            if (method, target) not in seen:
                seen.add((method, target))
                raise InterruptedError
            return send(transport, method, target, body)

        for _ in range(len(listed) + 3):
            with (
                mock.patch.object(_backup_files, "_send", once_more),
                contextlib.suppress(InterruptedError),
            ):
                objects = [(key, digest) for key, digest in listed]
                _backup_files.restore(pool._transport, original, objects, data.__getitem__)
                break
            # Peers look at the store once a second.
            time.sleep(1.5)

        for task, text in zip(waiting, texts, strict=True):
            assert task.id
            self.assertEqual(self.allot("logs", "--follow", task.id), text.decode())

    def test_a_restore_by_a_program_for_the_last_release_opens_the_store(self) -> None:
        pool = self.found()
        kept = self.collect(pool, "kept")
        pool.backup(self.folder / "pool.backup")
        self.destroy()
        self.start()
        urls = self.environment["ALLOT_URL"]

        class AsBefore(http.server.BaseHTTPRequestHandler):
            """Leaves out what a client of 0.9.0 does not say."""

            def relay(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                body = b"{}" if self.path.endswith("/finish") else body
                del self.headers["Content-Length"]
                status, answer = 200, b"{}"
                if not self.path.endswith("/filled"):
                    with contextlib.closing(connect(urls.split(",")[0])) as peer:
                        peer.request(self.command, self.path, body, dict(self.headers))
                        reply = peer.getresponse()
                        status, answer = reply.status, reply.read()
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(answer)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(answer)

            do_GET = do_POST = do_PUT = do_DELETE = relay

            def log_message(self, *_: Any) -> None:
                pass

        connect(urls.split(",")[0]).close()
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), AsBefore)
        self.addCleanup(proxy.server_close)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        self.addCleanup(proxy.shutdown)
        url = f"http://127.0.0.1:{proxy.server_port}"

        self.allot("restore", "pool.backup", "--key", "key", "--url", url)

        self.assertEqual(self.client().files("a").read(kept, "out"), b"kept\n")

    def test_output_that_only_a_peer_has_is_saved(self) -> None:
        printer = self.found(store=False).run(TaskRequest("a", ["seq", "300000"])).id
        flaky = ["sh", "-c", "echo try $ALLOT_ATTEMPT; [ $ALLOT_ATTEMPT = 2 ]"]
        retried = self.client().run(TaskRequest("a", flaky, retries=1)).id
        self.allot("backup", "pool.backup")

        self.restore("pool.backup")

        self.assertEqual(self.allot("logs", printer), PRINTED)
        self.assertEqual(self.allot("logs", retried, "--attempt", "1"), "try 1\n")

    def test_a_store_that_takes_no_writes_gives_its_earlier_attempts(self) -> None:
        flaky = ["sh", "-c", "[ $ALLOT_ATTEMPT = 2 ] || { seq 300000; exit 1; }"]
        pool = self.found()
        retried = pool.run(TaskRequest("a", flaky, retries=1)).id
        self.assertEqual(self.allot("logs", retried, "--attempt", "1"), PRINTED)
        deadline = time.monotonic() + 60
        while not (pointers := list(self.store.glob("lanes/*/output/*_1.stdout*"))):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        # No file can take the place of a folder.
        (self.store / "probe").unlink(missing_ok=True)
        (self.store / "probe/folder").mkdir(parents=True)
        digest = _backup_files.digest_of(b"text")
        (pointers[0].parents[1] / "pieces" / digest[:2] / digest / "folder").mkdir(parents=True)
        for url in self.environment["ALLOT_URL"].split(","):
            alone = Client(url, self.environment["ALLOT_TOKEN"], patience_s=1)
            with self.assertRaisesRegex(AllotError, "file store"):
                alone.files("a").send_as({"input": b"text"})
        self.allot("backup", "pool.backup")

        self.restore("pool.backup")

        self.assertEqual(self.allot("logs", retried, "--attempt", "1"), PRINTED)

    def test_a_folder_gains_only_what_is_new_and_a_missing_object_is_named(self) -> None:
        pool = self.found()
        nightly = self.folder / "nightly"
        first = self.collect(pool, "first")
        self.allot("backup", "nightly/")
        before = {path: path.stat().st_ino for path in nightly.glob("objects/*/*")}
        second = self.collect(pool, "second")
        [lost] = self.store.glob(f"lanes/*/sets/*/{first}")
        lost.unlink()

        self.assertIn(first, self.allot("backup", "java.backup", code=1))
        with self.assertRaisesRegex(AllotError, first):
            pool.backup(self.folder / "python.backup")
        for name in "java.backup", "python.backup":
            self.assertRegex(self.allot("restore", "--check", name, code=1), f"without 1.*{first}")
        self.allot("backup", "bare.backup", "--without-files")
        with zipfile.ZipFile(self.folder / "bare.backup") as archive:
            self.assertEqual(json.loads(archive.read("manifest.json"))["files"], "none")
        self.assertIn("holds no files", self.allot("restore", "--check", "bare.backup"))

        pool.backup(nightly)
        after = {path: path.stat().st_ino for path in nightly.glob("objects/*/*")}
        self.assertEqual((len(before), len(after), after | before), (2, 4, after))
        self.assertIn("Put 1 object", self.allot("restore", "nightly", "--only-files"))
        self.assertEqual(pool.files("a").read(first, "out"), b"first\n")

        (nightly / "objects" / second[:2] / second).write_text("damaged")
        self.assertIn(second, self.allot("restore", "--check", "nightly", code=1))
        self.allot("restore", "--check", str(min(nightly.glob("*.backup"))))
        self.allot("backup", "nightly")
        self.allot("restore", "--check", "nightly")

    def test_a_backup_takes_what_the_pool_has_lost_from_the_one_that_it_replaces(self) -> None:
        pool = self.found()
        sent = pool.files("a").send_as({"input": b"sent\n"})
        pool.run(TaskRequest("a", ["false"], send=[sent]))
        java, python = self.folder / "java.backup", self.folder / "python.backup"
        pool.backup(java)
        pool.backup(python)
        before = objects_of(java)
        for kind in "pieces", "sets":
            [lost] = self.store.glob(f"lanes/*/{kind}/*/*")
            lost.unlink()
        self.collect(pool, "later")

        self.allot("backup", "java.backup")
        pool.backup(python)

        for backup in java, python:
            self.assertLess(before, objects_of(backup))
            self.assertIn("is whole", self.allot("restore", "--check", str(backup)))

    def test_a_backup_without_files_hides_none_that_an_earlier_one_has(self) -> None:
        pool = self.found()
        pool.run(TaskRequest("a", ["false"], send=[pool.files("a").send_as({"input": b"sent"})]))
        file, nightly = self.folder / "pool.backup", self.folder / "nightly"
        nightly.mkdir()
        pool.backup(file)
        pool.backup(nightly)
        [lost] = self.store.glob("lanes/*/pieces/*/*")
        lost.unlink()

        with self.assertRaisesRegex(ValueError, "the last copy"):
            pool.backup(file, files=False)
        pool.backup(nightly, files=False)
        pool.backup(nightly)
        pool.backup(nightly, files=False)

        self.assertIn("Put 1 object", self.allot("restore", "--only-files", "nightly"))

    def test_output_is_a_gap_while_its_peer_is_away_and_not_once_that_has_dropped_it(self) -> None:
        pool = self.found(store=False)
        flaky = ["sh", "-c", "seq 30000; [ $ALLOT_ATTEMPT = 2 ]"]
        addresses = free_addresses(2)
        self.start_worker(pool, addresses)
        task = pool.run(TaskRequest("a", flaky, retries=1, needs=["w"]))
        self.allot("backup", "kept.backup")
        self.allot("backup", "nightly/")
        self.peers[-1].kill()
        for copy in self.folder.glob("data/*/tasks/held-output/*/*"):
            copy.unlink()

        self.assertIn(f"{task.accepted_at_ms}_1.stdout", self.allot("backup", "new", code=1))
        for backup in "kept.backup", "nightly":
            self.allot("backup", backup)
            pool.backup(self.folder / backup)
        self.assertEqual(len(objects_of(self.folder / "kept.backup")), 3)
        pool.backup(self.folder / "nightly", files=False)
        pool.backup(self.folder / "nightly")

        for file in (self.folder / "data/w").rglob("*.[12].out"):
            file.unlink()
        self.start_worker(pool, addresses)
        self.allot("backup", "new")
        pool.backup(self.folder / "python.backup")
        for backup in "new", "python.backup":
            self.assertIn("is whole", self.allot("restore", "--check", backup))

        # A pool that is restored elsewhere has never heard of that worker.
        self.restore("new")
        self.allot("backup", "of-the-restored")

    def test_what_an_old_task_prints_after_a_restore_is_missed_while_its_peer_is_down(self) -> None:
        pool = self.found(store=False)
        [old] = pool.submit([TaskRequest("a", ["seq", "30000"], needs=["w"])])
        assert old.id
        self.allot("backup", "first")
        self.destroy()
        self.start(store=False)
        self.allot("restore", "first", "--key", "key")
        self.allot("resume", "--yes")
        addresses = free_addresses(2)
        self.start_worker(self.client(), addresses)
        self.allot("logs", "--follow", old.id)
        self.peers[-1].kill()
        deadline = time.monotonic() + 120
        while addresses[0] in self.allot("peers", "--json"):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(1)
        for copy in self.folder.glob("data/*/tasks/held-output/*/*"):
            copy.unlink()

        self.assertIn(old.id, self.allot("backup", "second", code=1))

    def test_output_outlasts_the_drain_of_its_worker_and_of_the_holder_of_its_copy(self) -> None:
        pool = self.found(store=False)
        addresses = free_addresses(2)
        self.start_worker(pool, addresses)
        flaky = ["sh", "-c", "echo try $ALLOT_ATTEMPT; [ $ALLOT_ATTEMPT = 2 ] && seq 10000"]
        task = pool.run(TaskRequest("a", flaky, retries=1, needs=["w"]))
        printed = self.allot("logs", task.id)
        self.allot("drain", addresses[0])
        self.peers[-1].wait(120)
        holder = self.holder_of(task.id)
        self.start_worker(pool, free_addresses(2), stable=True)
        arguments = cast(list[str], holder.args)
        self.allot("drain", arguments[arguments.index("--listen") + 1])
        holder.wait(120)

        self.assertEqual(self.allot("logs", task.id), printed)
        self.assertEqual(self.allot("logs", task.id, "--attempt=1"), "try 1\n")
        self.allot("backup", "new")
        self.assertEqual(len(objects_of(self.folder / "new")), 3)

    def test_a_drain_stores_the_output_of_attempts_that_failed_or_crashed(self) -> None:
        pool = self.found()
        addresses = free_addresses(2)
        self.start_worker(pool, addresses, stable=True)
        script = (
            "echo try $ALLOT_ATTEMPT; [ $ALLOT_ATTEMPT != 1 ] || sleep 600; [ $ALLOT_ATTEMPT = 3 ]"
        )
        request = TaskRequest("a", ["sh", "-c", script], retries=1, needs=["s"], suspend=False)
        task = str(pool.submit([request])[0].id)
        wait_until(lambda: pool.task(task).state == "running" and self.allot("logs", task))
        self.peers[-1].kill()
        self.start_worker(pool, addresses, stable=True)
        pool.wait(task)

        self.allot("drain", addresses[0])
        self.peers[-1].wait(120)

        self.assertIn("try 1\n", self.allot("logs", task, "--attempt=1", code=1))
        self.assertEqual(self.allot("logs", task, "--attempt=2"), "try 2\n")
        self.assertEqual(len(list(self.store.glob("lanes/*/output/*_[12].stdout"))), 2)

    def test_output_that_left_with_a_drained_worker_fails_no_backup(self) -> None:
        pool = self.found(store=False)
        addresses = free_addresses(2)
        self.start_worker(pool, addresses)
        pool.run(TaskRequest("a", ["seq", "10000"], needs=["w"]))
        self.allot("drain", addresses[0])
        self.peers[-1].wait(120)
        for dropped in self.folder.glob("data/*/tasks/held-output/*/*"):
            dropped.unlink()

        self.allot("backup", "new")

    def test_such_output_is_a_gap_while_the_holder_of_its_copy_is_away(self) -> None:
        pool = self.found(store=False)
        self.start_worker(pool, free_addresses(2), stable=True)
        addresses = free_addresses(2)
        self.start_worker(pool, addresses)
        task = pool.run(TaskRequest("a", ["seq", "10000"], needs=["w"]))
        self.allot("drain", addresses[0])
        self.peers[-1].wait(120)
        self.holder_of(task.id).kill()
        wait_until(lambda: len(pool._get("/v1/peers")["peers"]) == 3)

        self.assertIn(task.id, self.allot("backup", "new", code=1))

    def test_output_that_expires_during_a_backup_is_no_gap(self) -> None:
        pool = self.found(store=False)
        printer = pool.run(TaskRequest("a", ["seq", "10000"])).id
        copy_all = _backup_files.Saver.copy_all

        def once_expired(saver: _backup_files.Saver) -> None:
            (self.folder / "lanes.yaml").write_text("{retention: 10s, lanes: {a: {weight: 1}}}")
            self.allot("lanes", "apply", "lanes.yaml")
            with self.assertRaises(AllotError) as expired:
                for _ in range(1_200):
                    pool.task(printer)
                    time.sleep(0.1)
            self.assertEqual(expired.exception.code, "not_found")
            copy_all(saver)

        with mock.patch.object(_backup_files.Saver, "copy_all", once_expired):
            pool.backup(self.folder / "pool.backup")

        self.allot("restore", "--check", "pool.backup")

    def test_a_program_that_counts_on_the_pool_to_keep_its_files_is_refused(self) -> None:
        pool = self.found()
        self.collect(pool, "kept")
        page = f"/v1/backup/{pool._get('/v1/backup')['pool']}/shards/0"

        with self.assertRaisesRegex(AllotError, "upgrade the client"):
            pool._get(page)
        pool.backup(self.folder / "bare.backup", files=False)

        self.destroy()
        self.start()
        self.assertIn("holds no files", self.complaints("restore", "bare.backup", "--key", "key"))

    def test_backups_that_begin_together_are_all_kept(self) -> None:
        pool = self.found()
        nightly = self.folder / "nightly"
        nightly.mkdir()

        with ThreadPoolExecutor(8) as threads:
            saves = [threads.submit(self.allot, "backup", "nightly") for _ in range(4)]
            others = [threads.submit(pool.backup, nightly) for _ in range(4)]

        self.assertEqual([save.exception() for save in saves], [None] * 4)
        self.assertEqual([save.exception() for save in others], [None] * 4)
        self.assertEqual(len(list(nightly.glob("*.backup"))), 8)

    def test_one_lost_object_spoils_neither_a_restore_nor_later_backups(self) -> None:
        pool = self.found()
        lost, sound = self.collect(pool, "lost"), self.collect(pool, "sound")
        self.allot("backup", "nightly/")
        (self.folder / "nightly/objects" / lost[:2] / lost).write_text("damaged")
        self.destroy()
        self.start()

        self.assertIn("--without-files", self.allot("restore", "nightly", "--key", "key", code=1))
        self.allot("restore", "nightly", "--key", "key", "--without-files")
        self.assertIn(lost, self.allot("restore", "nightly", "--only-files", code=1))
        self.assertIn("filling", (self.store / "pool").read_text())
        self.allot("restore", "nightly", "--only-files", "--skip-lost")
        pool = self.client()
        self.assertEqual(pool.files("a").read(sound, "out"), b"sound\n")
        with self.assertRaisesRegex(ValueError, "files=False"):
            pool.restore(self.folder / "nightly", [0])
        with self.assertRaises(AllotError):
            pool.restore(self.folder / "nightly", [0], files=False)

        self.assertIn("--skip-lost", self.allot("backup", "java.backup", code=1))
        self.assertIn(lost, self.complaints("backup", "java.backup", "--skip-lost"))
        with self.assertWarnsRegex(UserWarning, lost):
            pool.backup(self.folder / "python.backup", skip_lost=True)
        for backup in "java.backup", "python.backup":
            self.assertEqual(len(objects_of(self.folder / backup)), 2)
            self.assertNotIn("is whole", self.allot("restore", "--check", backup))

    def test_a_restore_has_earlier_attempts_and_names_its_date_and_a_wrong_key(self) -> None:
        pool = self.found()
        command = ["sh", "-c", "seq 300000; [ $ALLOT_ATTEMPT != 1 ] && sleep 600"]
        [task] = pool.submit([TaskRequest("a", command, env={"MY_TOKEN": "secret"}, retries=3)])
        assert task.id
        deadline = time.monotonic() + 60
        while pool.task(task.id).attempts < 2:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        dates: list[int] = []
        call = Transport.call

        def dated(transport: Transport, method: str, target: str, *more: Any, **named: Any) -> Any:
            reply = call(transport, method, target, *more, **named)
            dates.extend([reply["taken_at_ms"]] if target == "/v1/backup" else [])
            return reply

        with mock.patch.object(Transport, "call", dated):
            pool.backup(self.folder / "pool.backup")
        self.allot("cancel", task.id)
        self.destroy()
        (self.folder / "key").unlink()
        self.allot("keygen", "key")
        self.start()

        said = self.allot("restore", "pool.backup", "--key", "key", code=1)

        self.assertIn("lack the pool key", said)
        self.assertEqual(self.allot("logs", task.id, "--attempt", "1"), PRINTED)
        self.assertLess(dates[0], dates[-1])
        self.assertEqual(self.client()._get("/v1/resume")["setbacks"][0]["since_ms"], dates[0])


def objects_of(backup: Path) -> set[bytes]:
    """But for pins, which a sweep may add at any time."""
    with zipfile.ZipFile(backup) as archive:
        return {line for line in archive.read("objects.txt").splitlines() if b"/pins/" not in line}
