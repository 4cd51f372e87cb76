"""What each lane gets of a full pool."""

import time

from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now
from blackbox.tree import with_settings

FAIR_TREE = {
    "lanes": {
        "short": {"weight": 1},
        "long": {"weight": 2},
        "web": {"weight": 3, "lanes": {"search": {"weight": 2}, "ads": {"weight": 1}}},
    }
}
LENGTHS_MS = {
    "short": (50, 80),
    "long": (500, 1500),
    "web/search": (50, 600),
    "web/ads": (200, 200),
}
GROUPS_TREE = {
    "lanes": {
        "batch": {"weight": 1},
        "web": {"weight": 3, "lanes": {"search": {"weight": 2}, "ads": {"weight": 1}}},
    }
}
PAIR_TREE = {"lanes": {"early": {"weight": 1}, "late": {"weight": 1}}}


def _share(stage: Stage, seconds: float) -> None:
    stage.found()
    for lane, lengths_ms in LENGTHS_MS.items():
        stage.load.keep_backlog(lane, 80_000 // sum(lengths_ms), lengths_ms)
    stage.wait(5)
    since = now()
    time.sleep(seconds)
    stage.recorder.mark("backlogged", since=since, tree=FAIR_TREE)


@scenario(tree=FAIR_TREE)
def shares(stage: Stage) -> None:
    """Four backlogged lanes with tasks of unlike lengths, judged over 30 s."""
    _share(stage, 30)


@scenario(tree=FAIR_TREE, by_default=False)
def shares_ten_minutes(stage: Stage) -> None:
    """The same, over the promised 10 minutes."""
    _share(stage, 600)


@scenario(tree=GROUPS_TREE)
def leftovers(stage: Stage) -> None:
    """What a lane leaves goes to its sibling, and what a capped group leaves goes up the tree."""
    stage.found()
    stage.store([stage.tasks.synthetic("web/search", 55_000) for _ in range(4)])
    for lane in ("batch", "web/ads"):
        stage.load.keep_backlog(lane, 150, (400, 1000))
    stage.hold_due({"web/search": 4, "web/ads": 26, "batch": 10})
    stage.apply(with_settings(GROUPS_TREE, "web", cap=16))
    stage.hold_due({"web/search": 4, "web/ads": 12, "batch": 24})


@scenario(tree=PAIR_TREE)
def waking(stage: Stage) -> None:
    """A lane has the pool to itself, then another wakes, then weights change. Nothing is owed."""
    stage.found()
    stage.load.keep_backlog("early", 200, (400, 1000))
    stage.hold_due({"early": 40})
    stage.load.keep_backlog("late", 200, (400, 1000))
    stage.hold_due({"early": 20, "late": 20})
    stage.apply(with_settings(PAIR_TREE, "late", weight=3))
    stage.hold_due({"early": 10, "late": 30})


@scenario(tree={"lanes": {"huge": {"weight": 3600}, "tiny": {"weight": 1}}})
def lopsided(stage: Stage) -> None:
    """At 3600 to 1 on a full pool, the small lane is due 11 ms a second, and must be served."""
    stage.found()
    stage.load.keep_backlog("huge", 200, (400, 1000))
    stage.wait(3)
    ids = stage.store_promptly([stage.tasks.synthetic("tiny", 10) for _ in range(5)], within_s=30)
    stage.finish(ids)
