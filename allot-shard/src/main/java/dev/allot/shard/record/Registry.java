package dev.allot.shard.record;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import dev.allot.api.ApiError;
import dev.allot.api.OpenPart;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.Letter;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import dev.allot.task.Reruns;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Enters requests in the records of their jobs. A request is opened with its tasks as a gap, which
 * closes as they are found to be stored. So a peer may die at any step, and the job is never taken
 * for whole.
 */
public final class Registry {
  private static final int MOST_OPEN_PARTS = 1_000;
  private static final int MOST_PARTS_NAMED = 2 * MOST_OPEN_PARTS;

  /** Each has an entry in its job's record, which every step copies. */
  private static final int MOST_UNDER_WAY = 500;

  // A job that is at one of these takes only requests that send some of its missing tasks again.
  private static final int MOST_LACKED = 1_000_000;
  private static final int MOST_GAPS = 5_000;

  private static final int SETTLED_KEPT = 10_000;

  private final ShardState state;
  private final ShardBatch batch;
  private final RecordStore records;
  private final WaitGraph waits;
  private final GapChecks checks;
  private final EarlyStrikes early;

  /** The latest settled requests, whose late copies must change nothing. */
  private final SequencedSet<Entry> settled = new LinkedHashSet<>();

  /** The requests under way whose openings have named parts, and closed none. */
  private final SequencedSet<Entry> closedNoPart = new LinkedHashSet<>();

  /**
   * The requests under way that follow a job of their own. One that leaves no trace must not seal
   * it against its own retry. If this is forgotten, the follower's letter seals it.
   */
  private final SequencedSet<Entry> sealers = new LinkedHashSet<>();

  /** The parts that only one request has named, which alone may take them back. */
  private final SequencedMap<PartOfJob, Long> soleOpeners = new LinkedHashMap<>();

  /** How many of its waits each settlement has done in earlier steps. */
  private final SequencedMap<Entry, Integer> waitsSettled = new LinkedHashMap<>();

  private record PartOfJob(long job, String part) {}

  private record Entry(long request, int lane, String job) {
    Entry(long request, JobRef job) {
      this(request, job.lane(), job.job());
    }
  }

  Registry(
      ShardState state, ShardBatch batch, RecordStore records, WaitGraph waits, GapChecks checks) {
    this.state = state;
    this.batch = batch;
    this.records = records;
    this.waits = waits;
    this.checks = checks;
    early = new EarlyStrikes(records);
  }

  /** Whether the opening must wait for others to end. Overdue ones may never, and do not count. */
  public boolean isBusy(long request, Opening opening) {
    RecordRow row = opening.tasks().isEmpty() ? null : records.rowNamed(opening.name());
    return row != null
        && row.gaps().size() >= MOST_UNDER_WAY
        && !row.gaps().containsKey(request)
        && row.gaps().values().stream()
                .filter(gap -> gap.stage() == RecordRow.Stage.UNDER_WAY)
                .count()
            >= MOST_UNDER_WAY;
  }

  /** Does a step of what a new owner must do before it searches the job's gaps; true if all. */
  public boolean prepare(JobRef name) {
    RecordRow row = records.rowNamed(name);
    return row == null || row.gaps().size() < 2 || records.gaps.learnSome(new JobRecord(row));
  }

  public Opening.Answer open(long request, Opening opening) {
    JobRecord known = records.named(opening.name());
    // A rerun takes the tasks that it repeats, and an opening that is repeated keeps its answer.
    if (known != null && opening.rerun() == null && !known.gaps.containsKey(request)) {
      String why = known.whyClosed();
      if (why != null) {
        return Opening.Answer.ofClosed(known, why);
      }
    }
    ApiError refusal = refusalOf(request, opening, known);
    if (refusal != null || (known == null && onlyCloses(opening))) {
      return new Opening.Answer(
          known != null ? known : new JobRecord(opening.name().withId(JobRef.UNRECORDED), 0),
          false,
          List.of(),
          refusal);
    }
    JobRecord record =
        known != null ? known : records.createWithSpareIds(opening.name(), spareIdsOf(opening));
    boolean older =
        record.total().tasks() > 0
            || !record.parts.open.isEmpty()
            || record.gaps.keySet().stream().anyMatch(gap -> gap != request);
    List<String> partsBefore =
        opening.parts().stream().flatMap(part -> openPartsMeant(request, record, part)).toList();
    record.sentAtAgeMs = state.ageMs;
    record.discountIfExpired();
    // A seal keeps a job from growing behind a follower, so what it gains before one does no harm.
    record.neverExtended = record.endings == 0 || record.neverExtended;
    record.successUndone = false;
    record.subscription =
        record.subscription != null ? record.subscription : opening.subscription();
    if (Boolean.TRUE.equals(opening.seals())) {
      noteSealer(new Entry(request, opening.name()));
    }
    if (!Boolean.FALSE.equals(opening.anyHeld())) {
      record.heldOnlyBy = record.noneSentHeld ? Long.valueOf(request) : null;
    }
    record.noneSentHeld =
        (known == null || record.noneSentHeld) && Boolean.FALSE.equals(opening.anyHeld());
    if (opening.images() != null) {
      opening.images().forEach(record::noteImage);
    }
    opening.siblings().forEach(job -> record.siblings.add(job, request));
    if (!opening.siblings().isEmpty()) {
      record.parts.open.remove(RecordImport.OTHER_LANES);
    }
    if (!record.gaps.containsKey(request)) {
      records.gaps.set(record, request, RecordRow.Stage.UNDER_WAY, opening.size(), opening.tasks());
      checks.expect(record, request);
      noteIfItClosesNoPart(request, opening, record);
    }
    for (OpenPart part : opening.parts()) {
      if (Boolean.TRUE.equals(part.last())) {
        closeOnce(record, part.part());
      } else if (!records.hasClosed(record, part.part())) {
        noteOpener(request, record, part.part());
        record.parts.keepOpen(part.part(), requireNonNullElse(part.remaining(), 0L));
        record.parts.owedDigests.compute(part.part(), (_, _) -> part.remainingDigest());
      }
    }
    boolean newWaits =
        waits.add(record, request, sliceOf(opening.awaited(), 0))
            || opening.awaited().size() > WaitGraph.PER_STEP;
    Opening.Rerun rerun = opening.rerun();
    if (rerun != null && record.origin == null) {
      record.origin = rerun.origin();
    }
    saveUnlessEmpty(record);
    if (rerun != null && rerun.mends() > 0) {
      records.mendOrigin(record, rerun.mends(), rerun.byState());
      // What waits for its origin now waits for it.
      older = true;
    }
    return new Opening.Answer(record, older && newWaits, partsBefore, null);
  }

  /** Enters the waits that {@link #open} has left for later steps, and then goes on. */
  public void addOtherWaits(long request, Opening opening, Runnable then) {
    addWaitsFrom(WaitGraph.PER_STEP, request, opening, then);
  }

  private void addWaitsFrom(int from, long request, Opening opening, Runnable then) {
    if (from >= opening.awaited().size()) {
      then.run();
      return;
    }
    state.turns.goOn(
        opening.name().lane(),
        "entering a job's waits",
        () -> {
          JobRecord record = records.named(opening.name());
          if (record != null && !settled.contains(new Entry(request, opening.name()))) {
            waits.add(record, request, sliceOf(opening.awaited(), from));
          }
          addWaitsFrom(from + WaitGraph.PER_STEP, request, opening, then);
        });
  }

  private static List<JobRef> sliceOf(List<JobRef> awaited, int from) {
    return awaited.subList(from, Math.min(awaited.size(), from + WaitGraph.PER_STEP));
  }

  /** Answers whether one step can settle the rest. */
  private boolean settleSomeWaits(long request, Settlement outcome) {
    Entry entry = new Entry(request, outcome.job());
    int from = waitsSettled.getOrDefault(entry, 0);
    JobRecord record =
        outcome.awaited().size() - from <= WaitGraph.PER_STEP || settled.contains(entry)
            ? null
            : recordOf(outcome);
    if (record == null) {
      return true;
    }
    waits.settle(record, request, sliceOf(outcome.awaited(), from), keepsWaits(outcome));
    waitsSettled.put(entry, from + WaitGraph.PER_STEP);
    if (waitsSettled.size() > SETTLED_KEPT) {
      waitsSettled.pollFirstEntry();
    }
    return false;
  }

  private static boolean keepsWaits(Settlement outcome) {
    return outcome.keepsGap() || !outcome.accepted().isEmpty() || !outcome.duplicates().isEmpty();
  }

  private @Nullable JobRecord recordOf(Settlement outcome) {
    return outcome.job().id() == JobRef.UNRECORDED
        ? records.named(outcome.job())
        : records.find(outcome.job());
  }

  /** The end of a part also closes the other tries at it, and its tasks then stand for theirs. */
  private Stream<String> openPartsMeant(long request, JobRecord record, OpenPart part) {
    if (Boolean.TRUE.equals(part.last()) && record.gaps.containsKey(request)) {
      // The opening is repeated, and its first answer, which said what it closed, may be lost.
      return Stream.of(part.part());
    }
    return Boolean.TRUE.equals(part.last()) && !records.hasClosed(record, part.part())
        ? record.parts.triesAt(part.part()).stream()
        : Stream.of(part.part()).filter(record.parts.open::containsKey);
  }

  private void noteSealer(Entry entry) {
    sealers.add(entry);
    if (sealers.size() > SETTLED_KEPT) {
      sealers.removeFirst();
    }
  }

  private void noteOpener(long request, JobRecord record, String part) {
    PartOfJob key = new PartOfJob(record.id, part);
    if (record.parts.open.containsKey(part)) {
      soleOpeners.computeIfPresent(key, (_, opener) -> opener == request ? opener : null);
    } else {
      soleOpeners.put(key, request);
    }
    if (soleOpeners.size() > SETTLED_KEPT) {
      soleOpeners.pollFirstEntry();
    }
  }

  /** A rerun may be announced before it has a task that could ask for them. */
  private int spareIdsOf(Opening opening) {
    JobRef name = opening.name();
    String first = Reruns.firstOf(name.job());
    JobRecord origin =
        first.equals(name.job())
            ? null
            : records.named(new JobRef(name.lane(), name.serial(), first, JobRef.UNNUMBERED));
    return requireNonNullElse(opening.spareIds(), origin == null ? 0 : origin.spareIds);
  }

  /** A late copy must not close the tries that have begun since. */
  private void closeOnce(JobRecord record, String part) {
    if (!records.hasClosed(record, part)) {
      record.parts.close(part);
    }
  }

  /** A size that was given up by hand is kept among the closed parts, under no sender's name. */
  private static String partOfSize(long size) {
    return "\0size " + size;
  }

  private void noteIfItClosesNoPart(long request, Opening opening, JobRecord record) {
    if (!opening.parts().isEmpty()
        && !opening.tasks().isEmpty()
        && opening.parts().stream()
            .filter(part -> Boolean.TRUE.equals(part.last()))
            .allMatch(part -> records.hasClosed(record, part.part()))) {
      closedNoPart.add(new Entry(request, opening.name()));
    }
    if (closedNoPart.size() > SETTLED_KEPT) {
      closedNoPart.removeFirst();
    }
  }

  private static boolean onlyCloses(Opening opening) {
    return opening.tasks().isEmpty()
        && opening.parts().stream().allMatch(part -> Boolean.TRUE.equals(part.last()));
  }

  private @Nullable ApiError refusalOf(long request, Opening opening, @Nullable JobRecord record) {
    String name = opening.name().job();
    if (settled.contains(new Entry(request, opening.name()))) {
      return new ApiError(ApiError.Code.UNAVAILABLE, "the request has ended");
    }
    if (!opening.name().livesIn(state.lanes)
        || (record == null && !state.lanes.get(opening.name().lane()).open())) {
      return new ApiError(ApiError.Code.LANE_FULL, "the lane was removed, and takes no new tasks");
    }
    if (batch.fullDisk() != null && !onlyCloses(opening)) {
      return new ApiError(ApiError.Code.LANE_FULL, batch.fullDisk() + ", so it takes no new tasks");
    }
    if (opening.parts().size() > MOST_PARTS_NAMED) {
      return new ApiError(
          ApiError.Code.INVALID,
          "parts: a request may name %d of one job".formatted(MOST_PARTS_NAMED));
    }
    if (record != null && lacksTooManyFor(request, opening, record)) {
      return new ApiError(
          ApiError.Code.LANE_FULL,
          "job %s is at its limit of %d missing tasks, or of %d requests that were cut off; send those again, or close the job"
              .formatted(name, MOST_LACKED, MOST_GAPS));
    }
    Opening.Rerun rerun = opening.rerun();
    // A rerun over several lanes announces its jobs before they have any task.
    if (record != null
        && (record.origin != null || record.total().tasks() > 0 || !record.gaps.isEmpty())
        && rerun != null
        && (rerun.own() || record.isOwnRerun())
        && !rerun.origin().equals(record.origin)) {
      return new ApiError(ApiError.Code.CONFLICT, Reruns.nameTaken(name, rerun.origin().job()));
    }
    if (rerun == null && !opening.tasks().isEmpty() && record != null && record.isOwnRerun()) {
      return new ApiError(
          ApiError.Code.CONFLICT,
          "job: '%s' is a rerun, and takes only the tasks that it repeats; send this one under another name"
              .formatted(name));
    }
    if (record != null && requireNonNullElse(opening.spareIds(), 0) > record.spareIds) {
      return new ApiError(
          ApiError.Code.CONFLICT,
          "spare_ids: job '%s' began with %d, and cannot get more; use another name"
              .formatted(name, record.spareIds));
    }
    if (opening.subscription() != null
        && rerun == null
        && (record == null || record.subscription == null)
        && !records.notices.canSend()) {
      return new ApiError(
          ApiError.Code.CONFLICT,
          "notify_to: the pool sends no notices until its operator gives every stable peer a --notify-program");
    }
    Map<String, String> fixed = record == null ? null : record.imagesOrNull();
    if (opening.images() != null
        && Sets.union(opening.images().keySet(), fixed == null ? Set.<String>of() : fixed.keySet())
                .size()
            > JobRecord.MOST_IMAGES) {
      return new ApiError(
          ApiError.Code.CONFLICT,
          "image: job '%s' can hold only %d tags to their digests; name the other images by digest"
              .formatted(name, JobRecord.MOST_IMAGES));
    }
    Set<String> open = new HashSet<>(record == null ? List.of() : record.openParts());
    opening.parts().stream()
        .filter(part -> !Boolean.TRUE.equals(part.last()))
        .forEach(part -> open.add(part.part()));
    return open.size() <= MOST_OPEN_PARTS
        ? null
        : new ApiError(
            ApiError.Code.LANE_FULL,
            "job %s is at its limit of %d open parts".formatted(name, MOST_OPEN_PARTS));
  }

  private boolean lacksTooManyFor(long request, Opening opening, JobRecord record) {
    if (opening.tasks().isEmpty()
        || (record.gaps.size() < MOST_GAPS
            && record.gaps.values().stream().mapToLong(RecordRow.Gap::tasks).sum() < MOST_LACKED)) {
      return false;
    }
    int[] sought =
        GapRows.sought(
            keysOf(opening.tasks()), Lists.transform(opening.tasks(), DeclaredTask::digest));
    return !record.gaps.containsKey(request)
        && record.gaps.keySet().stream()
            .noneMatch(gap -> records.gaps.mayList(record, gap, sought));
  }

  /** Does a step of a settlement that is too large for one; true if {@link #settle} may follow. */
  public boolean prepare(long request, Settlement outcome) {
    if (!settleSomeWaits(request, outcome)) {
      return false;
    }
    JobRecord record = records.find(outcome.job());
    RecordRow.Gap gap = record == null ? null : record.gaps.get(request);
    if (record == null
        || gap == null
        || gap.stage().settled()
        || settled.contains(new Entry(request, outcome.job()))) {
      return true;
    }
    return early.strikeSome(
        record,
        request,
        () -> {
          Set<String> keys = keysOf(Iterables.concat(outcome.accepted(), outcome.duplicates()));
          if (outcome.keepsGap()) {
            Set<String> own = keysOf(records.gaps.tasksOf(record, request));
            keys.addAll(Sets.difference(own, keysOf(outcome.conflicts())));
          }
          return keys;
        });
  }

  /**
   * Answers whether {@link GapChecks} would come to the same, should this never be committed. A job
   * whose id is {@link JobRef#UNRECORDED} is found by name, as its opening got no answer.
   */
  public boolean settle(long request, Settlement outcome) {
    boolean first = settled.add(new Entry(request, outcome.job()));
    if (settled.size() > SETTLED_KEPT) {
      settled.removeFirst();
    }
    JobRecord record = recordOf(outcome);
    int waitsDone = requireNonNullElse(waitsSettled.remove(new Entry(request, outcome.job())), 0);
    RecordRow.Gap gap = record == null ? null : record.gaps.get(request);
    if (!first || record == null || (gap != null && gap.stage().settled())) {
      return false;
    }
    // An opening that got no answer may have come after its resend. It counts as if it had never
    // come, unless its gap is all that keeps the job open.
    boolean asIfLost =
        closedNoPart.remove(new Entry(request, outcome.job()))
            && outcome.job().id() == JobRef.UNRECORDED
            && !outcome.unsure();
    boolean keepsGap = outcome.keepsGap() && !asIfLost;
    if (asIfLost && outcome.part() != null && gap != null) {
      record.parts.open.computeIfPresent(outcome.part(), (_, left) -> left + gap.tasks());
      record.parts.owedDigests.remove(outcome.part());
    }
    boolean routine =
        gap != null
            && gap.tasks() == outcome.accepted().size()
            && outcome.conflicts().isEmpty()
            && record.gaps.values().stream()
                .allMatch(each -> each.stage() == RecordRow.Stage.UNDER_WAY);
    outcome.tallies().forEach(record::count);
    record.doubt(outcome.accepted().size());
    record.cancelled &=
        outcome.accepted().isEmpty() || isOverdue(gap) || record.control.closed() != null;
    checks.forget(record, request);
    if (outcome.unsure()) {
      records.recount(record);
    }
    outcome.unusedParts().stream()
        .filter(part -> soleOpeners.remove(new PartOfJob(record.id, part), request))
        .forEach(record.parts.open::remove);
    record.siblings.settle(request, outcome);
    record.settleHolds(request, outcome);
    Set<String> arrived = keysOf(outcome.accepted());
    arrived.addAll(keysOf(outcome.duplicates()));
    record.sealed |= sealers.remove(new Entry(request, outcome.job())) && keepsGap;
    List<Long> searched = searchedBy(record, gap == null ? null : request);
    List<DeclaredTask> lacking = new ArrayList<>();
    // A task that has left this gap has had its chance to stand for another.
    Set<String> own = new HashSet<>();
    if (gap != null) {
      Set<String> taken = keysOf(outcome.conflicts());
      List<DeclaredTask> declared = records.gaps.tasksOf(record, request);
      own.addAll(keysOf(declared));
      declared.stream()
          .filter(task -> !arrived.contains(task.firstKey()) && !taken.contains(task.firstKey()))
          .forEach(lacking::add);
      boolean onlyResends = lacking.isEmpty() && taken.isEmpty() && outcome.accepted().isEmpty();
      boolean counts =
          (outcome.keepsGap() || !arrived.isEmpty())
              && !(onlyResends && records.hasClosed(record, partOfSize(gap.size())));
      records.gaps.set(
          record, request, RecordRow.Stage.SETTLED, counts ? gap.size() : 0, List.of());
    }
    outcome.conflicts().forEach(task -> lacking.add(new DeclaredTask(null, task.digest())));
    List<DeclaredTask> kept = keepsGap ? lacking : List.of();
    noteConflicts(record, Set.copyOf(outcome.conflicts()), searched);
    // A task that is refused again moves to the new gap, so that it is listed once.
    Set<String> listed = new HashSet<>(early.finish(record, request));
    strikeOff(
        record,
        Sets.union(arrived, keysOf(kept)),
        outcome.duplicates(),
        Iterables.concat(
            Iterables.filter(outcome.accepted(), task -> own.contains(task.firstKey())), kept),
        searched,
        listed);
    if (!record.parts.owedDigests.isEmpty()) {
      record.parts.countTowardOthers(
          Sets.difference(keysOf(Iterables.concat(outcome.accepted(), kept)), listed),
          outcome.part());
    }
    records.gaps.settle(record, request, kept);
    checks.expect(record, request);
    waits.settle(
        record,
        request,
        outcome.awaited().subList(waitsDone, outcome.awaited().size()),
        keepsWaits(outcome));
    if (gap != null && record.control.held() && record.tallies.isEmpty()) {
      // The hold was confirmed, so the record must stay for the tasks' resend.
      record.size = Math.max(record.size, 1);
    }
    saveUnlessEmpty(record);
    return routine;
  }

  private static boolean isOverdue(RecordRow.@Nullable Gap gap) {
    return gap != null && gap.stage() == RecordRow.Stage.OVERDUE;
  }

  void listOverdue(JobRecord record, long request, List<DeclaredTask> tasks) {
    records.gaps.set(record, request, RecordRow.Stage.OVERDUE, 0, tasks);
    checks.expect(record, request);
  }

  /** The other gaps, oldest first. Of the requests under way, only those before its own count. */
  private static List<Long> searchedBy(JobRecord record, @Nullable Long own) {
    List<Long> requests = new ArrayList<>();
    boolean earlier = own != null;
    for (Map.Entry<Long, RecordRow.Gap> gap : record.gaps.entrySet()) {
      if (gap.getKey().equals(own)) {
        earlier = false;
      } else if (earlier || gap.getValue().stage() != RecordRow.Stage.UNDER_WAY) {
        requests.add(gap.getKey());
      }
    }
    return requests;
  }

  /**
   * Takes tasks out of the gaps: by key, and by content for those that have no other name. Every
   * try at such a task may have left a gap, so one that was {@code sent} leaves them all. It adds
   * to {@code listed} those of the keys that the gaps had. {@code older} are those of the keys'
   * tasks that were stored before.
   */
  private void strikeOff(
      JobRecord record,
      Set<String> keys,
      List<DeclaredTask> older,
      Iterable<DeclaredTask> sent,
      List<Long> searched,
      Set<String> listed) {
    if (searched.isEmpty() || (keys.isEmpty() && Iterables.isEmpty(sent))) {
      return;
    }
    Map<Long, List<DeclaredTask>> found = gapsWith(record, keys, searched);

    Map<String, Long> firstListedIn = new HashMap<>();
    found.forEach(
        (request, tasks) ->
            Sets.intersection(keysOf(tasks), keys)
                .forEach(key -> firstListedIn.putIfAbsent(key, request)));
    listed.addAll(firstListedIn.keySet());
    // A request that was never settled may have listed tasks that the job had long had.
    RangeSet<Long> unsettled = TreeRangeSet.create();
    searched.stream()
        .filter(request -> !requireNonNull(record.gaps.get(request)).stage().settled())
        .forEach(
            request ->
                unsettled.add(
                    Range.closed(
                        request, LongMath.saturatedAdd(request, TaskRules.MAX_TASKS_PER_CALL))));
    Set<String> counted =
        keysOf(
            Iterables.filter(
                older, task -> task.origin() != null && !unsettled.contains(task.origin())));
    Multiset<Long> later = HashMultiset.create();
    Streams.stream(sent)
        .filter(task -> !task.isRetry() && !listed.contains(task.firstKey()))
        .forEach(task -> later.add(task.digest()));
    int[] contents = GapRows.sought(List.of(), later.elementSet());
    for (long request : searched.reversed()) {
      List<DeclaredTask> tasks = found.get(request);
      if (tasks == null && records.gaps.mayList(record, request, contents)) {
        tasks = records.gaps.tasksOf(record, request);
      }
      if (tasks != null && strikeOffOne(record, request, tasks, firstListedIn, counted, later)) {
        contents = GapRows.sought(List.of(), later.elementSet());
      }
    }
  }

  /** Does one gap, and answers whether {@code later} has gained a kind of content. */
  private boolean strikeOffOne(
      JobRecord record,
      long request,
      List<DeclaredTask> tasks,
      Map<String, Long> firstListedIn,
      Set<String> counted,
      Multiset<Long> later) {
    RecordRow.Gap gap = requireNonNull(record.gaps.get(request));
    int kinds = later.elementSet().size();
    Multiset<Long> met = HashMultiset.create();
    List<DeclaredTask> rest = new ArrayList<>();
    int arrived = 0;
    List<Long> firstTries = new ArrayList<>();
    for (DeclaredTask task : tasks) {
      Long first = firstListedIn.get(task.firstKey());
      if (first != null) {
        arrived++;
        // The resend of an earlier gap's task stands for that one, and not also for its twin.
        if (first == request && !counted.contains(task.firstKey())) {
          firstTries.add(task.digest());
        }
      } else if (!task.knownByContent()
          || met.add(task.digest(), 1) >= later.count(task.digest())) {
        rest.add(task);
      }
    }
    // A request that was never settled has not struck off its own earlier tries.
    if (!gap.stage().settled()) {
      later.addAll(firstTries);
      // What has come again under other keys may be stored twice.
      if (rest.size() + arrived < tasks.size()) {
        records.recount(record);
      }
    }
    if (rest.size() < tasks.size()) {
      records.gaps.set(record, request, gap.stage(), gap.size(), rest);
      if (rest.stream().anyMatch(DeclaredTask::wasImported)) {
        // The twins that were stored may now be enough.
        checks.expect(record, request);
      }
    }
    return later.elementSet().size() > kinds;
  }

  /** An earlier try may have died before it could say that these must come under other keys. */
  private void noteConflicts(JobRecord record, Set<DeclaredTask> conflicts, List<Long> searched) {
    if (conflicts.isEmpty()) {
      return;
    }
    gapsWith(record, keysOf(conflicts), searched)
        .forEach(
            (request, tasks) -> {
              RecordRow.Gap gap = requireNonNull(record.gaps.get(request));
              List<DeclaredTask> noted =
                  tasks.stream()
                      .map(task -> conflicts.contains(task) ? task.withKeyTaken() : task)
                      .toList();
              if (!noted.equals(tasks)) {
                records.gaps.set(record, request, gap.stage(), gap.size(), noted);
                records.gaps.forget(record, request);
              }
            });
  }

  /** The tasks of those gaps that may have any of the keys. */
  private Map<Long, List<DeclaredTask>> gapsWith(
      JobRecord record, Set<String> keys, List<Long> searched) {
    int[] sought = GapRows.sought(keys, List.of());
    Map<Long, List<DeclaredTask>> tasks = new LinkedHashMap<>();
    for (long request : searched) {
      if (records.gaps.mayList(record, request, sought)) {
        tasks.put(request, records.gaps.tasksOf(record, request));
      }
    }
    return tasks;
  }

  static Set<String> keysOf(Iterable<DeclaredTask> tasks) {
    return Streams.stream(tasks)
        .map(DeclaredTask::firstKey)
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Answers with the record, or null if there is none. */
  @Nullable JobRecord receive(int shard, Letter.Report report) {
    JobRecord record = records.find(report.job());
    if (record != null) {
      record.count(shard, report.tally());
      record.doubt(report.found().size());
      // The settlement of a request under way must still see that these are resends.
      Set<String> keys = keysOf(report.found());
      List<Long> searched = searchedBy(record, null);
      List<Long> underWay =
          List.copyOf(Sets.difference(record.gaps.keySet(), Set.copyOf(searched)));
      if (!keys.isEmpty()) {
        gapsWith(record, keys, underWay).values().forEach(tasks -> keys.removeAll(keysOf(tasks)));
      }
      strikeOff(record, keys, report.found(), List.of(), searched, new HashSet<>());
      records.save(record);
    }
    return record;
  }

  /** With no part and no {@code abandon}, the job is declared whole as it is. */
  public void close(JobRef name, @Nullable String part, boolean abandon) {
    JobRecord record = records.named(name);
    if (record == null && abandon && state.lanes.get(name.lane()).open()) {
      record = records.create(name, true);
    }
    if (record == null) {
      return;
    }
    // The cancel may have kept out some of the part's tasks, which no gap then lists.
    if (part != null && record.closedByCancel()) {
      return;
    }
    // A task of a request that is dropped here may still be stored, and must find its record.
    boolean mayGrow = record.gaps.values().stream().anyMatch(gap -> !gap.stage().settled());
    record.abandoned = abandon || (record.abandoned && part != null);
    if (part != null) {
      closeOnce(record, part);
    } else if (!abandon) {
      record.openParts().forEach(record.parts::close);
      if (record.declaredSize() > 0) {
        closeOnce(record, partOfSize(record.declaredSize()));
      }
      if (mayGrow) {
        records.recount(record);
      }
      records.gaps.dropAll(record);
      record.unlisted = 0;
      record.size = 0;
    }
    if (mayGrow) {
      records.save(record);
    } else {
      saveUnlessEmpty(record);
    }
  }

  /** Answers with the record, or null if there is none. */
  public @Nullable RecordRow seal(JobRef job) {
    JobRecord record = records.find(job);
    if (record != null) {
      records.seal(record);
    }
    return record == null ? null : record.row();
  }

  /** Ends the wait for tasks that were never sent. */
  public void cancel(JobRef name) {
    JobRecord record = records.named(name);
    if (record != null) {
      record.cancelled = true;
      record.sealed = true;
      if (record.ref.livesIn(state.lanes) && checks.lookFor(record, maybeStored(record)) > 0) {
        // They may all be stored. Each shard says so before it answers the recount.
        records.recount(record);
      }
      List.copyOf(record.gaps.keySet()).forEach(record::markOverdue);
      records.save(record);
    }
  }

  /** One step's worth, the likeliest first. {@link GapChecks} comes to the others later. */
  private List<DeclaredTask> maybeStored(JobRecord record) {
    List<DeclaredTask> tasks = new ArrayList<>();
    for (RecordRow.Stage stage :
        EnumSet.range(RecordRow.Stage.UNDER_WAY, RecordRow.Stage.SETTLED)) {
      record.gaps.forEach(
          (request, gap) -> {
            if (gap.stage() == stage && tasks.size() <= GapRows.TASKS_PER_STEP) {
              tasks.addAll(records.gaps.tasksOf(record, request));
            }
          });
    }
    return tasks;
  }

  /** A job of which nothing is stored or declared does not exist. */
  private void saveUnlessEmpty(JobRecord record) {
    if (record.tallies.isEmpty() && record.whole() && !record.abandoned) {
      records.delete(record);
    } else {
      records.save(record);
    }
  }
}
