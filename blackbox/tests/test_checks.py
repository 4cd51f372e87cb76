"""Each check fires on a record with its violation planted, and none fires on what is allowed."""

import tempfile
import unittest
from pathlib import Path

from blackbox import record
from blackbox.checks import CHECKS, judge
from blackbox.scenarios import SCENARIOS
from tests import stories  # noqa: F401
from tests.planted import ALLOWED, VIOLATIONS, Story
from tests.sample import Sample

README = (Path(__file__).parents[1] / "README.md").read_text()


def fired(story: Story) -> set[str]:
    sample = Sample()
    story(sample)
    return {violation.check for violation in judge(sample.history())}


class ChecksTest(unittest.TestCase):
    def test_each_planted_violation_is_found(self) -> None:
        for check, story in VIOLATIONS:
            with self.subTest(story.__name__):
                self.assertIn(check, fired(story))

    def test_what_is_allowed_passes(self) -> None:
        for story in ALLOWED:
            with self.subTest(story.__name__):
                self.assertEqual(set(), fired(story))

    def test_every_check_has_a_planted_violation(self) -> None:
        self.assertEqual({check.__name__ for check in CHECKS}, {name for name, _ in VIOLATIONS})

    def test_readme_names_every_check(self) -> None:
        self.assertEqual([], [c.__name__ for c in CHECKS if f"`{c.__name__}`" not in README])

    def test_readme_names_every_scenario(self) -> None:
        self.assertEqual([], [name for name in SCENARIOS if f"`{name}`" not in README])

    def test_record_reads_back_as_written(self) -> None:
        events = [*Sample().events, record.LoggedStart("t1", 1, "p1")]
        events += [record.Pause("t1", 1, "p1", 2.5, None), record.Speed("t1", 1, "p1", 2.5, 0.5)]
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder) / "record.jsonl"
            recorder = record.Recorder(file)
            for event in events:
                recorder.add(event)
            recorder.close()
            self.assertEqual(events, record.read(file))
