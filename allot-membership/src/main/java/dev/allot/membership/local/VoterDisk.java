package dev.allot.membership.local;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.allot.codec.Codec;
import dev.allot.env.Address;
import dev.allot.env.Context;
import dev.allot.env.DiskException;
import dev.allot.env.NodeId;
import dev.allot.env.Release;
import dev.allot.env.StateFile;
import dev.allot.membership.message.MembershipFact;
import dev.allot.membership.message.Vote;
import dev.allot.view.AgreedView;
import dev.allot.view.Ancestry;
import dev.allot.view.Decree;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Membership's two state files. The small one names the disk and its pool, and on a voter holds the
 * vote and the latest decrees. The large one holds the view that those decrees follow, so a vote
 * costs the same in a pool of any size. The small one is never written ahead of the large.
 *
 * <p>A peer that loses its seat keeps the view that took it away. Recovery from an earlier epoch
 * must still find, on a quorum of that epoch's disks, that the pool moved on.
 */
public final class VoterDisk {
  private static final String STATE_FILE = FolderState.FILE;
  private static final String VIEW_FILE = "view";
  private static final int MAX_TAIL_WEIGHT = 200;
  private static final int MAX_WAITERS = 256;
  private static final long REWRITE_AFTER_MS = 3000;

  /** With the time that removal takes, as long as a peer whose process hangs is given. */
  private static final long HUNG_AFTER_MS = 30_000;

  private record Waiter(long changes, Runnable action) {}

  private final Context context;
  private final NodeId node;
  private final Deque<Waiter> waiting = new ArrayDeque<>();
  private final List<Decree> tail = new ArrayList<>();
  private long id;
  private long pool;
  private long formerPool;
  private List<Address> contacts = List.of();
  private @Nullable AgreedView view;
  private boolean ofAnotherNode;
  private boolean copiedBack;
  private List<Long> refoundedFrom = List.of();

  /** The large file bears this id while it is not 0, so that a restart does not forget it. */
  private long poolBeforeRefound;

  private Vote vote = Vote.NONE;
  private Ancestry ancestry = Ancestry.NONE;
  private boolean viewFileBehind;
  private int level = Release.FIRST_LEVEL;
  private boolean stampBehind;
  private long changes;
  private long durableChanges;
  private boolean writing;
  private boolean stalled;
  private long writingSinceMs;
  private boolean drawn;

  public VoterDisk(Context context, NodeId node) {
    this.node = node;
    this.context = context;
  }

  /**
   * Reads the files. A disk that cannot account for its votes must not pass for the same disk.
   *
   * @throws DiskException if they cannot be read now, but may be sound
   */
  public void load() {
    boolean restored = readUnlessDamaged(STATE_FILE, FolderState.class, this::restore);
    if (pool == 0 && formerPool == 0) {
      readUnlessDamaged(VIEW_FILE, AgreedView.class, left -> formerPool = left.pool());
    }
    if (!restored) {
      id = context.random().nextLong();
      drawn = true;
      changed();
    }
  }

  private <T> boolean readUnlessDamaged(String file, Class<T> type, Consumer<T> use) {
    try {
      byte[] bytes = context.stateFile().read(file);
      if (bytes != null) {
        use.accept(Codec.PLAIN.decode(bytes, type));
      }
      return bytes != null;
    } catch (DiskException | UncheckedIOException e) {
      if (e instanceof DiskException failure && !failure.damaged()) {
        throw failure;
      }
      if (Codec.isOfALaterLevel(e)) {
        throw new DiskException("a later release of allot wrote the file '" + file + "'", false, e);
      }
      context
          .trace()
          .log("membership state is unreadable, so this disk counts as empty: " + e.getMessage());
      return false;
    }
  }

  private void restore(FolderState stored) {
    formerPool = stored.formerPool();
    if (stored.viewId() != 0) {
      AgreedView found = replay(stored);
      poolBeforeRefound = found.pool() == stored.pool() ? 0 : found.pool();
      view = found.inPool(stored.pool());
    }
    id = stored.disk();
    pool = stored.pool();
    contacts = stored.contacts();
    ofAnotherNode = stored.node() != null && !stored.node().equals(node);
    copiedBack = stored.node() != null && pool != 0 && context.stateFile().isCopy();
    refoundedFrom = stored.refoundedFrom();
    ancestry = stored.ancestry();
    vote = view == null || view.id() == stored.viewId() ? stored.vote() : Vote.NONE;
  }

  private AgreedView replay(FolderState stored) {
    byte[] bytes = context.stateFile().read(VIEW_FILE);
    if (bytes == null) {
      throw new DiskException("the file '" + VIEW_FILE + "' is missing", true, null);
    }
    AgreedView replayed = Codec.PLAIN.decode(bytes, AgreedView.class);
    for (Decree decree : stored.tail()) {
      if (decree.parent() == replayed.id()) {
        replayed = replayed.next(decree);
      }
    }
    if (replayed.id() != stored.viewId() && replayed.epoch() <= stored.epoch()) {
      throw new DiskException("the file '" + VIEW_FILE + "' is older than the vote", true, null);
    }
    // An earlier incarnation in this process may still have had a write on its way.
    viewFileBehind = true;
    return replayed;
  }

  public long id() {
    return id;
  }

  /** Whether this incarnation drew the id, and has not used it to vote or to store a view. */
  public boolean unused() {
    return drawn && pool == 0 && vote.equals(Vote.NONE);
  }

  public long pool() {
    return pool;
  }

  /** See {@link dev.allot.membership.Membership#formerPool}. Either file is enough to know it. */
  public long formerPool() {
    return formerPool;
  }

  /** Where to look for the pool besides the join list. */
  public List<Address> contacts() {
    return contacts;
  }

  /** If so the folder was moved or copied, and nothing may be written or said in its name. */
  public boolean ofAnotherNode() {
    return ofAnotherNode;
  }

  /** Whether it is a copy in its original's place, of which no operator has said what it is. */
  public boolean copiedBack() {
    return copiedBack;
  }

  public List<Long> refoundedFrom() {
    return refoundedFrom;
  }

  /** Whether it has a view from before a refound, and none has admitted it since. */
  public boolean justRefounded() {
    return poolBeforeRefound != 0;
  }

  public @Nullable AgreedView view() {
    return view;
  }

  public Vote vote() {
    return vote;
  }

  public void setVote(Vote next) {
    if (!next.equals(vote)) {
      vote = next;
      changed();
    }
  }

  public void setPool(long newPool, List<Address> newContacts) {
    pool = newPool;
    contacts = newContacts;
    changed();
  }

  /** Of a view that admitted this disk. Its store is of that history, whether or not it votes. */
  public Ancestry ancestry() {
    return ancestry;
  }

  public void setAncestry(Ancestry later) {
    ancestry = later;
    viewFileBehind |= justRefounded();
    poolBeforeRefound = 0;
    changed();
  }

  /** Closes the folder to releases below this level, before anything that is set later lands. */
  public void stamp(int agreed) {
    if (agreed > level) {
      level = agreed;
      stampBehind = true;
      changed();
    }
  }

  /** Stores a later view, which ends the vote. The steps are those that led to it, if known. */
  public void setView(AgreedView next, List<Decree> steps) {
    boolean follows = view != null && !steps.isEmpty() && steps.getFirst().parent() == view.id();
    tail.addAll(steps);
    if (!follows || tail.stream().mapToInt(Decree::weight).sum() > MAX_TAIL_WEIGHT) {
      viewFileBehind = true;
      tail.clear();
    }
    view = next;
    pool = next.pool();
    vote = Vote.NONE;
    changed();
  }

  /** Runs the action once everything set so far is durable: at once, later, or never. */
  public void whenDurable(Runnable action) {
    if (durableChanges == changes) {
      action.run();
    } else if (waiting.size() < MAX_WAITERS) {
      waiting.add(new Waiter(changes, action));
    }
  }

  /** True if a write has been outstanding for seconds. */
  public boolean stalled() {
    return stalled;
  }

  /** True if the disk neither finishes a write nor fails it. */
  public boolean hung() {
    return busyMs() >= HUNG_AFTER_MS;
  }

  public long busyMs() {
    return context.stateFile().busyMs();
  }

  /** True if one write has failed again and again, for as long as one may hang. */
  public boolean unwritable() {
    return stalled && context.loop().nowMs() - writingSinceMs >= HUNG_AFTER_MS;
  }

  /** Writes once more, so that a hang shows. */
  public void touch() {
    changed();
  }

  /** Takes the room for a vote, and for a view, that hold this much besides members and shards. */
  public void reserve(int bytes, Runnable onReserved) {
    int room = StateFile.ROOM_BYTES + bytes;
    StateFile files = context.stateFile();
    files.reserve(STATE_FILE, room, () -> files.reserve(VIEW_FILE, room, onReserved));
  }

  private void changed() {
    changes++;
    if (!writing) {
      writing = true;
      // Not in this turn: the decision that caused it should be on its way to others first.
      context.loop().afterMs(0, this::write);
    }
  }

  private void write() {
    writingSinceMs = context.loop().nowMs();
    long covered = changes;
    if (viewFileBehind) {
      tail.clear();
    }
    long epoch = view == null ? 0 : view.epoch();
    long viewId = view == null ? 0 : view.id();
    FolderState stored =
        new FolderState(
            id,
            pool,
            contacts,
            epoch,
            viewId,
            tail,
            vote,
            ancestry,
            formerPool,
            null,
            node,
            refoundedFrom);
    byte[] state = Codec.PLAIN.encode(stored);
    Write first =
        new Write(
            landed -> context.stateFile().write(STATE_FILE, state, landed),
            () -> written(covered, epoch));
    if (viewFileBehind) {
      viewFileBehind = false;
      AgreedView held = requireNonNull(view);
      AgreedView whole = justRefounded() ? held.inPool(poolBeforeRefound) : held;
      Supplier<byte[]> content = Suppliers.memoize(() -> Codec.PLAIN.encode(whole));
      first =
          new Write(
              landed -> context.stateFile().writeLarge(VIEW_FILE, content, landed), first::attempt);
    }
    if (stampBehind) {
      stampBehind = false;
      first = new Write(landed -> context.stateFile().stamp(level, landed), first::attempt);
    }
    first.attempt();
  }

  private void written(long covered, long epoch) {
    context.trace().observe(context.self(), new MembershipFact.ViewStored(epoch));
    durableChanges = covered;
    stalled = false;
    writing = changes > covered;
    if (writing) {
      write();
    }
    while (!waiting.isEmpty() && waiting.element().changes() <= covered) {
      waiting.remove().action().run();
    }
  }

  /** A write that is repeated until it lands, since one that fails never calls back. */
  private final class Write {
    private final Consumer<Runnable> begin;
    private final Runnable onDurable;
    private boolean done;

    Write(Consumer<Runnable> begin, Runnable onDurable) {
      this.begin = begin;
      this.onDurable = onDurable;
    }

    void attempt() {
      begin.accept(this::landed);
      context.loop().afterMs(REWRITE_AFTER_MS, this::repeatIfNeeded);
    }

    private void repeatIfNeeded() {
      if (!done) {
        stalled = true;
        attempt();
      }
    }

    private void landed() {
      if (!done) {
        done = true;
        onDurable.run();
      }
    }
  }
}
