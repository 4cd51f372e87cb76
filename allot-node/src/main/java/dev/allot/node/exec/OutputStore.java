package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.env.Runner;
import dev.allot.node.log.Log;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The output of this peer's runs. The oldest goes when it is too old or the store too large. */
final class OutputStore {
  static final Duration LIFE = Duration.ofDays(7);
  static final long BUDGET_BYTES = 1L << 30;

  /** Counting each file as at least this bounds the number of files, and the index in memory. */
  private static final long LEAST_FILE_BYTES = 16 * 1024;

  private record Kept(String name, long bytes, long endedAtMs) {}

  private final Path folder;
  private final long budgetBytes;
  private final InstantSource clock;
  private final Log log;
  private final Map<Path, OutputLog> running = new ConcurrentHashMap<>();
  private final Deque<Kept> oldestFirst = new ArrayDeque<>();
  private long keptBytes;
  private boolean loaded;

  OutputStore(Path folder, long budgetBytes, InstantSource clock, Log log) {
    this.log = log;
    this.folder = folder;
    this.budgetBytes = budgetBytes;
    this.clock = clock;
  }

  boolean exists() {
    return Files.exists(folder);
  }

  /** Creates the folder and finds what earlier starts kept. Must come before the first append. */
  synchronized void load() throws IOException {
    if (loaded) {
      return;
    }
    List<Kept> found = new ArrayList<>();
    for (Path file : Folders.list(Folders.create(folder, "rwx------"))) {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      found.add(kept(file, attributes.size(), attributes.lastModifiedTime().toMillis()));
    }
    found.sort(Comparator.comparingLong(Kept::endedAtMs));
    found.forEach(this::remember);
    loaded = true;
  }

  /** Touches no disk. */
  OutputLog begin(String taskId, int attempt) {
    OutputLog output = new OutputLog(path(taskId, attempt), log);
    running.put(output.path(), output);
    return output;
  }

  void end(OutputLog output) {
    long bytes = output.close();
    running.remove(output.path());
    if (bytes > 0) {
      remember(kept(output.path(), bytes, clock.millis()));
      expire();
    }
  }

  Runner.@Nullable Output read(String taskId, int attempt, long offset) {
    Path path = path(taskId, attempt);
    OutputLog output = running.get(path);
    return output == null ? OutputLog.read(path, offset, true) : output.readWhileRunning(offset);
  }

  synchronized void expire() {
    long tooOldMs = clock.millis() - LIFE.toMillis();
    while (!oldestFirst.isEmpty()
        && (keptBytes > budgetBytes || oldestFirst.getFirst().endedAtMs() < tooOldMs)) {
      Kept oldest = oldestFirst.removeFirst();
      keptBytes -= oldest.bytes();
      // What cannot be deleted now is found again at the next start.
      var _ = folder.resolve(oldest.name()).toFile().delete();
    }
  }

  private synchronized void remember(Kept output) {
    oldestFirst.addLast(output);
    keptBytes += output.bytes();
  }

  private static Kept kept(Path file, long bytes, long endedAtMs) {
    return new Kept(file.getFileName().toString(), Math.max(bytes, LEAST_FILE_BYTES), endedAtMs);
  }

  /** The id may come from a request, so it is encoded to stay one file name. */
  private Path path(String taskId, int attempt) {
    return folder.resolve(URLEncoder.encode(taskId, UTF_8) + "." + attempt + ".out");
  }
}
