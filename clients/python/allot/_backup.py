"""Writes and reads the ZIP archive of `allot backup`. docs/internals/backup.md has its layout."""

import base64
import functools
import json
import os
import re
import tempfile
import threading
import time
import uuid
import warnings
import zipfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import IO

from allot import _backup_files
from allot._backup_files import digest_of, name_of
from allot._transport import Transport
from allot.model import AllotError, Json

_MANIFEST = "manifest.json"
_OBJECTS = "objects.txt"
_NAME_IN_FOLDER = re.compile(r"([0-9]{1,18})-.*\.backup")
_LENGTH_BYTES = 4
_SUM_BYTES = 4
_MOST_PAGE_BYTES = 16 << 20
_FINISHED = 2**31 - 1
_TRIES_PER_SHARD = 10


def save(transport: Transport, path: Path, files: bool, skip_lost: bool) -> None:
    path = path.resolve()
    folder = _Folder(path) if path.is_dir() else None
    if folder:
        number = max(_backups_in(path), default=(0, path))[0] + 1
        date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        # The random part keeps two backups that begin together from replacing each other.
        path /= f"{number:06}-{date}-{uuid.uuid4().hex[:8]}.backup"
    elif path.exists() and not path.is_file():
        raise ValueError(f"{path} is not a plain file or a folder")
    with _synced(path) as file:
        head = _write(transport, file, folder, files, skip_lost)
    _confirm(transport, head, files)


def _backups_in(folder: Path) -> list[tuple[int, Path]]:
    named = ((_NAME_IN_FOLDER.fullmatch(path.name), path) for path in folder.iterdir())
    return [(int(name[1]), path) for name, path in named if name]


@contextmanager
def _synced(path: Path) -> Iterator[IO[bytes]]:
    """The file appears once it is whole."""
    descriptor, partial = tempfile.mkstemp(".partial", f"{path.name}.", path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        Path(partial).replace(path)
    finally:
        Path(partial).unlink(missing_ok=True)
    _sync(path.parent)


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
            with _synced(path) as file:
                file.write(data)


class _Archive:
    def __init__(self, archive: zipfile.ZipFile) -> None:
        self._archive = archive
        self._written: set[str] = set()
        self._lock = threading.Lock()

    def get(self, digest: str) -> bytes | None:
        return None

    def put(self, digest: str, data: bytes) -> None:
        with self._lock:
            if digest not in self._written:
                self._written.add(digest)
                self._archive.writestr(name_of(digest), data)


def _confirm(transport: Transport, head: Json, files: bool) -> None:
    """Only now may the pool give up the files that it keeps for a backup of 0.8.0."""
    try:
        if hold := head.get("file_hold"):
            transport.call("POST", "/v1/backup/saved", {"file_hold": hold}, harmless_if_late=True)
        elif files and head.get("has_file_store"):
            _backup_files.try_once(transport, "POST", "/v1/backup/saved", {"with_files": True})
    except AllotError as e:
        message = f"the backup is whole, but the pool has not heard that: {e.message}"
        raise AllotError(e.code, message) from e


def _write(
    transport: Transport, file: IO[bytes], folder: _Folder | None, files: bool, skip_lost: bool
) -> Json:
    head = _head(transport)
    pool = head["pool"]

    def nothing_moved() -> bool:
        """Audit entries move from the head to shard 0. One that moved in between is in neither."""
        nonlocal head
        before, head = head, _head(transport, pool)
        return before.get("audit_mark") == head.get("audit_mark")

    def read(target: str) -> Json:
        return objects.page(target, files)

    with (
        zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive,
        _backup_files.lease(transport) if files and head.get("has_file_store") else nullcontext(),
    ):
        objects = _backup_files.Saver(transport, folder or _Archive(archive))
        parts = [_save_shard(read, pool, n, archive) for n in range(1, head["shards"])]
        head = _head(transport, pool)
        parts.insert(0, _save_shard(read, pool, 0, archive, nothing_moved))
        if files and objects.any_unnamed and head.keys() & {"file_hold", "has_file_store"}:
            raise _backup_files.old_peer()
        place = "none"
        if files and not objects.any_unnamed:
            objects.copy_all(skip_lost)
            place = "folder" if folder else "inside"
            lines = (f"{digest} {key}\n" for key, digest in sorted(objects.digests.items()))
            archive.writestr(_OBJECTS, "".join(lines))
        archive.writestr(_MANIFEST, json.dumps({"head": head, "shards": parts, "files": place}))
    return head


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
    archive: zipfile.ZipFile,
    fit_to_keep: Callable[[], bool] = lambda: True,
) -> Json:
    for attempt in range(1, _TRIES_PER_SHARD + 1):
        entry, pages = f"shard-{shard}.{attempt}", 0
        try:
            with archive.open(entry, "w", force_zip64=True) as out:
                for rows in _pages(read, f"/v1/backup/{pool}/shards/{shard}"):
                    out.write(len(rows).to_bytes(_LENGTH_BYTES, "big") + rows)
                    pages += 1
            if fit_to_keep():
                return {"entry": entry, "pages": pages}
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
        begin = {"state": manifest["head"]["state"]}
        if shards is None:
            shards = range(manifest["head"]["shards"])
            begun = transport.call("POST", "/v1/restore", begin)
        else:
            begun = transport.call("POST", "/v1/refill", begin | {"shards": list(shards)})
        head, digests = manifest["head"], _digests(archive, manifest) if files else None
        if digests is not None and (digests or head.get("has_file_store")):
            read = functools.partial(_object, archive, manifest, path)
            _backup_files.restore(transport, head["pool"], digests, read)
        elif files and head.keys() & {"file_hold", "has_file_store"}:
            warnings.warn(
                "the backup holds no files, so its tasks need their pool's file store",
                stacklevel=3,
            )
        target = f"/v1/restore/{begun['backup']}"
        needed = False
        refusals = []
        for shard in shards:
            part = manifest["shards"][shard]
            with archive.open(part["entry"]) as pages:
                try:
                    needed |= _send(transport, f"{target}/shards/{shard}", pages, part["pages"])
                except AllotError as e:
                    if e.code != "conflict":
                        raise
                    # The others have given up their disks, and serve nobody until they are filled.
                    refusals.append(e.message)
        any_filled = len(refusals) < len(shards)
        if any_filled:
            transport.call("POST", f"{target}/finish", {}, harmless_if_late=True)
        if refusals:
            rest = ". The other shards were filled" if any_filled else ""
            raise AllotError("conflict", ". ".join(refusals) + rest)
        return needed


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
        digests = _digests(archive, manifest) if files else None
        for digest in set((digests or {}).values()):
            _object(archive, manifest, path, digest)
    except (zipfile.BadZipFile, zlib.error, EOFError, LookupError, RuntimeError, ValueError) as e:
        raise ValueError(f"{path} is cut short or damaged, or is no backup: {e}") from e
    return archive, manifest


def _digests(archive: zipfile.ZipFile, manifest: Json) -> dict[str, str] | None:
    """Of its objects, by key. None if it was made without them."""
    if manifest.get("files", "none") == "none":
        return None
    return {
        key: digest for digest, key in map(str.split, archive.read(_OBJECTS).decode().splitlines())
    }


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


def _send(transport: Transport, target: str, pages: IO[bytes], count: int) -> bool:
    """False if the shard's restore had finished already."""
    wanted = 0
    for number in range(count):
        rows = _next_page(pages)
        if number == wanted:
            body = {"rows": base64.b64encode(rows).decode()}
            wanted = transport.call("POST", target, body, harmless_if_late=True)["pages"]
    return wanted != _FINISHED
