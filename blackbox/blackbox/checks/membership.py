"""Who is in the pool, and who leaves it."""

import itertools
from collections.abc import Iterator

from blackbox.history import History, member_ids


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
