"""The program that makes calls on a peer.

Its text goes with every task, so a peer needs no allot package of the same version, or any. Its
modules become one, so they share their names, and import only each other, cloudpickle and the
standard library. A new interpreter pays for each import, so they go without pathlib, and import
what only some calls need where it is used.
"""

import ast
import functools
import inspect
import re
import zlib
from string import ascii_letters
from types import ModuleType

from allot import (
    _arguments,
    _callee,
    _comparison,
    _digest,
    _folder,
    _fork_server,
    _parcel,
    _pickler,
)

BOOT = (
    "import pickle,sys,zlib;s,*a=pickle.load(sys.stdin.buffer);"
    "exec(compile(zlib.decompress(s),'<allot>','exec'));run(a)"
)


class _Stripper(ast.NodeTransformer):
    """Leaves out what only readers need, as each task is stored on several disks."""

    def visit_ImportFrom(self, node: ast.ImportFrom) -> ast.AST | None:
        return None if str(node.module).startswith(("allot", "collections.abc")) else node

    def visit_Expr(self, node: ast.Expr) -> ast.AST:
        return ast.Pass() if isinstance(node.value, ast.Constant) else node

    def visit_AnnAssign(self, node: ast.AnnAssign) -> ast.AST:
        return ast.Assign([node.target], node.value, lineno=0) if node.value else node

    def visit_arg(self, node: ast.arg) -> ast.AST:
        return ast.arg(node.arg)

    def visit_FunctionDef(self, node: ast.FunctionDef) -> ast.AST:
        node.returns = None
        self.generic_visit(node)
        node.body = [each for each in node.body if not isinstance(each, ast.Pass)] or node.body
        return node


def _shorten_names(function: ast.FunctionDef) -> None:
    """Its variables become letters. The program passes none of its own arguments by name."""
    names = [each for each in ast.walk(function) if isinstance(each, ast.Name)]
    arguments = [each for each in ast.walk(function) if isinstance(each, ast.arg)]
    own = [each.arg for each in arguments]
    own += (each.id for each in names if isinstance(each.ctx, ast.Store))
    # An `except` binds its name by other means.
    handlers = (each for each in ast.walk(function) if isinstance(each, ast.ExceptHandler))
    kept = {each.name for each in handlers}
    letters = dict(zip(dict.fromkeys(n for n in own if n not in kept), ascii_letters, strict=False))
    for name in names:
        name.id = letters.get(name.id, name.id)
    for argument in arguments:
        argument.arg = letters.get(argument.arg, argument.arg)


def _shorten_globals(tree: ast.Module) -> None:
    """Its constants, and its private functions and classes."""
    kinds = ast.FunctionDef, ast.ClassDef
    private = [each for each in tree.body if isinstance(each, kinds) and each.name[0] == "_"]
    short: dict[str, str] = {}
    for each in private:
        each.name = short.setdefault(each.name, f"_{len(short)}")
    for name in (each for each in ast.walk(tree) if isinstance(each, ast.Name)):
        if name.id.isupper() or name.id in short:
            name.id = short.setdefault(name.id, f"_{len(short)}")


def _shorten_members(kind: ast.ClassDef) -> None:
    """Only the class itself uses its private members."""
    methods = [each for each in kind.body if isinstance(each, ast.FunctionDef)]
    uses = [each for each in ast.walk(kind) if isinstance(each, ast.Attribute)]
    names = (each.attr for each in uses if getattr(each.value, "id", None) == "self")
    own = dict.fromkeys(name for name in names if re.match("_[a-z]", name))
    letters = dict(zip(own, ascii_letters, strict=False))
    for method in methods:
        method.name = letters.get(method.name, method.name)
    for use in uses:
        use.attr = letters.get(use.attr, use.attr)


# The first group is a text, or all from a formatted one on, whose spaces matter.
_SPACED = r"""(\bf['"].*|'(?:\\.|[^'\\\n])*'|"(?:\\.|[^"\\\n])*")| ?([,:]|[-+*/|&=!<>]+) (?=\S)"""


def _stripped(*modules: ModuleType) -> str:
    tree = _Stripper().visit(ast.parse("".join(map(inspect.getsource, modules))))
    # Several of them import the same.
    tree.body = list({ast.dump(node): node for node in tree.body}.values())
    _shorten_globals(tree)
    for node in tree.body:
        if isinstance(node, ast.ClassDef) and not node.bases:
            _shorten_members(node)
        for each in node.body if isinstance(node, ast.ClassDef) else [node]:
            if isinstance(each, ast.FunctionDef):
                _shorten_names(each)
    return ast.unparse(tree)


def _packed(text: str) -> bytes:
    narrow = re.sub(r"\n+( *)", lambda indent: "\n" + indent[1][::4], text)
    return zlib.compress(re.sub(_SPACED, lambda part: part[1] or part[2], narrow).encode(), 9)


_STRIPPED = _stripped(_parcel, _arguments, _pickler, _folder, _callee, _fork_server)
SOURCE = _packed(_STRIPPED)


@functools.cache
def comparison() -> bytes:
    """Only a call that needs it carries it."""
    return _packed(_stripped(_digest, _comparison))
