"""Writes and reads the ZIP archive of `allot backup`. docs/internals/backup.md has its layout."""

import base64
import json
import os
import tempfile
import zipfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import IO

from allot._transport import Transport
from allot.model import AllotError, Json

_MANIFEST = "manifest.json"
_LENGTH_BYTES = 4
_SUM_BYTES = 4
_MOST_PAGE_BYTES = 16 << 20
_FINISHED = 2**31 - 1
_TRIES_PER_SHARD = 10


def save(transport: Transport, path: Path) -> None:
    path = path.resolve()
    if path.exists() and not path.is_file():
        raise ValueError(f"{path} is not a plain file")
    descriptor, partial = tempfile.mkstemp(".partial", f"{path.name}.", path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            head = _write(transport, file)
            file.flush()
            os.fsync(descriptor)
        Path(partial).replace(path)
    finally:
        Path(partial).unlink(missing_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
    _confirm(transport, head)


def _confirm(transport: Transport, head: Json) -> None:
    """Only now may the pool give up the files of the backup before."""
    try:
        if hold := head.get("file_hold"):
            transport.call("POST", "/v1/backup/saved", {"file_hold": hold}, harmless_if_late=True)
    except AllotError as e:
        message = f"the backup is whole, but the pool has not heard that: {e.message}"
        raise AllotError(e.code, message) from e


def _write(transport: Transport, file: IO[bytes]) -> Json:
    head = _head(transport)
    pool = head["pool"]

    def nothing_moved() -> bool:
        """Audit entries move from the head to shard 0. One that moved in between is in neither."""
        nonlocal head
        before, head = head, _head(transport, pool)
        return before.get("audit_mark") == head.get("audit_mark")

    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        parts = [_save_shard(transport, pool, n, archive) for n in range(1, head["shards"])]
        head = _head(transport, pool)
        parts.insert(0, _save_shard(transport, pool, 0, archive, nothing_moved))
        archive.writestr(_MANIFEST, json.dumps({"head": head, "shards": parts}))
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
    transport: Transport,
    pool: str,
    shard: int,
    archive: zipfile.ZipFile,
    fit_to_keep: Callable[[], bool] = lambda: True,
) -> Json:
    for attempt in range(1, _TRIES_PER_SHARD + 1):
        entry, pages = f"shard-{shard}.{attempt}", 0
        try:
            with archive.open(entry, "w", force_zip64=True) as out:
                for rows in _pages(transport, f"/v1/backup/{pool}/shards/{shard}"):
                    out.write(len(rows).to_bytes(_LENGTH_BYTES, "big") + rows)
                    pages += 1
            if fit_to_keep():
                return {"entry": entry, "pages": pages}
        except AllotError as error:
            if error.code != "cursor_expired" or attempt == _TRIES_PER_SHARD:
                raise
    raise AllotError("unavailable", "the pool's configuration changes too fast to be saved")


def _pages(transport: Transport, path: str) -> Iterator[bytes]:
    target: str | None = path
    while target:
        page = transport.call("GET", target, harmless_if_late=True)
        yield _received(page["rows"])
        target = f"{path}?after={page['next']}" if "next" in page else None


def restore(transport: Transport, path: Path, shards: Sequence[int] | None) -> bool:
    with path.open("rb") as file:
        archive, manifest = _checked(file, path)
        begin = {"state": manifest["head"]["state"]}
        if shards is None:
            shards = range(manifest["head"]["shards"])
            begun = transport.call("POST", "/v1/restore", begin)
        else:
            begun = transport.call("POST", "/v1/refill", begin | {"shards": list(shards)})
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


def _checked(file: IO[bytes], path: Path) -> tuple[zipfile.ZipFile, Json]:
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
    except (zipfile.BadZipFile, zlib.error, EOFError, LookupError, RuntimeError, ValueError) as e:
        raise ValueError(f"{path} is cut short or damaged, or is no backup: {e}") from e
    return archive, manifest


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
