"""Chooses the modules that a warm interpreter imports before it forks a call.

A module may draw a seed, open a connection or read a file as it is imported, and all calls would
then share that. So only those are imported early that are known to bear a fork.
"""

import functools
import inspect
import sys
import sysconfig
from collections.abc import Iterator
from types import FunctionType, ModuleType

_LIBRARIES = ("numpy", "scipy", "sklearn", "joblib")
# The program has these anyway, so calls that differ only in them can share an interpreter.
_ALWAYS = "abc collections copyreg dataclasses enum functools operator os pickle re types typing"
_STANDARD_FOLDER = sysconfig.get_path("stdlib")


def module_of(value: object) -> str:
    if isinstance(value, ModuleType):
        return value.__name__
    return str((value if isinstance(value, (type, FunctionType)) else type(value)).__module__)


@functools.lru_cache(maxsize=256)
def choose(named: frozenset[str]) -> list[str]:
    """Of the modules that a call's pickle names, and those that the program's own then import."""
    standard, libraries, own = set(), set(), []
    left = [name for name in named if name.partition(".")[0] not in ("__main__", "allot")]
    seen = {"__main__", *left}
    while left:
        name = left.pop()
        package, module = name.partition(".")[0], sys.modules.get(name)
        file = str(getattr(module, "__file__", None))
        is_installed = "site-packages" in file or "dist-packages" in file
        if package == "allot" or (is_installed and package in _LIBRARIES):
            libraries.add(name)
        elif module is None or is_installed or not file.endswith(".py"):
            continue
        elif file.startswith(_STANDARD_FOLDER):
            standard.add(name)
        else:
            own.append(module)
            left += (new := set(_imports_of(module)) - seen)
            seen |= new
    if any(map(_prepares_imports, own)):
        libraries.clear()
    return sorted(libraries | standard.difference(_ALWAYS.split()))


def _prepares_imports(module: ModuleType) -> bool:
    """As by setting OMP_NUM_THREADS before it imports NumPy."""
    try:
        source = inspect.getsource(module)
    except (OSError, TypeError):
        return False
    return any(word in source for word in ("environ", "putenv", "sys.path", "dotenv"))


def _imports_of(module: ModuleType) -> Iterator[str]:
    yield module.__name__.rpartition(".")[0]
    for value in list(vars(module).values()):
        if issubclass(type(value), (ModuleType, type, FunctionType)):
            yield module_of(value)
