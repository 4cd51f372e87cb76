package dev.allot.routing;

import dev.allot.env.Message;
import dev.allot.env.PeerId;

/** The messages of routing. */
public sealed interface RoutingMessage extends Message {
  /** A message on its way through a home. */
  record Relay(PeerId from, PeerId to, int hops, Message body) implements RoutingMessage {}
}
