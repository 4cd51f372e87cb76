"""Checks on a peer that an initializer makes the program's changes again.

Its text and that of `_digest` go with a call that needs them, as `_program` does.
"""

import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from allot._digest import Digester, FieldPath, differences


class Expected(NamedTuple):
    """What the caller found."""

    packages: frozenset[str]
    # What the initializer must change, import, and import only after its changes.
    changes: list[tuple[str, FieldPath]]
    imports: list[str]
    late_imports: list[str]


class Comparison:
    """That of one process."""

    def __init__(self, *expected: Any) -> None:
        self._expected = Expected(*expected)
        self._digests: dict[tuple[str, str], object] = {}
        self._modules = {module for module, _ in self._expected.changes}
        for module in self._modules & sys.modules.keys():
            self._note(module)
        sys.meta_path.insert(0, self)

    def _is_own(self, module: str) -> bool:
        return module.partition(".")[0] in self._expected.packages

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: Any = None) -> Any:
        """An initializer or a call may import a module itself, and change it at once."""
        if name not in self._modules:
            return None
        # Another finder may ask all the others too.
        self._modules.remove(name)
        try:
            finders = (each for each in sys.meta_path if hasattr(each, "find_spec"))
            spec: Any = next(filter(None, (f.find_spec(name, path, target) for f in finders)), None)
        finally:
            self._modules.add(name)

        def run(module: object) -> None:
            del spec.loader.exec_module
            spec.loader.exec_module(module)
            self._note(name)

        with suppress(AttributeError):
            spec.loader.exec_module = run
        return spec

    def _note(self, module: str) -> None:
        self._modules.discard(module)
        self._digests |= {at: self._digest(*at) for at in self._digested() if at[0] == module}

    def _digested(self) -> set[tuple[str, str]]:
        return {(module, path[0]) for module, path in self._expected.changes}

    def _digest(self, module: str, name: str) -> object:
        namespace = vars(sys.modules[module])
        return Digester(self._is_own, module).of(namespace[name]) if name in namespace else ...

    def set_up(self, initializer: Callable[..., object], *arguments: object) -> str | None:
        """Returns what the calls would lack, if anything."""
        # What loading the call has imported since may have changed them too.
        self._digests = {at: self._digest(*at) for at in self._digests}
        specs = {each: _spec_of(each) for each in self._expected.late_imports}
        initializer(*arguments)
        made = {
            (module, path)
            for (module, name), old in self._digests.items()
            for path in differences(old, self._digest(module, name), (name,))
        }
        return next(self._lacking(made, specs), None)

    def _lacking(self, made: set[tuple[str, FieldPath]], specs: dict[str, object]) -> Iterator[str]:
        around = {(module, path[:n]) for module, path in made for n in range(len(path))}
        for module, path in self._expected.changes:
            within = ((module, path[: n + 1]) in made for n in range(len(path)))
            if (module, path) not in around and not any(within):
                yield (
                    f"{name_of(module, path)} has changed since its import, and the initializer="
                    f" did not change it on the peer; make the change there, or, {way_out(module)}"
                )
        for module in self._expected.imports:
            if module not in sys.modules:
                yield f"importing {module} has changed another module; the initializer= must too"
        for module, spec in specs.items():
            if spec is not None and spec is _spec_of(module):
                yield (
                    f"{module} was imported after a change, but on the peer before the"
                    " initializer= ran; import it inside functions only, or reload it there"
                )


def _spec_of(module: str) -> object:
    return getattr(sys.modules.get(module), "__spec__", None)


def name_of(module: str, path: FieldPath) -> str:
    return ".".join((module, *path)).replace(".[", "[")


def way_out(module: str) -> str:
    return (
        "if calls do not need that, as for a cache that they can fill themselves,"
        f" give Executor(fresh_modules=[{module!r}])"
    )
