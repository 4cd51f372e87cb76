package dev.allot.testkit;

import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Mutation;
import dev.allot.env.PeerId;
import java.util.List;

/** Watches a world from outside. It may crash a machine at any of these moments. */
public interface Observer {
  default void log(Machine machine, String event) {}

  /** Whether this defect was planted for the peer to confine. Any other fails the run. */
  default boolean expects(RuntimeException defect) {
    return false;
  }

  default void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {}

  default void runSpeed(Machine machine, PeerId peer, String taskId, int attempt, double speed) {}

  default void runSuspended(Machine machine, PeerId peer, String taskId, int attempt) {}

  default void runResumed(Machine machine, PeerId peer, String taskId, int attempt) {}

  default void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {}

  /** A fact from {@link Trace#observe}, given at once, so the disks are as the peer left them. */
  default void fact(Machine machine, PeerId peer, Record fact) {}

  /** A message was handed to the network, which may still lose it. */
  default void sent(Machine from, Address to, Envelope envelope) {}

  /** The machine is one end of a new link, which opens once both ends are free. */
  default void shookHands(Machine machine) {}

  /** A write to the store became durable, by a sync or by surviving a crash. */
  default void durable(Machine machine, List<Mutation> write) {}

  /** The process has handled one input, and all that it put off to the end of the turn. */
  default void turnEnded(Machine machine) {}

  default void bulkStepEnded(Machine machine) {}

  default void crashed(Machine machine) {}
}
