"""What an executor's calls keep in the file store: the program's modules, and large pickles."""

import threading
import time

from allot._canceller import wait_out
from allot._local_modules import LocalModules
from allot._parcel import CALL_FOLDER, MODULES_FOLDER, OUTCOME_FILE, Pieces
from allot.client import Client
from allot.files import Content, PackedSet
from allot.model import TRANSIENT, AllotError

# An array of this size has a file to itself, so all the calls that get it share one copy.
_OWN_FILE_BYTES = 128 << 10
# The pool keeps a set that no task names for at least 10 s.
_SURELY_KEPT_S = 4.0
_PAUSE_S = 0.5


def has_store(client: Client, lane: str) -> bool:
    """One that is away counts."""
    try:
        client.files(lane).usage()
    except AllotError as error:
        if error.code in TRANSIENT:
            raise
        return False
    return True


class CallStore:
    def __init__(self, client: Client, lane: str, job: str) -> None:
        self._files = client.files(lane)
        self._lane = lane
        self._job = job
        self._lock = threading.Lock()
        self._local = LocalModules()
        self._modules: PackedSet | None = None
        self._stored_at: dict[str, float] = {}

    def modules(self) -> PackedSet | None:
        """None if the program has no modules of its own. It makes no call."""
        with self._lock:
            if self._local.refresh():
                files = self._local.files
                self._modules = PackedSet({f"{MODULES_FOLDER}/{n}": files[n] for n in files})
            return self._modules

    def store_modules(self, modules: PackedSet, client: Client) -> None:
        now = time.monotonic()
        if now - self._stored_at.get(modules.digest, -_SURELY_KEPT_S) >= _SURELY_KEPT_S:
            client.files(self._lane)._store(modules)
            self._stored_at[modules.digest] = now

    def store_call(self, data: Pieces) -> str:
        """It waits out an outage, as the arguments may change once `submit` has returned."""
        parts: list[Content] = []
        small: list[bytes] = []
        for piece in data:
            if len(piece) < _OWN_FILE_BYTES:
                small.append(piece)
            else:
                parts += b"".join(small), memoryview(piece)
                small = []
        parts.append(b"".join(small))
        packed = PackedSet({f"{CALL_FOLDER}/{n}": part for n, part in enumerate(parts)})
        while True:
            try:
                return self._files._store(packed)
            except AllotError as error:
                if not wait_out(self._job, error):
                    raise
            time.sleep(_PAUSE_S)

    def outcome(self, digest: str) -> memoryview:
        return memoryview(self._files.read(digest, OUTCOME_FILE))
