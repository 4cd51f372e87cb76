"""Reads the program's own modules that only a call imports, and runs none of them."""

import dis
import functools
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import PathFinder
from importlib.util import resolve_name
from pathlib import Path
from types import CodeType

from allot._own_code import codes_in, is_own, is_own_module


@functools.lru_cache(maxsize=4096)
def behind_imports(code: CodeType, package: str, _loaded: int) -> tuple[set[str], set[str]]:
    """The names in those that this code leads to, and the loaded modules that they import."""
    names: set[str] = set()
    loaded, seen = set(), set()
    left = [name for name in _imports_in(code, package) if name not in sys.modules]
    while left:
        if (module := left.pop()) in seen:
            continue
        seen.add(module)
        if is_own_module(module):
            loaded.add(module)
        elif module not in sys.modules and (found := _read(module)):
            names.update(name for each in codes_in(found[0]) for name in each.co_names)
            left += _imports_in(*found)
    return names, loaded


@functools.lru_cache(maxsize=4096)
def _imports_in(code: CodeType, package: str) -> list[str]:
    importing = (each for each in codes_in(code) if dis.opmap["IMPORT_NAME"] in each.co_code[::2])
    return [name for each in importing for name in _imports_by(each, package)]


def _imports_by(code: CodeType, package: str) -> Iterator[str]:
    steps = [step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"]
    for level, taken, step in zip(steps, steps[1:], steps[2:], strict=False):
        if step.opname == "IMPORT_NAME":
            with suppress(ImportError, TypeError):
                module = resolve_name("." * level.argval + step.argval, package)
                yield from (module.rsplit(".", up)[0] for up in range(module.count(".") + 1))
                yield from (f"{module}.{name}" for name in taken.argval or ())


@functools.lru_cache(maxsize=1024)
def _read(module: str) -> tuple[CodeType, str] | None:
    """Its code and its package."""
    with suppress(OSError, SyntaxError, ValueError, KeyError):
        *packages, last = module.split(".")
        places = [str(Path(entry, *packages)) for entry in sys.path if is_own(entry)]
        if (spec := PathFinder.find_spec(last, places)) and str(spec.origin).endswith(".py"):
            package = module if spec.submodule_search_locations else module.rpartition(".")[0]
            return compile(Path(str(spec.origin)).read_bytes(), module, "exec"), package
    return None
