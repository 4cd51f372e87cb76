package dev.allot.dispatch;

import static java.util.Objects.requireNonNull;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import dev.allot.view.View;
import org.jspecify.annotations.Nullable;

/** The workers that joined a moment ago. Their first tasks wait for handshakes and cold code. */
final class Newcomers {
  private static final long COLD_MS = 3_000;

  private final Loop loop;

  /** Who was a member when the latest joining began. Null until somebody joins. */
  private @Nullable View before;

  private View latest;
  private long coldUntilMs;

  Newcomers(Loop loop, View view) {
    this.loop = loop;
    latest = view;
  }

  /** Only a peer that places tasks pays for comparing the views. */
  void viewChanged(View next, boolean ownsShards) {
    if (ownsShards
        && next.members().stream().anyMatch(member -> latest.member(member.id()) == null)) {
      before = any() ? before : latest;
      coldUntilMs = loop.nowMs() + COLD_MS;
    }
    latest = next;
  }

  boolean any() {
    return before != null && loop.nowMs() < coldUntilMs;
  }

  boolean cold(PeerId worker) {
    return any() && requireNonNull(before).member(worker) == null;
  }
}
