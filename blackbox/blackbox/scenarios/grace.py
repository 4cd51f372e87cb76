"""A task that is stopped gets SIGTERM, and its grace period in which to save its work."""

from concurrent.futures import ThreadPoolExecutor

from blackbox.checks.runs import KILL_S
from blackbox.record import Json
from blackbox.scenarios.loans import PAIR, borrow, found_on_own_cores, slowed, take_back
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now

GRACE_S = 6


def _saver(stage: Stage, lane: str, save_s: float, **options: Json) -> Json:
    """It runs until SIGTERM on its first attempt, and then computes for `save_s`."""
    env = {"SAVE_S": save_s}
    return stage.tasks.program(lane, "saver", env, grace_ms=GRACE_S * 1000, **options)


def _cancel(stage: Stage, ids: list[str]) -> None:
    with ThreadPoolExecutor(len(ids)) as threads:
        list(threads.map(lambda id: stage.ask("POST", f"/v1/tasks/{id}/cancel"), ids))


def _require_saved(stage: Stage, ids: list[str], cause: str) -> None:
    saved = {effect.id for effect in stage.tasks.effects() if effect.phase == "saved"}
    stage.require("grace", saved >= set(ids), f"all saved after {cause}, also {set(ids) - saved}")


@scenario()
def grace_in_faults(stage: Stage) -> None:
    """Tasks save after a limit, a cancel and a peer's SIGTERM, while other peers die or stall."""
    for peer in stage.pool.peers:
        peer.options = ["--grace", f"{2 * GRACE_S}s"]
    stage.begin()
    limited = [_saver(stage, "web/ads", save_s, time_limit_ms=2000) for save_s in (1, 1, 3600)]
    *savers, stubborn = stage.store([stage.foretell(r, "failed", exit_code=124) for r in limited])
    stage.finish([*savers, stubborn])
    _require_saved(stage, savers, "a time limit")
    times = {e.phase: e.at for e in stage.tasks.effects() if e.id == stubborn}
    lived_s = times["beat"] - times["term"]
    whole = GRACE_S - 1 < lived_s < GRACE_S + KILL_S
    stage.require("grace", whole, f"SIGKILL comes {GRACE_S} s after SIGTERM: {lived_s:.1f} s")
    for fault in ("kill", "pause", "split"):
        ids = stage.store([_saver(stage, "web/search", 2) for _ in range(4)])
        stage.await_reports(ids, "beat")
        victim = stage.rng.choice(stage.pool.others(*map(stage.host_of, ids)))
        with ThreadPoolExecutor() as threads:
            cancel = threads.submit(_cancel, stage, ids)
            stage.await_reports(ids, "term")
            if fault == "split":
                stage.pool.split(victim)
            else:
                getattr(victim, fault)()
            stage.wait(GRACE_S)
            stage.pool.heal()
            cancel.result()
        _require_saved(stage, ids, f"a cancel and another peer's {fault}")
    (id,) = stage.store([_saver(stage, "web/search", 1)])
    stage.await_reports([id], "beat")
    leaver, since = stage.host_of(id), now()
    leaver.terminate()
    leaver.wait()
    stage.limit("grace", "the peer left after", now() - since, 2 * GRACE_S)
    _require_saved(stage, [id], "its peer's SIGTERM")


@scenario(peers=3, tree=PAIR, alone=True)
def grace_when_slowed(stage: Stage) -> None:
    """A borrower at a quarter of its speed gets the CPU for 4 s of saving within its 6 s."""
    slots = found_on_own_cores(stage)
    borrow(stage, [stage.tasks.metered("borrower", 22, {"SPIN": 1}) for _ in range(slots - 1)])
    ids = borrow(stage, [_saver(stage, "borrower", 4)])
    take_back(stage, 9, 16, {"SPIN": 1})
    stage.wait(2)
    slowed(stage, ids)
    _cancel(stage, ids)
    stage.finish(ids)
    _require_saved(stage, ids, "a cancel")
