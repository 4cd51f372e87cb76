"""Every kind of work under every kind of fault, which the seed draws and lets overlap."""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass

from blackbox.crew import Crew
from blackbox.rig import disk
from blackbox.rig.file_store import FolderStore
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import TREE, Stage, scenario
from blackbox.teams import Teams
from blackbox.timing import now, wait_until
from blackbox.tree import leaf_shares

STABLE = 5
FAULTS_S = 140
# By then the first tasks are old enough to be waited for.
RIPE_S = 76
BRIEF_S, LONG_S = (0.5, 9.0), (20.0, 28.0)
# Long enough for a removal on crowded cores, and within the wait for a task on several machines.
REMOVED_S = (30.0, 36.0)
# Until a peer has noticed that it is cut off, it may refuse nothing.
NOTICED_S = 12


@dataclass(frozen=True)
class _Fault:
    at: float
    length_s: float
    does: Callable[["_Fault"], None]
    victims: list[Peer]

    @property
    def mended_at(self) -> float:
        """Stable peers get a moment to serve again."""
        return self.at + self.length_s + (2 if self.victims[0].is_worker else 3 * len(self.victims))


class _Havoc:
    """Faults of different peers overlap. One disk is harmed at a time, as the manual allows."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._pool = stage.pool
        self._turns = {peer.host: threading.Lock() for peer in stage.pool.peers}
        self._lock = threading.Lock()
        self._cuts: list[list[tuple[Peer, Peer]]] = []
        self._mending: list[Peer] = []
        self._spared = 0
        self._plan: list[_Fault] = []

    def draw(self, rng: random.Random, sheltered: list[Peer]) -> None:
        """Nothing ends the tasks of `sheltered` before they have been through a long silence."""
        stable, workers = self._pool.stable, self._pool.peers[STABLE:]
        silences = [self._stall, self._isolate, self._deafen]
        restarts = [self._crash, self._crash, self._reboot, self._empty_disk, self._old_disk]
        for peer in sheltered:
            self._add(RIPE_S + rng.uniform(0, 10), REMOVED_S, rng.choice(silences[:2]), [peer])
        if rng.random() < 0.5:
            self._add(rng.uniform(5, FAULTS_S - 20), BRIEF_S, self._outage, stable)
        for does in [self._empty_disk, self._old_disk] * 2:
            self._add(rng.uniform(5, FAULTS_S - 20), (8, 14), does, [rng.choice(stable)])
        for _ in range(8):
            victims = rng.sample(stable, rng.choice([1, 1, 1, 2]))
            does = rng.choice([*silences, self._crash, self._reboot])
            lengths_s = rng.choice([BRIEF_S, BRIEF_S, LONG_S])
            self._add(rng.uniform(2, FAULTS_S - 20), lengths_s, does, victims)
        for _ in range(24):
            at, peer = rng.uniform(8, FAULTS_S - 10), rng.choice(workers)
            if peer in sheltered and at < RIPE_S + 48:
                self._add(at, BRIEF_S, rng.choice(silences), [peer])
            else:
                does = rng.choice([*silences, *restarts, self._crash, self._terminate])
                self._add(at, rng.choice([BRIEF_S, BRIEF_S, LONG_S]), does, [peer])

    def wreak(self) -> None:
        began = now()

        def cause(fault: _Fault) -> None:
            time.sleep(fault.at)
            with ExitStack() as turns:
                for host in sorted(peer.host for peer in fault.victims):
                    turns.enter_context(self._turns[host])
                hosts = [peer.host for peer in fault.victims]
                self._stage.recorder.mark("fault", does=fault.does.__name__[1:], hosts=hosts)
                fault.does(fault)

        with ThreadPoolExecutor(len(self._plan)) as threads:
            list(threads.map(cause, self._plan))
        time.sleep(max(0, began + FAULTS_S - now()))
        counts = Counter(fault.does.__name__[1:].replace("_", " ") for fault in self._plan)
        drawn = ", ".join(f"{count} {name}" for name, count in counts.items())
        self._stage.figure(f"faults ({drawn}; {self._spared} spared a pool that was not whole)")

    def _add(
        self,
        at: float,
        lengths_s: tuple[float, float],
        does: Callable[[_Fault], None],
        victims: list[Peer],
    ) -> None:
        """Leaves it out if it meets another fault of its victims, or stops the pool for long."""
        length_s = min(self._stage.rng.uniform(*lengths_s), FAULTS_S - at)
        fault = _Fault(at, length_s, does, victims)
        others = [o for o in self._plan if o.at < fault.mended_at and at < o.mended_at]
        hit = [peer for other in others for peer in other.victims]
        stable = [peer for peer in hit + victims if not peer.is_worker]
        is_first = victims[0].is_worker or stable == victims
        if set(hit).isdisjoint(victims) and (is_first or len(stable) <= 2):
            self._plan.append(fault)

    def _stall(self, fault: _Fault) -> None:
        for peer in fault.victims:
            peer.pause()
        self._stay_away(fault)
        for peer in fault.victims:
            peer.resume()

    def _isolate(self, fault: _Fault) -> None:
        inward = list(itertools.product(self._pool.others(*fault.victims), fault.victims))
        self._cut(fault, inward + [(b, a) for a, b in inward])

    def _deafen(self, fault: _Fault) -> None:
        self._cut(fault, list(itertools.product(self._pool.others(*fault.victims), fault.victims)))

    def _cut(self, fault: _Fault, links: list[tuple[Peer, Peer]]) -> None:
        with self._lock:
            self._cuts.append(links)
            self._pool.cut(itertools.chain(*self._cuts))
        since = now()
        self._stay_away(fault)
        if fault.length_s > NOTICED_S and not fault.victims[0].is_worker:
            self._stage.recorder.mark("minority", since=since, urls=[p.url for p in fault.victims])
        with self._lock:
            self._cuts.remove(links)
            self._pool.cut(itertools.chain(*self._cuts))

    def _stay_away(self, fault: _Fault) -> None:
        since = now()
        time.sleep(fault.length_s)
        self._stage.recorder.mark("cut-off", since=since, hosts=[p.host for p in fault.victims])

    def _crash(self, fault: _Fault) -> None:
        self._pool.kill(*fault.victims)
        self._come_back(fault)

    def _reboot(self, fault: _Fault) -> None:
        for peer in fault.victims:
            peer.power_off()
        self._come_back(fault)

    def _terminate(self, fault: _Fault) -> None:
        (peer,) = fault.victims
        # In its first moments, SIGTERM ends a peer as a crash does.
        wait_until(lambda: self._pool.client.get(peer.url, "/healthz").status == 200, HEAL_S)
        peer.terminate()
        self._pool.await_exit(peer)
        peer.start()

    def _outage(self, fault: _Fault) -> None:
        if self._may_harm(fault.victims):
            self._crash(fault)

    def _empty_disk(self, fault: _Fault) -> None:
        (peer,) = fault.victims
        may = self._may_harm(fault.victims)
        peer.power_off()
        if may:
            disk.wipe(peer)
        self._come_back(fault)

    def _old_disk(self, fault: _Fault) -> None:
        (peer,) = fault.victims
        self._pool.kill(peer)
        disk.back_up(peer)
        peer.start()
        time.sleep(fault.length_s)
        may = self._may_harm(fault.victims)
        peer.power_off()
        (disk.roll_back if may else disk.drop_backup)(peer)
        peer.start()

    def _come_back(self, fault: _Fault) -> None:
        time.sleep(fault.length_s)
        self._pool.start(*fault.victims)

    def _may_harm(self, victims: list[Peer]) -> bool:
        """Only if the stable peers that were harmed last are whole again."""
        if victims[0].is_worker:
            return True
        with self._lock:
            get = self._pool.client.get
            may = all(get(peer.url, "/readyz").status == 200 for peer in self._mending)
            self._mending = victims if may else self._mending
            self._spared += not may
        return may


def _found(stage: Stage) -> list[Peer]:
    """Gives two of the workers. Three of the four join by token, and one of those has a lane."""
    pool, store = stage.pool, FolderStore(stage.folder / "disks")
    keyed, bound, *sheltered = workers = pool.peers[STABLE:]
    for number, peer in enumerate(pool.peers):
        peer.slots = 10 if peer in workers else 4
        peer.options = ["--zone", "abc"[number % 3], "--grace", "4s"]
        peer.options += ["--worker-only"] * (peer in workers)
        peer.options += store.options * (peer is keyed or peer not in workers)
        peer.options += ["--label", "sheltered"] * (peer in sheltered)
    stage.found(pool.stable)
    pool.hand_out_token("fleet", sheltered, "--label", "sheltered")
    pool.hand_out_token("narrow", [bound], "--lane", "batch")
    stage.recorder.mark("bound", host=bound.host, lane="batch")
    pool.heal()
    return sheltered


@scenario(peers=STABLE + 4)
def everything_at_once(stage: Stage) -> None:
    """Long tasks, pipelines and tasks on several machines, under all kinds of faults at once."""
    pool, sheltered = stage.pool, _found(stage)
    teams, far = Teams(stage.load, stage.lanes), {"needs": ["sheltered"]}
    teams.keep("long-gang", 1, (100, 140), far | {"machines": 2, "lane": "web/search"})
    teams.keep("long-sheltered", 6, (85, 130), far)
    teams.keep("long", 6, (70, 130))
    teams.keep("medium", 8, (6, 30))
    teams.keep("gangs", 2, (1, 8), {"machines": 2}, {"machines": 3}, {"machines": 4, "slots": 2})
    teams.meddle()
    teams.send_pipelines(3)
    stage.load.mix(stage.lanes)

    havoc = _Havoc(stage)
    havoc.draw(stage.rng, sheltered)
    havoc.wreak()
    pool.heal()
    # What the healed disks lack is lost now.
    doomed = stage.rng.sample(pool.stable, 2)
    for peer in doomed:
        peer.power_off()
        disk.wipe(peer)
    stage.tasks.last_call.touch()
    pool.start(*doomed)
    stage.load.senders.stop()
    pool.heal()
    stage.finish(list(stage.load.stored()))
    teams.fetch(pool.client, stage.rng)


@scenario(peers=STABLE + 4, by_default=False)
def everything_then_shares(stage: Stage) -> None:
    """The same, and then ten minutes in which the lanes without a cap have backlogs."""
    everything_at_once.story(stage)
    stage.load.senders = Crew(stage.pool.client, stage.seed)
    tree = {"lanes": {name: lane for name, lane in TREE["lanes"].items() if "cap" not in lane}}
    for lane in leaf_shares(tree):
        stage.load.keep_backlog(lane, 100, (1000, 4000))
    stage.wait(2)
    since = now()
    time.sleep(600)
    stage.recorder.mark("backlogged", since=since, tree=tree)
