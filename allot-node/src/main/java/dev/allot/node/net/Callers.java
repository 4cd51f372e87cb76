package dev.allot.node.net;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/** Bounds the accepted sockets whose handshakes have not ended. Only for the handshake thread. */
final class Callers {
  private final IntSupplier most;
  private final SequencedSet<Channel> waiting = new LinkedHashSet<>();

  Callers(IntSupplier most) {
    this.most = most;
  }

  /** The one that has waited longest makes room, as a real peer is done in moments. */
  void add(Channel caller, Future<?> handshake) {
    while (waiting.size() >= most.getAsInt()) {
      var _ = waiting.removeFirst().close();
    }
    waiting.add(caller);
    handshake.addListener(_ -> waiting.remove(caller));
  }
}
