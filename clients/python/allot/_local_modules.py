"""Finds the modules that belong to this program, which a peer cannot be expected to have."""

import ast
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder, all_suffixes
from pathlib import Path

from allot.files import version_of

# Packages often read small files beside their code, but some lie beside whole data sets.
_LARGEST_DATA_FILE_BYTES = 1 << 20
_DATA_BYTES_OF_PACKAGE = 16 << 20
_LARGEST_PACKAGE_BYTES = 64 << 20
_MOST_FILES_OF_PACKAGE = 5000
_INSTALLED = {"site-packages", "dist-packages"}
_PREFIXES = sys.prefix, sys.base_prefix
_LIBRARIES = {Path(prefix, name) for prefix in _PREFIXES for name in ("lib", sys.platlibdir)}
_NEVER_SENT = {"__main__", "allot", *sys.builtin_module_names}


def own_folders() -> list[Path]:
    """Where this program finds modules besides its Python's own, such as the script's folder."""
    folders = (Path(entry).absolute() for entry in sys.path)
    return [folder for folder in folders if not any(map(folder.is_relative_to, _LIBRARIES))]


class LocalModules:
    """The files of those that the program has imported, or that it or they may import later.

    Like Python itself, it reads a module again only when the program loads it again. A data file
    is read again when it has changed.
    """

    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self._sent: set[str] = set()
        self._named: set[str] = set()
        self._sought: dict[str, ModuleSpec | None] = {}
        self._loaded: dict[str, ModuleSpec | None] = {}
        self._data: dict[str, tuple[Path, object]] = {}
        self._path: list[str] = []
        self._count = 0
        with suppress(OSError, AttributeError, TypeError):
            self._named = _imports_in(Path(str(sys.modules["__main__"].__file__)).read_bytes())

    def refresh(self) -> bool:
        """Returns whether the files have changed."""
        return self._refresh_code() | self._refresh_data()

    def _refresh_data(self) -> bool:
        changed = {sent: file for sent, (file, seen) in self._data.items() if _stamp(file) != seen}
        for sent, file in changed.items():
            self._data[sent] = file, _stamp(file)
            self.files.pop(sent, None)
            with suppress(OSError):
                if file.stat().st_size <= _LARGEST_DATA_FILE_BYTES:
                    self.files[sent] = file.read_bytes()
        return bool(changed)

    def _refresh_code(self) -> bool:
        if self._path != sys.path:
            self._path, self._sought = list(sys.path), {}
        elif self._count == len(sys.modules) and all(
            _loaded_spec(name) is spec for name, spec in self._loaded.items()
        ):
            return False
        imported, before = list(sys.modules), dict(self.files)
        self._count = len(imported)
        self._named |= {name.partition(".")[0] for name in imported}
        self._sought = {n: spec for n, spec in self._sought.items() if _loaded_spec(n) is spec}
        self._add_named()
        loaded = {n: _loaded_spec(n) for n in imported if n.partition(".")[0] in self._sent}
        for name, spec in loaded.items():
            if spec and spec is not self._loaded.get(name):
                self._read_again(name, spec)
        self._loaded = loaded
        self._add_named()
        return self.files != before

    def _add_named(self) -> None:
        while new := self._named - self._sought.keys() - self._sent - _NEVER_SENT:
            for name in new:
                self._sought[name] = _loaded_spec(name)
                if spec := self._sought[name] or PathFinder.find_spec(name):
                    self._add(name, spec)

    def _add(self, name: str, spec: ModuleSpec) -> None:
        places = spec.submodule_search_locations or ([str(spec.origin)] * spec.has_location)
        for top in filter(_is_own, map(Path, places)):
            for file in _worth_sending(top, _DATA_BYTES_OF_PACKAGE if spec.origin else 0):
                self._sent.add(name)
                sent = Path(name + file.suffix) if file == top else name / file.relative_to(top)
                if not _is_code(file):
                    self._data[sent.as_posix()] = file, _stamp(file)
                with suppress(OSError):
                    content = file.read_bytes()
                    self.files.setdefault(sent.as_posix(), content)
                    self._named |= _imports_in(content) if file.suffix == ".py" else set()

    def _read_again(self, name: str, spec: ModuleSpec) -> None:
        file = Path(str(spec.origin))
        ending = "/__init__.py" if spec.submodule_search_locations else ".py"
        if file.suffix == ".py" and _is_own(file):
            with suppress(OSError):
                content, sent = file.read_bytes(), name.replace(".", "/") + ending
                if self.files.get(sent) != content:
                    self.files[sent] = content
                    self._named |= _imports_in(content)


def _stamp(file: Path) -> object:
    try:
        return version_of(file.stat())
    except OSError:
        return None


def _is_code(file: Path) -> bool:
    return file.name.endswith(tuple(all_suffixes()))


def _is_own(path: Path) -> bool:
    return _INSTALLED.isdisjoint(path.parts) and not any(map(path.is_relative_to, _LIBRARIES))


def _loaded_spec(name: str) -> ModuleSpec | None:
    """It says where a module came from, whatever has since become of `sys.path`."""
    try:
        # A plain lookup would make a lazy module load.
        spec = object.__getattribute__(sys.modules.get(name), "__spec__")
    except (AttributeError, TypeError):
        return None
    return spec if isinstance(spec, ModuleSpec) and spec.name == name else None


def _worth_sending(top: Path, data_bytes: int) -> list[Path]:
    """Nothing of a package so large that it must be a library."""
    chosen, total = [], 0
    for file in _files_of(top, frozenset()):
        size = max(file.stat().st_size, 4096)
        if not _is_code(file):
            if size > min(data_bytes, _LARGEST_DATA_FILE_BYTES):
                continue
            data_bytes -= size
        chosen.append(file)
        total += size
        if total > _LARGEST_PACKAGE_BYTES or len(chosen) > _MOST_FILES_OF_PACKAGE:
            return []
    return chosen


def _files_of(path: Path, above: frozenset[Path]) -> Iterator[Path]:
    with suppress(OSError):
        if path.is_file():
            yield path
        elif (real := path.resolve()) not in above and not (path / "pyvenv.cfg").exists():
            for child in sorted(path.iterdir()):
                if not child.name.startswith(".") and child.name != "__pycache__":
                    yield from _files_of(child, above | {real})


def _imports_in(source: bytes) -> set[str]:
    names: set[str] = set()
    with suppress(SyntaxError, ValueError, RecursionError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                names.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and not node.level:
                names.add(str(node.module))
    return {name.partition(".")[0] for name in names}
