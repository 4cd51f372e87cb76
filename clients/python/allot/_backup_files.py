"""Moves the file store's objects into a backup, and back."""

import hashlib
import json
import re
import threading
import uuid
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Protocol
from urllib.parse import urlencode

from allot._peer import Request
from allot._transport import Attempts, Transport
from allot.model import AllotError, Json

_OBJECTS = "/v1/backup/objects"
_HOLD_S = 120
_RENEW_S = 20
_AT_ONCE = 8
_COMPARED_AT_ONCE = 48
_MOST_NAMED = 20


class Sink(Protocol):
    def get(self, digest: str) -> bytes | None:
        """A sound object that an earlier backup has left."""

    def put(self, digest: str, data: bytes) -> None: ...


def digest_of(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def name_of(digest: str) -> str:
    """Its path in a folder of backups, and its entry in an archive."""
    return f"objects/{digest[:2]}/{digest}"


def old_peer() -> AllotError:
    return AllotError(
        "invalid",
        "a peer of 0.8.0 cannot give a backup its files;"
        " give only the URLs of upgraded peers, or files=False",
    )


def try_once(transport: Transport, method: str, target: str, body: Json | None = None) -> None:
    """For a call that a backup can do without. A refusal is not repeated."""
    payload = None if body is None else json.dumps(body).encode()
    attempts = Attempts(transport)
    with suppress(AllotError):
        for _, _ in zip(transport.peers, attempts, strict=False):
            if attempts.send(Request(method, target, payload, harmless_if_late=True)).status:
                return


@contextmanager
def lease(transport: Transport) -> Iterator[None]:
    """Keeps the store from deleting what the backup's rows name."""
    target = f"/v1/backup/leases/{uuid.uuid4()}"
    ended = threading.Event()

    def renew() -> None:
        while not ended.wait(_RENEW_S):
            try_once(transport, "PUT", target)

    try_once(transport, "PUT", target)
    threading.Thread(target=renew, daemon=True).start()
    try:
        yield
    finally:
        ended.set()
        try_once(transport, "DELETE", target)


class Saver:
    """Copies the objects that pages name, and those that these name in turn."""

    def __init__(self, transport: Transport, sink: Sink) -> None:
        self._transport = transport
        self._sink = sink
        self._due: dict[str, set[str]] = {"required": set(), "wanted": set(), "optional": set()}
        self.digests: dict[str, str] = {}
        self.any_unnamed = False

    def page(self, target: str, files: bool) -> Json:
        flag = "true" if files and not self.any_unnamed else "false"
        try:
            asked = f"{target}{'&' if '?' in target else '?'}files={flag}"
            page = self._transport.call("GET", asked, harmless_if_late=True)
        except AllotError as error:
            if "unknown query parameter" not in error.message:
                raise
            # The peer runs 0.8.0.
            self.any_unnamed = True
            return self._transport.call("GET", target, harmless_if_late=True)
        for each in page.get("objects", ()):
            self._due[each["need"]].add(each["key"])
        return page

    def copy_all(self, skip_lost: bool) -> None:
        lost = sorted(self._copy(self._due["required"]))
        if lost and not skip_lost:
            raise AllotError(
                "not_found",
                f"no backup was made, as the file store has lost or damaged {len(lost)} of its"
                f" objects, such as {', '.join(lost[:_MOST_NAMED])}. Send their files again, put"
                " them back with `allot restore --only-files`, or give skip_lost=True",
            )
        if missing := sorted(self._copy(self._due["wanted"]).union(lost)):
            warnings.warn(
                f"the backup lacks {len(missing)} objects of files or output, which"
                f" neither the file store nor a peer gave, such as {missing[0]}",
                stacklevel=2,
            )
        self._copy(self._due["optional"])

    def _copy(self, keys: set[str]) -> set[str]:
        """Returns those that are missing."""
        missing: set[str] = set()
        named: set[str] = set()

        def copy(key: str) -> None:
            lane = "/".join(key.split("/")[:2])
            if (data := self._copy_one(key)) is not None:
                named.update(_named_by(lane, key, data))
            elif "/sets/" in key and (other := self._copy_one(f"{lane}/stand-ins/{key[-64:]}")):
                named.add(_key(lane, "sets", other.decode()))
            else:
                missing.add(key)

        _in_parallel(copy, keys - self.digests.keys())
        return missing | self._copy(named - keys) if named - keys else missing

    def _copy_one(self, key: str) -> bytes | None:
        is_named = re.fullmatch("[0-9a-f]{64}", key[-64:]) and "/stand-ins/" not in key
        data = self._sink.get(key[-64:]) if is_named else None
        if data is None:
            target = f"{_OBJECTS}?{urlencode({'key': key})}"
            try:
                data = _send(self._transport, "GET", target, None)["bytes"]
            except AllotError as error:
                if error.code != "not_found":
                    raise
                # A peer that does not know the call has not said that the object is missing.
                if not error.message.startswith("key:"):
                    raise old_peer() from error
                return None
            if is_named and digest_of(data) != key[-64:]:
                raise AllotError("unavailable", f"{key} was damaged on its way from the pool")
            self._sink.put(digest_of(data), data)
        self.digests[key] = key[-64:] if is_named else digest_of(data)
        return data


def _named_by(lane: str, key: str, data: bytes) -> Iterator[str]:
    if "/sets/" in key:
        for entry in json.loads(data)["entries"]:
            yield from (_key(lane, "pieces", piece) for piece in entry.get("pieces") or [])
    elif "/pins/" in key:
        tasks = json.loads(data)["tasks"]
        yield from (_key(lane, "sets", task["set"]) for task in tasks if task.get("set"))


def _key(lane: str, kind: str, digest: str) -> str:
    return f"{lane}/{kind}/{digest[:2]}/{digest}"


def restore(
    transport: Transport, pool: str, digests: Mapping[str, str], read: Callable[[str], bytes]
) -> None:
    def put(key: str) -> None:
        target = f"{_OBJECTS}?{urlencode({'key': key, 'pool': pool})}"
        _send(transport, "PUT", target, read(digests[key]))

    keys = list(digests)
    try:
        # Even with no objects, the call takes an empty store.
        for start in range(0, max(len(keys), 1), _COMPARED_AT_ONCE):
            some = {key: digests[key] for key in keys[start : start + _COMPARED_AT_ONCE]}
            asked = json.dumps({"pool": pool, "digests": some}).encode()
            _in_parallel(put, _send(transport, "POST", f"{_OBJECTS}/missing", asked)["missing"])
    except AllotError as error:
        if error.code not in ("conflict", "not_found"):
            raise
        # With no store of its own the pool starts no task that needs one, so the files can follow.
        warnings.warn(
            f"the backup's files were left out: {error.message}."
            " Then run `allot restore --only-files`",
            stacklevel=2,
        )


def _send(transport: Transport, method: str, target: str, body: bytes | None) -> Json:
    return transport.send(Request(method, target, body, _HOLD_S, harmless_if_late=True))


def _in_parallel(action: Callable[[str], None], keys: Iterable[str]) -> None:
    threads = ThreadPoolExecutor(_AT_ONCE)
    try:
        list(threads.map(action, keys))
    finally:
        threads.shutdown(cancel_futures=True)
