"""A class that travels with a call behaves as the script's does, or the call fails."""

import subprocess
import sys
import textwrap
import unittest
from pathlib import Path

HEAD = """
import subprocess, sys
from allot import _call_pickle, _changed_modules, _pickler

def call(fn, *args, fresh=()):
    peer = "import pickle,sys; (f, a, *_), *_ = pickle.load(sys.stdin.buffer); print(f(*a))"
    data = b"".join(_call_pickle.dumps((fn, args, {}), _changed_modules.SetUp(None, fresh)).pieces)
    subprocess.run([sys.executable, "-I", "-c", peer], input=data)
"""


def run(script: str) -> list[str]:
    return subprocess.check_output(
        [sys.executable, "-c", HEAD + textwrap.dedent(script)],
        cwd=Path(__file__).parent.parent,
        stderr=subprocess.STDOUT,
        text=True,
    ).splitlines()


class TravellingClassesTest(unittest.TestCase):
    @unittest.skipIf(sys.version_info < (3, 14), "annotations are evaluated at once")
    def test_annotations_that_are_evaluated_late(self) -> None:
        script = """
            import dataclasses, typing
            if typing.TYPE_CHECKING:
                from decimal import Decimal
            @dataclasses.dataclass
            class Node:
                next: Node | None = None
            class Price:
                amount: list[Decimal]
            def twice(x: Decimal, *, n: int = 2):
                return x * n if n < 3 else twice(x)
            call(lambda: (twice(4, n=3), twice.__annotations__, Price.__annotations__))
            call(lambda: (Node(Node()), Node.__annotations__["next"] == Node | None))
        """
        expected = [
            "(8, {'x': 'Decimal', 'n': 'int'}, {'amount': 'list[Decimal]'})",
            "(Node(next=Node(next=None)), True)",
        ]
        self.assertEqual(run(script), expected)

    @unittest.skipIf(sys.version_info < (3, 12), "there is no type statement")
    def test_type_statements(self) -> None:
        script = """
            type Row = list[int]
            type Tree[T] = T | list[Tree[T]]
            def look(row: Row, tree: Tree[int] = 1):
                return row, Row.__value__, Tree.__value__
            call(look, [1])
        """
        self.assertRegex(run(script)[0], r"^\(\[1\], list\[int\], .*list\[Tree\[.?T\]\]\]?\)$")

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
            find = _pickler.Step(site.addsitedir, folder.name)
            call(lambda _, c: c.names, find, Csv, fresh=["library"])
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

    def test_a_global_can_be_looked_up_by_its_name(self) -> None:
        script = """
            class Csv: pass
            call(lambda: "Csv" in globals())
        """
        self.assertEqual(run(script), ["True"])

    def test_a_global_keeps_what_its_new_made_of_it(self) -> None:
        script = """
            import collections, decimal
            class Twice(collections.namedtuple("Twice", "x")):
                def __new__(cls, x): return super().__new__(cls, 2 * x)
            class Pair(tuple):
                def __new__(cls, x, y): return super().__new__(cls, (x, y))
            class Cents(decimal.Decimal):
                def __new__(cls, whole): return super().__new__(cls, 100 * int(whole))
            class Tags(frozenset):
                def __new__(cls, tags): return super().__new__(cls, ["#" + t for t in tags])
            class Row(list):
                __slots__ = "number"
                made = []
                def __new__(cls, items=()):
                    row = super().__new__(cls)
                    cls.made.append(1)
                    row.number = len(cls.made)
                    return row
            class Name(str):
                def __new__(cls, text): return super().__new__(cls, text + "!")
                def __reduce__(self): return Name, (str(self),)
            ALL = Twice(1), Pair(1, 2), Cents(1), Tags("a"), Row([5]), Name("a")
            call(lambda: (ALL, Row.made, ALL[4].number))
            print((ALL, Row.made, ALL[4].number))
        """
        there, here = run(script)
        self.assertEqual(there, here)

    def test_an_argument_is_made_again_as_in_a_local_pool(self) -> None:
        script = """
            class Ticket:
                issued = 0
                def __new__(cls):
                    Ticket.issued += 1
                    return super().__new__(cls)
            FIRST = Ticket()
            call(lambda ticket: FIRST.issued, Ticket())
        """
        self.assertEqual(run(script), ["3"])

    def test_globals_that_are_named_as_text_are_whole_and_in_order(self) -> None:
        script = """
            RATE = 3
            def step_b(): return eval("RATE + 1")
            def step_a(): return RATE
            class Csv:
                def sibling(self): return globals()["Csv"] is type(self)
            call(lambda: step_a and [f() for n, f in globals().items() if n.startswith("step_")])
            call(Csv().sibling)
        """
        self.assertEqual(run(script), ["[4, 3]", "True"])

    def test_a_global_that_could_not_travel_says_why_when_it_is_used(self) -> None:
        script = """
            import threading
            LOCK, TABLE = threading.Lock(), bytes(10**6)
            def use(name):
                try:
                    return bool(globals().get(name))
                except Exception as error:
                    return error
            call(use, "LOCK")
            call(use, "TABLE")
            call(lambda: len(TABLE) == len(globals()["TABLE"]))
        """
        lock, table, named = run(script)
        self.assertIn("global LOCK did not travel with the call: cannot pickle", lock)
        self.assertIn("too large to go unless the function names it", table)
        self.assertEqual(named, "True")

    def test_a_call_that_opens_the_main_module_is_refused(self) -> None:
        script = """
            class Model:
                def modules(self): return [self]
            call(lambda: [type(each).__name__ for each in Model().modules()])
            try:
                call(lambda: hasattr(sys.modules[__name__], "Model"))
            except Exception as error:
                print(error)
        """
        refusal = "on a peer, the module __main__ is not the script; use globals()"
        self.assertEqual(run(script), ["['Model']", refusal])
