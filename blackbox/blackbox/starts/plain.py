"""A client that knows only the documented HTTP calls, as a user's own program would."""

import functools
import http.client
import json
import random
import ssl
import threading
import time
from collections import deque
from dataclasses import dataclass
from http import HTTPStatus
from urllib.parse import urlsplit

from blackbox.record import Json

GIVE_UP_ON_A_PEER_S = 2.0
PATIENCE_S = 120.0
PAUSE_S = 0.05


class _LastReply(threading.local):
    timing = ""


_last_reply = _LastReply()


class _TimedResponse(http.client.HTTPResponse):
    def begin(self) -> None:
        super().begin()
        _last_reply.timing = self.getheader("Server-Timing", "")


# For the official client too, which shows no headers.
http.client.HTTPConnection.response_class = _TimedResponse


def take_timing() -> dict[str, float]:
    """The peers' own account of this thread's last call, in seconds."""
    parts = (part.split(";dur=") for part in _last_reply.timing.split(", ") if part)
    _last_reply.timing = ""
    return {name: float(ms) / 1000 for name, ms in parts}


@dataclass(frozen=True)
class Site:
    urls: list[str]
    ca_file: str | None


@functools.cache
def _tls_context(ca_file: str | None) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


class PlainClient:
    """Keeps its connections to one peer, and takes a random other when that fails or is slow."""

    def __init__(self, site: Site, token: str, limit_s: float = GIVE_UP_ON_A_PEER_S) -> None:
        self._urls = site.urls
        self._tls = _tls_context(site.ca_file)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._limit_s = limit_s
        self._move_on()

    def connect(self) -> None:
        """Opens a connection beforehand, and sends nothing on it."""
        self._idle.append(self._open())

    def call(self, method: str, target: str, body: Json = None) -> Json:
        return json.loads(self.fetch(method, target, body))

    def fetch(self, method: str, target: str, body: Json = None) -> str:
        """Repeats the call for as long as the pool cannot serve it."""
        text = None if body is None else json.dumps(body)
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                status, reply = self._exchange(method, target, text)
            except (OSError, http.client.HTTPException) as failure:
                status, reply = HTTPStatus.SERVICE_UNAVAILABLE, repr(failure)
            if status == HTTPStatus.OK:
                return reply
            if status not in (429, 503) or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {target} at {self._url}: {status} {reply!s:.300}")
            if status == HTTPStatus.SERVICE_UNAVAILABLE:
                self._move_on()
            time.sleep(PAUSE_S)

    def submit(self, tasks: list[Json]) -> list[str]:
        """The ids. The tasks have keys, so sending them again is safe."""
        return [task["id"] for task in self.call("POST", "/v1/tasks", {"tasks": tasks})["tasks"]]

    def _exchange(self, method: str, target: str, text: str | None) -> tuple[int, str]:
        idle = self._idle
        try:
            connection = idle.pop()
        except IndexError:
            connection = self._open()
        connection.request(method, target, text and text.encode(), self._headers)
        response = connection.getresponse()
        content = response.read().decode()
        idle.append(connection)
        if response.getheader("Allot-Slow"):
            self._move_on()
        return response.status, content

    def _move_on(self) -> None:
        self._url = random.choice(self._urls)
        self._idle: deque[http.client.HTTPConnection] = deque()

    def _open(self) -> http.client.HTTPConnection:
        url = urlsplit(self._url)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=self._limit_s, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=self._limit_s)
        )
        connection.connect()
        return connection
