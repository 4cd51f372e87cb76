package dev.allot.log;

import com.google.common.base.Throwables;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Events for the operator, one a line. Any thread may use it. */
public final class Log {
  private static final long QUIET_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Pattern CONTROL = Pattern.compile("\\p{Cntrl}");

  private final Consumer<String> out;
  private final Map<String, Long> lastSaidNanos = new HashMap<>();

  public Log(Consumer<String> out) {
    this.out = out;
  }

  public void say(String event) {
    // Events quote users' text, which must not forge a line or steer a terminal.
    String text = CONTROL.matcher(event).replaceAll(" ");
    out.accept(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + text);
  }

  /** Says at most one event a minute on each topic, for trouble that repeats. */
  public synchronized void sayRarely(String topic, String event) {
    long now = System.nanoTime();
    Long last = lastSaidNanos.get(topic);
    if (last == null || now - last >= QUIET_NANOS) {
      lastSaidNanos.put(topic, now);
      say(event);
    }
  }

  /** Reports a defect, with its stack. */
  public void bug(String event, Throwable failure) {
    say(event + ": " + failure);
    out.accept(Throwables.getStackTraceAsString(failure).stripTrailing());
  }
}
