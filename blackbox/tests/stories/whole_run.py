"""Stories for the checks of the run as a whole."""

from tests.planted import allowed, breaks
from tests.sample import Sample


@allowed
def nothing_planted(s: Sample) -> None:
    pass


@breaks("expectations_held")
def damage_not_named(s: Sample) -> None:
    s.mark("expectation", 5, promise="damage", held=False, what="peer1 names it")


@breaks("run_was_whole")
def record_cut_short(s: Sample) -> None:
    s.events.pop()
