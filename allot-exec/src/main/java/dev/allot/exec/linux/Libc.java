package dev.allot.exec.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The peer's way into the C library. Both architectures pass integers and pointers alike and ignore
 * spare arguments, so one handle serves every function. Linking each would slow a peer's start.
 */
@SuppressWarnings("restricted")
public final class Libc {
  static final int BUFFER_BYTES = 64 * 1024;
  private static final int ARGUMENTS = 7;
  private static final int LC_MESSAGES = 5;
  private static final Linker LINKER = Linker.nativeLinker();
  private static final MemorySegment SYSCALL = function("syscall");
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle CALL =
      LINKER.downcallHandle(
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
              JAVA_LONG),
          Linker.Option.captureCallState("errno"));
  private static final ThreadLocal<Workspace> WORKSPACE = ThreadLocal.withInitial(Workspace::new);

  /** A thread's memory outside the heap. It lasts as long as the thread. */
  private static final class Workspace {
    final MemorySegment state = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    final MemorySegment memory = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);
    final ByteBuffer buffer = memory.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  private Libc() {}

  /** Returns the result, or the error's number negated. An interrupted call is made again. */
  public static long syscall(Syscall call, long... arguments) {
    long[] all = new long[ARGUMENTS];
    all[0] = call.number();
    System.arraycopy(arguments, 0, all, 1, arguments.length);
    MemorySegment state = WORKSPACE.get().state;
    long result;
    do {
      result = invoke(SYSCALL, state, all);
      if (result == -1) {
        result = -state.get(JAVA_INT, ERRNO_OFFSET);
      }
    } while (result == -Linux.EINTR && call != Syscall.CLOSE);
    return result;
  }

  public static long check(String what, long result) throws IOException {
    if (result < 0) {
      throw new IOException(what + ": " + describe(result));
    }
    return result;
  }

  /** The system's words for a negative result. */
  public static String describe(long result) {
    return text(call("strerror", -result));
  }

  /**
   * Makes the C library word this process's errors in English, whatever its environment says. Java
   * and RocksDB pass on only the words of an error, and not its number.
   */
  public static void wordErrorsInEnglish() {
    call("setlocale", LC_MESSAGES, inBuffer(new byte[] {'C'}));
  }

  static long call(String function, long... arguments) {
    return invoke(function(function), WORKSPACE.get().state, Arrays.copyOf(arguments, ARGUMENTS));
  }

  /** This thread's buffer for the arguments of one call, emptied. */
  static ByteBuffer buffer() {
    return WORKSPACE.get().buffer.clear();
  }

  static long bufferAddress() {
    return WORKSPACE.get().memory.address();
  }

  /** Puts a C string in the buffer, and returns its address. */
  static long inBuffer(byte[] text) {
    buffer().put(text).put((byte) 0);
    return bufferAddress();
  }

  static String text(long address) {
    return MemorySegment.ofAddress(address).reinterpret(BUFFER_BYTES).getString(0);
  }

  private static MemorySegment function(String name) {
    return LINKER.defaultLookup().findOrThrow(name);
  }

  private static long invoke(MemorySegment function, MemorySegment state, long[] all) {
    try {
      return (long)
          CALL.invokeExact(function, state, all[0], all[1], all[2], all[3], all[4], all[5], all[6]);
    } catch (Throwable e) {
      throw new IllegalStateException("a native call throws nothing", e);
    }
  }
}
