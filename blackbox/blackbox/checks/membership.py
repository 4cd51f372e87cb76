"""Who is in the pool, and who leaves it."""

import itertools
from collections.abc import Iterator

from blackbox.history import History, member_ids

REMOVAL_S = 15.0
MOST_IDLE = 0.05


def views_agree(history: History) -> Iterator[str]:
    """An epoch has one set of members, and an incarnation that left never comes back."""
    members: dict[int, set[str]] = {}
    reported = set()
    for view in history.replies("/v1/peers"):
        epoch, ids = view.reply["epoch"], member_ids(view)
        if members.setdefault(epoch, ids) != ids and epoch not in reported:
            reported.add(epoch)
            yield f"epoch {epoch} is {sorted(members[epoch])}, but {history.cite(view)} has {ids}"
    present: set[str] = set()
    gone: set[str] = set()
    for epoch, ids in sorted(members.items()):
        if back := ids & gone:
            yield f"epoch {epoch} has the removed {sorted(back)} again"
        gone = (gone | present) - ids
        present = ids


def healthy_peers_stay(history: History) -> Iterator[str]:
    """Only a peer that something was done to is removed. A cut is done to both of its ends."""
    for removal in history.removals if history.own_pool else []:
        harmed = set()
        for fault in history.faults_before(removal.at):
            harmed |= {fault.data.get("host"), *itertools.chain(*fault.data.get("links", []))}
        if removal.host not in harmed:
            yield f"{removal.host} was removed by {history.when(removal.at)}, for no cause"


def cpus_were_saturated(history: History) -> Iterator[str]:
    """That nobody was removed says something only if the load outlasted the time to removal."""
    for window in history.marks("saturated"):
        since, length_s = window.data["since"], window.at - window.data["since"]
        if length_s <= REMOVAL_S:
            yield f"the load lasted {length_s:.1f} s, and a removal takes {REMOVAL_S:.0f} s"
        if window.data["idle_s"] > MOST_IDLE * length_s:
            yield f"the CPUs idled for {window.data['idle_s']:.1f} s of {length_s:.1f} s"
        for id in window.data["spinners"]:
            beats = [e.at for e in history.effects if (e.id, e.attempt, e.phase) == (id, 1, "beat")]
            if not beats or min(beats) > since or max(beats) < window.at:
                yield f"task {id} did not spin from {history.when(since)} for {length_s:.1f} s"


def strangers_stay_out(history: History) -> Iterator[str]:
    for mark in history.marks("stranger"):
        if mark.data["address"] in {peer["address"] for peer in history.members.values()}:
            yield f"{mark.data['address']} became a member, with {mark.data['flaw']}"


def peers_stay_up(history: History) -> Iterator[str]:
    for mark in history.marks("exit"):
        asked = {
            m.kind
            for m in history.faults_before(mark.at)
            if m.data.get("host") == mark.data["host"]
        }
        if not mark.data["allowed"] or (mark.data["code"] and asked & {"terminate", "drain"}):
            yield (
                f"{mark.data['host']} exited with {mark.data['code']} at {history.when(mark.at)}: "
                f"{mark.data['log']}"
            )
