"""A record, arranged for the checks: by key, by task, by feed and by incarnation."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

from blackbox.client import outcomes
from blackbox.record import AUDITOR, Call, Effect, Event, Json, LoggedStart, Mark, Pause, Speed

# Views are polled, so a removal is seen up to this long after it happened.
POLLING_LAG_S = 3.0
# A peer reads its clock once for a result and once for its run log, and may lose its CPU between.
LOG_SKEW_S = 0.1
# Results have whole milliseconds, so neighbours on one slot may seem to overlap slightly.
ROUNDING_S = 0.002
# The marks after which a peer may leave the view.
FAULTS = ("kill", "exit", "terminate", "drain", "leave", "pause", "cut", "clock")


@dataclass(frozen=True)
class Submission:
    call: Call
    request: Json
    status: str
    id: str | None


@dataclass(frozen=True)
class Sighting:
    """A task as one reply showed it."""

    call: Call
    task: Json


@dataclass(frozen=True)
class Loss:
    """A crash, or the first sight of a view without some incarnation."""

    at: float
    host: str
    incarnation: str | None = None


class Stretch(NamedTuple):
    """A time in which a run kept one speed. That of a suspended run is 0."""

    since: float
    until: float
    speed: float


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        events = list(events)
        self.calls = sorted((e for e in events if isinstance(e, Call)), key=lambda c: c.sent)
        self.effects = [e for e in events if isinstance(e, Effect)]
        self._logged_starts = [e for e in events if isinstance(e, LoggedStart)]
        self.pauses = [e for e in events if isinstance(e, Pause)]
        self.speeds = [e for e in events if isinstance(e, Speed)]
        self._marks = [e for e in events if isinstance(e, Mark)]
        (start,) = self.marks("start")
        self.began = start.at
        self.prefix: str = start.data["prefix"]
        self.tree: Json = start.data["tree"]
        self.hosts: dict[str, str] = start.data["hosts"] | {
            mark.data["address"]: mark.data["host"] for mark in self.marks("move")
        }
        # With its own peers, a run shares their clock, sees side effects and knows each fault.
        self.own_pool = bool(self.hosts)
        self.earlier_release = any(m.data.get("earlier_release") for m in self.marks("launch"))
        self.true_clocks = not self.marks("clock")
        # Whether the times in results can be set against the clients' and against each other.
        self.common_clock = self.own_pool and self.true_clocks

    def marks(self, *kinds: str) -> list[Mark]:
        return [mark for mark in self._marks if mark.kind in kinds]

    def when(self, at: float) -> str:
        return f"{at - self.began:.2f} s"

    def cite(self, call: Call) -> str:
        return f"{call.method} {call.url}{call.path} at {self.when(call.sent)}"

    def replies(self, path: str) -> list[Call]:
        return [c for c in self.calls if c.path == path and c.method == "GET" and c.status == 200]

    def closing_replies(self, path: str) -> list[Call]:
        return [call for call in self.replies(path) if call.actor == AUDITOR]

    def may_forget(self, lane: str) -> bool:
        """Whether the lane had tasks when an operator agreed to lose data, or a week passed."""
        return any(lane in mark.data["lanes"] for mark in self.marks("forced", "aged"))

    def faults_before(self, at: float) -> list[Mark]:
        return [mark for mark in self.marks(*FAULTS) if mark.at < at]

    def seen_finished(self, task: Json) -> float:
        return min(s.call.answered for s in self.sightings[task["id"]] if "result" in s.task)

    @cached_property
    def foretold(self) -> dict[str, Json]:
        """By key, how the tasks must end that do not simply run to their exit code."""
        return {mark.data["key"]: mark.data for mark in self.marks("foretold")}

    @cached_property
    def submissions(self) -> dict[str, list[Submission]]:
        """By key, in the order sent."""
        by_key = defaultdict(list)
        for call in self.calls:
            if (call.method, call.path) == ("POST", "/v1/tasks"):
                for request, outcome in zip(call.body["tasks"], outcomes(call), strict=True):
                    submission = Submission(call, request, outcome["status"], outcome.get("id"))
                    if "key" in request:
                        by_key[request["key"]].append(submission)
        return dict(by_key)

    @cached_property
    def stored(self) -> dict[str, Submission]:
        """The first acknowledgement of each task that must be kept, by id."""
        acknowledged = [
            (s.id, s)
            for tries in self.submissions.values()
            for s in tries
            if s.id and s.status in ("accepted", "duplicate")
            if not self.may_forget(s.request["lane"])
        ]
        return dict(sorted(acknowledged, key=lambda pair: -pair[1].call.answered))

    def first_try(self, key: str) -> Submission:
        return self.submissions[key][0]

    def request(self, task: Json) -> Json:
        return self.first_try(task["key"]).request

    def first_sent(self, task: Json) -> float:
        return self.first_try(task["key"]).call.sent

    def slots(self, task: Json) -> int:
        """On all its machines. A task that asks for more memory than its slots' part takes more."""
        request, peer = self.request(task), task["result"].get("peer")
        slots = int(request.get("slots", 1))
        for mark in self.marks("memory") if "memory_mb" in request else []:
            if mark.data["host"] == self.peer_hosts.get(peer):
                part_mb = mark.data["mb"] / self.members[peer]["slots"]
                slots = max(slots, math.ceil(request["memory_mb"] / part_mb))
        return slots * int(request.get("machines", 1))

    @cached_property
    def all_sightings(self) -> list[Sighting]:
        found = []
        for call in self.calls:
            if call.status == 200 and call.path == "/v1/results":
                found += [Sighting(call, task) for task in call.reply["tasks"]]
            elif call.status == 200 and call.path.startswith("/v1/tasks/"):
                found.append(Sighting(call, call.reply))
        return [s for s in found if s.task.get("key", "").startswith(self.prefix)]

    @cached_property
    def sightings(self) -> dict[str, list[Sighting]]:
        """By id, in the order asked."""
        by_id = defaultdict(list)
        for sighting in self.all_sightings:
            task = sighting.task
            if task["key"] in self.submissions and not self.may_forget(task["lane"]):
                by_id[task["id"]].append(sighting)
        return dict(by_id)

    @cached_property
    def finished(self) -> dict[str, Json]:
        """Each task with its result, by id."""
        return {
            id: sighting.task
            for id, sightings in self.sightings.items()
            for sighting in sightings
            if "result" in sighting.task
        }

    @cached_property
    def runs(self) -> list[Json]:
        """The finished tasks whose command or timer ran to its end."""
        return [t for t in self.finished.values() if t["state"] in ("succeeded", "failed")]

    @cached_property
    def starts(self) -> dict[str, list[Effect]]:
        """The starts that commands reported, by key, in the order of attempts."""
        by_key = defaultdict(list)
        for effect in sorted(self.effects, key=lambda e: e.attempt):
            if effect.phase == "start":
                by_key[effect.key].append(effect)
        return dict(by_key)

    @cached_property
    def ticks(self) -> dict[tuple[str, int], list[Effect]]:
        """What each attempt of a metered command reported, by id and attempt, in order."""
        by_run = defaultdict(list)
        for effect in self.effects:
            if effect.phase == "tick":
                by_run[effect.id, effect.attempt].append(effect)
        return dict(by_run)

    @cached_property
    def lacked_file(self) -> dict[str, set[int]]:
        """The attempts that failed for want of a file, by key."""
        by_key = defaultdict(set)
        for effect in self.effects:
            if effect.phase == "fail":
                by_key[effect.key].add(effect.attempt)
        return dict(by_key)

    @cached_property
    def _pauses_by_run(self) -> dict[tuple[str, int], list[tuple[float, float]]]:
        by_run = defaultdict(list)
        for pause in sorted(self.pauses, key=lambda pause: pause.since):
            by_run[pause.id, pause.attempt].append((pause.since, pause.until or math.inf))
        return dict(by_run)

    def pauses_of(self, id: str, attempt: int) -> list[tuple[float, float]]:
        return self._pauses_by_run.get((id, attempt), [])

    @cached_property
    def _speeds_by_run(self) -> dict[tuple[str, int], list[Speed]]:
        by_run = defaultdict(list)
        for change in sorted(self.speeds, key=lambda change: change.since):
            by_run[change.id, change.attempt].append(change)
        return dict(by_run)

    def paused_s(self, id: str, attempt: int, begin: float, end: float) -> float:
        pauses = self.pauses_of(id, attempt)
        return sum(max(0, min(until, end) - max(since, begin)) for since, until in pauses)

    def logged(self, id: str, attempt: int, since: float, until: float) -> list[Stretch]:
        """The speeds that its peer logged for an attempt between two times."""
        changes, pauses = self._speeds_by_run.get((id, attempt), []), self.pauses_of(id, attempt)
        times = [change.since for change in changes]

        def speed(at: float) -> float:
            if any(begin <= at < end for begin, end in pauses):
                return 0
            before = bisect.bisect_right(times, at)
            return changes[before - 1].speed if before else 1

        edges = {at for at in itertools.chain(times, *pauses) if since < at < until}
        pairs = itertools.pairwise([since, *sorted(edges), until])
        return [Stretch(begin, end, speed(begin)) for begin, end in pairs]

    def peer_stopped_s(self, task: Json) -> float:
        """How long its peer stood during its run, unable to start it, end it or log anything."""
        (started, ended), host = span(task), self.peer_hosts.get(task["result"]["peer"])
        marks = [mark for mark in self.marks("pause", "resume") if mark.data["host"] == host]
        stops = ((a.at, b.at) for a, b in itertools.pairwise(marks) if a.kind == "pause")
        return sum(max(0, min(until, ended) - max(since, started)) for since, until in stops)

    def log_agrees(self, task: Json, unlogged_s: float = 0) -> bool:
        """Whether its peer's log has the times and the mean speed that its result gives."""
        result, (started, ended) = task["result"], span(task)
        stretches = self.logged(task["id"], result["attempt"], started, ended)
        paused_s = self.paused_s(task["id"], result["attempt"], started, ended)
        slowed_s = sum(b - a for a, b, speed in stretches if speed < 1)
        spells = sum(under for under, _ in itertools.groupby(s.speed < 1 for s in stretches))
        errors_s = (
            paused_s - suspended_ms(task) / 1000,
            slowed_s - paused_s - result.get("slowed_ms", 0) / 1000,
            service_s(stretches) - given_s(task),
        )
        return all(abs(off) <= LOG_SKEW_S * spells + ROUNDING_S + unlogged_s for off in errors_s)

    @cached_property
    def _starters(self) -> dict[tuple[str, int], str]:
        return {(start.id, start.attempt): start.peer for start in self._logged_starts}

    def adopted_from(self, task: Json) -> Loss | None:
        """The removal of the incarnation that began its recorded run, if a later one ended it."""
        result = task["result"]
        starter = self._starters.get((task["id"], result["attempt"]), result["peer"])
        if starter == result["peer"]:
            return None
        return next((loss for loss in self.removals if loss.incarnation == starter), None)

    def stretches(self, task: Json) -> list[Stretch]:
        """The speeds of its recorded run. Empty if a kill took them from the log."""
        known = self.log_agrees(task)
        return self.logged(task["id"], task["result"]["attempt"], *span(task)) if known else []

    @cached_property
    def lives(self) -> dict[tuple[str, int], list[Effect]]:
        """All that each attempt of a command reported, by id and attempt, in order."""
        by_run = defaultdict(list)
        for effect in sorted(self.effects, key=lambda effect: effect.at):
            by_run[effect.id, effect.attempt].append(effect)
        return dict(by_run)

    def recorded_life(self, task: Json) -> list[Effect]:
        return self.lives.get((task["id"], task["result"]["attempt"]), [])

    @cached_property
    def jobs(self) -> dict[str, list[Json]]:
        """The finished tasks, by the names of their jobs."""
        by_job = defaultdict(list)
        for task in self.finished.values():
            by_job[task.get("job", "")].append(task)
        return dict(by_job)

    def hosts_of(self, start: Effect) -> set[str]:
        """An attempt on several machines may be lost before its ranks have reported."""
        earlier = self.finished.get(start.id, {}).get("earlier_attempts", [])
        told = [a.get("host", "") for a in earlier if a["attempt"] == start.attempt]
        several = "machines" in self.first_try(start.key).request
        reported = {effect.host for effect in self.lives[start.id, start.attempt]}
        return reported.union(*(hosts.split(",") for hosts in told if several))

    @cached_property
    def synthetic_starts(self) -> dict[str, list[LoggedStart]]:
        """The starts that peers logged of each finished synthetic task, by id, in order."""
        synthetic = (id for id, task in self.finished.items() if "sleep_ms" in self.request(task))
        by_id: dict[str, list[LoggedStart]] = {id: [] for id in synthetic}
        for start in sorted(self._logged_starts, key=lambda start: start.attempt):
            if start.id in by_id:
                by_id[start.id].append(start)
        return by_id

    @cached_property
    def last_members(self) -> set[str]:
        views = self.replies("/v1/peers")
        return member_ids(max(views, key=lambda view: view.reply["epoch"])) if views else set()

    @cached_property
    def members(self) -> dict[str, Json]:
        """Each incarnation that some view showed, by id."""
        return {p["id"]: p for view in self.replies("/v1/peers") for p in view.reply["peers"]}

    @cached_property
    def peer_hosts(self) -> dict[str, str]:
        return {id: self.hosts.get(p["address"], p["address"]) for id, p in self.members.items()}

    @cached_property
    def removals(self) -> list[Loss]:
        views = self.replies("/v1/peers")
        first_epochs: dict[str, int] = {}
        for view in sorted(views, key=lambda v: -v.reply["epoch"]):
            for peer in view.reply["peers"]:
                first_epochs[peer["id"]] = view.reply["epoch"]
        removals = []
        for id, epoch in first_epochs.items():
            without = (
                view.answered
                for view in views
                if view.reply["epoch"] > epoch and id not in member_ids(view)
            )
            if (at := min(without, default=math.inf)) < math.inf:
                removals.append(Loss(at, self.peer_hosts[id], id))
        return removals

    @cached_property
    def losses(self) -> list[Loss]:
        crashes = [Loss(mark.at, mark.data["host"]) for mark in self.marks("kill", "exit")]
        return crashes + self.removals

    def losses_between(self, begin: float, end: float) -> list[Loss]:
        # A pool that others run may be unreachable, and so hide a removal, for any time.
        lag_s = POLLING_LAG_S if self.own_pool else math.inf
        return [loss for loss in self.losses if begin <= loss.at <= end + lag_s]


def member_ids(view: Call) -> set[str]:
    return {peer["id"] for peer in view.reply["peers"]}


def span(task: Json) -> tuple[float, float]:
    """When its recorded run started and ended, in seconds."""
    return task["result"]["started_at_ms"] / 1000, task["result"]["finished_at_ms"] / 1000


def suspended_ms(task: Json) -> int:
    return int(task["result"].get("suspended_ms", 0))


def given_s(task: Json) -> float:
    """By its result, the length of its recorded run, with each moment counted by its speed."""
    started, ended = span(task)
    awake_s = ended - started - suspended_ms(task) / 1000
    return awake_s * float(task["result"].get("mean_speed", 1))


def service_s(stretches: Iterable[Stretch]) -> float:
    return math.fsum((until - since) * speed for since, until, speed in stretches)
