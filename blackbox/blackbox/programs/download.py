"""Streams $URL and packs it, as a plain client does, and then checks that it got $SIZE bytes."""

import os
import sys
import urllib.request
import zlib

if __name__ == "__main__":
    size, packer = 0, zlib.compressobj()
    with urllib.request.urlopen(os.environ["URL"]) as response:
        while chunk := response.read(1 << 16):
            size += len(chunk)
            packer.compress(chunk)
    sys.exit(None if size == int(os.environ["SIZE"]) else f"the file is cut at {size} bytes")
