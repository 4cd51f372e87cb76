package dev.allot.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.allot.api.ApiError;
import dev.allot.api.OpenPart;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** A server that gives the failures which a real pool cannot be made to give on cue. */
final class ScriptedPeer implements AutoCloseable {
  record Answer(int status, Object body) {}

  /** One reply to a request's tasks; null hangs up. */
  interface Step extends Function<List<TaskRequest>, Answer> {}

  static final Step HANG_UP = _ -> null;

  final List<List<TaskRequest>> requests = new CopyOnWriteArrayList<>();

  final List<List<OpenPart>> parts = new CopyOnWriteArrayList<>();

  /** Gets a permit for each probe that is answered. */
  final Semaphore probes = new Semaphore(0);

  /** Of the job "j" in the lane "batch". */
  volatile List<String> earlierKeys = List.of();

  final AtomicInteger listingsWithAGap = new AtomicInteger();

  volatile boolean saysSlow;

  /** From then on it holds every request until it is closed. */
  volatile boolean silent;

  private final Semaphore closed = new Semaphore(0);

  volatile String namesOwner;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Step> script;
  private final HttpServer server;

  /** The last step repeats. */
  ScriptedPeer(Step... script) throws IOException {
    this.script = List.of(script);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/tasks", this::answer);
    server.createContext("/healthz", this::answerProbe);
    server.createContext("/v1/revision", this::answerProbe);
    server.createContext("/v1/jobs/", ScriptedPeer::answerJob);
    server.setExecutor(threads);
    server.start();
  }

  static Step all(Submission.Status status) {
    return each(_ -> status);
  }

  static Step each(Function<TaskRequest, Submission.Status> statusOf) {
    return tasks -> {
      List<Submission> replies =
          tasks.stream()
              .map(
                  task ->
                      new Submission("id-" + task.key(), task.key(), statusOf.apply(task), null))
              .toList();
      boolean allAccepted =
          replies.stream().allMatch(reply -> reply.status() == Submission.Status.ACCEPTED);
      return new Answer(allAccepted ? 200 : 503, Map.of("tasks", replies));
    };
  }

  static Step error(ApiError.Code code, String message) {
    return _ -> new Answer(code.httpStatus(), Map.of("error", new ApiError(code, message)));
  }

  URI url() {
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }

  List<List<String>> keys() {
    return requests.stream().map(tasks -> tasks.stream().map(TaskRequest::key).toList()).toList();
  }

  private void holdIfSilent() {
    if (silent) {
      closed.acquireUninterruptibly();
    }
  }

  private void answerProbe(HttpExchange exchange) throws IOException {
    holdIfSilent();
    try (exchange) {
      if (saysSlow) {
        exchange.getResponseHeaders().set("Allot-Slow", "true");
      }
      exchange.sendResponseHeaders(200, -1);
    }
    probes.release();
  }

  /** Only "j" has an id, which is 7. */
  private static void answerJob(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean found = exchange.getRequestURI().getPath().endsWith("/7");
      exchange.sendResponseHeaders(found ? 200 : 404, 0);
      PeerReply.JSON.writeValue(
          exchange.getResponseBody(),
          found
              ? Map.of("id", 7, "lane", "a", "job", "j")
              : Map.of("error", new ApiError(ApiError.Code.NOT_FOUND, "no job")));
    }
  }

  private void answerListing(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      if (listingsWithAGap.getAndDecrement() > 0) {
        PeerReply.JSON.writeValue(
            exchange.getResponseBody(), new TaskPage(List.of(), null, List.of(1)));
        return;
      }
      PeerReply.JSON.writeValue(
          exchange.getResponseBody(),
          Map.of(
              "tasks",
              earlierKeys.stream().map(key -> Map.of("lane", "batch", "key", key)).toList()));
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    holdIfSilent();
    if (exchange.getRequestMethod().equals("GET")) {
      answerListing(exchange);
      return;
    }
    try (exchange) {
      TaskBatch request = PeerReply.JSON.readValue(exchange.getRequestBody(), TaskBatch.class);
      List<TaskRequest> tasks = request.tasks();
      parts.add(request.partsOrDefault());
      Step step = script.get(Math.min(requests.size(), script.size() - 1));
      requests.add(tasks);
      Answer answer = step.apply(tasks);
      if (saysSlow) {
        exchange.getResponseHeaders().set("Allot-Slow", "true");
      }
      if (namesOwner != null) {
        exchange.getResponseHeaders().set("Allot-Owner", namesOwner);
      }
      if (answer != null) {
        exchange.sendResponseHeaders(answer.status(), 0);
        PeerReply.JSON.writeValue(exchange.getResponseBody(), answer.body());
      }
    }
  }

  @Override
  public void close() {
    closed.release(1000);
    server.stop(0);
    threads.shutdownNow();
  }
}
