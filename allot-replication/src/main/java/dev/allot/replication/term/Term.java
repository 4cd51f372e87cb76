package dev.allot.replication.term;

import dev.allot.env.PeerId;
import dev.allot.replication.ShardFact;
import dev.allot.replication.ShardMessage;
import dev.allot.view.Member;
import dev.allot.view.ReplicaSet;
import dev.allot.view.ShardAmendment;
import dev.allot.view.View;
import java.util.HashMap;
import java.util.Map;

/** One shard in one term, as this peer sees it. When it ends, so does all that was begun in it. */
public final class Term {
  /** Retries and timeouts count ticks, so that a pause of this peer is not taken for another's. */
  public static final int TICK_MS = 50;

  private static final int TICKS_BETWEEN_PROPOSALS = 10;

  private final Site site;
  private final int shard;
  private final long number;
  private final Map<ShardAmendment, Long> proposedAtMs = new HashMap<>();
  private View view;
  private boolean ended;

  public Term(Site site, int shard, View view) {
    this.site = site;
    this.shard = shard;
    this.view = view;
    this.number = view.shards().set(shard).term();
  }

  public Site site() {
    return site;
  }

  public int shard() {
    return shard;
  }

  public long number() {
    return number;
  }

  public PeerId self() {
    return site.context().self();
  }

  public View view() {
    return view;
  }

  public ReplicaSet set() {
    return view.shards().set(shard);
  }

  /** Takes a later view in which the shard is still in this term. */
  public void update(View later) {
    view = later;
  }

  public void end() {
    ended = true;
  }

  public boolean live() {
    return !ended && !site.disk().faulted();
  }

  /** Whether the view has this incarnation, and does not suspect it. */
  public boolean present(PeerId peer) {
    return view.trusts(peer);
  }

  public void send(PeerId to, ShardMessage message) {
    send(to, message, 0);
  }

  public void send(PeerId to, ShardMessage message, int bytes) {
    Member member = view.member(to);
    if (member != null) {
      site.outbox().post(to, member.address(), message, bytes);
    }
  }

  public void afterSync(Runnable action) {
    site.disk()
        .afterSync(
            () -> {
              if (!ended) {
                action.run();
              }
            });
  }

  /** May be called on every tick: the same amendment is repeated only now and then. */
  public void propose(ShardAmendment amendment) {
    long nowMs = site.context().loop().nowMs();
    Long lastMs = proposedAtMs.get(amendment);
    if (lastMs == null || nowMs - lastMs >= TICKS_BETWEEN_PROPOSALS * TICK_MS) {
      proposedAtMs.put(amendment, nowMs);
      site.membership().propose(amendment);
    }
  }

  public <F extends Record & ShardFact> void observe(F fact) {
    site.context().trace().observe(self(), fact);
  }
}
