"""The arguments that an `Executor` shares with the standard library's pools."""

from tests import test_like_a_local_pool as alike


class InitializerTest(alike.ScriptTestCase):
    def test_it_sets_up_globals_and_modules_once_for_each_process(self) -> None:
        script = """
            config = own_module("config", "NAMES = []")
            STATE = {}
            def set_up(rate):
                global RATE
                RATE, STATE["size"] = rate, 2
                config.NAMES.append("a")
            def read(_): return RATE, STATE["size"], len(config.NAMES)
            rows = [*range(200), lambda: 0, *range(200)]
            with new_pool(initializer=set_up, initargs=[5]) as pool:
                values = {pool.submit(read, 0).result(), *pool.map(read, range(9), chunksize=4)}
                print(*values.union(pool.map(read, rows if sys.argv[1] == "allot" else [0])))
        """
        self.assert_both_print("(5, 2, 1)", script)

    def test_a_call_fails_if_its_peer_lacks_a_change_unless_the_module_is_fresh(self) -> None:
        script = """
            config = own_module("config", '''
                import functools, os
                RATE = 1
                def rate(): return RATE
                @functools.cache
                def pid(): return os.getpid()
                @functools.cache
                def size(): return 2
            ''')
            config.RATE = 5
            config.pid(), config.size()
            with new_pool(initializer=int) as pool, new_pool(fresh_modules=["config"]) as fresh:
                errors = [pool.submit(fn).exception() for fn in (config.rate, config.pid)]
                print(fresh.submit(config.size).result(), fresh.submit(config.rate).result())
            print(*((e.code, "fresh_modules" in str(e)) for e in errors))
        """
        self.assert_prints("2 1\n('cannot_travel', True) ('cannot_travel', True)", script, "allot")

    def test_no_call_runs_after_it_has_raised(self) -> None:
        script = """
            with new_pool(initializer=lambda: 1 / 0) as pool:
                error = pool.submit(abs, 1).exception()
            print(error.code, "its initializer raised ZeroDivisionError" in str(error))
        """
        self.assert_prints("task_failed True", script, "allot")

    def test_no_more_calls_run_at_once_than_max_workers(self) -> None:
        script = """
            import time
            def span(_): return time.monotonic(), time.sleep(0.3) or time.monotonic()
            with new_pool(max_workers=2) as pool:
                spans = list(pool.map(span, range(8), chunksize=1))
            print(max(sum(a <= start < b for a, b in spans) for start, _ in spans) <= 2)
        """
        self.assert_prints("True", script, "allot")

    def test_a_call_has_a_librarys_state_only_if_an_initializer_sets_it(self) -> None:
        script = """
            import csv
            usual = csv.field_size_limit(5)
            with new_pool(initializer=csv.field_size_limit, initargs=[5]) as pool:
                set_up = pool.submit(csv.field_size_limit).result()
            print(call(csv.field_size_limit) == usual, set_up)
        """
        self.assert_prints("True 5", script, "allot")
