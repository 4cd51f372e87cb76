"""Finds the modules that belong to this program, which a peer cannot be expected to have."""

import ast
import functools
import os
import sys
import time
import zipfile
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder, all_suffixes
from pathlib import Path

from allot._own_code import LIBRARIES, NEVER_SENT, is_own, loaded_spec, places_of, source_of
from allot._parcel import LEFT_BEHIND
from allot.files import version_of

# Packages often read small files beside their code, but some lie beside whole data sets.
_LARGEST_DATA_FILE_BYTES = 1 << 20
_DATA_BYTES_OF_PACKAGE = 16 << 20
_LARGEST_PACKAGE_BYTES = 64 << 20
_MOST_FILES_OF_PACKAGE = 5000
_MOST_LEFT_BEHIND = 1000
# A file system's clock ticks, so a file this new can change again and keep its stamp.
_SETTLING_NS = 50_000_000


def own_folders() -> list[Path]:
    """Where this program finds modules besides its Python's own, such as the script's folder."""
    folders = (Path(entry).absolute() for entry in sys.path)
    return [folder for folder in folders if not any(map(folder.is_relative_to, LIBRARIES))]


class LocalModules:
    """The files of those that the program has imported, or that it or they may import later.

    A module that is loaded has the source that it was loaded from. Any other file is as it is now.
    """

    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self._packages: dict[str, _Package] = {}
        self._named: set[str] = set()
        self._seen: object = None
        self._path: list[str] = []
        self._folders: list[Path] = []
        with suppress(OSError, AttributeError, TypeError):
            self._named = _imports_in(Path(str(sys.modules["__main__"].__file__)).read_bytes())

    def refresh(self) -> bool:
        """Returns whether the files have changed."""
        if self._path != sys.path:
            self._path, self._folders = list(sys.path), own_folders()
        seen = self._path, len(sys.modules), list(map(_stamp, self._folders))
        current = {name: each for name, each in self._packages.items() if each.is_current()}
        if seen == self._seen and len(current) == len(self._packages):
            return False
        loaded: dict[str, list[str]] = {}
        for name in list(sys.modules):
            loaded.setdefault(name.partition(".")[0], []).append(name)
        packages = {}
        named, sought = self._named | loaded.keys() | self._packages.keys(), set(NEVER_SENT)
        while new := named - sought:
            sought |= new
            for name in new:
                spec = loaded_spec(name) or PathFinder.find_spec(name)
                if spec and any(map(is_own, places_of(spec))):
                    modules, package = loaded.get(name, []), current.get(name)
                    if not package or not package.is_of(spec, modules):
                        package = _Package(spec, modules)
                    packages[name] = package
                    named |= package.imports
        self._packages, self._seen, before = packages, seen, self.files
        self.files = {n: data for each in packages.values() for n, data in each.files.items()}
        if left := sorted({name for each in packages.values() for name in each.left}):
            self.files[LEFT_BEHIND] = os.fsencode("\0".join(n for n in left if n not in self.files))
        return self.files != before


class _Package:
    """The files of a package, or of a module that is in none, at one moment."""

    def __init__(self, spec: ModuleSpec, modules: list[str]) -> None:
        self.files: dict[str, bytes] = {}
        self.left: list[str] = []
        self._places = places_of(spec)
        self._loaded = {name: loaded_spec(name) for name in modules}
        self._stamps: dict[Path, object] = {}
        on_disk: dict[str, Path] = {}
        for top in map(Path, filter(is_own, self._places)):
            if archive := next(filter(Path.is_file, top.parents), None):
                self._unzip(archive, top)
                continue
            chosen, left = _worth_sending(
                self._list(top), bool(spec.origin) * _DATA_BYTES_OF_PACKAGE
            )
            for file in chosen:
                inner = spec.name / file.relative_to(top)
                on_disk.setdefault(inner.as_posix() + file.suffix * (file == top), file)
            self.left += ((spec.name / file.relative_to(top)).as_posix() for file in left)
        if not (on_disk or self.files):
            self._stamps.clear()
        for name, each in self._loaded.items() if on_disk else ():
            if each and (source := source_of(each)) is not None:
                ending = "/__init__.py" if each.submodule_search_locations else ".py"
                self.files[name.replace(".", "/") + ending] = source
        for sent in on_disk.keys() - self.files.keys():
            self._watch(on_disk[sent])
            with suppress(OSError):
                self.files[sent] = on_disk[sent].read_bytes()
        sources = (data for name, data in self.files.items() if name.endswith(".py"))
        self.imports = {name for source in sources for name in _imports_in(source)}

    def is_of(self, spec: ModuleSpec, modules: list[str]) -> bool:
        return self._places == places_of(spec) and self._loaded.keys() == set(modules)

    def is_current(self) -> bool:
        return all(loaded_spec(name) is spec for name, spec in self._loaded.items()) and all(
            _stamp(path) == stamp for path, stamp in self._stamps.items()
        )

    def _watch(self, path: Path) -> None:
        self._stamps[path] = _stamp(path)
        with suppress(OSError):
            if abs(time.time_ns() - path.stat().st_ctime_ns) < _SETTLING_NS:
                self._stamps[path] = object()

    def _list(self, path: Path, above: frozenset[Path] = frozenset()) -> Iterator[Path]:
        with suppress(OSError):
            if path.is_file():
                yield path
            elif (real := path.resolve()) not in above and not (path / "pyvenv.cfg").exists():
                self._watch(path)
                for child in sorted(path.iterdir()):
                    if not child.name.startswith(".") and child.name != "__pycache__":
                        yield from self._list(child, above | {real})

    def _unzip(self, archive: Path, top: Path) -> None:
        self._watch(archive)
        inner = top.relative_to(archive)
        with suppress(OSError, zipfile.BadZipFile), zipfile.ZipFile(archive) as opened:
            files = (each for each in opened.infolist() if not each.is_dir())
            chosen = [each for each in files if Path(each.filename).is_relative_to(inner)]
            if not _is_too_large(len(chosen), sum(each.file_size for each in chosen)):
                for each in chosen:
                    sent = Path(each.filename).relative_to(inner.parent)
                    self.files[sent.as_posix()] = opened.read(each)


def _stamp(file: Path) -> object:
    try:
        return version_of(file.stat())
    except OSError:
        return None


def _is_code(file: Path) -> bool:
    return file.name.endswith(tuple(all_suffixes()))


def _is_too_large(count: int, size: int) -> bool:
    return size > _LARGEST_PACKAGE_BYTES or count > _MOST_FILES_OF_PACKAGE


def _worth_sending(files: Iterator[Path], data_bytes: int) -> tuple[list[Path], list[Path]]:
    """Also what stays behind. Nothing goes of a package so large that it must be a library."""
    chosen, left, total, has_data = [], [], 0, bool(data_bytes)
    for file in files:
        size = max(file.stat().st_size, 4096)
        if not _is_code(file):
            if size > min(data_bytes, _LARGEST_DATA_FILE_BYTES):
                left.append(file)
                continue
            data_bytes -= size
        chosen.append(file)
        total += size
        if _is_too_large(len(chosen), total):
            return [], []
    return chosen, left[:_MOST_LEFT_BEHIND] if has_data else []


@functools.lru_cache(maxsize=_MOST_FILES_OF_PACKAGE)
def _imports_in(source: bytes) -> set[str]:
    names: set[str] = set()
    with suppress(SyntaxError, ValueError, RecursionError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                names.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and not node.level:
                names.add(str(node.module))
    return {name.partition(".")[0] for name in names}
