package dev.allot.node;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.node.api.StoredSecrets;
import dev.allot.peer.Peer;
import dev.allot.view.ConfigAmendment;
import dev.allot.view.View;
import java.util.List;

/** Keeps the configuration's wrapped keys in step with the key file of the first shard's owner. */
record KeyWrapper(StoredSecrets secrets, Peer peer, PeerSnapshot snapshot) {
  static final long PERIOD_MS = 1_000;

  void readView() {
    View view = peer.view();
    if (view != null) {
      secrets.poolHas(view.poolConfig().wrappedKeysOrNone());
    }
  }

  void tick() {
    View view = peer.view();
    if (view != null) {
      readView();
      List<String> present = view.poolConfig().wrappedKeysOrNone();
      List<String> wanted = secrets.wanted();
      if (snapshot.ownsFirstShard() && !wanted.equals(present)) {
        peer.propose(new ConfigAmendment.KeysWrapped(present, wanted));
      }
    }
  }

  /** An operator who is told of the keys goes on to retire one. Any thread may ask. */
  List<String> onceWrapped(List<String> keyIds) {
    View view = snapshot.view();
    if (view != null && !secrets.isSettled()) {
      throw new ApiException(
          ApiError.Code.UNAVAILABLE,
          "not each of this peer's keys opens the stored secrets yet; that needs a quorum, and the same key file on every peer");
    }
    return keyIds;
  }
}
