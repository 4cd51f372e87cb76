"""A web server on the sandbox's loopback that drops a client which stops reading, as nginx does."""

import contextlib
import random
import socket
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

CHUNK = random.Random(0).randbytes(1 << 20)
SIZE = 100 * len(CHUNK)
PACE_S = 0.15
# nginx waits for 60 s.
STALL_S = 10


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        self.connection.settimeout(STALL_S)
        self.send_response_only(200)
        self.end_headers()
        with contextlib.suppress(OSError):
            for _ in range(SIZE // len(CHUNK)):
                unsent = memoryview(CHUNK)
                while unsent:
                    unsent = unsent[self.connection.send(unsent) :]
                time.sleep(PACE_S)


@contextlib.contextmanager
def serving() -> Iterator[str]:
    """Gives the file's URL."""
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler, bind_and_activate=False) as server:
        server.request_queue_size = 64
        server.server_bind()
        server.server_activate()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()
