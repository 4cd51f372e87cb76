package dev.allot.view;

import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.env.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * One replica's place in a set.
 *
 * @param address where its disk was last seen
 * @param whole whether its disk is believed to hold the shard's history; it guides only the choice
 *     of an owner, and no promise rests on it
 * @param replacement the new disk that has since joined under its node id, or 0
 * @param host the name of the machine that had the disk then, which data formats before 4 lack
 * @param location unused; it keeps a place that data format 4 filled
 * @param node the node id under which the disk was last seen, which data formats before 5 lack
 * @param forgotten whether an operator has since declared the disk lost
 */
public record Seat(
    PeerId id,
    long disk,
    Address address,
    boolean whole,
    long replacement,
    @Nullable String host,
    long location,
    @Nullable NodeId node,
    boolean forgotten) {
  public Seat(Member member, boolean whole) {
    this(member.id(), member, whole);
  }

  private Seat(PeerId id, Member holder, boolean whole) {
    this(id, holder.disk(), holder.address(), whole, 0, holder.host(), 0, holder.node(), false);
  }

  public Seat withWhole(boolean value) {
    return new Seat(id, disk, address, value, replacement, host, 0, node, forgotten);
  }

  /** A disk that has come back was not lost, whatever was said of it. */
  Seat seenAt(Member holder) {
    return new Seat(id, holder, whole);
  }

  Seat replacedBy(Member newcomer) {
    return new Seat(id, disk, address, whole, newcomer.disk(), host, 0, node, forgotten);
  }

  Seat asForgotten() {
    return new Seat(id, disk, address, whole, replacement, host, 0, node, true);
  }

  /** For people: where its disk was last seen, and which that is. */
  public String place() {
    return (host == null ? address.toString() : Member.name(host, address))
        + " with id "
        + Member.diskName(disk);
  }

  /** Whether the member has this seat's disk, or the one that has replaced it. */
  public boolean answeredBy(Member member) {
    return member.disk() == disk || (replacement != 0 && member.disk() == replacement);
  }
}
