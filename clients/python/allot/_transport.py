"""Calls to any peer of a pool: keeps to one while it serves, and moves on when it does not."""

import json
import random
import ssl
import time
from collections.abc import Iterator, Sequence

from allot._peer import Peer, Reply, Request, parse_url
from allot.model import AllotError, Json

_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 1.0
# Trying more peers than this without a pause would turn a pool's trouble into a flood.
_PEERS_BETWEEN_PAUSES = 3
# Doubles with every second silent peer, so that a call gets through where all of them are slow.
_FIRST_PROBE_LIMIT_S = 1.0
_MOST_DOUBLINGS = 4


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
        self.peers = [Peer(url, token, tls) for url in parsed]
        self.patience_s = patience_s
        self.current = random.randrange(len(self.peers))
        self.ever_connected = False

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
        request = Request(method, target, payload, hold_s, harmless_if_late)
        attempts = Attempts(self)
        for _ in attempts:
            reply = attempts.send(request)
            if reply.error is None:
                return reply.body
            if not reply.transient:
                raise reply.error
        raise attempts.failure


class Attempts:
    """The tries of one call. Iterating moves from peer to peer, and ends with patience."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._last = Reply(None, {}, None)
        self._peer_index = transport.current
        self._silent_peers = 0
        self.failure = AllotError("unavailable", "not sent")

    def __iter__(self) -> Iterator[None]:
        transport = self._transport
        peers = len(transport.peers)
        deadline = time.monotonic() + transport.patience_s
        pause_s = _FIRST_PAUSE_S
        tries = 0
        while True:
            yield
            tries += 1
            self._peer_index = transport.current = (self._peer_index + 1) % peers
            if not self._last.was_sent and tries < peers:
                continue
            left_s = deadline - time.monotonic()
            # URLs that have never led anywhere are more likely a mistake than an outage.
            if not transport.ever_connected or left_s <= 0:
                return
            if tries % min(peers, _PEERS_BETWEEN_PAUSES) == 0:
                jittered_s = random.uniform(pause_s / 2, pause_s)
                time.sleep(min(left_s, max(jittered_s, self._last.retry_after_s)))
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)

    def send(self, request: Request) -> Reply:
        transport = self._transport
        peer = transport.peers[self._peer_index]
        if len(transport.peers) == 1:
            reply = peer.send(request)
        else:
            doublings = min(self._silent_peers // 2, _MOST_DOUBLINGS)
            reply = peer.send_unless_silent(request, _FIRST_PROBE_LIMIT_S * 2**doublings)
            transport.ever_connected |= reply.silent
        self._silent_peers += reply.silent
        transport.ever_connected |= reply.was_sent
        self._last = reply
        if reply.slow:
            transport.current = (self._peer_index + 1) % len(transport.peers)
        if reply.error is not None:
            self.failure = reply.error
        return reply
