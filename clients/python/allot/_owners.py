"""The peers that own lanes' shards, as replies have named them.

A task that is sent to its owner starts one or two hops sooner. Any peer takes it, so a stale entry
costs only those hops.
"""

import re
import ssl
import struct
from contextlib import suppress

from allot._peer import Peer, parse_url
from allot._scouts import Scouts

_HINT = re.compile(r"(\d{1,4})/([1-9]\d{0,3}) (\S+)")
_WORD = 0xFFFFFFFF


class Owners:
    def __init__(
        self, given: dict[str, Peer], token: str, pool_tls: ssl.SSLContext | None, scouts: Scouts
    ) -> None:
        """`pool_tls` is None unless it trusts the pool's certificate alone."""
        self._peers = dict(given)
        self._scouts = scouts
        self._token = token
        self._pool_tls = pool_tls
        self._by_lane: dict[str, list[Peer | None]] = {}

    def connected_to(self, lane: str, key: str) -> Peer | None:
        """A handshake costs more than the hops, and the owner may be behind a firewall."""
        owners = self._by_lane.get(lane)
        owner = owners[place_of(key, len(owners))] if owners else None
        return owner if owner and owner.connected() else None

    def learn(self, lane: str, hint: str) -> None:
        """Takes in the header Allot-Owner, such as "2/4 https://host7:7401"."""
        if parts := _HINT.fullmatch(hint):
            place, count = int(parts[1]), int(parts[2])
            owners = self._by_lane.get(lane, [])
            if len(owners) != count:
                owners = self._by_lane[lane] = [None] * count
            owners[place % count] = self._trusted(parts[3])

    def _trusted(self, url: str) -> Peer | None:
        """The token goes only where the user sent it, or to a peer that proves its pool."""
        if url not in self._peers and self._pool_tls and url.startswith("https://"):
            with suppress(ValueError):
                self._peers[url] = Peer(parse_url(url), self._token, self._pool_tls, self._scouts)
        return self._peers.get(url)


def place_of(key: str, shards: int) -> int:
    """The key's signed MurmurHash3 (32 bits, seed 0, over UTF-16LE), modulo the shards."""
    text = key.encode("utf-16-le", "surrogatepass")
    whole = len(text) // 4
    value = 0
    for word in struct.unpack_from(f"<{whole}I", text):
        value = (_rotate(value ^ _scramble(word), 13) * 5 + 0xE6546B64) & _WORD
    value ^= _scramble(int.from_bytes(text[4 * whole :], "little")) ^ len(text)
    value = (value ^ value >> 16) * 0x85EBCA6B & _WORD
    value = (value ^ value >> 13) * 0xC2B2AE35 & _WORD
    value ^= value >> 16
    return (value - (value >> 31 << 32)) % shards


def _scramble(word: int) -> int:
    return _rotate(word * 0xCC9E2D51 & _WORD, 15) * 0x1B873593 & _WORD


def _rotate(word: int, bits: int) -> int:
    return (word << bits | word >> 32 - bits) & _WORD
