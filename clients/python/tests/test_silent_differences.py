"""A call gives the value that it would give in its program, or is refused."""

import os
import tempfile
import textwrap
from pathlib import Path
from unittest import expectedFailure, skipIf

from tests import test_like_a_local_pool as alike

VERDICT = """
try: print(there() == here())
except allot.AllotError: print(True)
"""


class SilentDifferencesTest(alike.ScriptTestCase):
    def assert_alike_or_refused(self, script: str) -> None:
        """The script defines `here`, and may define `there`, which calls that on a peer."""
        text = "def there(): return call(here)\n" + textwrap.dedent(script) + VERDICT
        with tempfile.TemporaryDirectory() as folder:
            program = self.python(alike.HEAD + text, Path(folder), "allot")
            self.addCleanup(program.kill)
            self.assertEqual(program.communicate(timeout=120)[0], "True\n")

    @expectedFailure  # A pickle keeps the identity of no float.
    def test_a_nan_is_still_itself(self) -> None:
        script = "NAN = float('nan'); GAPS = [NAN]; here = lambda: NAN in GAPS"
        self.assert_alike_or_refused(script)

    @expectedFailure  # Only the program's own modules are compared.
    def test_a_library_has_what_the_script_set(self) -> None:
        script = "import csv; csv.field_size_limit(5); here = lambda: csv.field_size_limit()"
        self.assert_alike_or_refused(script)

    @skipIf("PYTHONHASHSEED" in os.environ, "the peer then has the same order")
    @expectedFailure  # A library's own tables may differ to no effect, so none is compared.
    def test_a_table_in_a_librarys_object_keeps_the_order_of_its_set(self) -> None:
        script = """
            here = own_module("model", '''
                import graphlib
                STEPS = graphlib.TopologicalSorter(dict.fromkeys({str(n) for n in range(50)}, ()))
                def order(): return list(STEPS._node2info)
            ''').order
        """
        self.assert_alike_or_refused(script)

    def test_a_generator_behind_a_computed_key_moves_on(self) -> None:
        script = """
            import random
            RNGS, KEY = {"a": random.Random(1)}, "a"
            def draw(): return RNGS[KEY].random()
            def there(): return count_draws(draw)
            def here(): return len({draw() for _ in range(4)})
        """
        self.assert_alike_or_refused(script)

    def test_no_two_calls_draw_the_same_numbers_from_a_hidden_generator(self) -> None:
        text = """
            import random, numpy.random as nr, scipy.stats
            def closed_over():
                rng = nr.default_rng(1)
                return lambda _: rng.random()
            DIE, OWN = scipy.stats.uniform(), [random.Random(1) for _ in range(8)]
            DIE.random_state = nr.RandomState(1)
            def inner(rngs): return rngs[0].random()
            def outer(rngs): return inner(rngs)
            in_a_closure = closed_over()
            def in_a_library(_): return DIE.rvs()
            def by_helpers(_): return outer(OWN)
            def each_its_own(n): return OWN[n].random()
            def idle(_): return len(OWN)
        """
        script = f"""{text}
            def verdict(fn):
                with new_pool() as pool:
                    try: return len({{*pool.map(fn, range(8))}})
                    except allot.AllotError as error: return "drew the same" in str(error)
            for home in globals(), vars(own_module("dice", {text!r})):
                names = "in_a_closure in_a_library by_helpers each_its_own idle"
                print(*(verdict(home[name]) for name in names.split()))
        """
        self.assert_prints("True True True 1 1\nTrue True True 1 1", script, "allot")

    def test_calls_may_each_have_a_generator_with_the_same_seed(self) -> None:
        script = """
            import random
            def draw(rng): return lambda: rng.random()
            with new_pool() as pool:
                print(len({pool.submit(draw(random.Random(1))).result() for _ in range(8)}))
        """
        self.assert_prints("1", script, "allot")

    def test_a_large_data_file_of_a_package_is_a_file(self) -> None:
        script = """
            import time
            (home := pathlib.Path(__file__).with_name("kit")).mkdir()
            (home / "weights").write_text("w" * 2_000_000)
            (home / "__init__.py").write_text(
                "import pathlib\\n"
                "def trained():\\n"
                " try: (file := pathlib.Path(__file__).with_name('weights')).read_text()[9]\\n"
                " except OSError: pass\\n"
                " return file.is_file()"
            )
            importlib.invalidate_caches()
            from kit import trained as here
            def there():
                # A peer that finds the package where it was reads it there.
                with allot.Executor(allot.TaskRequest("batch", hold=True)) as pool:
                    future = pool.submit(here)
                    while not future.task_id: time.sleep(0.01)
                    away = home.rename(home.with_name("away"))
                    allot.Client().release_job("batch", pool.job)
                    try: return future.result(100)
                    finally: away.rename(home)
        """
        self.assert_alike_or_refused(script)

    def test_a_table_of_a_module_that_the_call_imports_keeps_the_order_of_its_set(self) -> None:
        script = """
            own_module("model", "PAIRS = list({(str(n), n) for n in range(50)})")
            def here():
                import model
                return model.PAIRS
        """
        self.assert_alike_or_refused(script)

    def test_a_table_in_an_object_keeps_the_order_of_its_set(self) -> None:
        script = """
            here = own_module("model", '''
                class Labels:
                    def __init__(self): self.texts = list({str(n) for n in range(50)})
                LABELS = Labels()
                def texts(): return LABELS.texts
            ''').texts
        """
        self.assert_alike_or_refused(script)
