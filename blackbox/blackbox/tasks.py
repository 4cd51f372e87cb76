"""The tasks that clients send. A command reports itself twice: in its output, and in a file."""

import itertools
import math
import random
from pathlib import Path

from blackbox.record import Effect, Json
from blackbox.tree import is_under

HOUR_MS = 3_600_000
_SCRIPT = """read -r host </proc/sys/kernel/hostname
me="$ALLOT_TASK_ID $ALLOT_TASK_KEY $ALLOT_ATTEMPT"
echo "start $me $host $(date +%s.%N)" >>"$EFFECTS"
if [ ! -e "${NEEDED_FILE:-/}" ]; then
  echo "fail $me $host $(date +%s.%N)" >>"$EFFECTS"
  exit 1
fi
eval "$WORK"
sleep "$SLEEP_S"
echo "end $me $host $(date +%s.%N)" >>"$EFFECTS"
echo "$me"
exit "$EXIT_CODE"
"""
# Leaves a child that has its own session, ignores TERM, and reports for as long as it lives.
STUBBORN_CHILD = """export me host
setsid sh -c 'trap "" TERM HUP INT
while :; do echo "beat $me $host $(date +%s.%N)" >>"$EFFECTS"; sleep 0.25; done' &
"""
# Holds its slot until the file $SWITCH appears, and spins on $CPUS until it goes. The loop's own
# shell reports before and after.
SPINNER = """export me host
until [ -e "$SWITCH" ]; do sleep 0.2; done
taskset -c "$CPUS" sh -c 'beat() { echo "beat $me $host $(date +%s.%N)" >>"$EFFECTS"; }
beat; while [ -e "$SWITCH" ]; do :; done; beat'
"""
DEVICE = "gpu:"
# Names its devices, and then reports for as long as it lives.
DEVICE_USER = f"""[ "$CUDA_VISIBLE_DEVICES" = "$ALLOT_DEVICES_GPU" ] || exit 9
for name in $(echo "$ALLOT_DEVICES_GPU" | tr , ' '); do
  echo "{DEVICE}$name $me $host $(date +%s.%N)" >>"$EFFECTS"
done
while sleep 0.1; do echo "beat $me $host $(date +%s.%N)" >>"$EFFECTS"; done &
"""
BEAT_S = 0.25
# Reports and prints each beat. Its count is in memory, so no other process could go on for it.
_BEATER = f"""read -r host </proc/sys/kernel/hostname
exec 9<> <(:)
for ((i = 0; i < BEATS; i++)); do
  echo "beat $me $host $EPOCHREALTIME" >>"$EFFECTS"
  echo "$me $host $i"
  [ -e "$LAST_CALL" ] && break
  read -rt {BEAT_S} -u 9
done
echo "done $me $host $EPOCHREALTIME" >>"$EFFECTS"
"""
_COLLECTED = 'cat */*/out >out 2>/dev/null; echo "$me" >>out'
_PROGRAMS = Path(__file__).with_name("programs")


class Tasks:
    """Makes requests, each with a key of its own that starts with `prefix`."""

    def __init__(self, prefix: str, effects_file: Path | None) -> None:
        self.prefix = prefix
        self.jobs = [f"{prefix}job{number}" for number in range(3)]
        self._effects_file = effects_file
        self._numbers = itertools.count()

    def synthetic(self, lane: str, sleep_ms: int, **options: Json) -> Json:
        return {"lane": lane, "key": self._key(), "sleep_ms": sleep_ms, **options}

    def command(
        self, lane: str, sleep_ms: int, exit_code: int = 0, work: str = "", **options: Json
    ) -> Json:
        """`work` is a script that it runs before it sleeps. Its leftovers die with the task."""
        if work.rstrip().endswith("&"):
            options = {"kill_leftovers": True} | options
        env = {
            "WORK": work,
            "EFFECTS": str(self._effects_file or "/dev/null"),
            "SLEEP_S": str(sleep_ms / 1000),
            "EXIT_CODE": str(exit_code),
        }
        command = ["sh", "-c", _SCRIPT]
        return {"lane": lane, "key": self._key(), "command": command, "env": env, **options}

    def reader(self, lane: str, sleep_ms: int, file: Path, **options: Json) -> Json:
        """It fails at once on a peer that lacks the file."""
        request = self.command(lane, sleep_ms, **options)
        request["env"]["NEEDED_FILE"] = str(file)
        return request

    def program(
        self, lane: str, name: str, env: Json = None, under: str = "", **options: Json
    ) -> Json:
        """Runs one of `programs`, perhaps `under` another command. Only it answers SIGTERM."""
        work = f'trap : TERM; {under} python3 -ISc "$PROGRAM" $me $host || exit'
        request = self.command(lane, 0, work=work, **options)
        settings = {"PROGRAM": (_PROGRAMS / f"{name}.py").read_text()} | (env or {})
        request["env"] |= {name: str(value) for name, value in settings.items()}
        return request

    def metered(self, lane: str, work_s: float, does: Json = None, **options: Json) -> Json:
        """`does` has further variables of `meter.py`."""
        return self.program(lane, "meter", {"WORK_S": work_s} | (does or {}), **options)

    def witness(self, lane: str, seconds: float, exit_code: int = 0, **options: Json) -> Json:
        """Beats on each of its machines until `last_call`, and collects its inputs and its name."""
        # It overlooks the failure of a rank, as many scripts do.
        launcher = "srun " if "machines" in options else ""
        work = f'export me; {launcher}bash -c "$BEATER"; {_COLLECTED}'
        request = self.command(lane, 0, exit_code, work, collect=["out"], **options)
        beats = str(math.ceil(seconds / BEAT_S))
        request["env"] |= {"BEATER": _BEATER, "BEATS": beats, "LAST_CALL": str(self.last_call)}
        return request

    @property
    def last_call(self) -> Path:
        """Witnesses end once this file exists."""
        assert self._effects_file
        return self._effects_file.with_name("last-call")

    def any(self, lane: str, rng: random.Random) -> Json:
        """Mostly short tasks, with enough long ones that every fault hits some as they run."""
        sleep_ms = rng.randint(1000, 2500) if rng.random() < 0.08 else rng.randint(10, 200)
        options: dict[str, Json] = {}
        if rng.random() < 0.15:
            options["at_most_once"] = True
        if rng.random() < 0.1:
            options["job"] = rng.choice(self.jobs)
        if rng.random() < (0.7 if sleep_ms >= 1000 else 0.15):
            return self.command(lane, sleep_ms, rng.choice([0, 0, 0, 3]), **options)
        return self.synthetic(lane, sleep_ms, **options)

    def effects(self) -> list[Effect]:
        if self._effects_file is None:
            return []
        lines = [line.split() for line in self._effects_file.read_text().splitlines()]
        # A command that is killed while it asks for the time leaves a line with none.
        return [
            Effect(phase, task_id, key, int(attempt), host, *map(float, figures))
            for phase, task_id, key, attempt, host, *figures in (f for f in lines if len(f) > 5)
        ]

    def _key(self) -> str:
        return f"{self.prefix}{next(self._numbers)}"


def is_in_feed(task: Json, query: dict[str, str]) -> bool:
    in_job = "job" not in query or query["job"] == task.get("job")
    return in_job and is_under(task["lane"], query.get("lane", ""))


def is_witness(request: Json) -> bool:
    return "BEATS" in request.get("env", {})


def exit_code_of(request: Json) -> int:
    return int(request.get("env", {}).get("EXIT_CODE", 0))


def retries_used(request: Json) -> int:
    """A command that fails does so every time."""
    return int(request.get("retries", 0)) if exit_code_of(request) else 0
