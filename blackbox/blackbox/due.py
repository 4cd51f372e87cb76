"""What backlogged lanes are due on unequal peers, worked out from the manual's rule alone."""

import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass


@dataclass(frozen=True)
class Machine:
    slots: int
    label: str = ""
    gpus: int = 0


@dataclass(frozen=True)
class Team:
    """A lane whose tasks are all of one shape. One that takes a GPU is one slot wide."""

    weight: int
    width: int = 1
    needs: str = ""
    takes_gpu: bool = False
    cap: float = math.inf

    def room_on(self, machine: Machine) -> int:
        if self.needs not in ("", machine.label):
            return 0
        return machine.gpus if self.takes_gpu else machine.slots // self.width * self.width


def due_slots(teams: dict[str, Team], machines: Sequence[Machine]) -> dict[str, float]:
    """Weighted max-min: all rise by weight, and those stop that meet a cap or fill their peers."""
    due: dict[str, float] = {}

    def level(names: tuple[str, ...]) -> float:
        room: float = sum(max(teams[name].room_on(each) for name in names) for each in machines)
        if len(names) == 1:
            room = min(room, teams[names[0]].cap)
        left = room - sum(due.get(name, 0) for name in names)
        return left / sum(teams[name].weight for name in names if name not in due)

    while len(due) < len(teams):
        sets = (s for n in range(len(teams)) for s in itertools.combinations(teams, n + 1))
        full = min((names for names in sets if set(names) - set(due)), key=level)
        due |= {name: teams[name].weight * level(full) for name in full if name not in due}
    return due
