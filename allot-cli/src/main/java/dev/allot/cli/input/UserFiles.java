package dev.allot.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import dev.allot.api.ApiException;
import dev.allot.client.process.CallingProcess;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Opens the files that a user names. The JDK's own errors for these mistakes name no file. */
public final class UserFiles {
  private UserFiles() {}

  public static InputStream open(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw ApiException.invalid(file + " is a folder, not a file");
    }
    return Files.newInputStream(file);
  }

  /** In place of {@code toAbsolutePath}, which knows only the JVM's working folder. */
  public static Path located(Path path) {
    return CallingProcess.current().folder().resolve(path);
  }

  /**
   * The path for a peer, which has another working folder. A {@code ..} stays, as after a link it
   * does not undo the name before it.
   */
  public static String absolute(Path path) {
    Path absolute = located(path);
    boolean goesUp = Iterables.contains(absolute, Path.of(".."));
    return SystemText.exact(
        "the path " + absolute, (goesUp ? absolute : absolute.normalize()).toString());
  }

  /** Bytes that are not UTF-8 are replaced, and so left for the text's reader to refuse. */
  public static String readText(Path file) throws IOException {
    try (InputStream in = open(file)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
