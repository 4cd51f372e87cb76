"""The modules that go with a call are those that the program itself would run."""

import tempfile
import textwrap
import unittest
from pathlib import Path
from subprocess import check_output
from sys import executable

HEAD = """
import importlib, pathlib, sys
sys.path.append(sys.argv[1])
def write(name, text):
    pathlib.Path(name).parent.mkdir(exist_ok=True)
    pathlib.Path(name).write_text(text)
    importlib.invalidate_caches()
def new():
    from allot._local_modules import LocalModules
    return LocalModules()
def show(modules, *names):
    try:
        modules.refresh()
        print(*(modules.files.get(name, b"none").decode() for name in names))
    except Exception as error:
        print(error.code, "importlib.reload" in str(error))
"""


class LocalModulesTest(unittest.TestCase):
    def assert_prints(self, expected: list[str], script: str, *options: str) -> None:
        text = HEAD + textwrap.dedent(script)
        command = [executable, "-E", *options, "-c", text, str(Path(__file__).parents[1])]
        with tempfile.TemporaryDirectory() as folder:
            self.assertEqual(check_output(command, cwd=folder, text=True).splitlines(), expected)

    def test_an_edit_goes_only_once_it_is_loaded(self) -> None:
        script = """
            write("early.py", "n=1"); write("late.py", "n=1")
            import early, allot, late
            write("early.py", "n=22"); write("late.py", "n=22")
            show(modules := new(), "early.py", "late.py")
            importlib.reload(late); write("late.py", "n=333")
            show(modules, "early.py", "late.py")
        """
        self.assert_prints(["n=1 n=1", "n=1 n=22"], script)

    def test_an_edit_from_before_allot_was_imported_is_refused(self) -> None:
        script = """
            write("early.py", "n={0}1"); import early; write("early.py", "n={0}22")
            show(modules := new(), "early.py")
            show(modules, "early.py")
            importlib.reload(early)
            show(modules, "early.py")
        """
        refused = ["cannot_travel True"] * 2
        self.assert_prints([*refused, "n=22"], script.format(""))
        self.assert_prints([*refused, "n=lambda:22"], script.format("lambda:"), "-B")

    def test_what_is_not_loaded_goes_as_it_is_now(self) -> None:
        script = """
            write("kit/__init__.py", ""); write("kit/lazy.py", "n=1"); write("kit/old", "old")
            import kit
            show(modules := new(), "kit/lazy.py", "kit/old", "kit/more/new")
            write("kit/lazy.py", "n=2"); write("kit/more/new", "new")
            pathlib.Path("kit/old").unlink()
            show(modules, "kit/lazy.py", "kit/old", "kit/more/new")
        """
        self.assert_prints(["n=1 old none", "n=2 none new"], script)

    def test_a_data_file_that_is_too_large_is_only_named(self) -> None:
        script = """
            write("kit/__init__.py", ""); write("kit/weights", "w" * 2_000_000)
            import kit
            (modules := new()).refresh()
            print(*sorted(modules.files), modules.files[".left-behind"])
        """
        self.assert_prints([".left-behind kit/__init__.py b'kit/weights'"], script)

    def test_modules_in_a_zip_file_go_too(self) -> None:
        script = """
            import zipfile
            with zipfile.ZipFile("code.zip", "w") as archive:
                archive.writestr("kit/__init__.py", "import lone")
                archive.writestr("lone.py", "n=1")
                archive.writestr("unused.py", "n=2")
            sys.path.append("code.zip")
            import kit
            show(new(), "kit/__init__.py", "lone.py", "unused.py")
        """
        self.assert_prints(["import lone n=1 none"], script)
