"""Stories for `checks/membership.py`."""

from tests.planted import allowed, breaks
from tests.sample import Sample


@breaks("views_agree")
def two_views_of_one_epoch(s: Sample) -> None:
    s.view(51, 2, "p2")


@breaks("views_agree")
def removed_peer_returns(s: Sample) -> None:
    s.view(60, 3, "p1", "p2")


@breaks("peers_stay_up")
def peer_stops_itself(s: Sample) -> None:
    s.mark("exit", 10, host="peer1", code=1, allowed=False, log="")


@breaks("healthy_peers_stay")
def removed_for_nothing(s: Sample) -> None:
    s.view(60, 3)


@breaks("strangers_stay_out")
def stranger_admitted(s: Sample) -> None:
    s.mark("stranger", 0, address="10.0.0.2:7400", flaw="a wrong key")


@breaks("peers_stay_up")
def drain_ends_in_an_error(s: Sample) -> None:
    s.mark("exit", 50, host="peer2", code=1, allowed=True, log="")


def _spin(s: Sample, beats: list[float], until: float = 40, idle_s: float = 0) -> None:
    s.run(2, "a", 5, 45)
    for at in beats:
        s.effect("beat", 2, 1, "peer1", at)
    s.mark("saturated", until, since=10, spinners=["t2"], idle_s=idle_s)


@allowed
def spinner_outlasts_the_window(s: Sample) -> None:
    _spin(s, [9, 41])


@breaks("cpus_were_saturated")
def spinner_never_spins(s: Sample) -> None:
    _spin(s, [])


@breaks("cpus_were_saturated")
def spinner_starts_late(s: Sample) -> None:
    _spin(s, [30, 41])


@breaks("cpus_were_saturated")
def spinner_ends_early(s: Sample) -> None:
    _spin(s, [9, 20])


@breaks("cpus_were_saturated")
def too_short_for_a_removal(s: Sample) -> None:
    _spin(s, [9, 41], until=24)


@breaks("cpus_were_saturated")
def cpus_idle_under_the_spinners(s: Sample) -> None:
    _spin(s, [9, 41], idle_s=3)
