package dev.allot.gateway;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that any peer answers, below HTTP and tokens. Call it on the peer's loop. Every call
 * ends in bounded time. A reply may come inside the call.
 */
public interface PoolApi {
  void found(Lanes lanes, String adminTokenHash, Reply<Peers> reply);

  /** Fails as a whole, storing nothing, if any task is invalid. */
  void submit(List<TaskRequest> tasks, Reply<List<Submission>> reply);

  void task(String id, long waitMs, Reply<Task> reply);

  void cancel(String id, Reply<Task> reply);

  void results(@Nullable String lane, @Nullable String after, long waitMs, Reply<ResultPage> reply);

  void lanes(Reply<Lanes> reply);

  void setLanes(Lanes lanes, Reply<Lanes> reply);

  void peers(Reply<Peers> reply);

  void ledger(Reply<LedgerReport> reply);

  /** Answers even when the peer is not ready, to say what it waits for. */
  void status(Reply<PoolStatus> reply);

  /**
   * The operator's word, for one shard or, if it is null, for membership. Answers with what could
   * be lost, and acts only if confirmed.
   */
  void forceRecovery(@Nullable Integer shard, boolean confirmed, Reply<String> reply);
}
