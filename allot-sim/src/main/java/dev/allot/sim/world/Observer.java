package dev.allot.sim.world;

import dev.allot.api.TaskRequest;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.PeerId;

/** Watches a world from outside. It must not call into the machines. */
public interface Observer {
  default void log(Machine machine, String event) {}

  default void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {}

  default void runEnded(Machine machine, PeerId peer, String taskId, int attempt, boolean killed) {}

  /** A fact from {@link Trace#observe}, given at once, so the disks are as the peer left them. */
  default void fact(Machine machine, PeerId peer, Record fact) {}

  /** A message was handed to the network, which may still lose it. */
  default void sent(Machine from, Address to, Envelope envelope) {}

  default void crashed(Machine machine) {}
}
