"""Pools and teams that are drawn by the seed, so that nobody has tuned the scheduler to them."""

import random
import time
from collections import defaultdict

from blackbox.due import Machine, Team, due_slots
from blackbox.record import Json
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import DEVICE_USER
from blackbox.timing import now

SLOT_MB = 128
LENGTHS_MS = [(300, 1500), (1000, 5000), (2000, 15_000)]
LONGEST_S = 15
# Less than one slot is judged by `lopsided` and in simulation.
LEAST_DUE = 1
LANES = ["a", "b", "c", "d"]


def _draw_machine(rng: random.Random) -> Machine:
    label, gpus = rng.choice([("", 0), ("", 0), ("gpu", 0), ("ssd", 0), ("", 2)])
    return Machine(rng.choice([4, 4, 8]), label, gpus)


def _draw_team(rng: random.Random) -> Team:
    weight = rng.choice([1, 1, 2, 3, 5])
    width, needs, takes_gpu = rng.choice(
        [(1, "", False)] * 3
        + [(width, "", False) for width in (2, 4, 8)]
        + [(1, "gpu", False), (1, "ssd", False), (1, "", True)]
    )
    cap = width * rng.randint(1, 4) if rng.random() < 0.2 else Team.cap
    return Team(weight, width, needs, takes_gpu, cap)


def _options(team: Team, rng: random.Random) -> Json:
    """A wide task asks for slots, or for so much memory that it takes them."""
    options: Json = rng.choice([{"slots": team.width}, {"memory_mb": team.width * SLOT_MB}])
    if team.needs:
        options["needs"] = [team.needs]
    if team.takes_gpu:
        options |= {"devices": {"gpu": 1}, "work": DEVICE_USER}
    if rng.random() < 0.3:
        holder = f"import time; x = b'x' * {team.width * SLOT_MB << 19}; time.sleep(99)"
        options["work"] = options.get("work", "") + f'python3 -ISc "{holder}" &'
    return options


def _equip(stage: Stage, machines: list[Machine]) -> None:
    for peer, machine in zip(stage.pool.peers, machines, strict=True):
        peer.slots, peer.options = machine.slots, ["--task-memory", f"{machine.slots * SLOT_MB}M"]
        stage.recorder.mark("memory", host=peer.host, mb=machine.slots * SLOT_MB)
        if machine.label:
            peer.options += ["--label", machine.label]
        if machine.gpus:
            peer.options += ["--device", "gpu=" + ",".join(map(str, range(machine.gpus)))]


def _draw(seed: int) -> tuple[list[Machine], dict[str, Team]]:
    rng = random.Random(seed)
    while True:
        machines = [_draw_machine(rng) for _ in range(4)]
        teams = {lane: _draw_team(rng) for lane in LANES}
        if min(due_slots(teams, machines).values()) >= LEAST_DUE:
            return machines, teams


def _settings(team: Team, rng: random.Random) -> Json:
    cap = {} if team.cap == Team.cap else {"cap": team.cap}
    return {"weight": team.weight} | cap | ({"suspend": False} if rng.random() < 0.25 else {})


def _tree(seed: int) -> Json:
    rng = random.Random(f"lanes {seed}")
    return {"lanes": {lane: _settings(team, rng) for lane, team in _draw(seed)[1].items()}}


def _gain_alike(teams: dict[str, Team], due: dict[str, float], tree: Json) -> list[list[str]]:
    """The lanes that can be slowed and are under their caps, by their slots for each weight."""
    levels = defaultdict[float, list[str]](list)
    for lane, team in teams.items():
        slowed = tree["lanes"][lane].get("suspend", True)
        if slowed and not team.takes_gpu and team.needs != "gpu" and due[lane] < team.cap:
            levels[round(due[lane] / team.weight, 6)].append(lane)
    return list(levels.values())


@scenario(peers=4, tree=_tree, by_default=False)
def drawn_mix(stage: Stage) -> None:
    """Four teams wake in turn, with drawn widths, labels, GPUs, memory and caps, for 10 minutes."""
    rng, job = random.Random(f"tasks {stage.seed}"), stage.tasks.jobs[2]
    machines, teams = _draw(stage.seed)
    _equip(stage, machines)
    stage.found()
    due = due_slots(teams, machines)
    stage.figure(f"peers {[(m.slots, m.label or m.gpus) for m in machines]}")
    for lane, team in teams.items():
        lengths_ms, options = rng.choice(LENGTHS_MS), _options(team, rng)
        stage.load.keep_backlog(lane, 16 + 40 // team.width, lengths_ms, True, job=job, **options)
        shape = {name: value for name, value in options.items() if name != "work"}
        stage.figure(f"{lane} {stage.tree['lanes'][lane]} {shape} {lengths_ms} due {due[lane]:.2f}")
        stage.wait(3)
    # What cannot be slowed comes back only as it ends.
    stage.wait(LONGEST_S)
    since = now()
    time.sleep(600)
    alike = _gain_alike(teams, due, stage.tree)
    stage.recorder.mark("sleepers-due", since=since, slots=due, alike=alike)
    stage.load.senders.stop()
    # A cancelled run is no service, so those that began in the window must end first.
    time.sleep(3 * LONGEST_S)
    for lane in teams:
        stage.ask("POST", "/v1/jobs/cancel", {"lane": lane, "job": job})
