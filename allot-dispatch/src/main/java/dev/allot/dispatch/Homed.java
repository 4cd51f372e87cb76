package dev.allot.dispatch;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.scheduler.StartDelay;
import dev.allot.scheduler.Vacancy;
import dev.allot.task.OwnerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the workers whose home this owner is have last said of themselves. */
final class Homed {
  /** A worker repeats itself well within this time, unless it is gone or has another home. */
  private static final long FRESH_MS = 2_500;

  private final Loop loop;
  private final Map<PeerId, Word> words = new LinkedHashMap<>();

  private record Word(OwnerMessage.Spare spare, long atMs) {}

  Homed(Loop loop) {
    this.loop = loop;
  }

  void hear(PeerId worker, OwnerMessage.Spare spare) {
    words.put(worker, new Word(spare, loop.nowMs()));
  }

  List<Vacancy> vacancies() {
    words.values().removeIf(word -> loop.nowMs() - word.atMs() > FRESH_MS);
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
