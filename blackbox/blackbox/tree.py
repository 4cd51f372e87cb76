"""Weight trees, in the shape of `PUT /v1/lanes`."""

import copy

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
