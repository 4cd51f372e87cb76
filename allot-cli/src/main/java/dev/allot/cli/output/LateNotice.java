package dev.allot.cli.output;

import dev.allot.api.ApiException;
import dev.allot.api.Explanation;
import dev.allot.client.AllotClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Says once what a command waits for, unless it is closed within a moment. */
public final class LateNotice implements AutoCloseable {
  private static final Set<Explanation.Cause> UNTIL_SOMEONE_ACTS =
      Set.of(Explanation.Cause.NO_ELIGIBLE_PEER, Explanation.Cause.PAUSED, Explanation.Cause.HELD);

  private final Thread teller;

  private LateNotice(Duration delay, Supplier<Optional<String>> notice, PrintWriter err) {
    teller =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    Thread.sleep(delay);
                    notice.get().ifPresent(text -> err.println("allot: " + Text.printable(text)));
                  } catch (InterruptedException | ApiException _) {
                    // The wait is over, or will itself report what is wrong with the pool.
                  }
                });
  }

  public static LateNotice ofCancel(PrintWriter err) {
    String text =
        "waiting for the cancel to finish. A running task gets SIGTERM, and SIGKILL after its grace"
            + " period, by default 10s.";
    return new LateNotice(Duration.ofSeconds(1), () -> Optional.of(text), err);
  }

  /** Speaks if the task with that id cannot start until someone changes the pool. */
  public static LateNotice ofStuckTask(
      AllotClient client, Supplier<Optional<String>> id, PrintWriter err) {
    return new LateNotice(
        Duration.ofSeconds(2), () -> id.get().flatMap(task -> whyStuck(client, task)), err);
  }

  private static Optional<String> whyStuck(AllotClient client, String id) {
    return Optional.of(client.why(id))
        .filter(why -> UNTIL_SOMEONE_ACTS.contains(why.cause()))
        .map(why -> "task " + id + " cannot start. " + why.message());
  }

  @Override
  public void close() {
    teller.interrupt();
  }
}
