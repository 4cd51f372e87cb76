"""File stores that can be taken away: a folder, and SeaweedFS as a real S3 service."""

import json
import random
import signal
import subprocess
from pathlib import Path

from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.timing import wait_until


class FolderStore:
    def __init__(self, parent: Path) -> None:
        self._folder = parent / "file-store"
        self._folder.mkdir()
        self.options = ["--file-store", str(self._folder)]
        self.outages = [(self._unmount, self._mount)]

    def _unmount(self) -> None:
        self._folder.rename(self._folder.with_suffix(".away"))

    def _mount(self) -> None:
        self._folder.with_suffix(".away").rename(self._folder)


class S3Store:
    """It ends with the sandbox."""

    def __init__(self, parent: Path) -> None:
        self._folder = parent / "seaweed"
        self._folder.mkdir()
        keys = [{"accessKey": "test", "secretKey": "test-secret"}]
        rights = {"name": "peer", "credentials": keys, "actions": ["Admin"]}
        (self._folder / "s3.json").write_text(json.dumps({"identities": [rights]}))
        credentials = self._folder / "credentials"
        credentials.touch(0o600)
        credentials.write_text("AWS_ACCESS_KEY_ID=test\nAWS_SECRET_ACCESS_KEY=test-secret\n")
        # It names sockets in /tmp by its ports, and sandboxes share that folder.
        self._port = random.randrange(2000, 7000, 4)
        self._bucket = f"http://127.0.0.1:{self._port}/files"
        self.options = ["--file-store", f"{self._bucket}/pool"]
        self.options += ["--file-store-credentials", str(credentials)]
        self.outages = [(self._pause, self._resume), (self.stop, self._start)]
        self._start()
        if not wait_until(self._make_bucket, HEAL_S):
            raise StuckError("SeaweedFS did not start")

    def _make_bucket(self) -> bool:
        signed = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "test:test-secret"]
        put = ["curl", "-sf", "--noproxy", "*", "-XPUT", *signed, self._bucket]
        return subprocess.run(put, check=False).returncode == 0

    def _start(self) -> None:
        words = "weed server -dir=. -ip=127.0.0.1 -master.telemetry=false -volume.max=100"
        words += " -master.volumeSizeLimitMB=1024 -s3 -s3.config=s3.json -s3.port.iceberg=0"
        for offset, part in enumerate(("s3", "master", "volume", "filer")):
            words += f" -{part}.port={self._port + offset}"
        with (self._folder / "log").open("ab") as log:
            self._process = subprocess.Popen(
                words.split(), cwd=self._folder, stderr=log, stdout=log
            )

    def stop(self) -> None:
        self._process.terminate()
        self._process.wait()

    def _pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)

    def _resume(self) -> None:
        self._process.send_signal(signal.SIGCONT)
