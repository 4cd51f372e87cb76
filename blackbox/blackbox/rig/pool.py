"""A pool of real peers, founded and operated as the manual says."""

import itertools
import json
import os
import ssl
import subprocess
import time
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

from blackbox.client import Client
from blackbox.metrics import series
from blackbox.record import Json, Recorder
from blackbox.rig import disk
from blackbox.rig.peer import Build, Peer
from blackbox.rig.sandbox import Network, system
from blackbox.timing import wait_until

HEAL_S = 60
REST_S = 2.2
# How much of what a command prints goes into the record.
SAID = 10_000


class StuckError(Exception):
    """The pool did not reach a state that the rest of the scenario needs."""


class Pool:
    def __init__(
        self, build: Build, folder: Path, recorder: Recorder, size: int, tree: Json
    ) -> None:
        self._network = Network()
        self._build = build
        self._folder = folder
        self._recorder = recorder
        self.client = Client(recorder, token="")
        self.peers = [Peer(number + 1, build, folder, recorder) for number in range(size)]
        # As in `allot up`, peers that share a few cores compile no more than workers do.
        if len(os.sched_getaffinity(0)) < 2 * size:
            flags = (Path(__file__).parents[3] / "conf/worker.jvm.options").read_text().splitlines()
            for peer in self.peers:
                peer.java_options = " ".join(flag for flag in flags if flag.startswith("-"))
        self.key = str(self.peers[0].key)
        self._lane_file = folder / "lanes.json"
        self._lane_file.write_text(json.dumps(tree))
        self._strangers = itertools.count(size + 1)
        # Peers list their secrets in the first, and libfaketime keeps locks in the second.
        for shared in ("/var/tmp", "/dev/shm"):
            system("mount", "-t", "tmpfs", "tmpfs", shared)
        self.allot("keygen", self.key)

    @property
    def stable(self) -> list[Peer]:
        """Only these serve the API."""
        return [peer for peer in self.peers if not peer.is_worker]

    @property
    def urls(self) -> list[str]:
        return [peer.url for peer in self.stable]

    def found(self, founders: list[Peer]) -> None:
        """The other peers know only the founders, and join when they are started."""
        self.introduce(founders)
        self.start_serving(*(peer for peer in founders if not peer.is_running()))
        init = self.init(founders[0])
        if init.returncode:
            raise StuckError(f"allot init: {init.stderr}")
        self.client = replace(self.client, token=init.stdout.strip())
        self.await_health(founders)

    def init(self, peer: Peer, *options: str) -> subprocess.CompletedProcess[str]:
        lanes = str(self._lane_file)
        return self.allot("init", "--url", peer.url, "--key", self.key, "--lanes", lanes, *options)

    def hand_out_token(self, name: str, workers: list[Peer], *bounds: str) -> None:
        """From their next start, these join by a new token, and have no pool key."""
        token, ca = (Path(self.key).with_name(f"{name}.{kind}") for kind in ("token", "crt"))
        token.touch(0o600)
        token.write_text(self.allot("token", "create", name, "--worker", *bounds).stdout)
        ca.write_text(self.allot("cert", "--key", self.key).stdout)
        for worker in workers:
            worker.joins_with = token, ca

    def leave_loopback(self) -> None:
        """Gives the peers, before they start, client addresses at which they must serve HTTPS."""
        for number, peer in enumerate(self.peers, start=1):
            peer.url = f"https://{self._network.add_address(number)}:7401"
        certificate = self.allot("cert", "--key", self.key).stdout
        self.client = replace(self.client, tls=ssl.create_default_context(cadata=certificate))

    def introduce(self, known: list[Peer]) -> None:
        for peer in self.peers:
            peer.join = [other.address for other in known]

    def stranger(self) -> Peer:
        """A peer that knows the pool's addresses, and that no client uses and nothing heals."""
        peer = Peer(next(self._strangers), self._build, self._folder, self._recorder)
        peer.join = self.peers[0].join
        return peer

    def start_serving(self, *peers: Peer) -> None:
        self.start(*peers)
        wait_until(lambda: all(self.client.get(p.url, "/healthz").status == 200 for p in peers), 60)

    def drain(self, peer: Peer, within_s: int | None = None) -> None:
        peer.may_exit = True
        self._recorder.mark("drain", host=peer.host)
        limit = [] if within_s is None else ["--within", f"{within_s}s"]
        which = [peer.address] if peer.is_worker else ["--url", peer.url]
        drain = self.allot("drain", *which, *limit)
        if drain.returncode:
            raise StuckError(f"allot drain: {drain.stderr}")

    def is_in_touch(self, peer: Peer) -> bool:
        """Whether it is a member that hears the pool, though it may still be copying shards."""
        return "slots_open" in self.status(peer)

    def await_ready(self, peer: Peer) -> None:
        if not wait_until(lambda: self.client.get(peer.url, "/readyz").status == 200, HEAL_S):
            raise StuckError(f"{peer.host} was not ready within {HEAL_S} s")

    def await_exit(self, peer: Peer) -> None:
        if not wait_until(lambda: not peer.is_running(), HEAL_S):
            raise StuckError(f"{peer.host} did not leave within {HEAL_S} s")

    def members(self, asked: Peer) -> dict[str, Json]:
        """By the id of each incarnation."""
        peers = self.client.get(asked.url, "/v1/peers").reply.get("peers", [])
        return {peer["id"]: peer for peer in peers}

    def peer_of(self, member: Json) -> Peer:
        return next(peer for peer in self.peers if peer.address == member["address"])

    def owners(self, lane: str) -> dict[int, Peer]:
        """The owner of each of a lane's shards, which alone reports its figures."""
        return {
            int(labels["shard"]): peer
            for peer in self.peers
            for labels, _ in series(
                self.client.get(peer.url, "/metrics"), "allot_lane_waiting_tasks"
            )
            if labels["lane"] == lane
        }

    def replicas(self, shard: int) -> list[Peer]:
        """Its owner is the first."""
        asked = self.peers[0]
        members = self.members(asked)
        (ids,) = (s["replicas"] for s in self.status(asked)["shards"] if s["shard"] == shard)
        return [self.peer_of(members[id]) for id in ids]

    def await_rest(self) -> None:
        """Waits until the view has stood still for a while, so that shards stay where they are."""

        def still() -> bool:
            epoch = self.status(self.peers[0])["epoch"]
            time.sleep(REST_S)
            return bool(self.status(self.peers[0])["epoch"] == epoch)

        wait_until(still, HEAL_S)

    def allot(
        self, *arguments: str, stdin: str | None = None, timeout_s: float = 120
    ) -> subprocess.CompletedProcess[str]:
        founds = arguments[0] in ("keygen", "init")
        done = subprocess.run(
            [self._build.previous if founds else self._build.allot, *arguments],
            env=os.environ | {"ALLOT_URL": ",".join(self.urls), "ALLOT_TOKEN": self.client.token},
            stdin=subprocess.DEVNULL if stdin is None else None,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        said = done.stderr if arguments[0] == "init" else done.stdout + done.stderr
        self._recorder.mark("command", arguments=arguments, code=done.returncode, said=said[-SAID:])
        return done

    def start(self, *peers: Peer) -> None:
        for peer in peers:
            peer.start()

    def kill(self, *peers: Peer) -> None:
        for peer in peers:
            peer.kill()
        for peer in peers:
            peer.wait()

    def destroy(self, *peers: Peer) -> None:
        self.kill(*peers)
        for peer in peers:
            disk.wipe(peer)

    def others(self, *peers: Peer) -> list[Peer]:
        return [peer for peer in self.peers if peer not in peers]

    def cut(self, links: Iterable[tuple[Peer, Peer]]) -> None:
        """Loses what the first of each pair sends to the second."""
        links = list(links)
        self._recorder.mark("cut", links=[(a.host, b.host) for a, b in links])
        self._network.drop((a.ip, b.ip) for a, b in links)

    def split(self, *side: Peer) -> None:
        rest = self.others(*side)
        self.cut([*itertools.product(side, rest), *itertools.product(rest, side)])

    def heal(self) -> None:
        self.end_faults()
        self.await_health()

    def end_faults(self) -> None:
        """Ends splits and pauses, and starts the peers that are down."""
        self._recorder.mark("heal")
        self._network.drop([])
        for peer in self.peers:
            if not peer.is_running():
                peer.start()
            elif peer.paused:
                peer.resume()

    def status(self, peer: Peer) -> Json:
        """Empty if the peer gives none."""
        call = self.client.get(peer.url, "/v1/status")
        return call.reply if call.status == 200 else {}

    def await_health(self, peers: list[Peer] | None = None) -> None:
        """Waits until `peers` are the only members, all ready, and nothing is stuck."""
        members = peers or self.peers
        if not wait_until(lambda: not self._ailment(members), HEAL_S):
            raise StuckError(f"not healthy within {HEAL_S} s: {self._ailment(members)}")
        self._recorder.mark("healthy")

    def _ailment(self, members: list[Peer]) -> str | None:
        for peer in members:
            ready = self.client.get(peer.url, "/readyz")
            if ready.status != 200:
                return f"{peer.host} is not ready: {ready.reply}"
        epochs = set()
        for peer in (each for each in members if not each.is_worker):
            status = self.status(peer)
            if not status:
                return f"{peer.host} gives no status"
            epochs.add(status["epoch"])
            down = [shard["shard"] for shard in status["shards"] if not shard["serving"]]
            if down or status["waiting_for"] or status["peers"] != len(members):
                return (
                    f"{peer.host} has {status['peers']} members in epoch {status['epoch']}, "
                    f"shards {down} down, and waits for {status['waiting_for'][:3]}"
                )
        return f"the peers are in epochs {epochs}" if len(epochs) > 1 else None
