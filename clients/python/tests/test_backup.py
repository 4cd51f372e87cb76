"""Backups and the audit log, on real peers."""

from allot import AllotError, Client, TaskRequest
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
