package dev.allot.exec.entry;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ExecRequest;
import dev.allot.exec.cell.Cell;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.cell.CellPool;
import dev.allot.exec.cell.Command;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The way into one attempt. It gives out tickets at any time, lets their commands start while the
 * task's own runs, and kills them when that has ended. Any thread may call it.
 */
public final class Entrance {
  private static final Duration TICKET_LIFE = Duration.ofSeconds(30);

  /** What outlasts this dies with the cell. */
  private static final Duration KILL_PATIENCE = Duration.ofSeconds(2);

  /** Each takes a thread and some descriptors of the peer, which the task's limits do not count. */
  private static final int MOST_BEYOND_SLOTS = 64;

  private static final int MOST_RANKS = 4096;

  /** Where the task's own command runs. */
  public record Place(CellMaker maker, Cell cell, CellPool.Tenant tenant, Command command) {}

  private record Admitted(ExecRequest request, long atNanos) {}

  private final int most;

  private final Map<String, Admitted> tickets = new HashMap<>();
  private final Set<EnteredCommand> entered = new HashSet<>();
  private @Nullable Place place;
  private boolean closed;
  private boolean used;
  private long cpuMicros;

  public Entrance(int slots) {
    most = slots + MOST_BEYOND_SLOTS;
  }

  /** Returns a secret that is good for one {@link #enter}, or throws {@link ApiException}. */
  public synchronized String admit(ExecRequest request) {
    dropOldTickets();
    if (closed) {
      throw new ApiException(ApiError.Code.CONFLICT, "id: the task's command has ended");
    }
    if (tickets.size() + entered.stream().filter(each -> !each.isRank()).count() >= most) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "id: the task has %d further commands already, which is its limit".formatted(most));
    }
    String ticket = UUID.randomUUID().toString();
    tickets.put(ticket, new Admitted(request, System.nanoTime()));
    return ticket;
  }

  private void dropOldTickets() {
    tickets.values().removeIf(old -> System.nanoTime() - old.atNanos() > TICKET_LIFE.toNanos());
  }

  /** Starts the ticket's command on a thread of its own. Null if the ticket is not good here. */
  public synchronized @Nullable EnteredCommand enter(
      String ticket, EnteredCommand.Listener listener, Executor threads) {
    dropOldTickets();
    Admitted admitted = tickets.remove(ticket);
    if (admitted == null) {
      return null;
    }
    return start(new EnteredCommand(admitted.request(), null, this, listener), threads);
  }

  /** For a caller inside the task, which needs no ticket. It throws as {@link #admit} does. */
  public synchronized EnteredCommand enterRank(
      ExecRequest request,
      EnteredCommand.AsRank how,
      EnteredCommand.Listener listener,
      Executor threads) {
    if (entered.size() >= MOST_RANKS) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "the job has %d ranks already, which is its limit".formatted(MOST_RANKS));
    }
    return start(new EnteredCommand(request, how, this, listener), threads);
  }

  private EnteredCommand start(EnteredCommand command, Executor threads) {

    entered.add(command);
    threads.execute(command::run);
    return command;
  }

  /** It comes again if the launch is tried anew, in another cell. */
  public synchronized void open(Place where) {
    closed = false;
    place = where;
    notifyAll();
  }

  /** A task counts as running while its image and files are fetched. Null if the wait is over. */
  synchronized @Nullable Place awaitPlace(EnteredCommand command) throws InterruptedException {
    while (place == null && !closed && !command.abandoned()) {
      wait();
    }
    if (closed || command.abandoned()) {
      return null;
    }
    used = true;
    return place;
  }

  synchronized void wakeWaiters() {
    notifyAll();
  }

  /** Says that its client has heard all, or has gone. */
  synchronized void left(EnteredCommand command) {
    entered.remove(command);
  }

  public synchronized void addCpu(long micros) {
    cpuMicros += micros;
  }

  /** Lets nothing more in, and begins to kill what has entered. It does not block. */
  public synchronized void shut() {
    closed = true;
    tickets.clear();
    entered.forEach(EnteredCommand::taskEnded);
    notifyAll();
  }

  /** Also waits for those processes to end. Their clients may still be reading afterwards. */
  public void close() {
    List<EnteredCommand> inside;
    synchronized (this) {
      shut();
      inside = List.copyOf(entered);
    }
    long untilNanos = System.nanoTime() + KILL_PATIENCE.toNanos();
    for (EnteredCommand command : inside) {
      var _ =
          Uninterruptibles.awaitUninterruptibly(
              command.gone, untilNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  public synchronized boolean inUse() {
    return !entered.isEmpty();
  }

  /** Whether the cell has had a process that its first one knows nothing of. */
  public synchronized boolean wasUsed() {
    return used;
  }

  /** Of the commands that have ended. */
  public synchronized long cpuMs() {
    return Math.round(cpuMicros / 1000.0);
  }
}
