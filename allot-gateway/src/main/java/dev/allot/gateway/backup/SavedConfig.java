package dev.allot.gateway.backup;

import dev.allot.api.ApiException;
import dev.allot.api.Setback;
import dev.allot.api.Since;
import dev.allot.env.Release;
import dev.allot.gateway.lane.ConfigDiff;
import dev.allot.membership.consensus.Founding;
import dev.allot.shard.backup.BackupCodec;
import dev.allot.view.AuditStamp;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.ShardRestore;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state in a {@link BackupHead}. Its id is the backup's. */
public record SavedConfig(
    long id, long pool, long epoch, PoolConfig poolConfig, @Since(7) @Nullable Long takenAtMs) {
  /** Rows bear terms and eras, which are epochs, and the original may have gone on long since. */
  private static final long EPOCH_LEAP = 1_000_000;

  public static SavedConfig decode(byte[] state) {
    return BackupCodec.decode(state, SavedConfig.class, "state");
  }

  /** Its shards were read before it, and were no older than this. */
  public SavedConfig begunAt(long atMs) {
    return takenAtMs == null
        ? this
        : new SavedConfig(id, pool, epoch, poolConfig, Math.min(atMs, takenAtMs));
  }

  public String name() {
    return HexFormat.of().toHexDigits(id);
  }

  public Founding founding(Release release, AuditStamp stamp, RandomGenerator random) {
    if (poolConfig.level() > release.highestLevel()) {
      throw ApiException.invalid(
          "state: the backup is at level %d, and this peer runs %s"
              .formatted(poolConfig.level(), release));
    }
    // No older peer needs a lower level, at which the pool could not wait for its operator.
    PoolConfig first = poolConfig.forNewPool(release.highestLevel());
    Revision awaiting =
        awaitedBy(first, IntStream.range(0, first.shardCount()).boxed().toList())
            .with(
                first
                    .setbacksWith(
                        new Setback(Setback.Cause.RESTORE, List.of(), takenAtMs, stamp.atMs()))
                    .restoredAt(first.level() >= 8 ? stamp.atMs() : null));
    return new Founding.OnBackup(
        first.revise(id, ConfigDiff.recorded(first, awaiting, stamp)),
        epoch + random.nextLong(EPOCH_LEAP, 2 * EPOCH_LEAP));
  }

  /** What has these shards of a running pool wait for this backup. */
  Revision refilling(PoolConfig present, List<Integer> shards, long wallMs) {
    Setback setback =
        new Setback(
            Setback.Cause.REFILL, shards.stream().distinct().sorted().toList(), takenAtMs, wallMs);
    return awaitedBy(present, shards).with(shards.isEmpty() ? null : present.setbacksWith(setback));
  }

  private Revision awaitedBy(PoolConfig present, List<Integer> shards) {
    // An earlier restore stays behind the pending one, which may be given up.
    List<ShardRestore> all =
        Stream.concat(
                shards.stream().distinct().map(shard -> ShardRestore.awaiting(shard, id)),
                present.restores().stream()
                    .filter(each -> !each.pending() || !shards.contains(each.shard())))
            .toList();
    return Revision.ofRestore(new ShardRestore.Step(all, Map.of(), 0));
  }
}
