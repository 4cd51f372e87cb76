package dev.allot.exec.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.allot.exec.host.TaskUser;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs skopeo, which speaks to registries, and umoci, which unpacks layers. */
final class ImageTool {
  /** No other may pass, as skopeo would find the operator's own credentials by them. */
  private static final Pattern PASSED = Pattern.compile("PATH|SSL_CERT_.*|(?i:.*_proxy)");

  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final int MOST_OUTPUT_BYTES = 8 << 20;
  private static final long LOOK_MS = 20;

  /** A higher one stands for a signal. */
  private static final int LAST_EXIT_CODE = 128;

  /** Called often while a tool runs, which it ends by throwing, and once more if it fails. */
  interface Watch {
    void check() throws IOException, ImageFailure;
  }

  private ImageTool() {}

  static List<String> missing() {
    List<String> path = Splitter.on(':').splitToList(System.getenv().getOrDefault("PATH", ""));
    return Stream.of("skopeo", "umoci", "setpriv")
        .filter(tool -> path.stream().noneMatch(bin -> Files.isExecutable(Path.of(bin, tool))))
        .toList();
  }

  /** For a call that moves no layers. */
  static Watch briefly() {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    return () -> {
      if (System.nanoTime() - deadline > 0) {
        throw new ImageFailure("the call for its description made no progress");
      }
    };
  }

  /**
   * Returns what it printed. Layouts must be named from within the folder, as both tools cut a path
   * at its first colon.
   */
  static byte[] run(Path folder, List<String> words, Watch watch)
      throws IOException, ImageFailure, InterruptedException {
    // In the peer's own process group, Ctrl-C would end it too.
    List<String> command =
        new ArrayList<>(List.of("setsid", "nice", "setpriv", "--pdeathsig=KILL"));
    if (TaskUser.PEER_IS_ROOT) {
      command.add("--bounding-set=-all,+dac_override");
    }
    command.addAll(words);
    var builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().keySet().removeIf(name -> !PASSED.matcher(name).matches());
    builder.environment().put("HOME", "/proc/none");
    // For a mirror, skopeo reads its default file even with --no-creds.
    builder.environment().put("REGISTRY_AUTH_FILE", "/proc/none/auth.json");
    Process tool = builder.start();
    try {
      tool.getOutputStream().close();
      Future<byte[]> output = read(tool.getInputStream());
      Future<byte[]> errors = read(tool.getErrorStream());
      while (!tool.waitFor(LOOK_MS, TimeUnit.MILLISECONDS)) {
        watch.check();
      }
      if (tool.exitValue() != 0) {
        watch.check();
        if (tool.exitValue() > LAST_EXIT_CODE) {
          throw new IOException(words.getFirst() + " was killed");
        }
        throw new ImageFailure(causeIn(errors.get(), words.getFirst() + " failed"));
      }
      if (output.get().length == MOST_OUTPUT_BYTES) {
        throw new ImageFailure(
            "its description is larger than %d MiB".formatted(MOST_OUTPUT_BYTES >> 20));
      }
      return output.get();
    } catch (ExecutionException e) {
      throw new IOException(e);
    } finally {
      tool.destroyForcibly().onExit().join();
    }
  }

  private static String causeIn(byte[] errors, String ifSilent) {
    String last = new String(errors, UTF_8).strip().lines().reduce(ifSilent, (_, line) -> line);
    String plain = last.replaceFirst("^time=.*? msg=\"(.*)\"$", "$1").replace("\\\"", "\"");
    plain = plain.replaceFirst("^Error parsing image name \".*?\": ", "");
    return CharMatcher.javaIsoControl().or(CharMatcher.is('⨯')).removeFrom(plain).strip();
  }

  private static Future<byte[]> read(InputStream stream) {
    var reading =
        new FutureTask<>(
            () -> {
              try (stream) {
                byte[] kept = stream.readNBytes(MOST_OUTPUT_BYTES);
                stream.transferTo(OutputStream.nullOutputStream());
                return kept;
              }
            });
    Thread.ofPlatform().daemon().name("allot-image-tool").start(reading);
    return reading;
  }
}
