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


@functools.lru_cache(maxsize=1)
def _imports_of(file: str | None, package: str | None) -> tuple[str, ...]:
    found: list[tuple[int, str]] = []
    with suppress(OSError, SyntaxError, ValueError, RecursionError, ImportError):
        for node in ast.walk(ast.parse(Path(file or "").read_bytes())):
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
    """Those of one call, as by `from model import SETTINGS`. A copy would part from its module."""

    def __init__(self) -> None:
        self.found: dict[int, tuple[Any, Home]] = {}

    @functools.cached_property
    def _homes(self) -> dict[int, Home]:
        return own_homes()

    def note(self, value: object, name: str = "") -> None:
        """Libraries have too many globals to search, so theirs are found only by name."""
        if _globals.can_refill(value) and not name.startswith("__"):
            libraries = _libraries_with(name, len(sys.modules))
            homes = ((each, name) for each in libraries if _namespace(each).get(name) is value)
            if home := next(homes, None) or self._homes.get(id(value)):
                self.found.setdefault(id(value), (value, home))

    def note_parts(self, pickled: Iterable[object]) -> None:
        """A module may have a name for something inside an object, too."""
        for value in pickled:
            if id(value) in self._homes:
                self.note(value)
