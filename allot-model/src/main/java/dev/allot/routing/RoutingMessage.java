package dev.allot.routing;

import dev.allot.env.Message;
import dev.allot.env.PeerId;

/** The messages of routing. */
public sealed interface RoutingMessage extends Message {
  /** A message on its way through a home, or around a broken link. */
  record Relay(PeerId from, PeerId to, int hops, Message body) implements RoutingMessage {
    @Override
    public boolean urgent() {
      return body.urgent();
    }
  }

  /** Asks whether the link on which it comes works both ways. */
  record Ping() implements RoutingMessage {}

  record Pong() implements RoutingMessage {}

  /** Asks a peer that owes an answer whether it is there. It takes the usual way. */
  record Nudge(long sentAtMs) implements RoutingMessage {}

  record Nudged(long echoMs) implements RoutingMessage {}
}
