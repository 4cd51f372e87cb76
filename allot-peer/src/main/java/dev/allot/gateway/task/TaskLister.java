package dev.allot.gateway.task;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.allot.api.ApiException;
import dev.allot.api.Reply;
import dev.allot.api.Result;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.gateway.FairGate;
import dev.allot.gateway.FreshViews;
import dev.allot.gateway.Gather;
import dev.allot.lane.Lane;
import dev.allot.routing.Router;
import dev.allot.rpc.Request;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.result.Bookmark;
import dev.allot.shard.result.ListedPart;
import dev.allot.task.TaskRules;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a page of tasks by merging the shards' listings. Its cursor has a bookmark for each. */
public final class TaskLister {
  /** After this long a page is sent with what has been found, whatever the order. */
  private static final long SEARCH_MS = 500;

  private static final int LEAST_PER_QUESTION = 4;
  private static final int MAX_PAGE_CHARS = 2 << 20;
  private static final int BYTES_PER_ANSWER = 256 << 10;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final FairGate gate = new FairGate(128 << 20);

  public TaskLister(Loop loop, Router router, RpcClient rpc, FreshViews fresh) {
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    this.fresh = fresh;
  }

  public void list(TaskQuery query, @Nullable String after, int limit, Reply<TaskPage> reply) {
    check(query, limit);
    Map<Integer, Bookmark> resumed = after == null ? null : parse(after);
    String lane = requireNonNullElse(query.lane(), "");
    fresh.withLatestLeaves(
        lane,
        reply,
        leaves -> {
          Map<Integer, Bookmark> places = resumed != null ? resumed : starts(leaves, query.key());
          gate.pass(
              lane,
              MAX_PAGE_CHARS + (long) places.size() * BYTES_PER_ANSWER,
              release ->
                  new Merge(
                          query,
                          limit,
                          places,
                          page -> {
                            reply.ok(page);
                            release.run();
                          })
                      .advance());
        });
  }

  private static void check(TaskQuery query, int limit) {
    if (limit < 1 || limit > TaskQuery.MAX_LIMIT) {
      throw ApiException.invalid("limit: must be between 1 and " + TaskQuery.MAX_LIMIT);
    }
    TaskRules.checkName("job", query.job());
    TaskRules.checkName("key", query.key());
  }

  private static Map<Integer, Bookmark> starts(List<Lane> leaves, @Nullable String key) {
    Map<Integer, Bookmark> places = new TreeMap<>();
    for (Lane leaf : leaves) {
      List<Integer> shards = key == null ? leaf.shards() : leaf.shardsOf(key);
      shards.forEach(shard -> places.put(shard, Bookmark.START));
    }
    return places;
  }

  /** The shards that have more. */
  public record Cursor(Map<Integer, Bookmark> places) {}

  private Map<Integer, Bookmark> parse(String text) {
    try {
      Cursor cursor = Codec.PLAIN.decode(Base64.getUrlDecoder().decode(text), Cursor.class);
      checkArgument(cursor != null && cursor.places() != null);
      cursor.places().forEach(this::checkPlace);
      return cursor.places();
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw ApiException.invalid("after: not a cursor of this listing");
    }
  }

  private void checkPlace(int shard, @Nullable Bookmark place) {
    checkArgument(shard >= 0 && shard < router.view().shards().count());
    checkArgument(place != null && place.stage() != null && place.at() >= 0 && place.passed() >= 0);
  }

  /** One page. A shard is asked again only when the merge has used up its answer. */
  private final class Merge {
    private final TaskQuery query;
    private final int limit;
    private final Consumer<TaskPage> onPage;
    private final long epoch = router.view().epoch();
    private final long deadlineMs = loop.nowMs() + SEARCH_MS;
    private final Map<Integer, Source> sources = new TreeMap<>();
    private final List<Task> tasks = new ArrayList<>();
    private final List<Integer> unreachable = new ArrayList<>();
    private boolean asked;
    private int chars;

    Merge(TaskQuery query, int limit, Map<Integer, Bookmark> places, Consumer<TaskPage> onPage) {
      this.query = query;
      this.limit = limit;
      this.onPage = onPage;
      places.forEach((shard, place) -> sources.put(shard, new Source(shard, place)));
    }

    void advance() {
      boolean late = asked && loop.nowMs() >= deadlineMs;
      while (tasks.size() < limit && chars < MAX_PAGE_CHARS) {
        Source first = null;
        for (Source source : sources.values()) {
          if (source.needsAsking() && !late) {
            ask();
            return;
          }
          if (!source.ahead.isEmpty() && (first == null || source.goesBefore(first))) {
            first = source;
          }
        }
        if (first == null) {
          break;
        }
        tasks.add(first.take());
        chars += charsOf(tasks.getLast());
      }
      onPage.accept(new TaskPage(tasks, cursor(), unreachable.isEmpty() ? null : unreachable));
    }

    private void ask() {
      asked = true;
      boolean searching = true;
      int room = limit - tasks.size();
      List<Gather.Question> questions = new ArrayList<>();
      for (Source source : sources.values()) {
        if (source.needsAsking()) {
          // A shard that has had its even part is likely to have much more.
          int part = Math.max(LEAST_PER_QUESTION + room / sources.size(), 2 * source.taken);
          Request request = new Request.ListTasks(epoch, query, source.place, Math.min(room, part));
          searching &= source.place.stage() == Bookmark.Stage.FINISHED;
          questions.add(new Gather.Question(source.shard, request));
        }
      }
      var gather =
          new Gather<>(
              rpc,
              Response.Listed.class,
              answer -> requireNonNull(sources.get(answer.part().shard())).add(answer.part()));
      Consumer<List<Integer>> onEnd =
          silent -> {
            unreachable.addAll(silent);
            silent.forEach(sources::remove);
            advance();
          };
      // A long search of results would otherwise keep several owners' loops busy at once.
      if (searching) {
        gather.inTurn(loop, questions, onEnd);
      } else {
        gather.staggered(loop, questions, onEnd);
      }
    }

    private @Nullable String cursor() {
      Map<Integer, Bookmark> places = new TreeMap<>();
      sources.forEach((shard, source) -> places.put(shard, source.place));
      places.values().removeIf(place -> place.stage() == Bookmark.Stage.END);
      return places.isEmpty()
          ? null
          : Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(Codec.PLAIN.encode(new Cursor(places)));
    }
  }

  private static int charsOf(Task task) {
    Result result = task.result();
    int request = task.request() == null ? 0 : TaskRules.size(task.request());
    return result == null
        ? 0
        : request + result.output().length() + requireNonNullElse(result.stderr(), "").length();
  }

  /** One shard's part of a merge. */
  private static final class Source {
    final int shard;
    final Deque<ListedPart.Entry> ahead = new ArrayDeque<>();

    /** Just after what the page has taken. */
    Bookmark place;

    int taken;
    private Bookmark afterAhead;
    private @Nullable Long firstItem;

    Source(int shard, Bookmark place) {
      this.shard = shard;
      this.place = place;
      afterAhead = place;
    }

    boolean needsAsking() {
      return ahead.isEmpty() && place.stage() != Bookmark.Stage.END;
    }

    void add(ListedPart part) {
      ahead.addAll(part.entries());
      afterAhead = part.next();
      moveTo(place);
    }

    Task take() {
      ListedPart.Entry entry = ahead.removeFirst();
      taken++;
      moveTo(entry.after());
      return entry.task();
    }

    private void moveTo(Bookmark next) {
      place = ahead.isEmpty() ? afterAhead : next;
      firstItem = ahead.isEmpty() ? null : ahead.getFirst().task().item();
    }

    /** Unfinished tasks come first, by age or a job's by item, and then results, newest first. */
    boolean goesBefore(Source other) {
      Task mine = ahead.getFirst().task();
      Task theirs = other.ahead.getFirst().task();
      if (mine.result() != null || theirs.result() != null) {
        return endOf(mine) > endOf(theirs);
      }
      if (firstItem != null
          && other.firstItem != null
          && Objects.equals(mine.job(), theirs.job())) {
        return firstItem < other.firstItem;
      }
      return mine.acceptedAtMs() < theirs.acceptedAtMs();
    }

    private static long endOf(Task task) {
      return task.result() == null ? Long.MAX_VALUE : task.result().finishedAtMs();
    }
  }
}
