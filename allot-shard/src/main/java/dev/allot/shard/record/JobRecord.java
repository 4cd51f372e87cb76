package dev.allot.shard.record;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.allot.api.Job;
import dev.allot.shard.job.Gates;
import dev.allot.shard.job.StoredItems;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.Letter;
import dev.allot.shard.model.Subscription;
import dev.allot.spec.WaitKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the pool knows of a job. Every request is entered here before it stores a task, so the
 * record alone says whether the job is whole. The shards' tallies say how its tasks have ended.
 */
public final class JobRecord {
  /** Its row is written often. */
  static final int MOST_IMAGES = 16;

  /** A shard ages by about this much at once. */
  private static final long AGE_STEP_MS = 1_000;

  static final String GAINED_A_LANE =
      "which has gained a lane since; rerun this task to wait for all of it";

  public final JobRef ref;
  public final long id;

  /** By shard. */
  final Map<Integer, JobTally> tallies = new TreeMap<>();

  /** By the numbers of their requests, the oldest first. */
  final Map<Long, RecordRow.Gap> gaps = new LinkedHashMap<>();

  final DeclaredParts parts = new DeclaredParts();
  final Siblings siblings = new Siblings(gaps::containsKey);

  /** The most tasks that a sender has said it has. */
  long size;

  /** Tasks that it lacks, and that a release up to 0.9.0 found too many to list. */
  long unlisted;

  /** Its tasks from before all had expired. Any may come again, so none counts toward its size. */
  private long discounted;

  /**
   * How many of its tasks may be resends of expired ones, which count twice toward its size. In a
   * rerun, those that may repeat forgotten failures are among them.
   */
  long doubtful;

  /** Whether it was cancelled while it was not whole, and has taken no task since. */
  boolean cancelled;

  /** Whether a sender has said that it has lost tasks for good. */
  boolean abandoned;

  /** The job whose tasks it repeats. */
  @Nullable JobRef origin;

  RecordRow.@Nullable Mend mend;

  /** How many queues wait for it. */
  long followers;

  /** How often it has ended. Its own waits from before the last time are over. */
  long endings;

  /** Its home's age when it was last sent anything. */
  long sentAtAgeMs;

  /** Its home's age when a gateway read it, or 0 if that is not known. It is not stored. */
  public long readAtAgeMs;

  /** Null until it has ended with tallies that cannot be relied on. */
  RecordRow.@Nullable Census census;

  /** Null until a request may have stored tasks that no tally or gap will show. */
  RecordRow.@Nullable Census recount;

  JobControl control = JobControl.NONE;

  /** Whether a queue has waited for it to be whole, in order to ask for its items. */
  boolean followedByItem;

  /** Whether no task can have been sent held since its last release. */
  boolean noneSentHeld;

  /** The request but for which that would hold. It may turn out to be a resend. */
  @Nullable Long heldOnlyBy;

  /** Whether it is known to have been sent nothing since a wait for it could have been met. */
  boolean neverExtended;

  /** Whether a restore has made it unfinished again, and it has been sent nothing since. */
  boolean successUndone;

  /** By name, the digests that its first tasks with those images got. */
  private final Map<String, String> images = new TreeMap<>();

  /** How many of its home's ids just below its own were kept for it. */
  int spareIds;

  /** Whether something depends on it: a task has named it, or it was rerun or cancelled. */
  boolean sealed;

  /** Null unless somebody is to be told of it. */
  @Nullable Subscription subscription;

  /** Its place in the {@link JobIndex}; null until it is there. */
  @Nullable Long createdAtMs;

  /** The highest that it was sent of the items that start in order. */
  @Nullable Long lastItem;

  /** As it was read; null if it is new. */
  final @Nullable RecordRow stored;

  JobRecord(JobRef ref, long id) {
    this.ref = ref;
    this.id = id;
    stored = null;
  }

  public JobRecord(RecordRow row) {
    stored = row;
    ref = row.ref();
    id = row.id();
    tallies.putAll(row.tallies());
    gaps.putAll(row.gaps());
    parts.load(row);
    size = row.size();
    unlisted = row.unlisted();
    discounted = row.discounted();
    doubtful = row.doubtful();
    cancelled = row.cancelled();
    abandoned = row.abandoned();
    siblings.load(row);
    origin = row.origin();
    mend = row.mend();
    followers = row.followers();
    endings = row.endings();
    sentAtAgeMs = row.sentAtAgeMs();
    census = row.census();
    recount = row.recount();
    followedByItem = row.followedByItem();
    noneSentHeld = Boolean.TRUE.equals(row.noneSentHeld());
    heldOnlyBy = row.heldOnlyBy();
    neverExtended = Boolean.TRUE.equals(row.neverExtended());
    successUndone = Boolean.TRUE.equals(row.successUndone());
    images.putAll(requireNonNullElse(row.images(), Map.of()));
    spareIds = requireNonNullElse(row.spareIds(), 0);
    sealed = Boolean.TRUE.equals(row.sealed());
    subscription = row.subscription();
    createdAtMs = row.createdAtMs();
    lastItem = row.lastItem();
    control = requireNonNullElse(row.control(), JobControl.NONE);
  }

  RecordRow row() {
    return new RecordRow(
        ref,
        id,
        new TreeMap<>(tallies),
        new LinkedHashMap<>(gaps),
        new LinkedHashMap<>(parts.open),
        parts.latelyClosed(),
        size,
        unlisted,
        discounted,
        doubtful,
        cancelled,
        abandoned,
        List.copyOf(siblings.all),
        List.copyOf(siblings.expired),
        origin,
        mend,
        followers,
        endings,
        sentAtAgeMs,
        census,
        control.orNull(),
        followedByItem,
        whole() ? List.of() : siblings.newlyNamed(),
        new LinkedHashMap<>(Maps.filterKeys(parts.owedDigests, parts.open::containsKey)),
        recount,
        siblings.jointRequests(),
        noneSentHeld ? true : null,
        heldOnlyBy,
        neverExtended ? true : null,
        successUndone ? true : null,
        imagesOrNull(),
        spareIdsOrNull(),
        sealed ? true : null,
        subscription,
        createdAtMs,
        lastItem);
  }

  public @Nullable Integer spareIdsOrNull() {
    return spareIds == 0 ? null : spareIds;
  }

  @Nullable Map<String, String> imagesOrNull() {
    return images.isEmpty() ? null : new TreeMap<>(images);
  }

  void noteImage(String name, String digest) {
    if (images.size() < MOST_IMAGES) {
      images.putIfAbsent(name, digest);
    }
  }

  /** Of when a gateway read it. Its home does not age in an outage, so that counts as no time. */
  public boolean wasSentWithin(long ms) {
    return readAtAgeMs - sentAtAgeMs <= ms + AGE_STEP_MS;
  }

  /** Peers' dates differ, so it may have begun a little earlier. */
  public boolean mayHaveBegunAfter(long dateMs) {
    return createdAtMs != null && createdAtMs >= dateMs - JobRevision.DATE_SLACK_MS;
  }

  public boolean isSealed() {
    return sealed;
  }

  /** Why it takes no new task, or null. What its senders have declared may still come. */
  @Nullable String whyClosed() {
    if (!sealed) {
      return null;
    }
    if (closedByCancel()) {
      return "was cancelled, and takes no new task; rerun its cancelled tasks, or use another name";
    }
    return whole() || abandoned
        ? "is sealed, as a task follows it or it was rerun, and takes no new task; use another name, or send followers last"
        : null;
  }

  boolean closedByCancel() {
    return sealed && (cancelled || control.closed() != null);
  }

  public List<JobRef> siblings() {
    return List.copyOf(siblings.all);
  }

  public JobControl control() {
    return control;
  }

  /** A digest of all that senders have stored or declared. */
  public long contents() {
    Hasher digest = Hashing.murmur3_128().newHasher();
    digest.putLong(id).putLong(total().tasks()).putLong(size).putLong(unlisted);
    gaps.keySet().forEach(digest::putLong);
    parts.open.keySet().forEach(part -> digest.putLong(DeclaredParts.hash(part)));
    return digest.hash().asLong();
  }

  /** Whether closing it by hand, or abandoning it, would change nothing. */
  public boolean isClosed(boolean asAbandoned) {
    return asAbandoned ? abandoned : !abandoned && whole() && tasksCounted() - doubtful >= size;
  }

  /** Whether a release may let any task start. */
  public boolean mayHoldTasks() {
    return control.held() || !noneSentHeld;
  }

  /** Whether a cancel would end its wait for tasks that were never sent. */
  public boolean awaitsTasks() {
    return !whole() && !cutShort();
  }

  public boolean isOwnRerun() {
    return origin != null && origin.nameOfRerun().equals(ref.name());
  }

  /** Its rerun under the default name, however many of its tasks that repeats. */
  public @Nullable JobRef ownRerun() {
    return mend == null ? null : mend.rerun();
  }

  /** If one of these has no record, that is yet to come. Any other sibling's has expired. */
  public List<JobRef> newSiblings() {
    return state().ended()
        ? List.of()
        : siblings.newlyNamed().stream().map(RecordRow.NewSibling::job).toList();
  }

  void settleHolds(long request, Settlement outcome) {
    if (heldOnlyBy != null && heldOnlyBy == request) {
      noneSentHeld |= outcome.accepted().isEmpty() && !outcome.unsure();
      heldOnlyBy = null;
    }
  }

  public boolean recounting() {
    return recount != null && !recount.awaited().isEmpty();
  }

  public List<String> openParts() {
    return List.copyOf(parts.open.keySet());
  }

  public @Nullable JobRef origin() {
    return origin;
  }

  /** Takes in a shard's tally. */
  public void count(int shard, JobTally tally) {

    if (tally.tasks() > 0 || tally.damaged()) {
      tallies.merge(shard, tally, JobTally::merge);
    }
  }

  /** Call it for tasks that have just come, after {@link #count}. An expired key is taken again. */
  void doubt(long tasks) {
    doubtful += Math.clamp(total().mayHaveExpired() - discounted - doubtful, 0, tasks);
  }

  /** Call it before a request is entered. */
  void discountIfExpired() {
    if (total().expired() && tasksCounted() < size) {
      discounted = total().tasks();
      doubtful = 0;
    }
  }

  private long tasksCounted() {
    return total().tasks() - discounted;
  }

  public JobTally total() {
    return tallies.values().stream().reduce(JobTally.NONE, JobTally::plus);
  }

  public long tasksOn(int shard) {
    return tallies.getOrDefault(shard, JobTally.NONE).tasks();
  }

  /** From now on, every settlement looks for its tasks in this gap. */
  void markOverdue(long request) {
    gaps.computeIfPresent(
        request,
        (_, gap) ->
            gap.stage() == RecordRow.Stage.UNDER_WAY
                ? new RecordRow.Gap(
                    gap.tasks(), RecordRow.Stage.OVERDUE, gap.size(), gap.firstItem())
                : gap);
  }

  long declaredSize() {
    return gaps.values().stream().mapToLong(RecordRow.Gap::size).reduce(size, Math::max);
  }

  /** Whether it has every task that any sender has declared. */
  public boolean whole() {
    boolean counted = gaps.isEmpty() && !recounting();
    return counted && parts.open.isEmpty() && unlisted == 0 && tasksCounted() >= size;
  }

  boolean becameWhole() {
    return stored != null && whole() && !new JobRecord(stored).whole();
  }

  /** Whether a new request has an item below one that was sent before. */
  boolean gainedLowerItemsThan(JobRecord before) {
    Long last = before.lastItem;
    return last != null
        && Maps.filterKeys(gaps, request -> !before.gaps.containsKey(request)).values().stream()
            .anyMatch(gap -> requireNonNullElse(gap.firstItem(), last) < last);
  }

  /** A job that its sender has given up waits for no item. */
  public StoredItems.Sent items() {
    // A large rerun sends its lowest items last.
    boolean lowerMayCome = origin != null && !parts.open.isEmpty() && !abandoned;
    return new StoredItems.Sent(
        requireNonNullElse(lastItem, Long.MIN_VALUE),
        gaps.values().stream()
            .filter(_ -> !abandoned)
            .mapToLong(gap -> requireNonNullElse(gap.firstItem(), Long.MAX_VALUE))
            .reduce(lowerMayCome ? Long.MIN_VALUE : Long.MAX_VALUE, Math::min),
        List.copyOf(Maps.filterValues(tallies, tally -> tally.unfinished() > 0).keySet()));
  }

  /** The lowest item that a request has ended without, or is overdue with; null if none. */
  @Nullable Long lackedItem() {
    return gaps.values().stream()
        .filter(gap -> gap.stage() != RecordRow.Stage.UNDER_WAY)
        .map(RecordRow.Gap::firstItem)
        .filter(Objects::nonNull)
        .min(Long::compare)
        .orElse(null);
  }

  /** How many tasks it is known to lack. */
  public long missing() {
    long declared =
        unlisted
            + gaps.values().stream().mapToLong(RecordRow.Gap::tasks).sum()
            + parts.open.values().stream().mapToLong(Long::longValue).sum();
    return Math.max(declared, declaredSize() - tasksCounted());
  }

  /** Whether its rerun repeats all its tasks that did not succeed, and so stands for them. */
  public boolean mended() {
    return mend != null && total().unsuccessful() <= mend.tasks();
  }

  /** The one test of whether a job has ended, and how. */
  public Job.State state() {
    JobTally total = total();
    boolean failed = abandoned || (total.unsuccessful() > 0 && !mended());
    if (total.damaged()) {
      return failed ? Job.State.FAILED : Job.State.UNKNOWN;
    }
    if (total.unfinished() > 0) {
      return Job.State.UNFINISHED;
    }
    if (!whole()) {
      return abandoned || cutShort() ? Job.State.FAILED : Job.State.INCOMPLETE;
    }
    if (failed) {
      return Job.State.FAILED;
    }
    if (total.tasks() == 0 || tasksCounted() - doubtful < size) {
      return Job.State.UNKNOWN;
    }
    return mend == null ? Job.State.SUCCEEDED : mend.state();
  }

  /** Whether it has ended, and no shard can have a task of it that waits or runs. */
  public boolean over() {
    return overOn(_ -> true);
  }

  /** The same, but a census needs the answers of these shards only. */
  boolean overOn(IntPredicate shards) {
    return state().ended()
        && (mend == null || mend.over())
        // The counts of a damaged job may have fallen, so its tallies have no order.
        && (total().stopping() == null || total().damaged())
        && (!needsCensus()
            || (census != null
                && census.endings() == endings
                && census.awaited().stream().noneMatch(shards::test)));
  }

  /** A request that was never settled may have stored tasks, and a damaged job ends at once. */
  boolean needsCensus() {
    return total().damaged()
        || gaps.values().stream().anyMatch(gap -> gap.stage() != RecordRow.Stage.SETTLED);
  }

  /** Whether it has succeeded only in that none of its tasks was needed. */
  public boolean skipped() {
    return state() == Job.State.SUCCEEDED
        && total().skipped() == total().succeeded()
        && (mend == null || mend.skipped());
  }

  /** A request that began after the cancel may take it back. */
  private boolean cutShort() {
    return cancelled
        && !recounting()
        && gaps.values().stream().noneMatch(gap -> gap.stage() == RecordRow.Stage.UNDER_WAY);
  }

  /** Why it will not succeed, in words that follow its name. It may know that before its end. */
  public @Nullable String failure() {
    JobTally total = total();
    if (total.unsuccessful() > 0 && !mended()) {
      return "a task of which did not succeed; rerun that job, and then this task";
    }
    if (mend != null && mend.failure() != null) {
      return mend.failure();
    }
    if (abandoned) {
      return "whose sender could not send all its tasks";
    }
    return switch (state()) {
      case FAILED -> "which was cancelled before all its tasks were sent";
      case UNKNOWN ->
          doubtful > 0 && !total.damaged()
              ? "which took tasks after others had expired, so the pool cannot tell whether it has"
                  + " them all"
              : Gates.FORGOTTEN;
      case UNFINISHED, INCOMPLETE, SUCCEEDED -> null;
    };
  }

  /** The answer to a follower, or null while it must wait. */
  public Letter.@Nullable Verdict verdictOn(Letter.Follow follower) {
    Integer known = follower.on().siblings();
    if (known != null && siblings.all.size() > known) {
      return new Letter.Verdict(follower, GAINED_A_LANE, false, endings);
    }
    if (!hasVerdictOn(follower.on().kind())) {
      return null;
    }
    return switch (follower.on().kind()) {
      case SUCCESS -> new Letter.Verdict(follower, failure(), skipped(), endings);
      case FAILURE -> new Letter.Verdict(follower, null, state() == Job.State.SUCCEEDED, endings);
      case END, EACH, INPUT, TURN -> new Letter.Verdict(follower, null, false, endings);
    };
  }

  /** A wait that was met stands, unless a task runs again or has failed this time. */
  Letter.@Nullable Verdict secondVerdictOn(Letter.Follow follower, IntPredicate lostResults) {
    // A wait that was met at once was not checked for cycles with the job's later tasks.
    if (!neverExtended && (!successUndone || follower.on().wasDone())) {
      // Its later tasks, which the follower never waited for, cannot be told from the others.
      return new Letter.Verdict(follower, null, false, endings);
    }
    WaitKind kind = follower.on().kind();
    // A task on any other shard came later, and may wait for this very follower.
    if (kind != WaitKind.EACH && !overOn(lostResults)) {
      return null;
    }
    boolean failed =
        kind == WaitKind.SUCCESS && state() == Job.State.FAILED && total().unsuccessful() > 0;
    return new Letter.Verdict(follower, failed ? failure() : null, false, endings);
  }

  public boolean hasVerdictOn(WaitKind kind) {
    return switch (kind) {
      case SUCCESS -> failure() != null || state() == Job.State.SUCCEEDED;
      case END, FAILURE -> over();
      case EACH -> whole() || state().ended();
      case TURN -> !awaitsTasks() || abandoned;
      case INPUT -> false;
    };
  }
}
