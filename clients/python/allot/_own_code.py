"""Remembers the source of the program's own modules as Python loaded it, as files get edited."""

import functools
import marshal
import sys
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType

from allot.model import AllotError

_INSTALLED = {"site-packages", "dist-packages"}
_PREFIXES = sys.prefix, sys.base_prefix
LIBRARIES = {Path(prefix, name) for prefix in _PREFIXES for name in ("lib", sys.platlibdir)}
NEVER_SENT = {"__main__", "allot", *sys.builtin_module_names}
_CACHE_HEADER_BYTES = 16


@dataclass
class _Source:
    origin: str
    content: bytes
    # None until the import that it was read for has ended.
    spec: ModuleSpec | None = None
    # When the file last changed, if it was read only after its import.
    changed_ns: int = 0


_sources: dict[str, _Source] = {}


@functools.lru_cache(maxsize=4096)
def is_own(place: str) -> bool:
    path = Path(place)
    return _INSTALLED.isdisjoint(path.parts) and not any(map(path.is_relative_to, LIBRARIES))


def is_own_module(name: str) -> bool:
    spec = None if name.partition(".")[0] in NEVER_SENT else loaded_spec(name)
    return spec is not None and any(map(is_own, places_of(spec)))


def has_source(name: str) -> bool:
    return name in _sources and name.partition(".")[0] not in NEVER_SENT


def places_of(spec: ModuleSpec) -> list[str]:
    return list(spec.submodule_search_locations or [str(spec.origin)] * spec.has_location)


def loaded_spec(name: str) -> ModuleSpec | None:
    """It says where a module came from, whatever has since become of `sys.path`."""
    try:
        # A plain lookup would make a lazy module load.
        spec = object.__getattribute__(sys.modules.get(name), "__spec__")
    except (AttributeError, TypeError):
        return None
    return spec if isinstance(spec, ModuleSpec) and spec.name == name else None


def watch() -> None:
    """Reads the modules so far, and from now on each one as it is imported."""
    sys.meta_path.insert(0, _Reader())
    for name in filter(is_own_module, list(sys.modules)):
        _read(loaded_spec(name), is_late=True)


class _Reader:
    """It finds nothing, so imports go on as without it."""

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: object = None
    ) -> None:
        if target is not None or name not in sys.modules:
            _sources.pop(name, None)
            with suppress(Exception):
                own = [entry for entry in (sys.path if path is None else path) if is_own(entry)]
                _read(PathFinder.find_spec(name, own), is_late=False)


def _read(spec: ModuleSpec | None, *, is_late: bool) -> _Source | None:
    if spec and spec.origin and spec.origin.endswith(".py") and is_own(spec.origin):
        with suppress(OSError):
            file = Path(spec.origin)
            source = _Source(spec.origin, file.read_bytes())
            if is_late:
                source.spec, source.changed_ns = spec, file.stat().st_ctime_ns
            _sources[spec.name] = source
            return source
    return None


def source_of(spec: ModuleSpec) -> bytes | None:
    """That of a loaded module. It raises if an edit has replaced it before it could be read."""
    # It needs cloudpickle, which `import allot` does not.
    from allot._fork_server import process_began_ns

    source = _sources.get(spec.name)
    if not source or source.origin != spec.origin or (source.spec or spec) is not spec:
        source = _read(spec, is_late=True)
    if source is None:
        return None
    began_ns = 0
    with suppress(OSError):
        began_ns = source.changed_ns and process_began_ns()
    if source.changed_ns > began_ns and _differs(spec, source):
        raise AllotError(
            "cannot_travel",
            f"{spec.origin} has changed since this program imported it;"
            f" call importlib.reload on {spec.name}, or start the program again",
        )
    source.spec, source.changed_ns = spec, 0
    return source.content


def _differs(spec: ModuleSpec, source: _Source) -> bool:
    """Python keeps a module's functions, and mostly a compiled file, but not its source."""
    if type(spec.loader) is not SourceFileLoader:
        return False
    try:
        code = spec.loader.source_to_code(source.content, source.origin)
    except (SyntaxError, ValueError):
        return True
    with suppress(OSError, EOFError, ValueError):
        compiled = Path(spec.cached or "").read_bytes()[_CACHE_HEADER_BYTES:]
        if not sys.dont_write_bytecode and marshal.loads(compiled) != code:
            return True
    values = list(vars(sys.modules[spec.name]).values())
    values += [each for kind in values if isinstance(kind, type) for each in vars(kind).values()]
    loaded = {each.__code__ for each in values if isinstance(each, FunctionType)}
    return any(each.co_filename == source.origin for each in loaded - set(codes_in(code)))


def codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for each in code.co_consts:
        if isinstance(each, CodeType):
            yield from codes_in(each)
