"""Fills a running pool with commands, and times the starts of teams that are under their share.

It replaces the pool's lanes. ALLOT_TOKEN must be the admin token, and ALLOT_CA the pool's
certificate. Twelve teams keep backlogs, some send a trickle of tasks each, and one is silent but
for its jobs. Times are in ms, as median / p90 / p99 / longest. It exits with 1 on a wrong answer.
To report on the seconds after faults, --save the run, and --read it with those windows.

With --phases, sixty teams go through a site's day instead, and their shares are checked too. It
prints a timetable. The faults are yours to make, by that or by --at.
"""

import argparse
import json
import os
import random
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from functools import partial
from pathlib import Path

from blackbox.starts import figures, habits, phases, pollers
from blackbox.starts.habits import Outcome
from blackbox.starts.plain import PlainClient, Site
from blackbox.starts.team import Membership, Start, Team

BACKLOGS = [f"backlog-{number}" for number in range(1, 13)]
BACKLOG_PROCESSES = 60
SILENT = "silent"
POLLING = "polling"
TRICKLES_OF_A_KIND = 3
# The silent team's share of the pool is this much larger than its job.
SHARE_TO_SPARE = 1.25
LARGEST_SHARE = 0.95
LEAST_WAITING = 20
MOST_TOKENS = 100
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
    add("--phases", action="store_true", help="go through " + ", ".join(phases.DAY))
    add("--scale", type=float, default=1, help="multiplies the lengths of phases and long tasks")
    add(
        "--lasts",
        nargs="+",
        action="extend",
        default=[],
        metavar="PHASE=SECONDS",
        help="0 skips a phase",
    )
    add("--teams", type=int, default=60, help="the backlogged teams of --phases; default 60")
    add("--at", nargs=2, action="append", default=[], metavar=("PHASE", "COMMAND"))
    add("--save", type=Path, metavar="FILE", help="write every task's times, as JSON")
    add("--read", type=Path, metavar="FILE", help="report on a saved run, and run nothing")
    options = parser.parse_args()
    options.lasts = {name: int(s) for name, _, s in (x.partition("=") for x in options.lasts)}
    if options.phases:
        options.jobs_at = []
        options.seconds = phases.timetable(0, options.scale, options.lasts)["rapid"].until
    named = [*options.lasts, *(name for name, _ in options.at)]
    if any(not options.phases or name not in phases.DAY for name in named):
        parser.error("--at and --lasts need --phases, and the name of one of them")
    if not options.read and len(options.urls) <= len(options.jobs_at):
        parser.error("give a URL for each job, and at least one more")
    return options


def main() -> int:
    options = arguments()
    if options.read:
        saved = json.loads(options.read.read_text())
        unfair = report(options, list(map(Outcome.from_json, saved["teams"])), saved["began"])
        print(*unfair, sep="\n")
        return 1 if unfair else 0
    return run(options)


def run(options: argparse.Namespace) -> int:
    in_use = len(options.urls) - len(options.jobs_at)
    site = Site(options.urls[:in_use], os.environ.get("ALLOT_CA"))
    admin = PlainClient(site, os.environ["ALLOT_TOKEN"], habits.BULK_LIMIT_S)
    peers = admin.call("GET", "/v1/peers")["peers"]
    slots = sum(peer["slots"] for peer in peers)
    job_size = options.job or slots // 5
    trickles = {f"{via}-{n + 1}": via for via in options.via for n in range(TRICKLES_OF_A_KIND)}
    backlogs = phases.weights(options.teams) if options.phases else dict.fromkeys(BACKLOGS, 1.0)
    modest = dict.fromkeys(trickles, phases.TRICKLE_WEIGHT if options.phases else 1.0)
    tokens = make_teams(admin, backlogs | modest | {POLLING: 1.0}, job_size / slots)

    began = time.time()
    until = began + options.seconds
    print(f"{len(peers)} peers, {slots} slots; second 0 is Unix time {began:.1f}", flush=True)
    day = phases.timetable(began, options.scale, options.lasts) if options.phases else {}
    for phase in day.values():
        print(f"{phase.name} begins at second {phase.since - began:.0f}", flush=True)
    plans: dict[str, Callable[[Team], None]] = {}
    for lane, weight in backlogs.items():
        plans[lane] = partial(
            habits.backlog,
            waiting=max(LEAST_WAITING, round(3 * slots * weight / sum(backlogs.values()))),
            lengths_ms=partial(phases.lengths_ms, day["quickening"].since, options.scale)
            if day
            else partial(tuple, options.backlog_ms),
            since=day["surge"].since + random.uniform(0, options.scale * phases.ARRIVE_OVER_S)
            if day
            else began,
            until=until,
        )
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
    parts = {
        lane: habits.Part(
            Membership(
                site, lane, tokens[lane], host, not options.sleep, trickles.get(lane) != "jobless"
            ),
            habit,
            cancels=lane in backlogs or (lane == SILENT and options.job_ms > 60_000),
        )
        for lane, habit in plans.items()
    }
    bulk = [parts.pop(lane) for lane in backlogs]
    groups = [bulk[first::BACKLOG_PROCESSES] for first in range(min(len(bulk), BACKLOG_PROCESSES))]
    groups += [[part] for part in parts.values()]
    with ProcessPoolExecutor(len(groups)) as processes:
        playing = [processes.submit(habits.play, group, until) for group in groups]
        wrong: list[str] = []
        due = [(name, command) for name, command in options.at if options.lasts.get(name) != 0]
        faults = [phases.run_at(day[name], command, wrong) for name, command in due]
        habits.sleep_until(began + options.seconds / 2)
        trips = round_trips_s(site)
        outcomes = [team for group in playing for team in group.result()]
    for fault in faults:
        fault.join()

    wrong += report(options, outcomes, began)
    print(f"GET /healthz: {figures.spread(trips)}")
    wrong += [line for outcome in outcomes for line in outcome.wrong]
    wrong += ledger_faults(admin)
    tasks = sum(len(outcome.starts) for outcome in outcomes)
    print(f"{tasks} tasks, {len(wrong)} wrong answers", *wrong[:WRONG_ANSWERS_SHOWN], sep="\n")
    if options.save:
        options.save.write_text(json.dumps({"began": began, "teams": list(map(asdict, outcomes))}))
    return 1 if wrong else 0


def make_teams(admin: PlainClient, others: dict[str, float], job_part: float) -> dict[str, str]:
    share = min(LARGEST_SHARE, SHARE_TO_SPARE * job_part)
    weights = others | {SILENT: round(sum(others.values()) * share / (1 - share), 2)}
    lanes = {lane: {"weight": weight} for lane, weight in weights.items()}
    admin.call("PUT", "/v1/lanes?force=true", {"lanes": lanes})
    run = time.time_ns()
    return {
        lane: admin.call("POST", "/v1/tokens", {"name": f"{lane}-{run}", "lane": lane})["token"]
        # A large pool makes about five tokens a second, so its small teams share the admin's.
        if len(lanes) <= MOST_TOKENS or weights[lane] >= 1
        else os.environ["ALLOT_TOKEN"]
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


def report(options: argparse.Namespace, outcomes: list[Outcome], began: float) -> list[str]:
    """Returns what is wrong with the shares."""
    if options.phases and not options.window:
        day = phases.timetable(began, options.scale, options.lasts)
        return report_day(day, phases.weights(options.teams), outcomes)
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
    if not options.phases:
        print(figures.cpu_shares([team.starts for team in outcomes if team.lane in BACKLOGS]))
    return []


def report_day(
    day: dict[str, phases.Phase], weights: dict[str, float], outcomes: list[Outcome]
) -> list[str]:
    def shares(since: float, until: float, *, at_end: bool = False) -> tuple[str, float]:
        credit = slots_completed if at_end else figures.slots_held
        slots = {
            team.lane: credit(team.starts, since, until)
            for team in outcomes
            if team.lane in weights
        }
        error = figures.share_error(slots, weights)
        worst = "none is due enough to judge" if error is None else f"the worst is {error:.1%} off"
        return f"backlogs hold {sum(slots.values()):.0f} slots, and {worst}", error or 0

    for phase in (phase for phase in day.values() if phase.until > phase.since):
        lanes = [
            [start for start in team.starts if phase.since <= start.sent < phase.until]
            for team in outcomes
            if team.lane.startswith(habits.WAYS)
        ]
        starts = sum(
            phase.since <= start.ran_from < phase.until and bool(start.reported)
            for team in outcomes
            for start in team.starts
        )
        target = f" (target for the p99: {phase.target_ms})" if phase.target_ms else ""
        print(figures.waits(phase.name + target, lanes))
        print("  slow starts:", figures.slow_stages(start for lane in lanes for start in lane))
        rate = starts / (phase.until - phase.since)
        print(f"  {rate:.0f} starts a second; {shares(phase.since, phase.until)[0]}")
    surge, steady, end = day["surge"].since, day["steady"].since, day["rapid"].until
    unfair = []
    for since, until in (surge, min(end, surge + phases.JUDGED_FROM_S)), (steady, end):
        if until == since:
            continue
        words, error = shares(since, until)
        span = (
            f"in the {until - since:.0f} s from the {'surge' if since == surge else 'steady phase'}"
        )
        print(f"{span}, {words}")
        print(f"  with tasks credited as they end, {shares(since, until, at_end=True)[0]}")
        if round(until - since) >= phases.JUDGED_FROM_S and error > phases.MOST_SHARE_ERROR:
            unfair.append(f"a team is {error:.1%} off its share {span}")
    return unfair


def slots_completed(starts: list[Start], since: float, until: float) -> float:
    charges_ms = (start.charged_ms for start in starts if since <= start.ran_until < until)
    return sum(charges_ms) / 1000 / (until - since)


if __name__ == "__main__":
    sys.exit(main())
