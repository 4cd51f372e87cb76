"""The shares that the manual gives as examples."""

import unittest

from blackbox.due import Machine, Team, due_slots
from blackbox.tree import sure_slots


class DueTest(unittest.TestCase):
    def test_gpus_go_by_weight_and_others_share_the_rest(self) -> None:
        teams = {"a": Team(3, takes_gpu=True), "b": Team(1, takes_gpu=True), "c": Team(1)}
        due = due_slots(teams, [Machine(20, gpus=8), Machine(80)])
        self.assertEqual({"a": 6, "b": 2, "c": 92}, due)

    def test_what_a_cap_leaves_goes_to_the_others(self) -> None:
        due = due_slots({"a": Team(3, cap=10), "b": Team(1)}, [Machine(100)])
        self.assertEqual({"a": 10, "b": 90}, due)

    def test_a_lane_is_due_only_the_peers_that_it_fits(self) -> None:
        teams = {"wide": Team(9, width=8), "ssd": Team(9, needs="ssd"), "any": Team(1)}
        due = due_slots(teams, [Machine(8), Machine(4, "ssd"), Machine(4)])
        self.assertEqual({"wide": 8, "ssd": 4, "any": 4}, due)

    def test_a_cap_on_a_group_lowers_its_childrens_sure_shares(self) -> None:
        group = {"weight": 5, "cap": 20, "lanes": {"a": {"weight": 1}, "b": {"weight": 1}}}
        sure = sure_slots({"lanes": {"free": {"weight": 1}, "group": group}}, 40)
        self.assertEqual({"free": 20, "group/a": 10, "group/b": 10}, sure)
