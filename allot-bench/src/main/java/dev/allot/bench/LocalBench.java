package dev.allot.bench;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import dev.allot.bench.fault.Firewall;
import dev.allot.bench.fault.Processes;
import dev.allot.bench.fault.TamperedPeer;
import dev.allot.bench.http.HttpDriver;
import dev.allot.bench.http.HttpPeer;
import dev.allot.bench.http.LoadThread;
import dev.allot.bench.http.Pinger;
import dev.allot.cli.local.LocalPeer;
import dev.allot.cli.local.LocalPool;
import dev.allot.cli.local.LocalPoolException;
import dev.allot.cli.local.PeerSpec;
import dev.allot.cli.local.PoolOptions;
import dev.allot.client.ClientConfig;
import dev.allot.workload.format.Fault;
import dev.allot.workload.format.Workload;
import dev.allot.workload.history.History;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.load.WorkloadRun;
import dev.allot.workload.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a workload on a pool of its own on this machine, one process a peer. */
public final class LocalBench implements AutoCloseable {
  /** A leave is to be clean, so it waits for the longest task. */
  private static final List<String> PEER_ARGUMENTS = List.of("--grace", "24h");

  /** With several peers a core, optimising compilers would take the memory and most of the CPU. */
  private static final List<String> CROWDED_JVM_FLAGS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1", "-Xms16m");

  private static final int CROWDED_PEERS_A_CORE = 3;

  private static final long SAMPLE_MS = 500;

  private final Workload workload;
  private final Path dir;
  private final boolean keepFiles;
  private final List<String> jvmFlags = new ArrayList<>();
  private final LocalPool pool;

  /**
   * Starts nothing yet.
   *
   * @param keptDir a new or empty folder in which logs and records stay; null to keep none
   * @param jvmFlags for the peers, on top of their usual ones
   */
  public LocalBench(Workload workload, @Nullable Path keptDir, List<String> jvmFlags)
      throws IOException {
    if (needsOwnNetwork(workload) && !Firewall.inOwnNamespace()) {
      throw new LocalPoolException(
          "packets can be dropped only in the bench's own network namespace");
    }
    if (workload.zoneRoundTripMs() > 0 || workload.faults().stream().anyMatch(Fault::aimed)) {
      throw new LocalPoolException("zone_round_trip_ms and aimed are only for the simulator");
    }
    this.workload = workload;
    this.keepFiles = keptDir != null;
    this.dir = keptDir == null ? Files.createTempDirectory("allot-bench") : emptyFolder(keptDir);
    int cores = Runtime.getRuntime().availableProcessors();
    if (workload.initialPeers().size() >= CROWDED_PEERS_A_CORE * cores) {
      this.jvmFlags.addAll(CROWDED_JVM_FLAGS);
    }
    this.jvmFlags.addAll(jvmFlags);
    String mainClass = needsTampering(workload) ? TamperedPeer.class.getName() : null;
    this.pool =
        LocalPool.create(
            dir, new PoolOptions(this.jvmFlags, PEER_ARGUMENTS, false, true, mainClass));
  }

  private static boolean needsTampering(Workload workload) {
    return workload.faults().stream().anyMatch(fault -> fault.kind().takesMs());
  }

  /** If so, run the bench through {@link Firewall#runInOwnNamespace}. */
  public static boolean needsOwnNetwork(Workload workload) {
    return workload.faults().stream()
        .anyMatch(fault -> fault.kind() == Fault.Kind.SPLIT || fault.loss() != null);
  }

  /** {@code progress} gets a line a few times a second, on any thread. */
  public Report run(Consumer<String> progress) throws IOException {
    int initial = workload.initialPeers().size();
    Files.createDirectories(runsDir());
    start(IntStream.range(0, initial).mapToObj(this::spec).toList(), progress);
    IntStream.range(initial, initial + joiners()).forEach(peer -> pool.enrol(spec(peer)));

    History history = load(progress);
    pool.close();
    if (!jvmFlags.isEmpty()) {
      history.notes().add("the peers ran with " + String.join(" ", jvmFlags));
    }
    progress.accept("judging");
    RunLog runs = RunFiles.read(List.of(runsDir()), RunFiles.Correction.NONE, history.notes()::add);
    return Judge.judge(history, runs);
  }

  /** Kills the peers, and deletes the files unless they are to be kept. */
  @Override
  public synchronized void close() {
    pool.close();
    try {
      if (!keepFiles && Files.exists(dir)) {
        MoreFiles.deleteRecursively(dir);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void start(List<PeerSpec> specs, Consumer<String> progress) {
    Runnable show =
        () ->
            progress.accept("starting: " + pool.peers().size() + " of " + specs.size() + " peers");
    try (ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor()) {
      var _ = ticker.scheduleWithFixedDelay(show, 0, SAMPLE_MS, TimeUnit.MILLISECONDS);
      pool.found(workload.initialLanes(), specs);
    }
  }

  private History load(Consumer<String> progress) {
    var thread = new LoadThread();
    var processes = new Processes(pool.peers(), dir, thread);
    ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor();
    try {
      List<HttpPeer> peers = HttpPeer.allOf(new ClientConfig(pool.urls(), pool.token()), thread);
      List<String> addresses = pool.peers().stream().map(LocalPeer::address).toList();
      var driver = new HttpDriver(thread, peers, addresses, processes);
      WorkloadRun run = new WorkloadRun(workload, driver, WorkloadRun.Options.DEFAULT);
      thread.execute(new Pinger(thread, peers)::start);
      watchProcesses(run, processes, sampler, thread);
      driver.runToEnd(run, progress);
      return run.history();
    } finally {
      sampler.shutdownNow();
      sampler.close();
      thread.close();
      processes.close();
    }
  }

  private void watchProcesses(
      WorkloadRun run, Processes processes, ScheduledExecutorService sampler, LoadThread thread) {
    UsageMeter usage = new UsageMeter(pool.peers());
    Runnable sample =
        () -> {
          usage.sample();
          processes.lookForDeaths(
              death -> thread.execute(() -> run.history().failures().add(death)));
        };
    Runnable closeWindow =
        () -> usage.closeWindow().ifPresent(u -> thread.execute(() -> run.history().setUsage(u)));
    var _ =
        sampler.scheduleWithFixedDelay(
            () -> thread.guard(sample), 0, SAMPLE_MS, TimeUnit.MILLISECONDS);
    run.whenLoading(
        () -> {
          thread.afterMicros(
              workload.window().fromMicros(), () -> sampler.execute(usage::openWindow));
          thread.afterMicros(workload.window().toMicros(), () -> sampler.execute(closeWindow));
        });
  }

  private PeerSpec spec(int peer) {
    Workload.Group group = workload.groupOf(peer);
    List<String> arguments = new ArrayList<>();
    arguments.addAll(List.of("--record-runs", runsDir().resolve(peer + ".tsv").toString()));
    if (needsTampering(workload)) {
      arguments.addAll(List.of("--tampering", Processes.prepareTampering(dir, peer).toString()));
    }
    group
        .deviceNames()
        .forEach(
            (kind, names) -> arguments.add("--device=" + kind + "=" + String.join(",", names)));
    if (group.workerOnly()) {
      arguments.add(PeerSpec.WORKER_ONLY);
    }
    String zone = group.zone().isEmpty() ? null : group.zone();
    return new PeerSpec(group.slots(), group.labels(), zone, arguments);
  }

  private int joiners() {
    return workload.faults().stream()
        .filter(fault -> fault.kind() == Fault.Kind.JOIN)
        .mapToInt(fault -> requireNonNull(fault.count()) * requireNonNullElse(fault.times(), 1))
        .sum();
  }

  private Path runsDir() {
    return dir.resolve("runs");
  }

  private static Path emptyFolder(Path folder) throws IOException {
    Files.createDirectories(folder);
    if (!MoreFiles.listFiles(folder).isEmpty()) {
      throw new LocalPoolException(folder + " is not empty");
    }
    return folder.toAbsolutePath();
  }
}
