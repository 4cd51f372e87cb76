package dev.allot.filestore;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileRules;
import dev.allot.api.FileSet;
import dev.allot.api.JobInput;
import dev.allot.api.LongOutput;
import dev.allot.api.Task;
import dev.allot.env.Credential;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.FileSupply;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.filestore.FileCall.ForAttempt;
import dev.allot.filestore.FileCall.Hitch;
import dev.allot.filestore.FileCall.Result;
import dev.allot.lane.FileLane;
import dev.allot.lane.Lane;
import dev.allot.spec.FileSpec;
import dev.allot.task.Outcome;
import dev.allot.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uses the file store for workers that have no key to it. A worker reads only the inputs of the
 * attempts that it runs now, and writes only what those collect and print. Any thread may call it.
 */
public final class FileDesk {
  /** How long the word of a task's shard holds that the attempt runs on that worker. */
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MOST_GRANTS = 20_000;
  private static final int HEAP_PARTS_OF_DIGESTS = 16;
  private static final int BYTES_PER_SET = 256;

  private record Holder(long disk, String task, int attempt, long lane) {}

  /** What one attempt may touch, as far as this peer has found out. */
  private static final class Grant {
    final Task task;
    final FileLane lane;
    final Set<String> sets = ConcurrentHashMap.newKeySet();
    final Set<String> wantedPieces = ConcurrentHashMap.newKeySet();
    final Set<String> reserved = ConcurrentHashMap.newKeySet();
    volatile long checkedAtNanos = System.nanoTime();
    boolean listedAll;

    Grant(Task task, FileLane lane) {
      this.task = task;
      this.lane = lane;
      sets.addAll(new FileSpec(task.send(), null, null, null).sets());
    }

    List<JobInput> inputs() {
      return requireNonNullElse(task.inputFrom(), List.of());
    }
  }

  private final Function<FileLane, LaneDepot> depots;
  private final WatchedStore store;
  private final JobOutputs outputs;
  private final StoredOutput output;
  private final PoolFacts pool;
  private final Cache<Holder, Grant> grants =
      CacheBuilder.newBuilder()
          .maximumSize(MOST_GRANTS)
          .softValues()
          .expireAfterAccess(Duration.ofMinutes(2))
          .build();

  /** The sorted starts of the digests. To match 64 given bits of one is out of anybody's reach. */
  private final Cache<String, long[]> piecesBySet =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_PARTS_OF_DIGESTS)
          .<String, long[]>weigher((_, pieces) -> BYTES_PER_SET + Long.BYTES * pieces.length)
          .expireAfterAccess(Duration.ofMinutes(2))
          .build();

  FileDesk(
      Function<FileLane, LaneDepot> depots,
      WatchedStore store,
      JobOutputs outputs,
      StoredOutput output,
      PoolFacts pool) {
    this.depots = depots;
    this.store = store;
    this.outputs = outputs;
    this.output = output;
    this.pool = pool;
  }

  /** Throws {@link ApiException} to refuse. */
  public Result serve(Credential worker, FileCall call) {
    try {
      return answer(worker, call);
    } catch (FileSupply.NotYet e) {
      return Result.failed(Hitch.NOT_YET, String.valueOf(e.getMessage()));
    } catch (JobOutputs.Expired e) {
      return Result.failed(Hitch.EXPIRED, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return Result.failed(
          Hitch.AWAY, String.valueOf(e.getMessage()).replace(Outcome.STORE_AWAY + ": ", ""));
    }
  }

  private Result answer(Credential worker, FileCall call) throws IOException {
    return switch (call) {
      case FileCall.ProbeStore _ -> {
        store.confirm();
        yield Result.DONE;
      }
      case FileCall.ListInput(ForAttempt of, int place) ->
          new Result(null, new byte[0], 0, List.of(), list(grantOf(worker, of), place, of));
      case FileCall.SizeOfSet(ForAttempt of, String set) ->
          new Result(
              null,
              new byte[0],
              depots.apply(readable(worker, of, set).lane).sizeOfSet(set),
              List.of(),
              List.of());
      case FileCall.FindStandIn(ForAttempt of, String set) -> {
        String other = standInFor(readable(worker, of, set), set);
        yield Result.of(other == null ? List.<String>of() : List.of(other));
      }
      case FileCall.GetSet(ForAttempt of, String set) ->
          Result.of(depots.apply(readable(worker, of, set).lane).set(set));
      case FileCall.GetPiece(ForAttempt of, String set, String piece) -> {
        LaneDepot depot = depots.apply(readable(worker, of, set).lane);
        long[] pieces =
            Loading.get(piecesBySet, set, () -> startsOf(FileSets.read(depot.set(set))));
        if (!FileRules.isDigest(piece) || Arrays.binarySearch(pieces, startOf(piece)) < 0) {
          throw forbidden("the piece is none of that set's");
        }
        yield Result.of(depot.piece(piece));
      }
      case FileCall.PutSet(ForAttempt of, String set, byte[] json) -> {
        Grant grant = grantOf(worker, of);
        List<String> missing = collectorOf(grant).putSet(set, json);
        grant.wantedPieces.addAll(missing);
        yield Result.of(missing);
      }
      case FileCall.PutPiece(ForAttempt of, String piece, byte[] bytes) -> {
        Grant grant = grantOf(worker, of);
        if (!grant.wantedPieces.contains(piece)) {
          // Its set may have gone to another peer. The worker then begins again.
          throw new ApiException(
              ApiError.Code.UNAVAILABLE, "this peer has not asked for that piece");
        }
        collectorOf(grant).putPiece(piece, bytes);
        yield Result.DONE;
      }
      case FileCall.PutOutput(EndedStream stream, List<Runner.Output> pieces) ->
          keep(worker, stream, pieces);
      case FileCall.HoldOutput _ -> throw forbidden("that call is not for the store");
    };
  }

  private static long[] startsOf(FileSet set) {
    return set.entries().stream()
        .flatMap(entry -> entry.digests().stream())
        .mapToLong(FileDesk::startOf)
        .sorted()
        .toArray();
  }

  private static long startOf(String digest) {
    return HexFormat.fromHexDigitsToLong(digest, 0, 2 * Long.BYTES);
  }

  private LaneDepot collectorOf(Grant grant) {
    return depots
        .apply(grant.lane)
        .collectingFor(grant.task.id(), grant.task.acceptedAtMs(), grant.reserved);
  }

  private List<Collected> list(Grant grant, int place, ForAttempt of) throws IOException {
    if (place < 0 || place >= grant.inputs().size()) {
      throw forbidden("the task has no such input");
    }
    List<Collected> found =
        outputs.find(
            grant.lane,
            grant.inputs().get(place),
            new JobOutputs.Taker(grant.task.acceptedAtMs(), of.after()));
    found.stream().map(Collected::set).filter(Objects::nonNull).forEach(grant.sets::add);
    return found;
  }

  private @Nullable String standInFor(Grant grant, String set) throws IOException {
    String other = depots.apply(grant.lane).standInFor(set);
    if (other != null) {
      grant.sets.add(other);
    }
    return other;
  }

  private Grant readable(Credential worker, ForAttempt of, String set) throws IOException {
    Grant grant = grantOf(worker, of);
    if (!grant.sets.contains(set)) {
      // The worker may have had its lists from another peer.
      synchronized (grant) {
        if (!grant.listedAll) {
          for (String sent : new FileSpec(grant.task.send(), null, null, null).sets()) {
            var _ = standInFor(grant, sent);
          }
          for (int place = 0; place < grant.inputs().size(); place++) {
            var _ = list(grant, place, of);
          }
          grant.listedAll = true;
        }
      }
    }
    if (!grant.sets.contains(set)) {
      throw forbidden("the set is no input of that task");
    }
    return grant;
  }

  private Grant grantOf(Credential worker, ForAttempt of) throws IOException {
    var holder = new Holder(worker.disk(), of.task(), of.attempt(), of.lane());
    Grant known = grants.getIfPresent(holder);
    if (known != null && System.nanoTime() - known.checkedAtNanos < FRESH_NANOS) {
      return known;
    }
    Task task = pool.task(of.task());
    if (task.result() != null || task.attempts() > of.attempt()) {
      throw forbidden("that attempt is over");
    }
    if (task.state() != Task.State.RUNNING
        || task.attempts() < of.attempt()
        || requireNonNullElse(task.members(), List.of(peerOf(task, of.attempt()))).stream()
            .noneMatch(peer -> isLifeOf(pool.view(), worker, peer))) {
      // A worker prepares a command before its claim is committed.
      throw new ApiException(
          ApiError.Code.UNAVAILABLE, "this worker does not have that attempt now");
    }
    FileLane lane = laneOf(task, of.lane());
    Grant grant = Loading.get(grants, holder, () -> new Grant(task, lane));
    grant.checkedAtNanos = System.nanoTime();
    return grant;
  }

  /** A copy may be owed for long after its attempt, and by a life that the view has forgotten. */
  private Result keep(Credential worker, EndedStream stream, List<Runner.Output> pieces)
      throws IOException {
    Task task = pool.task(stream.taskId());
    String peer = peerOf(task, stream.attempt());
    LongOutput named =
        task.result() == null || stream.attempt() != task.attempts()
            ? null
            : task.result().longOutput(stream.stream());
    boolean proven =
        named != null && named.digest() != null && named.digest().equals(stream.digest());
    if (task.acceptedAtMs() != stream.acceptedAtMs()
        || !((proven && Lane.within(task.lane(), worker.lane()))
            || ranOn(pool, worker, task, stream.attempt()))) {
      throw forbidden("that attempt did not run on this worker");
    }
    if (!output.write(
        proven ? stream.asResult() : stream, laneOf(task, stream.laneId()), pieces, peer, true)) {
      throw forbidden("the output does not match its digest");
    }
    return Result.DONE;
  }

  private FileLane laneOf(Task task, long identity) throws IOException {
    if (!pool.lanesSentTo(task.lane()).contains(identity)
        && !pool.lane(identity).path().equals(task.lane())) {
      throw forbidden("the task is in another lane");
    }
    return pool.lane(identity);
  }

  /** Empty if there was no such attempt. */
  private static String peerOf(Task task, int attempt) {
    return requireNonNullElse(task.peerOf(attempt), "");
  }

  /** The view forgets a life once the next has joined, but its id still tells the credential. */
  static boolean ranOn(PoolFacts pool, Credential worker, Task task, int attempt) {
    View view = pool.view();
    String peer = peerOf(task, attempt);
    PeerId life = peer.isEmpty() ? PeerId.ANY : PeerId.parse(peer);
    return Lane.within(task.lane(), worker.lane())
        && (isLifeOf(view, worker, peer)
            || (life.mayBeOf(worker) && (view == null || view.member(life) == null)));
  }

  private static boolean isLifeOf(@Nullable View view, Credential worker, String peer) {
    return worker.selfMade()
        || (view != null
            && Stream.concat(
                    Stream.ofNullable(view.roster().onDisk(worker.disk())), view.gone().stream())
                .anyMatch(
                    life -> worker.equals(life.credential()) && life.id().toString().equals(peer)));
  }

  private static ApiException forbidden(String why) {
    return new ApiException(
        ApiError.Code.FORBIDDEN, "the file store refuses this worker, as " + why);
  }
}
