package dev.allot.client;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client of one pool, safe to share between threads.
 *
 * <p>Each call moves on to another peer and tries again while the pool cannot serve it, for as long
 * as {@link ClientConfig#patience}. After that, and at once for a mistake in the call, it throws
 * {@link ApiException}.
 */
public final class AllotClient {
  /** Short, as a peer that pauses while it holds a reply is noticed only after this. */
  private static final Duration LONG_POLL = Duration.ofSeconds(5);

  private final Failover failover;

  public AllotClient(ClientConfig config) {
    failover = new Failover(config);
  }

  /**
   * Submits any number of tasks, and returns their statuses in the same order. A task with no key
   * gets a random one, so no resend runs it twice. A task is left {@code REFUSED} or {@code
   * UNKNOWN} only when patience ends; send it again with the key in its status.
   *
   * @throws ApiException if a task is invalid. Its request stored nothing, but a long list takes
   *     several requests, and the earlier ones stand.
   */
  public List<Submission> submit(List<TaskRequest> tasks) {
    var outcomes = new ArrayList<Submission>(tasks.size());
    boolean poolServes = true;
    for (Batch batch : Batch.split(tasks)) {
      poolServes = poolServes && batch.send(failover);
      outcomes.addAll(batch.outcomes());
    }
    return outcomes;
  }

  public Submission submit(TaskRequest task) {
    return submit(List.of(task)).getFirst();
  }

  public Task task(String id) {
    return task(id, Duration.ZERO);
  }

  /** Returns as soon as the task has a result, or else as it stands after the wait. */
  public Task task(String id, Duration wait) {
    return failover.send(Call.get(taskPath(id)).holding(wait)).as(Task.class);
  }

  /** Waits for the task's result, however long that takes. */
  public Task await(String id) {
    Task task;
    do {
      task = task(id, LONG_POLL);
    } while (task.result() == null);
    return task;
  }

  /** Returns the task with the result that stands, which is not the cancellation if it had one. */
  public Task cancel(String id) {
    return failover.send(Call.post(taskPath(id) + "/cancel", Map.of())).as(Task.class);
  }

  /**
   * One page of finished tasks.
   *
   * @param lane a lane or group; null for all
   * @param after the last page's {@code next}; null for the oldest result kept
   */
  public ResultPage results(@Nullable String lane, @Nullable String after, Duration wait) {
    Call call = Call.get("/v1/results").with("lane", lane).with("after", after).holding(wait);
    return failover.send(call).as(ResultPage.class);
  }

  /**
   * The endless feed of pages, which together hold each finished task once. A quiet lane gives an
   * empty page every few seconds. Keep a page's {@code next} to carry on from there later.
   */
  public Stream<ResultPage> follow(@Nullable String lane, @Nullable String after) {
    return Stream.iterate(
        results(lane, after, Duration.ZERO), page -> results(lane, page.next(), LONG_POLL));
  }

  public Lanes lanes() {
    return failover.send(Call.get("/v1/lanes")).as(Lanes.class);
  }

  /** Replaces the weight tree, whole or not at all. */
  public Lanes setLanes(Lanes lanes) {
    return failover.send(Call.put("/v1/lanes", lanes)).as(Lanes.class);
  }

  public Peers peers() {
    return failover.send(Call.get("/v1/peers")).as(Peers.class);
  }

  public LedgerReport ledger() {
    return failover.send(Call.get("/v1/ledger")).as(LedgerReport.class);
  }

  public PoolStatus status() {
    return failover.send(Call.get("/v1/status")).as(PoolStatus.class);
  }

  /** Founds the pool and returns its admin token. The client's token must be the operator's. */
  public String found(Lanes lanes) {
    return failover.send(Call.post("/v1/init", lanes)).body().path("token").asText();
  }

  /**
   * Gives the operator's word for a shard or, if that is null, for membership. Returns what could
   * be lost, and acts only if confirmed.
   */
  public String recover(@Nullable Integer shard, boolean confirm) {
    Map<String, Object> body =
        shard == null ? Map.of("confirm", confirm) : Map.of("shard", shard, "confirm", confirm);
    return failover.send(Call.post("/v1/recover", body)).body().path("message").asText();
  }

  /**
   * Asks a peer to leave. The client must have that peer's URL alone, so that no other is asked.
   */
  public void drain() {
    if (!failover.hasOnePeer()) {
      throw new IllegalArgumentException(
          "drain needs the URL of one peer, the one that is to leave");
    }
    failover.send(Call.post("/v1/drain", Map.of()));
  }

  private static String taskPath(String id) {
    return "/v1/tasks/" + Call.escape(id);
  }
}
