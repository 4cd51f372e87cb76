"""How each kind of team sends its tasks. Only backlogs share a process."""

import math
import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import allot

from blackbox.record import Json
from blackbox.starts.plain import PlainClient
from blackbox.starts.team import Membership, Start, Submit, Team

WAYS = ("http", "python", "keyed", "jobless")
WAYS_HELP = (
    "how trickles are sent: by plain HTTP, by the Python client, by that with keys of their own,"
    " or so and in no job"
)
TOP_UP_EVERY_S = 0.5
JOB_TASK_MS = 500
TASKS_PER_REQUEST = 2_000
CONNECT_AHEAD_S = 1.0
BULK_LIMIT_S = 15.0
# No send waits for an earlier one's answer, even through a stall of a minute.
SENDS_AT_ONCE = 300


@dataclass(frozen=True)
class Outcome:
    lane: str
    starts: list[Start]
    wrong: list[str]

    @staticmethod
    def from_json(saved: Json) -> "Outcome":
        return Outcome(saved["lane"], [Start(**start) for start in saved["starts"]], saved["wrong"])


@dataclass(frozen=True)
class Part:
    given: Membership
    habit: Callable[[Team], None]
    cancels: bool


def play(parts: list[Part], until: float) -> list[Outcome]:
    def play_one(part: Part) -> Outcome:
        team = Team(part.given)
        part.habit(team)
        sleep_until(until)
        wrong = team.wrong_answers(cancel=part.cancels)
        return Outcome(part.given.lane, list(team.starts.values()), wrong)

    random.seed()
    with ThreadPoolExecutor(len(parts)) as threads:
        return list(threads.map(play_one, parts))


def backlog(
    team: Team,
    *,
    waiting: int,
    lengths_ms: Callable[[], Sequence[float]],
    since: float,
    until: float,
) -> None:
    sleep_until(since)
    client = PlainClient(team.given.site, team.given.token, BULK_LIMIT_S)
    while time.time() < until:
        lacking = min(TASKS_PER_REQUEST, waiting - (len(team.starts) - team.reports))
        if lacking > 0:
            lengths = lengths_ms()
            team.send(client.submit, [team.task(log_uniform(*lengths)) for _ in range(lacking)])
        time.sleep(random.uniform(0, 2 * TOP_UP_EVERY_S))


def trickle(team: Team, *, via: str, per_s: float, until: float) -> None:
    given = team.given
    plain = PlainClient(given.site, given.token).submit
    submit = plain if via == "http" else official_client(given, keeps_keys=via != "python")
    with ThreadPoolExecutor(SENDS_AT_ONCE) as threads:
        sends = []
        due = time.time()
        while (due := due + random.expovariate(per_s)) < until:
            sleep_until(due)
            sends.append(threads.submit(team.send, submit, [team.task(log_uniform(20, 200))]))
        for send in sends:
            send.result()


def jobs(team: Team, *, size: int, length_ms: float, times_and_urls: dict[float, str]) -> None:
    """Each job goes through a peer of its own, which nobody else calls."""
    for due, url in times_and_urls.items():
        client = PlainClient(replace(team.given.site, urls=[url]), team.given.token, BULK_LIMIT_S)
        tasks = [team.task(length_ms) for _ in range(size)]
        sleep_until(due - CONNECT_AHEAD_S)
        client.connect()
        sleep_until(due)
        for first in range(0, size, TASKS_PER_REQUEST):
            team.send(client.submit, tasks[first : first + TASKS_PER_REQUEST])


def official_client(given: Membership, *, keeps_keys: bool) -> Submit:
    """It may make up the keys itself, as for most users, so the command names the task."""
    changes = {} if keeps_keys else {"key": None}
    client = allot.Client(given.site.urls, given.token, ca_file=given.site.ca_file, patience_s=120)

    def submit(tasks: list[Json]) -> list[str]:
        requests = [allot.TaskRequest(**(task | changes)) for task in tasks]
        return [submission.id or "" for submission in client.submit(requests)]

    return submit


def log_uniform(least: float, most: float) -> float:
    return math.exp(random.uniform(math.log(least), math.log(most)))


def sleep_until(due: float) -> None:
    time.sleep(max(0, due - time.time()))
