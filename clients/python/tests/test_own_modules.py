"""Programs that get a wrong value if a call brings too much of its script's modules along."""

from tests import test_like_a_local_pool as alike


class OwnModulesTest(alike.ScriptTestCase):
    def test_a_lazy_set_up_that_the_script_has_run_loads_its_data_once(self) -> None:
        script = """
            prices = own_module("prices", '''
                import functools
                ITEMS = []
                def read_into(out): out.extend([1, 2, 3])
                @functools.cache
                def set_up(): read_into(ITEMS)
                def total(): return set_up() or sum(ITEMS)
            ''')
            print(prices.total(), call(prices.total, fresh="prices"))
        """
        self.assert_both_print("6 6", script)

    def test_one_that_the_script_defines_or_resets_runs_on_the_peer(self) -> None:
        script = """
            import csv, logging
            logging.disable()
            state = own_module("state", '''
                import sys
                ready, FLAGS, deep = False, {"ready": False}, False
                def depth():
                    global deep
                    if not deep: sys.setrecursionlimit(1234)
                    deep = True
                    return sys.getrecursionlimit()
            ''')
            def limit():
                if not state.ready and not state.FLAGS["ready"]: csv.field_size_limit(5)
                state.ready = state.FLAGS["ready"] = True
                return csv.field_size_limit(), state.depth()
            state.ready = state.deep = False
            print(*limit(), *call(limit, fresh="state"))
        """
        self.assert_both_print("5 1234 5 1234", script)

    def test_a_table_in_the_order_of_a_set_is_refused(self) -> None:
        script = """
            model = own_module("model", '''
                LABELS = list({str(n) for n in range(50)})
                SORTED, INDEX = sorted(LABELS), {text: n for n, text in enumerate(LABELS)}
                CFG = {"labels": LABELS, "epochs": 3}
                class Config: NAMES = tuple(LABELS)
                def first(): return SORTED[0]
                def of_dict(): return CFG["labels"]
                def of_class(): return Config.NAMES
                def label(): return LABELS[0]
                def index(): return INDEX["0"]
            ''')
            with new_pool() as pool:
                calls = model.label, model.index, model.of_dict, model.of_class
                errors = [pool.submit(fn).exception() for fn in calls]
            print(call(model.first), *("has another order" in str(each) for each in errors))
        """
        self.assert_prints("0 True True True True", script, "allot")

    def test_imported_tables_keep_their_closures_and_keys(self) -> None:
        script = """
            import os
            os.environ["SCALE"] = "5"
            own_module("model", '''
                import dataclasses, os
                K = int(os.environ.get("SCALE", 1))
                STEPS = [(lambda k: lambda x: x * k)(K)]
                @dataclasses.dataclass(frozen=True)
                class Spec: split: str = "all"
                SETS = {Spec("train"): K, Spec("test"): K}
            ''')
            from model import SETS, STEPS
            def read(): return STEPS[0](2), len(SETS)
            print(*call(read))
        """
        self.assert_both_print("10 2", script)

    def test_each_call_of_a_map_has_its_own_copy_of_an_imported_global(self) -> None:
        script = """
            own_module("config", "OPTIONS = {'odd': False}")
            from config import OPTIONS
            def trial(n):
                if n % 2: OPTIONS["odd"] = True
                return OPTIONS["odd"]
            with new_pool() as pool:
                print(sum(pool.map(trial, range(200))))
        """
        self.assert_prints("100", script, "allot")

    def test_an_argument_is_a_copy_though_it_is_a_modules_global(self) -> None:
        script = """
            own_module("model", '''
                DEFAULTS = {"rate": 1, "epochs": 1}
                def tune(given):
                    given["rate"] *= 2
                    return given["rate"] / DEFAULTS["rate"]
            ''')
            from model import DEFAULTS, tune
            print(call(tune, DEFAULTS))
        """
        self.assert_both_print("2.0", script)

    def test_a_module_that_the_call_does_not_use_seeds_nothing(self) -> None:
        script = """
            import random
            for name in "plots", "plugin":
                own_module(name, "import random; random.seed(0); plot = print")
            import plots, plugin
            def draw(): return random.random()
            plots.plot(count_draws(draw))
        """
        self.assert_both_print("4", script)

    def test_a_copy_needs_no_module_that_a_peer_cannot_import(self) -> None:
        script = """
            import os
            os.environ["ONLY_HERE"] = "1"
            own_module("config", '''
                import os, random
                SETTINGS, RNG = {"rate": os.environ["ONLY_HERE"]}, random.Random(1)
            ''')
            from config import RNG, SETTINGS
            SETTINGS["rate"] = 5
            def read(): return SETTINGS["rate"], RNG.random() < 1
            print(*call(read))
        """
        self.assert_both_print("5 True", script)

    def test_an_assignment_to_a_class_is_refused(self) -> None:
        script = """
            model = own_module("model", '''
                class Base: rate = 1
                class Net(Base):
                    class Train: size = 1
                NET = Net()
                NET.layers = [{"width": 1}, {}]
                LAST = NET.layers[1]
                def read():
                    first, last = NET.layers
                    return Net().rate, Net.Train.size, first["width"], last is LAST
            ''')
            from model import Base
            Base.rate, model.Net.Train.size, model.NET.layers[0]["width"] = 2, 3, 4
            print(*call(model.read))
        """
        self.assert_refused("model.Base.rate", script)

    def test_a_module_keeps_what_its_peer_gives_it(self) -> None:
        script = """
            import os
            os.environ["PLACE"] = "here"
            config = own_module("config", '''
                import os
                PLACE = os.environ.get("PLACE", "peer")
                MODE = EXACT = type("Mode", (), {})()
                class Store:
                    loaded, rows = False, 0
                    def get(self):
                        if not self.loaded: self.rows, self.loaded = 6, True
                        return self.rows
                STORE = Store()
                def read(): return PLACE, MODE is EXACT, STORE.get()
            ''')
            config.MODE = config.EXACT
            config.STORE.loaded = False
            config.read()
            print(*call(config.read, fresh="config"))
        """
        self.assert_prints("peer True 6", script, "allot")

    def test_a_login_that_the_script_set_is_refused(self) -> None:
        script = """
            import logging, multiprocessing, os
            logging.disable()
            os.environ["PLACE"], os.environ["DB_PASSWORD"] = "here", "only-the-callers"
            config = own_module("config", '''
                import os
                PLACE = os.environ.get("PLACE", "peer")
                LOGIN, EXACT, STATE = None, type("Mode", (), {})(), {"n": 1}
                MODE = EXACT
                class Store:
                    loaded, rows = False, 0
                    def get(self):
                        if not self.loaded: self.rows, self.loaded = 6, True
                        return self.rows
                STORE = Store()
                def read(): return PLACE, LOGIN, MODE is EXACT, STORE.get(), STATE["n"]
            ''')
            if "--place" in sys.argv: config.PLACE = sys.argv[-1]
            config.LOGIN, config.MODE = os.environ["DB_PASSWORD"], config.EXACT
            config.STORE.loaded = False
            config.STATE["progress"] = multiprocessing.Manager().dict()
            config.read()
            print(*call(config.read))
        """
        self.assert_refused("config.LOGIN", script)

    def test_an_entry_by_a_module_that_stays_behind_is_refused(self) -> None:
        script = """
            registry = own_module("registry", "TABLE = {}")
            for name in "defaults", "plugin":
                text = "import registry; registry.TABLE[0] = __name__"
                own_module(name, text + "\\ndef read(): return registry.TABLE[0]")
            import defaults, plugin
            print(call(plugin.read))
        """
        self.assert_refused("importing defaults has changed registry.TABLE,", script)

    def test_an_initializer_makes_the_change_by_either_name(self) -> None:
        script = """
            config = own_module("config", "SIZES, RATE = {}, 1\\ndef read(): return RATE, SIZES")
            from config import SIZES
            def set_up(): config.RATE, SIZES["a"] = 5, 1
            set_up()
            with new_pool(initializer=set_up) as pool:
                print(*pool.submit(config.read).result())
        """
        self.assert_both_print("5 {'a': 1}", script)

    def test_what_a_method_put_into_a_modules_list_is_refused(self) -> None:
        script = """
            config = own_module("config", "NAMES = []")
            config.NAMES.append("b")
            def read(): return config.NAMES
            print(call(read))
        """
        self.assert_refused("config.NAMES", script)

    def test_a_setting_that_it_reads_by_text_is_refused(self) -> None:
        script = """
            config = own_module("config", "SIZE = 1")
            config.SIZE = 5
            def read(): return getattr(config, "SIZE")
            print(call(read))
        """
        self.assert_refused("config.SIZE", script)

    def test_an_object_that_the_script_assigned_is_refused(self) -> None:
        script = """
            config = own_module("config", "ACTIVE, LARGE = [1], [9]")
            config.ACTIVE = config.LARGE
            def read(): return config.ACTIVE
            print(call(read))
        """
        self.assert_refused("config.ACTIVE", script)

    def test_a_sentinel_brings_no_module_that_seeds_every_call(self) -> None:
        """last-calls-11: a peer imports the sentinel's module to find it."""
        script = """
            import random
            own_module("utils", "import random; random.seed(0); MISSING = object()")
            from utils import MISSING
            def draw(given=MISSING): return random.random()
            print(count_draws(draw))
        """
        self.assert_prints("4", script, "allot")
