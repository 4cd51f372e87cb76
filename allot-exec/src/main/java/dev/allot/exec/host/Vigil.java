package dev.allot.exec.host;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/**
 * A janitor's wait for the peer's next process, with all cells frozen. It lasts while the zygote
 * does, which is while any run is held. The cells then go to whichever of the two first makes a
 * link beside the stamp.
 *
 * @param stamp gets the time of the freeze
 */
public record Vigil(Path stamp, Duration patience) {
  private static final String JANITOR = "janitor";
  private static final String PEER = "peer";
  private static final int TIME_BYTES = 2 * Long.BYTES;
  private static final int POLLIN = 1;
  private static final int EEXIST = 17;
  private static final Duration STAMP_PATIENCE = Duration.ofSeconds(10);
  private static final Duration LOOK = Duration.ofMillis(5);

  /** The stamp is made now, as the disk may be full later. */
  public static Vigil in(Path folder, Duration patience) throws IOException {
    Path stamp = folder.resolve("vigil-" + UUID.randomUUID());
    return new Vigil(Files.write(stamp, new byte[TIME_BYTES]), patience);
  }

  private static Path claimOf(Path stamp) {
    return Path.of(stamp + ".claim");
  }

  /** Adds the janitor's calls. They go on to the next if the cells must end. */
  void addCalls(CallList list, int frozenAt, CallList.Call zygote) {
    CallList.Label over = new CallList.Label();
    list.open(list.path(stamp), Linux.O_WRONLY).ifLess(over);
    list.call(Syscall.WRITE, CallList.FIRST_FREE, frozenAt, TIME_BYTES);
    list.call(Syscall.CLOSE, CallList.FIRST_FREE);
    list.call(Syscall.PIDFD_OPEN).argumentFrom(0, zygote.result()).ifLess(over);
    int ended = list.integers(CallList.FIRST_FREE, POLLIN);
    list.call(Syscall.PPOLL, ended, 1, list.words(patience.toSeconds(), 0));
    list.call(Syscall.CLOSE, CallList.FIRST_FREE);
    list.call(Syscall.SYMLINKAT, list.text(JANITOR), Linux.AT_FDCWD, list.path(claimOf(stamp)))
        .comparedWith(list.words(-EEXIST))
        .ifLess(over)
        .ifGreater(over);
    // The zygote and its cells would die with it.
    list.call(Syscall.WAIT4, 0, 0, Zygote.WAIT_FOR_CLONES).argumentFrom(0, zygote.result());
    list.call(Syscall.EXIT_GROUP, 0);
    list.mark(over);
  }

  /**
   * Returns when the cells were frozen, by the monotonic clock. That janitor then neither freezes
   * nor kills again. It throws if the janitor has begun to end them.
   */
  public static long takeOver(Path stamp) throws IOException {
    long untilNanos = System.nanoTime() + STAMP_PATIENCE.toNanos();
    long frozenAtNanos;
    while ((frozenAtNanos = read(stamp)) == 0) {
      if (System.nanoTime() - untilNanos > 0) {
        throw new IOException("their janitor has not frozen them");
      }
      LockSupport.parkNanos(LOOK.toNanos());
    }
    try {
      Files.createSymbolicLink(claimOf(stamp), Path.of(PEER));
    } catch (FileAlreadyExistsException _) {
      if (!Files.readSymbolicLink(claimOf(stamp)).equals(Path.of(PEER))) {
        throw new IOException("their wait is over");
      }
    }
    return frozenAtNanos;
  }

  private static long read(Path stamp) throws IOException {
    ByteBuffer time = ByteBuffer.wrap(Files.readAllBytes(stamp)).order(ByteOrder.LITTLE_ENDIAN);
    return Duration.ofSeconds(time.getLong(), time.getLong()).toNanos();
  }
}
