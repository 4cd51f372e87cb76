package dev.allot.node.api;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupPage;
import dev.allot.api.Task;
import dev.allot.codec.Codec;
import dev.allot.env.Store;
import dev.allot.filestore.BackupStore;
import dev.allot.filestore.NamedObjects;
import dev.allot.lane.Lane;
import dev.allot.lane.LaneTree;
import dev.allot.shard.backup.BackupCodec;
import dev.allot.shard.backup.SnapshotPage;
import dev.allot.shard.model.Claim;
import dev.allot.shard.model.KeptResults;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.store.ClaimPages;
import dev.allot.shard.store.RowKeys;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the objects that a backup's pages name. It runs beside the protocol, and blocks. */
final class PageObjects {
  /** Ends the cursor of a page that may begin inside a row. */
  private static final String INSIDE = "-inside";

  /** The starts of large rows, by the cursor of the page in which each goes on. */
  private final Cache<String, Store.Row> starts =
      CacheBuilder.newBuilder()
          .maximumSize(16)
          .expireAfterWrite(Duration.ofMillis(Store.Snapshot.MOST_IDLE_MS))
          .build();

  /** The cursor as the pool gave it. */
  static @Nullable String plain(@Nullable String cursor) {
    return cursor == null ? null : cursor.replace(INSIDE, "");
  }

  BackupPage describe(
      BackupPage page,
      @Nullable String cursor,
      LaneTree lanes,
      @Nullable BackupStore store,
      Function<Set<String>, List<Task>> tasksById)
      throws IOException {
    SnapshotPage read = BackupCodec.decode(page.rows(), SnapshotPage.class, "rows");
    List<Store.Row> rows = new ArrayList<>(read.rows());
    if (cursor != null && cursor.endsWith(INSIDE)) {
      prepend(starts.getIfPresent(cursor), rows);
    }
    String next = page.next();
    if (read.mayEndInsideARow()) {
      next += INSIDE;
      starts.put(next, rows.removeLast());
    }
    var objects = new NamedObjects(lanes, store);
    Set<String> triedBefore = new LinkedHashSet<>();
    for (Store.Row row : rows) {
      add(row, lanes, objects);
      for (Claim claim : ClaimPages.claimsIn(row)) {
        if (claim.attempts().size() > (claim.worker() == null ? 0 : 1)) {
          triedBefore.add(new TaskId(read.shard(), claim.task()).toString());
        }
      }
    }
    // An object's key has the time at which its task was accepted, which a claim lacks.
    tasksById.apply(triedBefore).forEach(objects::addAttemptsSoFar);
    return new BackupPage(page.rows(), next, objects.all());
  }

  private static void prepend(Store.@Nullable Row start, List<Store.Row> rows) {
    if (start == null) {
      throw new ApiException(
          ApiError.Code.CURSOR_EXPIRED,
          "after: another peer gave the start of this page's first row; read the shard from its start");
    }
    boolean goesOn = !rows.isEmpty() && Arrays.equals(start.key(), rows.getFirst().key());
    rows.addFirst(
        goesOn
            ? new Store.Row(start.key(), Bytes.concat(start.value(), rows.removeFirst().value()))
            : start);
  }

  /** The rows of a lane that has died since are dropped by a restore, and need no files. */
  private static void add(Store.Row row, LaneTree lanes, NamedObjects objects) throws IOException {
    if (RowKeys.isOfTask(row.key())) {
      TaskSpec spec = Codec.PLAIN.decode(row.value(), TaskRow.class).spec();
      if (spec != null) {
        objects.addUnfinished(spec.lane(), spec.process());
      }
    } else if (RowKeys.isOfResults(row.key())) {
      for (var part : Codec.PLAIN.decode(row.value(), ResultBlock.class).lanes()) {
        Lane lane = part.lane() < lanes.size() ? lanes.get(part.lane()) : null;
        for (Task task : part.tasks()) {
          if (lane != null && lane.leaf() && lane.sentTo().equals(task.lane())) {
            objects.addFinished(lane, task);
          }
        }
      }
    } else if (RowKeys.isOfKeptResults(row.key())) {
      KeptResults kept = Codec.PLAIN.decode(row.value(), KeptResults.class);
      if (kept.job().livesIn(lanes)) {
        kept.tasks()
            .forEach(task -> objects.addCollected(lanes.get(kept.job().lane()), task.set()));
      }
    }
  }
}
