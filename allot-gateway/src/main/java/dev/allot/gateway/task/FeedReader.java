package dev.allot.gateway.task;

import com.google.common.collect.Maps;
import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.gateway.call.FreshViews;
import dev.allot.gateway.call.OwnerGates;
import dev.allot.lane.LaneTree;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.model.FeedPart;
import dev.allot.shard.result.FeedPosition;
import dev.allot.shard.result.FeedQuery;
import dev.allot.view.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the results of many shards as one feed. */
public final class FeedReader {
  private static final int PAGE_BYTES = 6 << 20;
  private static final int MAX_BYTES_PER_SHARD = 256 << 10;

  /** A shard ends its part with a whole block, which is seldom larger. */
  private static final int MAX_BYTES_OVER = 128 << 10;

  private static final long OWNER_TIMEOUT_MS = 3_000;

  /** A page does not wait longer than this for a slow owner, if it has results from others. */
  private static final long STRAGGLER_MS = 100;

  /** A follower gets small pages no faster than this, as each page costs a call to every owner. */
  private static final long MIN_PERIOD_MS = 10;

  private static final long MAX_PERIOD_MS = 200;
  private static final int LARGE_PAGE_BYTES = 100 << 10;

  private final Loop loop;
  private final Router router;
  private final RpcClient rpc;
  private final FreshViews fresh;
  private final OwnerGates gates;

  public FeedReader(Loop loop, Router router, RpcClient rpc, FreshViews fresh) {
    this.fresh = fresh;
    this.loop = loop;
    this.router = router;
    this.rpc = rpc;
    gates = new OwnerGates(router);
  }

  public void read(
      String lane,
      @Nullable String job,
      @Nullable String after,
      long waitMs,
      Reply<ResultPage> reply) {
    int count = router.view().shards().count();
    FeedCursor cursor = after == null ? FeedCursor.start(count) : FeedCursor.parse(after, count);
    new Page(lane, job, cursor, waitMs, reply).poll();
  }

  /** One reply in the making. */
  private final class Page {
    private final String lane;
    private final @Nullable String job;
    private final FeedPosition[] positions;
    private final long sinceMs;
    private final long startDateMs = loop.wallMs();
    private final Reply<ResultPage> reply;
    private final long startedAtMs = loop.nowMs();
    private final long waitMs;

    /** The top of the lane's path: those under it take one turn at a gate. */
    private final String team;

    private final PageResults results;
    private final Set<PeerId> asked = new HashSet<>();
    private final BitSet heard = new BitSet();

    /** The shards whose last answer left results to read. */
    private final BitSet behind = new BitSet();

    /**
     * Those whose owners have proved that they still are, since the page was about to be the last.
     */
    private final BitSet confirmed = new BitSet();

    /** The voters' lanes, of which this peer may not have heard yet. Null until then. */
    private @Nullable LaneTree latest;

    private boolean confirming;
    private boolean moved;
    private boolean answered;

    Page(
        String lane,
        @Nullable String job,
        FeedCursor cursor,
        long waitMs,
        Reply<ResultPage> reply) {
      this.lane = lane;
      team = lane.substring(0, (lane + "/").indexOf('/'));
      this.job = job;
      positions = cursor.positions().toArray(FeedPosition[]::new);
      sinceMs = cursor.sinceMs();
      this.waitMs = waitMs;
      this.reply = reply;
      results = new PageResults(job);
    }

    void poll() {
      moved = false;

      Map<PeerId, List<FeedPosition>> byOwner = new LinkedHashMap<>();
      int[] shards = shards();
      for (int shard : shards) {
        PeerId owner = router.ownerOf(shard);
        if (router.answers(owner) && !asked.contains(owner) && !heardOut(shard)) {
          byOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(positions[shard]);
        }
      }
      int bytesEach = Math.min(MAX_BYTES_PER_SHARD, PAGE_BYTES / Math.max(1, shards.length));
      Round round = new Round(byOwner.size());
      byOwner.forEach(
          (owner, from) -> {
            asked.add(owner);
            gates
                .of(owner)
                .pass(
                    team,
                    (long) from.size() * (bytesEach + MAX_BYTES_OVER),
                    release -> ask(owner, from, bytesEach, release, round));
          });
    }

    private void ask(
        PeerId owner, List<FeedPosition> from, int bytesEach, Runnable release, Round round) {
      if (answered) {
        release.run();
        return;
      }
      var query = new FeedQuery(lane, job, sinceMs, bytesEach, latest != null);
      rpc.ask(
          owner,
          id -> new CallMessage.ReadFeed(id, lanes().version(), from, query),
          OWNER_TIMEOUT_MS,
          response -> {
            asked.remove(owner);
            if (response instanceof Response.Feed feed) {
              Map<Integer, FeedPart> parts = Maps.uniqueIndex(feed.parts(), FeedPart::shard);
              for (FeedPosition at : from) {
                if (feed.notOwned().contains(at.shard())) {
                  heard.clear(at.shard());
                } else {
                  take(at, parts.get(at.shard()), query.confirm());
                }
              }
            }
            round.owners.done();
            release.run();
          });
    }

    private LaneTree lanes() {
      LaneTree known = router.view().poolConfig().lanes();
      return latest != null && latest.version() > known.version() ? latest : known;
    }

    /** The shards that the lane uses. */
    private BitSet used() {
      BitSet used = new BitSet();
      if (lane.isEmpty()) {
        used.set(0, positions.length);
      } else {
        lanes().leavesWithin(lane).forEach(leaf -> leaf.shards().forEach(used::set));
      }
      return used;
    }

    /** Those, and any that it has left since the reader was last there. */
    private int[] shards() {
      BitSet used = used();
      return IntStream.range(0, positions.length)
          .filter(shard -> used.get(shard) || !positions[shard].idle())
          .toArray();
    }

    /**
     * An answer counts only if the cursor is still where it was asked from; a new owner may have
     * moved it. A shard with nothing new sends no part.
     */
    private void take(FeedPosition askedFrom, @Nullable FeedPart part, boolean sure) {
      int shard = askedFrom.shard();
      if (answered || askedFrom.block() != positions[shard].block()) {
        return;
      }
      FeedPart.Status status = part == null ? FeedPart.Status.AT_END : part.status();
      if (status == FeedPart.Status.EXPIRED) {
        refuse("the results at this cursor are no longer kept");
        return;
      }
      if (status == FeedPart.Status.DIVERGED) {
        refuse("this cursor is past results that were lost in a restore or a forced recovery");
        return;
      }
      heard.set(shard);
      confirmed.set(shard, sure);
      behind.set(shard, status == FeedPart.Status.MORE);
      positions[shard] = askedFrom.idling(false);
      if (part != null) {
        moved = true;
        positions[shard] = new FeedPosition(shard, part.nextBlock(), part.stamp(), false);
        results.addAll(part.results());
      }
    }

    private void refuse(String why) {
      answered = true;
      reply.fail(new ApiError(ApiError.Code.CURSOR_EXPIRED, "after: " + why));
    }

    private boolean heardOut(int shard) {
      return confirmed.get(shard) && !behind.get(shard);
    }

    private void searchAndDecide() {
      if (answered) {
        return;
      }
      if (results.search()) {
        decide();
      } else {
        loop.afterMicros(0, this::searchAndDecide);
      }
    }

    private void decide() {
      long elapsedMs = loop.nowMs() - startedAtMs;
      // Other jobs' results and slow owners end an empty page only after a while.
      boolean caughtUp = latest != null && IntStream.of(shards()).allMatch(this::heardOut);
      boolean maybeLast =
          waitMs == 0 && behind.isEmpty() && IntStream.of(shards()).allMatch(heard::get);
      if (results.any() && maybeLast && !confirming) {
        confirm();
      } else if (results.any()) {
        boolean small = results.undecodedBytes() < LARGE_PAGE_BYTES;
        boolean pace = waitMs > 0 && small && elapsedMs < MIN_PERIOD_MS;
        answered = true;
        loop.afterMs(pace ? MIN_PERIOD_MS - elapsedMs : 0, this::answer);
      } else if (elapsedMs >= waitMs + (caughtUp ? 0 : OWNER_TIMEOUT_MS)) {
        answered = true;
        answer();
      } else if (elapsedMs >= waitMs && behind.isEmpty() && latest == null) {
        confirm();
      } else {
        loop.afterMs(
            moved && !behind.isEmpty()
                ? 0
                : Math.clamp(moved ? 0 : elapsedMs / 2, MIN_PERIOD_MS, MAX_PERIOD_MS),
            this::poll);
      }
    }

    /** Before a last page, makes sure of which shards the lane uses, and then of their owners. */
    private void confirm() {
      confirming = true;
      Consumer<View> goOn =
          view -> {
            latest = view.poolConfig().lanes();
            poll();
          };
      if (lane.isEmpty()) {
        goOn.accept(router.view());
      } else {
        fresh.then(Reply.of(_ -> {}, _ -> loop.afterMs(MAX_PERIOD_MS, this::poll)), goOn);
      }
    }

    /** An empty page that names no shard says that the reader has caught up. */
    private void answer() {
      boolean cutShort = !results.any() && !behind.isEmpty();
      List<Integer> unheard =
          IntStream.of(shards())
              .filter(shard -> results.any() ? !heard.get(shard) : !heardOut(shard))
              .boxed()
              .toList();
      Boolean more =
          (results.any() && IntStream.of(shards()).allMatch(this::heardOut)) ? Boolean.FALSE : null;
      reply.ok(
          new ResultPage(
              results.handOver(),
              cursor().text(),
              unheard.isEmpty() ? null : unheard,
              cutShort ? Boolean.TRUE : more));
    }

    private FeedCursor cursor() {
      BitSet used = used();
      List<FeedPosition> next =
          Stream.of(positions)
              .map(
                  at ->
                      !used.get(at.shard()) && heard.get(at.shard()) && !behind.get(at.shard())
                          ? at.idling(true)
                          : at)
              .toList();
      // A shard that is used, and has not answered yet, owes all that it has recorded meanwhile.
      boolean owed = used.stream().anyMatch(shard -> positions[shard].idle());
      return new FeedCursor(next, owed && sinceMs != FeedCursor.NO_DATE ? sinceMs : startDateMs);
    }

    /** One question to every owner. It ends when all have answered, or when the rest are late. */
    private final class Round {
      final Countdown owners;
      private final Loop.Timer timeout = loop.afterMs(STRAGGLER_MS, this::end);
      private boolean ended;

      Round(int count) {
        owners = new Countdown(count, this::end);
      }

      private void end() {
        timeout.cancel();
        if (!ended) {
          ended = true;
          searchAndDecide();
        }
      }
    }
  }
}
