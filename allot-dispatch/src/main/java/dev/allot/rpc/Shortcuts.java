package dev.allot.rpc;

import dev.allot.env.Loop;
import dev.allot.env.PeerId;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The owners to which this peer sends tasks past its home, which saves their starts a hop. A link
 * costs a handshake, so one is opened only for an owner that is sent tasks again and again, and is
 * used only once a message has got through it.
 */
final class Shortcuts {
  /** Within the time for which an unused link stays open. */
  private static final long KEEP_MS = 60_000;

  private enum State {
    UNTRIED,
    TRYING,
    OPEN
  }

  private static final class Shortcut {
    State state = State.UNTRIED;
    long usedAtMs;
  }

  private final Loop loop;
  private final Map<PeerId, Shortcut> byOwner = new HashMap<>();

  Shortcuts(Loop loop) {
    this.loop = loop;
  }

  /** Notes a submission, and answers whether the direct link should be tried now. */
  boolean use(PeerId owner) {
    Shortcut shortcut = byOwner.get(owner);
    boolean again = shortcut != null && loop.nowMs() - shortcut.usedAtMs < KEEP_MS;
    if (shortcut == null || !again) {
      shortcut = new Shortcut();
      byOwner.put(owner, shortcut);
    }
    shortcut.usedAtMs = loop.nowMs();
    boolean due = again && shortcut.state == State.UNTRIED;
    if (due) {
      shortcut.state = State.TRYING;
    }
    return due;
  }

  boolean isOpen(PeerId owner) {
    Shortcut shortcut = byOwner.get(owner);
    return shortcut != null && shortcut.state == State.OPEN;
  }

  void open(PeerId owner) {
    Shortcut shortcut = byOwner.get(owner);
    if (shortcut != null) {
      shortcut.state = State.OPEN;
    }
  }

  void close(PeerId owner) {
    byOwner.remove(owner);
  }

  void keepOnly(Set<PeerId> owners) {
    byOwner.keySet().retainAll(owners);
  }
}
