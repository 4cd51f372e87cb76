package dev.allot.exec.host;

import dev.allot.api.Since;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * A janitor's wait for the peer's next process, with all cells frozen.
 *
 * <p>All processes that have had the cells share one file in memory. Each peer has its own opening
 * of it, which its janitor shares, and so its locks. The cells end only when no such opening has
 * {@link #IN_CHARGE}, so whoever dies at whatever moment, exactly one janitor ends them.
 */
public record Vigil(Descriptor file) implements AutoCloseable {
  // Where the file has two times.
  private static final int FROZEN_AT = 0;
  private static final int PATIENCE = 16;

  /** Shared from a peer's start to the end of its janitor's wait, and then held alone to clean. */
  private static final int IN_CHARGE = 0;

  /** Held alone from a peer's start until its janitor has frozen the cells for the last time. */
  private static final int MAY_FREEZE = 1;

  private static final int TIME_BYTES = 2 * Long.BYTES;
  private static final int POLLIN = 1;
  private static final Duration FREEZE_PATIENCE = Duration.ofSeconds(10);
  private static final Duration PEERS_LOOK = Duration.ofMillis(5);
  private static final Duration JANITORS_LOOK = Duration.ofMillis(500);

  /** With no patience as yet. */
  public static Vigil create() throws IOException {
    try (Descriptor made = Descriptor.inMemory("allot-vigil")) {
      made.writeAt(FROZEN_AT, time(Duration.ZERO));
      new Vigil(made).setPatience(Duration.ZERO);
      return takeOver(made);
    }
  }

  /** Returns once no earlier janitor can freeze or kill. Throws if one has begun to kill. */
  public static Vigil takeOver(Descriptor earlier) throws IOException {
    Descriptor own = Descriptor.open(Path.of("/proc/self/fd/" + earlier.number()), Linux.O_RDWR);
    long untilNanos = System.nanoTime() + FREEZE_PATIENCE.toNanos();
    boolean inCharge = own.lockByte(IN_CHARGE, Descriptor.F_RDLCK);
    while (inCharge && System.nanoTime() - untilNanos < 0) {
      if (own.lockByte(MAY_FREEZE, Descriptor.F_WRLCK)) {
        return new Vigil(own);
      }
      LockSupport.parkNanos(PEERS_LOOK.toNanos());
    }
    own.close();
    throw new IOException(inCharge ? "their janitor has not frozen them" : "their wait is over");
  }

  /** It waits for no disk. */
  public void setPatience(Duration patience) throws IOException {
    // To a timer, zero means never.
    file.writeAt(PATIENCE, time(patience.plusNanos(1)));
  }

  /** By the monotonic clock. */
  public long frozenAtNanos() throws IOException {
    return read(FROZEN_AT);
  }

  @Since(7)
  private static ByteBuffer time(Duration time) {
    ByteBuffer bytes = ByteBuffer.allocate(TIME_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.putLong(time.getSeconds()).putLong(time.getNano()).flip();
  }

  private long read(int offset) throws IOException {
    ByteBuffer time = file.readAt(offset);
    return Duration.ofSeconds(time.getLong(), time.getLong()).toNanos();
  }

  /**
   * Adds the janitor's calls, which go on to the next if it must end the cells. It waits while its
   * zygote lives, which is while any run is held, and while {@code awaited} is there.
   */
  static void addCalls(CallList list, int file, int frozenAt, Path awaited, CallList.Call zygote) {
    CallList.Label waiting = new CallList.Label();
    CallList.Label waited = new CallList.Label();
    CallList.Label again = new CallList.Label();
    CallList.Label relieved = new CallList.Label();
    CallList.Label last = new CallList.Label();
    int zygoteEnd = CallList.FIRST_FREE;
    int timer = zygoteEnd + 1;
    int either = list.integers(zygoteEnd, POLLIN, timer, POLLIN);
    int atOnce = list.words(0, 0);
    int setting = list.words(0, 0, 0, 0);
    list.call(Syscall.PWRITE64, file, frozenAt, TIME_BYTES, FROZEN_AT);
    lock(list, file, MAY_FREEZE, Descriptor.F_UNLCK);
    list.call(Syscall.PIDFD_OPEN).argumentFrom(0, zygote.result()).ifLess(last);
    list.call(Syscall.TIMERFD_CREATE, Linux.CLOCK_MONOTONIC);
    list.call(Syscall.PREAD64, file, setting + TIME_BYTES, TIME_BYTES, PATIENCE);
    list.call(Syscall.TIMERFD_SETTIME, timer, 0, setting);
    list.mark(waiting);
    list.call(Syscall.PPOLL, either, 2, atOnce).ifGreater(waited);
    list.call(Syscall.FACCESSAT, Linux.AT_FDCWD, list.path(awaited)).ifLess(waited);
    JanitorWatch.addSleep(list, JANITORS_LOOK.toNanos()).then(waiting);
    list.mark(waited);
    lock(list, file, IN_CHARGE, Descriptor.F_UNLCK);
    list.mark(again);
    lock(list, file, IN_CHARGE, Descriptor.F_WRLCK).ifEqual(last);
    // Its zygote, and the cells that another has taken over, would die with it.
    list.call(Syscall.PPOLL, either, 1, atOnce).ifGreater(relieved);
    JanitorWatch.addSleep(list, JANITORS_LOOK.toNanos()).then(again);
    list.mark(relieved);
    list.call(Syscall.WAIT4, 0, 0, Zygote.WAIT_FOR_CLONES).argumentFrom(0, zygote.result());
    list.call(Syscall.EXIT_GROUP, 0);
    list.mark(last);
    list.call(Syscall.CLOSE, zygoteEnd);
    list.call(Syscall.CLOSE, timer);
  }

  private static CallList.Call lock(CallList list, int file, int offset, short type) {
    return list.call(Syscall.FCNTL, file, Descriptor.F_OFD_SETLK, list.words(type, offset, 1, 0));
  }

  @Override
  public void close() {
    file.close();
  }
}
