package dev.allot.rpc;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import dev.allot.env.SharedSpace;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.IntakeLine.Call;
import dev.allot.rpc.IntakeLine.CallId;
import dev.allot.shard.Shard;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.store.CommitWindow;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets new tasks into this peer's shards, no faster than the loop ({@link AdmissionRate}) and each
 * shard's disks ({@link CommitWindow}) can take them. A quiet lane's go in at once. The rest wait
 * by lane and are served by weight, as bulk work, or are refused if they would wait too long.
 */
final class Intake {
  /** Both are under {@link RpcClient}'s patience, and the first leaves time for the commit. */
  private static final long MAX_HOLD_MS = 1_000;

  private static final long ANSWER_WITHIN_MS = 1_400;
  private static final long LEAST_HOLD_MS = 200;

  private static final long TICK_MICROS = 20_000;
  private static final long IDLE_AFTER_MS = 2_000;
  private static final int MAX_BYTES = 256 << 20;

  /** At most, for each unit of a task's cost. */
  private static final int BYTES_PER_COST = 1 << 10;

  private final Loop loop;
  private final Supplier<LaneTree> tree;
  private final IntSupplier level;
  private final IntFunction<@Nullable Shard> shards;
  private final BooleanSupplier startsHeldBack;
  private final SharedSpace space = new SharedSpace(MAX_BYTES);
  private final Map<Integer, IntakeLine> lines = new LinkedHashMap<>();
  private final Set<IntakeLine> backlogged = new LinkedHashSet<>();
  private final Map<Shard, Target> targets = new LinkedHashMap<>();
  private final Set<CallId> open = new HashSet<>();
  private AdmissionRate rate;
  private double virtualTime;
  private boolean ticking;
  private boolean awaitingCredit;
  private boolean stepDue;
  private long usedAtMs;
  private long sharedByVersion = -1;

  /** A shard that has lately been sent tasks. */
  private static final class Target {
    final Map<CallId, Call> uncommitted = new LinkedHashMap<>();
    long resultsSeen;

    Target(Shard shard) {
      resultsSeen = shard.tasks().resultsInTerm();
    }
  }

  Intake(
      Loop loop,
      Supplier<LaneTree> tree,
      IntSupplier level,
      IntFunction<@Nullable Shard> shards,
      BooleanSupplier startsHeldBack) {
    this.startsHeldBack = startsHeldBack;
    this.loop = loop;
    this.tree = tree;
    this.level = level;
    this.shards = shards;
    rate = new AdmissionRate(loop.nowMicros());
  }

  long heldCost() {
    return backlogged.stream().mapToLong(line -> line.heldCost).sum();
  }

  /** Whether the call will still be answered, unless its shard's term ends. */
  boolean has(CallId id) {
    return open.contains(id);
  }

  /** A call that mixes lanes is one client's, and counts toward the lane of its first task. */
  void submit(CallId id, Shard shard, List<NewTask> tasks, Consumer<Response> reply) {
    startTicking();
    targets.computeIfAbsent(shard, Target::new);
    IntakeLine line = lineOf(tasks.getFirst().lane());
    long holdMs =
        (long)
            Math.clamp(
                ANSWER_WITHIN_MS - shard.tasks().window().commitMs(), LEAST_HOLD_MS, MAX_HOLD_MS);
    if (!space.admits(line.bytes) || (rate.saturated() && waitMs(line) > holdMs)) {
      reply.accept(new Response.Overloaded());
      return;
    }
    int cost = NewTask.cost(tasks);
    boolean quiet = line.quietWith(cost);
    // A loop that has time to spare is quicker by itself.
    var keys = quiet || !rate.strict() ? null : line.seekKeys(shard, tasks, this::advance);
    Call call =
        new Call(id, shard, tasks, cost, loop.nowMicros(), loop.nowMs() + holdMs, keys, reply);
    open.add(id);
    count(line, call.cost());
    if (quiet) {
      admit(line, call);
      return;
    }
    if (backlogged.add(line)) {
      line.startTag = Math.max(line.startTag, virtualTime);
    }
    line.hold(call);
    advance();
  }

  private IntakeLine lineOf(int lane) {
    return lines.computeIfAbsent(
        lane,
        _ -> {
          sharedByVersion = -1;
          return new IntakeLine(lane);
        });
  }

  private double waitMs(IntakeLine line) {
    double shares = backlogged.contains(line) ? 0 : line.share;
    for (IntakeLine each : backlogged) {
      shares += each.share;
    }
    return 1_000 * line.heldCost / (rate.perSecond() * line.share / shares);
  }

  private void advance() {
    if (!stepDue && !backlogged.isEmpty()) {
      stepDue = true;
      loop.inBulk(this, this::step);
    }
  }

  private void step() {
    stepDue = false;
    long waitMicros = rate.microsUntilCredit(loop.nowMicros());
    if (waitMicros == 0
        ? admitNext(CommitWindow::hasRoom)
        : !rate.strict() && admitNext(CommitWindow::light)) {
      advance();
    } else if (waitMicros > 0) {
      awaitCredit(waitMicros);
    }
  }

  private void awaitCredit(long waitMicros) {
    if (!awaitingCredit) {
      awaitingCredit = true;
      loop.afterMicros(
          waitMicros,
          () -> {
            awaitingCredit = false;
            advance();
          });
    }
  }

  private boolean admitNext(Predicate<CommitWindow> room) {
    long nowMicros = loop.nowMicros();
    IntakeLine first = null;
    for (IntakeLine line : backlogged) {
      if ((first == null || line.startTag < first.startTag) && line.next(room, nowMicros) != null) {
        first = line;
      }
    }
    if (first == null) {
      return false;
    }
    Call call = requireNonNull(first.next(room, nowMicros));
    first.remove(call);
    if (first.heldCost == 0) {
      backlogged.remove(first);
    }
    // A line that waited for its shard's disks has saved up nothing.
    virtualTime = Math.max(virtualTime, first.startTag);
    first.startTag = virtualTime + call.cost() / first.share;
    if (closed(call.shard())) {
      end(call);
    } else {
      admit(first, call);
    }
    return true;
  }

  private void admit(IntakeLine line, Call call) {
    Target target = requireNonNull(targets.get(call.shard()));
    rate.spend(call.cost());
    line.uncommittedCost += call.cost();
    target.uncommitted.put(call.id(), call);
    call.shard()
        .tasks()
        .submit(
            call.tasks(),
            call.cost(),
            admitted -> {
              if (target.uncommitted.remove(call.id()) != null) {
                endAdmitted(call);
                call.reply()
                    .accept(
                        admitted != null
                            ? new Response.Admissions(admitted, tookMicros(call))
                            : notTaken(call.shard()));
                advance();
              }
            });
  }

  private @Nullable Long tookMicros(Call call) {
    return level.getAsInt() >= 8 ? loop.nowMicros() - call.cameAtMicros() : null;
  }

  private static Response notTaken(Shard shard) {
    return shard.writable()
        ? new Response.NotServed("the lane is being removed")
        : Response.NotServed.tooFewReplicas(shard.id());
  }

  private void endAdmitted(Call call) {
    lineOf(call.tasks().getFirst().lane()).uncommittedCost -= call.cost();
    end(call);
  }

  private void end(Call call) {
    open.remove(call.id());
    if (call.keys() != null) {
      call.keys().end();
    }
    count(lineOf(call.tasks().getFirst().lane()), -call.cost());
  }

  private void count(IntakeLine line, long cost) {
    line.bytes += cost * BYTES_PER_COST;
    space.add(cost * BYTES_PER_COST);
  }

  private boolean closed(Shard shard) {
    return !shard.equals(shards.apply(shard.id()));
  }

  private void startTicking() {
    usedAtMs = loop.nowMs();
    if (!ticking) {
      ticking = true;
      rate = new AdmissionRate(loop.nowMicros());
      scheduleTick();
    }
  }

  private void scheduleTick() {
    long fromMicros = loop.nowMicros();
    loop.afterMicros(TICK_MICROS, () -> tick(loop.nowMicros() - fromMicros));
  }

  private void tick(long elapsedMicros) {
    rate.observe(
        loop.nowMicros(),
        elapsedMicros - TICK_MICROS,
        newResults(),
        backlogged.stream().anyMatch(IntakeLine::starved),
        startsHeldBack.getAsBoolean());
    if (sharedByVersion != tree.get().version()) {
      sharedByVersion = tree.get().version();
      IntakeLine.share(lines.values(), tree.get());
    }
    dropStaleCalls();
    if (lines.values().removeIf(line -> line.bytes == 0)) {
      sharedByVersion = -1;
    }
    ticking = !lines.isEmpty() || loop.nowMs() - usedAtMs < IDLE_AFTER_MS;
    if (ticking) {
      scheduleTick();
      advance();
    } else {
      targets.clear();
      virtualTime = 0;
    }
  }

  private long newResults() {
    long results = 0;
    for (Map.Entry<Shard, Target> entry : targets.entrySet()) {
      long seen = entry.getKey().tasks().resultsInTerm();
      results += seen - entry.getValue().resultsSeen;
      entry.getValue().resultsSeen = seen;
    }
    return results;
  }

  /** A closed shard's calls get no answer: their callers send them again to the next owner. */
  private void dropStaleCalls() {
    for (IntakeLine line : backlogged) {
      for (Call call :
          line.removeWhile(each -> closed(each.shard()) || each.expiresAtMs() <= loop.nowMs())) {
        end(call);
        if (!closed(call.shard())) {
          call.reply().accept(new Response.Overloaded());
        }
      }
    }
    backlogged.removeIf(line -> line.heldCost == 0);
    for (Shard shard : List.copyOf(targets.keySet())) {
      if (closed(shard)) {
        Target target = requireNonNull(targets.remove(shard));
        target.uncommitted.values().forEach(this::endAdmitted);
        target.uncommitted.clear();
      }
    }
  }
}
