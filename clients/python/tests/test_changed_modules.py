"""Which changes to a program's own modules fail a call, and which do not. It needs no pool."""

import subprocess
import sys
import tempfile
import textwrap
import unittest
from pathlib import Path

# A new interpreter stands for the peer. The verdict names what was refused, here or there.
HEAD = """
import os, pickle, subprocess, sys
from allot import _call_pickle, _changed_modules, _program
PEER = '''
import pickle, sys, zlib
source, items = pickle.load(sys.stdin.buffer)
exec(zlib.decompress(source))
outcomes = call_each([*map(memoryview, items)], None, Loader(None))
failures = [pickle.loads(f[0]) for f, _ in outcomes if f]
lacks = [f[1].split()[6] for f in failures if "would lack a change" in str(f[1])]
print(lacks[0] if lacks else failures[0][0] if failures and failures[0][0] != "raised" else "sent")
'''
def verdict(fn, *rows, initializer=None, initargs=(), fresh=()):
    set_up = _changed_modules.SetUp(initializer and (initializer, initargs), fresh)
    try:
        calls = [_call_pickle.PickledCall(_call_pickle.dumps((fn, (), {}), set_up))]
        calls = [*map(_call_pickle.RowPickler(fn, set_up).dump, zip(rows))] or calls
    except _changed_modules.ChangedModuleError as error:
        return print(str(error).split()[0], flush=True)
    if not any(call.head.expected for call in calls):
        return print("sent", flush=True)
    items = [item for call in calls for item in (b"".join(call.head.pieces), call.arguments)]
    env = {"PYTHONPATH": sys.path[0]}
    given = pickle.dumps((_program.SOURCE, items))
    subprocess.run([sys.executable, "-c", PEER], input=given, env=env, check=True)
    return calls
"""


class ChangedModulesTest(unittest.TestCase):
    def assert_verdicts(self, expected: str, script: str, **modules: str) -> None:
        with tempfile.TemporaryDirectory() as folder:
            for name, text in modules.items():
                Path(folder, f"{name}.py").write_text(textwrap.dedent(text))
            (main := Path(folder, "main.py")).write_text(HEAD + textwrap.dedent(script))
            env = {"PYTHONPATH": str(Path(__file__).parents[1])}
            printed = subprocess.check_output([sys.executable, main], env=env, text=True)
        self.assertEqual(printed.split(), expected.split())

    def test_a_filled_cache_is_refused_unless_it_is_fresh_or_set_up(self) -> None:
        module = """
            import functools, logging, threading
            LOG, LOCK = logging.getLogger("m"), threading.Lock()
            MEMO, TRIED, GOT, MODEL = {}, {}, {}, None
            def fib(n):
                if n not in MEMO: MEMO[n] = n if n < 2 else fib(n - 1) + fib(n - 2)
                return MEMO[n]
            def tried(a, b):
                key = a, b
                try: return TRIED[key]
                except KeyError: TRIED[key] = a + b
            def got(n):
                value = GOT.get(n)
                if value is None: value = GOT[n] = n * n
            def model():
                global MODEL
                with LOCK:
                    if MODEL is None: MODEL = [1]
            class Store:
                rows = None
                @functools.cached_property
                def size(self): return 1
                def load(self):
                    if self.rows is None: self.rows = [self.size]
            STORE = Store()
            @functools.cache
            def work(): LOG.debug("%s", (fib(9), tried(1, 2), got(3), model(), STORE.load()))
        """
        script = """
            import m
            verdict(m.work), m.work(), verdict(lambda: (m.LOG, m.LOCK))
            for fn in m.fib, m.tried, m.got, m.model, lambda: m.STORE.load(): verdict(fn)
            verdict(m.work, fresh=["m"]), verdict(m.work, initializer=m.work)
        """
        refused = "m.MEMO m.TRIED m.GOT m.MODEL m.STORE.size"
        self.assert_verdicts(f"sent sent {refused} sent sent", script, m=module)

    def test_a_change_in_a_closure_or_a_default_argument_is_refused(self) -> None:
        module = """
            import functools
            def setting():
                rate = 1
                def get(): return rate
                def put(new):
                    nonlocal rate
                    rate = new
                return get, put
            get, put = setting()
            def memoized(inner):
                memo = {}
                return functools.wraps(inner)(lambda n=0: memo.setdefault(n, inner(n)))
            @memoized
            def square(n): return n * n
            def cube(n=0, memo={}): return memo.setdefault(n, n**3)
            @functools.singledispatch
            def show(value=0): pass
        """
        script = """
            import m, plugin
            from m import get
            calls = get, lambda: m.get(), m.square, m.cube, plugin.run
            [*map(verdict, calls)], m.put(5), [call() for call in calls], [*map(verdict, calls)]
            for set_up in int, lambda: m.put(5): verdict(calls[1], initializer=set_up)
        """
        # The first travels whole, as a peer cannot find it by its name.
        later = "sent m.get.rate m.square.memo m.cube.__defaults__"
        plugin = "import m\n@m.show.register\ndef _(value: int): pass\ndef run(): m.show(1)"
        expected = f"{'sent ' * 5} {later} sent m.get.rate sent"
        self.assert_verdicts(expected, script, m=module, plugin=plugin)

    def test_what_only_looks_like_a_cache_is_refused(self) -> None:
        module = """
            CONFIG, MEMO, TABLE = None, {}, []
            def config(path="default"):
                global CONFIG
                if CONFIG is None: CONFIG = path
            def square(n):
                if n not in MEMO: MEMO[n] = n * n
            def load():
                if not TABLE: TABLE.append(1)
        """
        script = """
            import m
            m.config("other"), m.load()
            m.MEMO[2] = 5
            verdict(m.config), verdict(m.square), verdict(lambda: m.TABLE)
        """
        self.assert_verdicts("m.CONFIG m.MEMO m.TABLE", script, m=module)

    def test_a_change_counts_only_while_it_lasts_and_where_the_call_leads(self) -> None:
        script = """
            import importlib, m
            m.RATE = 2
            verdict(m.other), verdict(m.rate)
            m.RATE = 1
            verdict(m.rate)
            m.RATE = 2
            verdict(importlib.reload(m).rate)
        """
        module = "RATE = 1\ndef rate(): return RATE\ndef other(): return 0"
        self.assert_verdicts("sent m.RATE sent sent", script, m=module)

    def test_a_registry_is_whole_if_the_call_imports_what_filled_it(self) -> None:
        script = """
            import app, registry
            def with_import():
                import plugin
                return registry.TABLE
            verdict(app.run), verdict(with_import), verdict(lambda: registry.TABLE)
        """
        self.assert_verdicts(
            "sent sent importing",
            script,
            registry="TABLE = []\ndef add(fn): TABLE.append(fn)",
            plugin="from registry import add\n@add\ndef step(): pass",
            app="import plugin, registry\ndef run(): return registry.TABLE",
        )

    def test_a_change_is_seen_in_an_array_a_record_and_a_replaced_function(self) -> None:
        module = """
            import argparse, numpy
            W, ARGS = numpy.zeros(9), argparse.Namespace(rate=1)
            def inner(): return 1
            def outer(): return inner()
        """
        script = """
            import m
            m.W[3], m.ARGS.rate, m.inner = 1, 2, lambda: 2
            verdict(lambda: m.W), verdict(lambda: m.ARGS), verdict(m.outer)
        """
        self.assert_verdicts("m.W m.ARGS.rate m.inner", script, m=module)

    def test_a_cache_that_a_peer_would_fill_otherwise_is_refused(self) -> None:
        module = """
            import uuid
            RATE, TABLE, RUN, IDS, SEEN, COUNTS, ALL = 1, None, None, {}, {}, {}, {}
            def table():
                global TABLE
                if TABLE is None: TABLE = [RATE]
            def run():
                global RUN
                if RUN is None: RUN = uuid.uuid4().hex
            def id_of(word):
                if word not in IDS: IDS[word] = len(IDS)
            def see(word):
                if word not in SEEN: SEEN[word] = True
            def count(word):
                before = COUNTS.get(word, 0)
                if word: COUNTS[word] = before + 1
            def add(n):
                if n not in ALL: ALL[n] = n
            def total(): return add(2) or sum(ALL.values())
        """
        script = """
            import m
            m.RATE = 5
            m.table(), m.run(), m.id_of("a"), m.see("a"), m.count("a"), m.add(1)
            m.RATE = 1
            for fn in m.table, m.run, m.id_of, m.see, m.count, m.total: verdict(fn)
        """
        self.assert_verdicts("m.TABLE m.RUN m.IDS m.SEEN m.COUNTS m.ALL", script, m=module)

    def test_a_cache_that_the_script_changes_by_any_name_is_refused(self) -> None:
        module = """
            class Model:
                def fit(self, rate): self.rate = rate
            MODEL = None
            def model():
                global MODEL
                if MODEL is None: MODEL = Model()
                return MODEL
        """
        for expected, line in (
            ("sent", "vars(m).get('MODEL')"),
            ("m.MODEL", "m.model().rate = 5"),
            ("m.MODEL", "mine = m.model(); mine.fit(5)"),
            ("m.MODEL", "def tune(given): given.rate = 5\ntune(m.model())"),
            ("m.MODEL", "m.model(); from m import MODEL as mine; mine.rate = 5"),
            ("m.MODEL", "setattr(m, 'MODEL', 5)"),
            ("m.MODEL", "from unittest.mock import patch; patch('m.MODEL', 5).start()"),
        ):
            self.assert_verdicts(expected, f"import m\n{line}\nverdict(m.model)", m=module)

    def test_one_of_functools_is_sent_while_it_is_as_the_imports_left_it(self) -> None:
        module = "import functools\n@functools.cache\ndef settings(): return {}"
        script = "import m, app; verdict(app.run); m.settings()['rate'] = 5; verdict(app.run)"
        app = "from m import settings\nsettings()\ndef run(): return settings()"
        self.assert_verdicts("sent m.settings", script, m=module, app=app)

    def test_the_code_of_a_maps_arguments_counts(self) -> None:
        module = "RATE = 1\ndef rate(): return RATE\nclass Row:\n def run(self): return RATE"
        script = """
            import m
            verdict(id, m.Row(), m.rate)
            m.RATE = 5
            verdict(id, m.Row()), verdict(id, m.rate), verdict(lambda given: given.RATE, m)
        """
        self.assert_verdicts("sent m.RATE m.RATE m.RATE", script, m=module)

    def test_a_setting_is_reached_through_a_value_or_a_module_that_is_not_loaded(self) -> None:
        module = """
            import config
            def read(given): return given.RATE
            class Job:
                settings, size = config, 1
                def rate(self): return self.settings.RATE
            class Box:
                def get(self): return self.size
            BOX = Box()
            get = BOX.get
        """
        script = """
            import config, m
            def late():
                import train
                return train.run()
            verdict(late)
            config.RATE = m.BOX.size = 5
            for fn in lambda: m.read(config), m.Job().rate, late, lambda: m.get(): verdict(fn)
        """
        self.assert_verdicts(
            "sent config.RATE config.RATE config.RATE m.get.__self__.size",
            script,
            m=module,
            config="RATE = 1",
            train="import config\ndef run(): return config.RATE",
        )

    def test_an_initializer_excuses_only_what_it_changes(self) -> None:
        module = """
            RATE, SIZES = 1, {}
            def load(rate):
                global RATE
                RATE = rate
            def read(): return RATE, SIZES
        """
        script = """
            import m
            m.load(5)
            for set_up in int, m.read, lambda: m.load(5), lambda: setattr(m, "RATE", 5):
                verdict(m.read, initializer=set_up)
            verdict(m.read, initializer=setattr, initargs=[m, "RATE", 5])
            m.SIZES["a"] = 1
            verdict(m.read, initializer=m.load, initargs=[5])
            verdict(m.read, initializer=lambda: (m.load(5), m.SIZES.update(a=1)))
        """
        self.assert_verdicts("m.RATE m.RATE sent sent sent m.SIZES['a'] sent", script, m=module)

    def test_a_name_that_a_module_loads_on_demand_is_no_change(self) -> None:
        module = "def __getattr__(name):\n if name != 'run': raise AttributeError\n"
        module += " import work; globals()[name] = work.run; return work.run"
        script = "import m; m.run(); verdict(lambda: m.run())"
        self.assert_verdicts("sent", script, m=module, work="def run(): pass")

    def test_an_initializer_must_really_make_each_change(self) -> None:
        module = """
            import os
            RATE, SIZES = 1, {"a": 0, "b": 0, "place": os.getpid()}
            def load(rate):
                global RATE
                if rate: RATE = rate
            def read(): return RATE, SIZES
        """
        script = """
            import m
            m.RATE = 5
            verdict(m.read, initializer=m.load, initargs=[None])
            verdict(m.read, initializer=id, initargs=[m])
            verdict(m.read, initializer=m.load, initargs=[7])
            m.RATE = m.SIZES["a"] = m.SIZES["b"] = 1
            verdict(m.read, initializer=lambda: m.SIZES.update(a=1))
            verdict(m.read, initializer=lambda: m.SIZES.update(a=1, b=1))
        """
        self.assert_verdicts("m.RATE m.RATE sent m.SIZES['b'] sent", script, m=module)

    def test_an_initializer_must_really_make_each_import_and_in_its_turn(self) -> None:
        script = """
            import importlib, config, registry, plugin
            def read(): return registry.TABLE
            verdict(read, initializer=importlib.import_module, initargs=["json"])
            verdict(read, initializer=importlib.import_module, initargs=["plugin"])
            config.RATE = 5
            import model
            def set_up():
                import config
                config.RATE = 5
            def late():
                import model
                return model.rate()
            verdict(model.rate, initializer=set_up), verdict(late, initializer=set_up)
        """
        self.assert_verdicts(
            "importing sent model sent",
            script,
            registry="TABLE = []",
            plugin="import registry; registry.TABLE.append(1)",
            config="RATE = 1",
            model="from config import RATE\ndef rate(): return RATE",
        )

    def test_each_kind_of_cache_is_refused_once_it_is_filled(self) -> None:
        module = """
            import functools, pathlib
            FILE, ROWS, TABLE, MEMO = pathlib.Path(__file__).with_name("data"), None, {}, {}
            def rows():
                global ROWS
                if ROWS is None: ROWS = FILE.read_text().split()
            def table():
                if not TABLE:
                    for word in FILE.read_text().split(): TABLE[word] = len(word)
            def memo(n=0):
                if n not in MEMO: MEMO[n] = FILE.read_text()[n:]
            @functools.cache
            def cached(): return FILE.read_text()
            @functools.lru_cache(maxsize=5)
            def bounded(n=0, *, by=1): return FILE.read_text()
            class Store:
                @functools.cached_property
                def text(self): return FILE.read_text()
            STORE = Store()
        """
        script = """
            import m
            readers = m.rows, m.table, m.memo, m.cached, lambda: m.bounded(1, by=2)
            readers += (lambda: m.STORE.text,)
            m.FILE.write_text("a b")
            for fn in readers: verdict(fn), fn(), verdict(fn)
            m.cached.cache_clear(), verdict(m.cached)
        """
        refused = ["m.ROWS", "m.TABLE", "m.MEMO", "m.cached", "m.bounded", "m.STORE.text"]
        self.assert_verdicts(f"sent {' sent '.join(refused)} sent", script, m=module)

    def test_a_cache_is_refused_for_a_change_that_no_text_shows(self) -> None:
        module = """
            SETTINGS, MEMO = None, {}
            def settings():
                global SETTINGS
                if SETTINGS is None: SETTINGS = {"rate": 1}
                return SETTINGS
            def square(n=2):
                if n not in MEMO: MEMO[n] = n * n
        """
        script = """
            import m
            exec("m.settings()['size'] = m.MEMO[2] = 5 ")
            verdict(m.settings), verdict(m.square)
        """
        self.assert_verdicts("m.SETTINGS m.MEMO", script, m=module)

    def test_a_cache_is_seen_behind_other_decorators(self) -> None:
        module = """
            import functools, pathlib
            FILE = pathlib.Path(__file__).with_name("data")
            def logged(inner): return functools.wraps(inner)(lambda: inner())
            @logged
            @functools.cache
            def wrapped(): return FILE.read_text()
            class Static:
                @staticmethod
                @functools.cache
                def get(): return FILE.read_text()
            class OfClass:
                @classmethod
                @functools.lru_cache
                def get(cls): return FILE.read_text()
        """
        script = """
            import m
            calls = lambda: m.wrapped(), lambda: m.Static.get(), lambda: m.OfClass.get()
            m.FILE.write_text("a"), [*map(verdict, calls)]
            [call() for call in calls], [*map(verdict, calls)]
        """
        self.assert_verdicts(
            "sent sent sent m.wrapped.__wrapped__ m.Static.get.__func__ m.OfClass.get.__func__",
            script,
            m=module,
        )

    def test_a_cache_is_refused_if_an_entry_differed_until_it_was_evicted(self) -> None:
        module = """
            import functools, pathlib
            FILE = pathlib.Path(__file__).with_name("data")
            @functools.lru_cache(1)
            def text(key): return FILE.read_text()
            def work(): return text(1), text(2)
        """
        script = "import m; m.FILE.write_text('a'), m.text(1), m.FILE.write_text('b')\n"
        self.assert_verdicts("m.text", script + "verdict(m.work)", m=module)

    def test_a_cached_dict_is_refused_if_its_order_differs(self) -> None:
        module = """
            import functools, pathlib
            FILE = pathlib.Path(__file__).with_name("data")
            @functools.cache
            def columns(): return dict.fromkeys(FILE.read_text())
        """
        script = "import m; m.FILE.write_text('ab'), m.columns(), m.FILE.write_text('ba')\n"
        self.assert_verdicts("m.columns", script + "verdict(m.columns)", m=module)

    def test_a_cache_is_refused_if_a_librarys_object_in_it_differs(self) -> None:
        module = """
            import functools, pathlib, string
            FILE = pathlib.Path(__file__).with_name("data")
            @functools.cache
            def form(): return string.Template(FILE.read_text())
        """
        script = "import m; m.FILE.write_text('a'), m.form(), m.FILE.write_text('b')\n"
        self.assert_verdicts("m.form", script + "verdict(m.form)", m=module)

    def test_a_cache_is_refused_if_a_value_tells_whether_it_was_empty(self) -> None:
        module = """
            BEGUN = False
            def is_first():
                global BEGUN
                if BEGUN: return False
                BEGUN = True
                return True
        """
        self.assert_verdicts("m.BEGUN", "import m; m.is_first(); verdict(m.is_first)", m=module)

    def test_a_maps_rows_share_a_pickle_though_their_code_needs_the_initializer(self) -> None:
        module = "RATE = 1\nclass Row:\n def run(self): return RATE"
        script = """
            import m, operator
            m.RATE, run = 5, operator.methodcaller("run")
            set_up = {"initializer": setattr, "initargs": [m, "RATE", 5]}
            calls = verdict(run, *(m.Row() for _ in range(9)), **set_up)
            print(len({id(call.head) for call in calls}), flush=True)
            verdict(run, m.Row(), initializer=int)
        """
        self.assert_verdicts("sent 2 m.RATE", script, m=module)

    @unittest.expectedFailure  # Nothing tells a count that no value rests on from one that does.
    def test_a_harmless_counter_refuses_nothing(self) -> None:
        module = "CALLS = 0\ndef work():\n global CALLS; CALLS += 1"
        self.assert_verdicts("sent", "import m; m.work(); verdict(m.work)", m=module)
