package dev.allot.exec.linux;

import java.nio.ByteBuffer;

/**
 * Calls that write all of a buffer. A freeze cuts short a write that waits, and so does a stream
 * that never waits. See journal/whole-reads-and-writes.md.
 */
public final class WholeWrites {
  public static final int POLLOUT = 4;
  public static final int FRAME_HEADER_BYTES = 16;
  private static final int UMASK_BITS = 0777;

  private WholeWrites() {}

  /**
   * A write for a proxy to make: the target, the count and the bytes, as {@link #add} takes them.
   */
  public static ByteBuffer frame(int descriptor, byte[] bytes, int from, int length) {
    return CallList.allocate(FRAME_HEADER_BYTES + length)
        .putInt(descriptor)
        .putInt(POLLOUT)
        .putLong(length)
        .put(bytes, from, length)
        .flip();
  }

  /**
   * Takes addresses, and spoils the buffer and the count. A new socket must hold that many bytes,
   * which it does up to 128 KiB.
   *
   * @param target a {@code struct pollfd} that asks for {@link #POLLOUT}
   * @return the write, whose result is negative at {@code failed} if it tells the cause
   */
  public static CallList.Call add(
      CallList list, int target, int buffer, int count, CallList.Label failed) {
    CallList.Label again = new CallList.Label();
    CallList.Label waiting = new CallList.Label();
    CallList.Label cut = new CallList.Label();
    CallList.Label done = new CallList.Label();
    list.mark(again);
    CallList.Call write =
        list.call(Syscall.WRITE, 0, buffer)
            .argumentFrom(0, target)
            .argumentFrom(2, count)
            .comparedWith(count)
            .ifEqual(done);
    list.zero().comparedWith(write.result()).ifLess(cut);
    ifWorthRepeating(list, write, waiting);
    list.zero().then(failed);
    list.mark(waiting);
    list.call(Syscall.PPOLL, target, 1).then(again);

    // A proxy cannot subtract, so a socket drops what was written, and counts the rest.
    list.mark(cut);
    int near = list.words(0, 0);
    int far = near + Integer.BYTES;
    list.call(Syscall.SOCKETPAIR, Linux.AF_UNIX, Linux.SOCK_STREAM | Linux.O_NONBLOCK, 0, near)
        .ifLess(failed);
    list.call(Syscall.WRITE, 0, buffer)
        .argumentFrom(0, far)
        .argumentFrom(2, count)
        .comparedWith(count)
        .ifLess(failed);
    list.call(Syscall.READ, 0, buffer).argumentFrom(0, near).argumentFrom(2, write.result());
    list.call(Syscall.READ, 0, buffer).argumentFrom(0, near).argumentFrom(2, count).resultTo(count);
    list.call(Syscall.CLOSE).argumentFrom(0, near);
    list.call(Syscall.CLOSE).argumentFrom(0, far).then(again);
    list.mark(done);
    return write;
  }

  /** For a call that has failed. A file server in user space answers a freeze with EINTR. */
  public static void ifWorthRepeating(CallList list, CallList.Call failed, CallList.Label next) {
    for (int error : new int[] {Linux.EAGAIN, Linux.EINTR}) {
      // A proxy compares each result only once, and this gives its low bits back.
      CallList.Call before = list.call(Syscall.UMASK).argumentFrom(0, failed.result());
      list.call(Syscall.UMASK)
          .argumentFrom(0, before.result())
          .comparedWith(list.words(-error & UMASK_BITS))
          .ifEqual(next);
    }
  }
}
