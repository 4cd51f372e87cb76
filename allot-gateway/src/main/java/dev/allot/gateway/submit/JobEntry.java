package dev.allot.gateway.submit;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.OpenPart;
import dev.allot.api.Submission;
import dev.allot.shard.model.DeclaredTask;
import dev.allot.shard.model.JobControl;
import dev.allot.shard.model.JobRef;
import dev.allot.shard.model.JobTally;
import dev.allot.shard.model.Subscription;
import dev.allot.shard.record.Opening;
import dev.allot.shard.record.Settlement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one request sends of one job, and what becomes of it. */
final class JobEntry {
  final JobRef name;

  /** By their places in the request. */
  final Map<Integer, DeclaredTask> tasks = new LinkedHashMap<>();

  final List<OpenPart> parts = new ArrayList<>();
  final Set<JobRef> awaited = new LinkedHashSet<>();
  final Map<Integer, JobTally> tallies = new TreeMap<>();

  /** By name, the digests that its tasks are to get. */
  final Map<String, String> images = new TreeMap<>();

  /** Those that its record has. */
  Map<String, String> recordedImages = Map.of();

  /** A job in several lanes proposes its images only in its turn; see {@link SharedImages}. */
  boolean hasHadItsTurn;

  List<JobRef> siblings = List.of();
  long size;
  int spareIds;
  boolean anyHeld;
  @Nullable Subscription subscription;

  /** Whether a task of the request names it. */
  boolean followed;

  /** Null until its home has answered. */
  Opening.@Nullable Answer opened;

  JobControl control = JobControl.NONE;

  /** Whether its home may have entered the request, though it never said so. */
  boolean mayBeOpen;

  /** Whether the homes of this job and of all its siblings have entered the request. */
  boolean allSiblingsOpen;

  JobEntry(JobRef name) {
    this.name = name;
  }

  JobRef job() {
    return opened == null ? name.withId(JobRef.UNRECORDED) : opened.job();
  }

  boolean mayBeEntered() {
    return mayBeOpen || (job().id() != JobRef.UNRECORDED && !closed());
  }

  /** Whether it is sealed, and only answers resends. */
  boolean closed() {
    return opened != null && opened.closed() != null;
  }

  Opening opening(Opening.@Nullable Rerun rerun) {
    return new Opening(
        name,
        declared(),
        size,
        parts,
        siblings,
        List.copyOf(awaited),
        rerun,
        anyHeld,
        !images.isEmpty() && (siblings.isEmpty() || hasHadItsTurn) ? new TreeMap<>(images) : null,
        spareIds == 0 ? null : spareIds,
        followed ? true : null,
        subscription);
  }

  /** Only the first answer tells how the job was before this request. */
  void answered(Opening.Answer answer) {
    if (opened == null) {
      opened = answer;
    }
    control = answer.control();
    recordedImages = requireNonNullElse(answer.images(), Map.of());
    images.replaceAll(recordedImages::getOrDefault);
  }

  private List<DeclaredTask> declared() {
    Set<String> keys = new HashSet<>();
    return tasks.values().stream().filter(task -> keys.add(task.key())).toList();
  }

  /** Whether the job has, or may have, a task that it did not have before. */
  boolean grew(List<Submission> answers) {
    return !with(answers, Submission.Status.ACCEPTED).isEmpty()
        || !with(answers, Submission.Status.UNKNOWN).isEmpty();
  }

  /** A sender that gives a smaller size keeps the right to drop what is refused. */
  Settlement settlement(List<Submission> answers, boolean counts, boolean resent) {
    boolean mayDrop = size > 0 && size < declared().size() && parts.isEmpty();
    boolean unsure = !with(answers, Submission.Status.UNKNOWN).isEmpty();
    return new Settlement(
        job(),
        tallies,
        with(answers, Submission.Status.ACCEPTED),
        with(answers, Submission.Status.DUPLICATE),
        with(answers, Submission.Status.CONFLICT),
        counts && (!mayDrop || unsure),
        List.copyOf(awaited),
        List.of(),
        counts || resent ? List.of() : siblings,
        openPart(),
        unsure,
        allSiblingsOpen ? List.of() : siblings);
  }

  /** Takes the request back, but for its tasks in a part that earlier ones have begun. */
  Settlement withdrawal() {
    List<String> before = opened == null ? List.of() : opened.partsBefore();
    boolean begun = !before.isEmpty() || (opened == null && !parts.isEmpty());
    List<String> unused = begun ? List.of() : parts.stream().map(OpenPart::part).toList();
    return new Settlement(
        job(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        begun,
        List.copyOf(awaited),
        unused,
        begun ? List.of() : siblings,
        openPart(),
        false,
        allSiblingsOpen ? List.of() : siblings);
  }

  private @Nullable String openPart() {
    return parts.stream()
        .filter(part -> !Boolean.TRUE.equals(part.last()))
        .map(OpenPart::part)
        .findFirst()
        .orElse(null);
  }

  private List<DeclaredTask> with(List<Submission> answers, Submission.Status status) {
    return tasks.entrySet().stream()
        .filter(task -> answers.get(task.getKey()).status() == status)
        .map(Map.Entry::getValue)
        .toList();
  }
}
