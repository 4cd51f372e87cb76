package dev.allot.rpc;

import dev.allot.api.ExecRequest;
import dev.allot.api.OutputQuery;
import dev.allot.api.Sender;
import dev.allot.api.Since;
import dev.allot.api.TaskSignal;
import dev.allot.env.Message;
import dev.allot.env.Notifier;
import dev.allot.env.TaskName;
import dev.allot.shard.result.FeedPosition;
import dev.allot.shard.result.FeedQuery;
import dev.allot.view.AuditStamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of calls. */
public sealed interface CallMessage extends Message {
  /** One attempt at a request. A sender's ids grow, and each retry has a new one. */
  record Call(long id, long epoch, int shard, Request request) implements CallMessage {}

  /** Asks after a submission, as sending it again would add to the load that delays it. */
  record FindCall(long id, int shard, long call) implements CallMessage {}

  /**
   * Reads on in the results of all the shards that one owner has. An owner with an older tree does
   * not, as it may take the path for that of an earlier lane.
   */
  record ReadFeed(long id, long laneVersion, List<FeedPosition> positions, FeedQuery query)
      implements CallMessage {}

  /** Asks a worker for a piece of an attempt's output. */
  record ReadOutput(long id, TaskName task, OutputQuery query) implements CallMessage {}

  /** Asks a worker to number the next signal to an attempt. */
  @Since(6)
  record CountSignals(long id, String task, int attempt) implements CallMessage {}

  /** Asks a worker to signal an attempt, unless its ticket or a later one has been used. */
  record SignalRun(
      long id,
      String task,
      int attempt,
      TaskSignal signal,
      @Since(6) @Nullable Long ticket,
      @Since(6) @Nullable AuditStamp stamp)
      implements CallMessage {}

  /** Asks a worker to stop an attempt, so that its task waits again. */
  record RequeueRun(long id, String task, int attempt, @Since(6) @Nullable AuditStamp stamp)
      implements CallMessage {}

  /** Asks a worker for a ticket, for which it runs that command inside an attempt. */
  @Since(7)
  record EnterRun(long id, String task, int attempt, ExecRequest request, Sender caller)
      implements CallMessage {}

  /** Asks a worker what an attempt has used so far. */
  @Since(7)
  record ReadUse(long id, String task, int attempt) implements CallMessage {}

  /** Asks a worker that serves no API to drain, and to be gone within this time if there is one. */
  @Since(7)
  record Drain(long id, @Nullable Long withinMs) implements CallMessage {}

  /** Asks an owner for the pool's load, as only owners hear the gossip. */
  record ReadLoad(long id) implements CallMessage {}

  /** Asks any member for the revision of its configuration, and for its epoch. */
  record ReadRevision(long id) implements CallMessage {}

  /** Asks a stable peer for its view, unless that is no later than this epoch. */
  record ReadView(long id, long knownEpoch) implements CallMessage {}

  /** Asks a stable peer to pass a notice to its program. */
  @Since(8)
  record SendNotice(long id, Notifier.JobNotice notice) implements CallMessage {}

  /** Answers the message with this id. */
  record Answer(long id, Response response) implements CallMessage {}
}
