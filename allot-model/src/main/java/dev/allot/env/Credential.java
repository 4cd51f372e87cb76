package dev.allot.env;

import dev.allot.api.Since;

/**
 * Who a worker is. Its certificate says so, and the handshake proves it.
 *
 * @param token the name of its join token
 * @param serial that token's, which no later one of the same name has
 * @param lane the subtree whose tasks it may run; empty for all
 * @param disk drawn by the pool. It stands for the worker's disk and node id, so that no worker can
 *     pose as the successor of another peer.
 */
@Since(7)
public record Credential(String token, long serial, String lane, long disk) {
  /** What a worker signs for itself with the pool key. It bounds nothing, and is in no view. */
  public static final Credential OF_POOL_KEY = new Credential("", 0, "", 0);

  /** The part of its disk that each of its worker's ids tells. */
  public long place() {
    return disk & PeerId.PLACE_MASK;
  }

  public boolean selfMade() {
    return equals(OF_POOL_KEY);
  }
}
