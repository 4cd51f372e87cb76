"""Arrays that share memory share it on the peer too, or are read-only. NumPy pickles copies."""

import functools
import mmap
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any


class SharedArrays:
    """That arrays overlap shows only once all are pickled, so the call is then pickled again."""

    def __init__(self) -> None:
        self.reductions: dict[int, Any] = {}
        # Those that cannot share it. A write must fail, as the others would miss it.
        self.read_only: list[Any] = []
        self._numpy: Any = sys.modules.get("numpy")
        self._arrays: dict[int, Any] = {}
        self._held: list[object] = []

    def note(self, value: object) -> None:
        if self._numpy and isinstance(value, self._numpy.ndarray) and value.size:
            self._arrays[id(value)] = value

    def hold(self, values: object) -> None:
        """Only what the program itself holds counts. pandas, for one, copies before it writes."""
        self._held.append(values)

    def plan(self) -> bool:
        """Returns whether any share memory."""
        if any(_overlapping(self._arrays.values())):
            near = (group for group, _, _ in _overlapping(self._held_arrays()))
            meeting = (each for group in near for each in group if self._meets_another(each, group))
            for group, start, end in _overlapping(meeting):
                if any(each.flags.writeable for each in group):
                    self._share(group, start, end)
        return bool(self.reductions or self.read_only)

    def _held_arrays(self) -> Iterator[Any]:
        left, seen = list(self._held), set()
        while left:
            if id(value := left.pop()) not in seen:
                seen.add(id(value))
                if id(value) in self._arrays:
                    yield value
                elif isinstance(value, (dict, list, tuple)):
                    left += dict.values(value) if isinstance(value, dict) else value

    def _meets_another(self, array: Any, group: list[Any]) -> bool:
        """Two columns span the same addresses, and have no element in common."""
        others = (each for each in group if each is not array)
        return any(self._numpy.may_share_memory(array, each, 10_000) for each in others)

    def _share(self, group: list[Any], start: int, end: int) -> None:
        are_plain = all(type(a) is self._numpy.ndarray and not a.dtype.hasobject for a in group)
        # Two views of one column would bring the whole table.
        if not are_plain or end - start > 2 * sum(each.nbytes for each in group):
            self.read_only += group
            return
        interface = {"data": (start, False), "shape": (end - start,), "typestr": "|u1"}
        memory = self._numpy.asarray(SimpleNamespace(__array_interface__=interface, owners=group))
        for each in group:
            layout = each.shape, each.dtype, memory, each.ctypes.data - start, each.strides
            flag = each.flags.writeable, None, None, self._numpy.ndarray.setflags
            self.reductions[id(each)] = self._numpy.ndarray, layout, *flag


class SharedMemory:
    """The arrays and tensors in one pickle whose writes would reach a file or other processes."""

    def __init__(self) -> None:
        self.found: list[Any] = []
        self._tensor: Any = getattr(sys.modules.get("torch"), "Tensor", ())

    def reduce(self, value: Any) -> Any:
        """An array is read-only too, so that most writes fail where they are made. Or None."""
        reduced = _reduce_mapped(value)
        if reduced or (issubclass(type(value), self._tensor) and self._is_shared(value)):
            self.found.append(value)
        return reduced

    def _is_shared(self, tensor: Any) -> bool:
        # A sparse one has no storage.
        with suppress(RuntimeError, OSError):
            if (
                tensor.device.type == "cpu"
                and not (storage := tensor.untyped_storage()).resizable()
            ):
                return storage.is_shared() or any(storage.data_ptr() in m for m in self._mappings)
            return bool(tensor.device.type == "cpu" and tensor.is_shared())
        return False

    @functools.cached_property
    def _mappings(self) -> list[range]:
        """`torch.from_numpy` does not tell whose memory it has."""
        lines = (line for line in Path("/proc/self/maps").read_bytes().splitlines())
        spans = (line.split()[0].split(b"-") for line in lines if b" rw-s " in line)
        return [range(int(start, 16), int(end, 16)) for start, end in spans]


def _reduce_mapped(value: Any) -> Any:
    """A read-only copy of an array whose writes reach a file or other processes. Otherwise None.

    Mapping the file on the peer would lose writes too, as NFS stores whole pages.
    """
    numpy = sys.modules.get("numpy")
    if not (numpy and issubclass(type(value), numpy.ndarray) and value.flags.writeable):
        return None
    owner = value
    while not isinstance(owner, mmap.mmap):
        if isinstance(owner, numpy.memmap) and owner.mode == "c":
            return None
        owner = owner.obj if isinstance(owner, memoryview) else getattr(owner, "base", None)
        if owner is None:
            return None
    (view := value.view()).flags.writeable = False
    return type(value).view, (view,), False, None, None, numpy.ndarray.setflags


def _overlapping(arrays: Iterable[Any]) -> Iterator[tuple[list[Any], int, int]]:
    """Each group of several, with the addresses that it spans."""
    groups: list[tuple[list[Any], int, int]] = []
    for array in sorted(arrays, key=_bounds):
        start, end = _bounds(array)
        group: list[Any] = []
        if groups and start < groups[-1][2]:
            group, start, last_end = groups.pop()
            end = max(end, last_end)
        group.append(array)
        groups.append((group, start, end))
    return (each for each in groups if len(each[0]) > 1)


def _bounds(array: Any) -> tuple[int, int]:
    reaches = [(size - 1) * step for size, step in zip(array.shape, array.strides, strict=True)]
    start = array.ctypes.data + sum(each for each in reaches if each < 0)
    return start, start + sum(map(abs, reaches)) + array.itemsize
