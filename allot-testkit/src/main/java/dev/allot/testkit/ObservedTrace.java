package dev.allot.testkit;

import dev.allot.api.TaskRequest;
import dev.allot.env.PeerId;
import dev.allot.env.Trace;
import java.util.Arrays;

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
  public void runStarted(
      PeerId peer, String taskId, int attempt, TaskRequest request, double speed) {
    for (Observer observer : world.observers()) {
      observer.runStarted(machine, peer, taskId, attempt, request);
    }
    if (speed < 1) {
      runSpeed(peer, taskId, attempt, speed);
    }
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
