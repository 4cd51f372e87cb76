package dev.allot.gateway.task;

import dev.allot.api.ApiError;
import dev.allot.api.Reply;
import dev.allot.api.ResultPage;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.gateway.OwnerGates;
import dev.allot.routing.Router;
import dev.allot.rpc.CallMessage;
import dev.allot.rpc.Response;
import dev.allot.rpc.RpcClient;
import dev.allot.shard.result.FeedPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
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
  private final OwnerGates gates;

  public FeedReader(Loop loop, Router router, RpcClient rpc) {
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
    long[] blocks = after == null ? new long[count] : FeedCursor.parse(after, count);
    new Page(lane, job, blocks, waitMs, reply).poll();
  }

  /** One reply in the making. */
  private final class Page {
    private final String lane;
    private final @Nullable String job;
    private final long[] blocks;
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

    private boolean moved;
    private boolean answered;

    Page(String lane, @Nullable String job, long[] blocks, long waitMs, Reply<ResultPage> reply) {
      this.lane = lane;
      team = lane.substring(0, (lane + "/").indexOf('/'));
      this.job = job;
      this.blocks = blocks;
      this.waitMs = waitMs;
      this.reply = reply;
      results = new PageResults(job);
    }

    void poll() {
      moved = false;

      Map<PeerId, List<CallMessage.FeedPosition>> byOwner = new LinkedHashMap<>();
      int[] shards = shards();
      for (int shard : shards) {
        PeerId owner = router.ownerOf(shard);
        if (router.answers(owner) && !asked.contains(owner)) {
          byOwner
              .computeIfAbsent(owner, _ -> new ArrayList<>())
              .add(new CallMessage.FeedPosition(shard, blocks[shard]));
        }
      }
      int bytesEach = Math.min(MAX_BYTES_PER_SHARD, PAGE_BYTES / Math.max(1, shards.length));
      Round round = new Round(byOwner.size());
      byOwner.forEach(
          (owner, positions) -> {
            asked.add(owner);
            gates
                .of(owner)
                .pass(
                    team,
                    (long) positions.size() * (bytesEach + MAX_BYTES_OVER),
                    release -> ask(owner, positions, bytesEach, release, round));
          });
    }

    private void ask(
        PeerId owner,
        List<CallMessage.FeedPosition> positions,
        int bytesEach,
        Runnable release,
        Round round) {
      if (answered) {
        release.run();
        return;
      }
      rpc.ask(
          owner,
          id ->
              new CallMessage.ReadFeed(
                  id, router.view().charter().lanes().version(), lane, job, positions, bytesEach),
          OWNER_TIMEOUT_MS,
          response -> {
            asked.remove(owner);
            if (response instanceof Response.Feed feed) {
              positions.forEach(
                  position ->
                      heard.set(position.shard(), !feed.notOwned().contains(position.shard())));
              feed.parts().forEach(part -> take(part, positions));
            }
            round.owners.done();
            release.run();
          });
    }

    private int[] shards() {
      if (lane.isEmpty()) {
        return IntStream.range(0, blocks.length).toArray();
      }
      return router.view().charter().lanes().leavesWithin(lane).stream()
          .flatMap(leaf -> leaf.shards().stream())
          .distinct()
          .mapToInt(shard -> shard)
          .toArray();
    }

    /**
     * An answer counts only if the cursor is still where it was asked from; a new owner may have
     * moved it.
     */
    private void take(FeedPart part, List<CallMessage.FeedPosition> askedFrom) {
      if (answered
          || !askedFrom.contains(
              new CallMessage.FeedPosition(part.shard(), blocks[part.shard()]))) {
        return;
      }
      if (part.expired()) {
        answered = true;
        reply.fail(
            new ApiError(
                ApiError.Code.CURSOR_EXPIRED,
                "after: the results at this cursor are no longer kept"));
        return;
      }
      moved = true;
      blocks[part.shard()] = part.nextBlock();
      behind.set(part.shard(), part.more());
      results.addAll(part.results());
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
      boolean caughtUp = behind.isEmpty() && unheard().isEmpty();
      if (results.any()) {
        boolean small = results.undecodedBytes() < LARGE_PAGE_BYTES;
        boolean pace = waitMs > 0 && small && elapsedMs < MIN_PERIOD_MS;
        answered = true;
        loop.afterMs(pace ? MIN_PERIOD_MS - elapsedMs : 0, this::answer);
      } else if (elapsedMs >= waitMs + (caughtUp ? 0 : OWNER_TIMEOUT_MS)) {
        answered = true;
        answer();
      } else {
        loop.afterMs(
            moved && !behind.isEmpty()
                ? 0
                : Math.clamp(moved ? 0 : elapsedMs / 2, MIN_PERIOD_MS, MAX_PERIOD_MS),
            this::poll);
      }
    }

    private List<Integer> unheard() {
      return IntStream.of(shards()).filter(shard -> !heard.get(shard)).sorted().boxed().toList();
    }

    /** An empty page that names no shard says that the reader has caught up. */
    private void answer() {
      boolean cutShort = !results.any() && !behind.isEmpty();
      if (cutShort) {
        heard.andNot(behind);
      }
      List<Integer> unheard = unheard();
      Boolean more =
          (results.any() && behind.isEmpty() && unheard.isEmpty()) ? Boolean.FALSE : null;
      reply.ok(
          new ResultPage(
              results.handOver(),
              FeedCursor.of(blocks),
              unheard.isEmpty() ? null : unheard,
              cutShort ? Boolean.TRUE : more));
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
