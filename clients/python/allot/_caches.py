"""Tells from the program's text which names are caches, which a peer fills for itself."""

import ast
import functools
from collections.abc import Iterator
from dataclasses import dataclass, field

from allot._imported import nodes_of

_ADDERS = frozenset(
    ("add", "append", "appendleft", "extend", "insert", "setdefault", "subtract", "update", "fill")
)
# It runs again on the peer for each class that travels.
HOOK = "__init_subclass__"
_Function = ast.FunctionDef | ast.AsyncFunctionDef


@dataclass
class Writes:
    """Those of one file, by the name of the global or field that they write."""

    # The functions that fill it on demand, whoever calls them and in whatever order.
    fillers: dict[str, set[str]] = field(default_factory=dict)
    others: set[str] = field(default_factory=set)


@functools.cache
def writes_in(file: str, *, is_script: bool = False) -> Writes | None:
    """None if there is no text to read. A module's top level runs on the peer too."""
    if not (nodes := nodes_of(file)):
        return None
    found = Writes()
    functions = [node for node in nodes if isinstance(node, _Function)]
    for function in functions:
        for name, is_fill in _judge(function):
            if is_fill or function.name == HOOK:
                found.fillers.setdefault(name, set()).add(function.name)
            elif function.name != "__init__":
                found.others.add(name)
    if is_script:
        inner = {id(node) for function in functions for node in ast.walk(function)}
        outer = (node for node in nodes if id(node) not in inner)
        found.others |= {name for node in outer for name, _, _ in _writes(node, set())}
    return found


def _judge(function: _Function) -> Iterator[tuple[str, bool]]:
    """A fill asks first whether it is needed, and stores nothing that its key does not decide."""
    nodes = list(ast.walk(function))
    declared = {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
    writes = [write for node in nodes for write in _writes(node, declared)]
    tests: list[ast.AST] = [node.test for node in nodes if isinstance(node, (ast.If, ast.IfExp))]
    tests += (node.body[0] for node in nodes if isinstance(node, ast.Try))
    tests += (node for node in nodes if isinstance(node, ast.BoolOp))
    # What it looked up into a local variable counts as asked for too.
    tests += (node.value for node in nodes if tests and isinstance(node, ast.Assign))
    is_once = any("cache" in ast.unparse(each) for each in function.decorator_list)
    asks = is_once or not _names(*tests).isdisjoint(name for name, _, _ in writes)
    sources = {arg.arg: {arg.arg} for arg in ast.walk(function.args) if isinstance(arg, ast.arg)}
    if is_once and not sources:
        calls = (node for node in nodes if isinstance(node, ast.Call))
        writes += ((name, [], []) for call in calls for name in _names(*call.args))
    sources.pop("self", None)
    sources.pop("cls", None)

    def inputs(parts: list[ast.AST]) -> set[str]:
        return {each for name in _names(*parts) for each in sources.get(name, ())}

    for node in nodes * 2:
        if isinstance(node, (ast.Assign, ast.For, ast.withitem, ast.NamedExpr, ast.AnnAssign)):
            named = [each for each in ast.walk(node) if isinstance(each, ast.Name)]
            given = inputs([each for each in named if isinstance(each.ctx, ast.Load)])
            for each in named:
                if isinstance(each.ctx, ast.Store) and each.id not in declared:
                    sources.setdefault(each.id, set()).update(given)
    for name, keys, values in writes:
        goes_on = not keys and name in _names(*values)
        yield name, asks and not goes_on and inputs(values) <= inputs(keys)


def _writes(
    node: ast.AST, declared: set[str]
) -> Iterator[tuple[str, list[ast.AST], list[ast.AST]]]:
    """Each name, with the keys and values. To empty a cache is no write."""
    targets: list[ast.expr] = []
    values: list[ast.AST] = []
    if isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute):
        if node.func.attr in _ADDERS:
            name, keys = _place(node.func.value)
            yield (
                name,
                keys + list(node.args[: node.func.attr == "setdefault"]),
                [*node.args, *node.keywords],
            )
    elif isinstance(node, ast.Assign):
        targets, values = node.targets, [node.value]
    elif isinstance(node, ast.AugAssign):
        yield _place(node.target)[0], [], [node.target]
    elif isinstance(node, ast.AnnAssign) and node.value:
        targets, values = [node.target], [node.value]
    for target in (each for one in targets for each in getattr(one, "elts", [one])):
        name, keys = _place(target)
        is_reset = not keys and ast.unparse(values[0]) in ("None", "False")
        if not is_reset and (not isinstance(target, ast.Name) or name in declared):
            yield name, keys, values


def _place(node: ast.expr) -> tuple[str, list[ast.AST]]:
    if isinstance(node, ast.Subscript):
        name, keys = _place(node.value)
        return name, [*keys, node.slice]
    return getattr(node, "attr", getattr(node, "id", "")), []


def _names(*roots: ast.AST) -> set[str]:
    nodes = (node for root in roots for node in ast.walk(root))
    return {_place(node)[0] for node in nodes if isinstance(node, (ast.Name, ast.Attribute))}
