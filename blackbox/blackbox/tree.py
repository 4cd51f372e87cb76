"""Weight trees, in the shape of `PUT /v1/lanes`."""

import copy
import math

from blackbox.record import Json


def is_under(lane: str, ancestor: str) -> bool:
    return not ancestor or lane == ancestor or lane.startswith(ancestor + "/")


def with_settings(tree: Json, lane: str, **settings: Json) -> Json:
    changed = node = copy.deepcopy(tree)
    for name in lane.split("/"):
        node = node["lanes"][name]
    node.update(settings)
    return changed


def setting(tree: Json, lane: str, name: str) -> Json:
    """The lane's own, or that of the nearest group above it that has one, or None."""
    value, node = None, tree
    for part in lane.split("/"):
        node = node.get("lanes", {}).get(part, {})
        value = node.get(name, value)
    return value


def leaf_shares(tree: Json, path: str = "", share: float = 1.0) -> dict[str, float]:
    """Each leaf's part of the pool when all are busy."""
    children = tree.get("lanes")
    if not children:
        return {path: share}
    total = sum(child["weight"] for child in children.values())
    shares: dict[str, float] = {}
    for name, child in children.items():
        shares |= leaf_shares(child, f"{path}/{name}".lstrip("/"), share * child["weight"] / total)
    return shares


def _most_slots(node: Json) -> float:
    children = node.get("lanes", {}).values()
    return float(min(node.get("cap", math.inf), sum(map(_most_slots, children)) or math.inf))


def sure_slots(tree: Json, slots: float, path: str = "") -> dict[str, float]:
    """What each leaf is due when all are busy. What a cap leaves goes to the siblings."""
    children = tree.get("lanes")
    if not children:
        return {path: slots}
    weight = sum(child["weight"] for child in children.values())
    sure: dict[str, float] = {}
    for name, child in sorted(children.items(), key=lambda c: _most_slots(c[1]) / c[1]["weight"]):
        part = min(slots * child["weight"] / weight, _most_slots(child))
        sure |= sure_slots(child, part, f"{path}/{name}".lstrip("/"))
        slots, weight = slots - part, weight - child["weight"]
    return sure
