"""The tree's rules: caps, pauses, and changes that apply whole."""

from collections.abc import Iterator

from blackbox.checks.order import peak_slots
from blackbox.history import History, span
from blackbox.record import Json
from blackbox.tasks import is_under


def _settings(tree: Json, path: str = "") -> dict[str, tuple[float, int | None, bool]]:
    settings = {}
    for name, node in tree.get("lanes", {}).items():
        settings[path + name] = (node["weight"], node.get("cap"), node.get("paused", False))
        settings |= _settings(node, f"{path}{name}/")
    return settings


def caps_hold(history: History) -> Iterator[str]:
    """Judges the caps of the first tree, which scenarios never change."""
    for lane, (_, cap, _) in _settings(history.tree).items():
        if cap is not None and history.own_pool:
            peak, at = peak_slots(history, (t for t in history.runs if is_under(t["lane"], lane)))
            if peak > cap:
                yield f"{lane} has a cap of {cap} and used {peak} slots at {history.when(at)}"


def paused_lane_waits(history: History) -> Iterator[str]:
    for window in history.marks("paused"):
        for task in history.runs:
            started = span(task)[0]
            inside = window.data["since"] < started < window.at
            if inside and is_under(task["lane"], window.data["lane"]):
                yield f"task {task['id']} started at {history.when(started)}, in a paused lane"


def tree_applies_whole(history: History) -> Iterator[str]:
    puts = [
        call
        for call in history.calls
        if (call.method, call.path) == ("PUT", "/v1/lanes") and not 400 <= call.status < 500
    ]
    for read in history.replies("/v1/lanes"):
        trees = [history.tree] + [put.body for put in puts if put.sent < read.answered]
        if _settings(read.reply) not in map(_settings, trees):
            yield f"{history.cite(read)} gave a tree that nobody applied: {read.reply}"
