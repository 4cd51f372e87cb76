package dev.allot.api;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of one agreed view.
 *
 * @param gone those that lately died or left, newest first, and others that are still cordoned
 */
public record Peers(long epoch, List<Peer> peers, List<Peer> gone) {

  public Peers {
    gone = requireNonNullElse(gone, List.of());
  }

  public Peers(long epoch, List<Peer> peers) {
    this(epoch, peers, List.of());
  }

  public List<Peer> withGone() {
    return Stream.concat(peers.stream(), gone.stream()).toList();
  }

  /**
   * One incarnation of a peer.
   *
   * @param address where it listens for other peers
   * @param state up, suspect or draining; dead or left once it is gone; and unreachable or unknown
   *     if the answering peer is cut off from most of the pool, which then agrees on nothing
   * @param host its machine's name
   * @param url where it serves clients, or empty if that is not known
   * @param devices how many it has of each kind
   * @param cordoned it starts nothing new
   * @param sinceMs when it fell silent, began to drain, or left, if that is known
   * @param disk the id of its data folder, which outlasts the incarnation
   * @param workerOnly it holds no shard and no vote
   * @param restartedAtMs when it joined, if it is a new process that followed a request to stop
   * @param memoryMb what its tasks may use in all, if that is known
   * @param joinToken the name of the token that it joined with; null if it has the pool key
   */
  public record Peer(
      String id,
      String address,
      int slots,
      String state,
      List<String> labels,
      String zone,
      String host,
      String url,
      Map<String, Integer> devices,
      boolean cordoned,
      @Nullable Long sinceMs,
      String disk,
      boolean workerOnly,
      @Nullable Long restartedAtMs,
      @Nullable Long memoryMb,
      @Nullable String joinToken) {
    public Peer(
        String id,
        String address,
        int slots,
        String state,
        List<String> labels,
        String zone,
        String host,
        String url,
        Map<String, Integer> devices,
        boolean cordoned,
        @Nullable Long sinceMs,
        String disk,
        boolean workerOnly,
        @Nullable Long restartedAtMs,
        @Nullable Long memoryMb) {
      this(
          id,
          address,
          slots,
          state,
          labels,
          zone,
          host,
          url,
          devices,
          cordoned,
          sinceMs,
          disk,
          workerOnly,
          restartedAtMs,
          memoryMb,
          null);
    }

    public Peer {
      devices = requireNonNullElse(devices, Map.of());
      disk = requireNonNullElse(disk, "");
    }

    /** For a peer that has no machine of its own. */
    public Peer(
        String id, String address, int slots, String state, List<String> labels, String zone) {
      this(
          id, address, slots, state, labels, zone, "", "", Map.of(), false, null, "", false, null,
          null);
    }

    public boolean takesTasks() {
      return state.equals("up") && !cordoned;
    }
  }
}
