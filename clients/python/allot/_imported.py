"""What a script has from its imports: the modules, and the objects that it shares with them."""

import ast
import dis
import functools
import sys
from collections.abc import Iterable
from contextlib import suppress
from importlib.util import resolve_name
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any, NamedTuple

from allot import _as_imported, _globals
from allot._as_imported import Home
from allot._own_code import codes_in, is_own_module, loaded_spec
from allot._pickler import Step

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
    """What the script's text changes by name, and what else has changed in its own modules."""

    def __init__(self) -> None:
        self.of_modules: dict[Home, object] = {}
        self.rebound: set[Home] = set()
        self.ids_of_altered: set[int] = set()
        script, homes = vars(sys.modules["__main__"]), functools.cache(own_homes)
        for _, (first, *names) in _changed_paths(script.get("__file__")):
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
        self.unnamed: dict[Home, _as_imported.Change] = {}
        for home, change in _as_imported.changes().items():
            if change.keys is None:
                self.rebound.add(home)
            if home not in self.of_modules:
                self.unnamed[home], self.of_modules[home] = change, change.value

    def is_made_again(self, home: Home, codes: Iterable[CodeType]) -> bool:
        """Whether a call with this code makes that change itself, as a module's lazy set-up does.

        If its flag came along, the call would skip the set-up, and all that this does elsewhere.
        """
        if home not in self.unnamed:
            return False
        keys = (key for key in self.unnamed[home].keys or () if type(key) is str)
        names = {home[1].rpartition(".")[2], *keys}
        return any(not names.isdisjoint(_written_by(code, code.co_filename)) for code in codes)


@functools.lru_cache(maxsize=4096)
def _written_by(code: CodeType, file: str) -> set[str]:
    codes = list(codes_in(code))
    lines = {line for each in codes for *_, line in each.co_lines()}
    steps = (step for each in codes for step in dis.get_instructions(each))
    names = {step.argval for step in steps if step.opname == "STORE_GLOBAL"}
    for line, path in _changed_paths(file):
        # A constructor writes to a new object.
        if line in lines and not (path[0] == "self" and code.co_name.endswith("init__")):
            names.update(path)
    return names


@functools.lru_cache(maxsize=256)
def _changed_paths(file: str | None) -> list[tuple[int, list[str]]]:
    """With their lines, what it assigns to, or into, or changes by a container's method."""
    paths = []
    for node in _nodes_of(file):
        if isinstance(node, (ast.Attribute, ast.Subscript)) and not isinstance(node.ctx, ast.Load):
            paths.append((node.lineno, _path_of(node)))
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
            path = _path_of(node.value.func)
            if path[-1] in _CHANGERS.split():
                paths.append((node.lineno, path))
    return [(line, path) for line, path in paths if len(path) > 1]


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


class Tie(NamedTuple):
    """An object of the call, and the step that finds its module's own on the peer."""

    value: Any
    finder: Step
    is_filled: bool = True


class ImportedObjects:
    """Those of one call, as by `from model import SETTINGS`. A copy would part from its module."""

    def __init__(self, changes: Changes) -> None:
        self._changes = changes
        self.ties: dict[int, Tie] = {}
        self._replacing: set[int] = set()

    @functools.cached_property
    def _homes(self) -> dict[int, Home]:
        return own_homes()

    def note(self, value: object, name: str = "") -> None:
        self._note_changed(value, name)
        # A copy is right if the object has a state that no survey sees, such as an array's.
        found = None if id(value) in self.ties else _as_imported.places.get(id(value))
        if found and found[0].is_plain and not found[0].changes():
            self._tie_members(value)

    def _note_changed(self, value: object, name: str = "") -> None:
        """Libraries have too many globals to search, so theirs are found only by name."""
        is_one = type(value) is object or vars(sys).get(name) is value
        is_altered = id(value) in self._changes.ids_of_altered
        if not (is_one or is_altered) or name.startswith("__") or id(value) in self._replacing:
            return
        libraries = _libraries_with(name, len(sys.modules))
        homes = ((each, name) for each in libraries if _namespace(each).get(name) is value)
        found = _as_imported.places.get(id(value))
        home = next(homes, None) or self._homes.get(id(value))
        home = found[0].home if found and found[1] == 0 else home
        if not home or home in self._changes.rebound:
            return
        self._replacing.add(id(value))
        self._tie_members(value)
        if home[0] == "sys" and _globals.can_refill(value):
            # What `sys` has describes the process, so a call keeps its own.
            self.ties[id(value)] = Tie(value, Step(getattr, sys, home[1]), is_filled=False)
        elif _globals.can_refill(value):
            self._tie(value, _globals.find, *home, Step(*_globals.blank_like(value)))

    def _tie_members(self, value: object) -> None:
        for each in _globals.survey(value)[0]:
            is_new = id(each) in _as_imported.places and id(each) not in self.ties
            if is_new and _globals.can_refill(each):
                self._tie(each, *_globals.blank_like(each))

    def _tie(self, value: object, *otherwise: object) -> None:
        finder = Step(*otherwise)
        if found := _as_imported.places.get(id(value)):
            owner, place = found
            is_same = owner.is_plain and not owner.changes_in(place)
            member = Step(_globals.find_member, *owner.home, owner.digest, place, is_same)
            finder = Step(_globals.first_or, member, *otherwise)
        self.ties[id(value)] = Tie(value, finder)

    def note_parts(self, pickled: Iterable[object]) -> None:
        """A module may have a name for something inside an object, too."""
        for value in pickled:
            if id(value) in self._homes:
                self._note_changed(value)
