"""Calls to any peer of a pool: keeps to one while it serves, and moves on when it does not."""

import json
import ssl
import time
from collections.abc import Callable, Iterator, Sequence

from allot._owners import Owners
from allot._peer import REPLY_LIMIT_S, Peer, Reply, Request, parse_url
from allot._scouts import CHANCE, Scouts
from allot.model import AllotError, Json

_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 1.0
# Trying more peers than this without a pause would turn a pool's trouble into a flood.
_PEERS_BETWEEN_PAUSES = 3
# Doubles with every second silent peer, so that a call gets through where all of them are slow.
_FIRST_PROBE_LIMIT_S = 1.0
_MOST_DOUBLINGS = 4
# What overtakes a change this soon after its read was made at the same time, and not later.
_SAME_TIME_S = 2.0


class Transport:
    """What all calls share: the peers, and which of them served last."""

    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | None, patience_s: float
    ) -> None:
        parsed = [parse_url(url) for url in urls]
        if not parsed:
            raise ValueError("no URL of a peer was given; set ALLOT_URL")
        needs_tls = any(url.scheme == "https" for url in parsed)
        tls = ssl.create_default_context(cafile=ca_file) if needs_tls else None
        self.scouts = Scouts()
        self.peers = [Peer(url, token, tls, self.scouts) for url in parsed]
        self.scouts.enlist(self.peers)
        given = {url.geturl(): peer for url, peer in zip(parsed, self.peers, strict=True)}
        self.owners = Owners(given, token, tls if ca_file else None, self.scouts)
        self.patience_s = patience_s
        self.current = CHANCE.randrange(len(self.peers))
        self.ever_connected = False
        # Asked before each try. It ends a call as the end of patience does.
        self.is_withdrawn: Callable[[], bool] = lambda: False

    def call(
        self,
        method: str,
        target: str,
        body: Json | None = None,
        hold_s: float = 0,
        *,
        harmless_if_late: bool = False,
    ) -> Json:
        """Sends a call that is safe to repeat until it succeeds, fails or patience ends."""
        payload = None if body is None else json.dumps(body).encode()
        return self.send(Request(method, target, payload, hold_s, harmless_if_late))

    def send(self, request: Request) -> Json:
        attempts = Attempts(self)
        for _ in attempts:
            reply = attempts.send(request)
            if reply.error is None:
                return reply.body
            if not reply.transient:
                raise reply.error
        raise attempts.failure

    def call_at_revision(
        self, target: str, body: Json, revision_at: str, hold_s: float = 0
    ) -> Json:
        """Changes a job or signals a task.

        Every try names the same revision, so none undoes what was done while another was stalled.
        """
        give_up_at = time.monotonic() + self.patience_s
        while True:
            revision = self.call("GET", revision_at, harmless_if_late=True)["revision"]
            read_at = time.monotonic()
            try:
                return self.call("POST", f"{target}?revision={revision}", body, hold_s)
            except AllotError as error:
                too_late = time.monotonic() > min(give_up_at, read_at + _SAME_TIME_S)
                if error.code != "overtaken" or too_late:
                    raise
            time.sleep(_FIRST_PAUSE_S)

    def change(self, method: str, target: str, body: Json | None = None) -> Json:
        """Changes lanes, tokens or cordons.

        Each try names their revision, so one left with a stalled peer undoes nothing later.
        """
        payload = None if body is None else json.dumps(body).encode()
        target += "&" if "?" in target else "?"
        attempts = Attempts(self)
        revision_in_doubt = None
        for _ in attempts:
            reply = attempts.send(Request("GET", "/v1/revision", None, 0, True))
            revision = None
            if reply.error is None:
                revision = reply.body["revision"]
                request = Request(method, f"{target}revision={revision}", payload, 0, False)
                reply = attempts.send(request)
                if reply.error is None:
                    return reply.body
                if revision_in_doubt is None and reply.transient and reply.was_sent:
                    revision_in_doubt = revision
            if not reply.transient and reply.error.code != "overtaken":
                settled = revision_in_doubt in (None, revision)
                raise reply.error if settled else _in_doubt(reply.error)
        raise attempts.failure if revision_in_doubt is None else _in_doubt(attempts.failure)


def _in_doubt(last: AllotError) -> AllotError:
    return AllotError(
        "unavailable",
        "the outcome is unknown: a try that got no answer may have made this change,"
        f" and then: {last}",
    )


class Attempts:
    """The tries of one call. Iterating moves from peer to peer, and ends with patience."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._last = Reply(None, {}, None)
        self._peer_index = transport.current
        self._silent_peers = 0
        self._tries = 0
        self._began = self._tried_at = time.monotonic()
        self._went_to_owner = False
        self.failure = AllotError("unavailable", "not sent")

    def __iter__(self) -> Iterator[None]:
        transport = self._transport
        peers = len(transport.peers)
        pause_s = _FIRST_PAUSE_S
        while not transport.is_withdrawn():
            yield
            found = transport.scouts.found_since(self._tried_at)
            if self._went_to_owner:
                # The usual peer may have gone silent with the owner.
                if found is not None:
                    self._peer_index = transport.current = found
                continue
            tries = self._tries
            if found is None or found == self._peer_index:
                found = (self._peer_index + 1) % peers
            self._peer_index = transport.current = found
            if not self._last.was_sent and tries < peers:
                continue
            left_s = self._began + transport.patience_s - time.monotonic()
            # URLs that have never led anywhere are more likely a mistake than an outage.
            if not transport.ever_connected or left_s <= 0:
                return
            if tries % min(peers, _PEERS_BETWEEN_PAUSES) == 0:
                jittered_s = CHANCE.uniform(pause_s / 2, pause_s)
                time.sleep(min(left_s, max(jittered_s, self._last.retry_after_s)))
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)

    def submit(self, request: Request, lane: str, key: str) -> Reply:
        """As `send`, for a request that submits one task. Its first try may go to the owner."""
        transport = self._transport
        first = self._tries == 0 and not self._went_to_owner
        owner = transport.owners.connected_to(lane, key) if first else None
        if owner is None or owner is transport.peers[self._peer_index]:
            reply = self.send(request)
        else:
            self._went_to_owner = True
            reply = self._send_to(owner, request)
            owner.shun_unless_well(reply)
        if reply.owner:
            transport.owners.learn(lane, reply.owner)
        return reply

    def send(self, request: Request) -> Reply:
        transport = self._transport
        self._tries += 1
        self._tried_at = time.monotonic()
        self._went_to_owner = False
        reply = self._send_to(transport.peers[self._peer_index], request)
        if self._tries == 1:
            # The wait that it asked for is no trouble, and it outlasts the limit on a reply only
            # if this process was stopped.
            now = time.monotonic()
            self._began = now - min(max(0, now - self._began - request.hold_s), REPLY_LIMIT_S)
        if reply.slow:
            transport.current = (self._peer_index + 1) % len(transport.peers)
        return reply

    def _send_to(self, peer: Peer, request: Request) -> Reply:
        transport = self._transport
        if len(transport.peers) == 1 and not self._went_to_owner:
            reply = peer.send(request)
        else:
            doublings = min(self._silent_peers // 2, _MOST_DOUBLINGS)
            reply = peer.send_unless_silent(request, _FIRST_PROBE_LIMIT_S * 2**doublings)
            transport.ever_connected |= reply.silent
        self._silent_peers += reply.silent
        transport.ever_connected |= reply.was_sent
        self._last = reply
        if reply.error is not None:
            self.failure = reply.error
        return reply
