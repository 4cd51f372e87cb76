"""Writes and reads the ZIP archive of `allot backup`. docs/internals/backup.md has its layout."""

import base64
import json
import os
import tempfile
import zipfile
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import IO

from allot._transport import Transport
from allot.model import AllotError, Json

_MANIFEST = "manifest.json"
_LENGTH_BYTES = 4
_TRIES_PER_SHARD = 10


def save(transport: Transport, path: Path) -> None:
    path = path.resolve()
    if path.exists() and not path.is_file():
        raise ValueError(f"{path} is not a plain file")
    descriptor, partial = tempfile.mkstemp(".partial", f"{path.name}.", path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            _write(transport, file)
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


def _write(transport: Transport, file: IO[bytes]) -> None:
    first = transport.call("GET", "/v1/backup", harmless_if_late=True)
    with zipfile.ZipFile(file, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        parts = [_save_shard(transport, first["pool"], n, archive) for n in range(first["shards"])]
        head = transport.call("GET", "/v1/backup", harmless_if_late=True)
        if head["pool"] != first["pool"]:
            raise AllotError("conflict", "the URLs lead to two pools; give those of one only")
        archive.writestr(_MANIFEST, json.dumps({"head": head, "shards": parts}))


def _save_shard(
    transport: Transport, pool: str, shard: int, archive: zipfile.ZipFile, attempt: int = 1
) -> Json:
    entry, pages = f"shard-{shard}.{attempt}", 0
    try:
        with archive.open(entry, "w", force_zip64=True) as out:
            for rows in _pages(transport, f"/v1/backup/{pool}/shards/{shard}"):
                out.write(len(rows).to_bytes(_LENGTH_BYTES, "big") + rows)
                pages += 1
    except AllotError as error:
        if error.code != "cursor_expired" or attempt == _TRIES_PER_SHARD:
            raise
        return _save_shard(transport, pool, shard, archive, attempt + 1)
    return {"entry": entry, "pages": pages}


def _pages(transport: Transport, path: str) -> Iterator[bytes]:
    target: str | None = path
    while target:
        page = transport.call("GET", target, harmless_if_late=True)
        yield base64.b64decode(page["rows"])
        target = f"{path}?after={page['next']}" if "next" in page else None


def restore(transport: Transport, path: Path, shards: Sequence[int] | None) -> None:
    with path.open("rb") as file:
        archive, manifest = _checked(file, path)
        begin = {"state": manifest["head"]["state"]}
        if shards is None:
            shards = range(manifest["head"]["shards"])
            begun = transport.call("POST", "/v1/restore", begin)
        else:
            begun = transport.call("POST", "/v1/refill", begin | {"shards": list(shards)})
        target = f"/v1/restore/{begun['backup']}"
        for shard in shards:
            part = manifest["shards"][shard]
            with archive.open(part["entry"]) as pages:
                _send(transport, f"{target}/shards/{shard}", pages, part["pages"])
        transport.call("POST", f"{target}/finish", {}, harmless_if_late=True)


def _checked(file: IO[bytes], path: Path) -> tuple[zipfile.ZipFile, Json]:
    try:
        archive = zipfile.ZipFile(file)
        manifest = json.loads(archive.read(_MANIFEST))
        for shard in range(manifest["head"]["shards"]):
            with archive.open(manifest["shards"][shard]["entry"]) as pages:
                while pages.read(1 << 20):
                    pass
    except (zipfile.BadZipFile, zlib.error, EOFError, LookupError, RuntimeError, ValueError) as e:
        raise ValueError(f"{path} is cut short or damaged, or is no backup: {e}") from e
    return archive, manifest


def _send(transport: Transport, target: str, pages: IO[bytes], count: int) -> None:
    wanted = 0
    for number in range(count):
        rows = pages.read(int.from_bytes(pages.read(_LENGTH_BYTES), "big"))
        if number == wanted:
            body = {"rows": base64.b64encode(rows).decode()}
            wanted = transport.call("POST", target, body, harmless_if_late=True)["pages"]
