package dev.allot.rpc;

import com.google.common.collect.Lists;
import dev.allot.lane.LaneTree;
import dev.allot.shard.Shard;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.record.Opening;
import dev.allot.shard.record.Settlement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The old rows that a call names, which are brought into memory before it is served. */
final class Rehearsals {
  private Rehearsals() {}

  /** Null if it names none, or if the shard rehearses the call by itself. */
  static @Nullable Runnable of(Shard shard, Request request) {
    return switch (request) {
      case Request.Read read -> () -> shard.tasks().readRowsOf(read.task());
      case Request.Cancel cancel -> () -> shard.tasks().readRowsOf(cancel.task());
      case Request.Why why -> () -> shard.tasks().readRowsOf(why.task());
      case Request.FindLane find -> () -> shard.tasks().readRowsOf(find.task());
      case Request.CompareKeys compare -> () -> shard.tasks().readRowsOf(compare.keys(), List.of());
      case Request.FindKeys find -> () -> shard.tasks().readRowsOf(find.keys(), find.jobs());
      case Request.FindJobs find when !find.ids().isEmpty() ->
          () -> {
            shard.jobs().readRowsOf(find.names());
            shard.coldReads().forEach(find.ids(), shard.jobs().home.records::rowWithId);
          };
      default -> null;
    };
  }

  /** The jobs whose rows a {@link JobCall} reads. */
  static List<JobRef> jobsOf(Request request, LaneTree lanes) {
    return switch (request) {
      case Request.OpenJobs open -> Lists.transform(open.jobs(), Opening::name);
      case Request.SettleJobs settle -> Lists.transform(settle.jobs(), Settlement::job);
      case Request.CloseJob close -> List.of(close.name());
      case Request.SetControl set -> List.of(set.job());
      case Request.ApplyControl apply -> List.of(apply.job());
      case Request.FindJobs find when find.ids().isEmpty() -> find.names();
      case Request.CheckQueues check -> List.of(check.job());
      case Request.SealJobs seal -> seal.jobs();
      case Request.ReadUnchecked read -> read.names();
      case Request.ReadSuccessors read -> read.names();
      case Request.ReadWaits read -> read.names();
      case Request.ReadTraces read -> read.jobs();
      case Request.CancelJob cancel when cancel.lane() < lanes.size() ->
          List.of(JobRef.named(lanes.get(cancel.lane()), cancel.job()));
      case Request.Deliver mail -> mail.letters().stream().flatMap(Letter::jobs).toList();
      default -> List.of();
    };
  }
}
