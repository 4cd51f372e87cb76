"""A global reaches a call as a fork would inherit it, or the call fails."""

import importlib.util
import textwrap
import unittest

from tests.test_travelling_classes import run


class TravellingGlobalsTest(unittest.TestCase):
    def assert_gives(self, expected: str, script: str) -> None:
        """`use` gives that after it has travelled, and in the script itself."""
        printed = run(textwrap.dedent(script) + "\ncall(use)\nprint(use())")
        self.assertEqual(printed, [expected, expected])

    def test_inner_functions_share_their_variables(self) -> None:
        script = """
            def make():
                count = 1
                def double():
                    nonlocal count, later
                    count, later = 2 * count, "set"
                return lambda: (double(), double(), count, later)[2:]
                later = None
            use = make()
        """
        self.assert_gives("(4, 'set')", script)

    def test_the_body_of_an_inner_class_reads_globals(self) -> None:
        script = """
            import threading
            SIZE, max, lock = 4, min, threading.Lock()
            def use():
                class Box:
                    SIZE = max(SIZE, 9)
                    lock = 1
                    both = SIZE + lock
                return Box.both
        """
        self.assert_gives("5", script)

    def test_a_containers_own_methods_do_not_run_again(self) -> None:
        script = """
            from collections import Counter, OrderedDict, defaultdict, deque
            ALL = []
            for base in dict, OrderedDict, defaultdict, Counter:
                class Doubled(base):
                    def __setitem__(self, key, n): super().__setitem__(key, 2 * n)
                ALL.append(Doubled())
                ALL[-1][0] = 1
            for base in list, deque:
                class Grown(base):
                    def __init__(self, n): self.append(n)
                    def append(self, n): super().append(2 * n)
                    def extend(self, more): [*map(self.append, more)]
                ALL.append(Grown(1))
            for each in ALL:
                each.tag = "t"
            class Dotted(dict):
                def __init__(self): self.__dict__ = self
            DOTTED = Dotted()
            def use():
                DOTTED.a = 1
                return {(each[0], each.tag) for each in ALL}, DOTTED
        """
        self.assert_gives("({(2, 't')}, {'a': 1})", script)

    def test_fields_stay_where_the_base_would_drop_them(self) -> None:
        script = """
            import datetime, decimal, fractions, functools, pathlib, random
            made = {decimal.Decimal: [1], fractions.Fraction: [1, 2], datetime.date: [2000, 1, 2]}
            made |= {pathlib.PurePosixPath: ["a"], frozenset: ["a"], random.Random: [1]}
            ALL = [type("Own", (base,), {"tag": 0})(*made[base]) for base in made]
            ALL.append(functools.cache(lambda: 0))
            for each in ALL:
                each.tag = 1
            def use():
                return sum(each.tag for each in ALL), *map(str, ALL[:4])
        """
        self.assert_gives("(7, '1', '1/2', '2000-01-02', 'a')", script)

    def test_views_follow_their_dict(self) -> None:
        script = """
            import types
            TABLE = {}
            KEYS, FROZEN = TABLE.keys(), types.MappingProxyType(TABLE)
            def use():
                TABLE["a"] = 1
                return [*KEYS, *FROZEN]
        """
        self.assert_gives("['a', 'a']", script)

    def test_a_text_file_keeps_its_position(self) -> None:
        script = """
            import tempfile
            with tempfile.NamedTemporaryFile(buffering=0) as made:
                made.write(b"\\xc3\\xa9\\r\\n567")
                FILE = open(made.name, encoding="utf-8")
            FILE.readline()
            def use(): return FILE.read()
        """
        self.assert_gives("567", script)

    def test_a_file_that_the_call_could_write_to_is_refused(self) -> None:
        script = """
            import pickle, tempfile
            LOG = tempfile.TemporaryFile("w+")
            try:
                call(lambda: LOG.write("a"))
            except pickle.PicklingError as error:
                print("would be lost" in str(error))
        """
        self.assertEqual(run(script), ["True"])

    @unittest.skipUnless(importlib.util.find_spec("numpy"), "it needs NumPy")
    def test_arrays_share_their_memory_and_keep_their_fields(self) -> None:
        script = """
            import numpy
            class Tagged(numpy.ndarray): unit = None
            class Holder: pass
            GRID, HOLDER, TAGGED = numpy.zeros((3, 3), int), Holder(), numpy.ones(1).view(Tagged)
            HOLDER.columns, TAGGED.unit = [GRID[::-1, 1]], "m"
            def use():
                HOLDER.columns[0][0] = 7
                return GRID[2].tolist(), TAGGED.unit
        """
        self.assert_gives("([0, 7, 0], 'm')", script)

    @unittest.skipUnless(importlib.util.find_spec("numpy"), "it needs NumPy")
    def test_arrays_that_cannot_share_memory_refuse_only_a_write_that_another_would_miss(
        self,
    ) -> None:
        script = """
            import numpy
            for DATA in numpy.ones((2, 3), object), numpy.ma.ones((2, 3), int):
                X, Y = DATA[:, :-1], DATA[:, -1]
                call(lambda: Y.fill(2) or int(X.sum() + Y.sum()))
                call(lambda: (int(DATA.sum()), Y.flags.writeable))
        """
        self.assertEqual(run(script), ["8", "(6, False)"] * 2)

    @unittest.skipUnless(importlib.util.find_spec("numpy"), "it needs NumPy")
    def test_columns_travel_without_their_table(self) -> None:
        script = """
            import numpy
            from allot._call_pickle import dumps
            TABLE = numpy.ones((100, 1000))
            for A, B in (TABLE[:, 0], TABLE[:, 1]), (TABLE[:, 0], TABLE[1:, 0]):
                print(dumps((lambda: (A, B), (), {})).pieces.size < 20_000)
        """
        self.assertEqual(run(script), ["True", "True"])

    def test_a_generators_fields_and_a_weak_sets_members_travel(self) -> None:
        script = """
            import random, weakref
            class Noise(random.Random):
                def __init__(self, scale): self.scale = scale; super().__init__(1)
            NOISE, KEPT = Noise(5), Noise(6)
            ALL = weakref.WeakSet([KEPT])
            def use(): return NOISE.scale, [each.scale for each in ALL]
        """
        self.assert_gives("(5, [6])", script)

    def test_a_new_type_and_a_function_that_dispatches_travel(self) -> None:
        script = """
            import functools, typing
            Id = typing.NewType("Id", int)
            @functools.singledispatch
            def show(value): return "?" if value else show(1)
            show.register(int, lambda value: "int")
            show.register(list, lambda value: [*map(show, value)])
            show(1)
            def use(): return show([Id(1), "a", None])
        """
        self.assert_gives("['int', '?', 'int']", script)

    def test_an_exception_keeps_what_was_set_after_it_was_made(self) -> None:
        script = """
            FAILURE, EXIT = OSError("bad"), SystemExit()
            FAILURE.errno, FAILURE.filename, EXIT.code = 2, "a", 3
            def use(): return FAILURE.errno, FAILURE.filename, EXIT.code
        """
        self.assert_gives("(2, 'a', 3)", script)

    def test_a_file_keeps_its_idea_of_a_line(self) -> None:
        script = """
            import os, tempfile
            descriptor, name = tempfile.mkstemp()
            os.unlink(name)
            os.write(descriptor, b"a\\rb\\n")
            os.lseek(descriptor, 0, 0)
            FILE = open(descriptor, newline="")
            use = lambda: len(FILE.readlines())
        """
        self.assert_gives("2", script)

    def test_a_nan_is_still_a_nan(self) -> None:
        self.assert_gives("True", "import math; GAPS = [math.nan]; use = lambda: math.isnan(*GAPS)")
