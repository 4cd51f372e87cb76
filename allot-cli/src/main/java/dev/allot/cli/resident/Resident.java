package dev.allot.cli.resident;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Takes calls from a named pipe, and gives each a thread. It retires when it is idle or out of
 * date, and ends with its last command. {@code lib/start-resident} starts it.
 */
public final class Resident {
  private static final Duration LOOK = Duration.ofMillis(200);

  /** A call has two pipes and a connection, and may open a file. */
  private static final int FILES_OF_A_CALL = 4;

  /** For the JVM itself, and for declining calls. */
  private static final int SPARE_FILES = 200;

  /** Launchers call only a resident that holds these, and start none in its place meanwhile. */
  private static final List<Integer> LOCKS = List.of(3, 4);

  private final Path calls;
  private final BooleanSupplier isFit;
  private final long mostCalls;
  private final AtomicInteger open = new AtomicInteger();
  private volatile long lastUsedNs = System.nanoTime();

  public Resident(Path calls, BooleanSupplier isFit, long mostCalls) {
    this.mostCalls = mostCalls;
    this.calls = calls;
    this.isFit = isFit;
  }

  /** The arguments are the pipe, a file to empty once it can serve, and its limit of open files. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path calls = Path.of(arguments[0]);
    // The JVM reads these once, so a new one might differ after they have changed.
    List<Path> files =
        List.of(
            Path.of(requireNonNull(System.getProperty("allot.home")), "lib/commands.jar"),
            Path.of(System.getProperty("java.home"), "lib/modules"),
            Path.of(System.getProperty("java.home"), "lib/security/cacerts"),
            Path.of("/etc/localtime"));
    var atFirst = versionsOf(files, calls);
    BooleanSupplier isFit = () -> versionsOf(files, calls).equals(atFirst);
    NativeCalls.moveThread(Path.of("/"), 0);
    if (!isFit.getAsBoolean()) {
      return;
    }
    Files.newOutputStream(Path.of(arguments[1]), WRITE, TRUNCATE_EXISTING).close();

    var resident =
        new Resident(calls, isFit, (Long.parseLong(arguments[2]) - SPARE_FILES) / FILES_OF_A_CALL);
    resident.start();
    Duration idle = Duration.ofSeconds(Long.getLong("allot.resident.idle_seconds"));
    while (isFit.getAsBoolean() && !resident.isIdleFor(idle)) {
      Thread.sleep(LOOK);
    }
    LOCKS.forEach(NativeCalls::close);
    // A launcher that has called meanwhile gets no answer, and so starts a JVM of its own.
    while (!resident.open.compareAndSet(0, Integer.MIN_VALUE)) {
      Thread.sleep(LOOK);
    }
    Runtime.getRuntime().halt(0);
  }

  public void start() throws IOException {
    // Open for writing too, so that the pipe never ends.
    var pipe = new RandomAccessFile(calls.toFile(), "rw");
    var lines =
        new BufferedReader(new InputStreamReader(new FileInputStream(pipe.getFD()), ISO_8859_1));
    Thread.ofPlatform().name("calls").daemon().start(() -> lines.lines().forEach(this::take));
  }

  private void take(String call) {
    if (open.getAndIncrement() >= 0) {
      try {
        Thread.ofPlatform().name("call").daemon().start(() -> serve(call));
      } catch (OutOfMemoryError _) {
        // The account is at its limit of processes, which may pass. This launcher will give up.
        open.decrementAndGet();
      }
    }
  }

  private void serve(String call) {
    try (var launcher = LauncherLink.open(call, calls)) {
      if (open.get() <= mostCalls && isFit.getAsBoolean()) {
        new ServedCommand(launcher).run();
      } else {
        launcher.decline();
      }
    } catch (IOException | UncheckedIOException _) {
      // The launcher has gone, or has given up waiting.
    } finally {
      lastUsedNs = System.nanoTime();
      open.decrementAndGet();
    }
  }

  private boolean isIdleFor(Duration time) {
    return open.get() == 0 && System.nanoTime() - lastUsedNs >= time.toNanos();
  }

  private static List<Object> versionsOf(List<Path> files, Path calls) {
    return List.of(
        attributes(calls, "fileKey"),
        files.stream().map(file -> attributes(file, "fileKey,size,lastModifiedTime")).toList());
  }

  private static Map<String, Object> attributes(Path file, String names) {
    try {
      return Files.readAttributes(file, names);
    } catch (IOException _) {
      return Map.of();
    }
  }
}
