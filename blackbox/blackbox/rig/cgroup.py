"""Under cgroup v2, a peer can limit its tasks only if it is alone in its cgroup."""

import os
import sys
import tempfile
from pathlib import Path

_TOP = Path("/sys/fs/cgroup")
_CHECKER = "allot-blackbox"


def _own() -> Path:
    return Path(f"{_TOP}{Path('/proc/self/cgroup').read_text().rpartition('0::')[2].strip()}")


def make_room() -> None:
    """Moves the checker down, so that its peers can have groups beside it."""
    if not (_TOP / "cgroup.controllers").exists():
        return
    own = _own()
    if (own / "cgroup.procs").read_text().split() != [str(os.getpid())]:
        scope = f"systemd-run {'--user ' if os.geteuid() else ''}--scope -p Delegate=yes"
        print(f"blackbox: peers get no cgroups, unless this runs under `{scope}`", file=sys.stderr)
        return
    (own / _CHECKER).mkdir()
    (own / _CHECKER / "cgroup.procs").write_text("0")
    (own / "cgroup.subtree_control").write_text("+cpu +memory +pids")


def alone(host: str, command: list[str]) -> list[str]:
    """The command line that runs `command` in a new group, if `make_room` has made room."""
    own = _own()
    if own.name != _CHECKER:
        return command
    group = Path(tempfile.mkdtemp(prefix=f"{host}-", dir=own.parent))
    group.chmod(0o755)
    return ["sh", "-c", 'echo 0 >"$0" && exec "$@"', str(group / "cgroup.procs"), *command]
