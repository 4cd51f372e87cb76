"""What commands that beat on each of their machines show of attempts, output, files and charges."""

import base64
import hashlib
import itertools
import math
from collections import Counter
from collections.abc import Iterator

from blackbox.checks.recovery import FREEZE_S, SIGNAL_S
from blackbox.history import History, span
from blackbox.record import Call, Effect, Json
from blackbox.tasks import BEAT_S, is_witness
from blackbox.tree import is_under, setting

# A witness that is silent for longer is frozen or gone, and not just waiting for a CPU.
STILL_S = 8.0
WORTH_A_WAIT_S = 60.0
# A task on several machines waits so long from when it stands still.
GANG_WAIT_S = 45.0 - FREEZE_S
KEPT_AFTER_S = 5.0
BACK_WITHIN_S = 12.0
# Faults after which no process of the host may go on.
FATAL = ("power-off", "wipe", "terminate", "drain")


def _witnesses(history: History) -> Iterator[Json]:
    return (task for task in history.finished.values() if is_witness(history.request(task)))


def _name(task: Json) -> str:
    return f"{task['id']} {task['key']} {task['result']['attempt']}"


def _ran(task: Json) -> bool:
    return task["state"] in ("succeeded", "failed")


def attempts_never_overlap(history: History) -> Iterator[str]:
    """On all its machines, an attempt stands still for good before the next starts."""
    for starts in history.starts.values() if history.common_clock else []:
        for start, again in itertools.pairwise(starts):
            last = history.lives[start.id, start.attempt][-1]
            if start.attempt < again.attempt and again.at < last.at and start.id in history.stored:
                yield f"{last} came {last.at - again.at:.2f} s after {again}"


def _awake_s(effects: list[Effect]) -> float:
    gaps = (later.at - effect.at for effect, later in itertools.pairwise(effects))
    return math.fsum(gap for gap in gaps if gap < STILL_S)


def ended_task_stands_still(history: History) -> Iterator[str]:
    """Once a client has seen its result. A cancelled one may use up its silent peer's lease."""
    for task in _witnesses(history):
        seen = history.seen_finished(task)
        for start in history.starts.get(task["key"], []):
            late = [e for e in history.lives[start.id, start.attempt] if e.at > seen]
            if late and (task["state"] != "cancelled" or _awake_s(late) > FREEZE_S + SIGNAL_S):
                yield f"{late[-1]} came {late[-1].at - seen:.1f} s after it was {task['state']}"


def _given_up(history: History) -> Iterator[tuple[Json, list[Effect], float]]:
    """Each attempt that the pool took for lost, with a time by which it had."""
    for task in _witnesses(history):
        starts = history.starts.get(task["key"], [])
        ends = [again.at for again in starts[1:]]
        ends += [history.seen_finished(task)] * (task["state"] == "lost")
        for start, end in zip(starts, ends, strict=False):
            yield task, history.lives[start.id, start.attempt], end


def _befell(history: History, life: list[Effect], until: float, *kinds: str) -> list[float]:
    hosts = {effect.host for effect in life}
    marks = (mark for mark in history.marks(*kinds) if mark.data["host"] in hosts)
    return [mark.at for mark in marks if life[0].at < mark.at < until]


def long_task_is_kept(history: History) -> Iterator[str]:
    """A run of over a minute is given up only if its processes are gone, or its wait is over."""
    for task, life, ended in _given_up(history):
        # It may have gone on for a lease's length after its peer fell silent.
        age_s = _awake_s(life) - FREEZE_S - SIGNAL_S
        several = "machines" in history.request(task)
        fatal = (*FATAL, "kill") if several else FATAL
        if age_s < WORTH_A_WAIT_S or setting(history.tree, task["lane"], "lost_after") is not None:
            continue
        waited_s = ended - life[-1].at
        wait_s = GANG_WAIT_S - FREEZE_S if several else age_s
        if waited_s < wait_s and not _befell(history, life, ended, *fatal):
            yield f"after over {age_s:.0f} s, {life[-1]} was waited for {waited_s:.0f} s: {task}"


def _is_back_soon(history: History, host: str, died: float) -> bool:
    """Whether its next process was a member in time, and nothing else befell it around then."""
    removed = [loss for loss in history.removals if loss.host == host and loss.at > died]
    if not removed or (first := min(removed, key=lambda loss: loss.at)).at > died + BACK_WITHIN_S:
        return False
    for mark in history.marks("fault"):
        near = died - 2 * BACK_WITHIN_S < mark.at < first.at + BACK_WITHIN_S
        if near and host in mark.data["hosts"] and not died - 1 < mark.at <= died:
            return False
    views = (view for view in history.replies("/v1/peers") if view.answered == first.at)
    return any(history.hosts[p["address"]] == host for v in views for p in v.reply["peers"])


def task_outlives_a_crash(history: History) -> Iterator[str]:
    """A run of over 5 s goes on if its killed peer is soon replaced."""
    for task, life, ended in _given_up(history):
        if "machines" in history.request(task) or _befell(history, life, ended, *FATAL):
            continue
        for died in _befell(history, life, ended, "kill"):
            ran_until_then = abs(life[-1].at - died) < SIGNAL_S and life[-1].phase == "beat"
            old = died - life[0].at > KEPT_AFTER_S + SIGNAL_S
            if old and ran_until_then and _is_back_soon(history, life[0].host, died):
                yield f"{life[0]} did not outlive the crash at {history.when(died)}: {task}"


def every_machine_ran(history: History) -> Iterator[str]:
    """The recorded attempt ran to its end on as many machines as it asked for, and names them."""
    for task in filter(_ran, _witnesses(history)):
        done = sorted(e.host for e in history.recorded_life(task) if e.phase == "done")
        named = sorted(set(task["result"].get("host", "").split(",")))
        if done != named or len(done) != history.request(task).get("machines", 1):
            yield f"it ran to its end on {done}: {task}"


def _outputs(history: History) -> Iterator[tuple[Json, Call, bytes]]:
    """Each read of a witness's output, with its last call. Only the fetcher reads on to the end."""
    reads: dict[tuple[str, float], tuple[Json, Call, bytes]] = {}
    for call in (call for call in history.calls if call.path.endswith("/output")):
        task = history.finished.get(call.path.split("/")[3])
        if task and is_witness(history.request(task)):
            read = task["id"], 0 if call.actor == "fetcher" else call.sent
            before = reads[read][2] if read in reads else b""
            reads[read] = task, call, before + base64.b64decode(call.reply.get("bytes", ""))
    return iter(reads.values())


def output_is_whole(history: History) -> Iterator[str]:
    """Each read has one attempt's lines with no gap, and a finished task's has them all."""
    for task, call, text in _outputs(history):
        if call.status != 200:
            only_on_peer = task["result"].get("long_output", {}).get("place") == "peer"
            if call.actor == "fetcher" and not only_on_peer:
                yield f"{history.cite(call)} gave {call.reply} for {task}"
            continue
        attempt = call.reply["attempt"]
        name = f"{task['id']} {task['key']} {attempt}"
        # The last line may be half written.
        *lines, _ = text.decode().split("\n")
        printed = Counter[str]()
        for line in (line for line in lines if line != name):
            host = line.removeprefix(name).strip().partition(" ")[0]
            if line != f"{name} {host} {printed[host]}":
                yield f"{history.cite(call)} has '{line}' after {printed[host]} lines of {host}"
                break
            printed[host] += 1
        life = history.lives.get((task["id"], attempt), [])
        beats = Counter(effect.host for effect in life if effect.phase == "beat")
        is_all = _ran(task) and attempt == task["result"]["attempt"] and call.reply["ended"]
        if call.actor == "fetcher" and not is_all:
            yield f"{history.cite(call)} is not the whole recorded attempt of {task}"
        elif is_all and printed != beats:
            yield f"{history.cite(call)} has the lines {dict(printed)} of {dict(beats)}"


def files_are_the_recorded_ones(history: History) -> Iterator[str]:
    """A witness's file names the recorded attempts of the tasks whose files it got, and its own."""
    sets = {c.path.split("/")[-1]: c for c in history.calls if c.path.startswith("/v1/files/sets/")}
    for task in filter(_ran, _witnesses(history)) if sets else []:
        sources = [each["job"] for each in history.request(task).get("input_from", [])]
        inputs = [t for job in sources for t in sorted(history.jobs[job], key=lambda t: t["key"])]
        text = "".join(f"{_name(each)}\n" for each in [*inputs, task])
        read = sets.get(task["result"].get("files"))
        entries = read.reply.get("entries", []) if read else []
        if [e.get("pieces") for e in entries] != [[hashlib.sha256(text.encode()).hexdigest()]]:
            yield f"its file is not {text!r}, but {read and read.reply}: {task}"


def charge_is_time_awake(history: History) -> Iterator[str]:
    """A witness pays once for its beats, and not for the long spells in which it stood still."""
    for task in filter(_ran, _witnesses(history)):
        life = history.recorded_life(task)
        beats = [e.at for e in life if e.phase == "beat" and e.host == life[0].host]
        gaps = [later - beat for beat, later in itertools.pairwise(beats)]
        least_s = BEAT_S * sum(gap < 2 * BEAT_S for gap in gaps) * 0.98 - SIGNAL_S
        started, ended = span(task)
        most_s = ended - started - sum(gap - 2 * SIGNAL_S for gap in gaps if gap > STILL_S)
        # Storing its files is charged, but not a stall of its peer before that.
        stalls = history.marks("pause", "resume")
        own = [m for m in stalls if m.data["host"] == life[0].host]
        for pause, resume in itertools.pairwise(own):
            if pause.kind == "pause" and pause.at < life[-1].at < resume.at < ended + SIGNAL_S:
                most_s -= resume.at - life[-1].at - SIGNAL_S
        if not least_s <= task["result"]["charged_ms"] / 1000 / history.slots(task) <= most_s + 0.1:
            yield f"it was awake for {least_s:.1f} to {most_s:.1f} s: {task}"


def workers_keep_to_their_token(history: History) -> Iterator[str]:
    """A `bound` host has joined by a token that names a lane."""
    for mark in history.marks("bound"):
        for key in sorted({e.key for e in history.effects if e.host == mark.data["host"]}):
            if not is_under(lane := history.first_try(key).request["lane"], mark.data["lane"]):
                yield f"{key} of {lane} ran on {mark.data['host']}"


def feats(history: History) -> Counter[str]:
    """What witnesses went through, to show how much the checks had to judge."""
    counts = Counter[str]()
    for task in _witnesses(history):
        several = "machines" in history.request(task)
        counts["witnesses"] += 1
        counts["on several machines"] += several
        for start in history.starts.get(task["key"], []):
            life = history.lives[start.id, start.attempt]
            lasts = {effect.host: effect.at for effect in life}
            kills = _befell(history, life, life[-1].at - SIGNAL_S, "kill")
            removed = any(start.at < r.at < lasts.get(r.host, 0) for r in history.removals)
            counts["of those adopted"] += removed and several
            counts["others adopted after a silence"] += removed and not kills and not several
            counts["after a crash"] += bool(kills) and not several
    return counts
