package dev.allot.spec;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The digest that the pool chose for an image whose name had none. It is noted in the task's tags,
 * which outlive its request, so that the job's later tasks can find it.
 */
public record ImagePin(String name, String digest) {
  public static final String NAME_TAG = "allot.image";
  private static final String DIGEST_TAG = "allot.image_digest";

  /** Null unless they hold a valid one, as a sender may give any tags. */
  public static @Nullable ImagePin in(@Nullable Map<String, String> tags) {
    String name = tags == null ? null : tags.get(NAME_TAG);
    String digest = tags == null ? null : tags.get(DIGEST_TAG);
    if (name == null || digest == null) {
      return null;
    }
    var pin = new ImagePin(name, digest);
    return ImageName.parse(pin.fullName()) instanceof ImageName.InRegistry ? pin : null;
  }

  /** The task as its sender wrote it, which is what a resend repeats. */
  static TaskSpec without(TaskSpec task) {
    ImagePin pin = in(task.tags());
    if (pin == null) {
      return task;
    }
    var tags = new TreeMap<>(requireNonNull(task.tags()));
    tags.remove(NAME_TAG);
    tags.remove(DIGEST_TAG);
    return task.with(of(task) == null ? task.process() : task.process().inImage(pin.name), tags);
  }

  public TaskRequest addTo(TaskRequest task) {
    return task.toBuilder().image(fullName()).tags(notedIn(task.tags())).build();
  }

  private Map<String, String> notedIn(@Nullable Map<String, String> others) {
    var tags = new TreeMap<String, String>(requireNonNullElse(others, Map.of()));
    tags.put(NAME_TAG, name);
    tags.put(DIGEST_TAG, digest);
    return tags;
  }

  /** Gives the task the digest that its job has for that name, if another sender came first. */
  public static TaskSpec agreeing(TaskSpec task, Map<String, String> digestsOfJob) {
    ImagePin own = digestsOfJob.isEmpty() ? null : of(task);
    String digest = own == null ? null : digestsOfJob.get(own.name);
    if (own == null || digest == null || digest.equals(own.digest)) {
      return task;
    }
    var other = new ImagePin(own.name, digest);
    return task.with(task.process().inImage(other.fullName()), other.notedIn(task.tags()));
  }

  /** Null unless the task runs in the image that its tags name. */
  public static @Nullable ImagePin of(TaskSpec task) {
    ImageSpec image = task.process().image();
    ImagePin pin = image == null ? null : in(task.tags());
    return pin != null && pin.fullName().equals(requireNonNull(image).name()) ? pin : null;
  }

  private String fullName() {
    return name + "@" + digest;
  }
}
