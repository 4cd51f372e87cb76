package dev.allot.sim.swarm;

import static java.util.Objects.requireNonNull;

import dev.allot.api.ApiError;
import dev.allot.api.Charges;
import dev.allot.api.JobPage;
import dev.allot.api.JobQuery;
import dev.allot.api.LedgerReport;
import dev.allot.api.Pause;
import dev.allot.api.PoolStatus;
import dev.allot.api.Reply;
import dev.allot.api.Resume;
import dev.allot.api.Task;
import dev.allot.env.Address;
import dev.allot.gateway.PoolApi;
import dev.allot.membership.local.FolderState;
import dev.allot.sim.check.PauseCheck;
import dev.allot.sim.check.Promise;
import dev.allot.sim.check.ViewCheck;
import dev.allot.sim.pool.SimulatedHost;
import dev.allot.sim.pool.SimulatedPool;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Watches a pool recover, and gives the operator's word when the pool asks for it. */
final class Operator {
  private static final long CALL_LIMIT_MS = 30_000;
  private static final long PAUSE_MS = 5_000;
  private static final int RESUME_TRIES = 30;
  private static final Pattern ADVICE_ON_A_STOP =
      Pattern.compile("stable peers would run; [^`]*`allot forget (\\w+)`");
  private static final Pattern ADVICE_ON_AN_ABSENCE =
      Pattern.compile("if its disk is lost, run `allot forget (\\w+)`");

  private final SimulatedPool pool;
  private final ViewCheck views;
  private final Consumer<String> log;
  private final Consumer<ApiError> onRefusal;
  private final PauseCheck pauses = new PauseCheck();
  private boolean acted;

  Operator(
      SimulatedPool pool, ViewCheck views, Consumer<String> log, Consumer<ApiError> onRefusal) {
    this.pool = pool;
    this.views = views;
    this.log = log;
    this.onRefusal = onRefusal;
    pool.world().watch(pauses);
  }

  /**
   * Whether the members are exactly the running peers, and every shard is whole on them or lacks
   * only disks that are gone for good. Later faults then strike during the wait for those.
   */
  boolean poolIsWhole() {
    View view = views.latest();
    return view.members().size() == pool.hosts().size()
        && pool.hosts().stream().allMatch(host -> isUp(host, view))
        && view.shards().sets().stream().allMatch(set -> isWhole(set, view));
  }

  private boolean isWhole(ReplicaSet set, View view) {
    boolean awaitsOnlyTheLost =
        set.steady()
            && set.awaited().stream().noneMatch(seat -> inService(Member.diskName(seat.disk())));
    return (set.whole() || awaitsOnlyTheLost)
        && set.replicas().stream().allMatch(id -> view.member(id) != null);
  }

  private static boolean isUp(SimulatedHost host, View view) {
    return memberAt(host, view).filter(member -> member.state() == Member.State.UP).isPresent();
  }

  /** It stays until the shards are whole, so an operator cannot wait for it to go. */
  private static boolean hasLeaveToStop(SimulatedHost host, View view) {
    return memberAt(host, view)
        .filter(member -> member.state() == Member.State.DRAINING && member.plannedStop().granted())
        .isPresent();
  }

  private static Optional<Member> memberAt(SimulatedHost host, View view) {
    return Optional.ofNullable(host.ready() ? view.member(requireNonNull(host.peer()).id()) : null);
  }

  /**
   * Forces a membership that waits, or forgets the disks of machines that are gone for good. No
   * shard may need force: two lost disks always leave a copy that can be brought forward.
   */
  void intervene(boolean machineLost) {
    if (pool.hosts().stream().noneMatch(SimulatedHost::ready)) {
      List<String> complaints = complaints();
      Promise.PROGRESS.require(
          complaints.stream().anyMatch(complaint -> complaint.contains("allot recover")),
          "the pool is down, and no status asks for an operator: %s",
          complaints);
      force(pool.stableHosts().getFirst());
      return;
    }
    SimulatedHost member =
        pool.hosts().stream().filter(SimulatedHost::ready).findFirst().orElseThrow();
    View view = views.latest();
    if (machineLost
        && pool.hosts().stream().allMatch(host -> isUp(host, view) || hasLeaveToStop(host, view))) {
      view.shards().sets().stream()
          .filter(set -> set.waiting() != null)
          .flatMap(
              set ->
                  set.everySeat().stream()
                      .map(seat -> Member.diskName(seat.disk()))
                      .filter(requireNonNull(set.waiting())::contains))
          .distinct()
          .forEach(disk -> forget(member, disk));
    }
  }

  /** In a pool whose machines all run, a disk for which a stop waits is a replaced machine's. */
  void forgetDisksThatHoldAStop() {
    forgetAsAdvised(complaints(), ADVICE_ON_A_STOP);
  }

  /** So is one for which shards wait. */
  void forgetAwaitedDisks() {
    forgetAsAdvised(risks(), ADVICE_ON_AN_ABSENCE);
  }

  private void forgetAsAdvised(List<String> sentences, Pattern wording) {
    sentences.stream()
        .flatMap(sentence -> wording.matcher(sentence).results())
        .map(advice -> advice.group(1))
        .distinct()
        .forEach(
            disk -> {
              Promise.PROGRESS.require(
                  !inService(disk), "the pool waits for the disk %s, which is not lost", disk);
              forget(hostToRead(), disk);
            });
  }

  private boolean inService(String disk) {
    for (SimulatedHost host : pool.stableHosts()) {
      byte[] state = host.machine().disk().file(FolderState.FILE);
      if (state != null && Member.diskName(FolderState.decode(state).disk()).equals(disk)) {
        return true;
      }
    }
    return false;
  }

  /**
   * As the manual says, restarts the workers outside the pool whose `--join` leads nowhere, and
   * likewise a new stable peer. One that has had a view must find the pool by that.
   */
  void redirectStrays() {
    for (SimulatedHost host : pool.hosts()) {
      if (host.machine().running()
          && (host.group().workerOnly() || host.machine().disk().file("view") == null)
          && views.latest().member(requireNonNull(host.peer()).id()) == null
          && Collections.disjoint(host.join(), doorsFor(host))) {
        log.accept("operator: gave " + host + " a new --join");
        host.machine().crash();
        pool.start(host);
      }
    }
  }

  /** Workers refer each other to the pool only if both have its key. */
  private List<Address> doorsFor(SimulatedHost worker) {
    boolean hasKey = worker.machine().credential() == null;
    return pool.hosts().stream()
        .filter(
            host ->
                !host.group().workerOnly()
                    || (hasKey && host.ready() && host.machine().credential() == null))
        .map(host -> host.machine().address())
        .toList();
  }

  private void forget(SimulatedHost host, String disk) {
    acted = true;
    boolean done = this.<Boolean>ask(host, (api, reply) -> api.forget(disk, reply)).isPresent();
    log.accept("operator: forgot disk " + disk + " at " + host + ": " + done);
  }

  private void force(SimulatedHost host) {
    acted = true;
    String answer =
        this.<String>ask(host, (api, reply) -> api.forceRecovery(null, true, reply)).orElse("no");
    log.accept("operator: forced membership at " + host + ": " + answer);
  }

  /** Lets the tasks wait for a while, and then resumes a pool that has gone back in time. */
  void resumeIfPaused() {
    if (!views.latest().poolConfig().awaitsResume()) {
      return;
    }
    pool.world().runForMs(PAUSE_MS);
    for (int left = RESUME_TRIES; views.latest().poolConfig().awaitsResume(); left--) {
      Promise.PROGRESS.require(left > 0, "the pool cannot be resumed: %s", complaints());
      this.<Pause>ask(hostToRead(), PoolApi::pause)
          .ifPresent(
              seen -> {
                log.accept("operator: resumes after " + seen.setbacks());
                pauses.resumed();
                var _ =
                    this.<Pause>ask(
                        hostToRead(), (api, reply) -> api.resume(Resume.of(seen), reply));
              });
      pool.world().runForMs(1_000);
    }
  }

  /** Whether no peer has got beyond this epoch, and some peer's status says so. */
  boolean poolIsStuckAt(long epoch) {
    String complaints = String.join(" ", complaints());
    return pool.hosts().stream().noneMatch(SimulatedHost::ready)
        && complaints.contains("The view after epoch " + epoch + " needs")
        && !complaints.contains("The view after epoch " + (epoch + 1) + " needs");
  }

  /** What each peer says that it waits for. */
  List<String> complaints() {
    List<String> complaints = new ArrayList<>();
    for (SimulatedHost host : pool.hosts()) {
      this.<PoolStatus>ask(host, PoolApi::status)
          .filter(status -> !status.ready() || !status.waitingFor().isEmpty())
          .ifPresent(status -> complaints.add(host + " " + status.waitingFor()));
    }
    return complaints;
  }

  List<String> risks() {
    return risksAt(pool.stableHosts().getFirst());
  }

  List<String> risksAt(SimulatedHost host) {
    return this.<PoolStatus>ask(host, PoolApi::status).orElseThrow().risks();
  }

  Optional<Task> read(String id) {
    return ask(pool.hosts().getLast(), (api, reply) -> api.task(id, 0, reply));
  }

  /** Whether the pool says that it has no such task. Any other failure is not that. */
  boolean isGone(String id) {
    List<Boolean> answers = new ArrayList<>();
    Reply<Task> answer =
        Reply.of(
            _ -> answers.add(false), error -> answers.add(error.code() == ApiError.Code.NOT_FOUND));
    pool.hosts().getLast().call((api, reply) -> api.task(id, 0, reply), answer);
    pool.world().runUntil(() -> !answers.isEmpty(), CALL_LIMIT_MS);
    return answers.contains(true);
  }

  Optional<LedgerReport> audit() {
    return ask(hostToRead(), PoolApi::ledger);
  }

  /** A request that was delayed may restart peers even in a calm pool. */
  private SimulatedHost hostToRead() {
    return pool.hosts().reversed().stream()
        .filter(host -> !host.stoppedWithLeave())
        .findFirst()
        .orElse(pool.hosts().getLast());
  }

  /** Empty unless every shard answers. */
  Optional<Charges> charges() {
    return this.<Charges>ask(
            hostToRead(),
            (api, reply) -> api.charges(null, Charges.By.JOB, 0, Long.MAX_VALUE, reply))
        .filter(charges -> charges.unreachableShards().isEmpty());
  }

  Optional<JobPage> jobs(JobQuery query, @Nullable String after) {
    return ask(hostToRead(), (api, reply) -> api.jobPage(query, after, reply));
  }

  private <T> Optional<T> ask(SimulatedHost host, BiConsumer<PoolApi, Reply<T>> call) {
    List<Optional<T>> answers = new ArrayList<>();
    host.call(
        call,
        Reply.<T>of(
            value -> answers.add(Optional.of(value)),
            error -> {
              log.accept("operator: " + host + " answered " + error);
              onRefusal.accept(error);
              answers.add(Optional.empty());
            }));
    pool.world().runUntil(() -> !answers.isEmpty(), CALL_LIMIT_MS);
    return answers.isEmpty() ? Optional.empty() : answers.getFirst();
  }

  boolean acted() {
    return acted;
  }
}
