"""Stable peers and workers on loopback, each kind on CPUs of its own."""

import http.client
import json
import os
import random
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from blackbox.timing import wait_until

HTTP_PORTS = 200


@dataclass(frozen=True)
class Caller:
    """Each call has a connection of its own, so that none waits behind another."""

    ports: tuple[int, ...]
    token: str = ""

    def raw(self, path: str, body: bytes | None = None, port: int = 0) -> tuple[int, bytes]:
        link = http.client.HTTPConnection("127.0.0.1", port or random.choice(self.ports), 30)
        try:
            headers = {"Authorization": f"Bearer {self.token}"}
            link.request("GET" if body is None else "POST", path, body, headers)
            reply = link.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, b"{}"
        finally:
            link.close()

    def json(self, path: str, body: object = None) -> Any:
        return json.loads(self.raw(path, None if body is None else json.dumps(body).encode())[1])

    def for_lane(self, lane: str) -> "Caller":
        return Caller(self.ports, self.json("/v1/tokens", {"name": lane, "lane": lane})["token"])

    def metric(self, name: str) -> dict[str, float]:
        """Every series of that name, from all stable peers."""
        pages = (self.raw("/metrics", port=port)[1].decode() for port in self.ports)
        lines = (line.rsplit(" ", 1) for page in pages for line in page.splitlines())
        return {line[0]: float(line[1]) for line in lines if line[0].startswith(f"allot_{name}")}


class LocalPool:
    def __init__(self, allot: Path, folder: Path, first_port: int, stable: int) -> None:
        self._allot = str(allot)
        self.folder = folder
        self._first_port = first_port
        self._stable = stable
        self._key = str(folder / "key")
        self.processes: list[subprocess.Popen[bytes]] = []
        self.admin = Caller(tuple(first_port + HTTP_PORTS + i for i in range(stable)))
        self._env = os.environ | {"XDG_STATE_HOME": str(folder / "state"), "ALLOT_RESIDENT": "off"}

    def found(self, lanes: list[str], slots: int, cpus: str) -> None:
        self._run("keygen", self._key)
        for _ in range(self._stable):
            self.start(slots, cpus)
        self._await("/healthz")
        tree = self.folder / "lanes.json"
        tree.write_text(json.dumps({"lanes": {lane: {"weight": 1} for lane in lanes}}))
        url = f"http://127.0.0.1:{self.admin.ports[0]}"
        token = self._run("init", "--url", url, "--key", self._key, "--lanes", str(tree))
        self.admin = Caller(self.admin.ports, token)
        self._await("/readyz")

    def start(self, slots: int, cpus: str, *options: str) -> None:
        number = len(self.processes)
        port = self._first_port + number
        join = ",".join(f"127.0.0.1:{self._first_port + i}" for i in range(self._stable))
        command = [
            *("taskset", "-c", cpus, self._allot, "peer", "--key", self._key, "--join", join),
            *("--data", str(self.folder / f"data{number}"), "--node-id", f"n{number}"),
            *("--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + HTTP_PORTS}"),
            *("--slots", str(slots), "--task-memory", "2G", *options),
        ]
        env = self._env.copy()
        if "--worker-only" in options:
            # Many compilers would take the few CPUs that the workers share.
            env["ALLOT_JAVA_OPTS"] = env.get("ALLOT_JAVA_OPTS", "") + " -XX:TieredStopAtLevel=1"
        with (self.folder / f"peer{number}.log").open("wb") as log:
            self.processes.append(subprocess.Popen(command, env=env, stdout=log, stderr=log))

    def await_members(self) -> None:
        def all_in() -> bool:
            return len(self.admin.json("/v1/peers").get("peers", [])) == len(self.processes)

        if not wait_until(all_in, 200):
            raise TimeoutError("some workers did not join")

    def cpu_seconds(self) -> tuple[float, float]:
        """Of the stable peers, and of the workers."""
        stats = (Path(f"/proc/{each.pid}/stat").read_text() for each in self.processes)
        used = [sum(map(int, stat.rsplit(")")[-1].split()[11:13])) / 100 for stat in stats]
        return sum(used[: self._stable]), sum(used[self._stable :])

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def _run(self, *words: str) -> str:
        done = subprocess.run([self._allot, *words], env=self._env, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return done.stdout.strip()

    def _await(self, path: str) -> None:
        ports = self.admin.ports
        if not wait_until(lambda: all(self.admin.raw(path, port=p)[0] == 200 for p in ports), 120):
            raise TimeoutError(f"some peers do not answer {path}")
