"""A small record in which every promise holds, and the means to plant violations in it."""

from blackbox.checks.replies import HTTP_OF_STATUS
from blackbox.history import History
from blackbox.record import AUDITOR, Call, Effect, Event, Json, LoggedStart, Mark, Pause, Speed
from blackbox.tasks import exit_code_of

TREE = {"lanes": {"a": {"weight": 1}, "b": {"weight": 1, "cap": 1, "time_limit": "120s"}}}
HOSTS = {"10.0.0.1:7400": "peer1", "10.0.0.2:7400": "peer2"}
URL = "http://10.0.0.1:7401"


class Sample:
    """Task 1 runs on p1 from 2 s to 3 s. p2 leaves at 50 s. `history` closes the record."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.feed: list[Json] = []
        self.audit_changes: dict[str, Json] = {}
        self.mark("start", 0, prefix="k", tree=TREE, hosts=HOSTS)
        self.view(0, 1, "p1", "p2")
        self.mark("drain", 49, host="peer2")
        self.view(50, 2, "p1")
        self.task = self.run(1, "a", 2, 3)
        self.mark("finished", 200)

    def mark(self, kind: str, at: float, **data: Json) -> None:
        self.events.append(Mark(kind, at, data))

    def retree(self, tree: Json) -> None:
        self.events[0] = Mark("start", 0, {"prefix": "k", "tree": tree, "hosts": HOSTS})

    def call(
        self,
        at: float,
        request: str,
        reply: Json,
        body: Json = None,
        status: int = 200,
        actor: str = "client",
        retry_after: str | None = "1",
        **query: str,
    ) -> None:
        method, path = request.split()
        answer = (status, reply, retry_after)
        self.events.append(Call(actor, URL, method, path, query, body, at, at + 0.1, *answer))

    def fail(self, at: float, request: str, status: int, **details: Json) -> None:
        self.call(at, request, {"error": {"code": "c", "message": "m"}}, status=status, **details)

    def view(self, at: float, epoch: int, *ids: str) -> None:
        peers = [{"id": id, "address": f"10.0.0.{id[1]}:7400", "slots": 2} for id in ids]
        self.call(at, "GET /v1/peers", {"epoch": epoch, "peers": peers})

    def submit(self, at: float, request: Json, status: str, id: str | None = None) -> None:
        outcome = {"status": status} | ({"id": id} if id else {})
        self.call(
            at, "POST /v1/tasks", {"tasks": [outcome]}, {"tasks": [request]}, HTTP_OF_STATUS[status]
        )

    def effect(self, phase: str, number: int, attempt: int, host: str, at: float) -> None:
        self.events.append(Effect(phase, f"t{number}", f"k{number}", attempt, host, at))

    def ticks(self, number: int, start: float, end: float, **used: float) -> None:
        for tenth in range(round(start * 10), round(end * 10)):
            self.events.append(
                Effect("tick", f"t{number}", f"k{number}", 1, "peer1", tenth / 10, **used)
            )

    def suspend(self, task: Json, since: float, until: float) -> None:
        result, length_ms = task["result"], round((until - since) * 1000)
        self.events.append(Pause(task["id"], result["attempt"], result["peer"], since, until))
        result |= {"suspended_ms": length_ms, "charged_ms": result["charged_ms"] - length_ms}

    def slow(self, task: Json, since: float, until: float, speed: float) -> None:
        result, length_ms = task["result"], round((until - since) * 1000)
        run = task["id"], result["attempt"], result["peer"]
        self.events += [Speed(*run, since, speed), Speed(*run, until, 1)]
        charged_ms = result["charged_ms"] - round(length_ms * (1 - speed))
        result |= {"slowed_ms": length_ms, "slowed_for": ["b"], "charged_ms": charged_ms}
        result["mean_speed"] = charged_ms / (result["finished_at_ms"] - result["started_at_ms"])

    def run(
        self,
        number: int,
        lane: str,
        start: float,
        end: float,
        sent: float = 1,
        attempt: int = 1,
        peer: str = "p1",
        exit_code: int = 0,
        **options: Json,
    ) -> Json:
        """Adds a command's whole life, and returns the task as the feed will show it."""
        self.effect("start", number, attempt, f"peer{peer[1]}", start)
        self.effect("end", number, attempt, f"peer{peer[1]}", end)
        command = request(number, lane, exit_code) | options
        return self._finish(number, command, sent, start, end, attempt, peer)

    def sleep(
        self, number: int, start: float, end: float, logged: list[tuple[int, str]], attempt: int = 1
    ) -> Json:
        """Adds a synthetic task that ends on p1, with the attempt and peer of each logged start."""
        self.events += [LoggedStart(f"t{number}", *each) for each in logged]
        synthetic = {"lane": "a", "key": f"k{number}", "sleep_ms": 100}
        return self._finish(number, synthetic, 1, start, end, attempt, "p1")

    def _finish(
        self,
        number: int,
        request: Json,
        sent: float,
        start: float,
        end: float,
        attempt: int,
        peer: str,
    ) -> Json:
        key, lane, exit_code = request["key"], request["lane"], exit_code_of(request)
        id = f"t{number}"
        self.submit(sent, request, "accepted", id)
        result = {
            "exit_code": exit_code,
            "output": f"{id} {key} {attempt}\n",
            "peer": peer,
            "attempt": attempt,
            "started_at_ms": start * 1000,
            "finished_at_ms": end * 1000,
            "charged_ms": round((end - start) * 1000),
        }
        state = "failed" if exit_code else "succeeded"
        task = {"id": id, "key": key, "lane": lane, "state": state, "attempts": attempt}
        self.feed.append(task | {"accepted_at_ms": sent * 1000, "result": result})
        self.call(end, f"GET /v1/tasks/{id}", self.feed[-1])
        return self.feed[-1]

    def age(self, kept_s: int) -> None:
        """Task 1 ended in the first 5 s, and lane `a` keeps it for so long."""
        self.mark("aged", 5, lanes=["a"], since=0, kept_s=kept_s)
        self.run(9, "b", 40, 41)

    def audit(self, at: float, actor: str = "auditor", **changes: Json) -> None:
        lanes = {"a": {"spent_ms": 0}, "b": {"spent_ms": 0}}
        for task in self.feed:
            lanes[task["lane"]]["spent_ms"] += task["result"]["charged_ms"]
        spent = sum(lane["spent_ms"] for lane in lanes.values())
        audit = {
            "minted_ms": spent + 500,
            "spent_ms": spent,
            "held_ms": 500,
            "lanes": lanes,
            "holders": [{"peer": "p1", "role": "worker", "held_ms": 500}],
        }
        self.call(at, "GET /v1/ledger", audit | changes, actor=actor)

    def history(self) -> History:
        self.call(190, "GET /v1/results", {"tasks": self.feed, "next": "end"}, actor="feed")
        self.audit(195, AUDITOR, **self.audit_changes)
        return History(self.events)


def request(number: int, lane: str = "a", exit_code: int = 0) -> Json:
    env = {"EXIT_CODE": str(exit_code), "SLEEP_S": "0.1"}
    return {"lane": lane, "key": f"k{number}", "command": ["sh"], "env": env}


def unfinished(task: Json, state: str, attempts: int) -> Json:
    fields = {name: value for name, value in task.items() if name != "result"}
    return fields | {"state": state, "attempts": attempts}
