package dev.allot.api;

/**
 * Which of a lane's shards takes a key. Peers and clients agree on it, and stored keys rest on it.
 */
public final class KeyPlaces {
  private KeyPlaces() {}

  /** The key's signed MurmurHash3 (32 bits, seed 0, over UTF-16LE), modulo the number of shards. */
  public static int of(String key, int shards) {
    int hash = 0;
    int at = 0;
    for (; at + 1 < key.length(); at += 2) {
      hash ^= scramble(key.charAt(at) | key.charAt(at + 1) << 16);
      hash = Integer.rotateLeft(hash, 13) * 5 + 0xe6546b64;
    }
    if (at < key.length()) {
      hash ^= scramble(key.charAt(at));
    }
    hash ^= 2 * key.length();
    hash = (hash ^ hash >>> 16) * 0x85ebca6b;
    hash = (hash ^ hash >>> 13) * 0xc2b2ae35;
    return Math.floorMod(hash ^ hash >>> 16, shards);
  }

  private static int scramble(int word) {
    return Integer.rotateLeft(word * 0xcc9e2d51, 15) * 0x1b873593;
  }
}
