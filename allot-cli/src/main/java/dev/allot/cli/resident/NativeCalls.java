package dev.allot.cli.resident;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** What a resident needs of Linux, and Java lacks. */
final class NativeCalls {
  private static final int CLONE_FS = 0x200;

  private static final MethodHandle UNSHARE = function("unshare", JAVA_INT);
  private static final MethodHandle CHDIR = function("chdir", ADDRESS);
  private static final MethodHandle UMASK = function("umask", JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);

  private NativeCalls() {}

  /**
   * Gives this thread a working folder and a umask of its own, which the threads and processes that
   * it starts inherit. So the kernel resolves a command's relative paths as in its own process.
   */
  static void moveThread(Path folder, int umask) throws IOException {
    if (call(UNSHARE, CLONE_FS) != 0 || !changeFolder(folder)) {
      throw new IOException("a thread cannot have " + folder + " as its own folder");
    }
    var _ = call(UMASK, umask);
  }

  /** A thread of a pool may have been started meanwhile, and must not keep a disk mounted. */
  static void leaveFolder() {
    var _ = changeFolder(Path.of("/"));
  }

  static void close(int descriptor) {
    var _ = call(CLOSE, descriptor);
  }

  private static boolean changeFolder(Path folder) {
    try (var arena = Arena.ofConfined()) {
      return call(CHDIR, arena.allocateFrom(folder.toString())) == 0;
    }
  }

  private static int call(MethodHandle function, Object argument) {
    try {
      return (int) function.invoke(argument);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(String name, MemoryLayout argument) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, argument));
  }
}
