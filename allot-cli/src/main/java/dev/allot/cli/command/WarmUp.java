package dev.allot.cli.command;

import dev.allot.client.AllotClient;
import java.net.InetAddress;
import java.util.Set;
import java.util.UUID;

/**
 * Most of a short command's life goes into first uses of picocli, Jackson and the JDK. While the
 * main thread parses the options, other threads make the first uses that calling a pool needs.
 */
public final class WarmUp {
  private static final Set<String> CALL_A_POOL =
      Set.of(
          "submit", "task", "logs", "why", "cancel", "job", "results", "status", "peers", "lanes",
          "usage", "ledger", "token", "init", "drain");

  private WarmUp() {}

  public static void startFor(String command, Host host) {
    if (!CALL_A_POOL.contains(command)) {
      return;
    }
    AllotClient.warmUp();
    Thread.ofPlatform()
        .name("warm-up")
        .daemon()
        // The main thread repeats these steps, and reports what is wrong.
        .uncaughtExceptionHandler((_, _) -> {})
        .start(() -> prepareToConnect(host));
  }

  private static void prepareToConnect(Host host) {
    var _ = InetAddress.getLoopbackAddress();
    var _ = UUID.randomUUID();
    if (host.variable("ALLOT_URL").isEmpty()) {
      var _ = new LocalPools(host).current();
    }
  }
}
