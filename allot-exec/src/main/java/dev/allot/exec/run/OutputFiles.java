package dev.allot.exec.run;

import com.google.common.base.Splitter;
import dev.allot.api.Output;
import dev.allot.env.Runner;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import dev.allot.spec.ProcessSpec;
import dev.allot.task.KeptOutput;
import java.util.List;
import java.util.function.BiConsumer;

/** The calls that send a task's streams to its files. See journal/output-of-earlier-attempts.md. */
final class OutputFiles {
  private static final int SEEK_END = 2;
  private static final int O_APPEND = 0x400;
  private static final int WRITING = Linux.O_WRONLY | Linux.O_NOCTTY | Linux.O_CLOEXEC;

  private static final int STATX_TYPE_AND_MODE = 3;
  private static final int STATX_BYTES = 256;
  private static final int MODE_OFFSET = 28;

  /**
   * A proxy compares only whole words. The one that ends with the mode is negative for a regular
   * file or a socket, and a socket cannot be opened.
   */
  private static final int TYPE_WORD_OFFSET = MODE_OFFSET + Short.BYTES - Long.BYTES;

  private final Runner.Launch launch;
  private final ProcessSpec process;
  private final CallList list;
  private final BiConsumer<CallList.Call, String> needed;

  /**
   * @param needed takes a call whose failure is the task's, and what its account then cannot do
   */
  OutputFiles(Runner.Launch launch, CallList list, BiConsumer<CallList.Call, String> needed) {
    this.launch = launch;
    process = launch.process();
    this.list = list;
    this.needed = needed;
  }

  /** The process must be in its working folder, which has this name. */
  void addCalls(String folder) {
    String stdout = process.stdout();
    String stderr = process.stderr();
    boolean oneName =
        stdout != null && stderr != null && partsOf(folder, stdout).equals(partsOf(folder, stderr));
    if (launch.attempt() > 1 && !process.appends()) {
      if (stdout != null) {
        keepEarlier(folder, stdout, Output.Stream.STDOUT);
      }
      if (stderr != null && !oneName) {
        keepEarlier(folder, stderr, Output.Stream.STDERR);
      }
    }
    if (stdout != null) {
      redirect(1, folder, stdout);
    }
    if (oneName) {
      list.call(Syscall.DUP3, 1, 2);
    } else if (stderr != null) {
      redirect(2, folder, stderr);
      if (stdout != null && !process.appends()) {
        shareIfOneFile();
      }
    }
  }

  /**
   * Moves the file if it can, since the earlier attempt may still be writing, on a peer that was
   * cut off. A link, or a file that the account may write but not move, is copied.
   */
  private void keepEarlier(String folder, String file, Output.Stream stream) {
    String keptFile = KeptOutput.pathOf(file, launch.taskId(), launch.attempt() - 1, stream);
    int path = list.text(file);
    int kept = list.text(keptFile);
    int status = list.words(new long[STATX_BYTES / Long.BYTES]);
    CallList.Label copy = new CallList.Label();
    CallList.Label done = new CallList.Label();
    // An attempt that never began gives its number to the next.
    list.call(Syscall.FACCESSAT, Linux.AT_FDCWD, kept).ifEqual(done);
    list.call(Syscall.STATX, Linux.AT_FDCWD, path, 0, STATX_TYPE_AND_MODE, status)
        .comparedWith(status + TYPE_WORD_OFFSET)
        .ifLess(done)
        .ifEqual(done);
    // What the task could not write is not its own to move.
    CallList.Call earlier = list.open(path, WRITING).ifLess(done);
    list.call(Syscall.READLINKAT, Linux.AT_FDCWD, path, list.words(0), 1).ifGreater(copy);
    list.call(Syscall.RENAMEAT2, Linux.AT_FDCWD, path, Linux.AT_FDCWD, kept).ifLess(copy);
    giveMode(list.open(path, WRITING | Linux.O_CREAT).ifLess(done), status).then(done);

    list.mark(copy);
    list.call(Syscall.LSEEK, 0, 0, SEEK_END).argumentFrom(0, earlier.result()).ifEqual(done);
    String purpose =
        "keep an earlier attempt's %s as %s, which --append would make needless"
            .formatted(file, Command.absolute(folder, keptFile));
    CallList.Call from = need(list.open(path, Linux.O_RDONLY | Linux.O_CLOEXEC), purpose);
    CallList.Call to = need(list.open(kept, WRITING | Linux.O_CREAT), purpose);
    giveMode(to, status);
    CallList.Label more = new CallList.Label();
    list.mark(more);
    need(list.call(Syscall.SENDFILE, 0, 0, 0, 1 << 30), purpose)
        .argumentFrom(0, to.result())
        .argumentFrom(1, from.result())
        .ifGreater(more);
    need(list.call(Syscall.CLOSE).argumentFrom(0, to.result()), purpose);
    list.mark(done);
  }

  private CallList.Call giveMode(CallList.Call open, int status) {
    return list.call(Syscall.FCHMOD)
        .argumentFrom(0, open.result())
        .argumentFrom(1, status + MODE_OFFSET);
  }

  private void redirect(int stream, String folder, String file) {
    int flags = WRITING | Linux.O_CREAT | (process.appends() ? O_APPEND : Linux.O_TRUNC);
    CallList.Call open =
        need(list.open(list.text(file), flags), "write " + Command.absolute(folder, file));
    list.call(Syscall.DUP3, 0, stream).argumentFrom(0, open.result()).require("dup3");
  }

  /**
   * Two names may lead to one file, in which each stream would overwrite the other. A proxy cannot
   * compare inodes, but it can see whether the second file grows with the first.
   */
  private void shareIfOneFile() {
    CallList.Label differ = new CallList.Label();
    CallList.Label done = new CallList.Label();
    list.call(Syscall.FTRUNCATE, 1, 1).ifLess(done);
    list.call(Syscall.LSEEK, 2, 0, SEEK_END)
        .comparedWith(list.words(1))
        .ifLess(differ)
        .ifGreater(differ);
    list.call(Syscall.DUP3, 1, 2);
    list.mark(differ);
    list.call(Syscall.FTRUNCATE, 1, 0);
    list.mark(done);
  }

  private CallList.Call need(CallList.Call call, String purpose) {
    needed.accept(call, purpose);
    return call;
  }

  private static List<String> partsOf(String folder, String file) {
    return Splitter.on('/')
        .omitEmptyStrings()
        .splitToStream(Command.absolute(folder, file))
        .filter(part -> !part.equals("."))
        .toList();
  }
}
