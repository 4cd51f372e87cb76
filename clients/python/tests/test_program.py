"""The program that goes with every call, and takes from its room."""

import ast
import unittest
import zlib
from types import CodeType
from unittest import mock

from allot import _comparison, _digest, _program

PARTS = "_parcel _arguments _pickler _folder _callee _fork_server _digest _comparison"


class ProgramTest(unittest.TestCase):
    def test_leaving_out_spaces_changes_no_meaning(self) -> None:
        sent = ast.parse(zlib.decompress(_program.SOURCE))
        self.assertEqual(ast.dump(sent), ast.dump(ast.parse(_program._STRIPPED)))
        more, text = _program.comparison(), _program._stripped(_digest, _comparison)
        self.assertEqual(ast.dump(ast.parse(zlib.decompress(more))), ast.dump(ast.parse(text)))

    def test_shorter_names_bind_as_the_long_ones_do(self) -> None:
        def steps(code: CodeType) -> list[object]:
            inner = [steps(each) for each in code.co_consts if isinstance(each, CodeType)]
            return [code.co_names, code.co_nlocals, len(code.co_freevars), *inner]

        modules = [getattr(_program, name) for name in PARTS.split()]
        short = compile(_program._stripped(*modules), "", "exec")
        with mock.patch.object(_program, "_shorten_names"):
            whole = ast.parse(_program._stripped(*modules))
        self.assertEqual(steps(short), steps(compile(whole, "", "exec")))
        own = {n.name for n in ast.walk(whole) if isinstance(n, ast.FunctionDef | ast.ClassDef)}
        for call in (n for n in ast.walk(whole) if isinstance(n, ast.Call) and n.keywords):
            self.assertNotIn(ast.unparse(call.func).rpartition(".")[2], own)
