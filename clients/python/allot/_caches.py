"""Tells from the program's text which names are caches, which a peer fills for itself."""

import ast
import functools
from collections.abc import Iterator
from dataclasses import dataclass, field

ADDERS = frozenset(
    ("add", "append", "appendleft", "extend", "insert", "setdefault", "subtract", "update", "fill")
)
# It runs again on the peer for each class that travels.
HOOK = "__init_subclass__"
Function = ast.FunctionDef | ast.AsyncFunctionDef


@dataclass
class Writes:
    """Those of a program, by the name of the global or field that they write."""

    # The functions that fill it on demand, whoever calls them and in whatever order.
    fillers: dict[str, set[str]] = field(default_factory=dict)
    others: set[str] = field(default_factory=set)
    # Those whose keys come from a filler's parameters.
    memos: set[str] = field(default_factory=set)
    # For how many levels of keys each is filled entry by entry.
    depths: dict[str, int] = field(default_factory=dict)


@functools.lru_cache(maxsize=64)
def writes_in(script: ast.Module, modules: tuple[ast.Module, ...]) -> Writes:
    """A module's top level runs on the peer too."""
    found = Writes()
    nodes = (node for tree in (script, *modules) for node in ast.walk(tree))
    functions = [node for node in nodes if isinstance(node, Function)]
    for function in functions:
        if any("cached_property" in ast.unparse(each) for each in function.decorator_list):
            found.depths.setdefault(function.name, 0)
        for name, is_fill, is_memo, depth in _judge(function):
            if is_fill or function.name == HOOK:
                found.depths[name] = max(depth, found.depths.get(name, 0))
                found.fillers.setdefault(name, set()).add(function.name)
                if is_memo and function.name != HOOK:
                    found.memos.add(name)
            elif function.name != "__init__":
                found.others.add(name)
    inner = {id(node) for function in functions for node in ast.walk(function)}
    outer = (node for node in ast.walk(script) if id(node) not in inner)
    found.others |= {name for node in outer for name, _, _ in _writes(node, set())}
    return found


def _judge(function: Function) -> Iterator[tuple[str, bool, bool, int]]:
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
    asks = is_once or not names_in(*tests).isdisjoint(name for name, _, _ in writes)
    sources = {arg.arg: {arg.arg} for arg in ast.walk(function.args) if isinstance(arg, ast.arg)}
    if is_once and not sources:
        calls = (node for node in nodes if isinstance(node, ast.Call))
        writes += ((name, [], []) for call in calls for name in names_in(*call.args))
    sources.pop("self", None)
    sources.pop("cls", None)

    def inputs(parts: list[ast.AST]) -> set[str]:
        return {each for name in names_in(*parts) for each in sources.get(name, ())}

    for node in nodes * 2:
        if isinstance(node, (ast.Assign, ast.For, ast.withitem, ast.NamedExpr, ast.AnnAssign)):
            named = [each for each in ast.walk(node) if isinstance(each, ast.Name)]
            given = inputs([each for each in named if isinstance(each.ctx, ast.Load)])
            for each in named:
                if isinstance(each.ctx, ast.Store) and each.id not in declared:
                    sources.setdefault(each.id, set()).update(given)
    for name, keys, values in writes:
        # A count goes on from what it holds, and a constant only marks its key as seen.
        goes_on = name in names_in(*values, *_last_assigned(values, nodes))
        is_memo = bool(inputs(keys))
        marks = is_memo and all(isinstance(each, ast.Constant) for each in values)
        is_fill = asks and not (goes_on or marks) and inputs(values) <= inputs(keys)
        # Keys that come from neither, as in a loop over a file, make up one value.
        is_keyed = is_memo or (keys and all(isinstance(each, ast.Constant) for each in keys))
        nests = any(ast.unparse(each) == "{}" for each in values)
        yield name, is_fill, is_memo, len(keys) + nests if is_keyed else 0


def _last_assigned(values: list[ast.AST], nodes: list[ast.AST]) -> Iterator[ast.AST]:
    """What the variables in these values were given on an earlier line."""
    line = min((getattr(each, "lineno", 0) for each in values), default=0)
    earlier = [each for each in nodes if isinstance(each, ast.Assign) and each.lineno < line]
    for name in names_in(*values):
        if given := [each for each in earlier if name in map(ast.unparse, each.targets)]:
            yield max(given, key=lambda each: each.lineno).value


def _writes(
    node: ast.AST, declared: set[str]
) -> Iterator[tuple[str, list[ast.AST], list[ast.AST]]]:
    """Each name, with the keys and values. To empty a cache is no write."""
    targets: list[ast.expr] = []
    values: list[ast.AST] = []
    if isinstance(node, ast.Call) and isinstance(node.func, ast.Attribute):
        if node.func.attr in ADDERS:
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


def names_in(*roots: ast.AST) -> set[str]:
    nodes = (node for root in roots for node in ast.walk(root))
    return {_place(node)[0] for node in nodes if isinstance(node, (ast.Name, ast.Attribute))}
