"""What a script has from its imports: the modules, and the objects that it shares with them."""

import ast
import functools
import sys
from collections.abc import Iterable
from contextlib import suppress
from importlib.util import resolve_name
from pathlib import Path
from types import ModuleType
from typing import Any

from allot import _globals
from allot._own_code import is_own_module, loaded_spec

# A module's name, and the name that an object has in it.
Home = tuple[str, str]
_CHANGERS = "add append clear discard extend insert pop remove reverse setdefault sort update"


def modules_of_script() -> list[str]:
    """The program's own, in the order of its imports. They may register things with each other."""
    if not (own := _own_modules(len(sys.modules))):
        return []
    script = vars(sys.modules["__main__"]).copy()
    held = set(map(id, script.values()))
    names = _imports_of(script.get("__file__"), script.get("__package__"))
    names += tuple(name for name in own if id(sys.modules.get(name)) in held)
    # One that sends calls as it is imported would do so again in each of them.
    done = (name for name in names if not getattr(loaded_spec(name), "_initializing", False))
    return [name for name in dict.fromkeys(done) if name in own]


class Changes:
    """What the script's text assigns to, or into, or changes by a container's method."""

    def __init__(self) -> None:
        self.of_modules: dict[Home, object] = {}
        self.rebound: set[Home] = set()
        self.ids_of_altered: set[int] = set()
        script, homes = vars(sys.modules["__main__"]), functools.cache(own_homes)
        for first, *names in _changed_paths(script.get("__file__")):
            value: Any = script.get(first)
            home = homes().get(id(value)) if _globals.can_refill(value) else None
            while names and issubclass(type(value), ModuleType):
                home = value.__name__, names.pop(0)
                value = _namespace(home[0]).get(home[1])
            if names:
                self.ids_of_altered.add(id(value))
            elif home:
                self.rebound.add(home)
            # These two describe the process, and a call has its own.
            if home and home[0] not in ("sys", "os") and home[1] in _namespace(home[0]):
                self.of_modules[home] = value


@functools.lru_cache(maxsize=1)
def _changed_paths(file: str | None) -> list[list[str]]:
    paths = []
    for node in _nodes_of(file):
        if isinstance(node, (ast.Attribute, ast.Subscript)) and not isinstance(node.ctx, ast.Load):
            paths.append(_path_of(node))
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
            path = _path_of(node.value.func)
            if path[-1] in _CHANGERS.split():
                paths.append(path)
    return [path for path in paths if len(path) > 1]


def _path_of(node: ast.expr) -> list[str]:
    if isinstance(node, ast.Subscript):
        return [*_path_of(node.value), "[]"]
    if isinstance(node, ast.Attribute):
        return [*_path_of(node.value), node.attr]
    return [node.id if isinstance(node, ast.Name) else ""]


@functools.lru_cache(maxsize=1)
def _nodes_of(file: str | None) -> list[ast.AST]:
    with suppress(OSError, SyntaxError, ValueError, RecursionError):
        return list(ast.walk(ast.parse(Path(file or "").read_bytes())))
    return []


@functools.lru_cache(maxsize=1)
def _imports_of(file: str | None, package: str | None) -> tuple[str, ...]:
    found: list[tuple[int, str]] = []
    with suppress(ValueError, ImportError):
        for node in _nodes_of(file):
            if isinstance(node, ast.Import):
                found += ((node.lineno, alias.name) for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                source = resolve_name("." * node.level + (node.module or ""), package)
                found.append((node.lineno, source))
                found += ((node.lineno, f"{source}.{alias.name}") for alias in node.names)
    return tuple(name for _, name in sorted(found, key=lambda each: each[0]))


def own_homes() -> dict[int, Home]:
    """Those of the globals of the program's own modules, by their ids."""
    return {
        id(value): (module, name)
        for module in reversed(_own_modules(len(sys.modules)))
        for name, value in _namespace(module).copy().items()
        if not name.startswith("__")
    }


@functools.lru_cache(maxsize=1)
def _own_modules(_loaded: int) -> dict[str, None]:
    return dict.fromkeys(filter(is_own_module, list(sys.modules)))


@functools.lru_cache(maxsize=4096)
def _libraries_with(name: str, _loaded: int) -> list[str]:
    modules = (each for each in list(sys.modules) if each.partition(".")[0] != "allot")
    return [each for each in modules if name in _namespace(each) and loaded_spec(each)]


def _namespace(name: str) -> dict[str, Any]:
    module = sys.modules.get(name)
    if not issubclass(type(module), ModuleType) or module is sys.modules["__main__"]:
        return {}
    # A plain lookup would make a lazy module load.
    return object.__getattribute__(module, "__dict__")  # type: ignore[no-any-return]


class ImportedObjects:
    """Those of one call, as by `from model import SETTINGS`. A copy would part from its module.

    One that the script only reads stays a copy, as filling the module's own replaces its members.
    """

    def __init__(self, changes: Changes) -> None:
        self._changes = changes
        self.found: dict[int, tuple[Any, Home]] = {}

    @functools.cached_property
    def _homes(self) -> dict[int, Home]:
        return own_homes()

    def note(self, value: object, name: str = "") -> None:
        """Libraries have too many globals to search, so theirs are found only by name."""
        is_one = type(value) is object or vars(sys).get(name) is value
        is_altered = id(value) in self._changes.ids_of_altered
        if (is_one or is_altered) and _globals.can_refill(value) and not name.startswith("__"):
            libraries = _libraries_with(name, len(sys.modules))
            homes = ((each, name) for each in libraries if _namespace(each).get(name) is value)
            home = next(homes, None) or self._homes.get(id(value))
            if home and home not in self._changes.rebound:
                self.found.setdefault(id(value), (value, home))

    def note_parts(self, pickled: Iterable[object]) -> None:
        """A module may have a name for something inside an object, too."""
        for value in pickled:
            if id(value) in self._homes:
                self.note(value)
