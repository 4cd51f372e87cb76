"""Waits $WAIT_S in one $CALL, `recv` or `epoll_wait`, and fails unless that simply times out.

It calls the C library itself, as Python hides EINTR.
"""

import ctypes
import errno
import os
import select
import socket
import struct
import sys

if __name__ == "__main__":
    libc, wait_s = ctypes.CDLL(None, use_errno=True), int(os.environ["WAIT_S"])
    ours, theirs = socket.socketpair()
    buffer = ctypes.create_string_buffer(64)
    if os.environ["CALL"] == "recv":
        ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", wait_s, 0))
        timed_out = (
            libc.recv(ours.fileno(), buffer, 1, 0) < 0 and ctypes.get_errno() == errno.EAGAIN
        )
    else:
        poller = select.epoll()
        poller.register(ours, select.EPOLLIN)
        timed_out = libc.epoll_wait(poller.fileno(), buffer, 1, wait_s * 1000) == 0
    sys.exit(None if timed_out else os.strerror(ctypes.get_errno()))
