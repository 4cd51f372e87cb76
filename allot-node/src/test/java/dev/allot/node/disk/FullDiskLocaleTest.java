package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.DiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskLocaleTest {
  @Test
  void aFullDiskIsKnownWhereTheSystemSpeaksGerman(@TempDir Path folder) throws Exception {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            FullDiskLocaleTest.class.getName(),
            folder.toString());
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de_DE:de"));

    String printed = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

    assertThat(printed).startsWith("Auf dem").endsWith("full: true");
  }

  public static void main(String[] arguments) {
    System.out.println(failureOfAWrite().getMessage());
    Database.loadLibrary(Path.of(arguments[0]));
    System.out.print("full: " + Database.full(failureOfAWrite()));
  }

  private static DiskException failureOfAWrite() {
    try {
      Files.write(Path.of("/dev/full"), new byte[1]);
      throw new AssertionError("/dev/full took a byte");
    } catch (IOException e) {
      return new DiskException(String.valueOf(e.getMessage()), false, e);
    }
  }
}
