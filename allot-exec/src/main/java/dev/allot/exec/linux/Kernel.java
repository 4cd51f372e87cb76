package dev.allot.exec.linux;

import static dev.allot.exec.linux.Libc.syscall;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** What the peer asks of the kernel that Java has no word for. */
public final class Kernel {
  private Kernel() {}

  public static int gid() {
    return (int) syscall(Syscall.GETGID);
  }

  /** Has this thread alone open files as that account meanwhile. */
  public static <T> T readingAs(long uid, long gid, Supplier<T> reader) {
    long ownGid = syscall(Syscall.SETFSGID, gid);
    long ownUid = syscall(Syscall.SETFSUID, uid);
    try {
      return reader.get();
    } finally {
      syscall(Syscall.SETFSUID, ownUid);
      syscall(Syscall.SETFSGID, ownGid);
      // Each change of account clears this, and tools such as jcmd need it.
      syscall(Syscall.PRCTL, Linux.PR_SET_DUMPABLE, 1);
    }
  }

  /** Signals one process, which may have ended. */
  public static void signal(long pid, int signal) {
    if (pid > 1) {
      syscall(Syscall.KILL, pid, signal);
    }
  }

  public static void signalGroup(long leader, int signal) {
    if (leader > 1) {
      syscall(Syscall.KILL, -leader, signal);
    }
  }

  /** Names an impossible cgroup. An older kernel does not even know the call or the field. */
  public static boolean clonesIntoCgroups() throws IOException {
    Architecture.requireSupported();
    ByteBuffer arguments = Libc.buffer().put(new byte[Linux.CLONE_ARGUMENTS_BYTES]);
    arguments.putLong(0, Linux.CLONE_INTO_CGROUP);
    arguments.putLong(Linux.CLONE_ARGUMENTS_BYTES - Long.BYTES, Long.MAX_VALUE);
    return syscall(Syscall.CLONE3, Libc.bufferAddress(), Linux.CLONE_ARGUMENTS_BYTES)
        == -Linux.EINVAL;
  }

  public static long softLimit(int resource) {
    syscall(Syscall.PRLIMIT64, 0, resource, 0, Libc.bufferAddress());
    long limit = Libc.buffer().getLong();
    return limit < 0 ? Long.MAX_VALUE : limit;
  }
}
