package dev.allot.replication.log;

import dev.allot.env.Context;
import dev.allot.env.DiskException;
import dev.allot.env.Network;
import dev.allot.env.PeerId;
import dev.allot.env.Room;
import dev.allot.env.Store;
import dev.allot.replication.Change;
import dev.allot.replication.ShardFact;
import dev.allot.replication.ShardLog;
import dev.allot.replication.ShardMessage;
import dev.allot.replication.storage.GroupCommit;
import dev.allot.replication.storage.Replica;
import dev.allot.replication.storage.StoreKeys;
import dev.allot.replication.term.Term;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.ShardOverview;
import dev.allot.view.ShardTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of a term, and of those that follow while only its secondaries change. Each
 * begins with an empty batch, and opens when that is on three disks, which commits all before it.
 * Batches go to the replicas and to this disk at the same time, and none waits for the one before.
 */
public final class OwnedLog implements ShardLog {
  /** A copy that misses a batch is sent its rows as they are by then, which may be larger. */
  public static final long MAX_BATCH_BYTES = Network.MAX_MESSAGE_BYTES / 4;

  /**
   * A busy shard waits for a replica that still advances, once it is this far behind. Its backlog
   * would otherwise grow without bound, and delay everything else that its peer does.
   */
  private static final long MOST_LEAD_BYTES = 128 << 10;

  private final Replica local;
  private final GroupCommit disk;
  private final long openedIn;
  private final Deque<Pending> pending = new ArrayDeque<>();
  private final Deque<Lead> lead = new ArrayDeque<>();
  private Term term;
  private List<ReplicaProgress> replicas = List.of();
  private long firstIndex;
  private long committed;

  /** What every seat has synced. Undo records are kept from here on, so any seat can be patched. */
  private long everywhere;

  private long round;
  private long pendingBytes;
  private long leadBytes;
  private boolean roundWanted;
  private boolean confirmScheduled;
  private boolean open;
  private boolean served;
  private boolean awaiting;
  private ShardTable.@Nullable TightDisk tightest;
  private @Nullable Quarantine quarantine;

  /** A batch that has been acknowledged, but that one seat has yet to sync. */
  private record Lead(long index, int bytes) {}

  private record Quarantine(String error, long untilMs) {}

  /** Waits for an index to be synced, and for a round to be confirmed if it has no batch. */
  private record Pending(long index, long round, int bytes, Runnable onCommitted) {}

  public OwnedLog(Term term, Replica local) {
    this.term = term;
    this.local = local;
    this.disk = term.site().disk();
    openedIn = term.number();
    everywhere = local.state().committed();
    committed = everywhere;
  }

  /**
   * Whether the log may go on into that set's term. It has every batch of its own term, which it
   * ends itself, so there is nothing to seal, and the shard need not be loaded again.
   */
  public boolean mayGoOnIn(ReplicaSet next) {
    return served
        && live()
        && next.owner().equals(term.self())
        && !next.earlier().isEmpty()
        && next.earlier().getLast().term() == term.number()
        && !next.forced()
        && (next.wholeTerm() == term.number() || !regainsACopy(next) || needsNoOldCopy(next));
  }

  /** Only a recovery can bring an old copy forward, which a set that is not whole may need. */
  private boolean regainsACopy(ReplicaSet next) {
    return next.seats().stream().anyMatch(seat -> seat.whole() && !term.set().seated(seat.id()));
  }

  private boolean needsNoOldCopy(ReplicaSet next) {
    return next.grace() != null
        && replicas.stream().filter(each -> each.whole && next.seated(each.peer)).count()
            >= ReplicaSet.COPIES;
  }

  /** What is still pending from the term before commits with this one's first batch. */
  public void start(Term next) {
    term = next;
    open = false;
    replicas = term.set().replicas().stream().map(ReplicaProgress::new).toList();
    own().round = round;
    firstIndex = local.last() + 1;
    term.observe(
        new ShardFact.TermStarted(
            term.shard(), term.number(), local.position(), term.set().forced()));
    local.append(term.number(), everywhere, List.of());
    pending.add(new Pending(firstIndex, 0, 0, this::open));
    secondaries().forEach(this::prompt);
    syncOwnDisk();
    viewChanged();
  }

  private void open() {
    open = true;
    term.observe(new ShardFact.LogOpened(term.shard(), term.number(), firstIndex));
    if (!served) {
      served = true;
      term.site().listener().opened(term.shard(), this);
    }
  }

  public void close() {
    pending.clear();
    open = false;
    stopServing();
  }

  private void stopServing() {
    if (served) {
      served = false;
      term.site().listener().closed(term.shard());
    }
  }

  /** Runs the shard's own code. */
  private void confine(Runnable action) {
    try {
      if (live()) {
        action.run();
      }
    } catch (RuntimeException e) {
      quarantine(e);
    }
  }

  @Override
  public void quarantine(RuntimeException error) {
    if (quarantine != null) {
      return;
    }
    // Every team sees this, and the error's message may quote one team's task.
    String name = error.getClass().getSimpleName();
    quarantine = new Quarantine(name, term.site().quarantines().begin(term.shard()));
    Context context = term.site().context();
    context
        .loop()
        .atEndOfTurn(
            () -> {
              context.trace().bug("shard " + term.shard() + " is quarantined", error);
              stopServing();
            });
  }

  @Override
  public boolean live() {
    return term.live() && quarantine == null;
  }

  @Override
  public Room room() {
    return tightest == null ? Room.AMPLE : tightest.room();
  }

  @Override
  public @Nullable String fullDisk() {
    return tightest == null ? null : "the " + new ShardOverview(term.view()).describe(tightest);
  }

  @Override
  public long term() {
    return openedIn;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return live() ? disk.get(local.keys().stored(key)) : null;
    } catch (DiskException e) {
      disk.fault(e);
      return null;
    }
  }

  @Override
  public List<Store.Row> scan(byte[] from, byte[] to, int maxRows, int maxBytes) {
    if (!live()) {
      return List.of();
    }
    try {
      return StoreKeys.plain(
          disk.scan(local.keys().stored(from), local.keys().stored(to), maxRows, maxBytes));
    } catch (DiskException e) {
      disk.fault(e);
      return List.of();
    }
  }

  @Override
  public Store.@Nullable Snapshot snapshot(byte[] from, byte[] to) {
    if (!live()) {
      return null;
    }
    try {
      return disk.snapshot(local.keys().stored(from), local.keys().stored(to))
          .through(
              onFound ->
                  rows ->
                      confine(() -> onFound.accept(rows == null ? null : StoreKeys.plain(rows))));
    } catch (DiskException e) {
      disk.fault(e);
      return null;
    }
  }

  @Override
  public @Nullable List<Store.Row> peek(Store.Read read) {
    try {
      List<Store.Row> rows = live() ? disk.peek(read.withKeys(local.keys()::stored)) : List.of();
      return rows == null ? null : StoreKeys.plain(rows);
    } catch (DiskException e) {
      disk.fault(e);
      return List.of();
    }
  }

  @Override
  public void warm(List<Store.Read> reads, Runnable then) {
    if (live()) {
      List<Store.Read> stored =
          reads.stream().map(read -> read.withKeys(local.keys()::stored)).toList();
      disk.guard(() -> disk.warm(stored, () -> confine(then)));
    }
  }

  @Override
  public void fetch(List<byte[]> keys, Consumer<List<Store.Row>> onFound) {
    if (live()) {
      List<byte[]> stored = keys.stream().map(local.keys()::stored).toList();
      disk.guard(
          () -> disk.fetch(stored, rows -> confine(() -> onFound.accept(StoreKeys.plain(rows)))));
    }
  }

  @Override
  public void append(List<Change> batch, Runnable onCommitted) {
    if (!live()) {
      return;
    }
    if (batch.isEmpty()) {
      confirm(onCommitted);
      return;
    }
    if (batch.stream().mapToLong(Change::bytes).sum() > MAX_BATCH_BYTES) {
      // On this disk alone, it would keep every later term from opening.
      quarantine(new IllegalStateException("a batch is too large to send"));
      return;
    }
    List<Change> stored = new ArrayList<>(batch.size());
    int bytes = 0;
    for (Change change : batch) {
      stored.add(local.keys().stored(change));
      bytes += stored.getLast().bytes();
    }
    ShardMessage.Append append =
        new ShardMessage.Append(term.shard(), term.number(), local.last() + 1, everywhere, stored);
    for (ReplicaProgress secondary : secondaries()) {
      term.send(secondary.peer, append, bytes);
    }
    local.append(term.number(), everywhere, stored);
    if (term.set().whole()) {
      local.trim();
    }
    pending.add(new Pending(append.index(), 0, bytes, onCommitted));
    pendingBytes += bytes;
    syncOwnDisk();
  }

  @Override
  public boolean writable() {
    return live()
        && pendingBytes < WINDOW_BYTES
        && !disk.backlogged()
        && ReplicaWatch.enoughKeepUp(replicas);
  }

  public void handle(PeerId from, ShardMessage.Synced synced) {
    ReplicaProgress secondary = progressOf(from);
    if (secondary != null) {
      if (secondary.synced < firstIndex && synced.index() >= firstIndex && synced.round() < round) {
        askToConfirm(secondary); // It took no rounds before it had been patched.
      }
      secondary.advance(synced.index(), synced.round(), synced.whole(), local.last());
      commit();
    }
  }

  public void orderPatch(PeerId secondary) {
    term.send(
        secondary,
        new ShardMessage.CatchUp(term.shard(), term.number(), term.self(), local.state()));
  }

  /** A replica that is still fetching its patch is not stalled. */
  public void askedForPatch(PeerId from, long index) {
    ReplicaProgress secondary = progressOf(from);
    if (secondary != null && index > secondary.patchedTo) {
      secondary.patchedTo = index;
      queued(from);
    }
  }

  /** Nor is one that waits for its other shards' patches. */
  public void queued(PeerId from) {
    ReplicaProgress secondary = progressOf(from);
    if (secondary != null) {
      secondary.stalledTicks = 0;
      secondary.lateTicks = 0;
    }
  }

  public void refused(PeerId peer) {
    ReplicaProgress secondary = progressOf(peer);
    if (secondary != null) {
      secondary.refused = true;
    }
  }

  public void viewChanged() {
    secondaries().forEach(secondary -> secondary.absent = !term.present(secondary.peer));
    awaiting = !term.set().awaited().isEmpty();
    tightest = new ShardOverview(term.view()).tightest(term.set());
  }

  public void tick() {
    ReplicaWatch.tick(term, replicas, local.last(), round);
    for (ReplicaProgress secondary : secondaries()) {
      boolean copying = !secondary.whole && !term.set().steady();
      if (secondary.stalledTicks > 1 || secondary.refused || copying) {
        prompt(secondary);
      }
    }
    commit();
    if (roundWanted) {
      scheduleRound(); // The last one may have been lost.
    }
    if (quarantine != null) {
      followUp(quarantine);
    }
  }

  private void followUp(Quarantine stop) {
    if (term.set().quarantine() == null) {
      term.propose(new ShardAmendment.Quarantine(term.shard(), term.number(), stop.error()));
    } else if (term.site().context().loop().nowMs() >= stop.untilMs()) {
      term.propose(new ShardAmendment.Lacks(term.shard(), term.number(), PeerId.ANY));
    }
  }

  private void prompt(ReplicaProgress secondary) {
    if (secondary.synced < firstIndex) {
      orderPatch(secondary.peer);
    } else {
      askToConfirm(secondary);
    }
  }

  private void askToConfirm(ReplicaProgress secondary) {
    term.send(
        secondary.peer, new ShardMessage.Confirm(term.shard(), term.number(), round, local.last()));
  }

  /** One round serves all the empty batches that came before it left. */
  private void confirm(Runnable onConfirmed) {
    roundWanted = true;
    pending.add(new Pending(local.last(), round + 1, 0, onConfirmed));
    scheduleRoundIfFree();
  }

  /** With one round at a time, a burst of reads costs the secondaries a few messages. */
  private void scheduleRoundIfFree() {
    if (roundWanted && reachedBy(ReplicaSet.COPIES, replica -> replica.round) >= round) {
      scheduleRound();
    }
  }

  private void scheduleRound() {
    if (!confirmScheduled) {
      confirmScheduled = true;
      term.site().context().loop().atEndOfTurn(this::sendRound);
    }
  }

  private void sendRound() {
    confirmScheduled = false;
    roundWanted = false;
    own().round = ++round;
    secondaries().forEach(this::askToConfirm);
  }

  private void syncOwnDisk() {
    long index = local.last();
    term.afterSync(
        () -> {
          own().advance(index, 0, true, local.last());
          commit();
        });
  }

  private void commit() {
    long synced = reachedBy(ReplicaSet.COPIES, replica -> replica.synced);
    long confirmed = reachedBy(ReplicaSet.COPIES, replica -> replica.round);
    everywhere = Math.max(everywhere, reachedBy(replicas.size(), replica -> replica.synced));
    if (synced > committed) {
      committed = synced;
      term.observe(new ShardFact.Committed(term.shard(), term.number(), committed));
    }
    while (!lead.isEmpty() && lead.getFirst().index() <= everywhere) {
      leadBytes -= lead.removeFirst().bytes();
    }
    while (term.live() && !pending.isEmpty() && !tooFarAhead()) {
      Pending next = pending.getFirst();
      if (next.index() > synced || next.round() > confirmed) {
        break;
      }
      pending.removeFirst();
      pendingBytes -= next.bytes();
      if (next.index() > everywhere && next.bytes() > 0) {
        lead.add(new Lead(next.index(), next.bytes()));
        leadBytes += next.bytes();
      }
      confine(next.onCommitted());
    }
    scheduleRoundIfFree();
    reportIfWhole();
  }

  private boolean tooFarAhead() {
    return leadBytes > MOST_LEAD_BYTES
        && replicas.stream()
            .allMatch(replica -> replica.synced >= firstIndex && replica.keepingUp());
  }

  /** The highest mark that so many replicas have reached. */
  private long reachedBy(int count, ToLongFunction<ReplicaProgress> mark) {
    long[] marks = new long[replicas.size()];
    Arrays.setAll(marks, i -> mark.applyAsLong(replicas.get(i)));
    Arrays.sort(marks);
    return marks[marks.length - count];
  }

  private void reportIfWhole() {
    ReplicaSet set = term.set();
    if (!open || set.whole() || set.steady()) {
      return;
    }
    if (!awaiting && replicas.stream().allMatch(replica -> replica.whole)) {
      term.propose(new ShardAmendment.Whole(term.shard(), term.number()));
    } else if (awaiting && IntStream.range(0, replicas.size()).allMatch(this::isAsBelieved)) {
      term.propose(new ShardAmendment.Steady(term.shard(), term.number()));
    }
  }

  private boolean isAsBelieved(int seat) {
    return replicas.get(seat).whole || !term.set().seats().get(seat).whole();
  }

  private ReplicaProgress own() {
    return replicas.getFirst();
  }

  private List<ReplicaProgress> secondaries() {
    return replicas.subList(1, replicas.size());
  }

  private @Nullable ReplicaProgress progressOf(PeerId peer) {
    for (ReplicaProgress secondary : secondaries()) {
      if (secondary.peer.equals(peer)) {
        return secondary;
      }
    }
    return null;
  }
}
