package dev.allot.gateway.forecast;

import dev.allot.api.Job;
import dev.allot.api.Reply;
import dev.allot.env.Loop;
import dev.allot.gateway.call.Gather;
import dev.allot.gateway.call.WholeViews;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.queue.QueueWork;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the whole pool's unfinished work when someone asks about a job, for all who ask. */
public final class Forecasts {
  private static final int MOST_QUEUES_OF_A_SHARD = 1_000;

  /** A reading serves for this long, and a millisecond more for each of its queues. */
  private static final long FRESH_MS = 1_000;

  /** A shard of some other lane that does not answer holds up the counts for no longer. */
  private static final long PATIENCE_MS = 500;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final WholeViews whole;
  private final List<Runnable> askers = new ArrayList<>();
  private @Nullable Forecast latest;
  private long freshUntilMs = Long.MIN_VALUE;
  private boolean reading;

  public Forecasts(Loop loop, Router router, RpcClient rpc, WholeViews whole) {
    this.whole = whole;
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
  }

  /** Answers with the same jobs, and their ends where those can be told. */
  public void addTo(List<Job> jobs, Consumer<List<Job>> answer) {
    Runnable asker = () -> answer.accept(jobs.stream().map(this::withEnd).toList());
    boolean overdue = reading && askers.isEmpty();
    if (overdue || loop.nowMs() < freshUntilMs || jobs.stream().noneMatch(Forecasts::underWay)) {
      asker.run();
      return;
    }
    askers.add(asker);
    if (!reading) {
      read();
    }
  }

  private static boolean underWay(Job job) {
    return job.unfinished() > 0 && job.succeeded() + job.failed() > 0;
  }

  private Job withEnd(Job job) {
    return latest == null || !underWay(job) ? job : job.expectedToFinishAt(latest.endOf(job));
  }

  private void read() {
    reading = true;
    latest = null;
    Loop.Timer patience = loop.afterMs(PATIENCE_MS, this::answerAll);
    List<List<QueueWork>> shards = new ArrayList<>();
    new Gather<>(rpc, Response.WorkLeft.class, answer -> shards.add(answer.queues()))
        .staggered(
            loop,
            Gather.everyShard(router.view(), new Request.ReadWork(MOST_QUEUES_OF_A_SHARD + 1)),
            unreachable -> {
              patience.cancel();
              reading = false;
              List<QueueWork> queues = shards.stream().flatMap(List::stream).toList();
              freshUntilMs = loop.nowMs() + FRESH_MS + queues.size();
              if (unreachable.isEmpty()
                  && shards.stream().allMatch(shard -> shard.size() <= MOST_QUEUES_OF_A_SHARD)) {
                whole.get(Reply.of(view -> forecast(queues, view), _ -> answerAll()));
              } else {
                answerAll();
              }
            });
  }

  private void forecast(List<QueueWork> queues, View view) {
    latest = new Forecast(queues, view, loop.wallMs());
    answerAll();
  }

  private void answerAll() {
    List<Runnable> due = List.copyOf(askers);
    askers.clear();
    due.forEach(Runnable::run);
  }
}
