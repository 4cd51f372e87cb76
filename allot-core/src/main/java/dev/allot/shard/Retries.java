package dev.allot.shard;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.task.Outcome;
import org.jspecify.annotations.Nullable;

/** Decides whether a task waits for another attempt, by whose fault the last one ended. */
final class Retries {
  private static final int MAX_PEER_FAULTS = 3;

  /**
   * On a full pool a broken peer has the only free slots, and draws the same task again and again.
   * That counts as one fault, up to this many attempts, which take it three hours.
   */
  private static final int MAX_LAUNCHES = 200;

  private Retries() {}

  /** The claim as it waits again, or null if this outcome is the task's result. */
  static @Nullable Claim after(Claim claim, Outcome outcome, TaskRequest request) {
    return switch (outcome.kind()) {
      case GIVEN_BACK -> claim.givenBack();
      case RAN -> {
        boolean retriesLeft = claim.failures() < requireNonNullElse(request.retries(), 0);
        boolean failed = outcome.ending() == Task.State.FAILED;
        yield failed && retriesLeft ? claim.failed(outcome.meteredMs()) : null;
      }
      case PEER_FAULT -> atMostOnce(request) ? null : afterPeerFault(claim);
      case NOT_LAUNCHED -> {
        boolean sameFault = claim.workerTriedBefore() && claim.attempts().size() < MAX_LAUNCHES;
        yield sameFault ? claim.blameless() : afterPeerFault(claim);
      }
    };
  }

  static boolean atMostOnce(TaskRequest request) {
    return Boolean.TRUE.equals(request.atMostOnce());
  }

  private static @Nullable Claim afterPeerFault(Claim claim) {
    return claim.peerFaults() + 1 < MAX_PEER_FAULTS ? claim.peerFault() : null;
  }
}
