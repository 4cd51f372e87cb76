package dev.allot.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.api.KeyPlaces;
import dev.allot.env.DiskException;
import dev.allot.env.PeerId;
import dev.allot.env.StateFile;
import dev.allot.lane.Lane;
import dev.allot.log.Log;
import dev.allot.peer.Peer;
import dev.allot.view.Member;
import dev.allot.view.PoolConfig;
import dev.allot.view.View;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The peer's place in the pool, copied after every turn for the HTTP thread to read. */
final class PeerSnapshot {
  private static final String TOKEN_FILE = "admin-token-hash";

  private final Peer peer;
  private final StateFile state;
  private volatile @Nullable View latest;
  private volatile @Nullable PeerId self;
  private volatile boolean ready;
  private volatile boolean slow;
  private volatile @Nullable String adminTokenHash;

  PeerSnapshot(Peer peer, StateFile state, Log log) {
    this.peer = peer;
    this.state = state;
    try {
      // After a restart the admin must be able to ask a peer with no view what it waits for.
      byte[] kept = state.read(TOKEN_FILE);
      adminTokenHash = kept == null ? null : new String(kept, UTF_8);
    } catch (DiskException e) {
      log.say(e.getMessage() + "; until this peer has joined, only the pool key opens its API");
    }
  }

  void refresh() {
    View view = peer.view();
    if (view != null && !view.poolConfig().adminTokenHash().equals(adminTokenHash)) {
      String hash = view.poolConfig().adminTokenHash();
      adminTokenHash = hash;
      state.write(TOKEN_FILE, hash.getBytes(UTF_8), () -> {});
    }
    latest = view;
    self = peer.id();
    ready = peer.caughtUp();
    slow = peer.slow();
  }

  /**
   * The header {@code Allot-Owner} for a task's key; null if no other peer would serve it sooner.
   */
  @Nullable String ownerHint(String path, String key) {
    View view = latest;
    Lane lane = view == null ? null : view.poolConfig().lanes().leaf(path);
    if (view == null || lane == null) {
      return null;
    }
    int count = lane.shards().size();
    int place = KeyPlaces.of(key, count);
    Member owner = view.member(view.shards().set(lane.shards().get(place)).owner());
    return owner == null || owner.id().equals(self)
        ? null
        : place + "/" + count + " " + owner.url();
  }

  boolean isTeamToken(String hash) {
    View view = latest;
    PoolConfig.TeamToken token = view == null ? null : view.poolConfig().token(hash);
    return token != null && !token.expiredAt(System.currentTimeMillis());
  }

  @Nullable View view() {
    return latest;
  }

  @Nullable PeerId self() {
    return self;
  }

  boolean ownsFirstShard() {
    View view = latest;
    return ready
        && view != null
        && !view.isExcerpt()
        && Objects.equals(view.shards().set(0).owner(), self);
  }

  boolean keepsFirstShard() {
    View view = latest;
    PeerId id = self;
    return ready
        && view != null
        && id != null
        && !view.isExcerpt()
        && view.shards().set(0).seated(id);
  }

  boolean slow() {
    return slow;
  }

  boolean ready() {
    return ready;
  }

  @Nullable String adminTokenHash() {
    return adminTokenHash;
  }
}
