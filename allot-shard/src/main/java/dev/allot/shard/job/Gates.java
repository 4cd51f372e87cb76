package dev.allot.shard.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.allot.api.Task;
import dev.allot.shard.claim.Cancellations;
import dev.allot.shard.claim.Retries;
import dev.allot.shard.model.Dependency;
import dev.allot.shard.model.Gate;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.model.QueueRow;
import dev.allot.shard.queue.TaskQueue;
import dev.allot.shard.state.Parking;
import dev.allot.shard.state.ShardState;
import dev.allot.spec.WaitKind;
import dev.allot.task.TaskRef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the queues that wait for other jobs. Each follows those jobs at their homes, which
 * send their verdicts, so a queue that waits costs nothing meanwhile.
 */
public final class Gates {
  /** For a job that has no record. */
  public static final String FORGOTTEN = "but the pool no longer knows how all of that ended";

  /** Starts the reason of a task that is cancelled for what became of another job. */
  public static final String WAS_TO_FOLLOW = "it was to run after ";

  private final ShardState state;
  private final Singletons singletons;
  private final Parking parking;
  private final JobMail mail;
  private final Cancellations cancellations;
  private final ItemWaits items;
  private final Set<TaskQueue> grown = new LinkedHashSet<>();

  public Gates(
      ShardState state,
      Parking parking,
      JobMail mail,
      Cancellations cancellations,
      ItemWaits items,
      Singletons singletons) {
    this.singletons = singletons;
    this.items = items;
    this.state = state;
    this.parking = parking;
    this.mail = mail;
    this.cancellations = cancellations;
  }

  /** Call it for each new task. The jobs may have grown before it came, so all are asked anew. */
  public void joined(TaskQueue queue) {
    if (queue.awaitsJobs()) {
      queue.gate = Gate.UNDECIDED;
      if (queue.items != null) {
        queue.items.askLater();
      }
    }
    if (queue.awaitsJobs() || queue.key().inputs() != null) {
      grown.add(queue);
    }
  }

  /** Call it after the last task of a call, in the same batch. */
  public void endOfCall() {
    grown.forEach(this::follow);
    grown.clear();
  }

  /** Call it when one of the queue's tasks gets its result. A followed job does not expire. */
  public void finished(TaskQueue queue) {
    if (queue.unfinished() == 0) {
      unfollow(queue);
      singletons.leaveIfOver(queue);
    }
  }

  /** Follows again for a page of the queues from this one on. Gives the next, or null. */
  public @Nullable Long followAgain(long fromQueue) {
    Parking.Page page = parking.page(fromQueue);
    page.queues().stream()
        .filter(queue -> queue.unfinished() > 0)
        .forEach(
            queue -> {
              if (waitsWereMet(queue) && mustCheckAgain(queue)) {
                checkAgainIfDue(requireNonNull(parking.load(queue.id)));
              } else {
                follow(queue);
              }
            });
    page.queues().stream()
        .filter(queue -> queue.items != null && queue.items.asked && queue.items.anyAwaits())
        .forEach(queue -> items.askAgain(queue.id));
    return page.next();
  }

  /** Level 5 asked for no item early. Catches up for a page of queues, and gives the next. */
  public @Nullable Long askEarlyFrom(long fromQueue) {
    Parking.Page page = parking.page(fromQueue);
    for (TaskQueue found : page.queues()) {
      if (found.items != null
          && found.unfinished() > 0
          && found.awaitsJobs()
          && found.gate.metBeforeEra() == null
          && mayAskForItems(found)) {
        TaskQueue queue = requireNonNull(parking.load(found.id));
        items.askEarly(queue);
        state.changed(queue);
      }
    }
    return page.next();
  }

  private static boolean mayAskForItems(TaskQueue queue) {
    return awaitedBy(queue.row()).stream().noneMatch(on -> on.kind() == WaitKind.EACH);
  }

  /** Call it before a queue in memory can start a task, as its page may come too late. */
  public void checkAgainIfDue(TaskQueue queue) {
    if (queue.unfinished() > 0 && waitsWereMet(queue) && mustCheckAgain(queue)) {
      checkAgain(queue);
    }
  }

  private static boolean waitsWereMet(TaskQueue queue) {
    return queue.gate.decided()
        ? queue.gate.open()
        : (queue.key().met() != null && !queue.awaitsJobs());
  }

  /** A shard that went back in time may have forgotten results on which its verdicts rested. */
  private boolean mustCheckAgain(TaskQueue queue) {
    return Math.max(queue.id, requireNonNullElse(queue.gate.metBeforeEra(), 0L)) < state.era();
  }

  private void checkAgain(TaskQueue queue) {
    queue.gate = Gate.metBefore(state.era());
    state.changed(queue);
    follow(queue);
  }

  public void receive(Letter.Verdict verdict) {
    Letter.Follow asked = verdict.of();
    if (asked.on().kind() == WaitKind.INPUT) {
      TaskQueue taker = state.findQueue(asked.queue());
      if (taker == null || taker.unfinished() == 0) {
        mail.post(
            homeOf(asked.on()),
            new Letter.Unfollow(asked.on().ref(), asked.queue(), asked.tasks()));
      } else {
        wake(taker);
      }
      return;
    }
    TaskQueue queue = state.findQueue(asked.queue());
    if (asked.on().kind() == WaitKind.TURN && !singletons.receive(verdict)) {
      return;
    }
    if (queue == null || !queue.awaitsJobs()) {
      return;
    }
    Letter.Follow latest = question(queue, asked.on());
    if (asked.supersedes(latest)) {
      // This shard went back in time, and the home took its new question for a stale one.
      follow(queue);
      return;
    }
    if (latest.supersedes(asked)) {
      return;
    }
    List<Dependency> all = queue.key().dependenciesAt(queue.gate);
    boolean spansLanes =
        asked.metBeforeEra() == null && all.stream().filter(asked.on()::isOneWith).count() > 1;
    int place =
        Iterables.indexOf(
            all, on -> asked.on().equals(on) || asked.on().equals(queue.key().withSiblingsOf(on)));
    Gate gate = queue.gate.passing(place, verdict, spansLanes);
    if (verdict.failure() == null
        && queue.items == null
        && gate.passed().size() + 1 < all.size()
        && !state.queues.containsKey(queue.id)) {
      // To load it for each of its many verdicts would park another each time.
      queue.gate = gate;
      parking.rewrite(queue);
    } else {
      take(requireNonNull(parking.load(queue.id)), gate, verdict);
    }
  }

  private void take(TaskQueue queue, Gate gate, Letter.Verdict verdict) {
    Letter.Follow asked = verdict.of();
    queue.gate = gate;
    if (verdict.failure() != null) {
      unfollow(queue);
      String job = asked.on().ref().describeTo(queue.key().lane(), state.lanes);
      decide(queue, WAS_TO_FOLLOW + job + ", " + verdict.failure());
    } else if (!awaitedBy(queue.row()).isEmpty()) {
      if (asked.on().kind() == WaitKind.EACH && mayAskForItems(queue)) {
        items.askEarly(queue);
      }
      state.changed(queue);
    } else if (queue.gate.moved()) {
      queue.gate = queue.gate.nextRound();
      state.changed(queue);
      follow(queue);
    } else {
      passed(queue);
    }
  }

  private void passed(TaskQueue queue) {
    boolean again = queue.gate.metBeforeEra() != null;
    String reason = again ? null : reasonNotToRun(queue);
    if (reason == null && mustCheckAgain(queue)) {
      checkAgain(queue);
      return;
    }
    if (again && queue.items != null) {
      items.awaitAgain(queue);
    } else if (queue.items != null) {
      queue.items.askLater();
    }
    decide(queue, reason);
  }

  /** A job whose files the queue takes has ended again. */
  private void wake(TaskQueue taker) {
    for (TaskRef task : List.copyOf(taker.pausing)) {
      if (Retries.cameTooEarly(requireNonNull(state.claims.get(task)).ends())) {
        taker.takeBack(task);
        state.changed(taker);
      }
    }
  }

  private void decide(TaskQueue queue, @Nullable String failure) {
    state.decide(queue, failure);
    if (failure != null) {
      cancellations.cancelQueue(queue);
    } else {
      items.opened(queue);
    }
  }

  /** It is asked after the last verdict, so that their order does not matter. */
  private @Nullable String reasonNotToRun(TaskQueue queue) {
    List<Dependency> all = queue.key().dependencies();
    Map<Map.Entry<WaitKind, String>, List<Integer>> byName = new LinkedHashMap<>();
    List<List<Integer>> jobs = new ArrayList<>();
    for (int place = 0; place < all.size(); place++) {
      Dependency on = all.get(place);
      if (on.naming() != Dependency.Naming.BY_ID) {
        byName.computeIfAbsent(Map.entry(on.kind(), on.job()), _ -> new ArrayList<>()).add(place);
      }
      if (on.naming() != Dependency.Naming.BY_NAME) {
        jobs.add(List.of(place));
      }
    }
    jobs.addAll(byName.values());
    return jobs.stream()
        .map(lanes -> reasonNotToRun(queue, lanes))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** A job that spans lanes has run, or failed, if it has in any of them. */
  private @Nullable String reasonNotToRun(TaskQueue queue, List<Integer> lanes) {
    Dependency on = queue.key().dependencies().get(lanes.getFirst());
    List<Integer> known = lanes.stream().filter(place -> !queue.gate.isGone(place)).toList();
    if (!queue.gate.unmet().containsAll(known)) {
      return null;
    }
    String cause = WAS_TO_FOLLOW + on.ref().describeTo(queue.key().lane(), state.lanes) + ", ";
    // A lane that is gone did not fail, but it may have run.
    if (known.isEmpty() || (on.kind() != WaitKind.FAILURE && known.size() < lanes.size())) {
      return cause + FORGOTTEN;
    }
    return Task.SKIPPED
        + (on.kind() == WaitKind.FAILURE
            ? "it was to run if job " + on.job() + " failed, which it did not"
            : cause + "which was skipped");
  }

  /** The dependencies that still hold the queue back. */
  public static List<Dependency> awaitedBy(QueueRow queue) {
    List<Dependency> all = queue.key().dependenciesAt(queue.gate());
    BitSet passed = new BitSet();
    queue.gate().passed().stream().filter(place -> place >= 0).forEach(passed::set);
    return IntStream.range(0, queue.gate().decided() ? 0 : all.size())
        .filter(place -> !passed.get(place))
        .mapToObj(all::get)
        .toList();
  }

  /** Why the tasks of a queue that {@link TaskQueue#awaitsJobs} wait. */
  public String explain(TaskQueue queue) {
    List<String> conditions = new ArrayList<>();
    for (WaitKind kind : WaitKind.ALL) {
      List<String> names =
          awaitedBy(queue.row()).stream()
              .filter(job -> job.kind() == kind)
              .map(job -> job.ref().describeTo(queue.key().lane(), state.lanes))
              .toList();
      if (!names.isEmpty()) {
        conditions.add(conditionOf(kind, names));
      }
    }
    Dependency line = Singletons.lineOf(awaitedBy(queue.row()));
    if (line != null) {
      conditions.add(
          conditionOf(WaitKind.TURN, List.of(line.job().substring(line.job().indexOf('\n') + 1))));
    }
    return "It starts once " + String.join(", and once ", conditions) + ".";
  }

  private static String conditionOf(WaitKind kind, List<String> jobs) {
    String have = String.join(" and ", jobs) + (jobs.size() == 1 ? " has" : " have");
    return switch (kind) {
      case SUCCESS -> "every task of " + String.join(" and of ", jobs) + " has succeeded";
      case EACH -> have + " been sent whole, and its own item there has succeeded";
      case TURN -> "the earlier jobs with the singleton " + jobs.getFirst() + " have ended";
      case END, INPUT -> have + " ended, in any way";
      case FAILURE -> have + " ended and failed (and is skipped otherwise)";
    };
  }

  private static Iterable<Dependency> followedBy(QueueRow queue) {
    List<JobRef> inputs = requireNonNullElse(queue.key().inputs(), List.of());
    return Iterables.concat(
        Iterables.filter(awaitedBy(queue), on -> on.kind() != WaitKind.TURN),
        Lists.transform(inputs, Dependency::onFilesOf));
  }

  private void follow(TaskQueue queue) {
    singletons.join(queue);
    for (Dependency on : followedBy(queue.row())) {
      mail.post(homeOf(on), question(queue, queue.key().withSiblingsOf(on)));
    }
  }

  static Letter.Follow question(TaskQueue queue, Dependency on) {
    return new Letter.Follow(
        on, queue.id, queue.tail(), queue.job(), queue.gate.round(), queue.gate.metBeforeEra());
  }

  private void unfollow(TaskQueue queue) {
    for (Dependency on : followedBy(queue.row())) {
      mail.post(homeOf(on), new Letter.Unfollow(on.ref(), queue.id, queue.tail()));
    }
  }

  /** Any shard can say that a dead lane's job has no record. */
  private int homeOf(Dependency on) {
    return on.ref().livesIn(state.lanes) ? on.ref().homeIn(state.lanes) : state.shard;
  }
}
