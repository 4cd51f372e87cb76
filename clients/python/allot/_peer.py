"""HTTP to one peer, over connections that are kept open between calls."""

import http.client
import ipaddress
import json
import os
import selectors
import ssl
import threading
import time
import weakref
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import SplitResult, urlsplit

from allot._scouts import LONGEST_STEP_S, Scouts
from allot._watch import Waiter, Watch
from allot.model import TRANSIENT, AllotError, Json

_CONNECT_LIMIT_S = 3.0
REPLY_LIMIT_S = 15.0
_HELD_PROBE_PERIOD_S = 1.0
# A peer closes a connection after two idle minutes, and a firewall may forget it sooner.
_IDLE_LIFE_S = 30.0
_DIAL_EVERY_S = 4.0
# A proxy gives these while it has no peer to ask, or is slow or busy itself.
_MAY_PASS = 404, 408, 421, 425, 429


@dataclass(frozen=True)
class Request:
    """One HTTP request, fit to send to any peer any number of times.

    `hold_s` is how long the peer may hold its reply on purpose. `harmless_if_late` says that a
    paused peer may still serve it when it wakes, after the caller's next calls.
    """

    method: str
    target: str
    body: bytes | None = None
    hold_s: float = 0
    harmless_if_late: bool = False


@dataclass(frozen=True)
class Reply:
    """The outcome of one request. Its status is None if no reply came."""

    status: int | None
    body: Json
    error: AllotError | None
    was_sent: bool = True
    retry_after_s: float = 0
    silent: bool = False
    slow: bool = False
    owner: str | None = None

    @property
    def transient(self) -> bool:
        return self.status is None or self.status >= 500 or self.status == 429


class Peer:
    """A paused peer's kernel still takes connections, so only a second request can tell it from a
    peer that is busy with a call, or holds it on purpose. That request is a probe of /healthz.
    """

    def __init__(
        self, url: SplitResult, token: str, tls: ssl.SSLContext | None, scouts: Scouts
    ) -> None:
        self._scouts = scouts
        self._url = url
        self._tls = tls
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._idle: deque[_Idle] = deque()
        self._watch = Watch()
        self._dial_at = 0.0
        self.said_slow = False
        weakref.finalize(self, _close_all, self._idle)

    def send(self, request: Request) -> Reply:
        """Waits for the reply for as long as any peer may take."""
        return self._exchange(request, _CONNECT_LIMIT_S, REPLY_LIMIT_S, watched=False)

    def send_unless_silent(self, request: Request, probe_limit_s: float) -> Reply:
        """As `send`, but gives up on a peer that leaves a probe unanswered for that long."""
        if request.harmless_if_late:
            return self._exchange(request, probe_limit_s, REPLY_LIMIT_S, watched=True)
        if self._scouts.is_silent(self, probe_limit_s):
            return self._no_reply(TimeoutError("timed out"), was_sent=False)
        return self.send(request)

    def connected(self) -> bool:
        """Whether a call would need no handshake. If it would, this connects in the background."""
        now = time.monotonic()
        with suppress(IndexError):
            if self._idle[-1].is_fresh():
                return True
        if now >= self._dial_at:
            self._dial_at = now + _DIAL_EVERY_S
            # At exit, Python may start no more threads.
            with suppress(RuntimeError):
                threading.Thread(target=self._dial, name="allot-dial", daemon=True).start()
        return False

    def shun_unless_well(self, reply: Reply) -> None:
        """A peer that fails or is slow is not `connected` until it has answered a probe."""
        if reply.error is not None or reply.slow:
            with suppress(IndexError):
                while True:
                    self._idle.pop().connection.close()

    def _dial(self) -> None:
        self.shun_unless_well(self.send(Request("GET", "/healthz")))

    def is_well(self) -> bool:
        reply = self.send(Request("GET", "/healthz"))
        return reply.error is None and not reply.slow

    def leaves_probe_unanswered(self, limit_s: float) -> bool:
        return self._exchange(Request("GET", "/healthz"), limit_s, limit_s, watched=False).silent

    def _exchange(
        self, request: Request, silence_limit_s: float, reply_limit_s: float, *, watched: bool
    ) -> Reply:
        try:
            connect = self._connect_unless_silent if watched else self._connect
            connection = self._take_idle() or connect(silence_limit_s)
        except OSError as failure:
            return self._no_reply(failure, was_sent=False)
        began = time.monotonic()
        waiter = Waiter(
            connection.sock,
            began + (_HELD_PROBE_PERIOD_S if request.hold_s else self._scouts.step_s),
            _HELD_PROBE_PERIOD_S if request.hold_s else LONGEST_STEP_S,
            lambda: self._scouts.is_silent(self, silence_limit_s),
        )
        watch = self._own_watch()
        reusable = False
        try:
            if watched:
                watch.add(waiter)
            connection.sock.settimeout(reply_limit_s + request.hold_s)
            # A proxy may refuse a large body, and hang up, before all of it is sent.
            with suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(request.method, request.target, request.body, self._headers)
            response = connection.getresponse()
            reply = _read(response, self._url)
            self.said_slow = reply.slow
            reusable = not response.will_close
            if watched and not request.hold_s:
                self._scouts.call_took(time.monotonic() - began)
            return reply
        except (OSError, http.client.HTTPException) as failure:
            cause = TimeoutError("timed out") if waiter.cut else failure
            return self._no_reply(cause, was_sent=True)
        finally:
            watch.remove(waiter)
            if reusable and not waiter.cut:
                self._idle.append(_Idle(connection, time.monotonic(), os.getpid()))
            else:
                connection.close()

    def _own_watch(self) -> Watch:
        """A forked process inherits a watch, but not its thread."""
        if self._watch.process != os.getpid():
            self._watch = Watch()
        return self._watch

    def _connect_unless_silent(self, limit_s: float) -> http.client.HTTPConnection:
        with suppress(TimeoutError):
            return self._connect(self._scouts.step_s)
        if self._scouts.is_silent(self, limit_s):
            raise TimeoutError("timed out")
        return self._take_idle() or self._connect(limit_s)

    def _connect(self, limit_s: float) -> http.client.HTTPConnection:
        connection = (
            http.client.HTTPSConnection(self._url.netloc, timeout=limit_s, context=self._tls)
            if self._url.scheme == "https"
            else http.client.HTTPConnection(self._url.netloc, timeout=limit_s)
        )
        connection.connect()
        return connection

    def _take_idle(self) -> http.client.HTTPConnection | None:
        with suppress(IndexError):
            while not (idle := self._idle.pop()).is_usable():
                idle.connection.close()
            return idle.connection
        return None

    def _no_reply(self, failure: Exception, was_sent: bool) -> Reply:
        message = f"cannot reach a peer at {self._url.geturl()}: {failure}"
        if isinstance(failure, ssl.SSLCertVerificationError):
            message += "; ALLOT_CA must name the file that `allot cert` prints"
        error = AllotError("unavailable", message)
        return Reply(None, {}, error, was_sent, silent=isinstance(failure, TimeoutError))


@dataclass(frozen=True)
class _Idle:
    connection: http.client.HTTPConnection
    since: float
    process: int

    def is_fresh(self) -> bool:
        # After a fork, two processes on one connection would get each other's replies.
        return self.process == os.getpid() and time.monotonic() - self.since <= _IDLE_LIFE_S

    def is_usable(self) -> bool:
        if not self.is_fresh():
            return False
        with selectors.DefaultSelector() as readable:
            readable.register(self.connection.sock, selectors.EVENT_READ)
            closed_by_peer = bool(readable.select(0))
        return not closed_by_peer


def _close_all(idle: deque[_Idle]) -> None:
    # At exit a request may still follow, and must find no closed connection.
    while idle:
        idle.pop().connection.close()


def _read(response: http.client.HTTPResponse, peer: SplitResult) -> Reply:
    data = response.read()
    is_raw = response.getheader("Content-Type") == "application/octet-stream"
    try:
        body = {"bytes": data} if is_raw and data else json.loads(data)
    except ValueError:
        body = None
    if refusal := _refusal_by_a_proxy(response.status, body, peer):
        return Reply(response.status, {}, refusal)
    if not isinstance(body, dict):
        message = f"{peer.geturl()} answered HTTP {response.status} with no JSON object"
        return Reply(None, {}, AllotError("unavailable", message))
    error = None
    if response.status != http.HTTPStatus.OK:
        cause = body.get("error", {})
        message = f"{peer.geturl()} answered HTTP {response.status}"
        if not _is_from_a_peer(response.status, cause):
            return Reply(None, {}, AllotError("unavailable", f"{message}: {cause!r:.200}"))
        error = AllotError(cause.get("code", "unavailable"), cause.get("message", message))
    retry_after = response.getheader("Retry-After", "")
    retry_after_s = int(retry_after) if retry_after.isdigit() else 0
    slow = response.getheader("Allot-Slow") is not None
    owner = response.getheader("Allot-Owner")
    return Reply(response.status, body, error, retry_after_s=retry_after_s, slow=slow, owner=owner)


def _refusal_by_a_proxy(status: int, body: object, peer: SplitResult) -> AllotError | None:
    fields = body if isinstance(body, dict) else {}
    cause = fields.get("error")
    is_peers = "tasks" in fields or (isinstance(cause, dict) and isinstance(cause.get("code"), str))
    if is_peers or status // 100 != 4 or status in _MAY_PASS:
        return None
    message = f"{peer.geturl()} answered HTTP {status} {http.client.responses.get(status, '')}"
    advice = "; it must allow requests of 16 MiB" if status == 413 else ""
    code = {401: "unauthorized", 403: "forbidden", 413: "too_large"}.get(status, "invalid")
    return AllotError(code, f"a proxy at {message.rstrip()}{advice}")


def _is_from_a_peer(status: int, cause: object) -> bool:
    """A gateway's own error says nothing of what became of the request."""
    code = cause.get("code", "unavailable") if isinstance(cause, dict) else None
    return code in TRANSIENT if status >= 500 or status == 429 else isinstance(code, str)


def parse_url(text: str) -> SplitResult:
    """A bare HOST:PORT gets the scheme that a peer would serve there."""
    url = urlsplit(text.strip())
    if "://" not in text:
        url = urlsplit("//" + text.strip())
        url = url._replace(scheme="http" if _is_loopback(url.hostname or "") else "https")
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
