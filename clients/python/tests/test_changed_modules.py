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
from allot import _call_pickle, _changed_modules, _comparison, _program
PEER = '''
import pickle, sys, zlib
source, items = pickle.load(sys.stdin.buffer)
exec(zlib.decompress(source))
outcomes = _call_each([*map(memoryview, items)], None, _Loader(None))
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
    env = {"PYTHONPATH": sys.path[0], _comparison.KEY_VARIABLE: _changed_modules.HASH_KEY}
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

    def test_caches_and_loggers_that_the_script_has_used_refuse_nothing(self) -> None:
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
        self.assert_verdicts("sent", "import m; m.work(); verdict(m.work)", m=module)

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
            ("sent", "vars(m.model()).get('rate')"),
            ("m.MODEL", "m.model().rate = 5"),
            ("m.MODEL", "mine = m.model(); mine.fit(5)"),
            ("m.MODEL", "def tune(given): given.rate = 5\ntune(m.model())"),
            ("m.MODEL", "m.model(); from m import MODEL as mine; mine.rate = 5"),
            ("m.MODEL", "setattr(m, 'MODEL', 5)"),
            ("m.MODEL", "from unittest.mock import patch; patch('m.MODEL', 5).start()"),
        ):
            self.assert_verdicts(expected, f"import m\n{line}\nverdict(m.model)", m=module)

    def test_so_is_one_of_functools(self) -> None:
        module = "import functools\n@functools.cache\ndef settings(): return {}"
        script = "import m; m.settings()['rate'] = 5; verdict(m.settings)"
        self.assert_verdicts("m.settings", script, m=module)

    def test_a_notebooks_cells_are_its_script(self) -> None:
        module = "MEMO = {}\ndef square(n):\n if n not in MEMO: MEMO[n] = n * n"
        script = """
            del __file__
            _ih = ["", "import m; m.square(2)", "not Python"]
            exec(_ih[1]), verdict(m.square)
            _ih.append("m.MEMO[2] = 5")
            exec(_ih[-1]), verdict(m.square)
        """
        self.assert_verdicts("sent m.MEMO", script, m=module)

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

    def test_a_cache_is_refused_once_its_file_has_changed(self) -> None:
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
            m.memo(1), m.bounded(1)
            for fn in readers: fn(), verdict(fn)
            m.FILE.write_text("a")
            for fn in readers: verdict(fn)
            verdict(m.memo, 2, 3), verdict(m.memo, 2, 3, 1), verdict(m.rows, fresh=["m"])
        """
        refused = "m.ROWS m.TABLE m.MEMO m.cached m.bounded m.STORE.text"
        self.assert_verdicts(f"{'sent ' * 6} {refused} sent m.MEMO sent", script, m=module)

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

    def test_a_cache_that_a_call_reads_without_filling_it_is_refused(self) -> None:
        module = """
            RATE = None
            def load():
                global RATE
                if RATE is None: RATE = 5
            def careless(n):
                if n: load()
                return RATE
            def careful(n):
                if n:
                    load()
                    return RATE
        """
        script = "import m; m.load()\n"
        script += "verdict(m.careless, 0), verdict(m.careless, 1), verdict(m.careful, 0)"
        self.assert_verdicts("m.RATE sent sent", script, m=module)

    def test_caches_that_each_side_has_filled_in_part_refuse_nothing(self) -> None:
        module = """
            import functools, sqlite3
            SLOTS, PAIRS, ROW, WORDS, DB = {"a": None, "b": None}, {}, [-1] * 4, None, None
            def slot_a():
                if SLOTS["a"] is None: SLOTS["a"] = 1
            def slot_b():
                if SLOTS["b"] is None: SLOTS["b"] = 2
            def pair(a, b):
                if a not in PAIRS: PAIRS[a] = {}
                if b not in PAIRS[a]: PAIRS[a][b] = a * b
            def cell(n):
                if ROW[n] < 0: ROW[n] = n
            def words():
                global WORDS, DB
                if WORDS is None:
                    WORDS, DB = {w: {*w} for w in {"ab", "cd", "ef"}}, sqlite3.connect(":memory:")
            class Splitter:
                def __init__(self): self.seen = {}
                def split(self, word):
                    if word not in self.seen: self.seen[word] = [*word]
            @functools.cache
            def splitter(): return Splitter()
            def work(n):
                (slot_a, slot_b)[n % 2](), pair(1, n), cell(n), words(), splitter().split(str(n))
        """
        self.assert_verdicts("sent", "import m; m.work(0); verdict(m.work, 1, 0, 3)", m=module)

    def test_a_cache_is_compared_behind_other_decorators(self) -> None:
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
            m.FILE.write_text("a"), [call() for call in calls], [*map(verdict, calls)]
            m.FILE.write_text("b"), [*map(verdict, calls)]
        """
        self.assert_verdicts(
            "sent sent sent m.wrapped m.Static.get m.OfClass.get", script, m=module
        )

    def test_a_cached_pattern_is_compared_to_its_end(self) -> None:
        module = """
            import functools, pathlib, re
            FILE = pathlib.Path(__file__).with_name("data")
            @functools.cache
            def words(): return re.compile("word|" * 50 + FILE.read_text())
        """
        script = """
            import m
            m.FILE.write_text("a"), m.words(), verdict(m.words)
            m.FILE.write_text("b"), verdict(m.words)
        """
        self.assert_verdicts("sent m.words", script, m=module)

    def test_a_cached_number_of_numpy_is_compared(self) -> None:
        module = """
            import functools, pathlib, numpy
            FILE = pathlib.Path(__file__).with_name("data")
            @functools.cache
            def rate(): return numpy.int64(FILE.read_text())
        """
        script = """
            import m
            m.FILE.write_text("1"), m.rate(), verdict(m.rate)
            m.FILE.write_text("2"), verdict(m.rate)
        """
        self.assert_verdicts("sent m.rate", script, m=module)

    @unittest.expectedFailure  # It is compared only after the call.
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

    @unittest.expectedFailure  # One that is built from a set rightly differs in that.
    def test_a_cached_dict_is_refused_if_its_order_differs(self) -> None:
        module = """
            import functools, pathlib
            FILE = pathlib.Path(__file__).with_name("data")
            @functools.cache
            def columns(): return dict.fromkeys(FILE.read_text())
        """
        script = "import m; m.FILE.write_text('ab'), m.columns(), m.FILE.write_text('ba')\n"
        self.assert_verdicts("m.columns", script + "verdict(m.columns)", m=module)

    @unittest.expectedFailure  # A library's objects have no content that two processes share.
    def test_a_cache_is_refused_if_a_librarys_object_in_it_differs(self) -> None:
        module = """
            import functools, pathlib, string
            FILE = pathlib.Path(__file__).with_name("data")
            @functools.cache
            def form(): return string.Template(FILE.read_text())
        """
        script = "import m; m.FILE.write_text('a'), m.form(), m.FILE.write_text('b')\n"
        self.assert_verdicts("m.form", script + "verdict(m.form)", m=module)

    @unittest.expectedFailure  # It looks like a lazy set-up, which must run again on a peer.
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

    @unittest.expectedFailure  # Nothing tells a count that no value rests on from one that does.
    def test_a_harmless_counter_refuses_nothing(self) -> None:
        module = "CALLS = 0\ndef work():\n global CALLS; CALLS += 1"
        self.assert_verdicts("sent", "import m; m.work(); verdict(m.work)", m=module)

    def test_a_maps_rows_share_a_pickle_though_their_code_leads_to_a_cache(self) -> None:
        module = """
            import pathlib
            FILE, TEXT = pathlib.Path(__file__).with_name("data"), None
            class Row:
                def run(self):
                    global TEXT
                    if TEXT is None: TEXT = FILE.read_text()
        """
        script = """
            import m, operator
            m.FILE.write_text("a"), m.Row().run()
            calls = verdict(operator.methodcaller("run"), *(m.Row() for _ in range(9)))
            print(len({id(call.head) for call in calls}), flush=True)
            m.FILE.write_text("b")
            verdict(operator.methodcaller("run"), m.Row())
        """
        self.assert_verdicts("sent 2 m.TEXT", script, m=module)
