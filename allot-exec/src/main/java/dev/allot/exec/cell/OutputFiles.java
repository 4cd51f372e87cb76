package dev.allot.exec.cell;

import com.google.common.base.Splitter;
import dev.allot.api.Output;
import dev.allot.env.Runner;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Linux;
import dev.allot.exec.linux.Syscall;
import dev.allot.spec.ProcessSpec;
import dev.allot.task.KeptOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The calls that send a task's streams to its files. See journal/output-of-earlier-attempts.md. */
final class OutputFiles {
  private static final int SEEK_END = 2;
  private static final int O_EXCL = 0x80;
  private static final int O_APPEND = 0x400;
  private static final int RENAME_NOREPLACE = 1;
  private static final int MFD_CLOEXEC = 1;
  static final int AT_EMPTY_PATH = 0x1000;
  private static final int WRITING = Linux.O_WRONLY | Linux.O_NOCTTY | Linux.O_CLOEXEC;

  private static final int STATX_TYPE_AND_MODE = 3;
  private static final int STATX_BYTES = 256;
  private static final int STATX_INO = 0x100;
  private static final int MODE_OFFSET = 28;
  private static final int INODE_OFFSET = 32;
  private static final int DEVICE_OFFSET = 136;

  /**
   * A proxy compares only whole words. The one that ends with the mode is negative for a regular
   * file or a socket, and a socket cannot be opened.
   */
  private static final int TYPE_WORD_OFFSET = MODE_OFFSET + Short.BYTES - Long.BYTES;

  private final Runner.Launch launch;
  private final ProcessSpec process;
  private final CallList list;
  private final BiConsumer<CallList.Call, String> needed;

  final OutputRelays relays;

  /** The calls that fail if a later attempt has begun. */
  final List<CallList.Call> fences = new ArrayList<>();

  /**
   * @param needed takes a call whose failure is the task's, and what its account then cannot do
   */
  OutputFiles(Runner.Launch launch, CallList list, BiConsumer<CallList.Call, String> needed) {
    this.launch = launch;
    process = launch.process();
    this.list = list;
    this.needed = needed;
    relays = OutputRelays.of(process, list, needed);
  }

  /** The process must be in its working folder, which has this name. */
  void addCalls(String folder) {
    String stdout = process.stdout();
    String stderr = process.stderr();
    boolean oneName =
        stdout != null && stderr != null && partsOf(folder, stdout).equals(partsOf(folder, stderr));
    if (stdout != null) {
      takeOver(folder, stdout, Output.Stream.STDOUT);
    }
    if (stderr != null && !oneName) {
      takeOver(folder, stderr, Output.Stream.STDERR);
    }
    if (stdout != null) {
      redirect(1, folder, stdout, Output.Stream.STDOUT);
    }
    CallList.Label oneFile = new CallList.Label();
    CallList.Label done = new CallList.Label();
    if (stderr != null && !oneName) {
      redirect(2, folder, stderr, Output.Stream.STDERR);
      if (stdout != null) {
        ifOneFile(oneFile);
      }
      relays.interpose(2, Command.absolute(folder, stderr));
    }
    if (stdout != null && !oneName) {
      relays.interpose(1, Command.absolute(folder, stdout));
      list.call(Syscall.GETPID).then(done);
    }
    if (stdout != null && stderr != null) {
      // One pipe keeps the two streams in order.
      list.mark(oneFile);
      relays.interpose(1, Command.absolute(folder, stdout));
      list.call(Syscall.DUP3, 1, 2);
    }
    list.mark(done);
  }

  /** Goes on only for a regular file, and gives the address of its status. */
  static int unlessRegular(CallList list, int folder, int path, int flags, CallList.Label next) {
    int status = list.words(new long[STATX_BYTES / Long.BYTES]);
    list.call(Syscall.STATX, folder, path, flags, STATX_TYPE_AND_MODE, status)
        .comparedWith(status + TYPE_WORD_OFFSET)
        .ifLess(next)
        .ifEqual(next);
    return status;
  }

  /**
   * Gives a kept file to each earlier attempt that lacks one. The first of them was the last to
   * write. The others get an empty one, which stops them if they have only stalled.
   */
  private void takeOver(String folder, String file, Output.Stream stream) {
    failIfOvertaken(folder, file, stream);
    List<CallList.Label> after = new ArrayList<>();
    for (int attempt = launch.attempt() - 1; attempt >= 1; attempt--) {
      after.addFirst(new CallList.Label());
      ifExists(list.text(keptFile(file, attempt, stream)), after.getFirst());
    }
    for (int attempt = 1; attempt < launch.attempt(); attempt++) {
      keep(folder, file, keptFile(file, attempt, stream), after.get(attempt - 1));
    }
  }

  /** This attempt has a kept file only once a later one has begun. */
  private void failIfOvertaken(String folder, String file, Output.Stream stream) {
    String keptFile = keptFile(file, launch.attempt(), stream);
    int kept = list.text(keptFile);
    CallList.Label latest = new CallList.Label();
    list.call(Syscall.FACCESSAT, Linux.AT_FDCWD, kept).ifLess(latest);
    // Only a call that fails can give a reason.
    fences.add(list.open(kept, WRITING | Linux.O_CREAT | O_EXCL));
    need(
        fences.getLast(),
        "take %s from a later attempt, which has made %s"
            .formatted(Command.absolute(folder, file), Command.absolute(folder, keptFile)));
    list.mark(latest);
  }

  /**
   * Moves the file if it can, since the earlier attempt may still be writing, on a peer that was
   * cut off. A link, or a file that the account may write but not move, is copied.
   */
  private void keep(String folder, String file, String keptFile, CallList.Label done) {
    int path = list.text(file);
    int kept = list.text(keptFile);
    CallList.Label exists = new CallList.Label();
    CallList.Label moved = new CallList.Label();
    CallList.Label copy = new CallList.Label();
    CallList.Label filled = new CallList.Label();
    ifExists(path, exists);
    list.open(path, WRITING | Linux.O_CREAT);
    list.mark(exists);
    int status = unlessRegular(list, Linux.AT_FDCWD, path, 0, done);
    if (process.appends()) {
      close(list.open(kept, WRITING | Linux.O_CREAT | O_EXCL));
      list.mark(done);
      return;
    }
    // What the task could not write is not its own to move.
    CallList.Call earlier = list.open(path, WRITING).ifLess(done);
    list.call(Syscall.READLINKAT, Linux.AT_FDCWD, path, list.words(0), 1).ifGreater(copy);
    list.call(Syscall.RENAMEAT2, Linux.AT_FDCWD, path, Linux.AT_FDCWD, kept, RENAME_NOREPLACE)
        .ifEqual(moved);
    // Either a later attempt came first, or the file system lacks that flag, as NFS does.
    ifExists(kept, done);
    list.call(Syscall.RENAMEAT2, Linux.AT_FDCWD, path, Linux.AT_FDCWD, kept).ifLess(copy);
    list.mark(moved);
    CallList.Call fresh = list.open(path, WRITING | Linux.O_CREAT).ifLess(done);
    giveMode(fresh, status);
    close(fresh);
    close(earlier).then(done);

    list.mark(copy);
    int anew = WRITING | Linux.O_CREAT | O_EXCL;
    list.call(Syscall.LSEEK, 0, 0, SEEK_END).argumentFrom(0, earlier.result()).ifGreater(filled);
    close(list.open(kept, anew));
    close(earlier).then(done);
    list.mark(filled);
    String purpose =
        "keep an earlier attempt's %s as %s, which --append would make needless"
            .formatted(file, Command.absolute(folder, keptFile));
    CallList.Call from = need(list.open(path, Linux.O_RDONLY | Linux.O_CLOEXEC), purpose);
    CallList.Call to = need(list.open(kept, anew), purpose);
    giveMode(to, status);
    CallList.Label more = new CallList.Label();
    list.mark(more);
    need(list.call(Syscall.SENDFILE, 0, 0, 0, 1 << 30), purpose)
        .argumentFrom(0, to.result())
        .argumentFrom(1, from.result())
        .ifGreater(more);
    need(close(to), purpose);
    list.call(Syscall.FTRUNCATE).argumentFrom(0, earlier.result());
    list.mark(done);
  }

  /** A file that is appended to stays in its place, so a mere mark stands for the kept one. */
  private String keptFile(String file, int attempt, Output.Stream stream) {
    return KeptOutput.pathOf(file, launch.taskId(), launch.acceptedAtMs(), attempt, stream)
        + (process.appends() ? ".over" : "");
  }

  private void ifExists(int path, CallList.Label next) {
    list.call(Syscall.FACCESSAT, Linux.AT_FDCWD, path).ifEqual(next);
  }

  private CallList.Call close(CallList.Call open) {
    return list.call(Syscall.CLOSE).argumentFrom(0, open.result());
  }

  private void giveMode(CallList.Call open, int status) {
    list.call(Syscall.FCHMOD).argumentFrom(0, open.result()).argumentFrom(1, status + MODE_OFFSET);
  }

  /**
   * Empties the file only after a second look for a later attempt. One that comes after that look
   * moves this very file, so no stall can make this attempt empty the other's.
   */
  private void redirect(int descriptor, String folder, String file, Output.Stream stream) {
    String purpose = "write " + Command.absolute(folder, file);
    CallList.Call open =
        need(list.open(list.text(file), WRITING | Linux.O_CREAT | O_APPEND), purpose);
    list.call(Syscall.DUP3, 0, descriptor).argumentFrom(0, open.result()).require("dup3");
    if (!process.appends()) {
      failIfOvertaken(folder, file, stream);
      CallList.Label done = new CallList.Label();
      // A device or a pipe cannot be emptied, and need not be.
      list.call(Syscall.FTRUNCATE, descriptor, 0)
          .comparedWith(list.words(-Linux.EINVAL))
          .ifEqual(done);
      need(list.call(Syscall.FTRUNCATE, descriptor, 0), purpose);
      list.mark(done);
    }
  }

  /**
   * Two names may lead to one file. A proxy can compare only a call's result, and a seek gives back
   * its argument.
   */
  private void ifOneFile(CallList.Label next) {
    CallList.Label differ = new CallList.Label();
    int first = list.words(new long[STATX_BYTES / Long.BYTES]);
    int second = list.words(new long[STATX_BYTES / Long.BYTES]);
    list.call(Syscall.STATX, 1, list.text(""), AT_EMPTY_PATH, STATX_INO, first).ifLess(differ);
    list.call(Syscall.STATX, 2, list.text(""), AT_EMPTY_PATH, STATX_INO, second).ifLess(differ);
    CallList.Call scratch = list.call(Syscall.MEMFD_CREATE, list.text(""), MFD_CLOEXEC);
    for (int offset : List.of(INODE_OFFSET, DEVICE_OFFSET)) {
      list.call(Syscall.LSEEK)
          .argumentFrom(0, scratch.result())
          .argumentFrom(1, first + offset)
          .comparedWith(second + offset)
          .ifLess(differ)
          .ifGreater(differ);
    }
    close(scratch).then(next);
    list.mark(differ);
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
