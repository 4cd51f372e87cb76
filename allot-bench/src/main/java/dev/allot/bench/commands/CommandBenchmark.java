package dev.allot.bench.commands;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.allot.api.Result;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.client.AllotClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Measures, as a client, how soon and how many commands run on an otherwise idle pool. */
public final class CommandBenchmark {
  private static final int WAIT_SAMPLES = 300;
  private static final Duration PAUSE_BETWEEN_SAMPLES = Duration.ofMillis(20);
  private static final Duration LONGEST_STALL = Duration.ofSeconds(30);

  /** From just before the client sent a command to the time that the command itself printed. */
  public record StartWait(double p50Ms, double p99Ms, double maxMs) {}

  /**
   * The figures, in the order taken.
   *
   * @param firstWait on a new pool, includes each peer's first command and code not yet compiled
   * @param firstTasksPerS from sending the first {@code /bin/true} to reading the last result
   */
  public record Figures(
      StartWait firstWait, double firstTasksPerS, double tasksPerS, StartWait startWait) {}

  private final AllotClient client;
  private final List<String> lanes;

  public CommandBenchmark(AllotClient client, List<String> lanes) {
    this.client = client;
    this.lanes = List.copyOf(lanes);
  }

  /** Throws if any command fails, as its speed would then mean nothing. */
  public Figures run(int tasks) {
    return new Figures(
        startWait(WAIT_SAMPLES),
        tasksPerSecond(tasks),
        tasksPerSecond(tasks),
        startWait(WAIT_SAMPLES));
  }

  /** Compares the peers' clocks with this one, so it is exact only for a pool on this machine. */
  StartWait startWait(int samples) {
    List<Double> waitsMs = new ArrayList<>();
    for (int sample = 0; sample < samples; sample++) {
      Uninterruptibles.sleepUninterruptibly(PAUSE_BETWEEN_SAMPLES);
      Instant sent = Instant.now();
      Task task = client.await(acceptedId(client.submit(request(sample, "date", "+%s%N"))));
      Instant started = Instant.EPOCH.plusNanos(Long.parseLong(success(task).output().strip()));
      waitsMs.add(Duration.between(sent, started).toNanos() / 1e6);
    }
    return new StartWait(
        Quantiles.median().compute(waitsMs),
        Quantiles.percentiles().index(99).compute(waitsMs),
        Collections.max(waitsMs));
  }

  private double tasksPerSecond(int tasks) {
    String cursor = endOfFeed();
    List<TaskRequest> requests =
        IntStream.range(0, tasks).mapToObj(index -> request(index, "/bin/true")).toList();
    long startNanos = System.nanoTime();
    Set<String> unfinished = new HashSet<>();
    client.submit(requests).forEach(submission -> unfinished.add(acceptedId(submission)));
    long progressNanos = System.nanoTime();
    while (!unfinished.isEmpty()) {
      ResultPage page = client.results(null, cursor, Duration.ofSeconds(1));
      cursor = page.next();
      for (Task task : page.tasks()) {
        if (unfinished.remove(task.id())) {
          success(task);
          progressNanos = System.nanoTime();
        }
      }
      checkState(
          System.nanoTime() - progressNanos < LONGEST_STALL.toNanos(),
          "%s commands are stuck",
          unfinished.size());
    }
    return tasks * 1e9 / (System.nanoTime() - startNanos);
  }

  private String endOfFeed() {
    ResultPage page = client.results(null, null, Duration.ZERO);
    while (!page.endsListing()) {
      page = client.results(null, page.next(), Duration.ZERO);
    }
    return page.next();
  }

  private TaskRequest request(int index, String... command) {
    return TaskRequest.command(lanes.get(index % lanes.size()), null, List.of(command));
  }

  static String acceptedId(Submission submission) {
    String id = submission.id();
    checkState(id != null, "a command was not accepted: %s", submission.error());
    return id;
  }

  static Result success(Task task) {
    checkState(task.state() == Task.State.SUCCEEDED, "a command failed: %s", task);
    return requireNonNull(task.result());
  }
}
