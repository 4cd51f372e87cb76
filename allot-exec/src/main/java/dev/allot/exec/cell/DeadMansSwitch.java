package dev.allot.exec.cell;

import dev.allot.exec.host.Zygote;
import dev.allot.exec.limit.Cgroup;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Proxy;
import dev.allot.exec.linux.Syscall;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A process that freezes a cell unless the peer speaks again in time. It is made at first use. */
public final class DeadMansSwitch implements AutoCloseable {
  private static final int POLLIN = 1;

  private final Zygote zygote;
  private final Cgroup freezer;
  private @Nullable Proxy process;
  private CallList countdown = new CallList();
  private boolean armed;
  private long dueAtNanos;
  private long ranOutAtNanos;

  public DeadMansSwitch(Zygote zygote, Cgroup freezer) {
    this.zygote = zygote;
    this.freezer = freezer;
  }

  /** Replaces the last countdown. */
  public void arm(long nanos) throws IOException {
    if (process == null) {
      process = zygote.fork(0);
    }
    long second = TimeUnit.SECONDS.toNanos(1);
    countdown = new CallList();
    int nextList = countdown.integers(CallList.CONNECTION, POLLIN);
    int timeout = countdown.words(nanos / second, nanos % second);
    countdown
        .call(Syscall.PPOLL, nextList, 1, timeout, 0, Linux.SIGSET_BYTES)
        .ifGreater(CallList.Label.IDLE);
    var _ = countdown.write(freezer.folder().resolve("cgroup.freeze"), "1");
    countdown.end();
    long nextDueAtNanos = System.nanoTime() + nanos;
    process.send(countdown);
    noteIfRunOut();
    dueAtNanos = nextDueAtNanos;
    armed = true;
  }

  public void disarm() throws IOException {
    if (armed && process != null) {
      CallList nothing = new CallList();
      nothing.call(Syscall.GETPID);
      process.send(nothing);
      noteIfRunOut();
    }
    armed = false;
  }

  /** Whether it has frozen the cell since the last call. That can come just after a disarming. */
  public boolean tripped() throws IOException {
    if (process == null || Descriptor.poll(0, process.connection()) == 0) {
      return false;
    }
    noteIfRunOut();
    if (process.receive(countdown) == null) {
      close();
    }
    return true;
  }

  /** When the last countdown that was not replaced in time ended. No freeze for it came sooner. */
  public long ranOutAtNanos() {
    return ranOutAtNanos;
  }

  private void noteIfRunOut() {
    if (armed && System.nanoTime() - dueAtNanos >= 0) {
      ranOutAtNanos = dueAtNanos;
    }
  }

  @Override
  public void close() {
    if (process != null) {
      process.close();
      process = null;
    }
  }
}
