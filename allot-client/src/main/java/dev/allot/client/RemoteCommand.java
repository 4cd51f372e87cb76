package dev.allot.client;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ExecFrame;
import dev.allot.api.ExecFrame.Kind;
import dev.allot.api.ExecRequest;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A command inside a running task, from {@link AllotClient#exec}. It starts with {@link #run}, and
 * is killed when this is closed. Any thread may signal or resize it meanwhile.
 */
public final class RemoteCommand implements AutoCloseable {
  /**
   * How it ended.
   *
   * @param code {@link ExecRequest#FAILED_CODE} if it could not be started, or its task ended first
   * @param reason empty if it ended by itself
   */
  public record Exit(int code, String reason) {}

  private final UpgradedConnection connection;
  private final Semaphore credit = new Semaphore(0);
  private final CountDownLatch begun = new CountDownLatch(1);
  private volatile @Nullable IOException inputFailure;

  RemoteCommand(UpgradedConnection connection) {
    this.connection = connection;
  }

  /**
   * Starts it, and copies its streams until it has ended. Call it once. A thread of its own reads
   * the input, and may still be waiting there afterwards.
   *
   * @throws ApiException if the connection was lost, which kills the command
   * @throws IOException if the input could not be read, or the output be written
   */
  public Exit run(InputStream in, OutputStream out, OutputStream err) throws IOException {
    send(ExecFrame.of(Kind.START));
    Thread pinger = Thread.ofPlatform().name("allot-ping").daemon().start(this::ping);
    Thread feeder = Thread.ofPlatform().name("allot-input").daemon().unstarted(() -> feed(in));
    try {
      while (true) {
        ExecFrame frame = receive();
        switch (frame.kind()) {
          case STDOUT -> print(frame, out);
          case STDERR -> print(frame, err);
          case CREDIT -> {
            credit.release(frame.number(0));
            if (begun.getCount() > 0) {
              begun.countDown();
              feeder.start();
            }
          }
          case EXIT -> {
            return new Exit(frame.number(0), frame.textAfter(1));
          }
          default -> {}
        }
      }
    } finally {
      pinger.interrupt();
      feeder.interrupt();
      close();
    }
  }

  /**
   * False while its task is still being prepared, or is suspended. It waits a moment, as the news
   * of the start may be on its way.
   */
  public boolean hasBegun() {
    try {
      return begun.await(2, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Sends a signal, such as {@code INT}, to its process group. */
  public void signal(String name) {
    send(ExecFrame.of(Kind.SIGNAL, name));
  }

  public void resize(ExecRequest.WindowSize size) {
    send(ExecFrame.of(Kind.RESIZE, size.rows(), size.columns()));
  }

  private static void print(ExecFrame frame, OutputStream to) throws IOException {
    to.write(frame.payload());
    to.flush();
  }

  private ExecFrame receive() throws IOException {
    try {
      DataInputStream in = connection.in();
      Kind kind = Kind.of(in.readByte());
      int length = in.readInt();
      if (length < 0 || length > ExecFrame.MAX_PAYLOAD_BYTES) {
        throw new ProtocolException();
      }
      byte[] payload = new byte[length];
      in.readFully(payload);
      return new ExecFrame(kind, payload);
    } catch (IOException e) {
      if (inputFailure != null) {
        throw new IOException("cannot read the input: " + inputFailure.getMessage(), inputFailure);
      }
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          e instanceof SocketTimeoutException
              ? "the task's peer has gone silent, so the command was given up"
              : "the connection to the task was lost, which ends the command; a peer may have stopped, or the token been revoked");
    }
  }

  private void feed(InputStream in) {
    byte[] buffer = new byte[ExecFrame.MAX_PAYLOAD_BYTES];
    try {
      for (int count; (count = in.read(buffer)) > 0; ) {
        credit.acquire(count);
        send(new ExecFrame(Kind.INPUT, Arrays.copyOf(buffer, count)));
      }
      send(ExecFrame.of(Kind.INPUT));
    } catch (IOException e) {
      // The command must not take a part of its input for the whole.
      inputFailure = e;
      close();
    } catch (InterruptedException _) {
      // The command has ended.
    }
  }

  private void ping() {
    try {
      while (true) {
        Thread.sleep(ExecFrame.PING_PERIOD);
        send(ExecFrame.of(Kind.PING));
      }
    } catch (InterruptedException _) {
      // The command has ended.
    }
  }

  private synchronized void send(ExecFrame frame) {
    try {
      connection.out().write(frame.encode());
    } catch (IOException _) {
      // The reader meets that too, after the output that had come.
    }
  }

  @Override
  public void close() {
    connection.close();
  }
}
