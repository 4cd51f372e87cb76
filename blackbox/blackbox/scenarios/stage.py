"""What every scenario shares: found a pool, tell the story, heal, and close the record."""

import random
import re
import shutil
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from blackbox.client import Client
from blackbox.load import Load
from blackbox.record import NO_REPLY, NOT_CONNECTED, Call, Json, Recorder
from blackbox.rig.peer import Build, Peer
from blackbox.rig.pool import HEAL_S, Pool, StuckError
from blackbox.tasks import Tasks
from blackbox.timing import now, wait_until, wall_clock_step_s
from blackbox.tree import leaf_shares

MOST_PEERS_WITH_CLIENTS = 7
TREE: Json = {
    "lanes": {
        "batch": {"weight": 1},
        "capped": {"weight": 1, "cap": 12},
        "web": {"weight": 3, "lanes": {"search": {"weight": 2}, "ads": {"weight": 1}}},
    }
}


@dataclass(frozen=True)
class Scenario:
    name: str
    story: Callable[["Stage"], None]
    peers: int
    # A tree of lanes, or a function that draws one from the seed.
    tree: Json
    by_default: bool
    # It needs CPUs to itself, or would take them from others.
    alone: bool


def scenario(
    peers: int = 5, tree: Json = TREE, by_default: bool = True, alone: bool = False
) -> Callable[[Callable[["Stage"], None]], Scenario]:
    def name_it(story: Callable[["Stage"], None]) -> Scenario:
        return Scenario(story.__name__.replace("_", "-"), story, peers, tree, by_default, alone)

    return name_it


class Stage:
    def __init__(self, scenario: Scenario, seed: int, build: Build, folder: Path) -> None:
        self._scenario = scenario
        self.seed = seed
        self.build = build
        self.folder = folder
        self._probes: list[threading.Thread] = []
        self.rng = random.Random(seed)
        self.tree = scenario.tree(seed) if callable(scenario.tree) else scenario.tree
        self.lanes = list(leaf_shares(self.tree))
        self.recorder = Recorder(folder / "record.jsonl")
        self.pool = Pool(build, folder, self.recorder, scenario.peers, self.tree)
        effects_file = folder / "effects"
        effects_file.touch()
        effects_file.chmod(0o666)
        self.tasks = Tasks("k", effects_file)
        self.load = Load(self.pool.client, self.pool.urls, self.tasks, seed)

    def play(self) -> None:
        self.recorder.mark(
            "start",
            scenario=self._scenario.name,
            seed=self.seed,
            prefix=self.tasks.prefix,
            tree=self.tree,
            hosts={peer.address: peer.host for peer in self.pool.peers},
        )
        try:
            self._scenario.story(self)
            self.pool.heal()
        except StuckError as error:
            self.recorder.expect("recovery", False, f"the pool goes on by itself: {error}")
        except Exception:
            self.recorder.expect("checker", False, traceback.format_exc())
        self.pool.end_faults()
        for probe in self._probes:
            probe.join()
        self.load.finish(HEAL_S)
        self._record_starts()
        step_s = wall_clock_step_s()
        what = f"times can be compared, but the host's clock was set by {step_s:.1f} s"
        self.recorder.expect("checker", abs(step_s) < 1, what)
        self.recorder.mark("finished")
        self.pool.kill(*self.pool.peers)
        # A killed peer's helpers need a moment to remove its cgroups.
        time.sleep(1)
        shutil.rmtree(self.folder / "disks", ignore_errors=True)

    def _record_starts(self) -> None:
        for effect in self.tasks.effects():
            self.recorder.add(effect)
        stored = self.load.stored()
        for peer in self.pool.peers:
            for logged in peer.logged_runs():
                if logged.id in stored:
                    self.recorder.add(logged)

    def found(self, founders: list[Peer] | None = None, only_lane: str = "") -> None:
        """Founds the pool, with clients that only watch: all results, or `only_lane`'s."""
        self.pool.found(founders or self.pool.peers)
        self.watch(only_lane)

    def watch(self, only_lane: str = "") -> None:
        urls = self.pool.urls[:MOST_PEERS_WITH_CLIENTS]
        self.load = Load(self.pool.client, urls, self.tasks, self.seed, only_lane)
        self.load.watch([only_lane] if only_lane else self.lanes)

    def begin(self) -> None:
        """Founds the pool, and lets the usual mix of clients run for a while."""
        self.found()
        self.load.mix(self.lanes)
        self.wait(3)

    def wait(self, seconds: float) -> None:
        """Waits up to a fifth longer, by the seed."""
        time.sleep(seconds * self.rng.uniform(1, 1.2))

    def pick(self, count: int) -> list[Peer]:
        return self.rng.sample(self.pool.peers, count)

    def send(self, requests: list[Json], peer: Peer | None = None) -> None:
        self.load.send(
            self.pool.client, (peer or self.rng.sample(self.pool.stable, 1)[0]).url, requests
        )

    def store(self, requests: list[Json], peer: Peer | None = None) -> list[str]:
        """Sends until every task is stored, and gives their ids."""

        def stored() -> bool:
            self.send(requests, peer)
            known = {request["key"]: id for id, request in self.load.stored().items()}
            ids[:] = [known[request["key"]] for request in requests if request["key"] in known]
            return len(ids) == len(requests)

        ids: list[str] = []
        self.load.spared.update(request["key"] for request in requests)
        if not wait_until(stored, HEAL_S):
            raise StuckError(f"{len(requests)} tasks were not stored within {HEAL_S} s")
        return ids

    def finish(self, ids: list[str], limit_s: float = HEAL_S) -> None:
        """Waits for these tasks' results."""
        if not wait_until(lambda: not self.load.unfinished().intersection(ids), limit_s):
            raise StuckError(f"some of {ids[:5]} had no result after {limit_s} s")

    def ask(self, method: str, path: str, body: Json = None, **query: str) -> Call:
        """Calls running peers until one answers with something other than 503."""
        patient = replace(self.pool.client, timeout_s=HEAL_S)
        calls: list[Call] = []

        def answered() -> bool:
            peer = self.rng.choice([p for p in self.pool.stable if p.is_running() and not p.paused])
            calls.append(patient.call(peer.url, method, path, body, query))
            return calls[-1].status not in (503, NO_REPLY, NOT_CONNECTED)

        if not wait_until(answered, HEAL_S):
            raise StuckError(f"{method} {path} had no answer in {HEAL_S} s: {calls[-1].reply}")
        return calls[-1]

    def apply(self, tree: Json, **query: str) -> None:
        call = self.ask("PUT", "/v1/lanes", tree, **query)
        if call.status != 200:
            raise StuckError(f"the pool did not take a new tree: {call.reply}")

    def await_reports(self, ids: list[str], phase: str) -> None:
        def silent() -> set[str]:
            return set(ids) - {e.id for e in self.tasks.effects() if e.phase == phase}

        if not wait_until(lambda: not silent(), HEAL_S):
            raise StuckError(f"{len(silent())} commands reported no {phase} within {HEAL_S} s")

    def read(self, ids: list[str]) -> list[Json]:
        return [self.ask("GET", f"/v1/tasks/{id}").reply for id in ids]

    def team(self, name: str, lane: str, **settings: Json) -> Client:
        """A client with a new token."""
        made = self.ask("POST", "/v1/tokens", {"name": name, "lane": lane, **settings})
        if made.status != 200:
            raise StuckError(f"a healthy pool made no token: {made.reply}")
        return replace(self.pool.client, token=made.reply["token"], actor=name)

    def has_worked(self, peer: Peer, since: float) -> bool:
        return any(e.host == peer.host and e.at > since for e in self.tasks.effects())

    def host_of(self, id: str) -> Peer:
        """The peer on which a command last reported."""
        host = [effect.host for effect in self.tasks.effects() if effect.id == id][-1]
        return next(peer for peer in self.pool.peers if peer.host == host)

    def foretell(self, request: Json, state: str, **result: Json) -> Json:
        self.recorder.mark("foretold", key=request["key"], state=state, **result)
        return request

    def store_promptly(self, requests: list[Json], within_s: float) -> list[str]:
        """Stores tasks that nothing should hold up for longer than `within_s`."""
        self.recorder.mark("prompt", keys=[r["key"] for r in requests], within_s=within_s)
        return self.store(requests)

    def require_cause(self, id: str, *causes: str) -> None:
        """Its owner may need a moment to hear from the others."""
        said: Json = {}

        def named() -> bool:
            said.update(self.ask("GET", f"/v1/tasks/{id}/why").reply)
            return said.get("cause") in causes

        self.require("why", wait_until(named, 3), f"task {id} is {causes}: {said}")

    def require_held(self, lane: str, id: str, held_by: str, pattern: str) -> None:
        """The status, and `why` for a waiting task, both name what keeps a lane from its due."""
        said: Json = {}

        def named() -> bool:
            lanes = self.ask("GET", "/v1/status").reply["lanes"]
            said["status"] = next((each for each in lanes if each["lane"] == lane), {})
            said["why"] = self.ask("GET", f"/v1/tasks/{id}/why").reply["message"]
            in_why = re.search(pattern, said["why"], re.IGNORECASE)
            return said["status"].get("held_by") == held_by and bool(in_why)

        self.require("why", wait_until(named, 3), f"{lane} is held by {held_by}: {said}")

    def require_log(self, promise: str, peers: list[Peer], pattern: str) -> None:
        def said() -> bool:
            return any(re.search(pattern, peer.said(), re.IGNORECASE) for peer in peers)

        hosts = " or ".join(peer.host for peer in peers)
        self.require(promise, wait_until(said, 20), f"{hosts} logs /{pattern}/")

    def resume(self, peer: Peer, cause: str) -> None:
        """Reads how the pool has gone back in time, and lets it go on."""
        resume = ("resume", "--key", self.pool.key, "--url", peer.url)
        shown = wait_until(lambda: cause in self.pool.allot(*resume).stdout, HEAL_S)
        self.require("operator", shown, f"allot resume says that the pool was {cause}")
        status = self.pool.allot("status", *resume[1:]).stdout
        self.require("operator", "allot resume" in status, f"it waits for --yes: {status}")
        done = self.pool.allot(*resume, "--yes")
        self.require("operator", done.returncode == 0, f"allot resume works: {done.stderr}")

    def hold_minority(self, peers: list[Peer], seconds: float) -> None:
        """Waits while `peers` can reach fewer than three disks."""
        since = now()
        self.probe(peers, self.lanes, seconds, every_s=0.25)
        self.recorder.mark("minority", since=since, urls=[peer.url for peer in peers])

    def hold_due(self, slots: dict[str, float], after_s: float = 4, for_s: float = 20) -> None:
        """Waits while each lane should use that many slots."""
        self.wait(after_s)
        since = now()
        time.sleep(for_s)
        self.recorder.mark("due", since=since, slots=slots)

    def probe(self, peers: list[Peer], lanes: list[str], seconds: float, every_s: float) -> None:
        """Sends to every lane on a schedule, so that a reply that hangs delays no other."""
        for _ in range(round(seconds / every_s)):
            requests = [self.tasks.synthetic(lane, 10) for lane in lanes]
            peer = self.rng.choice(peers)
            self._probes.append(threading.Thread(target=self.send, args=(requests, peer)))
            self._probes[-1].start()
            time.sleep(every_s)

    def require(self, promise: str, held: bool, what: str) -> None:
        self.recorder.expect(promise, held, what)

    def figure(self, text: str) -> None:
        """Something measured, which the verdict shows."""
        self.recorder.mark("figure", text=text)

    def limit(self, promise: str, what: str, took_s: float, most_s: float) -> None:
        self.figure(f"{what} {took_s:.1f} s")
        self.require(promise, took_s <= most_s, f"{what} at most {most_s:.1f} s: {took_s:.1f} s")
