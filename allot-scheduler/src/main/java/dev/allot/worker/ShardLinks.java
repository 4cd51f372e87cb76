package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.routing.Router;
import dev.allot.task.Obstacle;
import dev.allot.task.Offer;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import dev.allot.view.ShardTable;
import dev.allot.view.View;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's links to the shards. It gathers each shard's news into one report. */
final class ShardLinks {
  /** Half of the stall that held tasks bridge, so the other half is still bridged. */
  private static final long LINGER_MS = 10;

  private final Loop loop;
  private final Router router;
  private final Function<ShardLink, @Nullable Offer> offerWith;
  private ShardTable known;
  private final Map<Integer, ShardLink> links = new LinkedHashMap<>();
  private final Set<ShardLink> withNews = new LinkedHashSet<>();
  private boolean sending;
  private Loop.@Nullable Timer linger;
  private int lingering;

  ShardLinks(Loop loop, Router router, Function<ShardLink, @Nullable Offer> offerWith) {
    this.loop = loop;
    this.router = router;
    this.offerWith = offerWith;
    known = router.view().shards();
  }

  /** Whether any shard's term has changed since the last call. */
  boolean sawNewTerm() {
    ShardTable before = known;
    known = router.view().shards();
    return IntStream.range(0, before.count())
        .anyMatch(shard -> before.set(shard).term() != known.set(shard).term());
  }

  ShardLink to(int shard) {
    return links.computeIfAbsent(shard, _ -> new ShardLink(shard, termOf(shard)));
  }

  void finish(ShardLink link, Outcome outcome) {
    link.ended(outcome, loop.nowMs());
    tell(link);
  }

  /**
   * Each report costs a commit on three disks. So an outcome waits for others, as long as the
   * worker holds more tasks to go on with than it has outcomes waiting.
   */
  void finishRun(ShardLink link, Outcome outcome, int heldTasks) {
    if (++lingering >= heldTasks) {
      finish(link, outcome);
      return;
    }
    link.ended(outcome, loop.nowMs());
    withNews.add(link);
    if (linger == null) {
      linger = loop.afterMs(LINGER_MS, this::sendSoon);
    }
  }

  void giveBack(ShardLink link, TaskRef task, long claim, @Nullable Obstacle obstacle) {
    finish(link, Outcome.givenBack(task, claim, null, obstacle));
  }

  void report(ShardLink link, OwnerMessage.Progress progress) {
    link.report(progress);
    tell(link);
  }

  void resend() {
    for (ShardLink link : links.values()) {
      if (!link.idle()) {
        link.resend(termOf(link.shard), loop.nowMs());
        tell(link);
        askToAdopt(link);
      }
    }
  }

  void askToAdopt(ShardLink link) {
    OwnerMessage.Adopt request = link.adoptionRequest();
    if (request != null) {
      router.send(router.ownerOf(link.shard), request);
    }
  }

  void answered(ShardLink link, long claim) {
    link.answered(claim);
    tell(link);
  }

  /** Gives up all that is worth a wait, which is what has run long and was not ended for a stop. */
  void leaveTo(Orphans orphans) {
    View view = router.view();

    for (ShardLink link : links.values()) {
      for (Execution run : List.copyOf(link.executions.values())) {
        boolean waitedFor =
            view.poolConfig().lanes().lostAfterMsOf(run.lane()) > 0
                && loop.nowMs() - run.arrivedAtMs >= OwnerMessage.Orphan.LEAST_RUN_MS;
        if (run.started()
            && !run.run().interrupted()
            && (waitedFor || orphans.kept.has(link.shard, run.assignment.claim()))) {
          link.executions.remove(run.assignment.claim());
          orphans.keep(run);
        }
      }
      for (Outcome outcome : link.unrecordedOutcomes()) {
        if (orphans.kept.has(link.shard, outcome.claim())
            || (outcome.startedAtMs() > 0
                && loop.wallMs() - outcome.startedAtMs() >= OwnerMessage.Orphan.LEAST_RUN_MS)) {
          orphans.keep(link.shard, outcome);
        }
      }
    }
  }

  boolean idle() {
    return links.values().stream().allMatch(ShardLink::idle);
  }

  boolean allRecorded() {
    return links.values().stream().allMatch(ShardLink::allRecorded);
  }

  List<Execution> executions() {
    return links.values().stream().flatMap(link -> link.executions.values().stream()).toList();
  }

  private void tell(ShardLink link) {
    withNews.add(link);
    sendSoon();
  }

  private void sendSoon() {
    if (!sending) {
      sending = true;
      loop.atEndOfTurn(this::sendReports);
    }
  }

  private void sendReports() {
    sending = false;
    lingering = 0;
    if (linger != null) {
      linger.cancel();
      linger = null;
    }
    for (ShardLink link : withNews) {
      OwnerMessage.Report report = link.takeReport(offerWith.apply(link));
      if (report != null) {
        router.send(router.ownerOf(link.shard), report);
      }
    }
    withNews.clear();
  }

  private long termOf(int shard) {
    return router.view().shards().set(shard).term();
  }
}
