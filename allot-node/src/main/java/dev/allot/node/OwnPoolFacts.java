package dev.allot.node;

import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Reply;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Collected;
import dev.allot.files.Parallel;
import dev.allot.filestore.PoolFacts;
import dev.allot.gateway.PoolApi;
import dev.allot.lane.FileLane;
import dev.allot.lane.Lane;
import dev.allot.node.http.PoolCalls;
import dev.allot.peer.Peer;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.KeptResults;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.HeldBackups;
import dev.allot.view.View;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Answers the file store's questions through this peer's own gateway. */
record OwnPoolFacts(PeerSnapshot snapshot, PoolCalls pool, Peer peer, Executor loop)
    implements PoolFacts {
  @Override
  public @Nullable View view() {
    return snapshot.view();
  }

  @Override
  public FileLane latestLane(long identity) throws FileSupply.Away {
    return PoolFacts.laneIn(latestView(), identity);
  }

  @Override
  public HeldBackups latestBackups() throws FileSupply.Away {
    return latestView().poolConfig().heldBackups();
  }

  /** Runs it on the loop, once the view is no older than this call. */
  void onLatestView(Runnable action) {
    var _ =
        this.<Boolean>await(
            (api, reply) ->
                api.lanes(
                    reply.mapping(
                        _ -> {
                          action.run();
                          return true;
                        })));
  }

  private View latestView() throws FileSupply.Away {
    // Reading the lanes brings the view up to date.
    return this.<Optional<View>>await(
            (api, reply) -> api.lanes(reply.mapping(_ -> Optional.ofNullable(peer.view()))))
        .orElseThrow(() -> new FileSupply.Away("this peer is no member"));
  }

  @Override
  public String self() {
    return String.valueOf(snapshot.self());
  }

  @Override
  public boolean sweeps() {
    return snapshot.ownsFirstShard();
  }

  @Override
  public boolean standsBy() {
    return snapshot.keepsFirstShard();
  }

  @Override
  public void noteFileStore() {
    loop.execute(() -> peer.propose(new ConfigAmendment.FileStoreTaken()));
  }

  @Override
  public long dateMs() {
    return this.<Long>await(PoolApi::date);
  }

  @Override
  public List<Job> jobs(String lane, String job) {
    return await((api, reply) -> api.jobs(lane, job, reply));
  }

  @Override
  public Task task(String id) {
    return await((api, reply) -> api.task(id, 0, reply));
  }

  @Override
  public Job job(long id) {
    return await((api, reply) -> api.job(id, reply));
  }

  @Override
  public TaskPage tasks(TaskQuery query, @Nullable String after) {
    return await((api, reply) -> api.tasks(query, after, TaskQuery.MAX_LIMIT, reply));
  }

  @Override
  public void forEachExpired(FileLane files, @Nullable Job job, Parallel.Step<Collected> action)
      throws IOException {
    View view = latestView();

    for (Lane lane : view.poolConfig().lanes().leavesWithin("")) {
      if (lane.identity() == files.identity()) {
        for (int shard : lane.shards()) {
          forEachExpiredOn(shard, lane, job, action);
        }
      }
    }
  }

  private void forEachExpiredOn(
      int shard, Lane lane, @Nullable Job job, Parallel.Step<Collected> action) throws IOException {
    byte[] from = null;
    do {
      var query =
          new KeptResults.Query(lane.id(), lane.serial(), job == null ? null : job.job(), from);
      KeptResults.Page page = await((api, reply) -> api.backups().keptResults(shard, query, reply));
      for (KeptResults row : page.rows()) {
        long id = row.job().id();
        if (job == null || id == job.id() || id == JobRef.UNNUMBERED || job.id() <= 0) {
          for (KeptResults.Success task : row.tasks()) {
            action.take(
                new Collected(
                    task.task(), task.item(), task.set(), task.keyHash(), task.finishedAtMs()));
          }
        }
      }
      from = page.next();
    } while (from != null);
  }

  private <T> T await(BiConsumer<PoolApi, Reply<T>> call) {
    try {
      return pool.call(call).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ApiException refusal ? refusal : e;
    }
  }
}
