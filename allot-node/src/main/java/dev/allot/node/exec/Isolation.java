package dev.allot.node.exec;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What keeps a host's tasks apart. */
public enum Isolation {
  NAMESPACES,
  /** For hosts that forbid namespaces, as Docker does, and Ubuntu for ordinary users. */
  LANDLOCK,
  /** Only by the operator's word. */
  NONE;

  /** Version 6, of Linux 6.12, is the first that can confine signals. */
  private static final String LANDLOCK_PROBE =
      """
      my $version = syscall(444, 0, 0, 1);
      $version >= 6 or die $version < 0 ? "$!\\n" : "version $version is too old\\n"
      """;

  /** The strongest that this host offers. If it has none, throws with the system's reasons. */
  public static Isolation best() throws IOException {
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
  @Nullable String problem() throws IOException {
    return switch (this) {
      case NAMESPACES ->
          failureOf(
              Stream.concat(namespaceCommand().stream(), Stream.of("--mount-proc", "true"))
                  .toList());
      case LANDLOCK -> failureOf(List.of("perl", "-e", LANDLOCK_PROBE));
      case NONE -> null;
    };
  }

  /** The file of this package that is a cell's first process. */
  String script() {
    return this == LANDLOCK ? "cell.pl" : "cell.sh";
  }

  /** The words that run {@link #script}, whose path follows them. */
  List<String> interpreter() throws IOException {
    List<String> words = new ArrayList<>();
    if (this == NAMESPACES) {
      words.addAll(List.of("setpriv", "--pdeathsig=KILL"));
      words.addAll(namespaceCommand());
      // A second session keeps unshare, which is outside the cell, out of the tasks' process group.
      words.add("setsid");
    }
    words.add(this == LANDLOCK ? "perl" : "/bin/sh");
    return words;
  }

  private static List<String> namespaceCommand() throws IOException {
    List<String> words = new ArrayList<>(List.of("unshare"));
    if (TaskUser.peerUid() != TaskUser.ROOT_UID) {
      words.addAll(List.of("--map-current-user", "--keep-caps"));
    }
    // As a slave, the cell still sees what the host mounts later, such as automounted homes.
    words.addAll(List.of("--pid", "--ipc", "--mount", "--propagation=slave", "--kill-child"));
    return words;
  }

  private static @Nullable String failureOf(List<String> command) {
    try {
      Shell.run("\"$@\"", command);
      return null;
    } catch (IOException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
