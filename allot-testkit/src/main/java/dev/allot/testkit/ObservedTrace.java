package dev.allot.testkit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.FirstSender;
import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.env.Trace;
import dev.allot.spec.TaskSpec;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Hands one machine's trace to the world's observers. */
record ObservedTrace(World world, Machine machine) implements Trace {
  @Override
  public void log(String event) {
    for (Observer observer : world.observers()) {
      observer.log(machine, event);
    }
  }

  @Override
  public void bug(String event, RuntimeException failure) {
    if (Arrays.stream(world.observers()).noneMatch(observer -> observer.expects(failure))) {
      throw failure;
    }
    log(event);
  }

  @Override
  public void runStarted(PeerId peer, TaskSpec task, Runner.Launch launch) {
    TaskRequest request = asLaunched(task, launch);
    for (Observer observer : world.observers()) {
      observer.runStarted(machine, peer, launch.runName(), launch.attempt(), request);
    }
    if (launch.speed() < 1) {
      runSpeed(peer, launch.runName(), launch.attempt(), launch.speed());
    }
  }

  /**
   * Checkers see a run in its sender's terms, with the sender, slots and devices that it was given.
   */
  private static TaskRequest asLaunched(TaskSpec task, Runner.Launch launch) {
    TaskRequest.Builder request = task.toRequest().toBuilder();
    if (task.sender() != null) {
      request.firstSender(new FirstSender(task.sender().name(), task.sender().account(), null));
    }
    if (launch.slots() != task.resources().slotsOrDefault()) {
      request.slots(launch.slots());
    }
    if (!launch.devices().isEmpty() && !task.process().isSleep()) {
      Map<String, String> env = new TreeMap<>(requireNonNullElse(task.process().env(), Map.of()));
      env.putAll(launch.deviceVariables());
      request.env(env);
    }
    return request.build();
  }

  @Override
  public void runSpeed(PeerId peer, String taskId, int attempt, double speed) {
    for (Observer observer : world.observers()) {
      observer.runSpeed(machine, peer, taskId, attempt, speed);
    }
  }

  @Override
  public void runSuspended(PeerId peer, String taskId, int attempt) {
    for (Observer observer : world.observers()) {
      observer.runSuspended(machine, peer, taskId, attempt);
    }
  }

  @Override
  public void runResumed(PeerId peer, String taskId, int attempt) {
    for (Observer observer : world.observers()) {
      observer.runResumed(machine, peer, taskId, attempt);
    }
  }

  @Override
  public void runEnded(PeerId peer, String taskId, int attempt, boolean killed) {
    for (Observer observer : world.observers()) {
      observer.runEnded(machine, peer, taskId, attempt, killed);
    }
  }

  @Override
  public void observe(PeerId peer, Record fact) {
    for (Observer observer : world.observers()) {
      observer.fact(machine, peer, fact);
    }
  }
}
