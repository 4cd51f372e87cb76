package dev.allot.membership.spread;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.env.PeerId;
import dev.allot.membership.local.Self;
import dev.allot.membership.message.MembershipMessage.Briefing;
import dev.allot.membership.message.MembershipMessage.ConfigStep;
import dev.allot.view.AgreedView;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.Decree;
import dev.allot.view.Excerpt;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.ReplicaSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Notes the epoch in which each part of the workers' excerpt last changed, so that a stable peer
 * can bring any worker up to date with only what it lacks.
 */
public final class Briefings {
  private static final int MAX_CONFIG_STEPS = 64;

  private final Self self;
  private final Deque<ConfigStep> configSteps = new ArrayDeque<>();
  private final Map<PeerId, Long> workerEpochs = new HashMap<>();

  /** Null while the pool has no workers. */
  private @Nullable Excerpt excerpt;

  /** What changed up to this epoch is not known. */
  private long baseEpoch;

  private long keepersEpoch;
  private long[] ownerEpochs = {};
  private long commonEpoch;

  public Briefings(Self self) {
    this.self = self;
  }

  /** The steps are those that led from the earlier view to the present one, if they are known. */
  public void viewChanged(@Nullable AgreedView before, List<Decree> steps) {
    AgreedView view = self.view();
    if (self.workerOnly() || view.roster().size() == view.roster().stable().size()) {
      excerpt = null;
    } else if (excerpt == null || before == null || steps.isEmpty()) {
      excerpt = Excerpt.of(view);
      baseEpoch = view.epoch();
      commonEpoch = baseEpoch;
      ownerEpochs = new long[view.shards().count()];
      configSteps.clear();
      workerEpochs.clear();
    } else {
      // Step by step, as a worker may hold a view in between whose change the next one undid.
      AgreedView between = before;
      for (Decree step : steps) {
        between = between.next(step);
        note(step, Excerpt.of(between));
      }
    }
  }

  private void note(Decree step, Excerpt next) {
    Excerpt last = requireNonNull(excerpt);
    excerpt = next;
    if (!next.keepers().equals(last.keepers())) {
      keepersEpoch = step.epoch();
      commonEpoch = step.epoch();
    }
    for (Decree.ShardChange change : step.shards()) {
      if (!next.owners().get(change.shard()).equals(last.owners().get(change.shard()))) {
        ownerEpochs[change.shard()] = step.epoch();
        commonEpoch = step.epoch();
      }
    }
    if (!step.amendments().isEmpty()) {
      configSteps.add(new ConfigStep(step.epoch(), step.amendments()));
      commonEpoch = step.epoch();
    }
    if (configSteps.size() > MAX_CONFIG_STEPS) {
      baseEpoch = configSteps.remove().epoch();
    }
    step.members().forEach(member -> workerEpochs.put(member.id(), step.epoch()));
    step.removed().forEach(workerEpochs::remove);
  }

  /**
   * The last epoch that concerns the worker. A suspect is told of every one, as its plea counts
   * only if it is as new as the view in which the proposer saw the suspicion.
   */
  public long epochFor(PeerId worker) {
    return self.view().trusts(worker)
        ? Math.max(commonEpoch, workerEpochs.getOrDefault(worker, 0L))
        : self.epoch();
  }

  /** Whether that epoch or a later one concerns every worker. */
  public boolean concernsAllFrom(long epoch) {
    return commonEpoch >= epoch;
  }

  public Briefing since(long epoch, Member worker) {
    Excerpt now = requireNonNull(excerpt);
    boolean all = epoch < baseEpoch;
    return new Briefing(
        self.pool(),
        all ? 0 : epoch,
        self.epoch(),
        self.viewId(),
        worker,
        all || keepersEpoch > epoch ? now.keepers() : null,
        IntStream.range(0, ownerEpochs.length)
            .filter(shard -> all || ownerEpochs[shard] > epoch)
            .mapToObj(shard -> new Decree.ShardChange(shard, now.owners().get(shard)))
            .toList(),
        all ? self.view().poolConfig() : null,
        configSteps.stream().filter(step -> !all && step.epoch() > epoch).toList(),
        self.address());
  }

  /** The view that a briefing which leaves nothing out describes. */
  static AgreedView viewOf(Briefing news) {
    List<ReplicaSet> owners = news.owners().stream().map(Decree.ShardChange::set).toList();
    return viewOf(
        news,
        new Excerpt(requireNonNull(news.keepers()), owners),
        requireNonNull(news.poolConfig()));
  }

  /** The view that any other makes of the one that the worker holds. */
  static AgreedView viewOf(Briefing news, AgreedView held) {
    List<ReplicaSet> owners = new ArrayList<>(held.shards().sets());
    news.owners().forEach(change -> owners.set(change.shard(), change.set()));
    PoolConfig poolConfig = held.poolConfig();
    for (ConfigStep step : news.configSteps()) {
      for (ConfigAmendment amendment : step.amendments()) {
        poolConfig =
            step.epoch() > held.epoch() ? poolConfig.amend(amendment, held.slots()) : poolConfig;
      }
    }
    Excerpt.Keepers keepers = requireNonNullElse(news.keepers(), Excerpt.of(held).keepers());
    return viewOf(news, new Excerpt(keepers, List.copyOf(owners)), poolConfig);
  }

  private static AgreedView viewOf(Briefing news, Excerpt excerpt, PoolConfig poolConfig) {
    return AgreedView.ofWorker(
        news.pool(), news.viewId(), news.epoch(), excerpt, poolConfig, news.worker());
  }
}
