package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.ArrayIndexes;
import dev.allot.api.JoinedWords;
import dev.allot.api.Reply;
import dev.allot.api.Submission;
import dev.allot.api.TaskBatch;
import dev.allot.api.TaskRequest;
import dev.allot.shard.model.NewTask;
import dev.allot.spec.CommonPart;
import dev.allot.spec.TaskDigest;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRules;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The elements of a request that is an array. They differ only in their indexes, so whatever goes
 * with a task's size is done once for them all.
 */
final class Elements {
  /** In the units of {@link NewTask#cost(TaskSpec)}, which are KiB. */
  private static final int MOST_COST = 256 << 10;

  private final List<TaskRequest> tasks;
  private final TaskSpec template;
  private final int cost;
  private final long digest;
  private @Nullable Map<String, String> sealed;

  /**
   * Throws {@link ApiException} unless the request is a valid array, apart from its task's own
   * fields.
   */
  Elements(TaskBatch batch, int level) {
    TaskRequest task = batch.tasks().size() == 1 ? batch.tasks().getFirst() : null;
    if (task == null || task.script() == null || task.key() == null) {
      throw ApiException.invalid("array: takes exactly one task, which has a script and a key");
    }
    if (task.position() != null || task.inputFrom() != null || task.firstSender() != null) {
      throw ApiException.invalid(
          "array: its task cannot have position, input_from or first_sender");
    }
    List<Long> indexes =
        ArrayIndexes.parse(requireNonNull(batch.array()), TaskRules.MAX_TASKS_PER_CALL);
    if (indexes.isEmpty()) {
      throw ApiException.invalid(
          "array: must be a list such as 1,5-99:2, of at most %d indexes under 1,000,000"
              .formatted(TaskRules.MAX_TASKS_PER_CALL));
    }
    String problem = TaskRules.problem(task);
    if (problem != null) {
      throw ApiException.invalid("tasks[0]." + problem);
    }

    tasks = Lists.transform(indexes, index -> element(task, index));
    template = TaskSpec.of(task);
    digest = TaskDigest.of(template);
    TaskSpec last = TaskSpec.of(tasks.getLast());
    CommonPart common = CommonPart.Finder.of(List.of(last, template)).next(last, level);
    cost = NewTask.cost(common == null ? last : common.takeFrom(last));
    if ((long) cost * tasks.size() > MOST_COST) {
      throw ApiException.invalid(
          "array: its elements would take %d MiB, and may take %d, as each is stored with its own %s; send fewer at once"
              .formatted(
                  ((long) cost * tasks.size()) >> 10,
                  MOST_COST >> 10,
                  level >= 8
                      ? "hosts, needs, waits and files"
                      : "arguments until `allot upgrade finish`"));
    }
  }

  private static TaskRequest element(TaskRequest task, long index) {
    List<String> arguments = requireNonNullElse(task.command(), List.of());
    return task.toBuilder()
        .key(task.key() + ":" + index)
        // Only a key that begins with its job's name tells the item.
        .position(task.job() == null || task.job().equals(task.key()) ? null : index)
        .command(new JoinedWords(List.of(Long.toString(index)), arguments))
        .build();
  }

  /** Each is made when it is asked for. The last is the longest, so the others pass if it does. */
  List<TaskRequest> tasks() {
    return tasks;
  }

  /** See {@link NewTask#cost(TaskSpec)}. */
  int cost() {
    return cost;
  }

  /** It stands in for {@link TaskDigest}, so only an array resends an array. */
  long digestOf(TaskSpec element) {
    return digest + Long.parseLong(requireNonNull(element.process().command()).getFirst());
  }

  NewTask seal(NewTask element, UnaryOperator<Map<String, String>> seal) {
    if (sealed == null && template.process().env() != null) {
      sealed = seal.apply(template.process().env());
    }
    TaskSpec spec = element.spec();
    return element.sealedAs(spec.withVariables(_ -> requireNonNull(sealed)), digestOf(spec));
  }

  /** Answers as for one task, which is stored if every element is, and refused if none is. */
  static Reply<List<Submission>> asOne(Reply<List<Submission>> reply, Runnable then) {
    return Reply.of(
        answers -> {
          reply.ok(List.of(summary(answers)));
          then.run();
        },
        error -> {
          reply.fail(ofTheTask(error));
          then.run();
        });
  }

  private static Submission summary(List<Submission> answers) {
    // What is worth sending again outranks a conflict, as it does among a request's tasks.
    Submission worst =
        Collections.max(
            answers,
            Comparator.comparingInt(
                each -> each.error() == null ? 0 : each.error().code().httpStatus()));
    if (worst.error() == null) {
      return worst;
    }
    long stored = answers.stream().filter(each -> each.error() == null).count();
    boolean partly =
        stored > 0 || answers.stream().anyMatch(each -> each.status() == Submission.Status.UNKNOWN);
    ApiError error = ofTheTask(worst.error());
    if (stored > 0 && worst.status() == Submission.Status.CONFLICT) {
      error =
          new ApiError(
              error.code(),
              "%s; %d other elements are stored, and run".formatted(error.message(), stored));
    }
    return new Submission(
        worst.id(), worst.key(), partly ? Submission.Status.UNKNOWN : worst.status(), error);
  }

  private static ApiError ofTheTask(ApiError error) {
    return new ApiError(error.code(), error.message().replaceFirst("^tasks\\[\\d+]", "tasks[0]"));
  }
}
