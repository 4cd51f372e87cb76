package dev.allot.workload.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.allot.api.LedgerReport;
import dev.allot.api.Peers;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Each incarnation's life, as the load saw it by asking for members and for the ledger. */
public final class Members {
  /** One incarnation. It was removed between {@code lastSeenAt} and {@code goneAt}. */
  public static final class Life {
    private final String id;
    private final String address;
    private final int slots;
    private final long firstSeenAt;
    private long lastSeenAt;
    private long goneAt = TaskLog.NEVER;
    private long lastHeldAt = Long.MIN_VALUE;
    private long emptySince = TaskLog.NEVER;

    @JsonCreator
    Life(
        @JsonProperty("id") String id,
        @JsonProperty("address") String address,
        @JsonProperty("slots") int slots,
        @JsonProperty("first_seen_at") long firstSeenAt) {
      this.id = id;
      this.address = address;
      this.slots = slots;
      this.firstSeenAt = firstSeenAt;
    }

    public String id() {
      return id;
    }

    public String address() {
      return address;
    }

    public int slots() {
      return slots;
    }

    public long firstSeenAt() {
      return firstSeenAt;
    }

    public long lastSeenAt() {
      return lastSeenAt;
    }

    public long goneAt() {
      return goneAt;
    }

    public boolean removed() {
      return goneAt != TaskLog.NEVER;
    }

    /** The last audit that showed allowance in its hands. */
    public long lastHeldAt() {
      return lastHeldAt;
    }

    /** The first audit after that one. */
    public long emptySince() {
      return emptySince;
    }
  }

  private final Map<String, Life> lives = new LinkedHashMap<>();
  private long epoch = -1;

  /** Takes in a view that was asked for at {@code askedAt}. False if a newer one is known. */
  public boolean saw(Peers view, long askedAt, long now) {
    if (view.epoch() < epoch) {
      return false;
    }
    // Those in the first view were there before the run, and so before any of its faults.
    long seenAt = lives.isEmpty() ? 0 : now;
    epoch = view.epoch();
    Set<String> present = new HashSet<>();
    for (Peers.Peer peer : view.peers()) {
      present.add(peer.id());
      lives.computeIfAbsent(peer.id(), id -> new Life(id, peer.address(), peer.slots(), seenAt))
              .lastSeenAt =
          askedAt;
    }
    for (Life life : lives.values()) {
      if (!life.removed() && !present.contains(life.id)) {
        life.goneAt = now;
      }
    }
    return true;
  }

  /** Only a whole audit counts: what a shard out of reach holds is frozen, and cannot be seen. */
  public void saw(LedgerReport audit, long askedAt, long now) {
    if (!audit.unreachableShards().isEmpty()) {
      return;
    }
    Set<String> holders =
        audit.holders().stream()
            .filter(holder -> holder.heldMs() > 0)
            .map(LedgerReport.Holder::peer)
            .collect(Collectors.toSet());
    for (Life life : lives.values()) {
      if (holders.contains(life.id)) {
        life.lastHeldAt = askedAt;
        life.emptySince = TaskLog.NEVER;
      } else if (life.emptySince == TaskLog.NEVER) {
        life.emptySince = now;
      }
    }
  }

  public boolean removedPeerStillHolds() {
    return lives.values().stream().anyMatch(l -> l.removed() && l.emptySince == TaskLog.NEVER);
  }

  /** Null for an incarnation that came and went between two looks. */
  public @Nullable Life life(String id) {
    return lives.get(id);
  }

  public Collection<Life> lives() {
    return Collections.unmodifiableCollection(lives.values());
  }
}
