"""Preemptible commands hold every GPU, and the lane that owns most of them comes back."""

from blackbox.metrics import series
from blackbox.scenarios.loans import PAIR, PEER_SLOTS, borrow, found
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import DEVICE_USER
from blackbox.timing import now

GRACE_S = 3
# On its first attempt it runs until SIGTERM, and then does $AT_TERM.
_UNTIL_TERM = f"""{DEVICE_USER}
if [ "$ALLOT_ATTEMPT" = 1 ]; then
  trap 'echo "term $me $host $(date +%s.%N)" >>"$EFFECTS"; $AT_TERM' TERM
  for _ in $(seq 100); do sleep 0.2; echo "beat $me $host $(date +%s.%N)" >>"$EFFECTS"; done
fi
kill $!
"""


def _fill(stage: Stage, preemptible: bool) -> list[str]:
    """Half of the commands exit with 0 at SIGTERM, and the others go on."""
    for peer in stage.pool.peers:
        peer.options = ["--device", "gpu=0,1,2,3"]
    options = {"devices": {"gpu": 1}, "grace_ms": GRACE_S * 1000, "preemptible": preemptible}
    requests = [
        stage.tasks.command("borrower", 100, 0, _UNTIL_TERM, **options) for _ in range(found(stage))
    ]
    for number, request in enumerate(requests):
        request["env"]["AT_TERM"] = "true" if number % 2 else "exit 0"
    return borrow(stage, requests)


def _ask_for_machines(stage: Stage, count: int) -> list[str]:
    whole = {"slots": PEER_SLOTS, "devices": {"gpu": PEER_SLOTS}}
    return stage.store(
        [stage.tasks.command("owner", 5000, 0, DEVICE_USER, **whole) for _ in range(count)]
    )


@scenario(peers=3, tree=PAIR)
def eviction(stage: Stage) -> None:
    """Two whole machines are free after the grace period. The evicted commands run again, free."""
    borrowers = _fill(stage, preemptible=True)
    since = now()
    stage.await_reports(_ask_for_machines(stage, 2), "start")
    stage.limit("eviction", "the whole machines were free after", now() - since, GRACE_S + 2)

    told = {e.id: e.at for e in stage.tasks.effects() if e.phase == "term"}
    stage.require("eviction", len(told) == 2 * PEER_SLOTS, f"just two peers are cleared: {told}")
    lived_s = max(e.at - told[e.id] for e in stage.tasks.effects() if e.id in told)
    stage.require("grace", lived_s > GRACE_S - 1, f"SIGKILL came {lived_s:.1f} s after SIGTERM")
    why = stage.pool.allot("why", next(iter(told))).stdout
    stage.require("why", "evicted to make way for lane owner" in why, f"it names the cause: {why}")

    stage.finish(borrowers)
    for task in stage.read(borrowers):
        expected = (2, 1) if task["id"] in told else (1, None)
        shown = (task["result"]["attempt"], task["result"].get("evictions"))
        stage.require("eviction", shown == expected, f"its result counts its evictions: {task}")
    usage = stage.pool.allot("usage").stdout
    stage.require("eviction", "EVICTED" in usage, f"usage shows the lost work: {usage}")
    scrapes = [stage.pool.client.get(url, "/metrics") for url in stage.pool.urls]
    count = sum(n for scrape in scrapes for _, n in series(scrape, "allot_lane_evictions_total"))
    stage.require("eviction", count == len(told), f"the metrics count each eviction: {count}")


@scenario(peers=3, tree=PAIR)
def no_eviction(stage: Stage) -> None:
    """The same commands have not opted in, so the owner waits for them."""
    borrowers = _fill(stage, preemptible=False)
    stage.finish(borrowers + _ask_for_machines(stage, 2))
    told = [effect for effect in stage.tasks.effects() if effect.phase == "term"]
    stage.require("eviction", not told, f"no command is told to end: {told}")
