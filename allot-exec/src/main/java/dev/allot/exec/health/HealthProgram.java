package dev.allot.exec.health;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The operator's {@code --health-check}. It runs as the peer does, outside any cell. */
public final class HealthProgram implements Check.Probe {
  private static final String FAILS = "fails its health check: ";
  private static final long POLL_MS = 20;
  private static final int KEPT_BYTES = 4_096;
  private static final int SHOWN_CHARS = 200;

  private final Path program;
  private final Duration limit;

  /** One that hangs on a dead mount may not die, and such processes must not pile up. */
  private @Nullable Process last;

  public HealthProgram(Path program, Duration limit) {
    this.program = program.toAbsolutePath();
    this.limit = limit;
  }

  @Override
  public @Nullable String run() throws InterruptedException {
    String hangs = FAILS + "it did not end within " + limit.toSeconds() + " s";
    if (last != null && last.isAlive()) {
      return hangs;
    }
    try {
      Process process = OperatorProgram.builder(program).redirectErrorStream(true).start();
      last = process;
      String said = await(process);
      if (said == null) {
        return hangs;
      }
      int code = process.exitValue();
      return code == 0 ? null : FAILS + firstLine(said, "it exited with " + code);
    } catch (IOException e) {
      return FAILS + e.getMessage();
    }
  }

  /** The start of its output, or null if it hung. No read blocks, as a child may keep the pipe. */
  private @Nullable String await(Process process) throws IOException, InterruptedException {
    long beganAtNanos = System.nanoTime();
    var kept = new ByteArrayOutputStream();
    try (InputStream output = process.getInputStream()) {
      while (System.nanoTime() - beganAtNanos < limit.toNanos()) {
        boolean ended = process.waitFor(POLL_MS, MILLISECONDS);
        byte[] more = output.readNBytes(output.available());
        kept.write(more, 0, Math.min(more.length, KEPT_BYTES - kept.size()));
        if (ended) {
          return kept.toString(UTF_8);
        }
      }
      return null;
    } finally {
      if (process.isAlive()) {
        OperatorProgram.kill(process);
      }
    }
  }

  static String firstLine(String text, String otherwise) {
    String line = text.strip().lines().findFirst().orElse(otherwise);
    return Ascii.truncate(CharMatcher.javaIsoControl().replaceFrom(line, ' '), SHOWN_CHARS, "...");
  }
}
