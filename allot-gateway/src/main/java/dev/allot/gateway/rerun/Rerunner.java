package dev.allot.gateway.rerun;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FirstSender;
import dev.allot.api.Job;
import dev.allot.api.JobRerun;
import dev.allot.api.OpenPart;
import dev.allot.api.Outage;
import dev.allot.api.Reply;
import dev.allot.api.RerunProgress;
import dev.allot.api.Submission;
import dev.allot.api.Task;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import dev.allot.env.Context;
import dev.allot.env.Loop;
import dev.allot.env.Sealer;
import dev.allot.gateway.job.JobCalls;
import dev.allot.gateway.job.JobChanger;
import dev.allot.gateway.submit.KeyConflicts;
import dev.allot.gateway.submit.Submitter;
import dev.allot.gateway.task.TaskLister;
import dev.allot.lane.Lane;
import dev.allot.shard.job.Gates;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.record.JobRecord;
import dev.allot.shard.record.Opening;
import dev.allot.shard.record.Repeats;
import dev.allot.task.Reruns;
import dev.allot.task.TaskRules;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends an ended job's tasks again, as a new job. One call does a few seconds of that and gives a
 * cursor. The new tasks' keys follow from the old ones' ids, so any step is safe to repeat.
 */
public final class Rerunner {
  static final long WORK_MS = 5_000;
  private static final Set<Task.State> UNSUCCESSFUL =
      Set.of(Task.State.FAILED, Task.State.CANCELLED, Task.State.LOST);

  /** As many as fill one request. */
  private static final int PAGES_IN_ORDER = TaskRules.MAX_TASKS_PER_CALL / TaskQuery.MAX_LIMIT;

  private static final Comparator<Task> BY_ITEM =
      Comparator.comparingLong(task -> requireNonNullElse(task.item(), Long.MAX_VALUE));

  private final Loop loop;
  private final Sealer sealer;

  private final JobCalls jobs;
  private final TaskLister lister;
  private final Submitter submitter;
  private final KeyConflicts conflicts;

  /**
   * The tasks are counted before any is sent, so that none is if some have expired.
   *
   * @param listing the cursor of the tasks' listing
   * @param seen how many this pass has found
   * @param wanted how many it must find
   * @param chosen how many of those that the first pass has found are to be sent
   */
  record Cursor(boolean sending, @Nullable String listing, long seen, long wanted, long chosen) {}

  public Rerunner(
      Context context,
      JobCalls jobs,
      TaskLister lister,
      Submitter submitter,
      KeyConflicts conflicts) {

    this.conflicts = conflicts;
    loop = context.loop();
    sealer = context.sealer();
    this.jobs = jobs;
    this.lister = lister;
    this.submitter = submitter;
  }

  /** The caller must have seen the latest view. */
  public void rerun(JobRerun request, RerunTerms terms, Reply<RerunProgress> reply) {
    rerun(request, null, terms, reply);
  }

  /** Goes on with the job and its reruns, unless they have changed since the caller saw them. */
  void unlessOvertaken(
      JobRef job, RerunTerms terms, Reply<?> reply, Consumer<List<JobRecord>> then) {
    Consumer<List<JobRecord>> compare =
        line -> {
          if (terms.allow(line, loop.wallMs())) {
            then.accept(line);
          } else {
            reply.fail(JobChanger.OVERTAKEN);
          }
        };
    jobs.homes.findLine(jobs.lanes(), job, Reply.of(compare, reply::fail));
  }

  /**
   * What to take of a follower. Those of its tasks that were held are sent held.
   *
   * @param absentFrom as in {@link Downstream.Due}
   * @param tooEarly if it holds for one of the tasks, the call ends and sends none
   * @param onNewTasks runs when some are sent that were not known to be stored
   */
  record Stranded(
      Predicate<String> reasons,
      Map<String, JobRef> absentFrom,
      Predicate<Task> tooEarly,
      Runnable onNewTasks) {}

  void rerun(
      JobRerun request, @Nullable Stranded stranded, RerunTerms terms, Reply<RerunProgress> reply) {
    Set<Task.State> states = requireNonNullElse(request.states(), Set.of(Task.State.FAILED));
    if (states.isEmpty() || !states.stream().allMatch(s -> s != null && UNSUCCESSFUL.contains(s))) {
      throw ApiException.invalid("states: takes failed, cancelled and lost");
    }
    if (request.job().equals(request.as())) {
      throw ApiException.invalid("as: must differ from the job's own name");
    }
    String problem =
        TaskRules.problem(withNewLimits(TaskRequest.sleep("any", null, 0), request).build());
    if (problem != null) {
      throw ApiException.invalid(problem);
    }
    JobRef origin = jobs.nameOf(request.lane(), request.job());
    TaskRules.checkName("as", requireNonNullElse(request.as(), Reruns.nameAfter(request.job())));
    Cursor cursor = request.cursor() == null ? null : parse(request.cursor(), Cursor.class);
    Call call = new Call(request, states, stranded, terms, reply);
    JobRef rerun = jobs.nameOf(request.lane(), call.name);
    jobs.countOne(
        origin,
        Reply.of(
            counted ->
                jobs.homes.find(
                    jobs.lanes(),
                    List.of(origin, rerun),
                    Reply.of(
                        found -> {
                          call.sentBefore = found.get(rerun);
                          JobRecord record = found.get(origin);
                          call.control = record == null ? JobControl.NONE : record.control();
                          call.begin(counted, record, cursor);
                        },
                        reply::fail)),
            reply::fail));
  }

  private static TaskRequest.Builder withNewLimits(TaskRequest task, JobRerun request) {
    return task.toBuilder()
        .memoryMb(request.memoryMb() != null ? request.memoryMb() : task.memoryMb())
        .slots(request.slots() != null ? request.slots() : task.slots())
        .timeLimitMs(request.timeLimitMs() != null ? request.timeLimitMs() : task.timeLimitMs());
  }

  private static String reasonOf(Task task) {
    return requireNonNullElse(requireNonNull(task.result()).reason(), "");
  }

  private static long countOf(Task.State state, Job job) {
    return job.count(state) - (state == Task.State.CANCELLED ? job.skipped() : 0);
  }

  static String textOf(Record cursor) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(Codec.PLAIN.encode(cursor));
  }

  static <T> T parse(String text, Class<T> type) {
    try {
      T cursor = Codec.PLAIN.decode(Base64.getUrlDecoder().decode(text), type);
      checkArgument(cursor != null);
      return cursor;
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw ApiException.invalid("cursor: not a cursor of a rerun");
    }
  }

  private final class Call {
    private final JobRerun request;
    private final Set<Task.State> states;
    private final @Nullable Stranded stranded;
    private final String name;
    private final RerunTerms terms;
    private final Reply<RerunProgress> reply;
    private final long untilMs = loop.nowMs() + WORK_MS;
    private final Set<Task.State> present = EnumSet.noneOf(Task.State.class);
    private Opening.@Nullable Rerun link;

    private @Nullable JobRecord sentBefore;
    private JobControl control = JobControl.NONE;
    private @Nullable Job counts;
    private @Nullable Integer spareIds;

    Call(
        JobRerun request,
        Set<Task.State> states,
        @Nullable Stranded stranded,
        RerunTerms terms,
        Reply<RerunProgress> reply) {
      this.request = request;
      this.states = states;
      this.stranded = stranded;
      this.terms = terms;
      this.reply = reply;
      name = requireNonNullElse(request.as(), Reruns.nameAfter(request.job()));
    }

    /** A rerun stands for its job, so it must not miss a failure that is still to come. */
    void begin(List<Job> counted, @Nullable JobRecord record, @Nullable Cursor cursor) {
      if (counted.isEmpty()) {
        reply.fail(
            new ApiError(
                ApiError.Code.NOT_FOUND,
                "job: there is no job '%s' in lane %s".formatted(request.job(), request.lane())));
        return;
      }
      Job job = counted.getFirst();
      long wanted = states.stream().mapToLong(state -> countOf(state, job)).sum();
      states.stream().filter(state -> job.count(state) > 0).forEach(present::add);
      if (job.unfinished() > 0) {
        conflict("the job has not ended; wait for it, or cancel it");
      } else if (record == null || record.total().damaged()) {
        conflict(
            "the job lost tasks or its record in a recovery; submit the work under a new name");
      } else if (!record.whole()) {
        conflict(
            "the job is not whole; close it first or, unless it was cancelled, send it again under its name");
      } else if (Boolean.TRUE.equals(request.followers()) && wanted < job.unsuccessful()) {
        conflict(
            "its followers would be cancelled again, as this leaves out tasks that did not succeed; take the states failed, cancelled and lost");
      } else if (wanted == 0) {
        reply.ok(new RerunProgress(name, 0, null));
      } else {
        boolean own = name.equals(Reruns.nameAfter(request.job()));

        link = new Opening.Rerun(record.ref, own, 0, jobs.stamps.next(terms.condition()), null);
        counts = job;
        spareIds = record.spareIdsOrNull();
        // If the job has changed since the last call, the listing must begin again.
        read(
            cursor != null && cursor.wanted() == wanted
                ? cursor
                : new Cursor(false, null, 0, wanted, 0));
      }
    }

    /** As it was sent, but for the limits that were set on its job since. */
    private TaskRequest requestOf(Task task) {
      TaskRequest.Builder first = requireNonNull(task.request()).toBuilder();
      if (control.timeLimitMs() != null) {
        first.timeLimitMs(control.timeLimitMs() == 0 ? null : control.timeLimitMs());
      }
      if (control.maxRunning() != null) {
        first.maxRunning(control.maxRunning() == 0 ? null : control.maxRunning());
      }
      return first.build();
    }

    private boolean startsInOrder(Task task) {
      return task.item() != null && task.request() != null && requestOf(task).maxRunning() != null;
    }

    /** Such a task may rest on the one before it. Under a higher limit they overlap anyway. */
    private boolean isAStep(Task task) {
      return startsInOrder(task) && Objects.equals(requestOf(task).maxRunning(), 1);
    }

    private void conflict(String why) {
      reply.fail(new ApiError(ApiError.Code.CONFLICT, "job: " + why));
    }

    private void read(Cursor at) {
      read(at, at.listing(), List.of(), 1);
    }

    /** Results are listed newest first, so they are sorted, and a limited job's read together. */
    private void read(Cursor at, @Nullable String listing, List<Task> earlier, int pages) {
      Consumer<TaskPage> onPage =
          page -> {
            List<Task> tasks = Stream.concat(earlier.stream(), page.tasks().stream()).toList();
            boolean goesOn =
                page.next() != null
                    && page.unreachableShards() == null
                    && tasks.stream().anyMatch(this::startsInOrder);
            boolean inParts = goesOn && tasks.size() < at.wanted();
            long room = jobs.lanes().get(requireNonNull(link).origin().lane()).maxWaiting();
            if (goesOn && pages < PAGES_IN_ORDER) {
              read(at, page.next(), tasks, pages + 1);
            } else if (inParts && at.wanted() > room) {
              conflict(
                  "to keep their order, its %d tasks must all wait at once; raise the lane's max_waiting, or submit those items under a new name"
                      .formatted(at.wanted()));
            } else if (inParts && tasks.stream().anyMatch(this::isAStep)) {
              conflict(
                  "its tasks run one by one, and a rerun can keep at most %d of them in order; submit those items under a new name"
                      .formatted(tasks.size()));
            } else {
              List<Task> sorted = tasks.stream().sorted(BY_ITEM).toList();
              sift(at, new TaskPage(sorted, page.next(), page.unreachableShards()));
            }
          };
      TaskQuery query = TaskQuery.ALL.inLane(request.lane()).ofJob(request.job()).inStates(states);
      try {
        lister.list(query, listing, TaskQuery.MAX_LIMIT, Reply.of(onPage, reply::fail));
      } catch (ApiException e) {
        reply.fail(e.error());
      }
    }

    private void sift(Cursor at, TaskPage page) {
      if (page.unreachableShards() != null) {
        reply.fail(
            new ApiError(ApiError.Code.UNAVAILABLE, Outage.ofShards(page.unreachableShards())));
        return;
      }
      // A lane that was once a group also lists its former children's tasks.
      String sentTo = jobs.lanes().get(requireNonNull(link).origin().lane()).sentTo();
      List<Task> tasks =
          page.tasks().stream()
              .filter(task -> task.lane().equals(sentTo) && !task.wasSkipped())
              .toList();
      choose(
          tasks,
          taken ->
              compare(at, page, tasks.size(), taken.stream().map(sealer::openRequest).toList()));
    }

    /** A task in conflict would count as missing, and so spoil the rerun that was sent before. */
    private void compare(Cursor at, TaskPage page, int found, List<Task> taken) {
      for (Task task : taken) {
        String problem = Sealer.problem(requireNonNull(task.request()).env());
        if (problem != null) {
          conflict(problem);
          return;
        }
      }
      if (stranded != null && !at.sending() && taken.stream().anyMatch(stranded.tooEarly())) {
        reply.ok(new RerunProgress(name, 0, null));
        return;
      }
      Runnable take = () -> take(at, page, found, taken);
      if (at.sending() || sentBefore == null || differsOnlyByJobSet()) {
        take.run();
        return;
      }
      conflicts.find(
          taken.stream().map(this::again).toList(),
          terms.caller(),
          Reply.of(
              places -> {
                if (places.isEmpty()) {
                  take.run();
                } else {
                  conflict(
                      "'%s' was sent with other limits or waits; rerun that job to change them"
                          .formatted(name));
                }
              },
              reply::fail));
    }

    /** Limits that were set since its first try have reached the rerun's own tasks too. */
    private boolean differsOnlyByJobSet() {
      return sentBefore != null
          && (sentBefore.control().timeLimitMs() != null
              || sentBefore.control().maxRunning() != null)
          && Stream.of(request.memoryMb(), request.slots(), request.timeLimitMs(), request.after())
              .allMatch(Objects::isNull);
    }

    private void choose(List<Task> tasks, Consumer<List<Task>> then) {
      if (stranded == null) {
        then.accept(tasks);
        return;
      }
      List<Task> chosen = new ArrayList<>(tasks);
      chosen.removeIf(task -> !stranded.reasons().test(reasonOf(task)));
      addThoseWhoseItemsCame(stranded.absentFrom().entrySet().iterator(), tasks, chosen, then);
    }

    private void addThoseWhoseItemsCame(
        Iterator<Map.Entry<String, JobRef>> sources,
        List<Task> tasks,
        List<Task> chosen,
        Consumer<List<Task>> then) {
      if (!sources.hasNext()) {
        then.accept(tasks.stream().filter(Set.copyOf(chosen)::contains).toList());
        return;
      }
      Map.Entry<String, JobRef> source = sources.next();
      ListMultimap<String, Task> byItem =
          Multimaps.index(
              tasks.stream().filter(task -> reasonOf(task).endsWith(source.getKey())).iterator(),
              task -> source.getValue().job() + ":" + task.item());
      Consumer<Set<String>> onStored =
          keys -> {
            chosen.addAll(Multimaps.filterKeys(byItem, keys::contains).values());
            addThoseWhoseItemsCame(sources, tasks, chosen, then);
          };
      conflicts.stored(
          jobs.lanes(),
          source.getValue().lane(),
          List.copyOf(byItem.keySet()),
          Reply.of(onStored, reply::fail));
    }

    private void take(Cursor at, TaskPage page, int found, List<Task> taken) {
      long seen = at.seen() + found;
      boolean last = page.next() == null;
      long chosen = at.chosen() + (at.sending() ? 0 : taken.size());
      if (last && seen < at.wanted()) {
        conflict(
            "%d of the %d tasks to run again have expired; submit the work under a new name"
                .formatted(at.wanted() - seen, at.wanted()));
      } else if (last && chosen == 0) {
        reply.ok(new RerunProgress(name, 0, null));
      } else if (at.sending() || (last && at.listing() == null)) {
        Cursor next = new Cursor(true, page.next(), seen, at.wanted(), chosen);
        // The check follows the listing, so that these are tasks which the caller has seen.
        unlessOvertaken(
            requireNonNull(link).origin().name(), terms, reply, _ -> sendUnlessStored(taken, next));
      } else {
        goOn(
            last
                ? new Cursor(true, null, 0, at.wanted(), chosen)
                : new Cursor(false, page.next(), seen, at.wanted(), chosen));
      }
    }

    /** A repeated call opens nothing, and so leaves no entry in the audit log. */
    private void sendUnlessStored(List<Task> tasks, Cursor next) {
      if (sentBefore == null || !sentBefore.whole()) {
        send(tasks, next);
        return;
      }
      Consumer<Set<String>> onStored =
          stored -> {
            if (stored.size() < tasks.size()) {
              send(tasks, next);
            } else if (next.listing() == null) {
              send(List.of(), next);
            } else {
              goOn(next);
            }
          };
      conflicts.stored(
          jobs.lanes(),
          sentBefore.ref.lane(),
          tasks.stream().map(task -> Reruns.keyOf(name, task.id())).toList(),
          Reply.of(onStored, reply::fail));
    }

    private void send(List<Task> tasks, Cursor next) {
      boolean last = next.listing() == null;
      // Its end also closes an interrupted rerun of fewer states, and never one of more.
      List<OpenPart> parts =
          (last ? Sets.powerSet(present) : Set.of(present))
              .stream()
                  .filter(some -> !some.isEmpty())
                  .map(some -> Reruns.stemOf(some) + next.wanted())
                  .map(
                      part ->
                          new OpenPart(
                              request.lane(),
                              name,
                              part,
                              Math.clamp(
                                  next.wanted() - next.seen(), 0, Math.max(0, next.chosen())),
                              last))
                  .toList();
      Opening.Rerun to = requireNonNull(link);
      long mends = to.own() ? next.chosen() : 0;
      if (stranded != null && !tasks.isEmpty()) {
        stranded.onNewTasks().run();
      }
      Consumer<List<Submission>> onAnswers =
          answers -> {
            ApiError error =
                answers.stream()
                    .filter(
                        answer ->
                            answer.status() != Submission.Status.CONFLICT || !differsOnlyByJobSet())
                    .map(Submission::error)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (error != null) {
              reply.fail(error);
            } else if (last) {
              reply.ok(new RerunProgress(name, next.chosen(), null));
            } else {
              goOn(next);
            }
          };
      try {
        submitter.submit(
            new TaskBatch(tasks.stream().map(this::again).toList(), parts),
            terms.caller().rerunning(),
            new Opening.Rerun(to.origin(), to.own(), mends, to.stamp(), byState(mends)),
            terms.condition(),
            Reply.of(onAnswers, reply::fail));
      } catch (ApiException e) {
        reply.fail(e.error());
      }
    }

    /** A call takes all the tasks of its states, unless it has only one. */
    private @Nullable Repeats byState(long chosen) {
      Job job = requireNonNull(counts);
      ToLongFunction<Task.State> taken =
          state -> states.contains(state) ? Math.min(chosen, countOf(state, job)) : 0;
      return new Repeats(
          taken.applyAsLong(Task.State.FAILED),
          taken.applyAsLong(Task.State.CANCELLED),
          taken.applyAsLong(Task.State.LOST));
    }

    private void goOn(Cursor next) {
      if (loop.nowMs() < untilMs) {
        read(next);
      } else {
        reply.ok(new RerunProgress(name, next.wanted(), textOf(next)));
      }
    }

    /** A wait for a job follows a rerun that mends it, while a rerun alone may be partial. */
    private boolean namesOnlyRerunsOf(List<String> before) {
      List<String> firsts = before.stream().map(Reruns::firstOf).toList();
      List<String> given = request.after();
      return given == null
          || (!given.isEmpty()
              && given.stream()
                  .allMatch(
                      job ->
                          job != null
                              && !before.contains(job)
                              && !job.equals(Reruns.firstOf(job))
                              && firsts.contains(Reruns.firstOf(job))));
    }

    private boolean staysHeld(FirstSender sender) {
      return stranded != null
          && control.holdsSentIn(sender.hold() == null ? null : Long.valueOf(sender.hold()));
    }

    private TaskRequest again(Task task) {
      TaskRequest first = requestOf(task);
      // Results of data format 3 have only the token's name, and older ones nothing.
      FirstSender sender =
          requireNonNullElse(
              first.firstSender(),
              new FirstSender(
                  requireNonNullElse(task.submitter(), ""),
                  null,
                  Lane.isFormer(request.lane()) ? null : FirstSender.PRESENT_LANE));
      // A task that has started is past its wait, for jobs that may have expired since.
      boolean waits = task.attempts() == 0;
      List<String> after = requireNonNullElse(first.after(), List.<String>of());
      boolean keepsAll =
          waits
              && namesOnlyRerunsOf(
                  Stream.concat(after.stream(), Stream.ofNullable(first.afterEach())).toList());
      // New jobs take the place of those in its own after, if it has any, and of no other wait.
      boolean keepsOthers =
          keepsAll
              || (waits
                  && !after.isEmpty()
                  && !requireNonNull(request.after()).isEmpty()
                  && !reasonOf(task).startsWith(Gates.WAS_TO_FOLLOW + "item "));
      return withNewLimits(first, request)
          .job(name)
          .key(Reruns.keyOf(name, task.id()))
          .after(keepsAll ? first.after() : request.after())
          .afterAny(keepsOthers ? first.afterAny() : null)
          .afterFailure(keepsOthers ? first.afterFailure() : null)
          .afterEach(keepsOthers ? first.afterEach() : null)
          .hold(staysHeld(sender) ? true : null)
          .position(task.item())
          .spareIds(spareIds)
          .firstSender(sender)
          .build();
    }
  }
}
