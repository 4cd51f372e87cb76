package dev.allot.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.allot.env.DiskException;
import dev.allot.env.StateFile;
import dev.allot.log.Log;
import dev.allot.peer.Peer;
import dev.allot.view.View;
import org.jspecify.annotations.Nullable;

/** The peer's place in the pool, copied after every turn for the HTTP thread to read. */
final class PeerSnapshot {
  private static final String TOKEN_FILE = "admin-token-hash";

  private final Peer peer;
  private final StateFile state;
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
    if (view != null && !view.charter().adminTokenHash().equals(adminTokenHash)) {
      String hash = view.charter().adminTokenHash();
      adminTokenHash = hash;
      state.write(TOKEN_FILE, hash.getBytes(UTF_8), () -> {});
    }
    ready = peer.ready();
    slow = peer.slow();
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
