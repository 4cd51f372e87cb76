"""A tag that moves while its job is being sent."""

import json
import shutil
import threading
import unittest
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import ClassVar

from .local_pool import PoolTestCase


class QuietHandler(SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


@unittest.skipUnless(shutil.which("skopeo"), "it needs skopeo")
class ImageTagsTest(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}, b: {weight: 1}}"
    registry: ClassVar[str]
    served: ClassVar[Path]

    @classmethod
    def setUpClass(cls) -> None:
        served = TemporaryDirectory(prefix="allot-registry")
        cls.addClassCleanup(served.cleanup)
        cls.served = Path(served.name)
        handler = partial(QuietHandler, directory=served.name)
        server = ThreadingHTTPServer(("127.0.0.1", 0), handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cls.addClassCleanup(server.server_close)
        cls.addClassCleanup(server.shutdown)
        cls.registry = f"127.0.0.1:{server.server_port}"
        super().setUpClass()

    @classmethod
    def allot(cls, *arguments: str) -> str:
        founds = arguments[0] == "up" and len(arguments) > 1
        for_peers = ("--", "--insecure-registry", cls.registry) if founds else ()
        return super().allot(*arguments, *for_peers)

    def test_a_job_has_one_image_though_its_tag_moves(self) -> None:
        manifest = self.served / "v2/app/manifests/v1"
        manifest.parent.mkdir(parents=True)
        options = f"--job=spread --hold --image={self.registry}/app:v1".split()
        lines = self.served / "tasks.jsonl"
        for lanes in "a", "aa":
            manifest.write_text(json.dumps({"schemaVersion": 2, "annotations": {"build": lanes}}))
            tasks = [json.dumps({"lane": lane, "command": ["true"]}) for lane in lanes]
            lines.write_text("\n".join(tasks))
            self.allot("submit", *options, f"--json-lines={lines}")
        first, second = (task.tags or {} for task in self.client.tasks(job="spread"))
        self.assertEqual(first["allot.image_digest"], second["allot.image_digest"])
