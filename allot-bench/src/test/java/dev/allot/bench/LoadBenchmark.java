package dev.allot.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.allot.api.Json;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Result;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.bench.http.HttpDriver;
import dev.allot.bench.http.HttpPeer;
import dev.allot.bench.http.LoadThread;
import dev.allot.bench.http.Pinger;
import dev.allot.client.ClientConfig;
import dev.allot.workload.format.Workload;
import dev.allot.workload.format.WorkloadFile;
import dev.allot.workload.history.RunLog;
import dev.allot.workload.judge.Judge;
import dev.allot.workload.load.WorkloadRun;
import dev.allot.workload.report.ReportText;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;

/**
 * Measures the load itself. It runs a workload against a stub server with endless slots, which
 * starts each task as it arrives, so the start wait is what the load and loopback HTTP add.
 */
public final class LoadBenchmark {
  private static final ObjectMapper JSON = Json.builder().build();
  private static final int PAGE = 1000;

  private record Batch(List<TaskRequest> tasks) {}

  private record Running(TaskRequest request, long startedAt) {
    long endsAt() {
      return startedAt + 1000 * request.sleepMs();
    }
  }

  private final Workload workload;
  private final LoadThread thread;
  private final Map<String, Queue<Running>> byLane = new ConcurrentHashMap<>();
  private final Map<String, Long> spentMs = new ConcurrentHashMap<>();
  private final RunLog runs = new RunLog();

  private LoadBenchmark(Workload workload, LoadThread thread) {
    this.workload = workload;
    this.thread = thread;
  }

  /** Takes a workload file with no faults and no task over 5 s. */
  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    Workload workload = WorkloadFile.read(Path.of(arguments[0]));
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var thread = new LoadThread();
        var handlers = Executors.newCachedThreadPool()) {
      var stub = new LoadBenchmark(workload, thread);
      server.createContext("/", stub::serve);
      server.setExecutor(handlers);
      server.start();
      stub.measure(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    } finally {
      server.stop(0);
    }
  }

  private void measure(URI url) {
    List<URI> urls = Collections.nCopies(workload.initialPeers().size(), url);
    List<HttpPeer> peers = HttpPeer.allOf(new ClientConfig(urls, "token"), thread);
    var driver = HttpDriver.withoutMachines(thread, peers, Lists.transform(urls, URI::toString));
    WorkloadRun run = new WorkloadRun(workload, driver, WorkloadRun.Options.DEFAULT);
    thread.execute(new Pinger(thread, peers)::start);
    driver.runToEnd(run, _ -> {});
    long judgingSince = thread.nowMicros();
    System.out.print(ReportText.render(Judge.judge(run.history(), runs)));
    System.out.println("judged in " + (thread.nowMicros() - judgingSince) / 1000 + " ms");
  }

  private void serve(HttpExchange exchange) throws IOException {
    var target = new QueryStringDecoder(exchange.getRequestURI());
    Object reply =
        switch (target.path()) {
          case "/v1/tasks" -> submit(JSON.readValue(exchange.getRequestBody(), Batch.class));
          case "/v1/results" ->
              results(target.parameters().getOrDefault("lane", List.of("")).getFirst());
          case "/v1/peers" -> new Peers(1, List.of());
          case "/v1/ledger" -> ledger();
          default -> status();
        };
    byte[] body = JSON.writeValueAsBytes(reply);
    exchange.getResponseHeaders().set("Allot-Time-Micros", Long.toString(thread.nowMicros()));
    exchange.sendResponseHeaders(200, body.length);
    try (var out = exchange.getResponseBody()) {
      out.write(body);
    }
  }

  private Object submit(Batch batch) {
    long now = thread.nowMicros();
    List<Submission> answers = new ArrayList<>();
    for (TaskRequest task : batch.tasks()) {
      byLane
          .computeIfAbsent(task.lane(), _ -> new ConcurrentLinkedQueue<>())
          .add(new Running(task, now));
      answers.add(new Submission(idOf(task), task.key(), Submission.Status.ACCEPTED, null));
    }
    return Map.of("tasks", answers);
  }

  private ResultPage results(String subtree) {
    long now = thread.nowMicros();
    List<Task> page = new ArrayList<>();
    byLane.forEach(
        (lane, queue) -> {
          boolean wanted = subtree.isEmpty() || (lane + "/").startsWith(subtree + "/");
          while (wanted
              && page.size() < PAGE
              && !queue.isEmpty()
              && queue.element().endsAt() < now) {
            page.add(finish(queue.remove()));
          }
        });
    return new ResultPage(page, "on");
  }

  private Task finish(Running run) {
    TaskRequest task = run.request();
    String id = idOf(task);
    synchronized (runs) {
      runs.started(run.startedAt(), "stub", id, 1, 1);
      runs.ended(run.endsAt(), "stub", id, 1, false);
    }
    spentMs.merge(task.lane(), task.sleepMs(), Long::sum);
    long startedMs = run.startedAt() / 1000;
    var result = new Result(0, "", "stub", 1, startedMs, run.endsAt() / 1000, task.sleepMs(), null);
    return new Task(id, task.key(), task.lane(), Task.State.SUCCEEDED, startedMs, 1, result, null);
  }

  private LedgerReport ledger() {
    Map<String, LedgerReport.Lane> lanes = new HashMap<>();
    spentMs.forEach((lane, spent) -> lanes.put(lane, new LedgerReport.Lane(spent)));
    return new LedgerReport(0, 0, 0, lanes, List.of(), List.of());
  }

  private PoolStatus status() {
    var shards = List.of(new PoolStatus.Shard(0, List.of(), true));
    return new PoolStatus(
        "stub", true, 1, workload.initialPeers().size(), 0, List.of(), shards, List.of());
  }

  private static String idOf(TaskRequest task) {
    return "0123456789abcdef-" + task.key();
  }
}
