"""What holds a task back besides its share: a device, an earlier job, a job's limit, a cordon."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import Use, peak
from blackbox.history import History
from blackbox.record import Effect
from blackbox.tasks import DEVICE


def _use(life: list[Effect], size: float = 1) -> Use:
    return life[0].at, life[-1].at, size


def devices_are_not_shared(history: History) -> Iterator[str]:
    """A command gets the devices that it asked for, and has them alone for as long as it lives."""
    users: dict[tuple[str, str], list[Use]] = defaultdict(list)
    for life in history.lives.values():
        wanted = history.first_try(life[0].key).request.get("devices", {}).get("gpu", 0)
        named = {effect.phase for effect in life if effect.phase.startswith(DEVICE)}
        if life[-1].phase == "end" and len(named) != wanted:
            yield f"task {life[0].id} asked for {wanted} devices, and got {sorted(named)}"
        for name in named:
            users[life[0].host, name].append(_use(life))
    for (host, name), uses in users.items():
        count, at = peak(uses)
        if count > 1:
            yield f"{count} tasks had {name} of {host} at {history.when(at)}"


def gpu_label_is_a_device(history: History) -> Iterator[str]:
    """The label counts as one device for each slot, whatever the speed of those who hold them."""
    slots = {history.peer_hosts[id]: peer["slots"] for id, peer in history.members.items()}
    users: dict[str, list[Use]] = defaultdict(list)
    for life in history.lives.values():
        request = history.first_try(life[0].key).request
        if "gpu" in request.get("needs", []):
            users[life[0].host].append(_use(life, request.get("slots", 1)))
    for host, uses in users.items():
        count, at = peak(uses)
        if count > slots[host]:
            yield f"{host} has {slots[host]} GPU slots, and {count} were held at {history.when(at)}"


def after_is_kept(history: History) -> Iterator[str]:
    """A task starts once the jobs before it have succeeded. Else it is cancelled, and says why."""
    jobs = history.jobs
    for task in history.finished.values():
        after = history.request(task).get("after", [])
        earlier = [each for job in after for each in jobs.get(job, [])]
        failed = {each["job"] for each in earlier if each["state"] != "succeeded"}
        starts = history.starts.get(task["key"], [])
        if failed:
            says_why = any(job in task["result"].get("reason", "") for job in failed)
            if starts or task["state"] != "cancelled" or not says_why:
                yield f"{sorted(failed)} did not succeed, and yet: {task}"
        elif after and task["state"] == "cancelled":
            yield f"{after} succeeded, and yet: {task}"
        elif after and starts:
            ends = (life[-1] for each in earlier if (life := history.recorded_life(each)))
            if (last := max(ends, key=lambda effect: effect.at)).at > starts[0].at:
                yield f"task {task['id']} started {last.at - starts[0].at:.2f} s before {last}"


def job_limit_holds(history: History) -> Iterator[str]:
    """By the commands' own clocks. An attempt on a peer that was lost may overlap the next."""
    for job, tasks in history.jobs.items():
        if limit := history.request(tasks[0]).get("max_running"):
            lives = filter(None, (history.recorded_life(task) for task in tasks))
            count, at = peak(map(_use, lives))
            if count > limit:
                yield f"{job} may run {limit} tasks, and ran {count} at {history.when(at)}"


def cordoned_peer_starts_nothing(history: History) -> Iterator[str]:
    for window in history.marks("cordoned"):
        for start in itertools.chain.from_iterable(history.starts.values()):
            if start.host == window.data["host"] and window.data["since"] < start.at < window.at:
                yield f"task {start.id} started on {start.host} at {history.when(start.at)}"
