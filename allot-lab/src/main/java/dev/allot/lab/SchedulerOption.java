package dev.allot.lab;

import dev.allot.env.SchedulerKind;
import picocli.CommandLine.Option;

/** Chooses the scheduler of every pool that this process simulates. */
final class SchedulerOption {
  @Option(
      names = "--scheduler",
      paramLabel = "NAME",
      description = "classic, which peers run, or decider, which is on trial.")
  void choose(SchedulerKind kind) {
    System.setProperty(SchedulerKind.PROPERTY, kind.name());
  }
}
