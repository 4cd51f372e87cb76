"""What every scenario shares: found a pool, tell the story, heal, and close the record."""

import random
import shutil
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from blackbox.load import Load
from blackbox.record import Json, Recorder, now
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, Pool, StuckError
from blackbox.tasks import Tasks, leaf_shares

TREE = {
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
    tree: Json
    by_default: bool


def scenario(
    peers: int = 5, tree: Json = TREE, by_default: bool = True
) -> Callable[[Callable[["Stage"], None]], Scenario]:
    return lambda story: Scenario(story.__name__.replace("_", "-"), story, peers, tree, by_default)


class Stage:
    def __init__(self, scenario: Scenario, seed: int, allot: Path, folder: Path) -> None:
        self._scenario = scenario
        self._seed = seed
        self._folder = folder
        self._probes: list[threading.Thread] = []
        self.rng = random.Random(seed)
        self.lanes = list(leaf_shares(scenario.tree))
        self.recorder = Recorder(folder / "record.jsonl")
        self.pool = Pool(allot, folder, self.recorder, scenario.peers)
        effects_file = folder / "effects"
        effects_file.touch()
        effects_file.chmod(0o666)
        self.tasks = Tasks("k", effects_file)
        self.load = Load(self.pool.client, self.pool.urls, self.tasks, seed)

    def play(self) -> None:
        self.recorder.mark(
            "start",
            scenario=self._scenario.name,
            seed=self._seed,
            prefix=self.tasks.prefix,
            tree=self._scenario.tree,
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
        self.pool.kill(*self.pool.peers)
        # A killed peer's helpers need a moment to remove its cgroups.
        time.sleep(1)
        shutil.rmtree(self._folder / "disks", ignore_errors=True)

    def found(self) -> None:
        """Founds the pool, with clients that only watch."""
        self.pool.found(self._scenario.tree)
        self.load = Load(self.pool.client, self.pool.urls, self.tasks, self._seed)
        self.load.watch(self.lanes)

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
        self.load.send(self.pool.client, (peer or self.pick(1)[0]).url, requests)

    def hold_minority(self, peers: list[Peer], seconds: float) -> None:
        """Waits while `peers` can reach fewer than three disks."""
        since = now()
        self.probe(peers, self.lanes, seconds, every_s=0.25)
        self.recorder.mark("minority", since=since, urls=[peer.url for peer in peers])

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
