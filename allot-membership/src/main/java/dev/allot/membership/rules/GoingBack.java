package dev.allot.membership.rules;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.allot.api.AuditAction;
import dev.allot.api.Sender;
import dev.allot.api.Setback;
import dev.allot.view.AgreedView;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.Setbacks;
import dev.allot.view.ShardTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a view must record if it takes the pool back in time. The pause is in the same decree, so no
 * owner can serve a shard that went back without knowing of it.
 *
 * @param table that of the new view
 * @param forced whether the view is made without a quorum
 */
record GoingBack(
    AgreedView base,
    ShardTable table,
    long epoch,
    long wallMs,
    boolean afterRefound,
    boolean forced) {
  /** It applies after the decree's other changes, which have made that configuration. */
  Optional<ConfigAmendment> revision(PoolConfig poolConfig, List<ConfigAmendment> others, long id) {
    List<Integer> shards =
        IntStream.range(0, table.count())
            .filter(
                shard ->
                    refounds() || (table.set(shard).forced() && table.set(shard).term() == epoch))
            .boxed()
            .toList();
    if (shards.isEmpty() && !forced) {
      return Optional.empty();
    }
    Revision revision =
        shards.isEmpty()
            ? Revision.EMPTY
            : poolConfig.revisionToOldDisks(shards, base.pool(), epoch, wallMs);
    Setbacks next = poolConfig.setbacksOrNone();
    for (Setback setback : setbacks(poolConfig, shards)) {
      next = next.plus(setback);
    }
    revision = revision.with(next).withAudit(notes(poolConfig, next, others, id));
    return Optional.of(new ConfigAmendment.Revised(poolConfig.revision(), id, revision));
  }

  /** Whether no earlier view has told the shards of the refound. */
  private boolean refounds() {
    return afterRefound
        && base.poolConfig().restores().stream().noneMatch(each -> each.backup() == base.pool());
  }

  private List<Setback> setbacks(PoolConfig poolConfig, List<Integer> shards) {
    if (refounds()) {
      return List.of(new Setback(Setback.Cause.REFOUND, List.of(), lastDateMs(), wallMs));
    }
    List<Setback> setbacks = new ArrayList<>();
    if (forced) {
      setbacks.add(new Setback(Setback.Cause.RECOVER, List.of(), lastDateMs(), wallMs));
    }
    // A refill has recorded its own.
    List<Integer> old = shards.stream().filter(shard -> !poolConfig.awaitsBackup(shard)).toList();
    if (!old.isEmpty()) {
      setbacks.add(new Setback(Setback.Cause.RECOVER_SHARD, old, null, wallMs));
    }
    return setbacks;
  }

  /** The last that the old view bears. Nothing that its disks have lost came before. */
  private @Nullable Long lastDateMs() {
    return Streams.concat(
            base.members().stream().map(Member::sinceMs),
            base.gone().stream().map(Member::sinceMs),
            base.poolConfig().audit().stream().map(entry -> entry.stamp().atMs()))
        .filter(dateMs -> dateMs > 0 && dateMs <= wallMs)
        .max(Long::compare)
        .orElse(null);
  }

  /** A force has left its caller's record in the decree. A refound has no caller. */
  private List<AuditRecord> notes(
      PoolConfig before, Setbacks after, List<ConfigAmendment> others, long id) {
    ConfigAmendment.AuditNoted force =
        Iterables.getLast(Iterables.filter(others, ConfigAmendment.AuditNoted.class), null);
    AuditStamp stamp =
        force == null
            ? new AuditStamp(Sender.OPERATOR, wallMs, id >>> 2)
            : force.entry().stamp().plus(1);
    return before.awaitsResume() || after.unconfirmed().isEmpty()
        ? List.of()
        : List.of(
            AuditRecord.ofPool(
                stamp, AuditAction.POOL_PAUSE, "", after.unconfirmed().getFirst().describe()));
  }
}
