package dev.allot.workload.load;

import dev.allot.api.ApiError;
import dev.allot.api.ResultPage;
import dev.allot.api.Task;
import dev.allot.workload.format.TaskStream;
import dev.allot.workload.format.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the result feed of one subtree, moving from peer to peer with the same cursor. */
final class Feed {
  private static final long WAIT_MS = 1000;
  private static final long RETRY_MS = 50;
  private static final int PAGES_FROM_ONE_PEER = 100;

  /** After a page smaller than this the follower pauses, so that refills come in batches. */
  private static final int LARGE_PAGE = 200;

  private static final long PAUSE_MS = 20;
  private static final int RESULTS_A_SECOND_FOR_ONE = 10_000;
  private static final int MOST_FOLLOWERS = 64;

  private final Client client;
  private final @Nullable String lane;
  private final Consumer<List<Task>> onPage;
  private @Nullable String cursor;
  private int peer;
  private int pagesLeft;
  private boolean caughtUp;

  private Feed(Client client, @Nullable String lane, Consumer<List<Task>> onPage) {
    this.client = client;
    this.lane = lane;
    this.onPage = onPage;
    boolean createdLater = lane != null && !client.workload().lanes().containsKey(lane);
    caughtUp = createdLater;
  }

  /** Starts as many followers as the load needs, over subtrees that cover every stream's lane. */
  static List<Feed> follow(Client client, Consumer<List<Task>> onPage) {
    List<Feed> feeds = new ArrayList<>();
    for (String subtree : subtrees(client.workload())) {
      feeds.add(new Feed(client, subtree.isEmpty() ? null : subtree, onPage));
    }
    feeds.forEach(Feed::read);
    return feeds;
  }

  /** It is past whatever results the pool had before this run. */
  boolean caughtUp() {
    return caughtUp;
  }

  private void read() {
    if (pagesLeft-- <= 0 || !client.targets().isSteady(peer)) {
      peer = client.targets().steady();
      pagesLeft = PAGES_FROM_ONE_PEER;
    }
    client.call(
        peer,
        (calls, answer) -> calls.results(lane, cursor, WAIT_MS, answer),
        this::take,
        this::retry);
  }

  private void take(ResultPage page) {
    cursor = page.next();
    caughtUp |= page.endsListing();
    if (page.tasks().isEmpty()) {
      pagesLeft = 0; // The peer may be cut off in a way that the load does not know of.
    }
    if (page.tasks().size() >= LARGE_PAGE) {
      read();
    } else {
      client.clock().afterMs(PAUSE_MS, this::read);
    }
    onPage.accept(page.tasks());
  }

  private void retry(ApiError error) {
    if (error.code() == ApiError.Code.CURSOR_EXPIRED) {
      client.history().failures().add("the result feed dropped the load: " + error.message());
      return;
    }
    pagesLeft = 0;
    client.clock().afterMs(RETRY_MS, this::read);
  }

  private static List<String> subtrees(Workload workload) {
    long wanted =
        Math.min(MOST_FOLLOWERS, 1 + mostResultsASecond(workload) / RESULTS_A_SECOND_FOR_ONE);
    List<String> best = List.of("");
    for (int depth = 1; ; depth++) {
      int levels = depth;
      List<String> cut =
          workload.streams().stream()
              .map(stream -> Arrays.stream(stream.lane().split("/", -1)).limit(levels))
              .map(names -> names.collect(Collectors.joining("/")))
              .distinct()
              .toList();
      if (wanted == 1 || cut.size() > wanted || cut.equals(best)) {
        return best;
      }
      best = cut;
    }
  }

  /** As if the stream with the shortest tasks had the whole pool. */
  private static long mostResultsASecond(Workload workload) {
    SplittableRandom random = new SplittableRandom(0);
    double shortestMeanMs = Double.MAX_VALUE;
    for (TaskStream stream : workload.streams()) {
      if (!stream.watchWait()) {
        IntStream draws = IntStream.generate(() -> stream.durationMs().drawMs(random)).limit(100);
        shortestMeanMs = Math.min(shortestMeanMs, draws.average().orElseThrow());
      }
    }
    return (long) (workload.initialSlots() * 1000 / shortestMeanMs);
  }
}
