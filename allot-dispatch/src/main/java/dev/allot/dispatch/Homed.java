package dev.allot.dispatch;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.routing.Router;
import dev.allot.scheduler.StartDelay;
import dev.allot.scheduler.Vacancy;
import dev.allot.task.OwnerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the workers whose home this owner is have last said of themselves. */
final class Homed {
  /** A worker repeats itself well within so many of its periods, unless it is gone. */
  private static final double FRESH_PERIODS = 2.5;

  private final Loop loop;
  private final Router router;
  private final Map<PeerId, Word> words = new LinkedHashMap<>();

  private record Word(OwnerMessage.Spare spare, long atMs) {}

  Homed(Loop loop, Router router) {
    this.loop = loop;
    this.router = router;
  }

  /** The word of a worker that rests would long outlast its move to another home. */
  void viewChanged(PeerId self) {
    if (router.view().large()) {
      words.keySet().removeIf(worker -> !router.homeOf(worker).equals(self));
    }
  }

  private boolean stale(Word word) {
    boolean well = word.spare.trouble() == null && word.spare.delayMs() == null;
    long periodMs =
        well && router.view().large()
            ? OwnerMessage.Spare.RESTING_MS
            : OwnerMessage.Spare.REPEATED_MS;
    return loop.nowMs() - word.atMs > FRESH_PERIODS * periodMs;
  }

  void hear(PeerId worker, OwnerMessage.Spare spare) {
    words.put(worker, new Word(spare, loop.nowMs()));
  }

  List<Vacancy> vacancies() {
    words.values().removeIf(this::stale);
    List<Vacancy> vacancies = new ArrayList<>();
    words.forEach(
        (worker, word) -> {
          if (word.spare().vacant() > 0) {
            vacancies.add(new Vacancy(worker, word.spare().vacant()));
          }
        });
    return vacancies;
  }

  List<StartDelay> delays() {
    List<StartDelay> delays = new ArrayList<>();
    words.forEach(
        (worker, word) -> {
          Integer ms = word.spare().delayMs();
          if (ms != null) {
            delays.add(new StartDelay(worker, ms));
          }
        });
    return delays;
  }

  List<Trouble> troubles() {
    List<Trouble> troubles = new ArrayList<>();
    words.forEach(
        (worker, word) -> {
          if (word.spare().trouble() != null) {
            troubles.add(new Trouble(worker, word.spare().trouble()));
          }
        });
    return troubles;
  }
}
