"""Compares what a call was given with what it is afterwards, where a copy is not as good.

A check is a generator. A peer runs it up to its first `yield` before the call, and to its end
afterwards. It raises to refuse the call, and yields the marks that only the caller can judge.
These functions travel in the call's pickle, so they use only the standard library.
"""

import gc
import importlib
import pickle
import sys
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from types import FrameType, FunctionType, ModuleType
from typing import Any

# A function below, and its arguments.
Check = tuple[Any, ...]
_ATOMS = frozenset((type(None), bool, int, float, str, bytes))
# A library's object may lead to the whole process.
_MOST_PARTS = 200_000
_MOST_TABLES = 50


def unwritten(shared: Any) -> Iterator[object]:
    """For the copy of an array or tensor whose memory the program shares with a file or others."""
    if hasattr(shared, "untyped_storage"):
        import ctypes

        storage = shared.untyped_storage()
        memory = (ctypes.c_char * storage.nbytes()).from_address(storage.data_ptr())
    else:
        memory = sys.modules["numpy"].asarray(shared).ravel("K").view("u1")
    before = zlib.crc32(memory)
    yield None
    if zlib.crc32(memory) != before:
        raise pickle.UnpicklingError(
            f"the call wrote to its copy of a shared {type(shared).__name__}, and nothing else"
            " would see that; return the values, or pass a copy"
        )


def draws(generators: dict[object, Any]) -> Iterator[object]:
    """Marks each copy that the call draws from, with the state that it began in."""
    before = list(map(_state_of, generators.values()))
    yield None
    for (name, generator), state in zip(generators.items(), before, strict=True):
        if _state_of(generator) != state:
            yield name, state


def draws_in(module: str, name: str) -> Iterator[object]:
    """The same for those that a peer's import has made."""
    known = vars(sys).setdefault("_allot_generators", {})
    if (module, name) not in known:
        found = generators_in(getattr(importlib.import_module(module), name, None))
        known[module, name] = {(module, name, place): each for place, each in enumerate(found)}
    yield from draws(known[module, name])


def _state_of(generator: Any) -> int:
    if hasattr(generator, "manual_seed"):
        return zlib.crc32(bytes(generator.get_state().tolist()))
    return zlib.crc32(pickle.dumps(getattr(generator, "getstate", lambda: generator)()))


def is_generator(value: object) -> bool:
    kind = type(value)
    is_system = issubclass(kind, getattr(sys.modules.get("random"), "SystemRandom", ()))
    return issubclass(kind, kinds_of_generator()) and not is_system


def kinds_of_generator() -> tuple[type, ...]:
    names = {"random": "Random", "torch": "Generator"}
    names["numpy.random"] = "Generator RandomState BitGenerator"
    kinds = (getattr(sys.modules.get(m), n, None) for m in names for n in names[m].split())
    return tuple(filter(None, kinds))


def generators_in(value: object) -> list[object]:
    """But for those behind `random.random` and `numpy.random.rand`, which are the peer's."""
    kinds = kinds_of_generator()
    peers = [getattr(sys.modules.get("random"), "_inst", None)]
    peers.append(getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None))
    parts = _parts_of(value, lambda each: not issubclass(type(each), kinds))
    found = (each for each in parts if issubclass(type(each), kinds) and is_generator(each))
    return [each for each in found if not any(each is other for other in peers)]


def _parts_of(value: object, enters: Callable[[object], bool]) -> Iterator[Any]:
    """What it holds, in an order that another process has too. It runs none of their code."""
    left: deque[Any] = deque([value])
    seen: dict[int, object] = {}
    while left and len(seen) < _MOST_PARTS:
        if id(part := left.popleft()) in seen or issubclass(type(part), (ModuleType, FrameType)):
            continue
        seen[id(part)] = part
        yield part
        if enters(part):
            if type(part) is FunctionType:
                held = [part.__closure__, part.__defaults__, part.__kwdefaults__]
            elif issubclass(type(part), type):
                held = [v for n, v in vars(part).items() if part is value and n[:2] != "__"]
            else:
                held = gc.get_referents(part)
            if not _ATOMS.issuperset(map(type, held)):
                left += held


def orders_in(value: object, packages: frozenset[str]) -> set[tuple[int, int]]:
    """Two checksums, sorted and as it is, for its largest tables of texts and for all together.

    It looks into no library's object, whose own tables may differ to no effect.
    """

    def enters(part: object) -> bool:
        kind = type(part)
        is_plain = kind.__module__ in ("builtins", "collections", "types", "argparse", "enum")
        is_own = str(kind.__module__).partition(".")[0] in packages or issubclass(kind, type)
        return (is_plain or is_own) and not issubclass(kind, (set, frozenset))

    tables: list[Any] = []
    for part in _parts_of(value, enters):
        # An object's fields become a dict only once something has asked for that.
        if type(part).__dictoffset__ and enters(part) and not callable(part):
            object.__getattribute__(part, "__dict__")
        if issubclass(type(part), dict):
            tables += dict.keys(part), dict.values(part)
        elif issubclass(type(part), (list, tuple, deque)):
            tables.append(gc.get_referents(part))
        elif type(part).__name__ == "ndarray" and part.dtype.kind in "UO":
            tables.append(part.ravel().tolist())
    tables = [[each for each in table if type(each) is str] for table in tables]
    whole = [text for table in tables for text in table]
    largest = sorted(tables, key=len)[-_MOST_TABLES:]
    return {(_sum(sorted(each)), _sum(each)) for each in (whole, *largest) if len(each) > 1}


def _sum(texts: list[str]) -> int:
    return zlib.crc32("\0".join(texts).encode(errors="surrogatepass"))


def same_order(
    module: str, name: str, orders: set[tuple[int, int]], packages: frozenset[str]
) -> Iterator[object]:
    """Once in a process. A module that the call imports is looked at after the call."""
    is_late = module not in sys.modules
    if is_late:
        yield None
    done = vars(sys).setdefault("_allot_orders", set())
    if (module, name) not in done:
        others = orders_in(getattr(sys.modules.get(module), name, None), packages) - orders
        if dict(others).keys() & dict(orders).keys():
            raise pickle.UnpicklingError(
                f"{module}.{name} has another order on the peer, as a set has in each process; sort"
                f" it, or, if the order does not count, give Executor(fresh_modules=[{module!r}])"
            )
        done.add((module, name))
    if not is_late:
        yield None
