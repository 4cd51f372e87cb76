"""A class that travels with a call behaves as the script's does, or the call fails."""

import subprocess
import sys
import textwrap
import unittest
from pathlib import Path

HEAD = """
import subprocess, sys
from allot import _call_pickle, _callee

def call(fn, *args):
    peer = "import pickle,sys; (f, a, _), *_ = pickle.load(sys.stdin.buffer); print(f(*a))"
    subprocess.run([sys.executable, "-I", "-c", peer], input=_call_pickle.dumps((fn, args, {}))[0])
"""


def run(script: str) -> list[str]:
    return subprocess.check_output(
        [sys.executable, "-c", HEAD + textwrap.dedent(script)],
        cwd=Path(__file__).parent.parent,
        stderr=subprocess.STDOUT,
        text=True,
    ).splitlines()


class TravellingClassesTest(unittest.TestCase):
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
        self.assertIn("Cell is used before all of it has arrived", run(script)[-1])

    def test_an_object_that_its_class_names_takes_its_state_by_that_class(self) -> None:
        script = """
            class Scale:
                def is_default(self):
                    return self.factor == DEFAULT.factor
                def __getstate__(self):
                    return {"factor": str(self.factor)}
                def __setstate__(self, state):
                    self.factor = int(state["factor"])
            DEFAULT, other = Scale(), Scale()
            DEFAULT.factor = other.factor = 2
            call(lambda scale: scale.is_default(), other)
        """
        self.assertEqual(run(script), ["True"])

    def test_the_scripts_hooks_run_only_for_classes_that_the_call_defines(self) -> None:
        script = """
            import abc
            MADE = []
            class Counting(abc.ABCMeta):
                def __init__(cls, name, *rest, **options):
                    super().__init__(name, *rest)
                    MADE.append(name)
            class Step(metaclass=Counting):
                kinds = {}
                def __init_subclass__(cls, word="none"):
                    Step.kinds[word] = cls.__name__
                @abc.abstractmethod
                def next(self):
                    return Load()
            class Load(Step, word="load"):
                def next(self): pass
            def define(step):
                class Save(Step, word="save"): pass
                return MADE, Step.kinds, Save.__abstractmethods__
            call(define, Load())
        """
        made = "['Step', 'Load', 'Save'], {'load': 'Load', 'save': 'Save'}, frozenset({'next'})"
        self.assertEqual(run(script), [f"({made})"])

    def test_an_imported_bases_hook_sees_the_classs_constants(self) -> None:
        script = """
            import pathlib, site, tempfile
            folder = tempfile.TemporaryDirectory()
            pathlib.Path(folder.name, "library.py").write_text(
                "class Plugin:\\n name = None\\n names = []\\n"
                " def __init_subclass__(cls): cls.names.append(cls.name)"
            )
            site.addsitedir(folder.name)
            import library
            class Csv(library.Plugin):
                name = "csv"
            class Outer:
                class Inner:
                    z, a = 1, 2
            call(lambda _, c: c.names, _callee.Step(site.addsitedir, folder.name), Csv)
            call(lambda c: (c.__qualname__, [n for n in vars(c) if "_" not in n]), Outer.Inner)
        """
        self.assertEqual(run(script), ["['csv']", "('Outer.Inner', ['z', 'a'])"])

    def test_a_call_that_lists_subclasses_is_refused(self) -> None:
        script = """
            class Step: pass
            class Load(Step): pass
            try:
                call(lambda: len(Step.__subclasses__()))
            except Exception as error:
                print(error)
        """
        self.assertIn("import Step and its subclasses", run(script)[-1])

    def test_an_attribute_that_equals_a_bases_is_still_the_classs_own(self) -> None:
        script = """
            class Shape:
                made = 0
                def name(self): return "shape"
            class Plain(Shape):
                made = 0
                name = Shape.name
            class Round(Shape):
                def name(self): return "round"
            class Disc(Plain, Round): pass
            def use():
                Shape.made += 1
                return Plain.made, Disc().name()
            call(use)
        """
        self.assertEqual(run(script), ["(0, 'shape')"])

    def test_slots_stay_as_they_were(self) -> None:
        script = """
            import collections, typing
            class Size(typing.NamedTuple):
                width: int
            Pair = collections.namedtuple("Pair", "x y")
            class Point(Pair):
                __slots__ = ()
            class Safe:
                __slots__ = ("__code",)
                def __init__(self): self.__code = 7
                def code(self): return self.__code
            tuples = Pair(1, 2), Point(1, 2), Size(1)
            call(lambda: [hasattr(each, "__dict__") for each in tuples])
            call(lambda safe: safe.code(), Safe())
        """
        self.assertEqual(run(script), ["[False, False, False]", "7"])

    def test_an_abstract_class_keeps_what_was_registered(self) -> None:
        script = """
            import abc, collections.abc
            @collections.abc.Sequence.register
            class Row: pass
            class Number(abc.ABC): pass
            class Whole(Number): pass
            Whole.register(int)
            call(lambda: isinstance(Row(), collections.abc.Sequence))
            call(lambda: isinstance(1, Number))
        """
        self.assertEqual(run(script), ["True", "True"])

    @unittest.expectedFailure
    def test_a_global_is_not_made_a_second_time(self) -> None:
        script = """
            class Ticket:
                issued = 0
                def __new__(cls):
                    Ticket.issued += 1
                    return super().__new__(cls)
            FIRST = Ticket()
            call(lambda: FIRST.issued)
        """
        self.assertEqual(run(script), ["1"])

    @unittest.expectedFailure
    def test_a_global_can_be_looked_up_by_its_name(self) -> None:
        script = """
            class Csv: pass
            call(lambda: "Csv" in globals())
        """
        self.assertEqual(run(script), ["True"])
