"""An HTTP server that stands in for a peer."""

import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class FakePeer(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    says_slow = False
    names_owner = ""

    @classmethod
    def serve(cls, test: unittest.TestCase) -> str:
        """Serves until the test ends, and returns its address."""
        server = ThreadingHTTPServer(("127.0.0.1", 0), cls)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        test.addCleanup(server.server_close)
        test.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    def read_keys(self) -> list[str]:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        return [task["key"] for task in body["tasks"]]

    def reply(self, body: object, status: int = 200) -> None:
        text = json.dumps(body).encode()
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(text)))
        if self.says_slow:
            self.send_header("Allot-Slow", "true")
        if self.names_owner:
            self.send_header("Allot-Owner", self.names_owner)
        self.end_headers()
        self.wfile.write(text)
