package dev.allot.workload.driver;

import dev.allot.api.Lanes;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The public interface of one peer. An answer never comes inside the call. It may never come at
 * all, as from a paused peer: the load keeps its own time limits.
 */
public interface PeerEndpoint {
  void submit(List<TaskRequest> tasks, Reply<List<Submission>> answer);

  void cancel(String id, Reply<Task> answer);

  void results(
      @Nullable String lane, @Nullable String after, long waitMs, Reply<ResultPage> answer);

  void setLanes(Lanes lanes, Reply<Lanes> answer);

  void peers(Reply<Peers> answer);

  void ledger(Reply<LedgerReport> answer);

  void status(Reply<PoolStatus> answer);

  /** Whether its latest answer told clients to go to another peer. */
  boolean saysSlow();
}
