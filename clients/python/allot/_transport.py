"""HTTP to any peer of a pool: keeps to one while it serves, and moves on when it does not."""

import http.client
import ipaddress
import json
import random
import ssl
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from urllib.parse import SplitResult, urlsplit

from allot.model import AllotError, Json

_CONNECT_LIMIT_S = 3.0
_REPLY_LIMIT_S = 15.0
_FIRST_PAUSE_S = 0.05
_LONGEST_PAUSE_S = 1.0
# Trying more peers than this without a pause would turn a pool's trouble into a flood.
_PEERS_BETWEEN_PAUSES = 3


@dataclass(frozen=True)
class Reply:
    """The outcome of one request. Its status is None if no reply came."""

    status: int | None
    body: Json
    error: AllotError | None
    was_sent: bool = True
    retry_after_s: float = 0

    @property
    def transient(self) -> bool:
        return self.status is None or self.status >= 500 or self.status == 429


class Transport:
    def __init__(
        self, urls: Sequence[str], token: str, ca_file: str | None, patience_s: float
    ) -> None:
        self._peers = [_parse_url(url) for url in urls]
        if not self._peers:
            raise ValueError("no URL of a peer was given; set ALLOT_URL")
        needs_tls = any(peer.scheme == "https" for peer in self._peers)
        self._tls = ssl.create_default_context(cafile=ca_file) if needs_tls else None
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._patience_s = patience_s
        self._current = random.randrange(len(self._peers))
        self._ever_connected = False

    def call(self, method: str, target: str, body: Json | None = None, hold_s: float = 0) -> Json:
        """Sends a call that is safe to repeat until it succeeds, fails or patience ends."""
        attempts = Attempts(self)
        for _ in attempts:
            reply = attempts.send(method, target, body, hold_s)
            if reply.error is None:
                return reply.body
            if not reply.transient:
                raise reply.error
        raise attempts.failure

    def _exchange(self, peer: SplitResult, request: "_Request", hold_s: float) -> Reply:
        connection = (
            http.client.HTTPSConnection(peer.netloc, timeout=_CONNECT_LIMIT_S, context=self._tls)
            if peer.scheme == "https"
            else http.client.HTTPConnection(peer.netloc, timeout=_CONNECT_LIMIT_S)
        )
        was_sent = False
        try:
            with closing(connection):
                connection.connect()
                was_sent = self._ever_connected = True
                connection.sock.settimeout(_REPLY_LIMIT_S + hold_s)
                connection.request(request.method, request.target, request.body, self._headers)
                return _read(connection.getresponse(), peer)
        except (OSError, http.client.HTTPException) as failure:
            message = f"cannot reach a peer at {peer.geturl()}: {failure}"
            return Reply(None, {}, AllotError("unavailable", message), was_sent)


@dataclass(frozen=True)
class _Request:
    method: str
    target: str
    body: bytes | None


class Attempts:
    """The tries of one call. Iterating moves from peer to peer, and ends with patience."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._last = Reply(None, {}, None)
        self._peer_index = transport._current
        self.failure = AllotError("unavailable", "not sent")

    def __iter__(self) -> Iterator[None]:
        transport = self._transport
        peers = len(transport._peers)
        deadline = time.monotonic() + transport._patience_s
        pause_s = _FIRST_PAUSE_S
        tries = 0
        while True:
            yield
            tries += 1
            self._peer_index = transport._current = (self._peer_index + 1) % peers
            if not self._last.was_sent and tries < peers:
                continue
            left_s = deadline - time.monotonic()
            # URLs that have never led anywhere are more likely a mistake than an outage.
            if not transport._ever_connected or left_s <= 0:
                return
            if tries % min(peers, _PEERS_BETWEEN_PAUSES) == 0:
                jittered_s = random.uniform(pause_s / 2, pause_s)
                time.sleep(min(left_s, max(jittered_s, self._last.retry_after_s)))
                pause_s = min(2 * pause_s, _LONGEST_PAUSE_S)

    def send(self, method: str, target: str, body: Json | None, hold_s: float = 0) -> Reply:
        payload = None if body is None else json.dumps(body).encode()
        peer = self._transport._peers[self._peer_index]
        reply = self._transport._exchange(peer, _Request(method, target, payload), hold_s)
        self._last = reply
        if reply.error is not None:
            self.failure = reply.error
        return reply


def _read(response: http.client.HTTPResponse, peer: SplitResult) -> Reply:
    try:
        body = json.loads(response.read())
    except ValueError:
        body = None
    if not isinstance(body, dict):
        message = f"{peer.geturl()} answered HTTP {response.status} with no JSON object"
        return Reply(None, {}, AllotError("unavailable", message))
    error = None
    if response.status != http.HTTPStatus.OK:
        cause = body.get("error", {})
        message = cause.get("message", f"{peer.geturl()} answered HTTP {response.status}")
        error = AllotError(cause.get("code", "unavailable"), message)
    retry_after = response.getheader("Retry-After", "")
    retry_after_s = int(retry_after) if retry_after.isdigit() else 0
    return Reply(response.status, body, error, retry_after_s=retry_after_s)


def _parse_url(text: str) -> SplitResult:
    url = urlsplit(text.strip())
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError(f"{text!r} is not a URL such as https://HOST:PORT")
    if url.scheme == "http" and not _is_loopback(url.hostname):
        raise ValueError(f"{text} would send the token in clear; off loopback, peers serve https")
    return url


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
