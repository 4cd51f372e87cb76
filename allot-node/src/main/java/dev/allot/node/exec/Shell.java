package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Runs the system's tools, found only where tasks cannot write, with an empty environment. */
final class Shell {
  /** Defines {@code wipe PATH...}, which also removes folders that a task made read-only. */
  static final String WIPE_FUNCTION =
      "wipe() { rm -rf -- \"$@\" || { chmod -R u+rwx -- \"$@\"; rm -rf -- \"$@\"; }; }\n";

  static final String SETSID = "/usr/bin/setsid";

  private Shell() {}

  static ProcessBuilder command(List<String> words) {
    ProcessBuilder builder = new ProcessBuilder(words).directory(new File("/"));
    builder.environment().clear();
    builder.environment().put("PATH", "/usr/sbin:/usr/bin:/sbin:/bin");
    return builder;
  }

  /** The words that run {@code script}, to which the arguments stay data. */
  static List<String> script(String script, List<String> arguments) {
    List<String> words = new ArrayList<>(List.of("/bin/sh", "-c", script, "allot"));
    words.addAll(arguments);
    return words;
  }

  /** Returns what the script printed, or throws with it if the script failed. */
  static String run(String script, List<String> arguments) throws IOException {
    Process process = command(script(script, arguments)).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output);
    }
    return output;
  }
}
