package dev.allot.exec.entry;

import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.exec.cell.Command;
import dev.allot.exec.cell.Keeper;
import dev.allot.exec.cell.Spawn;
import dev.allot.exec.host.CannotRun;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One further command in a running task. Its own thread starts it, moves its bytes, and kills all
 * that it leaves. That thread never waits for the client, so a stalled one cannot delay a kill. The
 * public methods are for any thread, and do not block.
 */
public final class EnteredCommand implements RankControl {
  private static final long KILL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long LONG_WAIT_NANOS = TimeUnit.HOURS.toNanos(1);

  /** More than a pipe holds. After that, the bytes come from a process that was handed the pipe. */
  private static final int MOST_BYTES_AFTER_END = 2 << 20;

  private static final String TASK_ENDED = "the task has ended";

  /** Is called on the command's thread, and must not block. */
  public interface Listener {
    void began();

    /** While it is false, the command's output waits. Call {@link #wake} when that changes. */
    boolean hasRoom();

    void printed(Output.Stream stream, byte[] bytes);

    void tookInput(int bytes);

    /** Its first process has ended. Others may remain, and output may follow. */
    default void exited(int code) {}

    /** Comes once, and last. The reason is empty if the command ended by itself. */
    void ended(int code, String reason);
  }

  /**
   * How a rank of a step differs. It has only the request's variables, its signals reach all its
   * processes, and those that it leaves stay until {@link #kill}.
   *
   * @param input if given, it reads this itself
   * @param oneStream its errors share the pipe of its output, which keeps their order
   * @param far null unless another machine has sent it
   */
  public record AsRank(@Nullable Descriptor input, boolean oneStream, @Nullable FarRank far) {}

  private record End(int code, String reason) {}

  /** Opens when it has no process left, and will start none. */
  final CountDownLatch gone = new CountDownLatch(1);

  private final ExecRequest request;
  private final @Nullable AsRank rank;
  private final Set<Output.Stream> unwanted = ConcurrentHashMap.newKeySet();
  private final Entrance entrance;
  private final Listener listener;
  private final EntryStreams streams = new EntryStreams();
  private final Queue<ByteBuffer> input = new ConcurrentLinkedQueue<>();
  private final Set<Integer> signals = ConcurrentHashMap.newKeySet();
  private final AtomicReference<ExecRequest.@Nullable WindowSize> size = new AtomicReference<>();
  private volatile boolean abandoned;
  private volatile boolean taskEnded;
  private volatile boolean killWanted;
  private volatile long cpuMicros;
  private @Nullable Descriptor alarm;

  EnteredCommand(ExecRequest request, @Nullable AsRank rank, Entrance entrance, Listener listener) {
    this.rank = rank;
    this.request = request;
    this.entrance = entrance;
    this.listener = listener;
  }

  @Override
  public void write(byte[] bytes) {
    input.add(ByteBuffer.wrap(bytes));
    wake();
  }

  @Override
  public void signal(int number) {
    signals.add(number);
    wake();
  }

  public void resize(ExecRequest.WindowSize wanted) {
    size.set(wanted);
    wake();
  }

  @Override
  public void abandon() {
    abandoned = true;
    entrance.wakeWaiters();
    wake();
  }

  @Override
  public void kill() {
    killWanted = true;
    wake();
  }

  @Override
  public void closeOutput(Output.Stream stream) {
    unwanted.add(stream);
    wake();
  }

  @Override
  public boolean isGone() {
    return gone.getCount() == 0;
  }

  @Override
  public long cpuMicros() {
    return cpuMicros;
  }

  boolean isRank() {
    return rank != null;
  }

  @Override
  public synchronized void wake() {
    if (alarm != null) {
      alarm.raise();
    }
  }

  private synchronized void setAlarm(@Nullable Descriptor event) {
    alarm = event;
  }

  boolean abandoned() {
    return abandoned;
  }

  void taskEnded() {
    taskEnded = true;
    wake();
  }

  void run() {
    End end;
    try (streams;
        Descriptor event = Descriptor.event()) {
      setAlarm(event);
      try {
        end = runInCell(event);
        gone.countDown();
        drain(event);
      } finally {
        setAlarm(null);
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      end = failure(e);
    }
    gone.countDown();
    entrance.left(this);
    listener.ended(end.code(), end.reason());
  }

  private End failure(Exception cause) {
    String said = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
    return new End(
        ExecRequest.FAILED_CODE,
        taskEnded ? TASK_ENDED : "the command could not be run to its end: " + said);
  }

  private End runInCell(Descriptor event) throws InterruptedException {
    Entrance.Place place = entrance.awaitPlace(this);
    if (place == null) {
      return new End(ExecRequest.FAILED_CODE, TASK_ENDED);
    }
    try {
      FarRank far = rank == null ? null : rank.far();
      ExecRequest here =
          far == null
              ? request
              : far.in(place.cell().files().inside().toString(), place.command().variables());
      Command command = place.command().further(here, isRank());
      // The task's leftovers are killed, and this with them, before the entrance closes.
      long kills = place.cell().processes().broadcasts(Linux.SIGKILL);
      boolean hasTerminal = request.terminal() != null;
      try (Keeper keeper =
          Keeper.enter(place.maker(), place.cell(), place.tenant(), command, hasTerminal)) {
        streams.start(keeper, request.terminal(), rank, place.tenant().user().account());
        boolean killed = follow(keeper, event);
        killed |=
            keeper.code() == Spawn.KILLED
                && place.cell().processes().broadcasts(Linux.SIGKILL) > kills;
        cpuMicros = keeper.cpuMicros();
        entrance.addCpu(cpuMicros);
        CannotRun refusal = keeper.refusal();
        return killed
            ? new End(ExecRequest.FAILED_CODE, TASK_ENDED)
            : new End(keeper.code(), refusal == null ? "" : String.valueOf(refusal.getMessage()));
      }
    } catch (CannotRun e) {
      return new End(e.code(), String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return failure(e);
    }
  }

  /** Returns when no process is left, with whether the command was killed with its task. */
  private boolean follow(Keeper keeper, Descriptor event) throws IOException {
    boolean killed = false;
    while (keeper.stage() != Keeper.Stage.EMPTY) {
      boolean over = keeper.stage() == Keeper.Stage.ENDED && !isRank();
      boolean ending = over || killWanted || abandoned || taskEnded;
      unwanted.forEach(streams::closeOutput);
      if (ending) {
        keeper.kill();
      } else if (keeper.stage() != Keeper.Stage.STARTING) {
        steer(keeper);
      }
      boolean room = listener.hasRoom();
      int ready =
          Descriptor.pollWriting(
              ending ? KILL_PERIOD_NANOS : LONG_WAIT_NANOS,
              !ending && keeper.stage() == Keeper.Stage.RUNNING && !input.isEmpty()
                  ? streams.input()
                  : null,
              event,
              keeper.connection(),
              room ? streams.output(Output.Stream.STDOUT) : null,
              room ? streams.output(Output.Stream.STDERR) : null);
      if ((ready & 1) != 0) {
        var _ = event.read();
      }
      if ((ready & 2) != 0) {
        keeper.receive();
        if (keeper.stage() == Keeper.Stage.RUNNING && keeper.refusal() == null) {
          listener.began();
        } else if (keeper.stage() == Keeper.Stage.ENDED) {
          killed = taskEnded && keeper.code() == Spawn.KILLED;
          listener.exited(keeper.code());
        }
      }
      if ((ready & 4) != 0) {
        var _ = passOn(Output.Stream.STDOUT);
      }
      if ((ready & 8) != 0) {
        var _ = passOn(Output.Stream.STDERR);
      }
    }
    return killed;
  }

  private void steer(Keeper keeper) {
    ExecRequest.WindowSize wanted = size.getAndSet(null);
    if (wanted != null) {
      streams.resize(wanted);
    }
    for (Integer signal : List.copyOf(signals)) {
      signals.remove(signal);
      if (isRank()) {
        keeper.signalAll(signal);
      } else {
        keeper.signal(signal);
      }
    }
    for (ByteBuffer next; (next = input.peek()) != null; input.remove()) {
      streams.write(next);
      if (next.capacity() == 0 ? !streams.endInput() : next.hasRemaining()) {
        return;
      }
      listener.tookInput(next.capacity());
    }
  }

  private int passOn(Output.Stream stream) throws IOException {
    byte[] bytes = streams.read(stream);
    if (bytes.length > 0) {
      listener.printed(stream, bytes);
    }
    return bytes.length;
  }

  /** Passes on what the ended processes left in their streams. */
  private void drain(Descriptor event) throws IOException {
    for (Output.Stream stream : Output.Stream.values()) {
      int bytes = 1;
      for (int total = 0; bytes > 0 && total < MOST_BYTES_AFTER_END; total += bytes) {
        while (!listener.hasRoom() && !abandoned) {
          var _ = Descriptor.poll(LONG_WAIT_NANOS, event);
          var _ = event.read();
        }
        bytes = abandoned ? 0 : passOn(stream);
      }
    }
  }
}
