package dev.allot.cli.command;

import dev.allot.client.AllotClient;
import dev.allot.client.TlsWarmUp;
import java.io.IOException;
import java.math.BigDecimal;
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
          "submit", "queue", "task", "logs", "why", "cancel", "job", "results", "status", "peers",
          "lanes", "slurm", "usage", "ledger", "token", "init", "drain");

  private WarmUp() {}

  public static void startFor(String command, String[] arguments, CommandHost host) {
    if (!CALL_A_POOL.contains(command)) {
      return;
    }
    AllotClient.warmUp();
    inBackground(WarmUp::prepareSockets);
    inBackground(WarmUp::prepareNumbers);
    String urls = host.variable("ALLOT_URL").orElse("");
    if (urls.isEmpty()) {
      inBackground(() -> new LocalPools(host).current());
    }
    if ((urls + String.join(" ", arguments)).contains("https://")) {
      TlsWarmUp.start();
    }
  }

  /** The first URL looks through every jar for handlers. Nothing is connected to. */
  private static Object prepareSockets() throws IOException {
    var _ = URI.create("http://localhost").toURL().openConnection(Proxy.NO_PROXY);
    return InetAddress.getLoopbackAddress();
  }

  /** A task's key is random. Reading JSON loads {@code BigDecimal}, which computes large tables. */
  private static Object prepareNumbers() {
    var _ = UUID.randomUUID();
    return BigDecimal.ONE;
  }

  /** A failure is dropped, as the main thread repeats the step and reports what is wrong. */
  private static void inBackground(Callable<?> step) {
    Thread.ofPlatform().name("warm-up").daemon().start(new FutureTask<>(step));
  }
}
