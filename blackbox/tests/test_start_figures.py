import unittest

from blackbox.starts import figures
from blackbox.starts.team import Start


class StartFiguresTest(unittest.TestCase):
    def test_a_run_counts_for_its_part_inside_the_window(self) -> None:
        half_speed = Start(0, ran_from=0, ran_until=20, charged_ms=10_000)
        outside = Start(0, ran_from=30, ran_until=40, charged_ms=10_000)

        self.assertEqual(figures.slots_held([half_speed, outside], 10, 30), 0.25)

    def test_only_teams_that_are_due_many_slots_are_judged(self) -> None:
        weights = {"a": 60.0, "b": 39.0, "tiny": 1.0}

        error = figures.share_error({"a": 54, "b": 41, "tiny": 5}, weights)

        self.assertAlmostEqual(error or 0, 0.1)
        self.assertIsNone(figures.share_error({"a": 6, "b": 4, "tiny": 0}, weights))
