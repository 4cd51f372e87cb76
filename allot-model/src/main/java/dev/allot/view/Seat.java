package dev.allot.view;

import dev.allot.env.Address;
import dev.allot.env.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * One replica's place in a set.
 *
 * @param address where its disk was last seen
 * @param whole whether its disk is believed to hold the shard's history; it guides only the choice
 *     of an owner, and no promise rests on it
 * @param replacement the new disk that has since joined at this address, host and location, or 0
 * @param host the name of the machine that had the disk then, which data formats before 4 lack
 * @param location the {@link Member#location} of the disk then, which they lack too
 */
public record Seat(
    PeerId id,
    long disk,
    Address address,
    boolean whole,
    long replacement,
    @Nullable String host,
    long location) {
  public Seat(Member member, boolean whole) {
    this(member.id(), member.disk(), member.address(), whole, 0, member.host(), member.location());
  }

  public Seat withWhole(boolean value) {
    return new Seat(id, disk, address, value, replacement, host, location);
  }

  /** A disk that has come back was not lost, whatever had joined where it was. */
  Seat seenAt(Member holder) {
    return new Seat(id, disk, holder.address(), whole, 0, holder.host(), holder.location());
  }

  /**
   * Another peer may have been handed the address, and the host name with it, while this disk's is
   * still on its way up.
   */
  Seat replacedBy(Member newcomer) {
    boolean sameHost = host == null || host.equals(newcomer.host());
    boolean sameLocation = location == 0 || location == newcomer.location();
    return sameHost && sameLocation
        ? new Seat(id, disk, address, whole, newcomer.disk(), host, location)
        : this;
  }

  /** For people: where a new disk must start to stand for this one. */
  public String place() {
    return host == null ? address.toString() : Member.name(host, address);
  }

  /** Whether the member has this seat's disk, or the one that has replaced it. */
  public boolean answeredBy(Member member) {
    return member.disk() == disk || (replacement != 0 && member.disk() == replacement);
  }
}
