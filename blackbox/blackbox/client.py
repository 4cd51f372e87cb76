"""An HTTP client that records each request and reply, and never retries."""

import http.client
import json
import ssl
from dataclasses import dataclass, replace
from typing import NamedTuple
from urllib.parse import urlencode, urlsplit

from blackbox.record import NO_REPLY, NOT_CONNECTED, Call, Json, Recorder
from blackbox.timing import now


class Answer(NamedTuple):
    status: int
    reply: Json
    retry_after: str | None = None


@dataclass(frozen=True)
class Client:
    recorder: Recorder
    token: str
    tls: ssl.SSLContext | None = None
    actor: str = "scenario"
    timeout_s: float = 4.0

    def named(self, actor: str) -> "Client":
        return replace(self, actor=actor)

    def get(self, url: str, path: str, **query: str) -> Call:
        return self.call(url, "GET", path, query=query)

    def submit(self, url: str, tasks: list[Json]) -> Call:
        return self.call(url, "POST", "/v1/tasks", {"tasks": tasks})

    def call(
        self,
        url: str,
        method: str,
        path: str,
        body: Json = None,
        query: dict[str, str] | None = None,
    ) -> Call:
        sent = now()
        target = f"{path}?{urlencode(query)}" if query else path
        answer = self.exchange(url, method, target, None if body is None else json.dumps(body))
        call = Call(self.actor, url, method, path, query or {}, body, sent, now(), *answer)
        self.recorder.add(call)
        return call

    def exchange(self, url: str, method: str, target: str, text: str | None = None) -> Answer:
        """Leaves no record, for what is too large or too malformed for one."""
        connection = self._connection(url)
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        failure = NOT_CONNECTED
        try:
            connection.connect()
            failure = NO_REPLY
            connection.request(method, target, text, headers)
            response = connection.getresponse()
            content = response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            return Answer(failure, {"failure": repr(error)})
        finally:
            connection.close()
        try:
            reply = json.loads(content)
        except ValueError:
            reply = {"text": content}
        return Answer(response.status, reply, response.getheader("Retry-After"))

    def _connection(self, url: str) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(
                parts.netloc, timeout=self.timeout_s, context=self.tls
            )
        return http.client.HTTPConnection(parts.netloc, timeout=self.timeout_s)


def outcomes(call: Call) -> list[Json]:
    """What a submission's reply says of each task, with a whole-request failure spelled out."""
    if "tasks" in call.reply:
        return list(call.reply["tasks"])
    stored_nothing = call.status == NOT_CONNECTED or 400 <= call.status < 500
    return [{"status": "rejected" if stored_nothing else "unknown"}] * len(call.body["tasks"])
