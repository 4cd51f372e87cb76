"""Which changes to a program's own modules fail a call, and which do not. It needs no pool."""

import subprocess
import sys
import tempfile
import textwrap
import unittest
from pathlib import Path

HEAD = """
from allot import _call_pickle, _changed_modules
def verdict(fn):
    try:
        _call_pickle.dumps((fn, (), {}))
        print("sent")
    except _changed_modules.ChangedModuleError as error:
        print(str(error).split()[0])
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
