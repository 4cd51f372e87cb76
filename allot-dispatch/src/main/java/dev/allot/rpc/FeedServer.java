package dev.allot.rpc;

import dev.allot.dispatch.Dispatcher;
import dev.allot.env.Countdown;
import dev.allot.env.Loop;
import dev.allot.routing.Router;
import dev.allot.shard.Shard;
import dev.allot.shard.model.FeedPart;
import dev.allot.shard.result.FeedPosition;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers a reader of the feed for all the shards that this peer owns, in one message. */
final class FeedServer {
  /** A shard that cannot confirm its owner holds up the others for this long. */
  private static final long PATIENCE_MS = 1_000;

  private final Loop loop;
  private final Router router;
  private final Dispatcher dispatcher;

  FeedServer(Loop loop, Router router, Dispatcher dispatcher) {
    this.loop = loop;
    this.router = router;
    this.dispatcher = dispatcher;
  }

  void read(CallMessage.ReadFeed read, Consumer<Response> reply) {
    Answer answer = new Answer(read.positions(), reply);
    boolean behind = router.view().poolConfig().lanes().version() < read.laneVersion();
    for (FeedPosition at : read.positions()) {
      Shard shard = dispatcher.shard(at.shard());
      if (shard == null || behind) {
        answer.add(at, null);
      } else {
        shard.feed().read(at, read.query(), part -> answer.add(at, part));
      }
    }
  }

  private final class Answer {
    private final List<FeedPart> parts = new ArrayList<>();
    private final Set<Integer> unheard = new LinkedHashSet<>();
    private final Consumer<Response> reply;
    private final Loop.Timer timeout = loop.afterMs(PATIENCE_MS, this::send);
    private final Countdown shards;
    private boolean sent;

    Answer(List<FeedPosition> positions, Consumer<Response> reply) {
      this.reply = reply;
      positions.forEach(at -> unheard.add(at.shard()));
      shards = new Countdown(positions.size(), this::send);
    }

    void add(FeedPosition at, @Nullable FeedPart part) {
      if (part != null) {
        unheard.remove(at.shard());
        if (part.status() != FeedPart.Status.AT_END || part.nextBlock() != at.block()) {
          parts.add(part);
        }
      }
      shards.done();
    }

    private void send() {
      timeout.cancel();
      if (!sent) {
        sent = true;
        reply.accept(new Response.Feed(List.copyOf(parts), List.copyOf(unheard)));
      }
    }
  }
}
