package dev.allot.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.allot.exec.cell.CellMaker;
import dev.allot.node.disk.StoppedFolder;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One peer of a local pool. It keeps its addresses and its data folder across restarts. */
public final class LocalPeer {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration DEATH_LIMIT = Duration.ofSeconds(30);
  static final Duration CLEAN_UP_LIMIT = Duration.ofSeconds(10);
  private static final int PROBE_TIMEOUT_MS = 2_000;
  private static final int LOG_LINES_SHOWN = 10;

  /** What the pool's manifest keeps of the peer. */
  record Plan(int index, String address, String http, PeerSpec spec, List<String> arguments) {
    /** The pool's folder may have been copied or moved since they were written. */
    List<String> argumentsIn(Path pool) {
      Path key = Path.of(arguments.get(arguments.indexOf("--key") + 1));
      Map<String, String> moved =
          Map.of(
              key.toString(),
              pool.resolve(key.getFileName()).toString(),
              "--hide=" + key.getParent(),
              "--hide=" + pool);
      return arguments.stream().map(word -> moved.getOrDefault(word, word)).toList();
    }
  }

  private final Plan plan;
  private final Path dir;
  private final PoolOptions options;
  private volatile @Nullable Process child;

  LocalPeer(Plan plan, Path dir, PoolOptions options) {
    this.plan = plan;
    this.dir = dir;
    this.options = options;
  }

  Plan plan() {
    return plan;
  }

  public int index() {
    return plan.index();
  }

  public int slots() {
    return plan.spec().slots();
  }

  /** Its {@code --listen}, which is its address in {@code /v1/peers}. */
  public String address() {
    return plan.address();
  }

  public URI url() {
    return URI.create("http://" + plan.http());
  }

  public Path dataDir() {
    return dir.resolve("data");
  }

  /** Its output, from all its starts. */
  public Path logFile() {
    return dir.resolve("peer.log");
  }

  /** The running or paused process, if there is one. */
  public Optional<ProcessHandle> process() {
    Process own = child;
    if (own != null) {
      return own.isAlive() ? Optional.of(own.toHandle()) : Optional.empty();
    }
    try {
      // Process ids are reused, and a copy of the folder has the original's id and address.
      String pid = Files.readString(dir.resolve("pid"));
      String commandLine = new String(Files.readAllBytes(Path.of("/proc", pid, "cmdline")), UTF_8);
      boolean isThisPeer =
          commandLine.contains("\0--listen\0" + address() + "\0")
              && !usesAnotherFolder(commandLine);
      return isThisPeer ? ProcessHandle.of(Long.parseLong(pid)) : Optional.empty();
    } catch (IOException gone) {
      return Optional.empty();
    }
  }

  /** A folder with no pid file was moved, though the process may have made its path again. */
  private boolean usesAnotherFolder(String commandLine) throws IOException {
    List<String> words = Splitter.on('\0').splitToList(commandLine);
    Path its = Path.of(words.get(words.indexOf("--data") + 1)).resolveSibling("");
    return Files.exists(its.resolve("pid")) && !Files.isSameFile(its, dir);
  }

  public boolean isAlive() {
    return process().isPresent();
  }

  /** Whether another peer answers at this one's URL, as the original of a copied folder does. */
  public boolean isDisplaced() {
    return !isAlive() && answers("/healthz");
  }

  /** Starts the process on whatever its data folder holds, and does not wait for it. */
  public synchronized void start() {
    if (isAlive()) {
      throw new LocalPoolException(this + " is already running");
    }
    var arguments = new ArrayList<>(List.of("peer", "--data", dataDir().toString()));
    // The pool's folder may be moved, and a copy cannot run beside it, as it has the same ports.
    arguments.add("--node-id=local-" + index());
    arguments.addAll(plan.argumentsIn(dir.resolve("..").normalize()));
    try {
      Files.createDirectories(dir);
      if (arguments.stream().noneMatch(word -> word.startsWith("--file-store"))) {
        arguments.add(
            "--file-store=" + Files.createDirectories(dir.resolveSibling(PoolFolder.FILE_STORE)));
      }
      Process started = Program.startPeer(arguments, plan.spec(), options, logFile());
      child = started;
      Files.writeString(dir.resolve("pid"), Long.toString(started.pid()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL, and returns once the process is gone. */
  public void kill() {
    process().ifPresent(ProcessHandle::destroyForcibly);
    if (!awaitExit(DEATH_LIMIT)) {
      throw new LocalPoolException(this + " survived SIGKILL");
    }
  }

  /** Sends SIGTERM, on which the peer leaves the pool cleanly, and does not wait for it. */
  public void stop() {
    process().ifPresent(ProcessHandle::destroy);
  }

  /** Returns whether the process ended in time. */
  public boolean awaitExit(Duration limit) {
    return Waiting.until(() -> !isAlive(), limit);
  }

  public void pause() {
    process().ifPresent(process -> Program.signal(process.pid(), "STOP"));
  }

  public void resume() {
    process().ifPresent(process -> Program.signal(process.pid(), "CONT"));
  }

  /** Kills the peer and deletes its data folder. */
  public void wipe() {
    kill();
    Waiting.until(this::cleanUp, CLEAN_UP_LIMIT);
    FolderChores.delete(dataDir());
  }

  /** Has a killed peer's janitor remove its cells, which must not meet another's deleting. */
  boolean cleanUp() {
    File[] left =
        dataDir().resolve("tasks").toFile().listFiles((_, name) -> name.contains("cells"));
    for (File cells : left == null ? new File[0] : left) {
      var _ = new File(cells, CellMaker.AWAITED).delete();
    }
    return left == null || left.length == 0;
  }

  /** Copies the data folder to a new folder. Pause or kill the peer first. */
  public void copyDataTo(Path copy) {
    FolderChores.copy(dataDir(), copy);
  }

  /** Kills the peer, and moves a copy into the place of its data folder. */
  public void replaceDataWith(Path copy) {
    wipe();
    FolderChores.move(copy, dataDir());
    try {
      StoppedFolder.passForOriginal(dataDir());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Waits until it is a member and has caught up. */
  public void awaitReady() {
    awaitAnswer("/readyz");
  }

  void awaitServing() {
    awaitAnswer("/healthz");
  }

  void deleteFiles() {
    FolderChores.delete(dir);
  }

  private void awaitAnswer(String path) {
    if (!Waiting.until(() -> !isAlive() || answers(path), START_LIMIT)) {
      throw failure("did not pass " + path + " in " + START_LIMIT.toSeconds() + " s");
    }
    if (!isAlive()) {
      throw failure("ended");
    }
  }

  private LocalPoolException failure(String what) {
    return new LocalPoolException(withEndOfLog(what));
  }

  /** Says what the peer did, and what it last wrote. */
  public String withEndOfLog(String what) {
    try {
      List<String> lines = Files.readAllLines(logFile());
      List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
      return this + " " + what + ". The end of " + logFile() + ":\n" + String.join("\n", tail);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean answers(String path) {
    try {
      var connection = (HttpURLConnection) url().resolve(path).toURL().openConnection();
      connection.setConnectTimeout(PROBE_TIMEOUT_MS);
      connection.setReadTimeout(PROBE_TIMEOUT_MS);
      int status = connection.getResponseCode();
      connection.disconnect();
      return status == HttpURLConnection.HTTP_OK;
    } catch (IOException notYet) {
      return false;
    }
  }

  @Override
  public String toString() {
    return "peer " + index() + " (" + address() + ")";
  }
}
