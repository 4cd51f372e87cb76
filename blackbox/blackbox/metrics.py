"""Reads the Prometheus text of `/metrics`."""

import re

from blackbox.record import Call


def series(scrape: Call, name: str) -> list[tuple[dict[str, str], float]]:
    """The labels and value of each series of one name."""
    lines = re.findall(rf"^{name}(\{{.*\}})? (\S+)$", scrape.reply.get("text", ""), re.MULTILINE)
    return [(dict(re.findall(r'(\w+)="(.*?)"', labels)), float(value)) for labels, value in lines]
