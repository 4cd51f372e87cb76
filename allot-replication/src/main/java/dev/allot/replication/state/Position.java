package dev.allot.replication.state;

/** Names one state of a shard: the one after the batch that a term's owner wrote at an index. */
public record Position(long term, long index) implements Comparable<Position> {
  /** The empty shard. */
  public static final Position ZERO = new Position(0, 0);

  @Override
  public int compareTo(Position other) {
    int order = Long.compare(term, other.term);
    return order != 0 ? order : Long.compare(index, other.index);
  }

  public boolean after(Position other) {
    return compareTo(other) > 0;
  }
}
