package dev.allot.cli.command;

import dev.allot.client.AllotClient;
import dev.allot.client.TlsWarmUp;
import java.util.Set;

/**
 * For a command that no resident JVM runs. While the main thread parses the options, others make
 * the first uses of JSON and TLS, which saves a third of its time.
 */
public final class WarmUp {
  private static final Set<String> CALL_A_POOL =
      Set.of(
          "submit", "queue", "task", "logs", "why", "cancel", "job", "results", "status", "peers",
          "lanes", "slurm", "usage", "ledger", "token", "init", "drain");

  private WarmUp() {}

  public static void startFor(String command, String[] arguments, CommandHost host) {
    if (CALL_A_POOL.contains(command)) {
      AllotClient.warmUp();
      String urls = host.variable("ALLOT_URL").orElse("") + String.join(" ", arguments);
      if (urls.contains("https://")) {
        TlsWarmUp.start();
      }
    }
  }
}
