"""One team's commands, from sending them to checking their results."""

import socket
import struct
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from urllib.parse import urlencode

from blackbox.record import Json
from blackbox.starts.plain import PlainClient, Site, take_timing

# Linux's number. The kernel dates each report, so a busy reader adds nothing to a wait.
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("ll")
RESULTS_WITHIN_S = 120

REPORT = 'echo "$0 $EPOCHREALTIME" >/dev/udp/$1/$2; '
COMPUTE = (
    "while read -r ns _ </proc/self/schedstat || exit; ((ns < $3 * 1000000));"
    " do for ((i = 0; i < 100; i++)); do :; done; done; echo $0"
)
SLEEP = "echo $0; exec sleep $3e-3"

Submit = Callable[[list[Json]], list[str]]


@dataclass
class Start:
    """The times of one command, in seconds of this machine's clock."""

    sent: float
    id: str = ""
    acknowledged: float = 0
    reported: list[float] = field(default_factory=list)
    # From the worker's start to the command's first statement, by their own machine's clock.
    launch_s: float | None = None
    ran_by_own_clock: float = 0
    host: str = ""
    cpu_ms: int = 0
    attempts: int = 0
    # By its worker's clock.
    ran_from: float = 0
    ran_until: float = 0
    charged_ms: int = 0
    slow_start: dict[str, int] = field(default_factory=dict)
    timing: dict[str, float] = field(default_factory=dict)


@dataclass(frozen=True)
class Membership:
    """What a team is given to work with."""

    site: Site
    lane: str
    token: str
    report_host: str
    computes: bool
    in_job: bool


class Team:
    def __init__(self, given: Membership) -> None:
        self.given = given
        self.starts: dict[str, Start] = {}
        self.reports = 0
        self._job = f"starts-{time.time_ns()}"
        self._scope = {"lane": given.lane} | ({"job": self._job} if given.in_job else {})
        self._made = 0
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        self._socket.bind((given.report_host, 0))
        threading.Thread(target=self._listen, daemon=True).start()

    def task(self, length_ms: float) -> Json:
        self._made += 1
        key = f"{self._job}-{self._made}"
        script = REPORT + (COMPUTE if self.given.computes else SLEEP)
        arguments = [key, *map(str, self._socket.getsockname()), str(round(length_ms))]
        command = ["bash", "-c", script, *arguments]
        return {**self._scope, "key": key, "command": command}

    def send(self, submit: Submit, tasks: list[Json]) -> None:
        starts = [Start(time.time()) for _ in tasks]
        self.starts.update(zip((task["key"] for task in tasks), starts, strict=True))
        ids = submit(tasks)
        acknowledged, timing = time.time(), take_timing()
        for start, task_id in zip(starts, ids, strict=True):
            start.id, start.acknowledged, start.timing = task_id, acknowledged, timing

    def wrong_answers(self, *, cancel: bool) -> list[str]:
        """Waits for every result, and says what is wrong with any."""
        client = PlainClient(self.given.site, self.given.token, limit_s=30)
        if cancel:
            client.call("POST", "/v1/jobs/cancel", self._scope)
        results = self._results(client)
        counts = Counter(task["id"] for task in results)
        names = {start.id: name for name, start in self.starts.items()}
        wrong = [
            f"{name}, accepted as '{start.id}', has {counts[start.id]} results"
            for name, start in self.starts.items()
            if counts[start.id] != 1 or names[start.id] != name
        ]
        for task in results:
            if fault := self._fault_of(task, names.get(task["id"]), may_be_cancelled=cancel):
                wrong.append(f"{task['id']} {fault}")
        return wrong

    def _results(self, client: PlainClient) -> list[Json]:
        results: list[Json] = []
        query = self._scope | {"wait": "1s"}
        deadline = time.monotonic() + RESULTS_WITHIN_S
        while time.monotonic() < deadline:
            page = client.call("GET", "/v1/results?" + urlencode(query))
            results += filter(self._is_of_this_run, page["tasks"])
            query["after"] = page["next"]
            if len(results) >= len(self.starts) and not page["tasks"]:
                break
        return results

    def _is_of_this_run(self, task: Json) -> bool:
        return self.given.in_job or str(task["key"]).startswith(self._job)

    def _fault_of(self, task: Json, name: str | None, *, may_be_cancelled: bool) -> str | None:
        if name is None:
            return "has a result, and was never accepted"
        start = self.starts[name]
        start.attempts = task["attempts"]
        if len(start.reported) > start.attempts:
            return f"ran {len(start.reported)} times in {task['attempts']} attempts"
        result = task["result"]
        start.host, start.cpu_ms = result.get("host", ""), result.get("cpu_ms", 0)
        start.ran_until, start.charged_ms = result["finished_at_ms"] / 1000, result["charged_ms"]
        start.ran_from = result.get("started_at_ms", result["finished_at_ms"]) / 1000
        start.slow_start = result.get("slow_start", {})
        if may_be_cancelled and task["state"] == "cancelled":
            return None
        if task["state"] != "succeeded" or result["output"] != name + "\n":
            return f"ended as {task['state']}: {result}"
        if start.reported and task["attempts"] == 1:
            start.launch_s = start.ran_by_own_clock - result["started_at_ms"] / 1000
        return None

    def _listen(self) -> None:
        while True:
            text, notes, _, _ = self._socket.recvmsg(256, socket.CMSG_SPACE(TIMESPEC.size))
            seconds, nanoseconds = TIMESPEC.unpack(notes[0][2])
            key, own_clock = text.decode().split()
            start = self.starts[key]
            start.reported.append(seconds + nanoseconds / 1e9)
            start.ran_by_own_clock = float(own_clock.replace(",", "."))
            self.reports += 1
