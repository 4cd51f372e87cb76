package dev.allot.exec.host;

import static dev.allot.exec.linux.Linux.SIGSET_BYTES;

import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the janitor does while its peer lives, and what it runs afterwards. It alone freezes and
 * thaws the group of all cells, so no late freeze can overtake a thaw.
 *
 * @param freezer null if there is none, and a lapse then ends every cell
 * @param vigil null if the cells end with the peer
 * @param home the list of processes of a cgroup that it must join
 * @param awaited a file without which its vigil ends
 * @param cleaner the words of the program that cleans up, if any
 */
public record JanitorWatch(
    LeaseTimer lease,
    @Nullable Freezer freezer,
    @Nullable Vigil vigil,
    @Nullable Path home,
    Path awaited,
    List<String> cleaner) {
  /** Tells the janitor that the zygote or the peer has ended. Nobody sends this one by habit. */
  static final int END_SIGNAL = 60;

  /** No event tells that a timer has been set again. */
  private static final long LAPSED_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int TIMER = CallList.CONNECTION + 1;
  private static final int ENDS = TIMER + 1;
  private static final int VIGIL = ENDS + 1;
  private static final int POLLIN = 1;

  /** The file that freezes a cgroup and all below it, and the words for that. */
  public record Freezer(Path file, String frozen, String thawed) {}

  /** Adds the calls that take the descriptors which this returns. */
  Descriptor[] addTakeLease(CallList list) throws IOException {
    if (home != null) {
      list.write(home, "0").forEach(call -> call.require(home.toString()));
    }
    list.receive(vigil == null ? 1 : 2);
    list.keepAs(TIMER);
    if (vigil != null) {
      // The cleaner inherits it, and so the lock.
      list.call(Syscall.DUP3, CallList.FIRST_FREE + 1, VIGIL).require("dup3");
      list.call(Syscall.CLOSE, CallList.FIRST_FREE + 1);
    }
    list.call(Syscall.SIGNALFD4, -1, list.words(1L << (END_SIGNAL - 1)), SIGSET_BYTES)
        .require("signalfd");
    list.keepAs(ENDS);
    Descriptor timer = lease.descriptor();
    return vigil == null ? new Descriptor[] {timer} : new Descriptor[] {timer, vigil.file()};
  }

  /** Its result is positive if the zygote or the peer has ended meanwhile. */
  static CallList.Call addSleep(CallList list, long nanos) {
    int signals = list.words(1L << (END_SIGNAL - 1));
    return list.call(Syscall.RT_SIGTIMEDWAIT, signals, 0, list.words(0, nanos), SIGSET_BYTES);
  }

  /** Whoever had the timer could lengthen the lease. */
  void addDropLease(CallList list) {
    list.call(Syscall.CLOSE, TIMER);
    list.call(Syscall.CLOSE, ENDS);
    list.call(Syscall.CLOSE, VIGIL);
  }

  /** Adds the calls that hold the lease. They go on to the next once the cells must end. */
  void addHoldLease(CallList list, CallList.Call zygote) {
    CallList.Label held = new CallList.Label();
    CallList.Label lapsed = new CallList.Label();
    CallList.Label over = new CallList.Label();
    CallList.Label gone = vigil == null ? over : new CallList.Label();
    CallList.Label frozen = vigil == null ? over : new CallList.Label();
    int frozenAt = list.words(0, 0);
    int ends = list.integers(ENDS, POLLIN);
    int timer = list.integers(TIMER, POLLIN);
    int atOnce = list.words(0, 0);
    list.mark(held);
    list.call(Syscall.PPOLL, list.integers(ENDS, POLLIN, TIMER, POLLIN), 2).ifLess(held);
    if (freezer != null) {
      list.call(Syscall.CLOCK_GETTIME, Linux.CLOCK_MONOTONIC, frozenAt);
      list.call(Syscall.PPOLL, ends, 1, atOnce).ifGreater(gone);
      list.write(freezer.file(), freezer.frozen()).forEach(call -> call.ifLess(over));
      list.mark(lapsed);
      addSleep(list, LAPSED_LOOK_NANOS).ifGreater(frozen);
      list.call(Syscall.PPOLL, timer, 1, atOnce).ifLess(lapsed).ifGreater(lapsed);
      list.write(freezer.file(), freezer.thawed()).forEach(call -> call.ifLess(over));
      list.call(Syscall.GETPID).then(held);
      if (vigil != null) {
        list.mark(gone);
        list.write(freezer.file(), freezer.frozen()).forEach(call -> call.ifLess(over));
        list.mark(frozen);
        Vigil.addCalls(list, VIGIL, frozenAt, awaited, zygote);
      }
    }
    list.mark(over);
  }

  /** Adds the janitor's last calls. */
  void addCleanUp(CallList list) {
    if (!cleaner.isEmpty()) {
      for (int stream = 0; stream < 3; stream++) {
        list.open(list.text("/dev/null"), Linux.O_RDWR);
      }
      list.call(Syscall.RT_SIGPROCMASK, Linux.SIG_SETMASK, list.words(0), 0, SIGSET_BYTES);
      int variables = list.texts(List.of("LC_ALL=C.UTF-8"));
      list.call(Syscall.EXECVE, list.text(cleaner.getFirst()), list.texts(cleaner), variables);
    }
    list.call(Syscall.EXIT_GROUP, 0);
  }
}
