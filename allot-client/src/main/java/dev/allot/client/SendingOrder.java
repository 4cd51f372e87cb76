package dev.allot.client;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.JobInput;
import dev.allot.api.TaskRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders a list that takes several requests, so that no task is ahead of one that it waits for.
 * Such a follower could start too early, or fill the lane that its job still needs.
 */
final class SendingOrder {
  private static final Pattern ID = Pattern.compile("(?:id:)?([0-9]{1,18})");

  private final Map<@Nullable String, Integer> sizes = new HashMap<>();
  private final Map<@Nullable String, Integer> sent = new HashMap<>();
  private final Map<String, Optional<String>> namesById = new HashMap<>();
  private final LongFunction<Optional<String>> nameOfId;

  private SendingOrder(List<TaskRequest> tasks, LongFunction<Optional<String>> nameOfId) {
    tasks.forEach(task -> sizes.merge(task.job(), 1, Integer::sum));
    this.nameOfId = nameOfId;
  }

  /** The tasks' places in the list, in the order to send them. */
  static List<Integer> of(List<TaskRequest> tasks, LongFunction<Optional<String>> nameOfId) {
    var order = new SendingOrder(tasks, nameOfId);
    var places = new ArrayList<Integer>(tasks.size());
    var behind = new HashMap<@Nullable String, List<Integer>>();
    var ready = new ArrayDeque<Integer>();
    for (int next = 0; next < tasks.size(); next++) {
      ready.add(next);
      while (!ready.isEmpty()) {
        int place = ready.remove();
        TaskRequest task = tasks.get(place);
        Optional<String> lacking = order.lackingJobOf(task);
        if (lacking.isPresent()) {
          behind.computeIfAbsent(lacking.get(), _ -> new ArrayList<>()).add(place);
          continue;
        }
        places.add(place);
        int count = order.sent.merge(task.job(), 1, Integer::sum);
        if (count == order.sizes.getOrDefault(task.job(), 0)) {
          ready.addAll(requireNonNullElse(behind.remove(task.job()), List.of()));
        }
      }
    }
    // These wait in a circle, if their names mean this list's jobs. The pool is the judge of that.
    behind.values().stream().flatMap(List::stream).sorted().forEach(places::add);
    return places;
  }

  private Optional<String> lackingJobOf(TaskRequest task) {
    List<JobInput> inputs = requireNonNullElse(task.inputFrom(), List.of());
    return Stream.concat(task.awaitedJobs().stream(), inputs.stream().map(JobInput::job))
        .flatMap(job -> nameOf(job).stream())
        .filter(job -> !job.equals(task.job()))
        .filter(job -> sent.getOrDefault(job, 0) < sizes.getOrDefault(job, 0))
        // One that follows item by item keeps its place beside its item, which could expire.
        .filter(job -> !sent.containsKey(job) || !nameOf(task.afterEach()).equals(Optional.of(job)))
        .findFirst();
  }

  private Optional<String> nameOf(@Nullable String job) {
    if (job == null || sizes.containsKey(job) || sizes.size() == 1) {
      return Optional.ofNullable(job);
    }
    Matcher id = ID.matcher(job);
    return id.matches()
        ? namesById.computeIfAbsent(job, _ -> nameOfId.apply(Long.parseLong(id.group(1))))
        : Optional.of(job);
  }
}
