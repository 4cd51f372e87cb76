"""Fills a running pool with jobs, arrays and results, and times what is asked of it then.

It replaces the pool's lanes, and lets all its results expire. ALLOT_URL and ALLOT_TOKEN must name
its peers and the admin token, and ALLOT_CA its certificate. Each line also has the times that
another lane's tasks took meanwhile, in ms, as median / p90 / p99 / longest. It stops at a wrong
answer. The rows run in the order given, on one pool, so each meets what the earlier ones left.
During `day=SECONDS` you may kill or restart a peer.
"""

import argparse
import os
import tempfile
from pathlib import Path

from blackbox.oldpool import rows, traffic
from blackbox.oldpool.bench import Bench
from blackbox.starts.plain import Site

ROWS = {
    "results": rows.results,
    "jobs": rows.jobs,
    "array": rows.array,
    "limited": rows.limited,
    "expiry": rows.expiry,
    "day": traffic.day,
    "pollers": traffic.pollers,
    "backup": traffic.backup,
}
USUAL = [
    "jobs=1000000",
    "results=47000000",
    "day=60",
    "pollers=1000",
    "backup=1",
    "array=10000",
    "array=30000",
    "array=999999",
    "limited=48000",
    "expiry=6000000",
]


def row(text: str) -> tuple[str, int]:
    name, size = text.split("=")
    if name not in ROWS:
        raise ValueError(name)
    return name, int(size)


def main() -> None:
    parser = argparse.ArgumentParser("blackbox/old-pool", description=__doc__)
    parser.add_argument("rows", nargs="*", type=row, help="default: " + " ".join(USUAL))
    asked = parser.parse_args().rows or list(map(row, USUAL))
    site = Site(os.environ["ALLOT_URL"].split(","), os.environ.get("ALLOT_CA"))
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(site, os.environ["ALLOT_TOKEN"], Path(folder))
        bench.set_retention("7d")
        bench.rest("at rest")
        for name, size in asked:
            ROWS[name](bench, size)


if __name__ == "__main__":
    main()
