package dev.allot.view;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Built;
import dev.allot.api.Lanes;
import dev.allot.api.Setback;
import dev.allot.api.Since;
import dev.allot.api.Times;
import dev.allot.env.Release;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.ledger.Mint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.immutables.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The part of the view that says who may use how much.
 *
 * @param revision counts the changes to anything but the mint
 * @param recentChanges the ids of the last few of them
 * @param retentionMs how long shards keep results and keys
 * @param cordons the peers that start nothing new, each with its latest disk and node id. A cordon
 *     outlasts the member, so a peer that restarts or comes back from repair is still under it.
 * @param level of the formats that peers may send and store; see {@link Release}
 * @param audit the latest records of the audit log, which a shard may not have yet
 * @param restores of each shard, the last from a backup and the last from old disks
 * @param hasFileStore true once a peer has found or made the pool's mark in a file store
 * @param wrappedKeys the keys that have sealed stored secrets, encrypted by the present pool keys
 */
@Value.Builder
@Built
public record PoolConfig(
    LaneTree lanes,
    Mint mint,
    String adminTokenHash,
    List<TeamToken> tokens,
    long revision,
    List<Long> recentChanges,
    long retentionMs,
    List<Member> cordons,
    int level,
    List<AuditRecord> audit,
    List<ShardRestore> restores,
    @Since(6) @Nullable Boolean hasFileStore,
    @Since(6) @Nullable HeldBackups backups,
    @Since(6) @Nullable List<String> wrappedKeys,
    @Since(7) @Nullable Setbacks setbacks) {
  private static final int CHANGES_REMEMBERED = 64;
  private static final int MOST_AUDIT_RECORDS = 1_000;
  private static final long START_OF_2026_MS = 1_767_225_600_000L;
  private static final long LEAST_SKIP = 1_000;
  public static final int MOST_SKIPPED = 2_000_000_000;
  private static final long DEFAULT_RETENTION_MS = Lanes.DEFAULT_RETENTION.toMillis();

  /**
   * A token for a subtree of lanes, or for all if the path is empty. Only its hex SHA-256 is kept.
   *
   * @param sinceFormat4 it is too new to have sent a task whose result has only a token's name
   */
  public record TeamToken(
      String name,
      String lane,
      String hash,
      boolean readOnly,
      @Nullable Long expiresAtMs,
      @Nullable String account,
      boolean sinceFormat4,
      @Since(7) @Nullable JoinTerms join) {
    public TeamToken joining(JoinTerms terms) {
      return new TeamToken(name, lane, hash, readOnly, expiresAtMs, account, sinceFormat4, terms);
    }

    public boolean expiredAt(long wallMs) {
      return expiresAtMs != null && wallMs >= expiresAtMs;
    }
  }

  /**
   * Data format 1 has no retention, format 2 no cordons, and format 4 no level, audit or restores.
   */
  public PoolConfig {
    retentionMs = retentionMs == 0 ? DEFAULT_RETENTION_MS : retentionMs;
    cordons = requireNonNullElse(cordons, List.of());
    audit = requireNonNullElse(audit, List.of());
    restores = requireNonNullElse(restores, List.of());
    level = Math.max(level, Release.FIRST_LEVEL);
  }

  public static PoolConfig founding(
      Lanes lanes,
      String adminTokenHash,
      int shards,
      int slots,
      int level,
      RandomGenerator random) {
    LaneTree empty = LaneTree.empty();
    return new PoolConfig(
        empty.with(empty.complete(empty.changeTo(lanes, shards), random, _ -> true)),
        Mint.founding(shards, slots),
        adminTokenHash,
        List.of(),
        0,
        List.of(),
        requireNonNullElse(retentionMsIn(lanes), DEFAULT_RETENTION_MS),
        List.of(),
        level,
        List.of(),
        List.of(),
        null,
        null,
        null,
        null);
  }

  /** This configuration for another pool, in which nothing has been minted or restored yet. */
  public PoolConfig forNewPool(int newLevel) {
    int skipped = IntStream.range(0, shardCount()).map(this::attemptsSkipped).max().orElse(0);
    Mint none = new Mint(0, Collections.nCopies(shardCount(), 0L));
    return copy()
        .mint(none)
        .recentChanges(List.of())
        .level(newLevel)
        .restores(List.of())
        .backups(backups == null ? null : backups.withNewestSaved())
        .setbacks(setbacksOrNone().skippingAtLeast(skipped))
        .build();
  }

  public HeldBackups heldBackups() {
    return requireNonNullElse(backups, HeldBackups.NONE);
  }

  public Setbacks setbacksOrNone() {
    return requireNonNullElse(setbacks, Setbacks.NONE);
  }

  public Setbacks setbacksWith(Setback setback) {
    return setbacksOrNone().plus(setback);
  }

  /** Whether the pool has gone back in time, and starts nothing until its operator says so. */
  public boolean awaitsResume() {
    return !setbacksOrNone().unconfirmed().isEmpty();
  }

  public boolean pauses(int lane) {
    return awaitsResume() || lanes.pauseOn(lane) != null;
  }

  /** The era that the shard's last finished restore began, or 0. */
  public long restoredInEra(int shard) {
    return restores.stream()
        .filter(restore -> restore.shard() == shard)
        .mapToLong(ShardRestore::era)
        .max()
        .orElse(0);
  }

  /** Begins an era, at that epoch or later, in which these shards go on from old disks. */
  public Revision revisionToOldDisks(List<Integer> shards, long pool, long epoch, long wallMs) {
    long first = Math.max(epoch, lanes.epochOfEra() + 1);
    long era = lanes.recoveredIn(first).version();
    List<ShardRestore> listed = new ArrayList<>(restores);
    for (int shard : shards) {
      // The first stays, as a shard that has not served since its restore would delete those rows.
      restores.stream()
          .filter(each -> each.shard() == shard && !each.pending())
          .skip(1)
          .forEach(listed::remove);
      listed.add(finishedRestore(shard, pool, era, wallMs));
    }
    return Revision.ofRestore(new ShardRestore.Step(List.copyOf(listed), Map.of(), first));
  }

  /**
   * Only a clock tells two restores of one backup apart, so attempts skip a number for each second.
   * No task has been tried that often.
   */
  public ShardRestore finishedRestore(int shard, long backup, long era, long wallMs) {
    long skipped =
        Math.max((wallMs - START_OF_2026_MS) / 1000, attemptsSkipped(shard) + LEAST_SKIP);
    return new ShardRestore(shard, backup, era, Math.clamp(skipped, 0, MOST_SKIPPED));
  }

  /** See {@link ShardRestore#attemptsSkipped}. */
  public int attemptsSkipped(int shard) {
    return restores.stream()
        .filter(restore -> restore.shard() == shard)
        .mapToInt(restore -> requireNonNullElse(restore.attemptsSkipped(), 0))
        .reduce(setbacksOrNone().attemptsSkipped(), Math::max);
  }

  /** The latest from a backup, if it has had any. That is listed first. */
  public @Nullable ShardRestore restoreOf(int shard) {
    return restores.stream().filter(restore -> restore.shard() == shard).findFirst().orElse(null);
  }

  public boolean awaitsBackup(int shard) {
    ShardRestore restore = restoreOf(shard);
    return restore != null && restore.pending();
  }

  private static @Nullable Long retentionMsIn(Lanes valid) {
    return valid.retention() == null
        ? null
        : requireNonNull(Times.parse(valid.retention())).toMillis();
  }

  public int shardCount() {
    return mint.mintedMs().size();
  }

  /** A join token opens no call of the API, so it is not found. */
  public @Nullable TeamToken token(String hash) {
    return tokens.stream()
        .filter(token -> token.hash().equals(hash) && token.join() == null)
        .findFirst()
        .orElse(null);
  }

  public List<TeamToken> joinTokens() {
    return tokens.stream().filter(token -> token.join() != null).toList();
  }

  /** For {@code Shape.fence}: the deepest lane of a join token that holds this one, if any. */
  public static @Nullable String fenceOf(String lane, List<TeamToken> joinTokens) {
    return joinTokens.stream()
        .map(TeamToken::lane)
        .filter(fence -> !fence.isEmpty() && Lane.within(lane, fence))
        .max(Comparator.comparingInt(String::length))
        .orElse(null);
  }

  public boolean cordons(Member peer) {
    return cordons.stream().anyMatch(peer::samePeerAs);
  }

  /**
   * The lane file that is in force. It names the retention, which a file without one would keep.
   */
  public Lanes toLanes() {
    return new Lanes(lanes.toLanes().lanes(), Times.format(retentionMs));
  }

  /**
   * What applying a valid lane file changes. A token ends with its lane, or it would let its holder
   * into a later lane of the same name.
   */
  public Revision revisionTo(Lanes wanted, RandomGenerator random, IntPredicate inReach) {
    LaneTree.Change change = lanes.complete(lanes.changeTo(wanted, shardCount()), random, inReach);
    LaneTree next = lanes.with(change);
    List<TeamToken> kept =
        tokens.stream()
            .filter(
                token ->
                    token.lane().isEmpty()
                        || (lanes.open(token.lane()) != null && next.open(token.lane()) != null))
            .toList();
    return new Revision(
        change, kept.equals(tokens) ? null : kept, null, retentionMsIn(wanted), null);
  }

  /** Returns this very object if the amendment changes nothing. */
  public PoolConfig amend(ConfigAmendment amendment, int slots) {
    return switch (amendment) {
      case ConfigAmendment.Minted(Mint next) when next.round() == mint.round() + 1 ->
          copy().mint(next).build();
      case ConfigAmendment.Revised change when change.fromRevision() == revision ->
          revise(change.id(), change.parts());
      case ConfigAmendment.CordonsMoved(List<Member> moved) -> copy().cordons(moved).build();
      case ConfigAmendment.AuditNoted(AuditRecord entry) -> withAudit(auditWith(List.of(entry)));
      case ConfigAmendment.AuditArchived(List<AuditStamp> stamps) -> {
        Set<AuditStamp> archived = Set.copyOf(stamps);
        yield withAudit(audit.stream().filter(entry -> !archived.contains(entry.stamp())).toList());
      }
      case ConfigAmendment.FileStoreTaken _ when hasFileStore == null -> withFileStore(backups);
      case ConfigAmendment.BackupRead(long after, long id) when after == heldBackups().count() ->
          withFileStore(heldBackups().withNewest(id));
      case ConfigAmendment.BackupSaved(long id)
          when id == heldBackups().newest() && id != heldBackups().saved() ->
          withFileStore(heldBackups().withNewestSaved());
      case ConfigAmendment.BackupsReleased _ when heldBackups().any() ->
          withFileStore(new HeldBackups(heldBackups().count(), 0, 0));
      case ConfigAmendment.KeysWrapped(List<String> before, List<String> after)
          when before.equals(wrappedKeysOrNone()) ->
          copy().wrappedKeys(after).build();
      case ConfigAmendment.Leap(int steps) -> withLanes(lanes.leap(steps), steps);
      case ConfigAmendment.Recovered(long epoch) -> withLanes(lanes.recoveredIn(epoch), 1);
      case ConfigAmendment.MintRound old -> amend(StoredInputs.outcome(old, mint, slots), slots);
      case ConfigAmendment.Revise old -> amend(StoredInputs.outcome(old, this), slots);
      default -> this;
    };
  }

  private PoolConfig withFileStore(@Nullable HeldBackups held) {
    return copy().hasFileStore(true).backups(held).build();
  }

  public List<String> wrappedKeysOrNone() {
    return requireNonNullElse(wrappedKeys, List.of());
  }

  private PoolConfig withAudit(List<AuditRecord> next) {
    return next.equals(audit) ? this : copy().audit(next).build();
  }

  private List<AuditRecord> auditWith(List<AuditRecord> more) {
    return Stream.concat(audit.stream(), more.stream())
        .skip(Math.max(0, audit.size() + more.size() - MOST_AUDIT_RECORDS))
        .toList();
  }

  private PoolConfig withLanes(LaneTree next, int revisions) {
    return copy().lanes(next).revision(revision + revisions).build();
  }

  /** The next revision. The id is that of the change. */
  public PoolConfig revise(long id, Revision parts) {
    LaneTree tree = parts.lanes() == null ? lanes : lanes.with(parts.lanes());
    ShardRestore.Step restore = parts.restore();
    return new PoolConfig(
        restore == null || restore.epoch() == 0 ? tree : tree.recoveredIn(restore.epoch()),
        restore == null ? mint : mint.plus(restore.mintedMs()),
        requireNonNullElse(parts.adminTokenHash(), adminTokenHash),
        parts.tokensAfter(tokens),
        revision + 1,
        Stream.concat(Stream.of(id), recentChanges.stream()).limit(CHANGES_REMEMBERED).toList(),
        requireNonNullElse(parts.retentionMs(), retentionMs),
        requireNonNullElse(parts.cordons(), cordons),
        requireNonNullElse(parts.level(), level),
        auditWith(parts.audit()),
        restore == null ? restores : restore.shards(),
        hasFileStore,
        backups,
        wrappedKeys,
        parts.setbacks() == null ? setbacks : parts.setbacks());
  }

  private PoolConfigBuilder copy() {
    return new PoolConfigBuilder().from(this);
  }
}
