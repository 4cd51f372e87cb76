package dev.allot.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.DeflatedPart;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZipWriterTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 32_768, 32_769, 1_000_000})
  void theJdkReadsItByItsDirectoryAndAsAStream(int size) throws IOException {
    var noise = new byte[size];
    new Random(size).nextBytes(noise);
    // Its sample shrinks, and its rest does not.
    byte[] mixed = noise.clone();
    Arrays.fill(mixed, 0, size / 10, (byte) 0);
    Path file = folder.resolve("archive");
    try (OutputStream out = Files.newOutputStream(file);
        var zip = new ZipWriter(out, folder);
        ZipWriter.Draft draft = zip.draft()) {
      draft.write(mixed, 0, size / 2);
      zip.add("whole", noise);
      draft.write(mixed, size / 2, size - size / 2);
      draft.addAs("joined");
      zip.finish();
    }

    try (var zip = new ZipFile(file.toFile());
        var stream = new ZipInputStream(Files.newInputStream(file))) {
      assertThat(zip.getInputStream(zip.getEntry("joined"))).hasBinaryContent(mixed);
      for (byte[] bytes : new byte[][] {noise, mixed}) {
        assertThat(stream.getNextEntry().getSize()).isEqualTo(size);
        assertThat(stream.readAllBytes()).isEqualTo(bytes);
      }
    }
  }

  @Test
  void aPartThatWouldSpoilTheStreamIsDamaged() {
    byte[] part = DeflatedPart.of(new byte[] {1, 2, 3});
    byte[] ended = Arrays.copyOf(part, part.length + 2);
    ended[part.length] = DeflatedPart.end()[0];

    assertThat(DeflatedPart.inflate(part)).containsExactly(1, 2, 3);
    assertThat(DeflatedPart.inflate(ended)).isEmpty();
    assertThat(DeflatedPart.inflate(Arrays.copyOf(part, part.length - 1))).isEmpty();
  }
}
