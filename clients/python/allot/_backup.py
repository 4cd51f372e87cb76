"""Writes and reads the ZIP archive of `allot backup`. docs/internals/backup.md has its layout."""

import base64
import functools
import io
import itertools
import json
import os
import re
import shutil
import tempfile
import threading
import time
import uuid
import warnings
import zipfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import IO

from allot import _backup_files
from allot._backup_files import digest_of, in_parallel, name_of
from allot._transport import Transport
from allot.model import AllotError, Json

_MANIFEST = "manifest.json"
_OBJECTS = "objects.txt"
_NAME_IN_FOLDER = re.compile(r"([0-9]{1,18})-.*\.backup")
_LENGTH_BYTES = 4
_SUM_BYTES = 4
_MOST_PAGE_BYTES = 16 << 20
# Memory holds an archive's index, so one file takes only so many objects.
_MOST_OBJECTS_INSIDE = 1_000_000
_FINISHED = 2**31 - 1
_TRIES_PER_SHARD = 10
_DAMAGE = (zipfile.BadZipFile, zlib.error, EOFError, LookupError, RuntimeError, ValueError)


def save(transport: Transport, path: Path, files: bool, skip_lost: bool) -> None:
    path = path.resolve()
    folder = _Folder(path) if path.is_dir() else None
    last = path
    if folder:
        number, _ = max(found := _backups_in(path), default=(0, path))
        last = next((each for _, each in sorted(found, reverse=True) if _has_objects(each)), path)
        date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        # The random part keeps two backups that begin together from replacing each other.
        path /= f"{number + 1:06}-{date}-{uuid.uuid4().hex[:8]}.backup"
    elif path.exists() and not path.is_file():
        raise ValueError(f"{path} is not a plain file or a folder")
    elif not files and _has_objects(path):
        raise ValueError(
            f"{path} may have the last copy of tasks' files,"
            " so save a backup without them elsewhere"
        )
    with _draft(path) as file, closing(_Earlier(last)) as earlier:
        manifest = _write(transport, file, path.parent, folder, earlier, files, skip_lost)
    _sync(path.parent)
    if gap := manifest.get("gap"):
        lack = (
            f"the backup was saved to {path} and can be restored, but it lacks {gap['objects']} of"
            f" its objects, which neither the file store nor a peer gave: {', '.join(gap['keys'])}"
        )
        if not skip_lost:
            raise AllotError(
                "not_found",
                f"{lack}. Try again once all peers are up, put them back with"
                " `allot restore --only-files`, or give skip_lost=True to allow that",
            )
        warnings.warn(lack, stacklevel=3)
    if files and manifest["head"].get("has_file_store"):
        # Only now may the pool give up the files that it keeps for a backup of 0.8.0.
        _backup_files.try_once(transport, "POST", "/v1/backup/saved", {"with_files": True})


def _backups_in(folder: Path) -> list[tuple[int, Path]]:
    named = ((_NAME_IN_FOLDER.fullmatch(path.name), path) for path in folder.iterdir())
    return [(int(name[1]), path) for name, path in named if name]


def _has_objects(path: Path) -> bool:
    with closing(_Earlier(path)) as backup:
        return any(backup.objects())


@contextmanager
def _draft(path: Path) -> Iterator[IO[bytes]]:
    """A file that gets that name once it is whole and synced."""
    descriptor, partial = tempfile.mkstemp(".partial", f"{path.name}.", path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        Path(partial).replace(path)
    finally:
        Path(partial).unlink(missing_ok=True)


def _sync(path: Path) -> None:
    folder = os.open(path, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


class _Folder:
    """The objects that the backups in one folder share."""

    def __init__(self, root: Path) -> None:
        self._root = root

    def get(self, digest: str) -> bytes | None:
        path = self._root / name_of(digest)
        data = path.read_bytes() if path.exists() else b""
        return data if digest_of(data) == digest else None

    def put(self, digest: str, data: bytes) -> None:
        path = self._root / name_of(digest)
        for folder in path.parents[1], path.parent:
            if not folder.is_dir():
                folder.mkdir(0o700, exist_ok=True)
                _sync(folder.parent)
        if self.get(digest) is None:
            with _draft(path) as file:
                file.write(data)

    def sync(self) -> None:
        """Makes the names last, also those that an interrupted backup has left."""
        for folder in self._root.glob("objects/??"):
            _sync(folder)


class _Earlier:
    """What is damaged in it must not keep a sound backup from taking its place."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._archive: zipfile.ZipFile | None = None
        self._manifest: Json = {}

    def objects(self) -> Iterator[tuple[str, str]]:
        if self._path.is_file():
            with suppress(*_DAMAGE):
                self._archive = zipfile.ZipFile(self._path)
                self._manifest = json.loads(self._archive.read(_MANIFEST))
                yield from _objects(self._archive, self._manifest)

    def get(self, digest: str) -> bytes | None:
        with suppress(*_DAMAGE):
            if self._archive:
                return _object(self._archive, self._manifest, self._path, digest)
        return None

    def close(self) -> None:
        if self._archive:
            self._archive.close()


class _Archive:
    def __init__(self, archive: zipfile.ZipFile, scratch: Path) -> None:
        self._archive = archive
        self._scratch = scratch
        self._written: set[str] = set()
        self._lock = threading.Lock()

    def add_shard(self, shard: int, pages: Iterator[bytes]) -> Json:
        """Several are read side by side, so each goes to a file of its own first."""
        entry, count = f"shard-{shard}", 0
        with tempfile.TemporaryFile(dir=self._scratch) as copy:
            for rows in pages:
                copy.write(len(rows).to_bytes(_LENGTH_BYTES, "big") + rows)
                count += 1
            copy.seek(0)
            with self._lock, self._archive.open(entry, "w", force_zip64=True) as out:
                shutil.copyfileobj(copy, out)
        return {"entry": entry, "pages": count}

    def get(self, digest: str) -> bytes | None:
        return None

    def put(self, digest: str, data: bytes) -> None:
        with self._lock:
            if digest not in self._written:
                self._written.add(digest)
                if len(self._written) > _MOST_OBJECTS_INSIDE:
                    raise AllotError(
                        "invalid",
                        f"the pool has over {_MOST_OBJECTS_INSIDE} objects of files and output,"
                        " which is too many for one file; save it to a folder",
                    )
                self._archive.writestr(name_of(digest), data)


def _write(
    transport: Transport,
    file: IO[bytes],
    scratch: Path,
    folder: _Folder | None,
    earlier: _Earlier,
    files: bool,
    skip_lost: bool,
) -> Json:
    head = _head(transport)
    pool, begun_at_ms = head["pool"], head["taken_at_ms"]

    def nothing_moved() -> bool:
        """Audit entries move from the head to shard 0. One that moved in between is in neither."""
        nonlocal head
        before, head = head, _head(transport, pool)
        return before.get("audit_mark") == head.get("audit_mark")

    def read(target: str) -> Json:
        return objects.page(target, files)

    with (
        zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive,
        nullcontext(_Archive(archive, scratch)) as inside,
        _backup_files.lease(transport) if files and head.get("has_file_store") else nullcontext(),
        closing(_backup_files.Saver(transport, folder or inside, earlier)) as objects,
    ):
        parts = in_parallel(lambda n: _save_shard(read, pool, n, inside), range(1, head["shards"]))
        head = _head(transport, pool)
        parts.insert(0, _save_shard(read, pool, 0, inside, nothing_moved))
        # A backup is as old as its oldest part.
        manifest = {"head": head | {"taken_at_ms": begun_at_ms}, "shards": parts, "files": "none"}
        if files:
            objects.copy_all()
            manifest["files"] = "folder" if folder else "inside"
            with io.TextIOWrapper(archive.open(_OBJECTS, "w", force_zip64=True), "utf-8") as out:
                out.writelines(objects.lines())
        if folder:
            folder.sync()
        if gap := objects.gap(skip_lost):
            manifest["gap"] = gap
        archive.writestr(_MANIFEST, json.dumps(manifest))
    return manifest


def _head(transport: Transport, pool: str | None = None) -> Json:
    head = transport.call("GET", "/v1/backup", harmless_if_late=True)
    if pool not in (None, head["pool"]):
        raise AllotError("conflict", "the URLs lead to two pools; give those of one only")
    _received(head["state"])
    return head


def _received(text: str) -> bytes:
    part = base64.b64decode(text)
    if not _is_sound(part):
        raise AllotError("unavailable", "a part of the backup was damaged on its way from the pool")
    return part


def _is_sound(part: bytes) -> bool:
    return part[:_SUM_BYTES] == zlib.crc32(part[_SUM_BYTES:]).to_bytes(_SUM_BYTES, "big")


def _save_shard(
    read: Callable[[str], Json],
    pool: str,
    shard: int,
    archive: _Archive,
    fit_to_keep: Callable[[], bool] = lambda: True,
) -> Json:
    """Asks `fit_to_keep` once the snapshot has been taken."""
    for attempt in range(1, _TRIES_PER_SHARD + 1):
        try:
            pages = _pages(read, f"/v1/backup/{pool}/shards/{shard}")
            first = next(pages)
            if fit_to_keep():
                return archive.add_shard(shard, itertools.chain([first], pages))
        except AllotError as error:
            if error.code != "cursor_expired" or attempt == _TRIES_PER_SHARD:
                raise
    raise AllotError("unavailable", "the pool's configuration changes too fast to be saved")


def _pages(read: Callable[[str], Json], path: str) -> Iterator[bytes]:
    target: str | None = path
    while target:
        page = read(target)
        yield _received(page["rows"])
        target = f"{path}?after={page['next']}" if "next" in page else None


def restore(transport: Transport, path: Path, shards: Sequence[int] | None, files: bool) -> bool:
    if path.is_dir():
        if not (found := _backups_in(path)):
            raise ValueError(f"the folder {path} has no backup")
        _, path = max(found)
    with path.open("rb") as file:
        archive, manifest = _checked(file, path, files)
        head = manifest["head"]
        if shards is None:
            shards = range(head["shards"])
            begun = _begin(transport, "/v1/restore", head, {})
        else:
            begun = _begin(transport, "/v1/refill", head, {"shards": list(shards)})
        if files and (gap := manifest.get("gap")):
            warnings.warn(
                f"the backup was saved without {gap['objects']} objects of files or output,"
                f" such as {gap['keys'][0]}",
                stacklevel=3,
            )
        holds_files = files and manifest.get("files", "none") != "none"
        if holds_files and (head.get("has_file_store") or any(_objects(archive, manifest))):
            read = functools.partial(_object, archive, manifest, path)
            _backup_files.restore(transport, head["pool"], _objects(archive, manifest), read)
        elif files and head.keys() & {"file_hold", "has_file_store"}:
            warnings.warn(
                "the backup holds no files, so its tasks need their pool's file store",
                stacklevel=3,
            )
        target = f"/v1/restore/{begun['backup']}"
        needed = False
        refusals = []
        missing_keys: set[str] = set()
        for shard in shards:
            part = manifest["shards"][shard]
            with archive.open(part["entry"]) as pages:
                try:
                    loads = f"{target}/shards/{shard}"
                    needed |= _send(transport, loads, pages, part["pages"], missing_keys)
                except AllotError as e:
                    if e.code != "conflict":
                        raise
                    # The others have given up their disks, and serve nobody until they are filled.
                    refusals.append(e.message)
        any_filled = len(refusals) < len(shards)
        if any_filled:
            transport.call(
                "POST", f"{target}/finish", {"leaves_store": True}, harmless_if_late=True
            )
        if refusals:
            rest = ". The other shards were filled" if any_filled else ""
            raise AllotError("conflict", ". ".join(refusals) + rest)
        if missing_keys:
            warnings.warn(
                f"the peers lack the pool key {' and '.join(sorted(missing_keys))}, which sealed"
                " the secrets of restored tasks. Append it to every peer's key file before you"
                " resume, or those tasks fail",
                stacklevel=3,
            )
        return needed


def _begin(transport: Transport, target: str, head: Json, more: Json) -> Json:
    body = {"state": head["state"]} | more
    try:
        return transport.call("POST", f"{target}?taken_at_ms={head['taken_at_ms']}", body)
    except AllotError as error:
        if "unknown query parameter" not in error.message:
            raise
        # A peer of 0.9.0 serves a refill until the pool has been rolled.
        return transport.call("POST", target, body)


def _checked(file: IO[bytes], path: Path, files: bool) -> tuple[zipfile.ZipFile, Json]:
    try:
        archive = zipfile.ZipFile(file)
        manifest = json.loads(archive.read(_MANIFEST))
        if not _is_sound(base64.b64decode(manifest["head"]["state"])):
            raise ValueError("its head does not match its checksum")
        for shard in range(manifest["head"]["shards"]):
            part = manifest["shards"][shard]
            with archive.open(part["entry"]) as pages:
                sound = all(_is_sound(_next_page(pages)) for _ in range(part["pages"]))
                if not sound or pages.read(1):
                    raise ValueError(f"a page of {part['entry']} does not match its checksum")
        for _, digest in _objects(archive, manifest) if files else ():
            _object(archive, manifest, path, digest)
    except _DAMAGE as e:
        raise ValueError(f"{path} is cut short or damaged, or is no backup: {e}") from e
    return archive, manifest


def _objects(archive: zipfile.ZipFile, manifest: Json) -> Iterator[tuple[str, str]]:
    """The key and the digest of each. Their list grows with the pool."""
    if manifest.get("files", "none") != "none":
        with io.TextIOWrapper(archive.open(_OBJECTS), "utf-8") as lines:
            for digest, key in map(str.split, lines):
                yield key, digest


def _object(archive: zipfile.ZipFile, manifest: Json, path: Path, digest: str) -> bytes:
    if manifest["files"] == "folder":
        data = _Folder(path.resolve().parent).get(digest)
    else:
        data = archive.read(name_of(digest))
    if data is None or digest_of(data) != digest:
        raise ValueError(f"{name_of(digest)} is missing or damaged; files=False restores the rest")
    return data


def _next_page(pages: IO[bytes]) -> bytes:
    return pages.read(min(int.from_bytes(pages.read(_LENGTH_BYTES), "big"), _MOST_PAGE_BYTES))


def _send(
    transport: Transport, target: str, pages: IO[bytes], count: int, missing_keys: set[str]
) -> bool:
    """False if the shard's restore had finished already."""
    wanted = 0
    for number in range(count):
        rows = _next_page(pages)
        if number == wanted:
            body = {"rows": base64.b64encode(rows).decode()}
            reply = transport.call("POST", target, body, harmless_if_late=True)
            wanted = reply["pages"]
            missing_keys.update(reply.get("missing_keys", ()))
    return wanted != _FINISHED
