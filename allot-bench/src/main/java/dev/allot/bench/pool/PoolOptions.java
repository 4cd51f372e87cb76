package dev.allot.bench.pool;

import java.util.List;

/**
 * How a local pool starts its peers.
 *
 * @param jvmFlags come after those of {@code conf/peer.jvm.options}, so they override them
 * @param peerArguments more arguments of {@code allot peer}, for every peer
 * @param detached the peers outlive this process; otherwise they die with it, however it ends
 * @param ownHosts each peer listens for the others on a loopback address of its own, by which a
 *     firewall can tell them apart
 */
public record PoolOptions(
    List<String> jvmFlags, List<String> peerArguments, boolean detached, boolean ownHosts) {
  public static final PoolOptions DEFAULT = new PoolOptions(List.of(), List.of(), false);

  public PoolOptions(List<String> jvmFlags, List<String> peerArguments, boolean detached) {
    this(jvmFlags, peerArguments, detached, false);
  }
}
