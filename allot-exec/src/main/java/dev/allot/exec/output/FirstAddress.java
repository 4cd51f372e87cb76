package dev.allot.exec.output;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.allot.env.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Where a peer listened when it first used its folder, by which readers find its output. */
public final class FirstAddress {
  private FirstAddress() {}

  /** The file takes the present address, unless it has one. */
  public static String in(Path file, Address listen) throws IOException {
    // A full disk or a power cut can leave it empty.
    if (file.toFile().length() == 0) {
      Files.deleteIfExists(file);
      Files.writeString(
          file, listen + "\n", StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    }
    return Files.readString(file, ISO_8859_1).strip();
  }
}
