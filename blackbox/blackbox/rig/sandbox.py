"""Each scenario has network, mount and PID namespaces of its own, so no fault leaves it."""

import contextlib
import os
import socket
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path


def wrap(command: list[str]) -> list[str]:
    """The command line that runs `command` in a new sandbox, under a shell that reaps orphans."""
    user = [] if os.geteuid() == 0 else ["--map-current-user", "--keep-caps"]
    namespaces = ["--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"]
    return ["unshare", *user, *namespaces, "sh", "-c", '"$@"; exit', "sh", *command]


def system(*command: str, stdin: str = "") -> None:
    path = os.environ["PATH"] + ":/usr/sbin:/sbin"
    subprocess.run(command, input=stdin, text=True, check=True, env=os.environ | {"PATH": path})


def processes_of(host: str) -> list[int]:
    """The live processes of this sandbox that have the host name."""
    by_namespace = defaultdict(list)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            by_namespace[(process / "ns/uts").readlink()].append(int(process.name))

    def is_named(pid: int) -> bool:
        ask = ["nsenter", f"--uts=/proc/{pid}/ns/uts", "hostname"]
        return subprocess.run(ask, capture_output=True, text=True).stdout.strip() == host

    return [pid for pids in by_namespace.values() if is_named(min(pids)) for pid in pids]


class Network:
    """The sandbox's loopback network. Clients use 127.0.0.1, which is never cut off."""

    def __init__(self) -> None:
        interfaces = [name for _, name in socket.if_nameindex()]
        if os.getppid() != 1 or interfaces != ["lo"]:
            raise RuntimeError("faults are only made inside the sandbox that blackbox/run starts")
        system("ip", "link", "set", "lo", "up")

    def add_address(self, number: int) -> str:
        """One that is not a loopback address, from the range that is kept for documentation."""
        address = f"192.0.2.{number}"
        system("ip", "address", "add", f"{address}/32", "dev", "lo")
        return address

    def drop(self, links: Iterable[tuple[str, str]]) -> None:
        """Drops all packets from the first address of each pair to the second, and no others."""
        rules = "".join(f"ip saddr {source} ip daddr {target} drop\n" for source, target in links)
        chain = f"chain cuts {{ type filter hook input priority 0\n{rules} }}"
        table = "table ip blackbox"
        system("nft", "-f", "-", stdin=f"{table}\ndelete {table}\n{table} {{ {chain}\n}}\n")
