package dev.allot.spec;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The image that a task runs in. Only a task that {@link #problem} refuses lacks its name. */
public record ImageSpec(@Nullable String name, @Nullable List<String> mounts) {
  private static final int MAX_MOUNTS = 32;

  /** Null for a task that runs on its peer's own files. */
  public static @Nullable ImageSpec of(TaskRequest task) {
    var image = new ImageSpec(task.image(), task.mounts());
    return task.image() == null && image.mountsOrNone().isEmpty() ? null : image;
  }

  /** The set of the file store that holds this image, if one does. */
  public static @Nullable String setOf(@Nullable String name) {
    return name != null
            && name.startsWith("oci:")
            && ImageName.parse(name) instanceof ImageName.InStore stored
        ? stored.set()
        : null;
  }

  public ImageName source() {
    return requireNonNull(ImageName.parse(requireNonNull(name)));
  }

  public List<BindMount> binds() {
    return mountsOrNone().stream().map(text -> requireNonNull(BindMount.parse(text))).toList();
  }

  private List<String> mountsOrNone() {
    return requireNonNullElse(mounts, List.of());
  }

  /** They are part of a stored {@link TaskDigest}. */
  public List<String> words() {
    return Stream.concat(
            Stream.of("image=" + name), mountsOrNone().stream().map(mount -> "mount=" + mount))
        .toList();
  }

  /** The cause, starting with the field, or null if it is valid. */
  public @Nullable String problem(TaskRequest task) {
    if (name == null) {
      return "mounts: need an image, as any other task sees its peer's files";
    }
    if (task.sleepMs() != null) {
      return "sleep_ms: a sleep runs no program, so it cannot have an image";
    }
    if (ImageName.parse(name) == null) {
      return "image: must name its registry, as docker.io/library/debian:12 does, or be oci:DIGEST[:TAG] for a layout in the file store";
    }
    return mountsOrNone().size() <= MAX_MOUNTS
            && mountsOrNone().stream()
                .allMatch(each -> each != null && BindMount.parse(each) != null)
        ? null
        : "mounts: at most %d, each SRC:DST or SRC:DST:ro with absolute paths, where DST is not / and has no . or .. in it"
            .formatted(MAX_MOUNTS);
  }
}
