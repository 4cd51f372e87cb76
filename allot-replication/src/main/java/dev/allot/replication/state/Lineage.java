package dev.allot.replication.state;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The states that a copy has passed through and still has undo records from.
 *
 * @param starts the oldest such state, and then the first of each later term
 * @param last the index of the newest
 */
public record Lineage(List<Position> starts, long last) {
  static Lineage startingAt(Position floor) {
    return new Lineage(List.of(floor), floor.index());
  }

  public Position floor() {
    return starts.getFirst();
  }

  Position head() {
    return new Position(starts.getLast().term(), last);
  }

  public Position at(long index) {
    checkArgument(floor().index() <= index && index <= last, "%s is outside %s", index, this);
    int span = starts.size() - 1;
    while (starts.get(span).index() > index) {
      span--;
    }
    return new Position(starts.get(span).term(), index);
  }

  public boolean contains(Position position) {
    long index = position.index();
    return floor().index() <= index && index <= last && at(index).equals(position);
  }

  /** The newest state that both have passed through, if both still know of one. */
  @Nullable Position fork(Lineage other) {
    long index = Math.min(last, other.last);
    long lowest = Math.max(floor().index(), other.floor().index());
    while (index >= lowest && !at(index).equals(other.at(index))) {
      index = Math.max(termStart(index), other.termStart(index)) - 1;
    }
    return index >= lowest ? at(index) : null;
  }

  /** This lineage as far as {@code fork}, and then the other as far as {@code index}. */
  public Lineage joining(Lineage other, long fork, long index) {
    Stream<Position> own = starts.stream().filter(start -> start.index() <= fork);
    Stream<Position> taken =
        other.starts.stream().filter(start -> start.index() > fork && start.index() <= index);
    return new Lineage(Stream.concat(own, taken).toList(), index);
  }

  public Lineage from(long floorIndex) {
    return startingAt(at(floorIndex)).joining(this, floorIndex, last);
  }

  private long termStart(long index) {
    long term = at(index).term();
    return starts.stream().filter(start -> start.term() == term).findFirst().orElseThrow().index();
  }
}
