"""What a script has from its imports: the objects that it shares with their modules."""

import ast
import functools
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

from allot._own_code import is_own_module, loaded_spec

# A module's name, and the name that an object has in it.
Home = tuple[str, str]
# Pickle sends these by name already, or else nothing can tell them from a copy.
_UNCHANGING = (
    *(type, ModuleType, FunctionType, BuiltinFunctionType, MethodType),
    *(str, bytes, int, float, complex, tuple, frozenset),
)


def nodes_of(file: str | None) -> list[ast.AST]:
    with suppress(OSError, SyntaxError, ValueError, RecursionError):
        return list(ast.walk(ast.parse(Path(file or "").read_bytes())))
    return []


def own_homes() -> dict[int, Home]:
    """Those of the globals of the program's own modules, by their ids."""
    return {
        id(value): (module, name)
        for module in reversed(own_modules())
        for name, value in namespace_of(module).copy().items()
        if not name.startswith("__")
    }


def own_modules() -> dict[str, None]:
    return _own_modules(len(sys.modules))


@functools.lru_cache(maxsize=1)
def _own_modules(_loaded: int) -> dict[str, None]:
    return dict.fromkeys(filter(is_own_module, list(sys.modules)))


@functools.lru_cache(maxsize=4096)
def _libraries_with(name: str, _loaded: int) -> list[str]:
    modules = (each for each in list(sys.modules) if each.partition(".")[0] != "allot")
    return [each for each in modules if name in namespace_of(each) and loaded_spec(each)]


def namespace_of(name: str) -> dict[str, Any]:
    module = sys.modules.get(name)
    if not issubclass(type(module), ModuleType) or module is sys.modules["__main__"]:
        return {}
    # A plain lookup would make a lazy module load.
    return object.__getattribute__(module, "__dict__")  # type: ignore[no-any-return]


class ImportedObjects:
    """Those of one call that a copy cannot stand for: sentinels, the objects of `sys`, and
    those that it reaches both by the script's name for them and in their modules.
    """

    def __init__(self) -> None:
        self.copied: dict[int, object] = {}
        self.found: dict[int, tuple[Any, Home]] = {}

    @functools.cached_property
    def _homes(self) -> dict[int, Home]:
        return own_homes()

    def note(self, value: object, name: str = "") -> None:
        """Libraries have too many globals to search, so theirs are found only by name."""
        self.copied[id(value)] = value
        is_one = type(value) is object or (
            type(value) in (list, dict) and vars(sys).get(name) is value
        )
        if is_one and not name.startswith("__"):
            libraries = (
                _libraries_with(name, len(sys.modules)) if type(value) is object else ["sys"]
            )
            homes = ((each, name) for each in libraries if namespace_of(each).get(name) is value)
            home = next(homes, None) or self._homes.get(id(value))
            if home:
                self.found.setdefault(id(value), (value, home))

    def note_shared(self, is_read_in_module: Callable[[object], bool]) -> None:
        for value in filter(is_read_in_module, self.copied.values()):
            if not issubclass(type(value), _UNCHANGING) and id(value) in self._homes:
                self.found.setdefault(id(value), (value, self._homes[id(value)]))

    def note_parts(self, pickled: Iterable[object]) -> None:
        """A module may have a name for something inside an object, too."""
        for value in pickled:
            if type(value) is object and id(value) in self._homes:
                self.note(value)
