"""Peers that are short of CPU."""

import itertools
import time

from blackbox.flood import Flood
from blackbox.rig import cpu
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import SPINNER
from blackbox.timing import now, wait_until
from blackbox.tree import leaf_shares, with_settings

SPINNERS = 36
SATURATED_S = 30
# A lane of one shard can lie wholly on quick peers, as most lanes of a large pool do.
LIGHT = {f"light{number}": {"weight": 1, "shards": 1} for number in range(4)}
FLOODED = {"lanes": {"heavy": {"weight": 50}, "middle": {"weight": 8}} | LIGHT}
FLOODED_TREE = {
    "lanes": {"watched": {"weight": 1}, "flood": FLOODED | {"weight": 1, "paused": True}}
}
BACKLOGS = {"flood/heavy": 40_000, "flood/middle": 16_000} | {f"flood/{n}": 6000 for n in LIGHT}
# Far more than one CPU can keep busy with short tasks, so that CPU is the limit.
AMPLE_SLOTS = 1024
CROWD = 80
CROWD_START_S = 240
SHARDS_SPREAD_S = 60


@scenario()
def saturated(stage: Stage) -> None:
    """All peers share two CPUs with commands that spin in 36 of 40 slots. Nobody may be removed."""
    stage.found()
    cpus = stage.rng.sample(cpu.allowed(), 2)
    switch = stage.folder / "spin"
    work = f"export SWITCH='{switch}' CPUS={cpus[0]},{cpus[1]}\n{SPINNER}"
    spinners = stage.store([stage.tasks.command("batch", 0, work=work) for _ in range(SPINNERS)])
    stage.await_reports(spinners, "start")
    # Only now, as the other lanes' shares would keep most spinners waiting.
    stage.load.mix(stage.lanes)
    stage.wait(3)
    for peer in stage.pool.peers:
        peer.confine(cpus)
    switch.touch()
    stage.await_reports(spinners, "beat")
    since, idle_before_s = now(), cpu.idle_seconds(cpus)
    stage.wait(SATURATED_S)
    idle_s = cpu.idle_seconds(cpus) - idle_before_s
    stage.recorder.mark("saturated", since=since, spinners=spinners, idle_s=idle_s)
    switch.unlink()


def _share_uneven_cpus(stage: Stage, seconds: float) -> None:
    for peer, own in zip(stage.pool.peers, cpu.choose(len(stage.pool.peers)), strict=True):
        peer.cpus, peer.slots = [own], AMPLE_SLOTS
    stage.found(only_lane="watched")
    stage.finish(stage.store([stage.tasks.command("watched", 10)]))
    floods = [Flood(stage.load, lane, count, sleep_ms=50) for lane, count in BACKLOGS.items()]
    wait_until(lambda: all(flood.is_full for flood in floods), HEAL_S)
    stage.pool.await_rest()
    slowest, slow = _owners_of_heavy_alone(stage)[:2]
    with cpu.busy_loops(slowest.cpus * 3 + slow.cpus):
        stage.apply(with_settings(FLOODED_TREE, "flood", paused=False))
        stage.wait(20)
        since = now()
        time.sleep(seconds)
        stage.recorder.mark("flooded", since=since, shares=leaf_shares(FLOODED, "flood"))
    stage.load.senders.stop()
    for flood in floods:
        stage.ask("POST", "/v1/jobs/cancel", flood.job)


def _owners_of_heavy_alone(stage: Stage) -> list[Peer]:
    """First the peers that own the most of the heavy lane, and the least of the others."""
    heavy, *lighter = (list(stage.pool.owners(lane).values()) for lane in BACKLOGS)
    others = list(itertools.chain(*lighter))
    return sorted(stage.pool.peers, key=lambda peer: (-heavy.count(peer), others.count(peer)))


@scenario(peers=7, tree=FLOODED_TREE, by_default=False, alone=True)
def uneven_cpus(stage: Stage) -> None:
    """Each peer has one CPU, two share theirs with busy loops, and 50 ms tasks flood at 50:8:1."""
    _share_uneven_cpus(stage, 60)


@scenario(peers=7, tree=FLOODED_TREE, by_default=False, alone=True)
def uneven_cpus_ten_minutes(stage: Stage) -> None:
    """The same, over the promised 10 minutes."""
    _share_uneven_cpus(stage, 600)


@scenario(peers=CROWD, by_default=False, alone=True)
def mass_start(stage: Stage) -> None:
    """A pool of five grows to 80 at once, on four CPUs. Nobody may be removed."""
    all_cpus = cpu.allowed()
    cpus = cpu.choose(4)
    for peer in stage.pool.peers:
        peer.cpus = cpus
    founders = stage.pool.peers[:5]
    stage.found(founders)
    stage.load.mix(stage.lanes)
    stage.pool.start(*stage.pool.others(*founders))
    joined = wait_until(lambda: len(stage.pool.members(founders[0])) == CROWD, CROWD_START_S)
    stage.require("growth", joined, f"all {CROWD} are members within {CROWD_START_S} s")
    stage.wait(SHARDS_SPREAD_S)
    # A starved pool is promised no time by which it comes to rest, and healing allows it 60 s.
    stage.load.senders.stop()
    for peer in stage.pool.peers:
        peer.confine(all_cpus)
