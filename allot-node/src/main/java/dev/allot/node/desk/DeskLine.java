package dev.allot.node.desk;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import dev.allot.codec.Codec;
import dev.allot.codec.WellFormed;
import dev.allot.node.log.Failures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One connection to or from a desk, for a thread that may block. A frame is a 32-bit length and a
 * record. It reads only what is asked for, so a caller that has to wait its turn takes no memory.
 */
final class DeskLine extends ChannelInboundHandlerAdapter implements AutoCloseable {
  /** A set's list, or a job's, is the largest. */
  static final int MOST_BYTES = 256 << 20;

  private static final int BYTES_PER_WRITE = 64 << 10;

  final Channel channel;
  private final Duration longestStall;
  private volatile long heardAtNanos;

  // These are for the channel's thread.
  private final Deque<ByteBuffer> arrived = new ArrayDeque<>();
  private @Nullable ByteBuffer wanted;
  private CompletableFuture<byte[]> filled = new CompletableFuture<>();

  /** Call it on the channel's thread. A frame fails if none of it moves for the longest stall. */
  DeskLine(Channel channel, Duration longestStall) {
    this.longestStall = longestStall;
    this.channel = channel;
    channel.config().setAutoRead(false);
  }

  int readLength(int most, Duration patience) throws IOException {
    int length = Ints.fromByteArray(await(ask(Integer.BYTES), patience));
    if (length < 0 || length > most) {
      throw new ProtocolException("it sent a frame of " + length + " bytes");
    }
    return length;
  }

  <T> T read(int length, Class<T> type, Duration patience) throws IOException {
    try {
      T value = Codec.PLAIN.decode(read(length, patience), type);
      if (!WellFormed.is(value)) {
        throw new ProtocolException("a part of its call is missing");
      }
      return value;
    } catch (UncheckedIOException e) {
      throw new ProtocolException(e.getMessage());
    }
  }

  private byte[] read(int length, Duration patience) throws IOException {
    long endNanos = System.nanoTime() + patience.toNanos();
    Future<byte[]> whole = ask(length);
    while (true) {
      long heard = heardAtNanos;
      try {
        return await(whole, stepUntil(endNanos));
      } catch (IOException e) {
        if (!(e.getCause() instanceof TimeoutException)
            || heard == heardAtNanos
            || System.nanoTime() - endNanos >= 0) {
          throw e;
        }
      }
    }
  }

  private Duration stepUntil(long endNanos) {
    return Duration.ofNanos(Math.min(longestStall.toNanos(), endNanos - System.nanoTime()));
  }

  private Future<byte[]> ask(int length) {
    var whole = new CompletableFuture<byte[]>();
    channel
        .eventLoop()
        .execute(
            () -> {
              filled = whole;
              wanted = ByteBuffer.allocate(length);
              fill();
            });
    return whole;
  }

  void write(Object value, Duration patience) throws IOException {
    byte[] bytes = Codec.PLAIN.encode(value);
    long endNanos = System.nanoTime() + patience.toNanos();
    var _ = channel.write(Unpooled.wrappedBuffer(Ints.toByteArray(bytes.length)));
    for (int at = 0; at < bytes.length; at += BYTES_PER_WRITE) {
      ByteBuf part =
          Unpooled.wrappedBuffer(bytes, at, Math.min(BYTES_PER_WRITE, bytes.length - at));
      var _ = await(channel.writeAndFlush(part), stepUntil(endNanos));
    }
  }

  static <T> T await(Future<T> work, Duration patience) throws IOException {
    try {
      return work.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } catch (ExecutionException e) {
      throw new IOException(Failures.reason(requireNonNullElse(e.getCause(), e)), e);
    } catch (TimeoutException e) {
      throw new IOException("it does not answer", e);
    }
  }

  private void fill() {
    while (wanted != null && wanted.hasRemaining() && !arrived.isEmpty()) {
      ByteBuffer next = arrived.getFirst();
      int bytes = Math.min(next.remaining(), wanted.remaining());
      next.get(wanted.array(), wanted.position(), bytes);
      wanted.position(wanted.position() + bytes);
      if (!next.hasRemaining()) {
        arrived.removeFirst();
      }
    }
    if (wanted != null && !wanted.hasRemaining()) {
      filled.complete(wanted.array());
      wanted = null;
    } else if (!channel.isActive()) {
      filled.completeExceptionally(new IOException("it hung up"));
    } else if (wanted != null) {
      channel.read();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    heardAtNanos = System.nanoTime();
    // A copy needs no release, whichever end closes first.
    arrived.add(ByteBuffer.wrap(ByteBufUtil.getBytes((ByteBuf) bytes)));
    ReferenceCountUtil.release(bytes);
    fill();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fill();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  @Override
  public void close() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    // It goes past TLS, which would first wait for all that is unsent.
    var _ = first == null ? channel.close() : first.close();
  }
}
