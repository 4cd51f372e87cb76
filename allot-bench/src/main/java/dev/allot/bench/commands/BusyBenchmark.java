package dev.allot.bench.commands;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.allot.api.TaskRequest;
import dev.allot.client.AllotClient;
import dev.allot.client.ClientConfig;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Measures one lane's start wait while another lane's commands compute, on the pool of {@code allot
 * up} that {@code ALLOT_URL} and {@code ALLOT_TOKEN} name.
 *
 * <p>With a spinner for each core and slots to spare, the wait is all for the CPU. With more
 * spinners than slots, the pool is full, and the wait for a slot comes on top.
 */
final class BusyBenchmark {
  private static final String SPINNING_LANE = "batch";
  private static final String WAITING_LANE = "interactive";
  private static final int CLIENT_WARM_UP_SAMPLES = 20;

  private final AllotClient client;
  private final int steps;
  private volatile boolean sampling = true;

  private BusyBenchmark(AllotClient client, int steps) {
    this.client = client;
    this.steps = steps;
  }

  public static void main(String[] arguments) throws IOException {
    checkArgument(arguments.length == 3, "arguments: SPINNERS STEPS_OF_EACH SAMPLES");
    var client = new AllotClient(ClientConfig.fromEnvironment());
    new BusyBenchmark(client, Integer.parseInt(arguments[1]))
        .run(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[2]));
  }

  private void run(int spinners, int samples) {
    var sampler = new CommandBenchmark(client, List.of(WAITING_LANE));
    var _ = sampler.startWait(CLIENT_WARM_UP_SAMPLES);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Double>> stepRates =
          Stream.generate(() -> CompletableFuture.supplyAsync(this::keepSpinning, threads))
              .limit(spinners)
              .toList();
      CommandBenchmark.StartWait wait;
      try {
        wait = sampler.startWait(samples);
      } finally {
        sampling = false;
      }
      System.out.printf(
          Locale.ROOT,
          "busy   %.1f million steps/s; start wait p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
          stepRates.stream().mapToDouble(CompletableFuture::join).sum() / 1e6,
          wait.p50Ms(),
          wait.p99Ms(),
          wait.maxMs());
    }
  }

  /** Keeps one command in the pool for as long as samples are taken. Returns its steps a second. */
  private double keepSpinning() {
    String program =
        "BEGIN { for (step = 0; step < %d; step++) sum += step %% 2; printf \"%%d\", sum }"
            .formatted(steps);
    var spin = TaskRequest.command(SPINNING_LANE, null, List.of("awk", program));
    long startNanos = System.nanoTime();
    long stepsDone = 0;
    do {
      String id = CommandBenchmark.acceptedId(client.submit(spin));
      String sum = CommandBenchmark.success(client.await(id)).output();
      checkState(sum.equals(Integer.toString(steps / 2)), "a spinner's sum is wrong: %s", sum);
      stepsDone += steps;
    } while (sampling);
    return stepsDone * 1e9 / (System.nanoTime() - startNanos);
  }
}
