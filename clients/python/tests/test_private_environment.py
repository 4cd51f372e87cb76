"""A call's pickle holds the caller's variables only where the call asks for their values."""

import unittest

from tests.test_travelling_classes import run

HEAD = """
import functools, os, pickle
from os import environ, environb
os.environ["DB_PASSWORD"] = "sword" + "fish".upper()

def fate(fn, *args):
    try:
        one, row = _call_pickle.dumps((fn, args, {})), _call_pickle.RowPickler(fn).dump(args)
    except pickle.PicklingError as error:
        return "refused" if "TaskRequest(env=" in str(error) else error
    sent = b"".join([*one.pieces, *row.head.pieces, row.arguments])
    return "sent" if environb[b"DB_PASSWORD"] in sent else "kept"
"""


class PrivateEnvironmentTest(unittest.TestCase):
    def test_by_any_name_it_is_the_tasks_own(self) -> None:
        script = """
get, items = environ.get, environb.items()
class Settings:
    source = environ
def default(source=environ): return source["DB_PASSWORD"]
readers = default, lambda: get("DB_PASSWORD"), lambda: Settings.source["DB_PASSWORD"]
readers += (lambda: dict(items)[b"DB_PASSWORD"].decode(),)
print(*map(fate, readers))
data = b"".join(_call_pickle.dumps((readers, (), {})).pieces)
environ["DB_PASSWORD"] = "other"
print(*(read() for read in pickle.loads(data)[0][0]))
"""
        self.assertEqual(run(HEAD + script), ["kept kept kept kept", "other other other other"])

    def test_a_copy_or_an_argument_is_refused(self) -> None:
        script = """
COPY, RAW = {**environ, "MORE": "1"}, list(environb.items())
print(fate(lambda: COPY), fate(lambda: RAW), fate(len, environ), fate(len, COPY))
try:
    _call_pickle.RowPickler(len).dump((COPY,))
except pickle.PicklingError:
    print("refused")
"""
        self.assertEqual(run(HEAD + script), ["refused refused refused refused", "refused"])

    def test_a_value_goes_only_in_a_global_that_is_named(self) -> None:
        script = """
COPY, LOGIN = dict(environ), {"url": "db://me:" + environ["DB_PASSWORD"]}
def connect(): return LOGIN
print(fate(lambda: eval("1")), fate(connect), fate(len, LOGIN))
"""
        self.assertEqual(run(HEAD + script), ["kept sent sent"])
