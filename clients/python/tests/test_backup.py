"""Backups and the audit log, on real peers."""

import base64
import json
import time
import zipfile
from collections.abc import Callable
from typing import Any
from unittest import mock

from allot import AllotError, Client, TaskRequest
from allot._transport import Transport
from allot.model import Json
from tests.local_pool import PoolTestCase


class BackupTest(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}, b: {weight: 1}}"

    def test_each_client_reads_the_others_file_and_no_pool_is_overwritten(self) -> None:
        ours, theirs = self.folder / "python.zip", self.folder / "java.zip"
        self.client.backup(ours)
        self.allot("backup", str(theirs))

        self.assertEqual(ours.stat().st_mode & 0o777, 0o600)
        self.assertEqual(theirs.stat().st_mode & 0o777, 0o600)
        self.assertIn("is whole", self.allot("restore", "--check", str(ours)))
        with self.assertRaisesRegex(AllotError, "never overwrites"):
            self.client.restore(theirs, [0])
        ours.write_bytes(theirs.read_bytes()[:-1])
        with self.assertRaisesRegex(ValueError, "cut short"):
            self.client.restore(ours, [0])

    def test_a_pool_that_has_not_gone_back_has_nothing_to_resume(self) -> None:
        pause = self.client.pause()
        self.assertEqual(pause["setbacks"], [])
        self.client.resume(pause)
        self.assertIn("does not wait", self.allot("resume", "--yes"))
        with self.assertRaisesRegex(AllotError, "too late"):
            self.client.resume(pause, first_job_id=5000)

    def test_a_refill_goes_on_past_a_shard_that_refuses(self) -> None:
        file = self.folder / "refill.zip"
        self.client.backup(file)
        answers = [{"backup": "b"}, AllotError("conflict", "it has rows"), {"pages": 1000}, {}]

        with (
            mock.patch.object(Transport, "call", side_effect=answers) as call,
            self.assertRaisesRegex(AllotError, "it has rows. The other shards were filled"),
        ):
            self.client.restore(file, [0, 1], files=False)

        self.assertEqual(call.call_args.args[1], "/v1/restore/b/finish")

    def test_a_team_sees_who_cancelled_its_task_and_cannot_save_the_pool(self) -> None:
        team = Client(self.urls, self.client.create_token("ann", "a"))
        self.client.create_token("bob", "b")
        [sent] = team.submit([TaskRequest(lane="a", sleep_ms=60_000)])
        assert sent.id is not None
        team.cancel(sent.id)

        entries = [(e["by"], e["action"], e["subject"]) for e in team.audit(since="1h")]
        self.assertEqual(
            entries, [("(admin)", "token.create", "ann"), ("ann", "task.cancel", sent.id)]
        )
        with self.assertRaisesRegex(AllotError, "admin token"):
            team.backup(self.folder / "team.zip")
        self.assertEqual(list(self.folder.glob("team.zip*")), [])


class DisturbedBackupTest(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}}"

    def back_up(self, on_page: Callable[[str, Json], None]) -> bytes:
        """Returns all that the file holds of the head and shard 0."""
        call = Transport.call

        def watched(
            transport: Transport, method: str, target: str, *body: Any, **options: Any
        ) -> Json:
            answer = call(transport, method, target, *body, **options)
            if "/shards/" in target:
                on_page(target, answer)
            return answer

        with mock.patch.object(Transport, "call", watched):
            self.client.backup(self.folder / "backup")
        with zipfile.ZipFile(self.folder / "backup") as archive:
            manifest = json.loads(archive.read("manifest.json"))
            state = base64.b64decode(manifest["head"]["state"])
            return state + archive.read(manifest["shards"][0]["entry"])

    def test_a_page_that_is_damaged_on_its_way_is_not_saved(self) -> None:
        with self.assertRaisesRegex(AllotError, "damaged"):
            self.back_up(lambda _, page: page.update(rows=page["rows"].swapcase()))

    def test_views_that_change_while_shard_0_is_read_do_not_make_it_begin_again(self) -> None:
        # A shard that has any row ends with an empty page.
        call, later_pages = Transport.call, [0]

        def churning(transport: Transport, method: str, target: str, **options: Any) -> Json:
            answer = call(transport, method, target, **options)
            later_pages[0] += "/shards/0?after" in target
            return answer | {"audit_mark": later_pages[0]} if target == "/v1/backup" else answer

        with mock.patch.object(Transport, "call", churning):
            self.client.backup(self.folder / "backup")

        self.assertGreater(later_pages[0], 0)

    def test_audit_entries_that_move_meanwhile_are_saved(self) -> None:
        names = [f"late-{n:02}" for n in range(17)]
        unmade = list(names)

        def after_its_snapshot(target: str, _: Json) -> None:
            while "/shards/0?files" in target and unmade:
                self.client.create_token(unmade[-1], "a")
                self.client.revoke_token(unmade.pop())
                time.sleep(0 if unmade else 3)

        saved = self.back_up(after_its_snapshot)
        self.assertEqual([name for name in names if name.encode() not in saved], [])
