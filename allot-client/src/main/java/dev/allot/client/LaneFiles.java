package dev.allot.client;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import dev.allot.api.FileUsage;
import dev.allot.api.Job;
import dev.allot.api.Task;
import dev.allot.api.TaskQuery;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.files.JobChain;
import dev.allot.files.Packer;
import dev.allot.files.Unpacker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One lane's files in the pool's file store. */
public final class LaneFiles {
  private final AllotClient client;
  private final RemoteDepot depot;

  LaneFiles(AllotClient client, RemoteDepot depot) {
    this.client = client;
    this.depot = depot;
  }

  /**
   * Stores files and folders, and returns the digest to put in a task's {@code send}. Only what the
   * lane lacks is uploaded. Each keeps its relative path, or its last name if it is absolute or
   * goes up.
   */
  public String send(Path... paths) throws IOException {
    return send(List.of(paths), Packer.Progress.NONE);
  }

  public String send(List<Path> paths, Packer.Progress progress) throws IOException {
    return store(paths, progress).set();
  }

  /** The digest of a set, and one that its files' times have no part in. */
  public record Digests(String set, String content) {}

  public Digests store(List<Path> paths, Packer.Progress progress) throws IOException {
    Packer packer = new Packer();
    for (Path path : paths) {
      packer.add(path);
    }
    return new Digests(packer.store(depot, progress), packer.digestOfContent());
  }

  /**
   * Stores an OCI layout, and returns the name to put in a task's {@code image}. If the layout has
   * several images, add {@code :TAG} to that.
   */
  public String sendImage(Path layout) throws IOException {
    return sendImage(layout, Packer.Progress.NONE);
  }

  public String sendImage(Path layout, Packer.Progress progress) throws IOException {
    if (!Files.isRegularFile(layout.resolve("index.json"))) {
      throw ApiException.invalid("'" + layout + "' is not an OCI layout, as it has no index.json");
    }
    return "oci:" + new Packer().addContent(layout.toRealPath()).store(depot, progress);
  }

  /** Fetches one set, such as a result's {@code files}, and returns its list. */
  public FileSet get(String digest, Path folder) throws IOException {
    FileSet set = FileSets.read(depot.set(digest));
    Unpacker.unpack(set, folder, depot, Packer.Progress.NONE);
    return set;
  }

  public FileSet getJob(String job, Path folder) throws IOException {
    return getJob(job, folder, Packer.Progress.NONE);
  }

  /**
   * Fetches what a job's finished tasks have collected, each task's in a folder that is named by
   * its item, or else by its id. A rerun stands in for the tasks that it repeats.
   */
  public FileSet getJob(String job, Path folder, Packer.Progress progress) throws IOException {
    return listed(job, folder, false, progress);
  }

  /** The same, under the lane's path in that folder, for a job that has parts in several lanes. */
  public FileSet getPartOfJob(String job, Path folder, Packer.Progress progress)
      throws IOException {
    return listed(job, folder, true, progress);
  }

  private FileSet listed(String job, Path folder, boolean underLane, Packer.Progress progress)
      throws IOException {
    List<FileSet> groups = new ArrayList<>();
    fetchJob(job, folder, underLane, progress, groups::add);
    return FileSets.of(groups.stream().flatMap(group -> group.entries().stream()));
  }

  /**
   * As those two, for a job whose list of files may not fit the heap. It fetches some tasks' files
   * at a time, and tells of each such group.
   */
  public void fetchJob(
      String job,
      Path folder,
      boolean underLane,
      Packer.Progress progress,
      Consumer<FileSet> onGroup)
      throws IOException {
    String lane = depot.lane();
    JobChain chain =
        JobChain.of(
            null, job, new JobChain.Lookup(client::job, name -> client.jobs(lane, name), lane));
    if (chain == null) {
      throw new ApiException(ApiError.Code.NOT_FOUND, "lane " + lane + " has no job " + job);
    }
    Map<String, Collected> tasks = new LinkedHashMap<>();
    long expired = chain.forgotten();
    for (Job each : chain.jobs()) {
      var states =
          each.rerun() == null
              ? Set.of(Task.State.SUCCEEDED, Task.State.FAILED, Task.State.CANCELLED)
              : Set.of(Task.State.SUCCEEDED);
      Map<String, Collected> found = new LinkedHashMap<>();
      client
          .allTasks(TaskQuery.ALL.inLane(lane).ofJob(each.job()))
          .filter(task -> Collected.isOf(task, each))
          .forEach(
              task -> {
                // The key of a rerun's task ends with the id of the one that it repeats.
                String key = String.valueOf(task.key());
                tasks.remove(key.substring(key.lastIndexOf(':') + 1));
                if (states.contains(task.state())) {
                  found.put(task.id(), Collected.of(task));
                }
              });
      expired += Math.max(0, states.stream().mapToLong(each::count).sum() - found.size());
      tasks.putAll(found);
    }
    new JobFetch(depot, Collected.byFolder(tasks.values()))
        .into(folder, underLane ? lane + "/" : "", progress, onGroup);
    if (expired > 0) {
      throw new ApiException(
          ApiError.Code.NOT_FOUND,
          "the results of %d of the job's tasks have expired, so only the others' files were fetched"
              .formatted(expired));
    }
  }

  public FileUsage usage() {
    return depot.usage();
  }
}
