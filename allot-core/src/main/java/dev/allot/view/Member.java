package dev.allot.view;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import java.util.List;

/**
 * One admitted incarnation.
 *
 * @param disk names its data folder, which outlives the incarnation
 */
public record Member(
    PeerId id,
    Address address,
    long disk,
    int slots,
    List<String> labels,
    String zone,
    State state) {

  public Member in(State newState) {
    return new Member(id, address, disk, slots, labels, zone, newState);
  }

  /** A suspect and a draining peer get no new tasks and give up their shard duties. */
  public enum State {
    UP,
    SUSPECT,
    DRAINING
  }
}
