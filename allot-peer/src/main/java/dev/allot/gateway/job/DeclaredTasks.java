package dev.allot.gateway.job;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.allot.api.ApiError;
import dev.allot.api.Submission;
import dev.allot.api.TaskRequest;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.job.Expected;
import dev.allot.shard.job.JobNotes;
import dev.allot.shard.job.JobRef;
import dev.allot.shard.queue.NewTask;
import dev.allot.task.TaskId;
import dev.allot.task.TaskRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the tasks of a request that their jobs are to expect by name. Every call to a shard names a
 * task of each other shard, and the last of the sender's later requests. At the end, all the tasks
 * that were not stored are named too.
 */
public final class DeclaredTasks {
  private static final int SAMPLE = 64;

  /** A task with no key has no shard yet. */
  private static final int KEYLESS_UNDER_WAY = 16;

  private final List<TaskRequest> tasks;
  private final long[] digests;
  private final Map<Name, Part> parts = new LinkedHashMap<>();

  private record Name(String lane, @Nullable String job) {
    static Name of(TaskRequest task) {
      return new Name(task.lane(), task.job());
    }
  }

  private final class Part {
    final List<Integer> places = new ArrayList<>();
    final Set<String> keys = new HashSet<>();
    final Multiset<Long> twins = HashMultiset.create();
    int size;
    int lanes;
    final Set<String> lastKeys = new LinkedHashSet<>();
    final List<Expected> shownLater = new ArrayList<>();
    @Nullable List<Expected> underWay;

    /** A sender that gives a smaller size keeps the right to drop what is refused. */
    boolean mayDrop() {
      return lastKeys.isEmpty() && size > 0 && size < places.size();
    }

    boolean declares() {
      return !lastKeys.isEmpty() || !shownLater.isEmpty() || (places.size() > 1 && !mayDrop());
    }

    Expected at(int place) {
      TaskRequest task = tasks.get(place);
      return task.jobLastKey() != null
          ? Expected.byKey(requireNonNull(task.key()))
          : new Expected(task.key(), digests[place], twins.count(digests[place]));
    }

    /** A task whose key is taken can come only under another. */
    Expected after(int place, Submission answer) {
      return answer.status() == Submission.Status.CONFLICT && tasks.get(place).jobLastKey() != null
          ? new Expected(answer.key(), TaskRules.digest(tasks.get(place)), 1)
          : at(place);
    }

    /** The rest of a large gap. A client gives identical tasks new keys at each try. */
    Expected listed(int place, Submission answer) {
      Expected task = after(place, answer);
      return task.twins() > 1 && answer.status() != Submission.Status.CONFLICT
          ? new Expected(null, task.digest(), task.twins())
          : task;
    }

    /** In pieces, of which the first is a sample that a reader can check at once. */
    List<List<Expected>> inPieces(List<Integer> lacking, List<Submission> answers) {
      Set<Integer> first = sample(lacking, SAMPLE).collect(toImmutableSet());
      List<Expected> rest =
          lacking.stream()
              .filter(place -> !first.contains(place))
              .map(place -> listed(place, answers.get(place)))
              .distinct()
              .toList();
      List<List<Expected>> pieces = new ArrayList<>();
      pieces.add(first.stream().map(place -> after(place, answers.get(place))).distinct().toList());
      pieces.addAll(Lists.partition(rest, ArrivalCheck.TASKS_PER_QUESTION));
      return pieces;
    }

    List<Expected> underWay(Lane lane) {
      if (underWay == null) {
        Map<Integer, Integer> lastByShard = new LinkedHashMap<>();
        List<Integer> keyless = new ArrayList<>();
        for (int place : places) {
          String key = tasks.get(place).key();
          if (key == null) {
            keyless.add(place);
          } else {
            lastByShard.put(lane.shardOf(key), place);
          }
        }
        Stream<Integer> chosen =
            Stream.concat(lastByShard.values().stream(), sample(keyless, KEYLESS_UNDER_WAY));
        List<String> later = lastKeys.stream().filter(key -> !keys.contains(key)).toList();
        underWay =
            Streams.concat(
                    shownLater.stream(),
                    sample(later, SAMPLE).map(Expected::byKey),
                    chosen.map(this::at))
                .distinct()
                .toList();
      }
      return underWay;
    }
  }

  public DeclaredTasks(List<TaskRequest> tasks) {
    this.tasks = tasks;
    digests = new long[tasks.size()];
  }

  /** Call it for each task, once that is known to be valid. */
  public void add(int place) {
    TaskRequest task = tasks.get(place);
    if (task.job() == null) {
      return;
    }
    Part part = parts.computeIfAbsent(Name.of(task), _ -> new Part());
    part.size = Math.max(part.size, requireNonNullElse(task.jobSize(), 0));
    part.lanes = Math.max(part.lanes, requireNonNullElse(task.jobLanes(), 0));
    if (task.jobLater() != null) {
      part.shownLater.add(new Expected(null, task.jobLater().value(), task.jobLater().count()));
    }
    if (task.jobLastKey() != null) {
      part.lastKeys.add(task.jobLastKey());
    }
    if (task.key() == null || part.keys.add(task.key())) {
      part.places.add(place);
      if (task.jobLastKey() == null) {
        digests[place] = TaskRules.digest(task);
        part.twins.add(digests[place]);
      }
    }
  }

  /** The tasks of one call to a shard, of which each job's first names those to expect. */
  public List<NewTask> inCall(List<NewTask> call, LaneTree lanes) {
    Set<Name> seen = new HashSet<>();
    List<NewTask> sent = new ArrayList<>(call.size());
    for (NewTask task : call) {
      Name name = Name.of(task.request());
      Part part = parts.get(name);
      boolean names = part != null && part.declares() && seen.add(name);
      sent.add(
          names ? task.expecting(requireNonNull(part).underWay(lanes.get(task.lane()))) : task);
    }
    return sent;
  }

  /**
   * The tasks that are not known to be stored, under a shard that took another of their job. A
   * request that adds nothing to a job leaves it as it was, unless it has only some of the job's
   * lanes, whose others may have taken their shares.
   */
  ListMultimap<Integer, Expected.Of> unstored(
      List<Submission> answers, LaneTree lanes, JobPlan plan) {
    Set<String> grown =
        IntStream.range(0, tasks.size())
            .filter(place -> answers.get(place).status() == Submission.Status.ACCEPTED)
            .mapToObj(place -> tasks.get(place).job())
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    ListMultimap<Integer, Expected.Of> byShard =
        MultimapBuilder.treeKeys().arrayListValues().build();
    Multiset<String> lanesByJob = HashMultiset.create();
    parts.keySet().forEach(name -> lanesByJob.add(requireNonNull(name.job())));
    parts.forEach(
        (name, part) -> {
          boolean grew = grown.contains(name.job());
          List<Integer> lacking =
              part.places.stream()
                  .filter(place -> isLacking(answers.get(place).error(), grew))
                  .toList();
          boolean oneOfSeveral = part.lanes > lanesByJob.count(name.job());
          if ((grew || oneOfSeveral) && !part.mayDrop() && !lacking.isEmpty()) {
            JobRef job = jobOf(name, lanes);
            JobNotes said = plan.notes().apply(job);
            JobNotes span =
                grew && said.spansLanes()
                    ? JobNotes.declared(0, said.lanes(), said.groupDepth())
                    : null;
            List<Expected.Of> expected =
                part.inPieces(lacking, answers).stream()
                    .map(piece -> new Expected.Of(job, List.copyOf(piece), span))
                    .toList();
            // If only its other lanes took a task, any shard here may be the one with its counts.
            part.places.stream()
                .map(answers::get)
                .filter(answer -> answer.status() == Submission.Status.ACCEPTED)
                .map(
                    answer ->
                        List.of(requireNonNull(TaskId.parse(requireNonNull(answer.id()))).shard()))
                .findFirst()
                .orElse(lanes.get(job.lane()).shards())
                .forEach(shard -> byShard.putAll(shard, expected));
          }
        });
    return byShard;
  }

  /** A mistake that has changed nothing must not spoil a job. */
  private static boolean isLacking(@Nullable ApiError error, boolean grew) {
    return error != null
        && (grew
            || (error.code() != ApiError.Code.CONFLICT && error.code() != ApiError.Code.INVALID));
  }

  /** Those of which shards may have noted tasks. */
  List<JobRef> jobs(LaneTree lanes) {
    return parts.entrySet().stream()
        .filter(each -> each.getValue().underWay != null)
        .map(each -> jobOf(each.getKey(), lanes))
        .toList();
  }

  private static JobRef jobOf(Name name, LaneTree lanes) {
    return JobRef.of(requireNonNull(lanes.leaf(name.lane())), requireNonNull(name.job()));
  }

  /** Evenly spaced, with the first and the last. */
  private static <T> Stream<T> sample(List<T> all, int most) {
    return all.size() <= most
        ? all.stream()
        : IntStream.range(0, most).mapToObj(i -> all.get(i * (all.size() - 1) / (most - 1)));
  }
}
