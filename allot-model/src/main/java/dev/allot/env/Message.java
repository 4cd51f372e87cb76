package dev.allot.env;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * What peers tell each other: an immutable record in one of the sealed families that {@code
 * peer.Wire} lists. A message may be lost, repeated, late or out of order.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public interface Message {
  /** Whether a lane under its share may be waiting for it, so that its link should go first. */
  default boolean urgent() {
    return false;
  }

  /** Demand and ledger gossip, which a workload's {@code gossip_lag} delays. */
  interface Gossip extends Message {}

  /** Brings decided views, which a simulated network may hold back from one peer. */
  interface ViewNews extends Message {}
}
