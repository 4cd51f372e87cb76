package dev.allot.gateway.pool;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.allot.api.ApiException;
import dev.allot.api.AuditAction;
import dev.allot.api.AuditPage;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.Gather;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.audit.AuditFilter;
import dev.allot.shard.audit.AuditRows;
import dev.allot.view.AuditRecord;
import dev.allot.view.AuditStamp;
import dev.allot.view.View;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the audit log from the shards and the configuration. */
public final class AuditReader {
  private static final int MOST_ENTRIES = 1_000;
  private static final Pattern CURSOR = Pattern.compile("([0-9a-f]{16})([0-9a-f]{16})");

  private final Loop loop;
  private final RpcClient rpc;
  private final FreshViews fresh;

  public AuditReader(Loop loop, RpcClient rpc, FreshViews fresh) {
    this.loop = loop;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void read(AuditFilter filter, @Nullable String after, Reply<AuditPage> reply) {
    String action = filter.query().action();
    List<String> words = Stream.of(AuditAction.values()).map(AuditAction::word).toList();
    if (action != null && words.stream().noneMatch(word -> AuditAction.covers(action, word))) {
      throw ApiException.invalid(
          "action: must be one of " + String.join(", ", words) + ", or the part before a dot");
    }
    AuditStamp from = after == null ? new AuditStamp("", filter.sinceMs(), 0) : parse(after);
    // The configuration comes first, as a record leaves it only for a shard.
    fresh.then(reply, view -> read(view, filter, from, reply));
  }

  private void read(View view, AuditFilter filter, AuditStamp from, Reply<AuditPage> reply) {
    LaneTree lanes = view.poolConfig().lanes();
    NavigableMap<AuditStamp, AuditRecord> found = new TreeMap<>(AuditStamp.ORDER);
    NavigableSet<AuditStamp> horizons = new TreeSet<>(AuditStamp.ORDER);
    Consumer<AuditRows.Part> take =
        part -> {
          part.records().forEach(entry -> found.put(entry.stamp(), entry));
          Optional.ofNullable(part.horizon()).ifPresent(horizons::add);
          while (found.size() > MOST_ENTRIES) {
            found.pollLastEntry();
            horizons.add(found.lastKey());
          }
        };
    take.accept(
        new AuditRows.Part(
            view.poolConfig().audit().stream()
                .filter(
                    entry ->
                        AuditStamp.ORDER.compare(entry.stamp(), from) >= 0
                            && filter.matches(entry, lanes))
                .toList(),
            null));
    new Gather<>(rpc, Response.AuditRead.class, answer -> take.accept(answer.part()))
        .staggered(
            loop,
            questions(view, new Request.ReadAudit(lanes.version(), filter, from)),
            unreachable -> {
              Map<AuditStamp, AuditRecord> page =
                  horizons.isEmpty() ? found : found.headMap(horizons.first(), true);
              reply.ok(
                  new AuditPage(
                      page.values().stream().map(AuditRecord::toEntry).toList(),
                      horizons.isEmpty() ? null : cursorAt(horizons.first().plus(1)),
                      unreachable));
            });
  }

  /** A lane that has died may have been on any shard, but no team sees its records. */
  private static List<Gather.Question> questions(View view, Request.ReadAudit request) {
    if (!request.filter().ownLanesOnly()) {
      return Gather.everyShard(view, request);
    }
    List<Lane> leaves =
        view.poolConfig().lanes().leavesWithin(requireNonNull(request.filter().query().lane()));
    return Sets.union(Set.of(AuditRows.ARCHIVE), Gather.byShard(leaves).keySet()).stream()
        .map(shard -> new Gather.Question(shard, request))
        .toList();
  }

  private static String cursorAt(AuditStamp stamp) {
    return HexFormat.of().toHexDigits(stamp.atMs()) + HexFormat.of().toHexDigits(stamp.id());
  }

  private static AuditStamp parse(String cursor) {
    Matcher parts = CURSOR.matcher(cursor);
    if (!parts.matches()) {
      throw ApiException.invalid("after: this is no cursor of the audit log");
    }
    return new AuditStamp(
        "",
        HexFormat.fromHexDigitsToLong(parts.group(1)),
        HexFormat.fromHexDigitsToLong(parts.group(2)));
  }
}
