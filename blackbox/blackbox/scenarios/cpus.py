"""Peers that are short of CPU."""

import os

from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now

SATURATED_S = 30


@scenario()
def saturated(stage: Stage) -> None:
    """All peers share two CPUs with commands that spin in every slot. Nobody may be removed."""
    stage.begin()
    cpus = stage.rng.sample(sorted(os.sched_getaffinity(0)), 2)
    for peer in stage.pool.peers:
        peer.confine(cpus)
    spin = f"""taskset -c {cpus[0]},{cpus[1]} sh -c 'while :; do :; done' &
        while [ "$(date +%s)" -lt {now() + SATURATED_S:.0f} ]; do sleep 1; done"""
    stage.store([stage.tasks.command("batch", 0, work=spin) for _ in range(36)])
    stage.wait(SATURATED_S)
