package dev.allot.node.net;

import dev.allot.node.tls.PeerTls;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shakes hands with workers one at a time, so that a stable peer's handshake never waits behind a
 * fleet's. They also wait while this peer cannot check their certificates, as each that it refused
 * would dial again, and keep the stable peers from finding each other. Only for the handshake
 * thread.
 */
final class WorkersLine {
  private static final long GAP_MS = 1;
  private static final long LOOK_AGAIN_MS = 20;
  private static final int MOST_HELLO_BYTES = 16 << 10;

  /** The caller has given up by then. */
  private static final long LONGEST_WAIT_MS = 10_000;

  private final EventLoop thread;
  private final BooleanSupplier canCheck;
  private final SequencedSet<Promise<Boolean>> turns = new LinkedHashSet<>();
  private boolean serving;

  WorkersLine(EventLoop thread, BooleanSupplier canCheck) {
    this.thread = thread;
    this.canCheck = canCheck;
  }

  /** Reads a caller's first bytes, and makes way for TLS when its turn has come. */
  ChannelHandler newDoor(Supplier<SslHandler> tls) {
    return new AbstractSniHandler<Boolean>(MOST_HELLO_BYTES, LONGEST_WAIT_MS) {
      @Override
      protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String name) {
        if (!PeerTls.NAME_FOR_WORKERS.equals(name)) {
          return thread.newSucceededFuture(true);
        }
        Promise<Boolean> turn = thread.newPromise();
        turns.add(turn);
        // The handler frees the first bytes only when the turn ends.
        context.channel().closeFuture().addListener(_ -> end(turn));
        if (!serving) {
          serveNext();
        }
        return turn;
      }

      @Override
      protected void onLookupComplete(
          ChannelHandlerContext context, @Nullable String name, Future<Boolean> turn) {
        if (context.channel().isActive()) {
          context.pipeline().replace(this, null, tls.get());
        }
      }
    };
  }

  private void end(Promise<Boolean> turn) {
    if (turns.remove(turn)) {
      turn.setSuccess(true);
    }
  }

  private void serveNext() {
    serving = !turns.isEmpty();
    if (serving) {
      boolean open = canCheck.getAsBoolean();
      if (open) {
        end(turns.getFirst());
      }
      var _ =
          thread.schedule(this::serveNext, open ? GAP_MS : LOOK_AGAIN_MS, TimeUnit.MILLISECONDS);
    }
  }
}
