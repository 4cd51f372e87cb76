"""Tells from the program's text that a peer would fill a cache with something else."""

import ast
import functools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from allot._caches import ADDERS, Function, Writes, names_in

_REMOVERS = frozenset(("pop", "popitem", "remove", "discard", "clear", "sort", "reverse"))
_SETTERS = frozenset(("setattr", "setitem", "patch", "object", "dict"))
_BY_KEY = frozenset(("get", "setdefault", "pop", "clear"))
_UNREPEATABLE = frozenset(
    "random default_rng uuid1 uuid4 urandom secrets now utcnow today environ getenv getcwd cwd"  # noqa: SIM905
    " stdin input getpass".split()
)
_Links = Mapping[str, set[str]]


def _links() -> dict[str, set[str]]:
    return defaultdict(set)


@dataclass
class Uses:
    """Those of a program. A function or a variable is known only by its name."""

    # By function: all that it names, the tables that it reads whole, and what it changes in place.
    named: dict[str, set[str]] = field(default_factory=_links)
    whole: dict[str, set[str]] = field(default_factory=_links)
    changed: dict[str, set[str]] = field(default_factory=_links)
    # For a name, the functions that return it or a part of it.
    givers: dict[str, set[str]] = field(default_factory=_links)

    def is_changed(self, name: str, fillers: Iterable[str] = ()) -> bool:
        """Whether other code changes what it holds, under any name."""
        ways = _closure({name}, self.givers)
        return any(ways & self.changed[each] for each in self.changed.keys() - set(fillers))

    def may_differ(self, name: str, writes: Writes, run: set[str], settings: set[str]) -> bool:
        fillers = writes.fillers[name]
        read = _closure(fillers, self.named)
        if read & (_UNREPEATABLE | settings) or self.is_changed(name, fillers):
            return True
        # A peer's memo lacks the keys that only the script asked for.
        return name in writes.memos and any(
            name in (self.whole if each in fillers else self.named).get(each, ()) for each in run
        )


@functools.lru_cache(maxsize=4)
def uses_in(script: ast.Module, modules: tuple[ast.Module, ...]) -> Uses:
    nodes = (node for tree in (script, *modules) for node in ast.walk(tree))
    scopes = [
        _Scope(node.name, list(ast.walk(node))) for node in nodes if isinstance(node, Function)
    ]
    scopes.append(_Scope("", list(_outside_functions(script))))
    changers = {each.name for each in scopes if each.parameters & set(each.changed(set()))}
    uses = Uses()
    for scope in scopes:
        uses.named[scope.name] |= names_in(*scope.nodes[:1])
        uses.whole[scope.name].update(scope.read_whole())
        uses.changed[scope.name].update(scope.changed(changers - {"__init__"}))
        for node in scope.nodes:
            if isinstance(node, ast.Return) and node.value:
                for name in scope.origins(node.value):
                    uses.givers[name].add(scope.name)
    return uses


def may_read_empty(block: list[ast.stmt], name: str, fillers: set[str]) -> bool:
    """Whether this code comes to a cache on a way that calls no filler first."""
    for statement in block:
        inner = [part for _, part in ast.iter_fields(statement) if _is_block(part)]
        nested = {id(each) for part in inner for each in part}
        named = names_in(*(e for e in ast.iter_child_nodes(statement) if id(e) not in nested))
        if named & fillers:
            return False
        if name in named or any(may_read_empty(part, name, fillers) for part in inner):
            return True
    return False


def _is_block(part: object) -> bool:
    return isinstance(part, list) and bool(part) and isinstance(part[0], ast.stmt)


class _Scope:
    def __init__(self, name: str, nodes: list[ast.AST]) -> None:
        self.name, self.nodes = name, nodes
        self.parameters = {node.arg for node in nodes if isinstance(node, ast.arg)}
        self._aliases = _links()
        for node in nodes:
            if isinstance(node, ast.alias) and node.asname:
                self._aliases[node.asname].add(node.name)
            elif isinstance(node, ast.Assign):
                self._bind(node.targets, node.value)
            elif isinstance(node, (ast.AnnAssign, ast.NamedExpr)) and node.value:
                self._bind([node.target], node.value)
            elif isinstance(node, ast.For):
                self._bind([node.target], node.iter)

    def _bind(self, targets: Iterable[ast.expr], value: ast.expr) -> None:
        for target in (each for one in targets for each in getattr(one, "elts", [one])):
            if isinstance(target, ast.Name):
                self._aliases[target.id].update(_chain(value))

    def origins(self, node: ast.AST) -> set[str]:
        return _closure(set(_chain(node)), self._aliases)

    def changed(self, changers: set[str]) -> Iterator[str]:
        """`changers` are the functions that change what they are given."""
        for node in self.nodes:
            if isinstance(node, (ast.Attribute, ast.Subscript)) and type(node.ctx) is not ast.Load:
                yield from self.origins(node.value)
            elif isinstance(node, ast.Call):
                called, receiver = next(_chain(node.func), ""), getattr(node.func, "value", node)
                if called in changers | _SETTERS:
                    given = *node.args, *(each.value for each in node.keywords)
                    yield from (name for each in given for name in self.origins(each))
                if receiver is not node and called in changers | ADDERS:
                    yield from self.origins(receiver)
                elif receiver is not node and called in _REMOVERS:
                    # To empty a cache itself is no change.
                    own = getattr(receiver, "attr", getattr(receiver, "id", ""))
                    yield from self.origins(receiver) - {own}

    def read_whole(self) -> Iterator[str]:
        """For a value, and not only to bound a table's size."""
        for node in self.nodes:
            if isinstance(node, (ast.Return, ast.Assign)) and node.value:
                yield from _not_by_key(node.value)


def _not_by_key(node: ast.AST) -> Iterator[str]:
    parts: Iterable[ast.AST] = ast.iter_child_nodes(node)
    if isinstance(node, ast.Subscript):
        parts = [node.slice]
    elif isinstance(node, ast.Call) and getattr(node.func, "attr", "") in _BY_KEY:
        parts = node.args
    elif isinstance(node, (ast.Name, ast.Attribute)):
        yield next(_chain(node))
    for part in parts:
        yield from _not_by_key(part)


def _chain(node: ast.AST) -> Iterator[str]:
    """The names that lead to a value, from the last. Text may name it, as in `patch("m.X")`."""
    if isinstance(node, ast.Name):
        yield node.id
    elif isinstance(node, ast.Constant) and isinstance(node.value, str):
        yield node.value.rpartition(".")[2]
    elif isinstance(node, ast.Attribute):
        yield node.attr
        yield from _chain(node.value)
    elif isinstance(node, (ast.Subscript, ast.Await)):
        yield from _chain(node.value)
    elif isinstance(node, ast.Call):
        yield from _chain(node.func)
    elif isinstance(node, (ast.Tuple, ast.BoolOp, ast.IfExp)):
        yield from (name for part in ast.iter_child_nodes(node) for name in _chain(part))


def _outside_functions(node: ast.AST) -> Iterator[ast.AST]:
    for part in ast.iter_child_nodes(node):
        if not isinstance(part, Function):
            yield part
            yield from _outside_functions(part)


def _closure(names: set[str], links: _Links) -> set[str]:
    found, left = set(), list(names)
    while left:
        if (name := left.pop()) not in found:
            found.add(name)
            left += links.get(name, ())
    return found
