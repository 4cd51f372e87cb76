"""Finds the modules that belong to this program, which a peer cannot be expected to have."""

import ast
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import PathFinder, all_suffixes
from pathlib import Path

# Packages often read small files beside their code, but some lie beside whole data sets.
_LARGEST_DATA_FILE_BYTES = 1 << 20
_DATA_BYTES_OF_PACKAGE = 16 << 20
_LARGEST_PACKAGE_BYTES = 64 << 20
_MOST_FILES_OF_PACKAGE = 5000
_INSTALLED = {"site-packages", "dist-packages"}


def own_folders() -> list[Path]:
    """Where this program finds modules besides its Python's own, such as the script's folder."""
    folders = (Path(entry).absolute() for entry in sys.path)
    prefixes = (sys.prefix, sys.base_prefix)
    libraries = {Path(prefix, name) for prefix in prefixes for name in ("lib", sys.platlibdir)}
    return [folder for folder in folders if not any(map(folder.is_relative_to, libraries))]


class LocalModules:
    """The files of those that the program has imported, or that it or they may import later.

    Each is read once, as Python itself does not follow a module's changes.
    """

    def __init__(self) -> None:
        self.files: dict[str, bytes] = {}
        self._sent = {"__main__", "allot", *sys.builtin_module_names}
        self._named: set[str] = set()
        self._sought: set[str] = set()
        self._path: list[str] = []
        self._count = 0
        with suppress(OSError, AttributeError, TypeError):
            self._named = _imports_in(Path(str(sys.modules["__main__"].__file__)).read_bytes())

    def refresh(self) -> bool:
        """Returns whether there are more files."""
        if self._path != sys.path:
            self._path, self._sought = list(sys.path), set()
        elif self._count == len(sys.modules):
            return False
        self._count, before = len(sys.modules), len(self.files)
        roots = [str(each) for each in own_folders() if _INSTALLED.isdisjoint(each.parts)]
        self._named |= {name.partition(".")[0] for name in sys.modules.copy()}
        while new := self._named - self._sought - self._sent:
            self._sought |= new
            for name in new:
                self._add(name, roots)
        return len(self.files) > before

    def _add(self, name: str, roots: list[str]) -> None:
        spec = PathFinder.find_spec(name, roots)
        if spec is None:
            return
        # A plain folder is a package only if no module anywhere has its name.
        if spec.origin is None and getattr(PathFinder.find_spec(name), "origin", None):
            return
        self._sent.add(name)
        for top in map(Path, spec.submodule_search_locations or [str(spec.origin)]):
            for file in _worth_sending(top, _DATA_BYTES_OF_PACKAGE if spec.origin else 0):
                with suppress(OSError):
                    content = file.read_bytes()
                    self.files.setdefault(file.relative_to(top.parent).as_posix(), content)
                    self._named |= _imports_in(content) if file.suffix == ".py" else set()


def _worth_sending(top: Path, data_bytes: int) -> list[Path]:
    """Nothing of a package so large that it must be a library."""
    chosen, total = [], 0
    for file in _files_of(top, frozenset()):
        size = max(file.stat().st_size, 4096)
        if not file.name.endswith(tuple(all_suffixes())):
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
