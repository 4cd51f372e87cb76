package dev.allot.dispatch;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkElementIndex;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.env.Trace;
import dev.allot.routing.Router;
import dev.allot.scheduler.StartDelay;
import dev.allot.scheduler.Vacancy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest load that each owner has reported, this one included. */
final class LoadTable {
  /** An owner that has been silent for this long is out of reach, and counts for nothing. */
  private static final long FRESH_MS = 4_000;

  private final Loop loop;
  private final Trace trace;
  private final Router router;
  private final Map<PeerId, Notice> notices = new LinkedHashMap<>();
  private final @Nullable Posted[] shards;
  private final Map<Integer, SilentShard> silent = new LinkedHashMap<>();

  record Notice(PeerId owner, DispatchMessage.LoadReport report, long heardAtMs) {}

  /** One shard's report. It outlives a change of owner, until the next owner reports. */
  static final class Posted {
    final ShardLoad load;
    final long heardAtMs;
    long freeMs;

    Posted(ShardLoad load, long heardAtMs) {
      this.load = load;
      this.heardAtMs = heardAtMs;
      freeMs = load.freeMs();
    }
  }

  LoadTable(Context context, Router router) {
    loop = context.loop();
    trace = context.trace();
    this.router = router;
    shards = new Posted[router.view().shards().count()];
  }

  void post(PeerId owner, DispatchMessage.LoadReport report, long ageMs) {
    Notice previous = notices.get(owner);
    if (!router.answers(owner)
        || (previous != null && previous.report.sequence() >= report.sequence())) {
      return;
    }
    if (!sound(owner, report)) {
      return;
    }
    long heardAtMs = loop.nowMs() - ageMs;
    notices.put(owner, new Notice(owner, report, heardAtMs));
    for (ShardLoad load : report.shards()) {
      if (router.ownerOf(load.shard()).equals(owner)) {
        shards[load.shard()] = new Posted(load, heardAtMs);
      }
    }
  }

  /** The shards of an owner that reports nonsense count as out of reach, and the others go on. */
  private boolean sound(PeerId owner, DispatchMessage.LoadReport report) {
    try {
      for (ShardLoad load : report.shards()) {
        checkElementIndex(load.shard(), shards.length);
      }
      report.lanes().forEach(lane -> checkArgument(lane.sound(), lane));
      return true;
    } catch (RuntimeException e) {
      trace.bug("the load report of " + owner + " is left out", e);
      return false;
    }
  }

  void viewChanged() {
    notices.keySet().removeIf(owner -> !router.answers(owner) || !router.owners().contains(owner));
  }

  void forgetStale() {
    long oldest = loop.nowMs() - FRESH_MS;
    notices.values().removeIf(notice -> notice.heardAtMs < oldest);

    for (int shard = 0; shard < shards.length; shard++) {
      Posted posted = shards[shard];
      if (posted != null && posted.heardAtMs < oldest) {
        shards[shard] = null;
        silent.put(shard, new SilentShard(shard, posted.load.spentMs()));
      }
    }
  }

  /** A peer that owns nothing hears no reports, so their end does not mean that shards are lost. */
  void stopListening() {
    Arrays.fill(shards, null);
    silent.clear();
  }

  List<SilentShard> silentShards() {
    return silent.values().stream().filter(each -> shards[each.shard()] == null).toList();
  }

  Collection<Notice> notices() {
    return notices.values();
  }

  @Nullable Posted shard(int shard) {
    return shards[shard];
  }

  List<Vacancy> vacancies() {
    List<Vacancy> all = new ArrayList<>();
    notices.values().forEach(notice -> all.addAll(notice.report().vacancies()));
    return all;
  }

  List<StartDelay> delays() {
    List<StartDelay> all = new ArrayList<>();
    notices
        .values()
        .forEach(each -> all.addAll(requireNonNullElse(each.report().delays(), List.of())));
    return all;
  }

  List<Trouble> troubles() {
    return notices.values().stream()
        .flatMap(notice -> notice.report().troubles().stream())
        .distinct()
        .toList();
  }

  boolean hasAllShards() {
    return shards().size() == shards.length;
  }

  List<Posted> shards() {
    List<Posted> known = new ArrayList<>(shards.length);
    for (Posted posted : shards) {
      if (posted != null) {
        known.add(posted);
      }
    }
    return known;
  }
}
