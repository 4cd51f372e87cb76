"""The client against real peer processes, started by the checkout's launcher."""

import io
import json
import time
from collections.abc import Iterator
from dataclasses import replace

from allot import AllotError, Client, Task, TaskRequest
from tests.local_pool import PoolTestCase


class RealPoolTest(PoolTestCase):
    lanes = """lanes: {batch: {weight: 1}, bulk: {weight: 1}, crash: {weight: 1}, wide: {weight: 1},
        narrow: {weight: 1, shards: 1, max_waiting: 2}}"""

    def test_runs_a_command(self) -> None:
        script = 'cat; echo "$WHO"; exit 3'
        request = TaskRequest("batch", ["sh", "-c", script], env={"WHO": "wörld"}, stdin="hello ")
        task = self.client.run(request)
        assert task.result is not None
        self.assertEqual(
            (task.state, task.result.exit_code, task.result.output), ("failed", 3, "hello wörld\n")
        )

    def test_a_key_is_accepted_once(self) -> None:
        task = TaskRequest("batch", key="once", sleep_ms=1)
        [first] = self.client.submit([task])
        again, other = self.client.submit([task, TaskRequest("batch", key="once", sleep_ms=2)])
        self.assertEqual((again.status, again.id), ("duplicate", first.id))
        self.assertEqual(other.status, "conflict")
        tasks = [
            task,
            TaskRequest("batch", key="new", sleep_ms=1),
            TaskRequest("batch", key="once", sleep_ms=2),
        ]
        self.assertEqual(self.client.conflicts(tasks), [2])

    def test_a_job_ends_though_a_full_lane_refuses_tasks_that_have_no_keys(self) -> None:
        client = Client(self.urls, self.token, patience_s=1)
        blockers = self.client.submit(
            [TaskRequest("narrow", sleep_ms=1, job="full", hold=True)] * 2
        )
        task = TaskRequest("narrow", sleep_ms=1, job="keyless", stdin="x" * 250_000)
        left = client.submit([task] * 5)
        self.assertFalse(any(each.stored for each in left))
        for blocker in blockers:
            self.client.cancel(blocker.id or "")
        while left:
            # One that may be stored must keep its key.
            keys = [each.key if each.status == "unknown" else None for each in left]
            sent = client.submit([replace(task, key=key) for key in keys])
            left = [
                before if key else each
                for before, key, each in zip(left, keys, sent, strict=True)
                if not each.stored
            ]

        deadline = time.monotonic() + 20
        while (job := self.client.jobs("narrow", "keyless")[0]).state != "succeeded":
            self.assertLess(time.monotonic(), deadline, job)
            time.sleep(0.1)
        self.assertEqual(job.succeeded, 5)

    def test_cancels(self) -> None:
        [submission] = self.client.submit([TaskRequest("batch", sleep_ms=600_000)])
        assert submission.id is not None
        self.assertEqual(self.client.cancel(submission.id).state, "cancelled")

    def test_no_other_task_makes_up_for_what_a_keyless_call_left_unsent(self) -> None:
        def stopping(tasks: list[TaskRequest]) -> Iterator[TaskRequest]:
            yield from tasks
            raise InterruptedError

        for job, texts in (("unlike", "abcdefghij"), ("alike", "a" * 10)):
            with self.subTest(job):
                tasks = [
                    TaskRequest("batch", sleep_ms=1, job=job, stdin=x * 200_000) for x in texts
                ]
                with self.assertRaises(InterruptedError):
                    self.client.submit(stopping(tasks))
                self.client.submit([TaskRequest("batch", sleep_ms=2, job=job)] * 10)
                [part] = self.client.jobs("batch", job)
                self.assertEqual(len(part.open_parts), 1)
                self.wait_until_only_unsent_tasks_are_left(job)

                self.client.close_job("batch", job)
                self.assertEqual(self.client.wait_for_job("batch", job)[0].state, "succeeded")

    def test_a_program_that_repeats_a_stopped_call_ends_its_job(self) -> None:
        for job, given in (("listed", list), ("generated", iter)):
            step = TaskRequest("batch", sleep_ms=1, job=job, stdin="x" * 200_000)
            tasks = [replace(step, key=f"{job}-{n}") for n in range(12)]
            with self.assertRaisesRegex(AllotError, "slots"):
                self.client.submit(given([*tasks[:-1], replace(tasks[-1], slots=0)]))
            self.wait_until_only_unsent_tasks_are_left(job)

            Client(self.urls, self.token).submit(given(tasks))
            [counts] = self.client.wait_for_job("batch", job)
            self.assertEqual((counts.state, counts.succeeded), ("succeeded", 12))

    def test_a_job_has_an_id_and_is_mended_by_its_rerun(self) -> None:
        script = "case $ALLOT_TASK_KEY in *rerun*) exit 0;; esac; exit 1"
        [sent] = self.client.submit([TaskRequest("batch", ["sh", "-c", script], job="again")])
        assert sent.job_id is not None
        self.client.wait_for_job("batch", "again")
        self.assertEqual(self.client.job(sent.job_id).state, "failed")

        self.assertEqual(self.client.rerun_job("batch", "again"), "again.rerun-1")
        self.assertEqual(self.client.wait_for_job("batch", "again")[0].state, "succeeded")
        self.assertIsNone(self.client.rerun_job("batch", "again.rerun-1"))

    def test_submits_more_than_one_request_takes(self) -> None:
        tasks = (TaskRequest("bulk", key=str(i), sleep_ms=1, needs=["none"]) for i in range(10_500))
        outcomes = self.client.submit(tasks)
        self.assertEqual([outcome.key for outcome in outcomes], [str(i) for i in range(10_500)])
        self.assertTrue(all(outcome.stored for outcome in outcomes))
        listed = [(task.id, task.cause) for task in self.client.tasks("bulk", state=["waiting"])]
        self.assertCountEqual(listed, [(outcome.id, "no_eligible_peer") for outcome in outcomes])

    def wait_until_only_unsent_tasks_are_left(self, job: str) -> None:
        while (counts := self.client.jobs("batch", job)[0]).unfinished:
            time.sleep(0.05)
        self.assertEqual((counts.state, counts.ended), ("incomplete", False))

    def test_a_link_waits_for_a_limited_job_until_all_of_it_is_sent(self) -> None:
        step = TaskRequest("batch", sleep_ms=50, job="steps", max_running=1, job_size=4)
        self.client.submit([step] * 3)
        self.wait_until_only_unsent_tasks_are_left("steps")
        self.assertEqual(self.client.jobs("batch", "steps")[0].missing, 1)
        [link] = self.client.submit([TaskRequest("batch", sleep_ms=1, after=["steps"])])
        assert link.id is not None
        self.assertEqual(self.client.task(link.id, wait_s=1).state, "waiting")
        self.assertEqual(self.client.why(link.id).cause, "after_job")
        self.client.submit([step])
        self.assertEqual(self.client.wait(link.id).state, "succeeded")

    def test_a_held_pipeline_is_released_and_mended(self) -> None:
        nap = TaskRequest("batch", key="nap:0", job="nap", sleep_ms=300, time_limit_ms=1, hold=True)
        each = TaskRequest("batch", job="each", position=0, sleep_ms=1, after_each="nap")
        alert = TaskRequest("batch", job="alert", sleep_ms=1, after_failure=["nap"])
        unneeded = TaskRequest("batch", sleep_ms=1, after_failure=["alert"])
        ids = [str(sent.id) for sent in self.client.submit([nap, each, alert, unneeded])]
        [held] = self.client.set_job("batch", "nap", priority=2)
        self.assertEqual((held.held, held.priority, self.client.why(ids[0]).cause), (1, 2, "held"))
        self.client.hold_job("batch", "nap")
        self.client.release_job("batch", "nap")
        ended = [self.client.wait(task_id) for task_id in ids]
        self.assertEqual(
            [(task.state, task.skipped) for task in ended],
            [("failed", False), ("cancelled", False), ("succeeded", False), ("cancelled", True)],
        )
        self.client.rerun_job("batch", "nap", time_limit_ms=60_000, followers=True)
        self.assertEqual(self.client.wait_for_job("batch", "each")[0].state, "succeeded")

    def test_a_link_waits_for_the_end_of_a_generator(self) -> None:
        links: list[str] = []

        def steps() -> Iterator[TaskRequest]:
            yield from [TaskRequest("batch", sleep_ms=1, job="streamed")] * 3
            # These fill a request, so the job's first tasks go out.
            filler = TaskRequest("batch", ["true"], env={"FILL": "x" * 30_000})
            yield from [filler] * 40
            self.wait_until_only_unsent_tasks_are_left("streamed")
            [link] = self.client.submit([TaskRequest("batch", sleep_ms=1, after=["streamed"])])
            assert link.id is not None
            links.append(link.id)
            self.assertEqual(self.client.task(link.id, wait_s=1).state, "waiting")
            yield TaskRequest("batch", sleep_ms=1, job="streamed")

        self.client.submit(steps())
        self.assertEqual(self.client.wait(links[0]).state, "succeeded")
        self.assertEqual(self.client.wait_for_job("batch", "streamed")[0].succeeded, 4)

    def test_a_job_has_not_succeeded_while_a_call_extends_it(self) -> None:
        step = TaskRequest("batch", sleep_ms=1, job="extended")
        self.client.submit([step] * 5)
        states: list[str] = []

        def more() -> Iterator[TaskRequest]:
            yield from [step] * 3
            # These fill a request, so the job's first new tasks go out.
            yield from [TaskRequest("batch", ["true"], env={"FILL": "x" * 30_000})] * 40
            self.wait_until_only_unsent_tasks_are_left("extended")
            states.append(self.client.jobs("batch", "extended")[0].state)

        self.client.submit(more())
        self.assertEqual(states, ["incomplete"])

    def test_a_wait_ends_if_a_conflict_has_left_the_job_short(self) -> None:
        self.client.submit([TaskRequest("batch", sleep_ms=1, key="taken")])
        self.client.submit(
            TaskRequest("batch", sleep_ms=1, job="short", key=k) for k in ("s", "taken")
        )
        with self.assertRaisesRegex(AllotError, "'taken', belongs to another"):
            self.client.wait_for_job("batch", "short")

        self.client.submit([TaskRequest("batch", sleep_ms=1, job="short")])
        self.assertEqual(self.client.wait_for_job("batch", "short")[0].state, "succeeded")

    def test_a_task_that_follows_a_conflict_is_not_sent_again(self) -> None:
        self.client.run(TaskRequest("batch", sleep_ms=1, job="cc", key="cc"))
        changed = TaskRequest("batch", sleep_ms=2, job="cc", key="cc")
        sent = self.client.submit([changed, TaskRequest("batch", sleep_ms=1, after=["cc"])])
        self.assertEqual([each.status for each in sent], ["conflict", "refused"])

        # These fill a request, so the followers go in the next.
        filler = [TaskRequest("batch", ["true"], env={"FILL": "x" * 30_000})] * 40
        link = TaskRequest("batch", sleep_ms=1, job="ld", after=["cc"])
        test = TaskRequest("batch", sleep_ms=1, after=["ld"])
        sent = self.client.submit([changed, *filler, test, link])
        self.assertEqual([each.status for each in sent[-3:]], ["accepted", "refused", "refused"])

    def test_what_a_generator_gives_a_job_behind_its_follower_is_refused(self) -> None:
        early = TaskRequest("batch", sleep_ms=1, job="passed")
        self.client.submit([early])
        follower = TaskRequest("batch", sleep_ms=1, after=["passed"])
        filler = [TaskRequest("batch", sleep_ms=1, stdin="x" * 250_000)] * 9
        *others, late = self.client.submit(iter([follower, *filler, early]))
        self.assertEqual({each.status for each in others}, {"accepted"})
        assert late.error is not None
        self.assertEqual((late.status, late.error.code), ("refused", "conflict"))
        self.assertIn("is sealed", late.error.message)
        [job] = self.client.wait_for_job("batch", "passed")
        self.assertEqual((job.state, job.succeeded), ("succeeded", 1))

    def test_a_job_in_two_lanes_is_refused_before_any_request_stores_a_task(self) -> None:
        tasks = [TaskRequest("batch", sleep_ms=1, job="split", stdin="x" * 250_000)] * 9
        with self.assertRaisesRegex(AllotError, "a job has one lane"):
            self.client.submit([*tasks, replace(tasks[0], lane="wide")])
        self.assertEqual(self.client.jobs("batch", "split"), [])

    def test_a_task_in_conflict_joins_its_job_under_another_key(self) -> None:
        self.client.submit([TaskRequest("wide", sleep_ms=1, key="used")])
        parts = [TaskRequest("wide", sleep_ms=1, job="two", key=key) for key in ("unused", "used")]
        self.client.submit(parts)
        [link] = self.client.submit([TaskRequest("batch", sleep_ms=1, after=["two"])])
        assert link.id is not None
        self.assertEqual(self.client.task(link.id, wait_s=1).state, "waiting")

        Client(self.urls, self.token).submit([replace(parts[1], key="free")])
        self.assertEqual(self.client.wait(link.id).state, "succeeded")

    def test_a_job_is_counted_and_its_failures_keep_their_requests(self) -> None:
        self.client.submit(TaskRequest("batch", [word], job="mixed") for word in ("true", "false"))
        [counts] = self.client.wait_for_job("batch", "mixed")
        self.assertEqual((counts.succeeded, counts.failed), (1, 1))
        requests = [task.request for task in self.client.finished(job="mixed") if task.request]
        self.assertEqual([request.command for request in requests], [["false"]])

    def test_a_job_is_listed_and_charged(self) -> None:
        self.client.submit(
            TaskRequest("batch", [word], job="seen", key=f"seen:{item}", retries=1)
            for item, word in enumerate(("true", "false"))
        )
        [counts] = self.client.wait_for_job("batch", "seen")
        [failed] = self.client.tasks(job="seen", state="failed")
        self.assertEqual((failed.command, failed.submitter), ("false", "(admin)"))
        self.assertEqual([end.exit_code for end in failed.earlier_attempts], [1])
        self.assertEqual(self.client.task("seen:1").id, failed.id)
        [row] = (row for row in self.client.charges(by="job")["rows"] if row["job"] == "seen")
        self.assertEqual((row["tasks"], row["charged_ms"]), (2, counts.charged_ms))

    def test_a_job_that_no_peer_fits_says_so_and_is_cancelled(self) -> None:
        [sent] = self.client.submit([TaskRequest("batch", sleep_ms=1, needs=["gpu"], job="stuck")])
        assert sent.id is not None
        self.assertEqual(self.client.why(sent.id).cause, "no_eligible_peer")
        self.assertEqual(self.client.cancel_job("batch", "stuck")[0].cancelled, 1)

    def test_logs_hold_all_the_bytes(self) -> None:
        task = self.client.run(TaskRequest("batch", ["head", "-c", "600000", "/dev/zero"]))
        self.assertEqual(
            b"".join(piece.data for piece in self.client.logs(task.id)), bytes(600_000)
        )

    def test_run_gives_more_text_than_a_result_holds(self) -> None:
        numbers = list(range(2_000))
        task = self.client.run(TaskRequest("batch", ["cat"], stdin=json.dumps(numbers)))
        assert task.result is not None
        self.assertEqual(json.loads(task.result.output), numbers)

    def test_bytes_go_in_and_come_out_on_their_own_streams(self) -> None:
        data = bytes(range(256))
        task = self.client.run(TaskRequest("batch", script="cat; echo no >&2; exit 1", stdin=data))
        self.assertEqual(self.client.output(task.id), data)
        self.assertEqual(self.client.output(task.id, "stderr"), b"no\n")
        assert task.request is not None
        self.assertEqual(task.request.stdin, data)

    def test_a_file_gets_more_than_a_peer_keeps(self) -> None:
        file = io.BytesIO()
        task = self.client.run(TaskRequest("batch", ["seq", "3000000"]), stdout=file)
        self.assertTrue(file.getvalue() == b"".join(b"%d\n" % n for n in range(1, 3_000_001)))
        with self.assertRaises(AllotError) as gone:
            self.client.output(task.id)
        self.assertEqual(gone.exception.code, "output_lost")

    def test_a_file_gets_only_the_attempt_that_counts(self) -> None:
        script = "echo try $ALLOT_ATTEMPT; sleep 0.3; [ $ALLOT_ATTEMPT = 2 ]"
        file = io.BytesIO()
        self.client.run(TaskRequest("batch", ["sh", "-c", script], retries=1), stdout=file)
        self.assertEqual(file.getvalue(), b"try 2\n")

    def test_a_team_token_is_good_for_its_lane(self) -> None:
        team = Client(self.urls, self.client.create_token("team", "batch"))
        self.assertEqual([lane["lane"] for lane in team.usage()["lanes"]], ["batch"])
        with self.assertRaises(AllotError) as denied:
            team.submit([TaskRequest("bulk", sleep_ms=1)])
        self.assertEqual(denied.exception.code, "forbidden")
        self.assertEqual(self.client.tokens(), {"team": "batch"})
        self.client.revoke_token("team")
        self.assertEqual(self.client.tokens(), {})

    def test_a_peer_is_cordoned_and_let_in_again(self) -> None:
        address = self.client.peers()["peers"][0]["address"]
        self.assertEqual([peer["cordoned"] for peer in self.client.cordon(address)], [True])
        self.assertEqual([peer["cordoned"] for peer in self.client.uncordon(address)], [False])

    def test_mistakes_name_their_cause(self) -> None:
        with self.assertRaisesRegex(AllotError, "nowhere") as invalid:
            self.client.submit([TaskRequest("nowhere", sleep_ms=1)])
        self.assertEqual(invalid.exception.code, "invalid")
        with self.assertRaises(AllotError) as denied:
            Client(self.urls, "wrong").peers()
        self.assertEqual(denied.exception.code, "unauthorized")

    def test_the_feed_gives_each_task_once_across_a_crash(self) -> None:
        client = Client(self.urls[0], self.token)
        before = client.submit(TaskRequest("crash", sleep_ms=20) for _ in range(100))
        first_page = client.results("crash", wait_s=30)

        self.kill_peer(0)
        after = self.client.submit(TaskRequest("crash", sleep_ms=20) for _ in range(100))
        self.assertTrue(all(outcome.stored for outcome in before + after))

        finished: list[Task] = list(first_page.tasks)
        quiet_pages = 0
        for page in self.client.follow("crash", first_page.next):
            finished += page.tasks
            quiet_pages += not page.tasks
            if len(finished) >= 200 or quiet_pages > 30:
                break
        self.assertCountEqual([task.id for task in finished], [s.id for s in before + after])
