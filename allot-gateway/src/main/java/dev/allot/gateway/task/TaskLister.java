package dev.allot.gateway.task;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.allot.api.ApiException;
import dev.allot.api.ArrayIndexes;
import dev.allot.api.Reply;
import dev.allot.api.Result;
import dev.allot.api.Step;
import dev.allot.api.Task;
import dev.allot.api.TaskPage;
import dev.allot.api.TaskQuery;
import dev.allot.codec.Codec;
import dev.allot.env.Loop;
import dev.allot.gateway.call.FairGate;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.Gather;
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
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

  /** A lane has this many shards, unless it has spread. */
  private static final int FIRST_ASKED_TOGETHER = 4;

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
    Cursor resumed = after == null ? null : parse(after);
    String lane = requireNonNullElse(query.lane(), "");
    fresh.withLatestLeaves(
        lane,
        reply,
        leaves -> {
          Cursor from =
              resumed != null ? resumed : new Cursor(starts(leaves, query.key()), Map.of());
          gate.pass(
              lane,
              MAX_PAGE_CHARS + (long) from.places().size() * BYTES_PER_ANSWER,
              release ->
                  new Merge(
                          router.view().level() >= 8 ? query : query.briefly(false),
                          limit,
                          from,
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
    if (query.tag() != null && !query.tag().contains("=")) {
      throw ApiException.invalid("tag: must be NAME=VALUE");
    }
  }

  private static Map<Integer, Bookmark> starts(List<Lane> leaves, @Nullable String key) {
    Map<Integer, Bookmark> places = new TreeMap<>();
    for (Lane leaf : leaves) {
      List<Integer> shards = key == null ? leaf.shards() : leaf.shardsOf(key);
      shards.forEach(shard -> places.put(shard, Bookmark.START));
    }
    return places;
  }

  /**
   * Where a listing goes on.
   *
   * @param places the shards that have more
   * @param ranks of the next task of those where it is known and unfinished. Such a shard is not
   *     asked before its turn.
   */
  public record Cursor(Map<Integer, Bookmark> places, Map<Integer, Rank> ranks) {}

  /**
   * What puts a task in order. It decides nothing else, so a stale one does no harm.
   *
   * @param job the hash of its job's name
   */
  public record Rank(long acceptedAtMs, int job, @Nullable Long item, @Nullable Long finishedAtMs) {
    static Rank of(Task task) {
      Result result = task.result();
      return new Rank(
          task.acceptedAtMs(),
          Objects.hashCode(task.job()),
          task.item(),
          result == null ? null : Long.valueOf(result.finishedAtMs()));
    }

    /** Unfinished tasks come first, by age or a job's by item, and then results, newest first. */
    boolean goesBefore(Rank other) {
      if (finishedAtMs != null || other.finishedAtMs != null) {
        return requireNonNullElse(finishedAtMs, Long.MAX_VALUE)
            > requireNonNullElse(other.finishedAtMs, Long.MAX_VALUE);
      }
      return (item != null && other.item != null && job == other.job)
          ? item < other.item
          : acceptedAtMs < other.acceptedAtMs;
    }
  }

  private Cursor parse(String text) {
    try {
      Cursor cursor = Codec.PLAIN.decode(Base64.getUrlDecoder().decode(text), Cursor.class);
      checkArgument(cursor != null && cursor.places() != null && cursor.ranks() != null);
      cursor.places().forEach(this::checkPlace);
      return cursor;
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw ApiException.invalid("after: not a cursor of this listing");
    }
  }

  private void checkPlace(int shard, @Nullable Bookmark place) {
    checkArgument(shard >= 0 && shard < router.view().shards().count());
    checkArgument(place != null && place.stage() != null && place.at() >= 0 && place.passed() >= 0);
  }

  /** What the tasks of one fold have alike. */
  private record Kin(
      String lane,
      @Nullable String job,
      @Nullable Map<String, String> tags,
      @Nullable String submitter) {}

  /** One page. Shards are asked again only when the merge has used up the answer of one. */
  private final class Merge {
    private final TaskQuery query;
    private final int limit;
    private final Consumer<TaskPage> onPage;
    private final long epoch = router.view().epoch();
    private final long deadlineMs = loop.nowMs() + SEARCH_MS;
    private final Map<Integer, Source> sources = new TreeMap<>();
    private final List<Task> tasks = new ArrayList<>();
    private final List<Integer> unreachable = new ArrayList<>();
    private final Map<Kin, String> foldedInto = new HashMap<>();
    private final Map<String, BitSet> folded = new LinkedHashMap<>();
    private boolean asked;
    private int chars;
    private int askedTogether = FIRST_ASKED_TOGETHER;

    Merge(TaskQuery query, int limit, Cursor from, Consumer<TaskPage> onPage) {
      this.query = query;
      this.limit = limit;
      this.onPage = onPage;
      from.places()
          .forEach(
              (shard, place) ->
                  sources.put(shard, new Source(shard, place, from.ranks().get(shard))));
    }

    void advance() {
      boolean late = asked && loop.nowMs() >= deadlineMs;
      while (tasks.size() < limit && chars < MAX_PAGE_CHARS) {
        Source first = null;
        for (Source source : sources.values()) {
          if (source.needsAsking() && !late) {
            ask(
                sources.values().stream()
                    .filter(each -> each.needsAsking() || each.runsLow())
                    .toList(),
                sources.size());
            return;
          }
          boolean inLine = late ? !source.ahead.isEmpty() : source.rank != null;
          if (inLine && (first == null || source.goesBefore(first))) {
            first = source;
          }
        }
        if (first == null) {
          break;
        }
        if (first.ahead.isEmpty()) {
          askThoseInTurn(first);
          return;
        }
        add(first.take());
      }
      // They are put in words as the page is written, which is off the loop.
      Map<String, String> items = Maps.transformValues(folded, ArrayIndexes::format);
      onPage.accept(
          new TaskPage(
              tasks,
              cursor(),
              unreachable.isEmpty() ? null : unreachable,
              items.isEmpty() ? null : items));
    }

    private void add(ListedPart.Entry entry) {
      Task task = entry.task();
      String shownAs = task.id();
      if (entry.folded() != null) {
        shownAs =
            foldedInto.computeIfAbsent(
                new Kin(task.lane(), task.job(), task.tags(), task.submitter()), _ -> task.id());
        BitSet items = folded.computeIfAbsent(shownAs, _ -> new BitSet());
        int bytesBefore = items.size() / Byte.SIZE;
        entry.folded().addTo(items);
        chars += items.size() / Byte.SIZE - bytesBefore;
      }
      if (shownAs.equals(task.id())) {
        tasks.add(task);
        chars += charsOf(task);
      }
    }

    /** Twice as many each time, so a page that needs every shard takes only a few rounds. */
    private void askThoseInTurn(Source first) {
      List<Source> some =
          sources.values().stream()
              .filter(source -> source.rank != null && source.ahead.isEmpty())
              .sorted(
                  Comparator.comparing((Source source) -> source != first)
                      .thenComparingLong(source -> requireNonNull(source.rank).acceptedAtMs()))
              .limit(askedTogether)
              .toList();
      askedTogether *= 2;
      ask(some, some.size());
    }

    private void ask(List<Source> some, int sharingThePage) {
      asked = true;
      boolean searching = true;
      boolean fruitful = true;
      int room = limit - tasks.size();
      List<Gather.Question> questions = new ArrayList<>();
      for (Source source : some) {
        int part =
            Math.min(room, expectedOf(source, room, sharingThePage, some.size() == 1))
                - source.ahead.size();
        if (part <= 0) {
          continue;
        }
        Request request = new Request.ListTasks(epoch, query, source.afterAhead, part);
        searching &= source.afterAhead.stage() == Bookmark.Stage.FINISHED;
        fruitful &= source.lastAnswerSize != 0;
        questions.add(new Gather.Question(source.shard, request));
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
      if (fruitful && questions.size() <= FIRST_ASKED_TOGETHER) {
        gather.atOnce(questions, 0, onEnd);
      } else if (searching) {
        // A long search of results would otherwise keep several owners' loops busy at once.
        gather.inTurn(loop, questions, onEnd);
      } else {
        gather.staggered(loop, questions, onEnd);
      }
    }

    /** What the page does not take is read again for the next, so it pays to guess closely. */
    private int expectedOf(Source source, int room, int sharingThePage, boolean alone) {
      int asSoFar = tasks.isEmpty() ? 0 : room * source.taken / tasks.size();
      // Results come in stretches, so one that has run out alone is likely to have much more.
      int ifAlone = alone ? 2 * source.taken : 0;
      return Math.max(ifAlone, LEAST_PER_QUESTION + Math.max(room / sharingThePage, asSoFar));
    }

    private @Nullable String cursor() {
      Map<Integer, Bookmark> places = new TreeMap<>();
      Map<Integer, Rank> ranks = new TreeMap<>();
      for (Source source : sources.values()) {
        if (source.place.stage() != Bookmark.Stage.END) {
          places.put(source.shard, source.place);
        }
        if (source.rank != null && source.rank.finishedAtMs() == null) {
          ranks.put(source.shard, source.rank);
        }
      }
      return places.isEmpty()
          ? null
          : Base64.getUrlEncoder()
              .withoutPadding()
              .encodeToString(Codec.PLAIN.encode(new Cursor(places, ranks)));
    }
  }

  private static int charsOf(Task task) {
    Result result = task.result();
    int request = task.request() == null ? 0 : TaskRules.size(task.request());
    int tags = TaskRules.sizeOfTags(task.tags());
    return result == null
        ? tags
        : tags
            + request
            + Step.charsOf(result.steps())
            + result.output().length()
            + requireNonNullElse(result.stderr(), "").length();
  }

  /** One shard's part of a merge. */
  private static final class Source {
    final int shard;
    final Deque<ListedPart.Entry> ahead = new ArrayDeque<>();

    /** Just after what the page has taken. */
    Bookmark place;

    /** Of its next task; null if that is not known. */
    @Nullable Rank rank;

    int taken;
    Bookmark afterAhead;

    /** Negative before the first. */
    int lastAnswerSize = -1;

    Source(int shard, Bookmark place, @Nullable Rank rank) {
      this.shard = shard;
      this.place = place;
      this.rank = rank;
      afterAhead = place;
    }

    boolean needsAsking() {
      return rank == null && place.stage() != Bookmark.Stage.END;
    }

    /** It would soon need a round trip of its own. It never holds more than two answers. */
    boolean runsLow() {
      return !ahead.isEmpty()
          && 2 * ahead.size() < lastAnswerSize
          && afterAhead.stage() != Bookmark.Stage.END;
    }

    void add(ListedPart part) {
      lastAnswerSize = part.entries().size();
      ahead.addAll(part.entries());
      afterAhead = part.next();
      moveTo(place);
    }

    ListedPart.Entry take() {
      ListedPart.Entry entry = ahead.removeFirst();
      taken++;
      moveTo(entry.after());
      return entry;
    }

    private void moveTo(Bookmark next) {
      place = ahead.isEmpty() ? afterAhead : next;
      rank = ahead.isEmpty() ? null : Rank.of(ahead.getFirst().task());
    }

    boolean goesBefore(Source other) {
      return requireNonNull(rank).goesBefore(requireNonNull(other.rank));
    }
  }
}
