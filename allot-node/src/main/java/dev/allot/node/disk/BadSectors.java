package dev.allot.node.disk;

import static java.util.Objects.requireNonNull;

import dev.allot.env.DiskException;
import dev.allot.node.log.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a file that can never be read again from a disk that is out for a while. Only the first is
 * damage: stores that were all set aside for one outage would need an operator.
 */
final class BadSectors {
  private static final String EIO = "Input/output error";
  private static final int READS = 2;

  private BadSectors() {}

  /** Every file of a store or of the membership state reports its errors through this. */
  static DiskException failure(String verb, Path file, IOException cause) {
    String error = "cannot %s %s: %s".formatted(verb, file, Failures.reason(cause));
    return new DiskException(error, explain(error, requireNonNull(file.getParent())), cause);
  }

  /** Whether the error names a file of the folder that stays unreadable while the disk works. */
  static boolean explain(String error, Path folder) {
    Matcher named = Pattern.compile(Pattern.quote(folder + "/") + "([\\w.-]+)").matcher(error);
    if (!error.contains(EIO) || !named.find()) {
      return false;
    }
    for (int read = 0; read < READS; read++) {
      if (!works(folder) || !unreadable(folder.resolve(named.group(1)))) {
        return false;
      }
    }
    return works(folder);
  }

  private static boolean unreadable(Path file) {
    try (InputStream content = Files.newInputStream(file)) {
      content.transferTo(OutputStream.nullOutputStream());
      return false;
    } catch (IOException e) {
      return String.valueOf(e.getMessage()).contains(EIO);
    }
  }

  private static synchronized boolean works(Path folder) {
    Path probe = folder.resolve("PROBE");
    try {
      DurableFiles.replace(probe, ByteBuffer.allocate(1));
      Files.delete(probe);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
