package dev.allot.cli.local;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a local pool starts its peers.
 *
 * @param jvmFlags come after those of {@code conf/peer.jvm.options}, so they override them
 * @param peerArguments more arguments of {@code allot peer}, for every peer
 * @param detached the peers outlive this process; otherwise they die with it, however it ends
 * @param ownHosts each peer listens for the others on a loopback address of its own, by which a
 *     firewall can tell them apart
 * @param mainClass runs the peers in place of that of {@code allot}
 */
public record PoolOptions(
    List<String> jvmFlags,
    List<String> peerArguments,
    boolean detached,
    boolean ownHosts,
    @Nullable String mainClass) {
  public static final PoolOptions DEFAULT = new PoolOptions(List.of(), List.of(), false);

  public PoolOptions(List<String> jvmFlags, List<String> peerArguments, boolean detached) {
    this(jvmFlags, peerArguments, detached, false, null);
  }
}
