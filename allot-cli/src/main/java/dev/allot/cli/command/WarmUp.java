package dev.allot.cli.command;

import dev.allot.client.AllotClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.URI;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/**
 * Most of a short command's life goes into first uses of picocli, Jackson and the JDK. While the
 * main thread parses the options, other threads make the first uses that calling a pool needs.
 */
public final class WarmUp {
  private static final Set<String> CALL_A_POOL =
      Set.of(
          "submit", "task", "logs", "why", "cancel", "job", "results", "status", "peers", "lanes",
          "slurm", "usage", "ledger", "token", "init", "drain");

  private WarmUp() {}

  public static void startFor(String command, CommandHost host) {
    if (!CALL_A_POOL.contains(command)) {
      return;
    }
    AllotClient.warmUp();
    inBackground(WarmUp::prepareSockets);
    if (host.variable("ALLOT_URL").isEmpty()) {
      inBackground(() -> new LocalPools(host).current());
    }
  }

  /** The first URL looks through every jar for handlers. Nothing is connected to. */
  private static Object prepareSockets() throws IOException {
    var _ = URI.create("http://localhost").toURL().openConnection(Proxy.NO_PROXY);
    var _ = InetAddress.getLoopbackAddress();
    return UUID.randomUUID();
  }

  /** A failure is dropped, as the main thread repeats the step and reports what is wrong. */
  private static void inBackground(Callable<?> step) {
    Thread.ofPlatform().name("warm-up").daemon().start(new FutureTask<>(step));
  }
}
