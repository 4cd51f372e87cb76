package dev.allot.cli.command;

import static java.util.Objects.requireNonNull;

import dev.allot.client.process.CallingProcess;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command's standard streams, and what is at their other ends. */
public final class Stdio {
  private static final int FILE_TYPE = 0xf000;
  private static final int PIPE = 0x1000;
  private static final int DEVICE = 0x2000;
  private static final int REGULAR_FILE = 0x8000;

  private final InputStream in;
  private final OutputStream out;
  private final OutputStream err;

  /** The three streams in {@code /proc}, or null if they are no process's. */
  private final @Nullable List<Path> descriptors;

  public Stdio(InputStream in, OutputStream out, OutputStream err) {
    this(in, out, err, null);
  }

  public Stdio(
      InputStream in, OutputStream out, OutputStream err, @Nullable List<Path> descriptors) {
    this.in = in;
    this.out = out;
    this.err = err;
    this.descriptors = descriptors;
  }

  /** Unlike System.out, these streams show when their reader has gone, as after {@code | head}. */
  public static Stdio ofProcess() {
    return new Stdio(
        System.in,
        new FileOutputStream(FileDescriptor.out),
        new FileOutputStream(FileDescriptor.err),
        Stream.of("0", "1", "2")
            .map(CallingProcess.current().proc().resolve("fd")::resolve)
            .toList());
  }

  public static boolean readerHasLeft(Exception failure) {
    return failure instanceof IOException && "Broken pipe".equals(failure.getMessage());
  }

  public InputStream in() {
    return in;
  }

  public OutputStream out() {
    return out;
  }

  public OutputStream err() {
    return err;
  }

  /**
   * Whether someone means this process to read its input. It reads nothing, as the input may be a
   * calling loop's. An idle pipe, as ssh and build tools pass on, does not count.
   */
  public boolean inputIsFed() {
    try {
      int type = typeOf(0);
      return type != DEVICE && (in.available() > 0 || (type == PIPE && siblingWritesInput()));
    } catch (IOException _) {
      return false;
    }
  }

  public boolean inputIsDevice() {
    return typeOf(0) == DEVICE;
  }

  /** Whether that process collects the output by a pipe, and does not merely share its own. */
  public boolean outputIsReadBy(String pid) throws IOException {
    Path theirs = Path.of("/proc", pid, "fd");
    if (descriptors == null || !outputIsPipe() || isSame(descriptors.get(1), theirs.resolve("1"))) {
      return false;
    }
    Path output = descriptors.get(1);
    try (var open = Files.list(theirs)) {
      return open.anyMatch(descriptor -> isSame(output, descriptor));
    }
  }

  /** Whether the output goes to a terminal, or is thrown away. */
  public boolean outputIsDevice() {
    return typeOf(1) == DEVICE;
  }

  /** A failed write then means that the reader has had enough, as {@code head} has. */
  public boolean outputIsPipe() {
    return typeOf(1) == PIPE;
  }

  /** Whether both streams go to one place, as after {@code 2>&1}. */
  public boolean outputIsMerged() {
    return descriptors != null && isSame(descriptors.get(1), descriptors.get(2));
  }

  /** The size of the file that the output goes to; 0 if it is no file. */
  public long outputSize() throws IOException {
    return typeOf(1) == REGULAR_FILE ? outputFile().size() : 0;
  }

  /** Cuts the output's file to a size, unless it has another size than expected. */
  public boolean truncateOutput(long expectedSize, long size) throws IOException {
    if (typeOf(1) != REGULAR_FILE || outputFile().size() != expectedSize) {
      return false;
    }
    outputFile().truncate(size);
    return true;
  }

  private FileChannel outputFile() {
    return ((FileOutputStream) out).getChannel();
  }

  /** The earlier command of a pipeline may not have printed anything yet. */
  private boolean siblingWritesInput() {
    Path input = requireNonNull(descriptors).getFirst();
    return CallingProcess.current().handle().parent().stream()
        .flatMap(ProcessHandle::children)
        .anyMatch(sibling -> isSame(input, Path.of("/proc/" + sibling.pid() + "/fd/1")));
  }

  private int typeOf(int descriptor) {
    try {
      return descriptors == null
          ? 0
          : (int) Files.getAttribute(descriptors.get(descriptor), "unix:mode") & FILE_TYPE;
    } catch (IOException _) {
      return 0;
    }
  }

  private static boolean isSame(Path first, Path second) {
    try {
      return Files.isSameFile(first, second);
    } catch (IOException _) {
      return false;
    }
  }
}
