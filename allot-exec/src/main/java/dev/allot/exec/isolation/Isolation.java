package dev.allot.exec.isolation;

import dev.allot.exec.host.Zygote;
import dev.allot.exec.limit.Janitor;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Proxy;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What keeps a host's tasks apart. */
public enum Isolation {
  NAMESPACES,
  /** For hosts that forbid namespaces, as Docker does, and Ubuntu for ordinary users. */
  LANDLOCK,
  /** Only by the operator's word. */
  NONE;

  /** The strongest that this host offers. If it has none, throws with the system's reasons. */
  public static Isolation best() throws IOException {
    // Without a zygote, no kind of isolation is to blame.
    Zygote.startTrial().close();
    String noNamespaces = NAMESPACES.problem();
    if (noNamespaces == null) {
      return NAMESPACES;
    }
    String noLandlock = LANDLOCK.problem();
    if (noLandlock == null) {
      return LANDLOCK;
    }
    throw new IOException(
        "it has neither namespaces (%s) nor Landlock of Linux 6.12 or later (%s); if all teams trust each other, give its peers --no-isolation"
            .formatted(noNamespaces, noLandlock));
  }

  /** Why this host cannot give it, or null if it can. */
  public @Nullable String problem() {
    try {
      switch (this) {
        case NAMESPACES -> tryNamespaces();
        case LANDLOCK -> Landlock.requireOnHost();
        case NONE -> {}
      }
      return null;
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static void tryNamespaces() throws IOException {
    try (Zygote zygote = Zygote.startTrial()) {
      try (Proxy first = zygote.fork(Namespaces.CLONE_FLAGS)) {
        CallList list = new CallList();
        Namespaces.create(list);
        list.end();
        var _ = first.run(list);
      } finally {
        Janitor.killAll(zygote::offspring, () -> true);
      }
    }
  }
}
