"""Fills a running pool with commands, and times the starts of teams that are under their share.

It replaces the pool's lanes. ALLOT_TOKEN must be the admin token, and ALLOT_CA the pool's
certificate. Twelve teams keep backlogs, some send a trickle of tasks each, and one is silent but
for its jobs. Times are in ms, as median / p90 / p99 / longest. It exits with 1 on a wrong answer.
To report on the seconds after faults, --save the run, and --read it with those windows.
"""

import argparse
import json
import os
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from blackbox.starts import figures, habits, pollers
from blackbox.starts.habits import Outcome
from blackbox.starts.plain import PlainClient, Site
from blackbox.starts.team import Membership, Team

BACKLOGS = [f"backlog-{number}" for number in range(1, 13)]
SILENT = "silent"
POLLING = "polling"
TRICKLES_OF_A_KIND = 3
# The silent team's share of the pool is this much larger than its job.
SHARE_TO_SPARE = 1.25
LARGEST_SHARE = 0.95
PEERS_PINGED = 8
PINGS_OF_EACH = 25
PING_EVERY_S = 0.02
WRONG_ANSWERS_SHOWN = 20


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("blackbox/starts", description=__doc__)
    add = parser.add_argument
    add("urls", nargs="*", metavar="URL", help="peers; the last ones are kept unused for the jobs")
    add("--report-host", default=socket.gethostname(), help="this machine, for commands' datagrams")
    add("--seconds", type=int, default=360, help="the length of the run; default 360")
    add("--window", nargs="+", metavar="FROM-TO", help="seconds to report on; default 60 on")
    add("--jobs-at", type=int, nargs="*", default=[130, 240, 350], metavar="SECOND")
    add("--job", type=int, metavar="TASKS", help="default: a fifth of the slots")
    add("--job-ms", type=int, default=habits.JOB_TASK_MS, help="the length of a job's tasks")
    add("--backlog-ms", type=int, nargs=2, default=[50, 30_000], metavar=("LEAST", "MOST"))
    add("--sleep", action="store_true", help="commands sleep, and do not compute")
    add("--via", nargs="+", choices=habits.WAYS, default=["http"], help=habits.WAYS_HELP)
    add("--per-s", type=float, default=5, help="the tasks a second of each trickle; default 5")
    add("--polls-at", type=int, metavar="SECOND", help="a team then polls for a minute")
    add("--pollers", type=int, default=1000, help="that team's clients; default 1000")
    add("--save", type=Path, metavar="FILE", help="write every task's times, as JSON")
    add("--read", type=Path, metavar="FILE", help="report on a saved run, and run nothing")
    options = parser.parse_args()
    if not options.read and len(options.urls) <= len(options.jobs_at):
        parser.error("give a URL for each job, and at least one more")
    return options


def main() -> int:
    options = arguments()
    if options.read:
        saved = json.loads(options.read.read_text())
        report(options, list(map(Outcome.from_json, saved["teams"])), saved["began"])
        return 0
    return run(options)


def run(options: argparse.Namespace) -> int:
    in_use = len(options.urls) - len(options.jobs_at)
    site = Site(options.urls[:in_use], os.environ.get("ALLOT_CA"))
    admin = PlainClient(site, os.environ["ALLOT_TOKEN"], habits.BULK_LIMIT_S)
    peers = admin.call("GET", "/v1/peers")["peers"]
    slots = sum(peer["slots"] for peer in peers)
    job_size = options.job or slots // 5
    trickles = {f"{via}-{n + 1}": via for via in options.via for n in range(TRICKLES_OF_A_KIND)}
    tokens = make_teams(admin, [*BACKLOGS, *trickles, POLLING], job_size / slots)

    began = time.time()
    until = began + options.seconds
    print(f"{len(peers)} peers, {slots} slots; second 0 is Unix time {began:.1f}", flush=True)
    backlog = partial(habits.backlog, waiting=slots // 4, lengths_ms=options.backlog_ms)
    plans: dict[str, Callable[[Team], None]] = {
        lane: partial(backlog, until=until) for lane in BACKLOGS
    }
    for lane, via in trickles.items():
        plans[lane] = partial(habits.trickle, via=via, per_s=options.per_s, until=until)
    if options.polls_at is not None:
        since = began + options.polls_at
        plans[POLLING] = partial(pollers.poll, clients=options.pollers, since=since)
    cold = dict(zip((began + s for s in options.jobs_at), options.urls[in_use:], strict=True))
    plans[SILENT] = partial(
        habits.jobs, size=job_size, length_ms=options.job_ms, times_and_urls=cold
    )

    host = socket.gethostbyname(options.report_host)
    with ProcessPoolExecutor(len(plans)) as processes:
        playing = [
            processes.submit(
                habits.play,
                Membership(
                    site,
                    lane,
                    tokens[lane],
                    host,
                    not options.sleep,
                    trickles.get(lane) != "jobless",
                ),
                habit,
                until,
                cancel=lane in BACKLOGS or (lane == SILENT and options.job_ms > 60_000),
            )
            for lane, habit in plans.items()
        ]
        habits.sleep_until(began + options.seconds / 2)
        trips = round_trips_s(site)
        outcomes = [team.result() for team in playing]

    report(options, outcomes, began)
    print(f"GET /healthz: {figures.spread(trips)}")
    wrong = [line for outcome in outcomes for line in outcome.wrong]
    wrong += ledger_faults(admin)
    tasks = sum(len(outcome.starts) for outcome in outcomes)
    print(f"{tasks} tasks, {len(wrong)} wrong answers", *wrong[:WRONG_ANSWERS_SHOWN], sep="\n")
    if options.save:
        options.save.write_text(json.dumps({"began": began, "teams": list(map(asdict, outcomes))}))
    return 1 if wrong else 0


def make_teams(admin: PlainClient, equals: list[str], job_part: float) -> dict[str, str]:
    share = min(LARGEST_SHARE, SHARE_TO_SPARE * job_part)
    weights = dict.fromkeys(equals, 1.0) | {SILENT: round(len(equals) * share / (1 - share), 2)}
    lanes = {lane: {"weight": weight} for lane, weight in weights.items()}
    admin.call("PUT", "/v1/lanes?force=true", {"lanes": lanes})
    run = time.time_ns()
    return {
        lane: admin.call("POST", "/v1/tokens", {"name": f"{lane}-{run}", "lane": lane})["token"]
        for lane in lanes
    }


def round_trips_s(site: Site) -> list[float]:
    """To peers that answer at once, under the load. They make most of a start's floor."""
    trips = []
    for _ in range(PEERS_PINGED):
        client = PlainClient(site, "")
        client.call("GET", "/healthz")
        for _ in range(PINGS_OF_EACH):
            time.sleep(PING_EVERY_S)
            sent = time.time()
            client.call("GET", "/healthz")
            trips.append(time.time() - sent)
    return trips


def ledger_faults(admin: PlainClient) -> list[str]:
    audit = admin.call("GET", "/v1/ledger")
    excess = audit["spent_ms"] + audit["held_ms"] - audit["minted_ms"]
    return [f"spent plus held exceeds minted by {excess} ms"] if excess > 0 else []


def report(options: argparse.Namespace, outcomes: list[Outcome], began: float) -> None:
    for window in options.window or [f"60-{options.seconds}"]:
        first, last = (began + float(second) for second in window.split("-"))
        for via in options.via:
            lanes = [
                [start for start in team.starts if first <= start.sent < last]
                for team in outcomes
                if team.lane.startswith(via)
            ]
            print(figures.waits(f"trickle by {via}, {window} s", lanes))
    for team in outcomes:
        if team.lane == SILENT:
            print(*figures.each_job(team.starts, began), sep="\n")
    print(figures.cpu_shares([team.starts for team in outcomes if team.lane in BACKLOGS]))


if __name__ == "__main__":
    sys.exit(main())
