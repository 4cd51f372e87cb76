"""The same scripts print the same with an `Executor` as with a `ProcessPoolExecutor`."""

import importlib.util
import sys
import tempfile
import textwrap
import unittest
from pathlib import Path

from tests import drawn_programs
from tests.local_pool import PoolTestCase

HEAD = """
import concurrent.futures, importlib, multiprocessing, pathlib, sys, textwrap, allot

def new_pool(**options):
    if sys.argv[1] == "allot":
        return allot.Executor("batch", **options)
    return concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork"), **options)

def call(fn, *args, fresh=None):
    with new_pool(**{"fresh_modules": fresh} if fresh and sys.argv[1] == "allot" else {}) as pool:
        return pool.submit(fn, *args).result(100)

def own_module(name, text):
    pathlib.Path(__file__).with_name(name + ".py").write_text(textwrap.dedent(text))
    importlib.invalidate_caches()
    return importlib.import_module(name)

def count_draws(fn):
    with new_pool() as pool:
        return len({future.result() for future in [pool.submit(fn) for _ in range(4)]})
"""


class ScriptTestCase(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}}"

    def assert_both_print(self, expected: str, script: str) -> None:
        self.assert_prints(expected, script, "local", "allot")

    def assert_refused(self, change: str, script: str) -> None:
        with tempfile.TemporaryDirectory() as folder:
            program = self.python(HEAD + textwrap.dedent(script), Path(folder), "allot")
            self.addCleanup(program.kill)
            last = program.communicate(timeout=120)[0].splitlines()[-1]
        self.assertRegex(last, rf"AllotError: .* would lack a change: {change} .*initializer=")

    def assert_prints(self, expected: str, script: str, *kinds: str) -> None:
        for kind in kinds:
            with tempfile.TemporaryDirectory() as folder:
                program = self.python(HEAD + textwrap.dedent(script), Path(folder), kind)
                self.addCleanup(program.kill)
                self.assertEqual(program.communicate(timeout=120)[0], expected + "\n", kind)


class LikeALocalPoolTest(ScriptTestCase):
    def test_drawn_programs_give_the_same_values(self) -> None:
        self.assert_prints("compared 12", drawn_programs.draw(seed=1, count=12), "local")

    def test_a_module_reads_the_programs_arguments(self) -> None:
        script = """
            sys.argv += "--size", "caf\\udce9"
            options = own_module("options", "import sys; GIVEN = sys.argv[2:]")
            def read(): return options.GIVEN, sys.argv[0].endswith("main.py")
            print(call(read))
        """
        self.assert_both_print("(['--size', 'caf\\udce9'], True)", script)

    def test_arguments_are_sealed_and_too_many_fail_only_a_call_that_reads_them(self) -> None:
        script = """
            import os
            sys.argv += (os.urandom(20).hex() for _ in range(2000))
            with new_pool() as pool:
                fine, failed = pool.submit(lambda: sys.argv[0]), pool.submit(lambda: sys.argv[1:])
            shown = allot.Client().task(failed.task_id).request.env["EXECUTOR_PRIVATE_ARGV"]
            print(fine.result() == sys.argv[0], "too long" in str(failed.exception()), shown[:12])
        """
        self.assert_prints("True True allot-sealed", script, "allot")

    def test_a_seeded_generator_of_an_own_module_moves_on_with_the_calls_that_use_it(self) -> None:
        script = """
            dice = own_module("dice", '''
                import random
                own, idle = random.Random(7), random.Random(7)
                def roll(): return own.random()
                def twice(): return roll() + roll()
                class Cup:
                    def shake(self): return roll()
            ''')
            from dice import own
            def by_attribute(): return dice.own.random()
            def by_two_names(): return own.random() - dice.roll()
            users = dice.roll, dice.twice, dice.Cup().shake, by_attribute, by_two_names
            print(*map(count_draws, users), dice.idle.random() == type(own)(7).random())
        """
        self.assert_both_print("4 4 4 4 4 True", script)

    def test_a_generator_moves_on_by_whatever_way_a_call_reaches_it(self) -> None:
        script = """
            dice = own_module("dice", '''
                import functools, random
                own = random.Random(7)
                class Cup:
                    def shake(self): return own.random()
                def roll(): return own.random()
                def by_default(_, generator=own): return generator.random()
                @functools.cache
                def cached(_): return own.random()
                TABLE = {"roll": roll}
                def by_table(_): return TABLE["roll"]()
            ''')
            import random
            mine = random.Random(7)
            def by_default(_, *, draw=mine.random): return draw()
            def by_import(_):
                from dice import roll
                return roll()
            def shake(cup): return cup.shake()
            def apply(fn): return fn()
            users = dice.by_default, dice.cached, dice.by_table, by_default, by_import
            maps = [(shake, [dice.Cup()] * 3), (apply, [dice.roll] * 3)]
            maps += ((fn, range(3)) for fn in users)
            del dice
            with new_pool() as pool:
                print(*(len(set(each)) for each in [pool.map(*each) for each in maps]))
        """
        self.assert_both_print("3 3 3 3 3 3 3", script)

    def test_so_does_one_that_a_call_names_in_a_global(self) -> None:
        text = """
            import random, types, numpy.random as nr
            CFG, RNGS = types.SimpleNamespace(rng=nr.default_rng(1)), {"a": random.Random(1)}
            BITS, SEEDS = nr.PCG64(1), nr.SeedSequence(1)
            class Sim:
                shared = random.Random(1)
                def __init__(self): self.rng = random.Random(1)
                def step(self): return self.rng.random()
                noise = property(step)
            SIM = Sim()
            def a(_): return CFG.rng.random()
            def b(_): return RNGS["a"].random()
            def c(_): return Sim.shared.random()
            def d(_): return SIM.step()
            def e(_): return nr.Generator(BITS).random()
            def helper(given): return given.rng.random()
            def f(_): return helper(CFG)
            def g(_): return SIM.noise
            def spawns(): return SEEDS.spawn(1)
            def fixed(_): return nr.default_rng(SEEDS).random()
            DRAWS = a, b, c, d, e, f, g, fixed
        """
        script = f"""{text}
            with new_pool() as pool:
                draws = *DRAWS, *own_module("dice", {text!r}).DRAWS
                print(*(len(set(pool.map(draw, range(3)))) for draw in draws))
                print("pass each call a child" in str(pool.submit(spawns).exception()))
        """
        self.assert_prints(" ".join("33333331" * 2) + "\nTrue", script, "allot")

    def test_a_change_by_the_scripts_name_for_an_object_is_refused(self) -> None:
        script = """
            own_module("model", '''
                class Options: size = 0
                MISSING, OPTIONS = object(), Options()
                SETTINGS = {"rate": 0, "gap": MISSING, "old": 0}
                def train(): return SETTINGS["rate"] + SETTINGS["base"] + OPTIONS.size
                def look_up(default=MISSING): return default
            ''')
            from model import OPTIONS, SETTINGS as GIVEN, look_up, train
            from sys import path
            GIVEN["base"], ALL = 10, [GIVEN]
            del GIVEN["old"]
            def sweep(rate):
                ALL[0]["rate"], OPTIONS.size = rate, 100
                return train(), look_up() is GIVEN["gap"] and path is sys.path, len(GIVEN)
            with new_pool() as pool:
                print(*pool.map(sweep, [1, 2]))
        """
        self.assert_refused("model.SETTINGS", script)

    def test_an_imported_object_is_still_its_modules_own(self) -> None:
        script = """
            own_module("model", '''
                class Options: size = 0
                MISSING, OPTIONS = object(), Options()
                SETTINGS = {"rate": 0, "gap": MISSING, "base": 10}
                def train(): return SETTINGS["rate"] + SETTINGS["base"] + OPTIONS.size
                def look_up(default=MISSING): return default
            ''')
            from model import OPTIONS, SETTINGS as GIVEN, look_up, train
            from sys import path
            def sweep(rate):
                GIVEN["rate"], OPTIONS.size = rate, 100
                return train(), look_up() is GIVEN["gap"] and path is sys.path, len(GIVEN)
            with new_pool() as pool:
                print(*pool.map(sweep, [1, 2]))
        """
        self.assert_both_print("(111, True, 3) (112, True, 3)", script)

    def test_a_sentinel_and_an_object_of_sys_are_still_their_modules_own(self) -> None:
        script = """
            own_module("model", '''
                MISSING = object()
                SETTINGS = {"gap": MISSING}
                def look_up(default=MISSING): return default
            ''')
            from model import MISSING, SETTINGS, look_up
            from sys import path
            def read(): return look_up() is MISSING is SETTINGS["gap"], path is sys.path
            print(*call(read))
        """
        self.assert_both_print("True True", script)

    def test_a_module_keeps_whatever_the_script_has_not_changed(self) -> None:
        script = """
            model = own_module("model", '''
                import os, random
                class City:
                    def __init__(self): self.dice = random.Random()
                    def check(self): pass
                CITIES, SMALL, LARGE, TABLE, LOADED = [City(), City()], [1], [9], [], []
                HOME, ACTIVE, ENV = CITIES[0], SMALL, os.environ.copy()
                def work():
                    if not LOADED: TABLE.append(1), LOADED.append(1)
                    return HOME in CITIES, SMALL + TABLE, bool(ENV)
                def draw(): return HOME.dice.random()
            ''')
            from model import CITIES, HOME
            model.ACTIVE = model.LARGE
            model.HOME.check()
            model.TABLE.clear()
            def work(_): return str((len(CITIES), *model.work()))
            def draw(): return HOME and model.draw()
            with new_pool() as pool:
                print(*set(pool.map(work, range(300))), count_draws(draw))
        """
        self.assert_both_print("(2, True, [1, 1], True) 4", script)

    def test_a_member_that_the_script_added_is_refused(self) -> None:
        script = """
            model = own_module("model", "ALL = [{}]; FIRST = ALL[0]")
            model.ALL.append(1)
            print(call(lambda: model.ALL[0] is model.FIRST))
        """
        self.assert_refused("model.ALL", script)

    def test_a_call_sees_what_a_module_puts_into_an_imported_object(self) -> None:
        script = """
            own_module("data", "TABLE = []; load = lambda: TABLE.append(1)")
            import data
            from data import TABLE
            print(call(lambda: data.load() or TABLE))
        """
        self.assert_prints("[1]", script, "allot")

    def test_a_setting_that_a_later_import_took_is_refused(self) -> None:
        script = """
            model = own_module("model", "RATE = 1")
            model.RATE = 5
            user = own_module("user", "from model import RATE")
            print(call(lambda: user.RATE))
        """
        self.assert_refused("model.RATE", script)

    def test_a_setting_made_in_a_function_is_refused_in_a_map(self) -> None:
        script = """
            model = own_module("model", '''
                A, B, C, UNITS = 1, 1, 1, {"size": 1}
                def set_b(value):
                    global B
                    B = value
                class Item:
                    tax = 1
                    def __init__(self): self.size = 1
                    def resize(self, size): self.size = size
                    def read(self): return A, B, self.tax, SHELF.item.size
                class Shelf: pass
                SHELF = Shelf()
                SHELF.item = Item()
                def nested(): return SHELF.item.read()
            ''')
            early = own_module("early", "from model import C")
            def main():
                import model as inner
                inner.A, inner.Item.tax, inner.C, inner.UNITS["size"] = 2, 4, 6, 7
                inner.set_b(3)
                inner.SHELF.item.resize(5)
            main()
            late = own_module("late", "from model import C, UNITS; SIZE = UNITS['size']")
            vars(model)["C"] = 1
            def read(item): return item.read()
            def others(): return early.C, late.C, late.SIZE, model.C
            with new_pool() as pool:
                print(*set(pool.map(read, [model.Item()] * 3)), call(model.nested), call(others))
        """
        self.assert_refused("model.A", script)

    def test_a_module_sets_itself_up_again_and_keeps_what_it_finds_on_its_peer(self) -> None:
        script = """
            import os
            os.environ["ORDER"] = "ba"
            model = own_module("model", '''
                import csv, os
                READY, ROWS = False, [{"name": name} for name in os.environ.get("ORDER", "ab")]
                BY_NAME = {row["name"]: row for row in ROWS}
                def limit():
                    global READY
                    if not READY: csv.field_size_limit(5)
                    READY = True
                    return csv.field_size_limit(), BY_NAME["a"]["name"]
            ''')
            from model import ROWS
            model.limit()
            def read(): return *model.limit(), ROWS[0]["name"]
            print(*call(read, fresh="model"))
        """
        self.assert_both_print("5 a b", script)

    def test_a_count_that_the_script_began_is_refused(self) -> None:
        script = """
            ids = own_module("ids", "LAST = 0\\ndef take(): global LAST; LAST += 1; return LAST")
            ids.take()
            print(call(ids.take))
        """
        self.assert_refused("ids.LAST", script)

    def test_what_a_method_put_into_a_modules_array_is_refused(self) -> None:
        script = """
            own_module("config", "import array; W = array.array('b')")
            import config
            config.W.fromlist([2])
            def read(): return list(config.W)
            print(call(read))
        """
        self.assert_refused("config.W", script)

    def test_a_secret_that_a_module_has_read_fails_the_call_that_uses_it(self) -> None:
        script = """
            import os
            os.environ["DB_PASSWORD"] = "swordfish"
            db = own_module("db", '''
                import os
                LOGIN = None
                def load():
                    global LOGIN
                    LOGIN = os.environ["DB_PASSWORD"]
            ''')
            db.load()
            with new_pool() as pool:
                print(str(pool.submit(lambda: str(db.LOGIN)).exception()).split(",")[0])
        """
        cause = "would lack a change: db.LOGIN has changed since its import"
        self.assert_prints(f"the call of <lambda> {cause}", script, "allot")

    def test_what_an_unused_module_registered_is_refused(self) -> None:
        script = """
            import os
            os.environ["ONLY_HERE"] = "1"
            own_module("home", "import os; LIMITS = [int(os.environ['ONLY_HERE'])]")
            own_module("prices", "UNITS = {}")
            own_module("cents", "import prices; prices.UNITS['cent'] = 100")
            from home import LIMITS
            import prices, cents
            def read(): return prices.UNITS, LIMITS
            print(*call(read))
        """
        self.assert_refused("importing cents has changed prices.UNITS,", script)

    def test_a_generator_in_an_argument_repeats_its_numbers(self) -> None:
        script = """
            import functools, random, types
            def draw(holder): return holder.own.random()
            print(count_draws(functools.partial(draw, types.SimpleNamespace(own=random.Random()))))
        """
        self.assert_both_print("1", script)

    def test_a_map_has_the_globals_of_its_first_call(self) -> None:
        script = """
            def steps():
                global STEP
                for STEP in 1, 2, 3:
                    yield 0
            def read(_): return STEP
            with new_pool() as pool:
                print(*pool.map(read, steps()))
        """
        self.assert_both_print("1 1 1", script)

    def test_settings_beside_a_lock_and_a_proxy_are_refused(self) -> None:
        script = """
            import string
            config = own_module("config", '''
                import threading
                class Proxy:
                    __class__ = property(lambda self: 1 / 0)
                RATE, SIZES, NAMES, LOCK, PROXY = 1, {}, [], threading.RLock(), Proxy()
                def read(names=NAMES):
                    with LOCK: return PROXY and RATE, SIZES, names
            ''')
            def read():
                modules = [string]
                return modules[0].__name__, string.digits, *config.read()
            string.digits = "01"
            if __name__ == "__main__":
                config.RATE += 1
                from config import SIZES
                SIZES["a"] = 3
                config.NAMES.append("b")
                config.LOCK.acquire()
                config.LOCK.release()
                print(*call(read))
        """
        self.assert_refused("config.NAMES", script)

    def test_what_the_script_set_in_a_module_stays_behind_if_the_call_never_reads_it(self) -> None:
        script = """
            import string
            string.password = "secret"
            print(call(lambda: hasattr(string, "password")))
        """
        self.assert_prints("False", script, "allot")

    def test_objects_that_come_back_leave_their_classes_alone(self) -> None:
        script = """
            class Model:
                tax = 0
                def step(self):
                    self.value = 10 * RATE
                    return self
            class Stop(Exception):
                def rate(self):
                    return RATE
            def stop():
                raise Stop()
            values = []
            for RATE in 1, 2, 3:
                values.append(call(Model.step, Model()).value)
            try:
                call(stop)
            except Stop as error:
                RATE = 4
                values += [Model().step().value, error.rate()]
            with new_pool() as pool:
                future = pool.submit(Model)
                Model.tax = 19
            print(values, Model.tax, type(future.result()) is Model)
        """
        self.assert_both_print("[10, 20, 30, 40, 4] 19 True", script)

    def test_enums_that_come_back_are_the_scripts_own(self) -> None:
        script = """
            import enum
            class Mode(enum.Enum):
                FAST = 1
                def cost(self):
                    return RATE
            def choose():
                return Mode.FAST
            RATE = 1
            mode = call(choose)
            RATE = 2
            print(mode is Mode.FAST, mode.cost())
        """
        self.assert_both_print("True 2", script)

    def test_an_enums_members_keep_their_fields(self) -> None:
        script = """
            import enum
            class Planet(enum.Enum):
                EARTH = 6, 2
                def __init__(self, mass, radius):
                    self.gravity = mass / radius**2
            def weigh(planet):
                return planet.gravity
            print(call(weigh, Planet.EARTH))
        """
        self.assert_both_print("1.5", script)

    def test_enums_keep_their_aliases_their_empty_flags_and_their_text(self) -> None:
        script = """
            import enum
            class Colour(str, enum.Enum):
                def __new__(cls, code, label):
                    member = str.__new__(cls, label)
                    member._value_ = code
                    return member
                RED = 1, "red"
            class Bare(str, enum.Enum):
                def __new__(cls, value):
                    member = str.__new__(cls)
                    member._value_ = value
                    return member
                A = "a"
                B = "b"
            class Level(enum.Enum):
                LOW = 1
                DEFAULT = 1
            class Mode(enum.Flag):
                NONE = 0
                READ = 1
                WRITE = 2
                def is_all(self):
                    return self == BOTH
            BOTH = Mode.READ | Mode.WRITE
            def use(colour):
                assert (Mode.READ | Mode.WRITE).is_all() and Bare("b") is Bare.B
                return colour + "!", colour.value, Level["DEFAULT"].name, Mode(0).name, Colour(1)
            *texts, colour = call(use, Colour.RED)
            print(*texts, colour is Colour.RED)
        """
        self.assert_both_print("red! 1 LOW NONE True", script)

    def test_a_registry_of_subclasses_has_each_once(self) -> None:
        script = """
            class Step:
                kinds = []
                def __init_subclass__(cls):
                    Step.kinds.append(cls.__name__)
            class Load(Step):
                pass
            def list_kinds():
                return Step.kinds, Load.__name__
            print(*call(list_kinds))
        """
        self.assert_both_print("['Load'] Load", script)

    def test_all_calls_hash_text_alike(self) -> None:
        script = """
            def hashes():
                return hash("key"), hash(b"key"), tuple({"a", "b", "c", "d", "e"})
            print(count_draws(hashes), call(hashes) == call(hashes))
        """
        self.assert_both_print("1 True", script)

    def test_calls_have_the_scripts_decimal_precision(self) -> None:
        script = """
            import decimal
            decimal.getcontext().prec = 3
            def third():
                return decimal.Decimal(1) / 3
            print(call(third))
        """
        self.assert_both_print("0.333", script)

    def test_a_member_with_several_values_is_found_by_each(self) -> None:
        script = """
            import enum
            class Answer(enum.Enum):
                def __new__(cls, first, *others):
                    member = object.__new__(cls)
                    member._value_ = first
                    cls._value2member_map_.update(dict.fromkeys(others, member))
                    return member
                YES = "yes", "y"
            def read(text):
                return Answer(text).name
            print(call(read, "yes"), call(read, "y"))
        """
        self.assert_both_print("YES YES", script)

    def test_named_tuples_aliases_and_members_with_locks_travel(self) -> None:
        script = """
            import enum, threading, typing
            class Point(typing.NamedTuple):
                x: int
            class Level(enum.Enum):
                LOW = 1
                DEFAULT = 1
                def __init__(self, value):
                    self.lock = threading.Lock()
            class Mode(enum.Flag):
                R, W, RW = 1, 2, 3
            def add(point, level, mode):
                return Point(point.x + level.value + mode.value)
            print(call(add, Point(1), Level.LOW, Mode.R))
        """
        self.assert_both_print("Point(x=3)", script)

    def test_a_generator_has_one_stream_by_any_name_and_repeats_when_seeded(self) -> None:
        script = """
            from random import Random
            own = Random()
            rand = own.random
            def a(): return own.random()
            def b(): return rand()
            def draws():
                own.seed(3)
                with new_pool() as pool:
                    return [pool.submit(each).result() for each in (a, b, a, b)]
            first = draws()
            print(len(set(first)), first == draws(), first[0] == Random(3).random())
        """
        self.assert_both_print("4 True True", script)

    def test_calls_draw_their_own_random_numbers(self) -> None:
        script = """
            from random import Random, randint, random, seed
            own = Random(7)
            gauss = Random().gauss
            def a(): return random()
            def b(): return randint(0, 2**60)
            def c(): return own.random()
            def d(): return gauss(0, 1)
            def seeded(): return seed(1) or random()
            def draw(generator): return generator.random()
            print([count_draws(each) for each in (a, b, c, d, seeded)], end=" ")
            own.seed(7)
            print(call(draw, own) == call(draw, own) == Random(7).random())
        """
        self.assert_both_print("[4, 4, 4, 4, 1] True", script)

    def test_a_generator_moves_on_if_its_method_is_the_function(self) -> None:
        """A local pool draws the same number each time."""
        script = """
            from random import Random
            from functools import partial
            with new_pool() as pool:
                chunked = set(pool.map(Random(7).uniform, [0] * 8, [1] * 8, chunksize=2))
            uniform = partial(Random(7).uniform, 0, 1)
            print(count_draws(Random(7).random), len(chunked), count_draws(uniform))
        """
        self.assert_prints("4 8 4", script, "allot")

    @unittest.skipUnless(importlib.util.find_spec("numpy"), "it needs NumPy")
    def test_calls_draw_their_own_random_numbers_from_numpy(self) -> None:
        script = """
            from numpy.random import RandomState, default_rng, rand
            new, old = default_rng(7), RandomState(7)
            normal = default_rng().normal
            def a(): return rand()
            def b(): return new.random()
            def c(): return old.rand()
            def d(): return normal()
            def e(): return new.spawn(1)[0].random()
            print([count_draws(each) for each in (a, b, c, d, e)])
        """
        self.assert_both_print("[4, 4, 4, 4, 4]", script)

    def test_a_dataclass_keeps_its_fields(self) -> None:
        script = """
            import dataclasses
            @dataclasses.dataclass
            class Settings:
                rate: float
                layers: int = 2
            def describe(settings):
                fields = dataclasses.fields(settings)
                needed = [each.name for each in fields if each.default is dataclasses.MISSING]
                return dataclasses.asdict(settings), needed
            print(*call(describe, Settings(0.5)))
        """
        self.assert_both_print("{'rate': 0.5, 'layers': 2} ['rate']", script)

    def test_objects_with_slots_come_back_whole(self) -> None:
        script = """
            import dataclasses
            @dataclasses.dataclass(slots=True)
            class Score:
                loss: float
            class Base: pass
            class Model(Base):
                __slots__ = "weight"
                def __init__(self, weight): self.weight = weight
            print(call(Score, 0.5), call(Model, 7).weight)
        """
        self.assert_both_print("Score(loss=0.5) 7", script)

    def test_a_cached_function_and_an_exceptions_slot_travel(self) -> None:
        script = """
            import functools
            @functools.lru_cache(maxsize=None)
            def fibonacci(n):
                return n if n < 2 else fibonacci(n - 1) + fibonacci(n - 2)
            class Failed(Exception):
                __slots__ = "code"
                def __init__(self, code):
                    self.code = code
            def fail():
                raise Failed(3)
            try:
                call(fail)
            except Failed as error:
                print(call(fibonacci, 80), error.code)
        """
        self.assert_both_print("23416728348467685 3", script)

    def test_a_child_that_a_call_forks_does_not_give_the_outcome(self) -> None:
        script = """
            import os
            def fork():
                if (child := os.fork()) == 0:
                    sys.exit(7)
                return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
            print(call(fork))
        """
        self.assert_prints("7", script, "allot")

    @unittest.skipIf(sys.version_info < (3, 11), "it has no groups of exceptions")
    def test_a_group_of_exceptions_with_its_own_constructor_comes_back(self) -> None:
        script = """
            class Errors(ExceptionGroup):
                def __new__(cls, errors, code):
                    group = super().__new__(cls, "failed", errors)
                    group.code = code
                    return group
            def fail():
                raise Errors([ValueError(1)], 3)
            try:
                call(fail)
            except Errors as error:
                print(error.code, error.exceptions)
        """
        self.assert_prints("3 (ValueError(1),)", script, "allot")

    def test_a_named_tuple_and_an_enum_with_aliases_travel(self) -> None:
        script = """
            import enum, typing
            class Point(typing.NamedTuple):
                x: int
            class Level(enum.Enum):
                LOW = 1
                DEFAULT = 1
            class Mode(enum.Flag):
                R = 1
                W = 2
                RW = 3
            def use(point):
                return Point(point.x + Level.LOW.value + (Mode.R | Mode.W).value)
            print(call(use, Point(1)))
        """
        self.assert_both_print("Point(x=5)", script)

    def test_a_call_that_leaves_a_thread_gives_its_value(self) -> None:
        script = """
            import os, threading, time
            def leave():
                threading.Thread(target=time.sleep, args=[3600]).start()
                return 42
            print(new_pool().submit(leave).result(30), flush=True)
            for worker in multiprocessing.active_children():
                worker.kill()
            os._exit(0)
        """
        self.assert_both_print("42", script)
