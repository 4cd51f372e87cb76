package dev.allot.view;

import dev.allot.env.Address;
import dev.allot.env.PeerId;

/**
 * One replica's place in a set.
 *
 * @param whole whether its disk is believed to hold the shard's history; it guides only the choice
 *     of an owner, and no promise rests on it
 */
public record Seat(PeerId id, long disk, Address address, boolean whole) {
  public Seat withWhole(boolean value) {
    return new Seat(id, disk, address, value);
  }

  /** Whether the member has this seat's disk, or has taken its place with another. */
  public boolean answeredBy(Member member) {
    return member.disk() == disk || member.address().equals(address);
  }
}
