"""A call's sets and dicts find keys that are of the script's own classes."""

import subprocess
import sys
import textwrap
import unittest
from pathlib import Path

HEAD = """
import subprocess, sys
from allot import _call_pickle, _caller

def call(fn, *args):
    peer = "import pickle,sys; (f, a, _), _ = pickle.load(sys.stdin.buffer); print(f(*a))"
    subprocess.run([sys.executable, "-I", "-c", peer], input=_call_pickle.dumps((fn, args, {}))[0])
"""


def run(script: str) -> list[str]:
    return subprocess.check_output(
        [sys.executable, "-c", HEAD + textwrap.dedent(script)],
        cwd=Path(__file__).parent.parent,
        stderr=subprocess.STDOUT,
        text=True,
    ).splitlines()


class HashedClassesTest(unittest.TestCase):
    def test_sets_that_a_class_refers_to_find_keys_of_that_class(self) -> None:
        script = """
            import dataclasses, enum
            @dataclasses.dataclass(frozen=True)
            class Cell:
                x: int
                def look(self):
                    return self in WALLS, COST.get((self, 1)), self in self.EDGE
            class Door(Cell):
                def look(self):
                    return self in DOORS
            class Name:
                def __init__(self, text):
                    self.text = text
                def key(self):
                    return self.text.lower()
                def look(self):
                    return self in NAMES
                def __eq__(self, other):
                    return self.key() == other.key()
                def __hash__(self):
                    return hash(self.key())
            class Mode(enum.Enum):
                FAST = 1
                def __hash__(self):
                    return self.value
                def look(self):
                    return self in MODES
            WALLS, COST, Cell.EDGE = {Cell(1)}, {(Cell(1), 1): 5}, frozenset([Cell(1)])
            DOORS, NAMES, MODES = {Door(2)}, {Name("A")}, {Mode.FAST}
            keys = Cell(1), Door(2), Name("a"), Mode.FAST
            for key in keys:
                call(lambda key: key.look(), key)
            call(Cell.look, Cell(1))
        """
        self.assertEqual(run(script), ["(True, 5, True)", *["True"] * 3, "(True, 5, True)"])

    def test_a_call_is_refused_if_a_set_would_lose_its_keys(self) -> None:
        script = """
            class Base:
                def key(self):
                    return 0
                def __hash__(self):
                    return self.key()
            class Cell(Base):
                def look(self):
                    return [each in WALLS for each in WALLS]
                def key(self):
                    return 1
            WALLS = {Cell()}
            call(lambda cell: cell.look(), Cell())
        """
        self.assertIn("import Cell from a module", run(script)[-1])
