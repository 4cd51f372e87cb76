package dev.allot.spec;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.JobInput;
import dev.allot.api.Sender;
import dev.allot.api.Task;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A task as its shard stores it and sends it to a worker. A field that the sender left out stays
 * null, so that the task can be shown as it was sent.
 *
 * @param key null only until the gateway has made one up
 * @param sender null for a task from before senders were recorded
 */
public record TaskSpec(
    String lane,
    @Nullable String key,
    @Nullable Sender sender,
    ProcessSpec process,
    Resources resources,
    RunPolicy policy,
    JobLink job,
    @Nullable Map<String, String> tags) {

  /** With no sender, for what does not depend on one. */
  public static TaskSpec of(TaskRequest task) {
    return of(task, null);
  }

  public static TaskSpec of(TaskRequest task, @Nullable Sender sender) {
    return new TaskSpec(
        task.lane(),
        task.key(),
        sender,
        ProcessSpec.of(task),
        Resources.of(task),
        RunPolicy.of(task),
        JobLink.of(task),
        task.tags());
  }

  /** As it was sent, which is without its sender. */
  public TaskRequest toRequest() {
    TaskRequest.Builder request = TaskRequest.builder(lane).key(key).tags(tags);
    process.copyTo(request);
    resources.copyTo(request);
    policy.copyTo(request);
    job.copyTo(request);
    return request.build();
  }

  /** With the ids that its names of jobs mean. They are no part of its digest. */
  public TaskSpec resolved(Map<String, List<Long>> jobIds, List<JobInput> inputs) {
    return new TaskSpec(
        lane,
        key,
        sender,
        process.withInputs(inputs),
        resources,
        policy,
        job.withJobIds(jobIds),
        tags);
  }

  /** It is this very task if the change leaves its variables as they are. */
  public TaskSpec withVariables(UnaryOperator<Map<String, String>> change) {
    Map<String, String> changed = process.env() == null ? null : change.apply(process.env());
    return changed == null || changed.equals(process.env())
        ? this
        : new TaskSpec(
            lane, key, sender, process.withVariables(changed), resources, policy, job, tags);
  }

  TaskSpec with(ProcessSpec otherProcess, @Nullable Map<String, String> otherTags) {
    return new TaskSpec(lane, key, sender, otherProcess, resources, policy, job, otherTags);
  }

  /** The Unix account of its sender's token, or empty if that has none. */
  public String accountOrNone() {
    return sender == null ? "" : requireNonNullElse(sender.account(), "");
  }

  /** See {@link Task#item}. */
  public @Nullable Long item() {
    return Task.itemOf(job.name(), key, job.position());
  }

  /** Null unless it starts in the order of its job's items, should that have a limit. */
  public @Nullable Long itemInOrder() {
    return job.name() == null || job.afterEach() != null ? null : item();
  }

  /** Tasks for which this is equal prefer the same peers, which then have their image. */
  public @Nullable String affinity() {
    return resources.near() != null || process.image() == null
        ? resources.near()
        : process.image().name();
  }

  /** What runs on each of its machines but the first, until its shard ends that. */
  public TaskSpec idle() {
    return with(process.idle(), null);
  }
}
