package dev.allot.shard.job;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a queue's wait for other jobs has got. Once it is decided the queue takes no more tasks,
 * since those jobs may have grown by the time that a later one is sent.
 *
 * @param tasksAwaited only in data formats 3 and 4, as are {@code mayCloseCycle} and {@code blind}
 * @param failure why its tasks will never start
 * @param passed the places of the dependencies that no longer hold it back
 * @param unmet those of them that gave it nothing to do
 */
public record Gate(
    long tasksAwaited,
    boolean decided,
    @Nullable String failure,
    boolean mayCloseCycle,
    boolean blind,
    List<Integer> passed,
    List<Integer> unmet) {

  public static final Gate UNDECIDED = undecided(List.of(), List.of());

  public Gate {
    passed = requireNonNullElse(passed, List.of());
    unmet = requireNonNullElse(unmet, List.of());
  }

  private static Gate undecided(List<Integer> passed, List<Integer> unmet) {
    return new Gate(0, false, null, false, false, passed, unmet);
  }

  /** The first verdict on a dependency stands. */
  Gate passing(int place, boolean isUnmet) {
    return passed.contains(place)
        ? this
        : undecided(with(passed, place), isUnmet ? with(unmet, place) : unmet);
  }

  private static List<Integer> with(List<Integer> places, int more) {
    return Stream.concat(places.stream(), Stream.of(more)).sorted().toList();
  }

  public static Gate decidedWith(@Nullable String failure) {
    return new Gate(0, true, failure, false, false, List.of(), List.of());
  }

  public boolean open() {
    return decided && failure == null;
  }
}
