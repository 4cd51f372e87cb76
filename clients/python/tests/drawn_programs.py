"""Draws programs whose calls change and read state that is held in all sorts of ways."""

import random
import textwrap

_CLASSES = """
import collections, dataclasses, decimal, functools, types, typing
def doubling(base):
    class Doubling(base):
        def __setitem__(self, key, n): super().__setitem__(key, 2 * n)
        def append(self, n): super().append(2 * n)
        def extend(self, more): [*map(self.append, more)]
    return Doubling
@dataclasses.dataclass(slots=True)
class Slotted:
    n: int = 0
class Row(typing.NamedTuple):
    cells: list
class Amount(decimal.Decimal): pass
def with_view(view):
    return (table := {}), view(table)
"""
_MAPPINGS = "dict", "collections.OrderedDict", "collections.Counter", "collections.defaultdict"
_WITH_FIELDS = "Slotted()", "Amount(1)", "functools.cache(lambda: 0)", "doubling(set)()"
# How to make a state, change it by N, and read it, if it is called X.
_STATES = [
    *((f"doubling({base})()", "X[N % 3] = N", "sorted(X.items())") for base in _MAPPINGS),
    *((f"doubling({base})()", "X.append(N)", "[*X]") for base in ("list", "collections.deque")),
    *((made, "X.n = getattr(X, 'n', 0) + N", "X.n") for made in _WITH_FIELDS),
    ("0", "X = 3 * X + N", "X"),
    ("()", "X += (N,)", "X"),
    ("Row([])", "X.cells.append(N)", "[*X.cells]"),
    ("OSError()", "X.errno = (X.errno or 0) + N", "X.errno"),
    ("with_view(dict.items)", "X[0][N] = N", "[*X[1]]"),
    ("with_view(types.MappingProxyType)", "X[0][N] = N", "[*X[1]]"),
]
_READERS = [
    "def read@({0}): return {1}",
    "read@ = lambda {0}: [{1} for _ in 'a']",
    "def read@({0}):\n    class Body: seen = {1}\n    return Body.seen",
    "class Reader@:\n    def __call__(self, {0}): return {1}\nread@ = Reader@()",
]
_COMPARE = """
with allot.Executor("batch") as pool:
    sent = [(pool.submit(each, 1), pool.map(each, [2, 3])) for each in PROGRAMS]
for program, (one, others) in zip(PROGRAMS, sent):
    wanted = [call(program, n) for n in (1, 2, 3)]
    if (got := one.exception() or [one.result(), *others]) != wanted:
        print(program.__name__, got, wanted)
print("compared", len(sent))
"""


def draw(seed: int, count: int) -> str:
    """A script that prints each program for which an `Executor` and its `call` differ."""
    chance = random.Random(seed)
    lines = [_CLASSES]
    for program in range(count):
        tags = [f"_{program}_{n}" for n in range(8)]
        lines += (_state(chance).replace("@", tag) for tag in tags)
        steps = [f"change{tag}(n + {chance.randrange(9)})" for tag in chance.choices(tags, k=12)]
        steps += (f"read{tag}()" for tag in chance.sample(tags, len(tags)))
        lines.append(f"def program_{program}(n): return {', '.join(steps)}")
    lines.append(f"PROGRAMS = [{', '.join(f'program_{n}' for n in range(count))}]")
    return "\n".join(lines) + _COMPARE


def _state(chance: random.Random) -> str:
    """It defines `change@` and `read@`."""
    made, change, read = chance.choice(_STATES)
    place = chance.choice(["global", "nonlocal", "class", "default"])
    name, start, parameter = {
        "class": ("Holder@.x", f"class Holder@: x = {made}", ""),
        "default": ("box[0]", f"box@ = [{made}]", "box=box@"),
    }.get(place, ("x@", f"x@ = {made}", ""))
    declared = f"{place} x@; " if name == "x@" else ""
    text = f"{start}\ndef change@(N, {parameter}): {declared}{change}\n"
    text = (text + chance.choice(_READERS).format(parameter, read)).replace("X", name)
    if place == "nonlocal":
        body = textwrap.indent(f"{text}\nreturn change@, read@", "    ")
        text = f"def make@():\n{body}\nchange@, read@ = make@()"
    return f"{text}\nchange@({chance.randrange(1, 9)})"
