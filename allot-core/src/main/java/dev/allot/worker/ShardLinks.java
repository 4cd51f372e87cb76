package dev.allot.worker;

import dev.allot.env.Loop;
import dev.allot.routing.Router;
import dev.allot.task.Outcome;
import dev.allot.task.OwnerMessage;
import dev.allot.task.TaskRef;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A worker's links to the shards. It sends each shard's news in one report at the end of a turn.
 */
final class ShardLinks {
  private final Loop loop;
  private final Router router;
  private final Runnable afterReports;
  private final Map<Integer, ShardLink> links = new LinkedHashMap<>();
  private final Set<ShardLink> withNews = new LinkedHashSet<>();

  ShardLinks(Loop loop, Router router, Runnable afterReports) {
    this.loop = loop;
    this.router = router;
    this.afterReports = afterReports;
  }

  ShardLink to(int shard) {
    return links.computeIfAbsent(shard, _ -> new ShardLink(shard, termOf(shard)));
  }

  void finish(ShardLink link, Outcome outcome) {
    link.ended(outcome, loop.nowMs());
    tell(link);
  }

  void giveBack(ShardLink link, TaskRef task, long claim) {
    finish(link, Outcome.givenBack(task, claim));
  }

  void confirm(ShardLink link, long claim) {
    link.confirm(claim);
    tell(link);
  }

  void resend() {
    for (ShardLink link : links.values()) {
      if (!link.idle()) {
        link.resend(termOf(link.shard), loop.nowMs());
        tell(link);
      }
    }
  }

  boolean idle() {
    return links.values().stream().allMatch(ShardLink::idle);
  }

  List<Execution> executions() {
    return links.values().stream().flatMap(link -> link.executions.values().stream()).toList();
  }

  private void tell(ShardLink link) {
    if (withNews.isEmpty()) {
      loop.atEndOfTurn(this::sendReports);
    }
    withNews.add(link);
  }

  private void sendReports() {
    for (ShardLink link : withNews) {
      OwnerMessage.Report report = link.takeReport();
      if (report != null) {
        router.send(router.ownerOf(link.shard), report);
      }
    }
    withNews.clear();
    afterReports.run();
  }

  private long termOf(int shard) {
    return router.view().shards().set(shard).term();
  }
}
