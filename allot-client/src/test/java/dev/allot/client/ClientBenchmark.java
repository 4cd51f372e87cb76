package dev.allot.client;

import dev.allot.api.ResultPage;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.LongSupplier;

/** Times the client on the pool of ALLOT_URL. It fills one lane, so use a pool made for it. */
final class ClientBenchmark {
  private static final int SINGLE_CALLS = 1_000;
  private static final int MANY_TASKS = 100_000;

  private ClientBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    var pool = new AllotClient(ClientConfig.fromEnvironment());
    String lane = arguments[0];
    String job = UUID.randomUUID().toString();
    // No peer has this label, so running the tasks takes nothing from the measurement.
    TaskRequest task =
        TaskRequest.builder(lane)
            .command(List.of("echo", "hello"))
            .needs(List.of("no-such-label"))
            .job(job)
            .build();
    String id = pool.submit(task).id();
    reportMedian("submit one", () -> pool.submit(task));
    reportMedian("read one", () -> pool.task(id));
    List<TaskRequest> many = Collections.nCopies(MANY_TASKS, task);
    reportRate(
        "submit many", () -> pool.submit(many).stream().filter(sent -> sent.id() != null).count());
    String cursor = readToEnd(pool, lane, null).cursor();
    pool.cancelJob(lane, job);
    reportRate("read many", () -> readToEnd(pool, lane, cursor).tasks());
  }

  private record Read(String cursor, long tasks) {}

  private static Read readToEnd(AllotClient pool, String lane, String after) {
    long tasks = 0;
    ResultPage page = pool.results(lane, after, Duration.ZERO);
    while (!page.tasks().isEmpty()) {
      tasks += page.tasks().size();
      page = pool.results(lane, page.next(), Duration.ZERO);
    }
    return new Read(page.next(), tasks);
  }

  private static void reportMedian(String name, Runnable call) {
    long[] timesNs = new long[SINGLE_CALLS];
    for (int i = 0; i < timesNs.length; i++) {
      long startNs = System.nanoTime();
      call.run();
      timesNs[i] = System.nanoTime() - startNs;
    }
    Arrays.sort(timesNs);
    System.out.printf("%s: %.2f ms%n", name, timesNs[timesNs.length / 2] / 1e6);
  }

  private static void reportRate(String name, LongSupplier countTasks) {
    long startNs = System.nanoTime();
    long tasks = countTasks.getAsLong();
    System.out.printf("%s: %,.0f a second%n", name, tasks * 1e9 / (System.nanoTime() - startNs));
  }
}
