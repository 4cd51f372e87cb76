"""The program that goes with every call, and takes from its room."""

import ast
import unittest
import zlib

from allot import _comparison, _digest, _program


class ProgramTest(unittest.TestCase):
    def test_leaving_out_spaces_changes_no_meaning(self) -> None:
        sent = ast.parse(zlib.decompress(_program.SOURCE))
        self.assertEqual(ast.dump(sent), ast.dump(ast.parse(_program._STRIPPED)))
        more, text = _program.comparison(), _program._stripped(_digest, _comparison)
        self.assertEqual(ast.dump(ast.parse(zlib.decompress(more))), ast.dump(ast.parse(text)))
