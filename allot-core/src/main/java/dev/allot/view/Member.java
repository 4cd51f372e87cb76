package dev.allot.view;

import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import java.util.List;

/**
 * One admitted incarnation.
 *
 * @param disk names its data folder, which outlives the incarnation
 * @param memoryMb the memory that its tasks may use in all, or 0 if that is not known
 * @param host its machine's name, for people
 * @param url where it serves clients, or empty if that is not known
 */
public record Member(
    PeerId id,
    Address address,
    long disk,
    int slots,
    List<String> labels,
    String zone,
    State state,
    long memoryMb,
    String host,
    String url) {

  /** A member that was stored without a host name goes by its address. */
  public Member {
    host = requireNonNullElse(host, address.host());
    url = requireNonNullElse(url, "");
  }

  public Member(
      PeerId id,
      Address address,
      long disk,
      int slots,
      List<String> labels,
      String zone,
      State state) {
    this(id, address, disk, slots, labels, zone, state, 0, address.host(), "");
  }

  public Member in(State newState) {
    return new Member(id, address, disk, slots, labels, zone, newState, memoryMb, host, url);
  }

  /** A suspect and a draining peer get no new tasks and give up their shard duties. */
  public enum State {
    UP,
    SUSPECT,
    DRAINING
  }
}
