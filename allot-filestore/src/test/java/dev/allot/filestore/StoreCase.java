package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.reflect.Reflection;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.Job;
import dev.allot.api.Json;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.api.TaskRequest;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.files.Packer;
import dev.allot.files.Parallel;
import dev.allot.lane.FileLane;
import dev.allot.log.Log;
import dev.allot.spec.TaskSpec;
import dev.allot.view.HeldBackups;
import dev.allot.view.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A folder store, and a pool whose tasks and jobs a test lists. */
abstract class StoreCase {
  static final long HOUR_MS = 3_600_000;
  static final FileLane LANE = new FileLane("a", 1, 1 << 20, HOUR_MS);

  @TempDir Path root;
  @TempDir Path local;
  final Log log = new Log(_ -> {});
  final List<Task> tasks = new ArrayList<>();
  final List<Job> jobs = new ArrayList<>();

  /** By job id. */
  final ListMultimap<Long, Collected> expired = ArrayListMultimap.create();

  Runnable duringListing = () -> {};
  WatchedStore store;
  private Sweeper sweeper;
  FileLane latestLane = LANE;
  FileLane laneNow = LANE;
  boolean laneHasDied;
  volatile boolean hasTakenStore = true;
  long era;
  int level = 7;
  String self = "worker";
  boolean sweeps = true;
  long storeTimeMs = 2 * HOUR_MS;
  HeldBackups backups = HeldBackups.NONE;
  final PoolFacts pool =
      new PoolFacts() {
        @Override
        public String id() {
          return "pool";
        }

        @Override
        public View view() {
          return null;
        }

        @Override
        public FileLane lane(long identity) throws FileSupply.Away {
          if (laneHasDied) {
            throw new FileSupply.Away("no such lane");
          }
          return laneNow;
        }

        @Override
        public FileLane latestLane(long identity) {
          return latestLane;
        }

        @Override
        public HeldBackups latestBackups() {
          return backups;
        }

        @Override
        public List<Long> lanesSentTo(String path) {
          return List.of(2L, LANE.identity());
        }

        @Override
        public String self() {
          return self;
        }

        @Override
        public int level() {
          return level;
        }

        @Override
        public boolean sweeps() {
          return sweeps;
        }

        @Override
        public boolean standsBy() {
          return true;
        }

        @Override
        public boolean hasFileStore() {
          return hasTakenStore;
        }

        @Override
        public void noteFileStore() {}

        @Override
        public long era() {
          return era;
        }

        @Override
        public long dateMs() {
          return HOUR_MS;
        }

        @Override
        public List<Job> jobs(String lane, String job) {
          return jobs.stream().filter(each -> each.job().equals(job)).toList();
        }

        @Override
        public Job job(long id) {
          return jobs.stream()
              .filter(each -> each.id() == id)
              .findAny()
              .orElseThrow(() -> new ApiException(ApiError.Code.NOT_FOUND, "no job"));
        }

        @Override
        public void forEachExpired(FileLane lane, Job job, Parallel.Step<Collected> action)
            throws IOException {
          for (Collected task : job == null ? expired.values() : expired.get(job.id())) {
            action.take(task);
          }
        }

        @Override
        public TaskPage tasks(TaskQuery query, String after) {
          duringListing.run();
          return new TaskPage(
              tasks.stream()
                  .filter(task -> query.wants(task.state()))
                  .filter(task -> query.key() == null || query.key().equals(task.key()))
                  .toList(),
              null,
              null);
        }
      };

  @BeforeEach
  void open() throws IOException {
    store = new WatchedStore(new FolderStore(root), () -> "pool", log);
    store.claim();
  }

  /** Each is that of a peer which remembers nothing. */
  LaneDepot depot(FileLane lane) {
    return new LaneDepot(store, new Quotas(store), new SafeKeys(), HeapBudget.partOfHeap(1), lane);
  }

  String send(String text) {
    try {
      return new Packer()
          .add(
              Files.setLastModifiedTime(
                  Files.writeString(local.resolve("file"), text), FileTime.fromMillis(0)))
          .store(depot(LANE), Packer.Progress.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String digest(String text) {
    return FileSets.digest(text.getBytes(UTF_8));
  }

  Path fileOf(String text) {
    return root.resolve(new ObjectKeys(1).piece(digest(text)));
  }

  void age() throws IOException {
    for (ObjectStore.Listed object : store.list(ObjectKeys.LANES)) {
      Files.setLastModifiedTime(root.resolve(object.key()), FileTime.fromMillis(0));
    }
  }

  void sweep() throws IOException {
    sweep(store);
  }

  void sweep(ObjectStore through) throws IOException {
    new LaneSweep(through, pool, LANE, storeTimeMs, census()).run(pinner(store));
  }

  Sweeper sweeper() {
    if (sweeper == null) {
      sweeper = new Sweeper(store, pool, local.resolve("held"), log);
    }
    return sweeper;
  }

  LaneCensus census() throws IOException {
    return new LaneCensus(store, new ObjectKeys(1));
  }

  /** Each is that of one peer, just after a restart. */
  Pinner pinner(ObjectStore through) {
    return new Pinner(through, pool, local.resolve("held"));
  }

  /** Stands between the peers and the folder. */
  interface Fault {
    Object answer(String method, String key, Callable<Object> real) throws Exception;
  }

  void inject(Fault fault) {
    var real = new FolderStore(root);
    ObjectStore faulty =
        Reflection.newProxy(
            ObjectStore.class,
            (self, method, arguments) -> {
              try {
                return method.isDefault()
                    ? InvocationHandler.invokeDefault(self, method, arguments)
                    : fault.answer(
                        method.getName(),
                        (String) arguments[0],
                        () -> method.invoke(real, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    sweeper = null;
    store = new WatchedStore(faulty, () -> "pool", log);
  }

  static Runner.Launch launchOf(UnaryOperator<TaskRequest.Builder> options) {
    var request = options.apply(TaskRequest.command("a", "k", List.of("true")).toBuilder()).build();
    return Runner.Launch.of("1", 0, 1, TaskSpec.of(request), 1, Map.of(), 1, null, 64);
  }

  static Task succeeded(String id, String set) {
    return task(id, "succeeded", "'result': {'files': '" + set + "'}");
  }

  static Task task(String id, String state, String more) {
    return parse(
        "{'lane': 'a', 'id': '%s', 'state': '%s', %s}".formatted(id, state, more), Task.class);
  }

  static <T> T parse(String json, Class<T> type) {
    try {
      return Json.builder().build().readValue(json.replace('\'', '"'), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
