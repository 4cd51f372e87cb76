package dev.allot.gateway.lane;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.allot.api.AuditAction;
import dev.allot.api.Lanes;
import dev.allot.api.Sender;
import dev.allot.api.Times;
import dev.allot.lane.Lane;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.Revision;
import dev.allot.view.Setbacks;
import dev.allot.view.ShardRestore;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what a revision changes, as records of the audit log. */
public final class ConfigDiff {
  private final PoolConfig before;
  private final PoolConfig after;
  private final AuditStamp stamp;
  private final List<AuditRecord> records = new ArrayList<>();

  private ConfigDiff(PoolConfig before, PoolConfig after, AuditStamp stamp) {
    this.before = before;
    this.after = after;
    this.stamp = stamp;
  }

  /** The revision with its records. */
  public static Revision recorded(PoolConfig poolConfig, Revision parts, AuditStamp stamp) {
    ConfigDiff diff = new ConfigDiff(poolConfig, poolConfig.revise(0, parts), stamp);
    diff.settings();
    diff.tokens();
    diff.cordons();
    diff.restores();
    diff.pause();
    if (parts.lostDisk() != null) {
      diff.add(AuditAction.DISK_FORGET, "", Member.diskName(parts.lostDisk().disk()), "");
    }
    if (parts.lanes() != null) {
      diff.lanes("", poolConfig.toLanes().lanes(), diff.after.toLanes().lanes());
    }
    return parts.withAudit(diff.bounded());
  }

  private List<AuditRecord> bounded() {
    int most = AuditStamp.IDS_PER_CALL - 1;
    if (records.size() <= most) {
      return List.copyOf(records);
    }
    AuditRecord rest =
        AuditRecord.ofPool(
            stamp.plus(most),
            AuditAction.LANE_CHANGE,
            "",
            "and " + (records.size() - most) + " more changes");
    return Stream.concat(records.stream().limit(most), Stream.of(rest)).toList();
  }

  private void settings() {
    if (before.level() != after.level()) {
      add(AuditAction.POOL_UPGRADE, "", "", "level " + before.level() + " to " + after.level());
    }
    if (before.retentionMs() != after.retentionMs()) {
      add(
          AuditAction.RETENTION_CHANGE,
          "",
          "",
          Times.format(before.retentionMs()) + " to " + Times.format(after.retentionMs()));
    }
    if (!before.adminTokenHash().equals(after.adminTokenHash())) {
      add(AuditAction.TOKEN_REPLACE, "", Sender.ADMIN.name(), "");
    }
  }

  private void tokens() {
    Map<String, PoolConfig.TeamToken> earlier =
        Maps.uniqueIndex(before.tokens(), PoolConfig.TeamToken::name);
    List<PoolConfig.TeamToken> amended = new ArrayList<>();
    for (PoolConfig.TeamToken token : after.joinTokens()) {
      PoolConfig.TeamToken was = earlier.get(token.name());
      if (was != null && was.join() != null && was.hash().equals(token.hash())) {
        amended.addAll(List.of(was, token));
        onlyIn(requireNonNull(token.join()).revoked(), was.join().revoked())
            .forEach(
                disk ->
                    add(
                        AuditAction.WORKER_REVOKE,
                        "",
                        "disk " + Member.diskName(disk),
                        "joined by " + token.name()));
      }
    }
    onlyIn(before.tokens(), after.tokens())
        .filter(token -> !amended.contains(token))
        .forEach(token -> add(AuditAction.TOKEN_REVOKE, token.lane(), token.name(), ""));
    onlyIn(after.tokens(), before.tokens())
        .filter(token -> !amended.contains(token))
        .forEach(
            token -> add(AuditAction.TOKEN_CREATE, token.lane(), token.name(), describe(token)));
  }

  private static String describe(PoolConfig.TeamToken token) {
    return Joiner.on(", ")
        .skipNulls()
        .join(
            token.readOnly() ? "read-only" : null,
            token.join() == null ? null : token.join().bounds().describe(),
            token.account() == null ? null : "account " + token.account(),
            token.expiresAtMs() == null
                ? null
                : "expires "
                    + LocalDateTime.ofEpochSecond(token.expiresAtMs() / 1000, 0, ZoneOffset.UTC)
                    + " UTC");
  }

  private void cordons() {
    before.cordons().stream()
        .filter(peer -> !after.cordons(peer))
        .forEach(
            peer ->
                add(
                    AuditAction.PEER_UNCORDON,
                    "",
                    peer.host(),
                    "disk " + Member.diskName(peer.disk())));
    after.cordons().stream()
        .filter(peer -> !before.cordons(peer))
        .forEach(
            peer ->
                add(
                    AuditAction.PEER_CORDON,
                    "",
                    peer.host(),
                    "disk " + Member.diskName(peer.disk())));
  }

  private void restores() {
    shards(
        AuditAction.RESTORE_BEGIN,
        onlyIn(after.restores(), before.restores()).filter(ShardRestore::pending));
    shards(
        AuditAction.RESTORE_FINISH,
        onlyIn(after.restores(), before.restores()).filter(each -> !each.pending()));
    shards(
        AuditAction.RESTORE_ABANDON,
        before.restores().stream()
            .filter(each -> each.pending() && !after.awaitsBackup(each.shard()))
            .filter(
                each -> after.restoredInEra(each.shard()) == before.restoredInEra(each.shard())));
  }

  private void pause() {
    Setbacks setbacks = after.setbacksOrNone();
    if (!before.awaitsResume() && after.awaitsResume()) {
      add(AuditAction.POOL_PAUSE, "", "", setbacks.unconfirmed().getFirst().describe());
    } else if (before.awaitsResume() && !after.awaitsResume()) {
      add(
          AuditAction.POOL_RESUME,
          "",
          "",
          Joiner.on(", ")
              .skipNulls()
              .join(
                  setbacks.firstJobId() == null
                      ? null
                      : "first job id " + setbacks.firstJobId().id(),
                  setbacks.attemptsSkipped() == before.setbacksOrNone().attemptsSkipped()
                      ? null
                      : "min fence " + (setbacks.attemptsSkipped() + 1)));
    }
  }

  private void shards(AuditAction action, Stream<ShardRestore> restores) {
    List<Integer> shards = restores.map(ShardRestore::shard).toList();
    if (!shards.isEmpty()) {
      add(
          action,
          "",
          "",
          shards.size() == after.shardCount()
              ? "all shards"
              : "shard " + Joiner.on(", ").join(shards));
    }
  }

  private void lanes(String prefix, Map<String, Lanes.Node> old, Map<String, Lanes.Node> next) {
    for (String name : Sets.union(old.keySet(), next.keySet())) {
      Lanes.Node was = old.get(name);
      Lanes.Node is = next.get(name);
      String detail = is == null ? "" : describe(was, is);
      if (is == null) {
        add(AuditAction.LANE_REMOVE, prefix + name, "", "");
      } else if (!detail.isEmpty()) {
        add(
            was == null ? AuditAction.LANE_ADD : AuditAction.LANE_CHANGE,
            prefix + name,
            "",
            detail);
      }
      lanes(
          prefix + name + "/",
          was == null ? Map.of() : was.children(),
          is == null ? Map.of() : is.children());
    }
  }

  private static String describe(Lanes.@Nullable Node was, Lanes.Node is) {
    Map<String, Object> old = was == null ? Map.of() : was.settings();
    Map<String, Object> next = is.settings();
    return Sets.union(old.keySet(), next.keySet()).stream()
        .filter(setting -> !Objects.equals(old.get(setting), next.get(setting)))
        .map(
            setting ->
                setting
                    + (was == null ? " " : " " + old.getOrDefault(setting, "unset") + " to ")
                    + next.getOrDefault(setting, "unset"))
        .collect(Collectors.joining(", "));
  }

  private static <T> Stream<T> onlyIn(List<T> some, List<T> others) {
    Set<T> known = new HashSet<>(others);
    return some.stream().filter(each -> !known.contains(each));
  }

  private void add(AuditAction action, String path, String subject, String detail) {
    Lane lane = after.lanes().open(path);
    if (lane == null) {
      lane = requireNonNullElse(before.lanes().open(path), before.lanes().get(Lane.ROOT));
    }
    records.add(AuditRecord.of(stamp.plus(records.size()), action, lane, subject, detail));
  }
}
