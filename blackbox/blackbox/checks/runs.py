"""What really ran, by the commands' own reports, against what the pool says ran."""

import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import Use, peak
from blackbox.history import LOG_SKEW_S, ROUNDING_S, History
from blackbox.record import Effect
from blackbox.tasks import exit_code_of, is_witness

# How long a signal, or the order to send one, may take.
KILL_S = 2.0
LOG_LAG_S = 1.5
# Speeds are logged in millionths.
SPEED_ROUNDING = 0.001


def result_is_true(history: History) -> Iterator[str]:
    ends = {(effect.key, effect.attempt) for effect in history.effects if effect.phase == "end"}
    for task in history.finished.values():
        request = history.request(task)
        if (task["lane"], task.get("job")) != (request["lane"], request.get("job")):
            yield f"{task} was sent to lane {request['lane']}, job {request.get('job')}"
    for task in history.runs:
        request, result = history.request(task), task["result"]
        if task["key"] in history.foretold:
            continue
        lacked_file = result["attempt"] in history.lacked_file.get(task["key"], ())
        code = 1 if lacked_file else exit_code_of(request)
        if (task["state"], result.get("exit_code")) != ("failed" if code else "succeeded", code):
            yield f"a task that exits with {code} has the result {task}"
        elif "command" in request and not lacked_file:
            # `output_is_whole` judges what a witness prints before that.
            output, name = result["output"], f"{task['id']} {task['key']} {result['attempt']}\n"
            named = output.endswith(name) if is_witness(request) else output == name
            if not named or result.get("stderr"):
                yield f"the output is not that of the recorded attempt: {task}"
            if history.own_pool and (task["key"], result["attempt"]) not in ends:
                yield f"the recorded attempt never ran to its end: {task}"


def ends_as_foretold(history: History) -> Iterator[str]:
    """A `foretold` mark gives a state, perhaps an exit code, and patterns for the result's text."""
    for task in history.finished.values():
        if wanted := history.foretold.get(task["key"]):
            result = task["result"]
            code = result.get("exit_code")
            if (task["state"], code) != (wanted["state"], wanted.get("exit_code", code)) or not all(
                re.search(wanted.get(text, ""), result.get(text, ""), re.DOTALL)
                for text in ("output", "reason")
            ):
                yield f"not {wanted}, but {task}"


def slots_not_exceeded(history: History) -> Iterator[str]:
    """A peer gives out no more than its slots. A slowed task counts for its part."""
    slots = {id: peer["slots"] for id, peer in history.members.items()}
    by_peer: dict[str, list[Use]] = defaultdict(list)
    for task in history.runs if history.true_clocks else []:
        slots_here = history.slots(task) / history.request(task).get("machines", 1)
        by_peer[task["result"]["peer"]] += [
            (since, until - ROUNDING_S, speed * slots_here)
            for since, until, speed in history.stretches(task)
            if since < until - ROUNDING_S
        ]
    for peer, uses in by_peer.items():
        used, at = peak(uses)
        if used > slots.get(peer, math.inf) + SPEED_ROUNDING:
            yield f"peer {peer} has {slots[peer]} slots and used {used:.2f} at {history.when(at)}"


def no_process_outlives(history: History) -> Iterator[str]:
    """On each of its machines, an attempt is silent from its peer's death until a later process
    logs that it goes on, and, before any fault, after its result."""
    for start in itertools.chain.from_iterable(history.starts.values()):
        life = history.lives[start.id, start.attempt]
        for host in sorted({effect.host for effect in life}):
            if (late_s := _late_s(history, [e for e in life if e.host == host])) > KILL_S:
                yield f"task {start.id} still ran on {host}, {late_s:.1f} s after its end"


def _late_s(history: History, life: list[Effect]) -> float:
    first, deaths = life[0], history.marks("kill", "exit")
    resumed = [until - LOG_SKEW_S for _, until in history.pauses_of(first.id, first.attempt)]
    died = [m.at for m in deaths if m.data["host"] == first.host and m.at > first.at]
    # A kill may take the last lines from the log.
    resumed += [at - LOG_LAG_S for at in died[1:]]
    silences = [(at, min((r for r in resumed if r > at), default=math.inf)) for at in died]
    if task := history.finished.get(first.id):
        seen = history.seen_finished(task)
        silences += [] if history.faults_before(seen + KILL_S) else [(seen, math.inf)]
    return max((e.at - since for since, until in silences for e in life if e.at < until), default=0)
