package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Collections2;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.allot.api.ApiError;
import dev.allot.api.FirstSender;
import dev.allot.api.JobInput;
import dev.allot.api.OpenPart;
import dev.allot.api.Reply;
import dev.allot.api.Sender;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.gateway.job.Homes;
import dev.allot.gateway.submit.AfterResolver.Given;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.Dependency;
import dev.allot.shard.model.Dependency.Naming;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.LaneKey;
import dev.allot.shard.model.NewTask;
import dev.allot.shard.model.Subscription;
import dev.allot.shard.queue.Admitted;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.Opening;
import dev.allot.shard.record.Settlement;
import dev.allot.spec.ImagePin;
import dev.allot.spec.TaskSpec;
import dev.allot.spec.WaitKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One request's dealings with the records of jobs. It finds the jobs that its tasks wait for, opens
 * its own at their homes before any task is stored, and settles with them afterwards.
 */
public final class RequestJobs {
  /** The sender waits this long, so that it can read what it wrote. No promise rests on it. */
  private static final long SETTLE_PATIENCE_MS = 250;

  private static final int SETTLE_TRIES = 5;
  private static final long SETTLE_AGAIN_MS = 2_000;

  // A name stands for a job in each of its lanes, and every wait is sent and stored with its task.
  private static final int MOST_WAITS_OF_A_TASK = 10_000;
  private static final int MOST_WAITS_BEYOND_NAMES = 1_000_000;
  private static final int WAITS_PER_STEP = 2_000;

  private final Loop loop;
  private final RpcClient rpc;
  private final Homes homes;
  private final LaneTree lanes;

  private final long number;
  private final Opening.@Nullable Rerun rerun;
  private final List<Member> members = new ArrayList<>();
  private final Map<JobRef, JobEntry> entries = new LinkedHashMap<>();

  /** By name, why a job's tasks are not sent in any lane. */
  private final Map<String, ApiError> unopened = new HashMap<>();

  private final Map<JobRef, JobRecord> namedElsewhere = new HashMap<>();
  private final Map<JobRef, Integer> siblingsKnown = new HashMap<>();
  private Set<JobRef> stuck = Set.of();
  private long waitsBeyondNames;
  private boolean anyInOrder;

  /** One of the request's tasks. Its jobs are names until they are opened. */
  private static final class Member {
    final TaskSpec spec;
    final Lane lane;
    @Nullable JobEntry entry;
    List<Wait> waits = List.of();
    final List<Dependency> met = new ArrayList<>();
    boolean waitsAreOver = true;
    List<JobRef> awaited = List.of();
    @Nullable String problem;

    /** By name, the ids that the task which it repeats was given. */
    final Map<String, List<Long>> keptIds;

    final Map<String, List<JobRef>> meanings = new TreeMap<>();

    /** The jobs of its inputs, but for those that have expired since it was first sent. */
    final Map<JobInput, JobRef> sources = new LinkedHashMap<>();

    Member(TaskSpec spec, Lane lane, @Nullable FirstSender first) {
      this.spec = spec;
      this.lane = lane;
      keptIds = first == null || first.jobIds() == null ? Map.of() : first.jobIds();
    }

    List<Given> named(List<String> jobs) {
      return jobs.stream()
          .map(name -> new Given(JobRef.named(lane, name), keptIds.get(name)))
          .toList();
    }

    List<JobInput> inputs() {
      return spec.process().files() == null ? List.of() : spec.process().files().inputs();
    }

    Given sourceOf(JobInput input) {
      return new Given(
          JobRef.named(lane, input.job()),
          input.jobId() == null ? keptIds.get(input.job()) : List.of(input.jobId()));
    }
  }

  private record Wait(JobRef name, WaitKind kind, Naming naming, boolean done) {}

  /** {@code number} tells the request from all others. */
  public RequestJobs(
      Loop loop, RpcClient rpc, LaneTree lanes, long number, Opening.@Nullable Rerun rerun) {

    this.loop = loop;
    this.rpc = rpc;
    this.lanes = lanes;

    this.number = number;
    this.rerun = rerun;
    homes = new Homes(rpc);
  }

  private int spareIdsOf(TaskRequest task) {
    String tag = task.tags() == null ? null : task.tags().get(TaskRequest.SPARE_IDS_TAG);
    boolean tagged = tag != null && tag.matches("\\d{1,6}|1000000");
    return requireNonNullElse(task.spareIds(), tagged ? Integer.parseInt(requireNonNull(tag)) : 0);
  }

  /** Call it for each task in turn. It must have a key, and its lane must be a leaf. */
  public void add(TaskSpec task, TaskRequest asked, ToLongFunction<TaskSpec> digest) {
    Member member = new Member(task, requireNonNull(lanes.leaf(task.lane())), asked.firstSender());
    if (task.job().name() != null) {
      JobEntry entry = entryOf(member.lane, task.job().name());
      Long item = task.itemInOrder();
      anyInOrder |= item != null && task.job().maxRunning() != null && !entry.tasks.isEmpty();
      entry.tasks.put(
          members.size(), new DeclaredTask(task.key(), digest.applyAsLong(task), item, null));
      entry.size = Math.max(entry.size, requireNonNullElse(asked.jobSize(), 0));
      entry.spareIds = Math.max(entry.spareIds, spareIdsOf(asked));
      entry.anyHeld |= task.job().sentHeld();
      entry.subscription = entry.subscription != null ? entry.subscription : Subscription.of(task);
      ImagePin pin = ImagePin.of(task);
      if (pin != null && rerun == null) {
        entry.images.putIfAbsent(pin.name(), pin.digest());
      }
      member.entry = entry;
    }
    members.add(member);
  }

  /** Whether a job has several tasks, whose order must be kept. */
  boolean anyInOrder() {
    return anyInOrder;
  }

  /**
   * The places of the tasks. Each limited job's items go in order, in the places that they take.
   */
  List<Integer> sendingOrder() {
    List<Integer> order = new ArrayList<>(IntStream.range(0, members.size()).boxed().toList());
    for (JobEntry entry : anyInOrder ? entries.values() : List.<JobEntry>of()) {
      Map<Integer, Long> items = new TreeMap<>();
      entry.tasks.forEach(
          (place, task) -> {
            if (task.item() != null && members.get(place).spec.job().maxRunning() != null) {
              items.put(place, task.item());
            }
          });
      Streams.forEachPair(
          items.keySet().stream(),
          items.entrySet().stream().sorted(Map.Entry.comparingByValue()).map(Map.Entry::getKey),
          order::set);
    }
    return order;
  }

  public void add(OpenPart part) {
    entryOf(requireNonNull(lanes.leaf(part.lane())), part.job()).parts.add(part);
  }

  private JobEntry entryOf(Lane lane, String job) {
    return entries.computeIfAbsent(JobRef.named(lane, job), JobEntry::new);
  }

  /**
   * After {@code then}, the tasks may be sent, and {@link #settle} must follow. After an error,
   * nothing may. {@code visible} is the lane or group of the caller's token.
   */
  public void open(String visible, int shardCount, Runnable then, Consumer<ApiError> onError) {
    ListMultimap<String, JobRef> byName = Multimaps.index(entries.keySet(), JobRef::job);
    for (Collection<JobRef> same : byName.asMap().values()) {
      // Reruns in several lanes are announced together, by parts alone.
      if (same.size() > 1 && rerun == null && !members.isEmpty()) {
        onError.accept(inSeveralLanes(List.copyOf(same)));
        return;
      }
    }
    Map<String, JobEntry> singletons = new HashMap<>();
    for (Member member : members) {
      String line = member.spec.job().singleton();
      if (line != null
          && !singletons.computeIfAbsent(line, _ -> member.entry).equals(member.entry)) {
        onError.accept(
            new ApiError(
                ApiError.Code.INVALID,
                "singleton: two jobs of this request have '%s', and would take their turns in any order; send each in a request of its own"
                    .formatted(line)));
        return;
      }
    }
    entries.forEach(
        (name, entry) ->
            entry.siblings =
                byName.get(name.job()).stream().filter(other -> !other.equals(name)).toList());
    AfterResolver resolver =
        new AfterResolver(
            homes,
            lanes,
            shardCount,
            visible,
            Maps.transformValues(entries, entry -> entry.siblings));
    Set<Given> names = new LinkedHashSet<>();
    Set<List<Object>> seen = new HashSet<>();
    for (Member member : members) {
      List<String> awaited = member.spec.job().awaited();
      if (!awaited.isEmpty() && seen.add(List.of(member.lane.id(), awaited, member.keptIds))) {
        names.addAll(member.named(awaited));
      }
      member.inputs().forEach(input -> names.add(member.sourceOf(input)));
    }
    Runnable findWaits = () -> findWaitsFrom(0, resolver, then, onError);
    if (names.isEmpty()) {
      resolver.resolve(names, findWaits, onError);
      return;
    }
    resolver.resolve(
        names,
        () -> {
          for (Given name : names) {
            resolver.meaningOf(name).stream()
                .map(entries::get)
                .filter(Objects::nonNull)
                .forEach(entry -> entry.followed = true);
          }
          resolver.seal(names, findWaits, onError);
        },
        onError);
  }

  private ApiError inSeveralLanes(List<JobRef> same) {
    return new ApiError(
        ApiError.Code.INVALID,
        "job: '%s' is in the lanes %s and %s, but a job has one lane; give each lane's tasks a name of their own, and have followers name them all"
            .formatted(
                same.get(0).job(),
                lanes.get(same.get(0).lane()).path(),
                lanes.get(same.get(1).lane()).path()));
  }

  private void findWaitsFrom(
      int from, AfterResolver resolver, Runnable then, Consumer<ApiError> onError) {
    int next = from;
    for (int work = 0; next < members.size() && work < WAITS_PER_STEP; next++) {
      Member member = members.get(next);
      List<Given> names = member.named(member.spec.job().awaited());
      int meant =
          names.stream()
              .map(resolver::meaningOf)
              .mapToInt(jobs -> jobs.size() + resolver.expiredLanesOf(jobs).size())
              .sum();
      waitsBeyondNames += meant - names.size();
      if (meant > MOST_WAITS_OF_A_TASK || waitsBeyondNames > MOST_WAITS_BEYOND_NAMES) {
        onError.accept(
            new ApiError(
                ApiError.Code.INVALID,
                "tasks[%d].after: a job counts once for each of its lanes, and a task may wait for %d and a request for %d; send fewer tasks at once, or have them follow one task that waits for those jobs"
                    .formatted(next, MOST_WAITS_OF_A_TASK, MOST_WAITS_BEYOND_NAMES)));
        return;
      }
      findWaits(member, resolver);
      findSources(member, resolver);
      work += meant;
    }
    if (next < members.size()) {
      int rest = next;
      loop.afterMicros(0, () -> findWaitsFrom(rest, resolver, then, onError));
      return;
    }
    SetMultimap<JobRef, JobRef> waits = LinkedHashMultimap.create();
    // Only their waits for each other can make a cycle here.
    entries.forEach(
        (name, entry) -> waits.putAll(name, Sets.filter(entry.awaited, entries::containsKey)));
    stuck = Cycles.stuckIn(waits);
    unlessInvalid(() -> openRecords(then, onError), onError);
  }

  /** What the task's waits add to {@link NewTask#cost(TaskSpec)}. */
  public int costOfWaits(int place) {
    return NewTask.costOfWaits(members.get(place).waits.size() + members.get(place).met.size());
  }

  private void findWaits(Member member, AfterResolver resolver) {
    if (member.spec.job().awaited().isEmpty()) {
      return;
    }
    List<Wait> waits = new ArrayList<>();
    for (WaitKind kind : WaitKind.ALL) {
      Map<JobRef, Naming> jobs = new TreeMap<>(JobRef.ORDER);
      Set<JobRef> mayGo = new HashSet<>();
      Set<JobRef> done = new LinkedHashSet<>();
      for (Given name : member.named(member.spec.job().awaited(kind))) {
        List<JobRef> meaning = resolver.meaningOf(name);
        member.meanings.put(name.name().job(), meaning);
        meaning.forEach(job -> remember(job, resolver));
        if (meaning.isEmpty()) {
          member.problem =
              "%s: there is no job '%s', or its results have expired; send that job first"
                  .formatted(kind.field, name.name().job());
        }
        JobRef rival = resolver.rivalOf(name);
        if (rival != null) {
          member.problem =
              "%s: '%s' is both a job's name and the id of job '%s'; write id:ID for the one that you mean"
                  .formatted(kind.field, name.name().job(), rival.job());
        }
        // A lane that is done may be extended while the task waits for another.
        if (!meaning.stream().allMatch(job -> resolver.isDone(job, kind))) {
          Naming naming = resolver.meansAnId(name) ? Naming.BY_ID : Naming.BY_NAME;
          meaning.forEach(job -> jobs.merge(job, naming, Naming::and));
          if (meaning.size() > 1) {
            meaning.stream()
                .filter(
                    job ->
                        entries.containsKey(job)
                            ? requireNonNull(entries.get(job)).tasks.isEmpty()
                            : resolver.isEmpty(job))
                .forEach(mayGo::add);
          }
          if (naming == Naming.BY_NAME && kind != WaitKind.EACH) {
            // So may one that has expired.
            mayGo.addAll(resolver.expiredLanesOf(meaning));
            mayGo.forEach(job -> jobs.putIfAbsent(job, naming));
          }
        } else {
          done.addAll(meaning);
        }
      }
      for (JobRef job : Sets.difference(done, jobs.keySet())) {
        member.met.add(Dependency.on(resolver.recordOf(job).ref, kind, 0, Naming.BY_ID, true));
      }
      Collection<JobRef> inOrder =
          kind == WaitKind.EACH && !jobs.isEmpty()
              ? sourcesOfItem(member, jobs.keySet(), resolver)
              : jobs.keySet();
      for (JobRef job : inOrder) {
        waits.add(
            new Wait(
                job,
                kind,
                jobs.getOrDefault(job, Naming.BY_NAME),
                mayGo.contains(job) || resolver.isDone(job, kind)));
      }
    }
    List<JobRef> awaited = waits.stream().map(Wait::name).distinct().toList();
    member.waits = waits;
    member.waitsAreOver =
        waits.stream()
            .allMatch(
                wait ->
                    !entries.containsKey(wait.name())
                        && (!resolver.exists(wait.name())
                            || resolver.recordOf(wait.name()).hasVerdictOn(wait.kind())));
    member.awaited = awaited;
    awaited.forEach(
        job -> siblingsKnown.computeIfAbsent(job, _ -> resolver.siblingsOf(job).size()));
    awaited.forEach(job -> remember(job, resolver));
    if (member.entry != null) {
      member.entry.awaited.addAll(awaited);
    }
  }

  private void remember(JobRef name, AfterResolver resolver) {
    if (!entries.containsKey(name) && resolver.exists(name)) {
      namedElsewhere.put(name, resolver.recordOf(name));
    }
  }

  private void findSources(Member member, AfterResolver resolver) {
    for (JobInput input : member.inputs()) {
      Given given = member.sourceOf(input);
      JobRef source =
          resolver.meaningOf(given).stream()
              .filter(job -> job.lane() == member.lane.id())
              .findFirst()
              .orElse(null);
      if (source == null) {
        if (input.jobId() == null && member.problem == null) {
          member.problem =
              "input_from: lane %s has no job '%s', and files pass only within a lane"
                  .formatted(member.lane.path(), input.job());
        }

      } else if (input.item() == null
          && member.waits.stream()
              .anyMatch(wait -> wait.kind() == WaitKind.EACH && wait.name().equals(source))) {
        member.problem = "input_from: name job '%s' as after_each does".formatted(source.job());
      } else {
        member.sources.put(input, source);
        remember(source, resolver);
        if (member.entry != null) {
          // Even if that job has ended, the task waits for whatever it gains.
          member.entry.awaited.add(source);
        }
      }
    }
  }

  /** The jobs in which the member's item is sought, each if it has failed in the one before. */
  private static List<JobRef> sourcesOfItem(
      Member member, Set<JobRef> named, AfterResolver resolver) {
    JobRef job = named.iterator().next();
    if (member.spec.item() == null) {
      member.problem =
          "after_each: is for the items of a job, which have a position or the key JOB:NUMBER";
    } else if (named.size() > 1) {
      member.problem =
          "after_each: there is a job '%s' in several lanes; give the id of one"
              .formatted(job.job());
    } else if (resolver.isRerun(job)) {
      member.problem =
          "after_each: '%s' is a rerun; name the job that it mends".formatted(job.job());
    }
    return resolver.withReruns(job);
  }

  /** Why the task's waits are invalid, starting with the field, or null. */
  public @Nullable String problemOf(int place) {
    Member member = members.get(place);
    if (member.problem != null || stuck.isEmpty()) {
      return member.problem;
    }
    return member.awaited.stream()
        .filter(stuck::contains)
        .map(
            job ->
                "after: job '%s' would never end, as jobs would wait for each other in a cycle"
                    .formatted(job.job()))
        .findFirst()
        .orElse(null);
  }

  /** A resend must get its id, even if the job that it waited for has expired since. */
  private void unlessInvalid(Runnable then, Consumer<ApiError> onError) {
    List<Integer> places =
        IntStream.range(0, members.size()).filter(i -> problemOf(i) != null).boxed().toList();
    Admissibility.mayHoldAny(
        rpc,
        lanes,
        places.stream()
            .map(members::get)
            .map(member -> new LaneKey(member.lane.id(), requireNonNull(member.spec.key())))
            .toList(),
        resent -> {
          if (places.isEmpty() || resent) {
            then.run();
          } else {
            int first = places.getFirst();
            onError.accept(
                new ApiError(ApiError.Code.INVALID, "tasks[" + first + "]." + problemOf(first)));
          }
        });
  }

  private void openRecords(Runnable then, Consumer<ApiError> onError) {
    openRecords(entries.values(), then, onError);
  }

  private void openRecords(Collection<JobEntry> due, Runnable then, Consumer<ApiError> onError) {
    homes.call(
        lanes,
        due,
        entry -> entry.name,
        new Homes.Errand<>(
            some ->
                new Request.OpenJobs(
                    lanes.version(),
                    number,
                    some.stream().map(entry -> entry.opening(rerun)).toList(),
                    isLocal()),
            Response.JobsOpened.class,
            entry -> entry.awaited.size() + entry.parts.size(),
            (some, answer) ->
                Streams.forEachPair(some.stream(), answer.jobs().stream(), JobEntry::answered),
            (some, failure) ->
                some.forEach(
                    entry -> {
                      entry.mayBeOpen = failure.mayHaveActed();
                      unopened.put(entry.name.job(), failure.toError());
                    })),
        () -> {
          noteRefusals();
          List<JobEntry> again =
              SharedImages.nextToPropose(
                  Collections2.filter(
                      entries.values(), entry -> !unopened.containsKey(entry.name.job())));
          if (!again.isEmpty()) {
            openRecords(again, then, onError);
            return;
          }
          entries.forEach(
              (name, entry) -> entry.allSiblingsOpen = !unopened.containsKey(name.job()));
          seekCycles(then, error -> withdraw(() -> onError.accept(error)));
        });
  }

  private boolean isLocal() {
    Member only = members.size() == 1 && entries.size() == 1 ? members.getFirst() : null;
    return only != null
        && only.entry != null
        && only.entry.parts.isEmpty()
        && only.lane
            .shardsOf(requireNonNull(only.spec.key()))
            .equals(List.of(only.entry.name.homeIn(lanes)));
  }

  /** Resends may still get their ids, unless the record had to note a part or a sibling. */
  private void noteRefusals() {
    for (JobEntry entry : entries.values()) {
      ApiError refusal = entry.opened == null ? null : entry.opened.refusal();
      boolean noteMatters =
          !entry.closed() && (!entry.siblings.isEmpty() || !entry.parts.isEmpty());
      if (refusal != null && noteMatters && lanes.get(entry.name.lane()).open()) {
        unopened.putIfAbsent(entry.name.job(), refusal);
      }
    }
  }

  private void seekCycles(Runnable then, Consumer<ApiError> onError) {
    Set<JobRef> from = new LinkedHashSet<>();
    entries.values().stream()
        .filter(entry -> entry.opened != null && entry.opened.mayCloseCycle())
        .forEach(
            // A new cycle passes through a new wait, or through the link from a rerun's origin.
            entry -> from.addAll(rerun == null ? entry.awaited : Set.of(entry.name)));
    if (from.isEmpty()) {
      then.run();
      return;
    }
    Cycles.follow(
        homes,
        lanes,
        from,
        Reply.of(
            waits -> {
              stuck = Sets.union(stuck, Cycles.stuckIn(waits));
              unlessInvalid(then, onError);
            },
            onError));
  }

  /** Why a part that no task goes with could not be opened or closed, or null. */
  public @Nullable ApiError errorOfParts() {
    return entries.values().stream()
        .filter(entry -> entry.tasks.isEmpty())
        .map(entry -> unopened.get(entry.name.job()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Why the task must not be sent at all, or null. */
  public @Nullable ApiError obstacleOf(int place) {
    Member member = members.get(place);
    return unopened.isEmpty()
        ? null
        : Stream.concat(
                Stream.ofNullable(member.spec.job().name()),
                member.awaited.stream().filter(entries::containsKey).map(JobRef::job))
            .map(unopened::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Whether the task waits for a job that this request adds to. */
  public boolean follows(int place) {
    return members.get(place).awaited.stream().anyMatch(entries::containsKey);
  }

  /** The places of the tasks that wait for the jobs of these tasks, however remotely. */
  public Set<Integer> followersOf(List<Integer> places) {
    SetMultimap<JobRef, JobRef> followers = LinkedHashMultimap.create();
    entries.forEach((name, entry) -> entry.awaited.forEach(job -> followers.put(job, name)));
    List<JobRef> roots =
        places.stream()
            .map(place -> members.get(place).entry)
            .filter(Objects::nonNull)
            .map(entry -> entry.name)
            .toList();
    Set<JobRef> jobs =
        Sets.newHashSet(Traverser.<JobRef>forGraph(followers::get).breadthFirst(roots));
    return IntStream.range(0, members.size())
        .filter(place -> members.get(place).awaited.stream().anyMatch(jobs::contains))
        .boxed()
        .collect(Collectors.toSet());
  }

  /**
   * The task as it goes to this shard.
   *
   * @param invalid its lane's or its waits' objection
   * @param scopes gives the lane or group that a sender's singletons share
   */
  public NewTask taskFor(
      int place,
      int shard,
      long origin,
      @Nullable ApiError invalid,
      Function<@Nullable Sender, String> scopes) {
    Member member = members.get(place);
    Opening.Answer opened = member.entry == null ? null : member.entry.opened;
    List<Dependency> after = new ArrayList<>(member.awaited.size());
    for (Wait wait : member.waits) {
      JobRef name = wait.name();
      after.add(
          Dependency.on(
              refOf(name),
              wait.kind(),
              requireNonNull(siblingsKnown.get(name)),
              wait.naming(),
              wait.done()));
    }
    String line = member.spec.job().singleton();
    if (line != null) {
      // By its path, as a lane that gets children gets another id.
      String name = scopes.apply(member.spec.sender()) + "\n" + line;
      after.add(
          Dependency.on(JobRef.named(member.lane, name), WaitKind.TURN, 0, Naming.BY_ID, false));
    }
    TaskSpec spec =
        !(member.meanings.isEmpty() && member.sources.isEmpty()) ? resolved(member) : member.spec;
    boolean lacked =
        opened != null
            && opened.lackedItem() != null
            && opened.lackedItem().equals(spec.itemInOrder())
            && requireNonNullElse(
                    opened.control().maxRunning(), requireNonNullElse(spec.job().maxRunning(), 0))
                > 0;
    return new NewTask(
        member.lane.id(),
        origin,
        member.entry == null ? spec : ImagePin.agreeing(spec, member.entry.images),
        opened == null ? JobRef.UNNUMBERED : opened.job().id(),
        opened == null ? 0 : opened.tallies().getOrDefault(shard, JobTally.NONE).tasks(),
        after,
        member.waitsAreOver && (line == null || (opened != null && !opened.tallies().isEmpty())),
        invalid != null || opened == null ? invalid : opened.refusal(),
        member.entry == null ? null : member.entry.control.orNull(),
        !member.sources.isEmpty()
            ? member.sources.values().stream().distinct().map(this::refOf).toList()
            : null,
        opened != null && opened.job().id() == JobRef.UNNUMBERED ? Long.valueOf(opened.id()) : null,
        member.met.isEmpty() ? null : List.copyOf(member.met),
        null,
        lacked ? true : null,
        null,
        null);
  }

  private TaskSpec resolved(Member member) {
    Map<String, List<Long>> ids = new TreeMap<>();
    member.meanings.forEach((name, jobs) -> ids.put(name, jobs.stream().map(this::idOf).toList()));
    return member.spec.resolved(
        ids,
        member.inputs().stream()
            .map(
                input ->
                    member.sources.containsKey(input)
                        ? input.withJobId(idOf(requireNonNull(member.sources.get(input))))
                        : input)
            .toList());
  }

  private JobRef refOf(JobRef name) {
    JobEntry own = entries.get(name);
    JobRecord other = namedElsewhere.get(name);
    if (own != null) {
      return own.job();
    }
    return other != null ? other.ref : name.withId(JobRef.UNRECORDED);
  }

  private long idOf(JobRef name) {
    JobEntry own = entries.get(name);
    if (own == null) {
      return requireNonNull(namedElsewhere.get(name)).id;
    }
    return own.opened == null ? 0 : own.opened.id();
  }

  /** Call it before tasks go to shards that their lane has gained, which a hold may have missed. */
  public void readControls(LaneTree latest, Runnable then, Consumer<ApiError> onError) {
    homes.find(
        latest,
        entries.keySet(),
        Reply.of(
            found -> {
              entries.forEach(
                  (name, entry) -> {
                    JobRecord record = found.get(name);
                    if (record != null
                        && record.ref.equals(entry.job())
                        && record.control().version() > entry.control.version()) {
                      entry.control = record.control();
                    }
                  });
              then.run();
            },
            onError));
  }

  public @Nullable JobRef jobOf(int place) {
    JobEntry entry = members.get(place).entry;
    return entry == null ? null : entry.job();
  }

  /** At most this many of the job's tasks have expired on a shard that it sends none to. */
  public void noteExpiries(JobRef job, int shard, long tasks) {
    if (tasks > 0) {
      JobTally atLeast = new JobTally(1, 0, 0, tasks, false, false, 0, null);
      requireNonNull(entries.get(job.name())).tallies.merge(shard, atLeast, JobTally::merge);
    }
  }

  /** Takes a shard's answer for a task. Gives the id of its job, if that has a record. */
  public @Nullable Long admitted(int place, int shard, Admitted answer) {
    JobEntry entry = members.get(place).entry;
    if (entry == null || answer.tally() == null) {
      return null;
    }
    if (answer.status() == Submission.Status.DUPLICATE) {
      entry.tasks.computeIfPresent(place, (_, task) -> task.storedBy(answer.origin()));
    }
    entry.tallies.merge(shard, answer.tally(), JobTally::merge);
    return requireNonNull(entry.opened).id();
  }

  /**
   * Tells the homes what was stored. A request that adds nothing under a name leaves those jobs as
   * they were, unless it has a part of them, a retry or a task that waits for them.
   */
  public void settle(List<Submission> answers, Runnable then) {
    Set<String> counted = new HashSet<>();
    entries.values().stream()
        .filter(entry -> entry.grew(answers) || !entry.parts.isEmpty())
        .forEach(entry -> counted.add(entry.name.job()));
    for (int place = 0; place < members.size(); place++) {
      Submission.Status status = answers.get(place).status();
      if (status == Submission.Status.ACCEPTED || status == Submission.Status.UNKNOWN) {
        members.get(place).awaited.forEach(job -> counted.add(job.job()));
      }
    }
    // A rerun's key names the task that it repeats, so one in conflict has been repeated already.
    List<Submission> settled =
        rerun == null
            ? answers
            : Lists.transform(
                answers,
                answer ->
                    answer.status() == Submission.Status.CONFLICT
                        ? new Submission(
                            answer.id(), answer.key(), Submission.Status.DUPLICATE, null)
                        : answer);
    boolean resent = answers.stream().allMatch(answer -> answer.error() == null);
    settle(
        entry -> !entry.tasks.isEmpty(),
        entry -> entry.settlement(settled, counted.contains(entry.name.job()), resent),
        then);
  }

  /** For a request that sends no task after all. */
  public void withdraw(Runnable then) {
    settle(_ -> true, JobEntry::withdrawal, then);
  }

  /** A home that has just failed to answer is not waited for again. */
  private void settle(
      Predicate<JobEntry> due, Function<JobEntry, Settlement> outcome, Runnable then) {
    List<Settlement> waited = new ArrayList<>();
    List<Settlement> later = new ArrayList<>();
    for (JobEntry entry : entries.values()) {
      if (entry.mayBeEntered() && due.test(entry)) {
        (entry.opened != null ? waited : later).add(outcome.apply(entry));
      }
    }
    send(later, SETTLE_TRIES, () -> {});
    if (waited.isEmpty()) {
      then.run();
      return;
    }
    Countdown first = new Countdown(1, then);
    Loop.Timer patience = loop.afterMs(SETTLE_PATIENCE_MS, first::done);
    send(
        waited,
        SETTLE_TRIES,
        () -> {
          patience.cancel();
          first.done();
        });
  }

  /** If this fails, the homes look for the tasks themselves, and the jobs lack the refused ones. */
  private void send(List<Settlement> settlements, int tries, Runnable then) {
    homes.call(
        lanes,
        settlements,
        Settlement::job,
        new Homes.Errand<>(
            some -> new Request.SettleJobs(number, some),
            Response.Noted.class,
            settlement -> settlement.awaited().size(),
            (_, _) -> {},
            (some, _) -> {
              if (tries > 1) {
                loop.afterMs(SETTLE_AGAIN_MS, () -> send(some, tries - 1, () -> {}));
              }
            }),
        then);
  }
}
