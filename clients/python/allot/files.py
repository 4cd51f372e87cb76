"""One lane's files in the pool's file store."""

import hashlib
import json
import os
import stat
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar
from urllib.parse import urlencode

from allot import _set_tail
from allot._peer import Request
from allot._transport import Transport
from allot.model import AllotError, Job, Json, State, Task

if TYPE_CHECKING:
    from allot.client import Client

_T = TypeVar("_T")
_R = TypeVar("_R")
Content = Path | bytes | memoryview

_PIECE_BYTES = 4 << 20
_AT_ONCE = 8
# For a slow store or a slow line. A dead peer is noticed much sooner.
_HOLD_S = 300.0
_DRAFT_LIFE_S = 86_400


@dataclass(frozen=True)
class _Piece:
    source: Path | memoryview
    offset: int
    size: int

    def read(self) -> bytes:
        if isinstance(self.source, memoryview):
            return bytes(self.source[self.offset : self.offset + self.size])
        with self.source.open("rb") as file:
            file.seek(self.offset)
            data = file.read(self.size)
        if len(data) < self.size:
            raise _changed(self.source)
        return data


def _changed(source: Path | memoryview) -> AllotError:
    return AllotError("invalid", f"{source} changed while it was being stored")


def _clash(name: str) -> AllotError:
    return AllotError("invalid", f"{name}: two different files would have this name")


def version_of(status: os.stat_result) -> object:
    return status.st_ino, status.st_size, status.st_mtime_ns


class PackedSet:
    """A set whose digest is known, and which can be stored any number of times."""

    def __init__(self, contents: Mapping[str, Content], with_times: bool = False) -> None:
        found: list[Json] = []
        placed: list[tuple[Json, _Piece]] = []
        stamps: dict[Path, object] = {}
        for name, content in contents.items():
            for entry, source in _walk(name, content, stamps):
                found.append(entry)
                size = entry.get("size", 0)
                placed += [
                    (entry, _Piece(source, at, min(_PIECE_BYTES, size - at)))
                    for at in range(0, size, _PIECE_BYTES)
                ]
        digests = _in_parallel(lambda each: _digest(each[1].read()), placed)
        # Pieces are read one by one, so they might otherwise be of different versions.
        for file, stamp in stamps.items():
            if version_of(file.lstat()) != stamp:
                raise _changed(file)
        self.pieces: dict[str, _Piece] = {}
        for (entry, piece), digest in zip(placed, digests, strict=True):
            entry["pieces"].append(digest)
            self.pieces[digest] = piece
        entries: dict[str, Json] = {}
        for entry in found:
            other = entries.setdefault(entry["path"], entry)
            if other | {"mtime_ms": 0} != entry | {"mtime_ms": 0}:
                raise _clash(entry["path"])
        listed = [entries[path] for path in sorted(entries)]
        times_ms = [entry.pop("mtime_ms", None) for entry in listed if "size" in entry]
        self.listing = json.dumps({"entries": listed}, separators=(",", ":")).encode()
        if with_times:
            self.listing += _set_tail.spell(times_ms)
        self.digest = _digest(self.listing)


class LaneFiles:
    """Get one from `Client.files`."""

    def __init__(self, client: "Client", transport: Transport, lane: str) -> None:
        self._client = client
        self._transport = transport
        self._lane = lane

    def send(self, *paths: str | os.PathLike[str]) -> str:
        """Stores files and folders, and returns the digest to put in a task's `send`.

        Only what the lane lacks is uploaded. Each keeps its relative path, or its last name if it
        is absolute or goes up.
        """
        found: dict[str, Path] = {}
        for path in map(Path, paths):
            name = Path(os.path.normpath(path))
            if name.is_absolute() or name.parts[:1] == ("..",):
                name = Path(Path(os.path.normpath(path.absolute())).name)
            real = path.resolve(strict=True)
            if not real.name or not (real.is_file() or real.is_dir()):
                raise AllotError("invalid", f"{path} is not a file or folder that can be sent")
            if found.setdefault(name.as_posix(), real) != real:
                raise _clash(name.as_posix())
        return self.send_as(found)

    def send_image(self, layout: str | os.PathLike[str]) -> str:
        """Stores an OCI layout, and returns the name to put in a task's `image`.

        If the layout has several images, add ":TAG" to that.
        """
        folder = Path(layout)
        if not (folder / "index.json").is_file():
            raise AllotError("invalid", f"'{folder}' is not an OCI layout, as it has no index.json")
        return "oci:" + self._store(PackedSet({entry.name: entry for entry in folder.iterdir()}))

    def send_as(self, contents: Mapping[str, Content]) -> str:
        """As `send`, under names of your choice. Bytes stand for a file that holds them."""
        return self._store(PackedSet(contents, with_times=True))

    def get(self, digest: str, folder: str | os.PathLike[str]) -> list[Path]:
        """Fetches one set, such as a result's `files`, and returns the paths of its files."""
        return self._unpack(self._set(digest)["entries"], Path(folder))

    def read(self, digest: str, path: str) -> bytes:
        """The content of one file of a set."""
        for entry in self._set(digest)["entries"]:
            if entry["path"] == path and "size" in entry:
                pieces = entry.get("pieces", [])
                return b"".join(_in_parallel(lambda each: self._fetch("pieces", each), pieces))
        raise AllotError("not_found", f"the set {digest} has no file {path!r}")

    def get_job(self, job: str, folder: str | os.PathLike[str]) -> list[Path]:
        """Fetches what a job's finished tasks have collected.

        Each task has a folder that is named by its item, or else by its id. A rerun stands in for
        the tasks that it repeats.
        """
        tasks, expired = self._finished(job)
        labels = [task.id if task.item is None else str(task.item) for task in tasks]
        uses = Counter(labels)
        sets = [
            (label if uses[label] == 1 else task.id, task.result.files)
            for task, label in zip(tasks, labels, strict=True)
            if task.result and task.result.files
        ]
        listed = _in_parallel(lambda each: self._set(each[1]), sets)
        names = _spell([label for label, _ in sets], listed)
        entries = [
            entry | {"path": f"{name}/{entry['path']}"}
            for name, of_task in zip(names, listed, strict=True)
            for entry in of_task["entries"]
        ]
        files = self._unpack(entries, Path(folder))
        if expired:
            cause = f"the results of {expired} of the job's tasks have expired"
            raise AllotError("not_found", f"{cause}, so only the others' files were fetched")
        return files

    def usage(self) -> Json:
        """The lane's `used_bytes` and `quota_bytes`."""
        return self._call("GET", "")

    def _finished(self, name: str) -> tuple[list[Task], int]:
        """With the count of those whose results have expired."""
        job = self._job(name)
        if job is None:
            raise AllotError("not_found", f"lane {self._lane} has no job {name}")
        tasks: dict[str, Task] = {}
        expired = 0
        while job is not None:
            rerun = self._rerun_of(job)
            states: list[State] = ["succeeded"]
            if not job.rerun:
                states += "failed", "cancelled"
            if (job.rerun or job.rerun_id) and not rerun:
                expired += job.failed + job.cancelled + job.lost - job.skipped
            found = {}
            for task in self._client.tasks(self._lane, job=job.job):
                # The listing also has the jobs of that name in the lanes under this one.
                if task.lane.count("/") == self._lane.count("/"):
                    # The key of a rerun's task ends with the id of the one that it repeats.
                    tasks.pop(str(task.key).rpartition(":")[2], None)
                    if task.state in states:
                        found[task.id] = task
            expired += max(0, sum(getattr(job, state) for state in states) - len(found))
            tasks |= found
            job = rerun
        return list(tasks.values()), expired

    def _rerun_of(self, job: Job) -> Job | None:
        if not job.rerun_id:
            return self._job(job.rerun) if job.rerun else None
        try:
            return self._client.job(job.rerun_id)
        except AllotError as error:
            if error.code != "not_found":
                raise
            return None

    def _job(self, name: str) -> Job | None:
        jobs = self._client.jobs(self._lane, name)
        return next((job for job in jobs if job.lane == self._lane), None)

    def _store(self, packed: PackedSet) -> str:
        pieces = packed.pieces

        def put(digest: str) -> None:
            data = pieces[digest].read()
            try:
                self._call("PUT", f"/pieces/{digest}", data)
            except AllotError:
                if _digest(data) != digest:
                    raise _changed(pieces[digest].source) from None
                raise

        _in_parallel(put, self._call("PUT", f"/sets/{packed.digest}", packed.listing)["missing"])
        return packed.digest

    def _set(self, digest: str) -> Json:
        listing = _set_tail.read(self._fetch("sets", digest))
        for entry in listing["entries"]:
            if not _stays_inside(entry["path"], entry.get("link") or "."):
                raise AllotError("invalid", f"{entry['path']!r} may lead out of the folder")
        return listing

    def _unpack(self, entries: Sequence[Json], root: Path) -> list[Path]:
        """Files are replaced only once all have arrived, and no link is followed."""
        _make_folders(entries, root)
        run = os.urandom(16)
        drafts = {
            (root / path).with_name(f".allot-{_digest(run + path.encode())}"): entry
            for entry in entries
            if entry.keys() & {"size", "link"} and (path := entry["path"])
        }
        for folder in {draft.parent for draft in drafts}:
            _delete_old_drafts(folder)

        def write(piece: tuple[Path, int, str]) -> None:
            draft, index, digest = piece
            with draft.open("r+b") as file:
                file.seek(index * _PIECE_BYTES)
                file.write(self._fetch("pieces", digest))

        try:
            pieces = []
            for draft, entry in drafts.items():
                if "link" in entry:
                    draft.symlink_to(entry["link"])
                else:
                    draft.touch(0o777 if entry.get("executable") else 0o666, exist_ok=False)
                pieces += [(draft, *each) for each in enumerate(entry.get("pieces", []))]
            _in_parallel(write, pieces)
            now_ms = time.time_ns() // 1_000_000
            for draft, entry in drafts.items():
                if "size" in entry:
                    changed_ns = entry.get("mtime_ms", now_ms) * 1_000_000
                    os.utime(draft, ns=(now_ms * 1_000_000, changed_ns))
                draft.replace(root / entry["path"])
        finally:
            for draft in drafts:
                draft.unlink(missing_ok=True)
        return [root / entry["path"] for entry in entries if "size" in entry]

    def _fetch(self, kind: str, digest: str) -> bytes:
        data: bytes = self._call("GET", f"/{kind}/{digest}")["bytes"]
        if _digest(data) != digest:
            raise AllotError("unavailable", "a file was damaged on its way from the pool")
        return data

    def _call(self, method: str, path: str, body: bytes | None = None) -> Json:
        target = f"/v1/files{path}?{urlencode({'lane': self._lane})}"
        return self._transport.send(Request(method, target, body, _HOLD_S, harmless_if_late=True))


def _walk(
    name: str, content: Content, stamps: dict[Path, object]
) -> Iterator[tuple[Json, Path | memoryview]]:
    """Pipes, sockets and devices have no content, and are left out."""
    if not isinstance(content, Path):
        yield {"path": name, "size": len(content), "pieces": []}, memoryview(content)
        return
    status = content.lstat()
    if stat.S_ISLNK(status.st_mode):
        yield {"path": name, "link": content.readlink().as_posix()}, content
    elif stat.S_ISREG(status.st_mode):
        stamps[content] = version_of(status)
        mode = {"executable": True} if status.st_mode & stat.S_IXUSR else {}
        entry = {"path": name, "size": status.st_size, **mode, "pieces": []}
        yield entry | {"mtime_ms": status.st_mtime_ns // 1_000_000}, content
    elif stat.S_ISDIR(status.st_mode):
        if name != ".":
            yield {"path": name}, content
        for child in content.iterdir():
            yield from _walk(child.name if name == "." else f"{name}/{child.name}", child, stamps)


def _spell(folders: Sequence[str], listings: Sequence[Json]) -> list[str]:
    """The names of tasks' folders, with the zeros that their items had."""

    def spell(folder: str, listing: Json, digits: int) -> str:
        # A set from level 5 has no times, and does not say.
        says = any("mtime_ms" in entry for entry in listing["entries"])
        guess = folder.zfill(digits) if folder.isdigit() and not says else folder
        item: str = listing.get("item", guess)
        return item if item == folder.zfill(len(item)) else folder

    tasks = list(zip(folders, listings, strict=True))
    padded = [len(own["item"]) for name, own in tasks if own.get("item") == spell(name, own, 0)]
    digits = max(padded, default=0)
    return [spell(name, own, digits) for name, own in tasks]


def _stays_inside(path: str, link: str) -> bool:
    """A link may go up only at its start, as a `..` after another link could lead anywhere."""
    names, steps = Path(path).parts, Path(link).parts
    ups = steps.count("..")
    is_relative = not Path(path).anchor and not Path(link).anchor
    return is_relative and ".." not in names and ups < len(names) and ".." not in steps[ups:]


def _make_folders(entries: Sequence[Json], root: Path) -> None:
    root.mkdir(parents=True, exist_ok=True)
    names = {parent for entry in entries for parent in Path(entry["path"]).parents[:-1]}
    names |= {Path(entry["path"]) for entry in entries if not entry.keys() & {"size", "link"}}
    for folder in sorted(root / name for name in names):
        if folder.is_symlink():
            raise FileExistsError(f"{folder} is a link, and a folder must go there")
        folder.mkdir(exist_ok=True)


def _delete_old_drafts(folder: Path) -> None:
    """Those of a run that was killed. Another run may be at work here too."""
    for draft in folder.glob(".allot-" + "[0-9a-f]" * 64):
        with suppress(FileNotFoundError):
            if draft.lstat().st_ctime < time.time() - _DRAFT_LIFE_S:
                draft.unlink()


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def _in_parallel(function: Callable[[_T], _R], items: Sequence[_T]) -> list[_R]:
    """A ThreadPoolExecutor takes no work once the main thread has ended, but an Executor's may."""
    results: dict[int, _R] = {}
    failures: list[BaseException] = []
    left = list(enumerate(items))[::-1]
    lock = threading.Lock()

    def work() -> None:
        try:
            while not failures:
                with lock:
                    if not left:
                        return
                    index, item = left.pop()
                results[index] = function(item)
        except BaseException as failure:
            failures.append(failure)

    helpers = []
    for _ in range(1, min(_AT_ONCE, len(items))):
        helper = threading.Thread(target=work, name="allot-files", daemon=True)
        try:
            helper.start()
        except RuntimeError:
            break
        helpers.append(helper)
    work()
    for helper in helpers:
        helper.join()
    if failures:
        raise failures[0]
    return [results[index] for index in range(len(items))]
