"""Moves the file store's objects into a backup, and back."""

import base64
import hashlib
import itertools
import json
import re
import threading
import uuid
import warnings
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from typing import NamedTuple, Protocol, TypeVar
from urllib.parse import urlencode

from allot._peer import Request
from allot._transport import Attempts, Transport
from allot.model import AllotError, Json

_OBJECTS = "/v1/backup/objects"
_HOLD_S = 120
_RENEW_S = 20
_AT_ONCE = 8
_LONG_LISTS_AT_ONCE = 2
_KEYS_PER_CALL = 100
_KEYS_AT_ONCE = 4_800
_COMPARED_PER_CALL = 48
_MOST_NAMED = 20
_NEEDS = ("required", "wanted", "optional")
# A stand-in may have one of its own, and two may name each other.
_LAST_ROUND = 9

_Item = TypeVar("_Item")
_Answer = TypeVar("_Answer")


class _Due(NamedTuple):
    key: str
    need: int
    round: int


class Sink(Protocol):
    def get(self, digest: str) -> bytes | None:
        """A sound object that an earlier backup has left."""

    def put(self, digest: str, data: bytes) -> None: ...


class Earlier(Protocol):
    """The backup before this one. It may have the last copy of what the pool has lost."""

    def objects(self) -> Iterator[tuple[str, str]]: ...

    def get(self, digest: str) -> bytes | None: ...


def digest_of(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def name_of(digest: str) -> str:
    """Its path in a folder of backups, and its entry in an archive."""
    return f"objects/{digest[:2]}/{digest}"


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
    """Copies the objects that pages name, and those that these name in turn.

    Their keys wait in a temporary database, so its memory does not grow with the pool.
    """

    def __init__(self, transport: Transport, sink: Sink, earlier: Earlier) -> None:
        # Some builds of Python lack it, and must still run tasks.
        import sqlite3

        self._transport = transport
        self._sink = sink
        self._earlier = earlier
        self._knows_earlier = False
        self._reads_many = True
        self._long_lists = threading.Semaphore(_LONG_LISTS_AT_ONCE)
        self._lock = threading.Lock()
        self._keys = sqlite3.connect("", check_same_thread=False)
        self._keys.executescript(
            """PRAGMA journal_mode = OFF;
            CREATE TABLE due (round, key, need, PRIMARY KEY (round, key)) WITHOUT ROWID;
            CREATE TABLE saved (key PRIMARY KEY, digest) WITHOUT ROWID;
            CREATE TABLE earlier (key PRIMARY KEY, digest) WITHOUT ROWID;
            CREATE TABLE lacking (key PRIMARY KEY) WITHOUT ROWID;"""
        )

    def close(self) -> None:
        self._keys.close()

    def page(self, target: str, files: bool) -> Json:
        asked = f"{target}{'&' if '?' in target else '?'}files={'true' if files else 'false'}"
        page = self._transport.call("GET", asked, harmless_if_late=True)
        for each in page.get("objects", ()):
            self._add([each["key"]], _NEEDS.index(each["need"]), -1)
        return page

    def copy_all(self) -> None:
        for turn in range(_LAST_ROUND + 1):
            query = "SELECT key, need FROM due WHERE round = ? AND key > ? ORDER BY key LIMIT ?"
            last = ""
            while rows := self._keys.execute(query, (turn, last, _KEYS_AT_ONCE)).fetchall():
                last = rows[-1][0]
                due = [_Due(key, need, turn) for key, need in rows]
                rest = in_parallel(self._copy_small, _batches(due, _KEYS_PER_CALL))
                in_parallel(self._copy_alone, itertools.chain.from_iterable(rest))

    def lines(self) -> Iterator[str]:
        for key, digest in self._keys.execute("SELECT key, digest FROM saved ORDER BY key"):
            yield f"{digest} {key}\n"

    def gap(self, allowed: bool) -> Json | None:
        """What it lacks, for the manifest."""
        [count] = self._keys.execute("SELECT count(*) FROM lacking").fetchone()
        first = self._keys.execute("SELECT key FROM lacking ORDER BY key LIMIT ?", (_MOST_NAMED,))
        keys = [key for (key,) in first]
        return {"objects": count, "keys": keys, "allowed": allowed} if count else None

    def _add(self, keys: Iterable[str], need: int, present: int) -> None:
        """Pins come first, then sets and their stand-ins, and then all that names nothing."""

        def round_of(key: str) -> int:
            return 0 if "/pins/" in key else max(present + 1, 1) if "/sets/" in key else _LAST_ROUND

        with self._lock:
            self._keys.executemany(
                "INSERT INTO due VALUES (?, ?, ?) ON CONFLICT (round, key)"
                " DO UPDATE SET need = min(need, excluded.need)",
                ((round_of(key), key, need) for key in keys),
            )

    def _copy_small(self, batch: list[_Due]) -> list[_Due]:
        """Returns those that must be asked for alone."""
        asked = [due for due in batch if not self._take_from_sink(due)]
        given = self._read_many(asked)
        rest = []
        for due in asked:
            if due.key in given["objects"]:
                self._keep(due, base64.b64decode(given["objects"][due.key]))
            elif _is_dropped(due, given):
                self._take_from_earlier(due)
            else:
                rest.append(due)
        return rest

    def _read_many(self, asked: list[_Due]) -> Json:
        reply = None
        if asked and self._reads_many:
            body = json.dumps({"keys": [due.key for due in asked]}).encode()
            reply = self._unless_absent("POST", f"{_OBJECTS}/small", body)
            # A peer of 0.9.0 lacks the call, and serves backups until the pool has been rolled.
            self._reads_many = reply is not None
        return reply or {"objects": {}, "dropped": []}

    def _copy_alone(self, due: _Due) -> None:
        with self._turn(due):
            if self._fetch(due) is not None or self._take_from_earlier(due):
                return
        # A resend may have given a lost set another with the same content.
        stand_in = due._replace(key=f"{_lane_of(due.key)}/stand-ins/{due.key[-64:]}")
        takes_stand_in = 0 < due.round < _LAST_ROUND - 1
        if takes_stand_in and (self._fetch(stand_in) or self._take_from_earlier(stand_in)):
            return
        if _NEEDS[due.need] != "optional" and not self._has_expired(due):
            with self._lock:
                self._keys.execute("REPLACE INTO lacking VALUES (?)", (due.key,))

    def _take_from_earlier(self, due: _Due) -> bool:
        with self._lock:
            if not self._knows_earlier:
                self._knows_earlier = True
                self._keys.executemany(
                    "REPLACE INTO earlier VALUES (?, ?)", self._earlier.objects()
                )
            query = "SELECT digest FROM earlier WHERE key = ?"
            listed = self._keys.execute(query, (due.key,)).fetchone()
        if listed is None or (data := self._earlier.get(listed[0])) is None:
            return False
        self._keep(due, data)
        return True

    def _has_expired(self, due: _Due) -> bool:
        """No lease keeps the output on a peer, which drops it in time, and goes with its result."""
        if output := re.search("/output/([^.]+)", due.key):
            return (
                _is_dropped(due, self._read_many([due]))
                or self._unless_absent("GET", f"/v1/tasks/{output[1]}", None) is None
            )
        return False

    def _turn(self, due: _Due) -> AbstractContextManager[object]:
        """A list of files may take far more memory than any other object."""
        return self._long_lists if due.round < _LAST_ROUND else nullcontext()

    def _take_from_sink(self, due: _Due) -> bool:
        with self._turn(due):
            digest = _digest_in(due.key)
            if digest is None or (data := self._sink.get(digest)) is None:
                return False
            self._note(due, digest, data)
            return True

    def _fetch(self, due: _Due) -> bytes | None:
        reply = self._unless_absent("GET", f"{_OBJECTS}?{urlencode({'key': due.key})}", None)
        data: bytes | None = reply["bytes"] if reply else None
        if data is not None:
            self._keep(due, data)
        return data

    def _unless_absent(self, method: str, target: str, body: bytes | None) -> Json | None:
        try:
            return _send(self._transport, method, target, body)
        except AllotError as error:
            if error.code != "not_found":
                raise
            return None

    def _keep(self, due: _Due, data: bytes) -> None:
        digest = digest_of(data)
        if _digest_in(due.key) not in (None, digest):
            raise AllotError("unavailable", f"{due.key} was damaged on its way from the pool")
        self._sink.put(digest, data)
        self._note(due, digest, data)

    def _note(self, due: _Due, digest: str, data: bytes) -> None:
        with self._lock:
            self._keys.execute("REPLACE INTO saved VALUES (?, ?)", (due.key, digest))
        if due.round < _LAST_ROUND:
            self._add(list(_named_by(_lane_of(due.key), due.key, data)), due.need, due.round)


def _is_dropped(due: _Due, given: Json) -> bool:
    """No later backup could get it, and the pool never said that it was stored."""
    return _NEEDS[due.need] != "required" and due.key in given["dropped"]


def _digest_in(key: str) -> str | None:
    is_named = re.fullmatch("[0-9a-f]{64}", key[-64:]) and "/stand-ins/" not in key
    return key[-64:] if is_named else None


def _lane_of(key: str) -> str:
    return "/".join(key.split("/")[:2])


def _named_by(lane: str, key: str, data: bytes) -> Iterator[str]:
    if "/sets/" in key:
        for entry in json.loads(data)["entries"]:
            yield from (_key(lane, "pieces", piece) for piece in entry.get("pieces") or [])
    elif "/stand-ins/" in key:
        yield _key(lane, "sets", data.decode())
    elif "/pins/" in key:
        tasks = json.loads(data)["tasks"]
        yield from (_key(lane, "sets", task["set"]) for task in tasks if task.get("set"))


def _key(lane: str, kind: str, digest: str) -> str:
    return f"{lane}/{kind}/{digest[:2]}/{digest}"


def restore(
    transport: Transport,
    pool: str,
    objects: Iterable[tuple[str, str]],
    read: Callable[[str], bytes],
) -> None:
    """Takes each object's key and digest."""

    def missing(some: list[tuple[str, str]]) -> list[tuple[str, str]]:
        digests = dict(some)
        asked = json.dumps({"pool": pool, "digests": digests}).encode()
        keys = _send(transport, "POST", f"{_OBJECTS}/missing", asked)["missing"]
        return [(key, digests[key]) for key in keys]

    def put(listed: tuple[str, str]) -> None:
        target = f"{_OBJECTS}?{urlencode({'key': listed[0], 'pool': pool})}"
        _send(transport, "PUT", target, read(listed[1]))

    try:
        # It takes an empty store, even if the backup has no objects.
        missing([])
        # Or a sweep could delete the old pieces that were found there, before their set is back.
        with lease(transport):
            for part in _batches(objects, _KEYS_AT_ONCE):
                lacking = in_parallel(missing, _batches(part, _COMPARED_PER_CALL))
                in_parallel(put, itertools.chain.from_iterable(lacking))
        _send(transport, "POST", f"{_OBJECTS}/filled", json.dumps({"pool": pool}).encode())
    except AllotError as error:
        if error.code == "conflict":
            # With no store of its own the pool starts no task that needs one, so they can follow.
            warnings.warn(
                f"the backup's files were left out: {error.message}."
                " Then run `allot restore --only-files`",
                stacklevel=2,
            )
        # A peer of 0.9.0 lacks the last call, and has put the store in use already.
        elif error.code != "not_found":
            raise


def _send(transport: Transport, method: str, target: str, body: bytes | None) -> Json:
    return transport.send(Request(method, target, body, _HOLD_S, harmless_if_late=True))


def _batches(items: Iterable[_Item], size: int) -> Iterator[list[_Item]]:
    rest = iter(items)
    return iter(lambda: list(itertools.islice(rest, size)), [])


def in_parallel(action: Callable[[_Item], _Answer], items: Iterable[_Item]) -> list[_Answer]:
    threads = ThreadPoolExecutor(_AT_ONCE)
    try:
        return list(threads.map(action, items))
    finally:
        threads.shutdown(cancel_futures=True)
