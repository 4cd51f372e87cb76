package dev.allot.shard.model;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
 * @param round how often the lanes of a job have been asked again
 * @param endings by place, those of the last verdicts on jobs that span lanes
 * @param moved whether one of these has changed in this round
 * @param metBeforeEra if the wait was met once, the era for which it is checked again
 */
public record Gate(
    long tasksAwaited,
    boolean decided,
    @Nullable String failure,
    boolean mayCloseCycle,
    boolean blind,
    List<Integer> passed,
    List<Integer> unmet,
    int round,
    Map<Integer, Long> endings,
    boolean moved,
    @Since(6) @Nullable Long metBeforeEra) {
  public static final Gate UNDECIDED = blank(false, null);

  private static final long NO_RECORD = -1;

  public Gate {
    passed = requireNonNullElse(passed, List.of());
    unmet = requireNonNullElse(unmet, List.of());
    endings = requireNonNullElse(endings, Map.of());
  }

  private static Gate blank(boolean decided, @Nullable String failure) {
    return new Gate(
        0, decided, failure, false, false, List.of(), List.of(), 0, Map.of(), false, null);
  }

  public static Gate metBefore(long era) {
    return new Gate(0, false, null, false, false, List.of(), List.of(), 0, Map.of(), false, era);
  }

  /** A round's first verdict on a dependency stands. So does the last on a job that has expired. */
  public Gate passing(int place, Letter.Verdict verdict, boolean spansLanes) {
    if (passed.contains(place)) {
      return this;
    }
    Set<Integer> unmetNow = new TreeSet<>(unmet);
    Map<Integer, Long> endingsNow = new TreeMap<>(endings);
    if (verdict.unmet()) {
      unmetNow.add(place);
    } else if (verdict.endings() != null) {
      unmetNow.remove(place);
    }
    if (spansLanes && verdict.endings() != null) {
      endingsNow.put(place, verdict.endings());
    } else if (spansLanes) {
      endingsNow.putIfAbsent(place, NO_RECORD);
    }
    return new Gate(
        0,
        false,
        null,
        false,
        false,
        with(passed, place),
        List.copyOf(unmetNow),
        round,
        endingsNow,
        moved || !endingsNow.equals(endings),
        metBeforeEra);
  }

  /** Whether this lane of a job had expired, or was left empty, before it gave any verdict. */
  public boolean isGone(int place) {
    return endings.getOrDefault(place, 0L) == NO_RECORD;
  }

  /** Lanes answer at different times, so only two equal rounds show that all had ended at once. */
  public Gate nextRound() {
    List<Integer> others = passed.stream().filter(place -> !endings.containsKey(place)).toList();
    return new Gate(
        0, false, null, false, false, others, unmet, round + 1, endings, false, metBeforeEra);
  }

  private static List<Integer> with(List<Integer> places, int more) {
    return Stream.concat(places.stream(), Stream.of(more)).sorted().toList();
  }

  public static Gate decidedWith(@Nullable String failure) {
    return blank(true, failure);
  }

  public boolean open() {
    return decided && failure == null;
  }
}
