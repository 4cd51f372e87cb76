package dev.allot.replication.recovery;

import dev.allot.replication.state.Position;
import dev.allot.view.ReplicaSet;
import dev.allot.view.Seat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells an operator why a shard cannot open, and what going on without it would lose. */
final class Blockage {
  private Blockage() {}

  static String ofUnheardDisks(Survey survey) {
    String unheard = unheard(survey, survey.unsealed().stream().map(ReplicaSet.Earlier::seats));
    String cause =
        unheard.isEmpty()
            ? "finds all its disks empty, damaged, old or lost, and waits for a good one"
            : "waits for the disks at "
                + unheard
                + ", as those it has heard may be old. If one is lost, start its peer on an empty folder, or run `allot forget` with its id";
    return cause + ". " + lossByForce(survey);
  }

  static String ofMissingHistory(Survey survey) {
    String unheard = unheard(survey, survey.set().everySeat().stream().map(List::of));
    return "has its newest writes but not all its history, and waits for a whole copy"
        + (unheard.isEmpty() ? "" : " from the disks at " + unheard)
        + ". "
        + lossByForce(survey);
  }

  private static String lossByForce(Survey survey) {
    String away = survey.bestAway().stream().map(Seat::place).collect(Collectors.joining(", "));
    return away.isEmpty()
        ? lossWithThoseHeard(survey)
        : "%s, and is refused, as its best copy was found on the disks at %s. Start their peers, or give them up with `allot forget`"
            .formatted(lossWithThoseHeard(survey), away);
  }

  private static String lossWithThoseHeard(Survey survey) {
    if (survey.merge().isPresent()) {
      return "Forcing it joins an older copy to the newer writes, and loses any task, result or"
          + " charge that only unheard disks hold";
    }
    return survey
        .bestWhole()
        .map(report -> report.copy().position())
        .filter(position -> !position.equals(Position.ZERO))
        .map(
            position ->
                "Forcing it loses any task, result or charge stored after write %d of term %d"
                    .formatted(position.index(), position.term()))
        .orElse("Forcing it starts it empty, and loses every task, result and charge on it");
  }

  private static String unheard(Survey survey, Stream<List<Seat>> sets) {
    return sets.flatMap(seats -> survey.unheard(seats).stream())
        .map(Seat::place)
        .distinct()
        .collect(Collectors.joining(", "));
  }
}
