package dev.allot.view;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.Since;
import dev.allot.lane.LaneTree;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * New values for some parts of the {@link PoolConfig}. A part that is null stays as it is.
 *
 * @param addedTokens in place of all the tokens, as every worker is sent each revision
 */
public record Revision(
    LaneTree.@Nullable Change lanes,
    @Nullable List<PoolConfig.TeamToken> tokens,
    @Nullable String adminTokenHash,
    @Nullable Long retentionMs,
    @Nullable List<Member> cordons,
    @Nullable LostDisk lostDisk,
    @Nullable Integer level,
    ShardRestore.@Nullable Step restore,
    List<AuditRecord> audit,
    @Since(7) @Nullable Setbacks setbacks,
    @Since(8) @Nullable List<PoolConfig.TeamToken> addedTokens) {
  /** It only takes a number, so that no change which was made for the last one can apply. */
  public static final Revision EMPTY = new Revision(null, null, null, null, null);

  public Revision {
    audit = requireNonNullElse(audit, List.of());
  }

  /** An operator's word that a disk is lost, given in that epoch. The view acts on it. */
  public record LostDisk(long disk, long epoch) {}

  public Revision(
      LaneTree.@Nullable Change lanes,
      @Nullable List<PoolConfig.TeamToken> tokens,
      @Nullable String adminTokenHash,
      @Nullable Long retentionMs,
      @Nullable List<Member> cordons) {
    this(
        lanes,
        tokens,
        adminTokenHash,
        retentionMs,
        cordons,
        null,
        null,
        null,
        List.of(),
        null,
        null);
  }

  public static Revision forgetting(LostDisk lost, List<Member> cordons) {
    return new Revision(null, null, null, null, cordons, lost, null, null, List.of(), null, null);
  }

  public static Revision ofLanes(LaneTree.Change lanes) {
    return new Revision(lanes, null, null, null, null);
  }

  public static Revision ofTokens(List<PoolConfig.TeamToken> tokens) {
    return new Revision(null, tokens, null, null, null);
  }

  public static Revision ofAdminToken(String hash) {
    return new Revision(null, null, hash, null, null);
  }

  public static Revision ofCordons(List<Member> cordons) {
    return new Revision(null, null, null, null, cordons);
  }

  public static Revision ofLevel(int level) {
    return new Revision(null, null, null, null, null, null, level, null, List.of(), null, null);
  }

  public static Revision ofRestore(ShardRestore.Step step) {
    return new Revision(null, null, null, null, null, null, null, step, List.of(), null, null);
  }

  public Revision withAudit(List<AuditRecord> records) {
    return new Revision(
        lanes,
        tokens,
        adminTokenHash,
        retentionMs,
        cordons,
        lostDisk,
        level,
        restore,
        records,
        setbacks,
        addedTokens);
  }

  public Revision with(@Nullable Setbacks next) {
    return new Revision(
        lanes,
        tokens,
        adminTokenHash,
        retentionMs,
        cordons,
        lostDisk,
        level,
        restore,
        audit,
        next,
        addedTokens);
  }

  /** The same change of that configuration, without the tokens that stay if it only adds some. */
  public Revision briefFor(PoolConfig before) {
    int kept = before.tokens().size();
    if (before.level() < 8
        || tokens == null
        || tokens.size() <= kept
        || !tokens.subList(0, kept).equals(before.tokens())) {
      return this;
    }
    List<PoolConfig.TeamToken> added = List.copyOf(tokens.subList(kept, tokens.size()));
    return new Revision(
        lanes,
        null,
        adminTokenHash,
        retentionMs,
        cordons,
        lostDisk,
        level,
        restore,
        audit,
        setbacks,
        added);
  }

  List<PoolConfig.TeamToken> tokensAfter(List<PoolConfig.TeamToken> before) {
    return addedTokens == null
        ? requireNonNullElse(tokens, before)
        : Stream.concat(before.stream(), addedTokens.stream()).toList();
  }
}
