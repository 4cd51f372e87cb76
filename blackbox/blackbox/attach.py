"""Loads and records a pool that others started, and whose faults come from outside."""

import secrets
import ssl
import time
from pathlib import Path

from blackbox.client import Client
from blackbox.load import Load
from blackbox.record import BASELINE, Recorder
from blackbox.tasks import Tasks
from blackbox.tree import leaf_shares

SETTLE_S = 180


def attach(
    urls: list[str],
    token: str,
    ca_file: str | None,
    lanes: list[str],
    seconds: float,
    seed: int,
    file: Path,
) -> None:
    recorder = Recorder(file)
    client = Client(recorder, token, ssl.create_default_context(cafile=ca_file))
    tree = client.get(urls[0], "/v1/lanes")
    if tree.status != 200:
        raise ValueError(f"{urls[0]} gave no lanes: {tree.reply}")
    leaves = list(leaf_shares(tree.reply))
    if unknown := set(lanes) - set(leaves):
        raise ValueError(f"--lane: the pool has no leaf lane {', '.join(sorted(unknown))}")
    before = client.named(BASELINE).get(urls[0], "/v1/ledger")
    if before.status != 200 or before.reply.get("unreachable_shards"):
        raise ValueError("the pool must be healthy at the start, and its audit is not whole")
    tasks = Tasks(f"blackbox-{secrets.token_hex(4)}-", effects_file=None)
    recorder.mark("start", seed=seed, prefix=tasks.prefix, tree=tree.reply, hosts={})
    load = Load(client, urls, tasks, seed)
    load.watch(lanes or leaves)
    load.mix(lanes or leaves)
    time.sleep(seconds)
    load.finish(SETTLE_S)
    recorder.mark("finished")
