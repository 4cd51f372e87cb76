package dev.allot.sim.check;

import static dev.allot.sim.check.Promise.CONSERVATION;
import static dev.allot.sim.check.Promise.ONE_RESULT;
import static dev.allot.sim.check.Promise.RECOVERY;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import dev.allot.env.Crew;
import dev.allot.env.PeerId;
import dev.allot.ledger.Account;
import dev.allot.ledger.Counter;
import dev.allot.shard.ShardFacts;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.ShardRecord;
import dev.allot.task.TaskId;
import dev.allot.testkit.Machine;
import dev.allot.testkit.Observer;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges each batch as a shard commits it. No balance is negative, and no shard takes in more than
 * the mint or another shard has given it, so the units spent and held never exceed those minted.
 */
public final class CommitCheck implements Observer {
  private final ViewCheck views;
  private final Predicate<Task> endedByTaskWait;
  private final Map<Integer, ShardModel> shards = new HashMap<>();
  private final Map<Term, Long> fencedEpochs = new HashMap<>();
  private final Set<Grant> grants = new HashSet<>();
  private final Set<String> recorded = new HashSet<>();
  private final Map<String, List<PeerId>> gangs = new HashMap<>();

  private final Table<Integer, Long, Integer> laneByQueue = HashBasedTable.create();

  private record Term(int shard, long number) {}

  private record Grant(String taskId, int attempt, PeerId worker) {}

  /** For a pool whose stops end no task. */
  public CommitCheck(ViewCheck views) {
    this(views, _ -> false);
  }

  public CommitCheck(ViewCheck views, Predicate<Task> endedByTaskWait) {
    this.endedByTaskWait = endedByTaskWait;
    this.views = views;
  }

  @Override
  public void fact(Machine machine, PeerId peer, Record fact) {
    if (fact instanceof ShardFacts.Opened opened) {
      model(opened.shard())
          .opened(
              opened.term(),
              opened.state(),
              lane -> !views.latest().poolConfig().lanes().get(lane).open());
      check(new Term(opened.shard(), opened.term()), opened.state());
    } else if (fact instanceof ShardFacts.Committed batch) {
      Term term = new Term(batch.shard(), batch.term());
      batch.results().forEach(task -> checkResult(term, task));
      model(batch.shard()).committed(batch.term(), batch.changes(), batch.results());
      check(term, batch.changes());
    } else if (fact instanceof ShardFacts.Fencing fencing) {
      fencing.all().stream().filter(Claim::holdsSlots).forEach(claim -> check(fencing, claim));
    }
  }

  /** A shard looks only at the claims that a view concerns, and this at them all. */
  private static void check(ShardFacts.Fencing fencing, Claim claim) {
    View view = fencing.view();
    boolean removed = claim.workers().stream().anyMatch(worker -> view.member(worker) == null);
    RECOVERY.require(
        (!removed && claim.custody() != null) || fencing.concerned().contains(claim),
        "%s overlooks %s",
        view,
        claim);
    RECOVERY.require(
        !claim.awaitsOutcome()
            || fencing.silent().test(claim) != claim.workers().stream().allMatch(view::trusts),
        "%s overlooks a change of trust in the worker of %s",
        view,
        claim);
  }

  @Override
  public void runStarted(
      Machine machine, PeerId peer, String taskId, int attempt, TaskRequest request) {
    CONSERVATION.require(
        grants.contains(new Grant(taskId, attempt, peer)),
        "%s starts attempt %d of %s without a committed claim and deposit",
        machine,
        attempt,
        taskId);
  }

  /** The id of the task's lane. Null only if {@link ShardModel#mayBeInheritedUnseen}. */
  @Nullable Integer laneOf(String taskId) {
    TaskId id = requireNonNull(TaskId.parse(taskId));
    return laneByQueue.get(id.shard(), id.ref().queue());
  }

  /** The tasks that shards committed and that have no result among these, and the other way. */
  public List<TaskId> unmatched(List<Task> results) {
    Set<TaskId> stored = new HashSet<>();
    shards.values().forEach(shard -> stored.addAll(shard.storedTasks()));
    List<TaskId> unmatched = new ArrayList<>();
    Set<TaskId> ended = new HashSet<>();
    for (Task result : results) {
      TaskId id = requireNonNull(TaskId.parse(result.id()));
      boolean known = stored.remove(id) || model(id.shard()).mayBeInheritedUnseen(id.ref());
      if (!ended.add(id) || !known) {
        unmatched.add(id);
      }
    }
    unmatched.addAll(stored);
    return unmatched;
  }

  private void check(Term term, ShardRecord changes) {
    fencedEpochs.put(term, changes.fencedEpoch());
    changes
        .queues()
        .forEach(queue -> laneByQueue.put(term.shard(), queue.id(), queue.key().lane()));
    for (Claim claim : changes.claims()) {
      PeerId worker = claim.worker();
      if (claim.gang() != null) {
        checkGang(term, claim, changes.fencedEpoch());
      } else if (worker != null && claim.holdsSlots()) {
        RECOVERY.require(
            !views.removedBy(worker, changes.fencedEpoch()),
            "%s is fenced, but has %s",
            worker,
            claim);
        grants.add(
            new Grant(
                new TaskId(term.shard(), claim.task()).toString(),
                claim.attempts().size(),
                worker));
      }
    }
    for (Counter counter : ShardModel.slotTimeCounters(changes)) {
      long given =
          counter.from().equals(Account.MINT)
              ? views.latest().poolConfig().mint().mintedMs().get(term.shard())
              : model(counter.from().shard()).total(counter.from(), counter.to());
      CONSERVATION.require(counter.total() <= given, "%s, but only %d was given", counter, given);
    }
  }

  /** How long it may wait for a removed member's heir is for the {@link GangCheck} to say. */
  private void checkGang(Term term, Claim claim, long fencedEpoch) {
    String taskId = new TaskId(term.shard(), claim.task()).toString();
    List<Claim.Berth> gang = requireNonNull(claim.gang());
    gangs.put(taskId, claim.workers());
    for (int rank = 0; rank < gang.size(); rank++) {
      Claim.Berth member = gang.get(rank);
      RECOVERY.require(
          member.goneAtMs() != null || !views.removedBy(member.worker(), fencedEpoch),
          "%s is fenced, but has %s",
          member.worker(),
          claim);
      if (claim.allowanceMs() > 0) {
        grants.add(new Grant(Crew.runName(taskId, rank), claim.attempts().size(), member.worker()));
      }
    }
  }

  private void checkResult(Term term, Task task) {
    ONE_RESULT.require(recorded.add(task.id()), "a second result: %s", task);
    String worker = requireNonNull(task.result()).peer();
    if (worker == null || task.state() == Task.State.CANCELLED) {
      return;
    }
    PeerId peer = new PeerId(HexFormat.fromHexDigitsToLong(worker));
    if (task.state() == Task.State.LOST) {
      ONE_RESULT.require(
          gangs.getOrDefault(task.id(), List.of(peer)).stream().anyMatch(views::removed)
              || endedByTaskWait.test(task),
          "lost, though its peer is a member: %s",
          task);
    } else {
      long fencedEpoch = requireNonNull(fencedEpochs.get(term));
      RECOVERY.require(!views.removedBy(peer, fencedEpoch), "a fenced peer spent on %s", task);
    }
  }

  private ShardModel model(int shard) {
    return shards.computeIfAbsent(shard, ShardModel::new);
  }
}
