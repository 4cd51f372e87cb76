"""Debian's docker-registry on loopback, which asks for a password, and tiny images for it."""

import base64
import json
import subprocess
from pathlib import Path

from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.timing import wait_until

HOST = "127.0.0.1:5000"
_LOGIN = "team:secret"
_HASHED = "team:$2b$04$Xhwo6qNkLc80hzsU77llGO07aHG28P7vix4c5sC/PXwiafaK3pu5."
_MAKE = """rm -rf tiny; echo "$1" >version; all="/bin/sh /bin/cat /bin/sleep"
libraries=$(ldd $all | grep -o '[[:space:]]/[^ ]*' | sort -u)
tar chPf layer.tar --hard-dereference version $all $libraries
umoci init --layout tiny; umoci new --image tiny:x; umoci raw add-layer --image tiny:x layer.tar
[ -z "$2" ] || umoci config --image tiny:x --architecture "$2"
"""


class Registry:
    """It ends with the sandbox."""

    def __init__(self, parent: Path) -> None:
        self._folder = parent / "registry"
        self._folder.mkdir()
        (self._folder / "users").write_text(_HASHED)
        config = {
            "version": "0.1",
            "storage": {"filesystem": {"rootdirectory": str(self._folder / "blobs")}},
            "http": {"addr": HOST},
            "auth": {"htpasswd": {"realm": "test", "path": "users"}},
        }
        (self._folder / "config.yml").write_text(json.dumps(config))
        self.credentials = self._folder / "auth.json"
        self.credentials.touch(0o600)
        login = {"auth": base64.b64encode(_LOGIN.encode()).decode()}
        self.credentials.write_text(json.dumps({"auths": {HOST: login}}))
        self.start()

    def options(self, lane: str) -> list[str]:
        return ["--insecure-registry", HOST, "--registry-auth", f"{lane}={self.credentials}"]

    def start(self) -> None:
        log = self._folder / "log"
        with log.open("wb") as file:
            words = ["docker-registry", "serve", "config.yml"]
            self._process = subprocess.Popen(words, cwd=self._folder, stdout=file, stderr=file)
        if not wait_until(lambda: "listening on" in log.read_text(), HEAL_S):
            raise StuckError("the registry did not start")

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()

    def tiny(self, version: str, architecture: str = "") -> str:
        """A layout that has a shell, and this text in /version."""
        subprocess.run(
            ["sh", "-ec", _MAKE, "", version, architecture], cwd=self._folder, check=True
        )
        return f"oci:{self._folder}/tiny:x"

    def push(self, layout: str, name: str, *options: str) -> str:
        words = ["skopeo", "copy", "-q", "--dest-tls-verify=false", "--dest-creds", _LOGIN]
        subprocess.run([*words, *options, layout, f"docker://{HOST}/{name}"], check=True)
        return f"{HOST}/{name}"

    def downloads(self, least_bytes: int) -> int:
        """How many answers of this size it has given since it started."""
        lines = [line.split() for line in (self._folder / "log").read_text().splitlines()]
        return sum(words[5:6] == ['"GET'] and int(words[9]) >= least_bytes for words in lines)
