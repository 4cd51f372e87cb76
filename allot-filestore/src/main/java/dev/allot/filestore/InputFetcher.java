package dev.allot.filestore;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import dev.allot.api.JobInput;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.files.Packer;
import dev.allot.files.Parallel;
import dev.allot.files.SetLimits;
import dev.allot.files.Throttle;
import dev.allot.files.Unpacker;
import dev.allot.lane.FileLane;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes one task's copy of its inputs. A job's files may be far more than fit the heap, so it
 * reads their sets a few at a time: first to count them, and then to unpack them.
 */
final class InputFetcher {
  private static final long MOST_NAMES = 2_500_000;

  /** A name takes an inode, of which ext4 has one for so many bytes. */
  private static final long BYTES_PER_NAME = 16 << 10;

  /** What is wanted of a set, and where it goes. One that was sent is in no job's folder. */
  private record Source(@Nullable String job, String task, String digest, Globs wanted) {}

  private final FileCache cache;
  private final HeapBudget heap;
  private final FileLane lane;
  private final InputDepot depot;

  /** The sources of one group have no path in common. */
  private final List<List<Source>> groups = new ArrayList<>();

  private final List<FileSet.Entry> foldersOfJobs = new ArrayList<>();
  private final Map<String, Integer> digitsByJob = new ConcurrentHashMap<>();
  private final AtomicLong names = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();

  InputFetcher(FileCache cache, HeapBudget heap, FileLane lane, InputDepot depot) {
    this.cache = cache;
    this.heap = heap;
    this.lane = lane;
    this.depot = depot;
  }

  void addSet(String digest) throws IOException {
    try {
      add(List.of(new Source(null, "", digest, Globs.ALL)));
    } catch (ApiException e) {
      String other = e.error().code() == ApiError.Code.NOT_FOUND ? depot.standInFor(digest) : null;
      if (other == null) {
        throw e;
      }
      add(List.of(new Source(null, "", other, Globs.ALL)));
    }
  }

  void addJob(JobInput input, List<Collected> tasks) throws IOException {
    String folder = JobFolders.of(input);
    var wanted = new Globs(List.of(requireNonNullElse(input.glob(), ".")));
    foldersOfJobs.add(FileSet.Entry.folder(folder));
    FileRules.check(foldersOfJobs.getLast());
    add(
        Lists.transform(
            Collected.byFolder(tasks),
            each -> new Source(folder, each.getKey(), each.getValue(), wanted)));
  }

  private void add(List<Source> group) throws IOException {
    forEachSet(group, this::count);
    groups.add(group);
  }

  private void count(@Nullable String folder, FileSet set) {
    SetLimits size = SetLimits.check(set);
    bytes.addAndGet(size.bytes());
    if (names.addAndGet(size.names() + (folder == null ? 0 : 1)) > MOST_NAMES) {
      throw ApiException.invalid(
          "a task takes at most %,d files and folders; pick some with a glob, or pack them in archives"
              .formatted(MOST_NAMES));
    }
  }

  /** What all that was added may take of a disk. */
  long diskBytes() {
    return bytes.get() + BYTES_PER_NAME * names.get();
  }

  void writeTo(Path root, UnixAccount owner, Throttle throttle) throws IOException {
    Files.createDirectory(
        root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    var unpacker =
        new Unpacker(
            digest -> cache.get(lane, digest, depot::piece),
            throttle,
            Packer.Progress.NONE,
            (path, entry) -> give(path, entry, owner));
    unpacker.add(new FileSet(foldersOfJobs), root);
    for (List<Source> group : groups) {
      forEachSet(
          group, (folder, set) -> unpacker.add(folder == null ? set : set.under(folder), root));
    }
  }

  private interface Use {
    void of(@Nullable String folder, FileSet set) throws IOException;
  }

  private void forEachSet(List<Source> group, Use use) throws IOException {
    Parallel.forEach(
        group,
        source -> {
          Long cached = cache.size(lane, source.digest());
          long listBytes = cached != null ? cached : depot.sizeOfSet(source.digest());
          try (var _ = heap.take(lane.identity(), listBytes)) {
            FileSet whole = FileSets.read(cache.get(lane, source.digest(), depot::set));
            Runnable done = depot.reading(source.digest(), whole);
            try {
              use.of(folderOf(source, whole), FileSets.matching(whole, source.wanted()));
            } finally {
              done.run();
            }
          }
        });
  }

  /** It is final once all sets have been counted. */
  private @Nullable String folderOf(Source source, FileSet set) {
    String job = source.job();
    return job == null
        ? null
        : job
            + "/"
            + set.spell(
                source.task(), digitsByJob.merge(job, set.paddedDigits(source.task()), Math::max));
  }

  /** Under any peer but root's, the task has the peer's account anyway. */
  private static void give(Path path, FileSet.Entry entry, UnixAccount owner) throws IOException {
    if (entry.link() == null) {
      Files.setAttribute(path, "unix:mode", entry.namesFolder() || entry.mayRun() ? 0755 : 0644);
    }
    if (TaskUser.PEER_IS_ROOT) {
      Files.setAttribute(path, "unix:uid", owner.uid(), NOFOLLOW_LINKS);
      Files.setAttribute(path, "unix:gid", owner.gid(), NOFOLLOW_LINKS);
    }
  }
}
