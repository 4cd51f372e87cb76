package dev.allot.shard.result;

import dev.allot.lane.Lane;
import dev.allot.shard.model.FeedPart;
import dev.allot.shard.model.FeedPart.Status;
import dev.allot.shard.model.ResultBlock;
import dev.allot.shard.state.JobRows;
import dev.allot.shard.state.ShardState;
import dev.allot.shard.store.ShardBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Feeds a shard's results to readers, in order. */
public final class ShardFeed {
  private final ShardState state;
  private final ShardBatch batch;
  private final JobRows jobs;
  private final Results results;

  // Followers mostly wait at the end, and need not each read its block.
  private long knownBlock;
  private int knownStamp;

  public ShardFeed(ShardState state, ShardBatch batch, JobRows jobs, Results results) {
    this.state = state;
    this.batch = batch;
    this.jobs = jobs;
    this.results = results;
  }

  /**
   * Answers with null if the shard cannot say now, and maybe not at all if it is cut off. Committed
   * blocks never change, so any owner may pass them on. But one that has been replaced lacks the
   * latest, so it can tell neither where they end nor that a position is wrong.
   */
  public void read(FeedPosition at, FeedQuery query, Consumer<@Nullable FeedPart> reply) {
    if (query.confirm()) {
      confirmAndRead(at, query, reply);
      return;
    }
    readNow(
        at,
        query,
        part -> {
          if (part != null && part.status() == Status.DIVERGED) {
            confirmAndRead(at, query, reply);
          } else {
            reply.accept(part);
          }
        });
  }

  private void confirmAndRead(
      FeedPosition at, FeedQuery query, Consumer<@Nullable FeedPart> reply) {
    if (batch.writable()) {
      batch.afterCommit(() -> readNow(at, query, reply));
    } else {
      reply.accept(null);
    }
  }

  private void readNow(FeedPosition at, FeedQuery query, Consumer<@Nullable FeedPart> reply) {
    if (batch.lost()) {
      reply.accept(null);
    } else {
      batch.cold.<@Nullable FeedPart>then(() -> batch.withheld() ? null : read(at, query), reply);
    }
  }

  private FeedPart read(FeedPosition at, FeedQuery query) {
    long end = results.committedUpTo();
    boolean passed = at.block() < state.firstBlock;
    if (passed && (!at.idle() || state.lastExpired.dateMs() >= query.sinceMs())) {
      return refusal(Status.EXPIRED);
    }
    if (!passed
        && (at.block() > end || (at.stamp() != 0 && at.stamp() != stampBefore(at.block())))) {
      return refusal(Status.DIVERGED);
    }
    long from = Math.max(at.block(), state.firstBlock);
    // A reader who is far behind need not go through every other job, nor one whose lane has just
    // spread here through the shard's whole past.
    boolean skips = from < end && (query.job() != null || at.idle()) && !results.isRecent(from);
    JobRows.Span span = skips ? jobs.spanOf(query.subtree(), query.job()) : null;
    if (span == null) {
      IntPredicate within = lane -> Lane.within(state.lanes.get(lane).path(), query.subtree());
      return read(from, within, query.maxBytes());
    }
    long first = from >= span.toBlock() ? end : Math.clamp(span.fromBlock(), from, end);
    return read(first, span.lanes()::contains, query.maxBytes());
  }

  private FeedPart read(long from, IntPredicate wantedLane, int maxBytes) {
    List<ResultBlock.LaneResults> parts = new ArrayList<>();
    long end = results.committedUpTo();
    long next = from;
    int bytes = 0;
    if (from < end) {
      for (Iterator<ResultBlock> blocks = results.committedBlocks(from, maxBytes);
          blocks.hasNext() && bytes < maxBytes;
          next++) {
        ResultBlock block = blocks.next();
        bytes += block.fullBytes();
        knownBlock = next;
        knownStamp = block.mark().stamp();
        block.lanes().stream().filter(part -> wantedLane.test(part.lane())).forEach(parts::add);
      }
    }
    return new FeedPart(
        state.shard, next, stampBefore(next), parts, next < end ? Status.MORE : Status.AT_END);
  }

  private FeedPart refusal(Status status) {
    return new FeedPart(state.shard, 0, 0, List.of(), status);
  }

  private int stampBefore(long block) {
    if (block == state.firstBlock) {
      return state.lastExpired.stamp();
    }
    if (block - 1 != knownBlock) {
      knownStamp = results.stampOf(block - 1);
      knownBlock = block - 1;
    }
    return knownStamp;
  }
}
