package dev.allot.node.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import dev.allot.api.ExecFrame;
import dev.allot.api.ExecFrame.Kind;
import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.api.TaskSignal;
import dev.allot.env.Address;
import dev.allot.env.Crew;
import dev.allot.exec.entry.EnteredCommand;
import dev.allot.exec.entry.FarRank;
import dev.allot.exec.entry.RankControl;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The first machine's end of the connection to a rank on another, where an {@link ExecSession} has
 * the other end. If it breaks, the rank is killed there, and has failed here.
 */
public final class RankLink extends SimpleChannelInboundHandler<ByteBuf> implements RankControl {
  /** Nothing runs until it has connected, so it may try again, as when hundreds dial at once. */
  private static final Duration DIALS_FOR = Duration.ofSeconds(45);

  private static final long REDIAL_MS = 500;

  /**
   * A task outlasts a cut of 45 s, and TCP's pause before it resends has by then grown as long
   * again. Whether a machine is lost is for the pool to say.
   */
  static final long MOST_SILENT_PINGS = Duration.ofMinutes(3).dividedBy(ExecFrame.PING_PERIOD);

  private final Crew.Mate mate;
  private final EnteredCommand.Listener listener;
  private final Function<Crew.Mate, CompletableFuture<Channel>> dialer;
  private final Ticker clock;
  private final long dialsUntilNanos;
  private final List<ExecFrame> unsent = new ArrayList<>();
  private @Nullable Channel channel;
  private boolean over;
  private boolean begun;
  private int silentPings;
  private volatile long cpuMicros;

  private RankLink(
      Crew.Mate mate,
      EnteredCommand.Listener listener,
      Ticker clock,
      Function<Crew.Mate, CompletableFuture<Channel>> dialer) {
    this.mate = mate;
    this.listener = listener;
    this.dialer = dialer;
    this.clock = clock;
    dialsUntilNanos = clock.read() + DIALS_FOR.toNanos();
  }

  public static FarRank.Starter over(
      Function<Address, CompletableFuture<Channel>> dial, IntSupplier level) {
    Function<Crew.Mate, CompletableFuture<Channel>> dialer =
        mate ->
            dial.apply(mate.address())
                .thenCompose(
                    dialed ->
                        MemberDoor.knock(dialed, level.getAsInt(), requireNonNull(mate.ticket())));
    return (mate, rank, listener, clock) -> {
      var link = new RankLink(mate, listener, clock, dialer);
      link.sendInPieces(Kind.RANK, rank.encode());
      link.send(ExecFrame.of(Kind.START));
      link.dial();
      return link;
    };
  }

  private void dial() {
    var _ =
        dialer
            .apply(mate)
            .whenComplete(
                (secured, failure) -> {
                  if (secured != null) {
                    secured.eventLoop().execute(() -> attach(secured));
                  } else if (!isGone() && clock.read() - dialsUntilNanos < 0) {
                    CompletableFuture.delayedExecutor(REDIAL_MS, TimeUnit.MILLISECONDS)
                        .execute(this::dial);
                  } else {
                    end(
                        ExecRequest.FAILED_CODE,
                        "cannot reach the peer on "
                            + mate.host()
                            + ": "
                            + Throwables.getRootCause(failure).getMessage());
                  }
                });
  }

  private void attach(Channel secured) {
    int longest = ExecFrame.HEADER_BYTES + ExecFrame.MAX_PAYLOAD_BYTES;
    secured.pipeline().addLast(new LengthFieldBasedFrameDecoder(longest, 1, Integer.BYTES), this);
    long periodMs = ExecFrame.PING_PERIOD.toMillis();
    var pings =
        secured
            .eventLoop()
            .scheduleWithFixedDelay(() -> ping(secured), periodMs, periodMs, TimeUnit.MILLISECONDS);
    secured
        .closeFuture()
        .addListener(
            _ -> {
              pings.cancel(false);
              end(ExecRequest.FAILED_CODE, "lost the connection to " + mate.host());
            });
    synchronized (this) {
      channel = secured;
      if (over) {
        var _ = secured.close();
        return;
      }
      unsent.forEach(this::send);
      unsent.clear();
    }
    secured.config().setAutoRead(true);
  }

  private void ping(Channel secured) {
    silentPings = secured.config().isAutoRead() ? silentPings + 1 : 0;
    if (silentPings > MOST_SILENT_PINGS) {
      var _ = secured.close();
    } else {
      send(ExecFrame.of(Kind.PING));
    }
  }

  /** Under the lock, so that the listener hears nothing after its end. */
  @Override
  protected synchronized void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (over) {
      return;
    }
    silentPings = 0;
    Kind kind = Kind.of(bytes.readByte());
    var frame = new ExecFrame(kind, ByteBufUtil.getBytes(bytes.skipBytes(Integer.BYTES)));
    switch (kind) {
      case STDOUT, STDERR -> {
        listener.printed(
            kind == Kind.STDOUT ? Output.Stream.STDOUT : Output.Stream.STDERR, frame.payload());
        context.channel().config().setAutoRead(listener.hasRoom());
      }
      case CREDIT -> {
        if (!begun) {
          begun = true;
          listener.began();
        }
        listener.tookInput(frame.number(0));
      }
      case EXITED -> listener.exited(frame.number(0));
      case CPU -> cpuMicros = 1000L * frame.number(0);
      case EXIT -> end(frame.number(0), frame.textAfter(1));
      default -> {}
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private synchronized void end(int code, String reason) {
    if (!over) {
      over = true;
      listener.ended(code, reason);
      if (channel != null) {
        var _ = channel.close();
      }
    }
  }

  private synchronized void send(ExecFrame frame) {
    if (channel == null) {
      unsent.add(frame);
    } else {
      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(frame.encode()));
    }
  }

  private void sendInPieces(Kind kind, byte[] bytes) {
    int from = 0;
    do {
      int to = Math.min(bytes.length, from + ExecFrame.MAX_PAYLOAD_BYTES);
      send(new ExecFrame(kind, Arrays.copyOfRange(bytes, from, to)));
      from = to;
    } while (from < bytes.length);
  }

  @Override
  public void write(byte[] bytes) {
    sendInPieces(Kind.INPUT, bytes);
  }

  @Override
  public void signal(int number) {
    if (number > 0 && number <= TaskSignal.NAMES.size()) {
      send(ExecFrame.of(Kind.SIGNAL, TaskSignal.NAMES.get(number - 1)));
    }
  }

  @Override
  public void abandon() {
    end(ExecRequest.FAILED_CODE, "");
  }

  @Override
  public synchronized void kill() {
    if (channel == null) {
      abandon();
    } else {
      send(ExecFrame.of(Kind.KILL));
    }
  }

  @Override
  public void closeOutput(Output.Stream stream) {
    send(ExecFrame.of(Kind.UNWANTED, stream == Output.Stream.STDOUT ? 1 : 2));
  }

  @Override
  public synchronized void wake() {
    if (channel != null) {
      channel.config().setAutoRead(true);
    }
  }

  @Override
  public synchronized boolean isGone() {
    return over;
  }

  @Override
  public long cpuMicros() {
    return cpuMicros;
  }
}
