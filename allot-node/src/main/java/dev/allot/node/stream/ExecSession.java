package dev.allot.node.stream;

import com.google.common.primitives.Ints;
import dev.allot.api.ExecFrame;
import dev.allot.api.ExecFrame.Kind;
import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.api.TaskSignal;
import dev.allot.exec.entry.EnteredCommand;
import dev.allot.exec.entry.FarRank;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A worker's end of one command's connection. It always reads, so that a signal or a hang-up is
 * never stuck behind input, which credit bounds instead. It leaves the closing to the client, as a
 * close with unread bytes would reset the connection and lose the last output.
 */
public final class ExecSession extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int WINDOW_BYTES = 1 << 20;

  /**
   * Silence is counted in pings sent, so that a pause of this peer is not held against a client.
   */
  private static final long MOST_SILENT_PINGS =
      ExecFrame.LONGEST_SILENCE.dividedBy(ExecFrame.PING_PERIOD);

  /** Starts the command that a ticket was given for. */
  public interface Door {
    /** With a rank, the ticket is that of a member of a task on several machines. */
    @Nullable EnteredCommand enter(
        String ticket, @Nullable FarRank rank, EnteredCommand.Listener listener);
  }

  private final Channel channel;
  private final Door door;
  private final AtomicInteger credit = new AtomicInteger();
  private String ticket = "";
  private final ByteArrayOutputStream rank = new ByteArrayOutputStream();
  private boolean isRank;
  private boolean started;
  private boolean inputEnded;
  private int silentPings;
  private volatile @Nullable EnteredCommand command;

  private ExecSession(Channel channel, Door door) {
    this.channel = channel;
    this.door = door;
  }

  /** Call it on the channel's thread. */
  public static void serve(Channel channel, Door door) {
    var session = new ExecSession(channel, door);
    int longest = ExecFrame.HEADER_BYTES + ExecFrame.MAX_PAYLOAD_BYTES;
    channel
        .pipeline()
        .addLast(new LengthFieldBasedFrameDecoder(longest, 1, Integer.BYTES), session);
    long periodMs = ExecFrame.PING_PERIOD.toMillis();
    var pings =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(session::ping, periodMs, periodMs, TimeUnit.MILLISECONDS);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              pings.cancel(false);
              if (session.command != null) {
                session.command.abandon();
              }
            });
  }

  private void ping() {
    if (++silentPings > (isRank ? RankLink.MOST_SILENT_PINGS : MOST_SILENT_PINGS)) {
      var _ = channel.close();
    } else if (channel.isWritable()) {
      send(ExecFrame.of(Kind.PING));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes)
      throws ProtocolException {
    silentPings = 0;
    Kind kind = Kind.of(bytes.readByte());
    var frame = new ExecFrame(kind, ByteBufUtil.getBytes(bytes.skipBytes(Integer.BYTES)));
    if (command != null) {
      steer(command, frame);
    } else if (kind == Kind.TICKET && ticket.isEmpty()) {
      ticket = frame.textAfter(0);
    } else if (kind == Kind.RANK && rank.size() < FarRank.MOST_BYTES) {
      rank.writeBytes(frame.payload());
    } else if (kind == Kind.START && !started) {
      started = true;
      isRank = rank.size() > 0;
      // A rank's input is bounded by its step, and may come before it has begun.
      credit.set(isRank ? WINDOW_BYTES : 0);
      command =
          door.enter(ticket, isRank ? FarRank.decode(rank.toByteArray()) : null, new Events());
      if (command == null) {
        send(ExecFrame.exit(ExecRequest.FAILED_CODE, "the task has ended, or the call is too old"));
      }
    }
  }

  private void steer(EnteredCommand running, ExecFrame frame) throws ProtocolException {
    switch (frame.kind()) {
      case INPUT -> {
        if (inputEnded || credit.addAndGet(-frame.payload().length) < 0) {
          throw new ProtocolException("input beyond its credit or its end");
        }
        inputEnded = frame.payload().length == 0;
        running.write(frame.payload());
      }
      case SIGNAL -> {
        int number = new TaskSignal(frame.textAfter(0), null).number();
        if (number == 0) {
          throw new ProtocolException("an unknown signal");
        }
        running.signal(number);
      }
      case RESIZE -> running.resize(new ExecRequest.WindowSize(frame.number(0), frame.number(1)));
      case KILL -> running.kill();
      case UNWANTED ->
          running.closeOutput(frame.number(0) == 1 ? Output.Stream.STDOUT : Output.Stream.STDERR);
      default -> {}
    }
  }

  private void send(ExecFrame frame) {
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(frame.encode()));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (command != null) {
      command.wake();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  private final class Events implements EnteredCommand.Listener {
    @Override
    public void began() {
      tookInput(isRank ? 0 : WINDOW_BYTES);
    }

    @Override
    public boolean hasRoom() {
      return channel.isWritable();
    }

    @Override
    public void printed(Output.Stream stream, byte[] bytes) {
      send(new ExecFrame(stream == Output.Stream.STDOUT ? Kind.STDOUT : Kind.STDERR, bytes));
    }

    @Override
    public void tookInput(int bytes) {
      credit.addAndGet(bytes);
      send(ExecFrame.of(Kind.CREDIT, bytes));
    }

    @Override
    public void exited(int code) {
      if (isRank) {
        send(ExecFrame.of(Kind.EXITED, code));
      }
    }

    @Override
    public void ended(int code, String reason) {
      EnteredCommand over = command;
      if (isRank && over != null) {
        send(ExecFrame.of(Kind.CPU, Ints.saturatedCast(over.cpuMicros() / 1000)));
      }
      send(ExecFrame.exit(code, reason));
    }
  }
}
