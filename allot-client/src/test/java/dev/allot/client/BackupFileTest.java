package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupHead;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  private static final String PAGE = "the rows of a shard";
  private static final byte[] SOUND = BackupChecksum.prependedTo(PAGE.getBytes(UTF_8));

  @TempDir Path folder;

  @Test
  void aFileThatIsCutAnywhereIsRefused() throws IOException {
    byte[] whole = sample();
    assertThat(read(whole)).containsExactly("pool", PAGE);
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> read(cut)).hasMessageContaining("is cut short or damaged");
    }
  }

  @Test
  void aFlippedBitIsRefusedUnlessItChangesNothingThatIsRead() throws IOException {
    byte[] whole = sample();
    int refused = 0;
    for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      try {
        assertThat(read(damaged)).containsExactly("pool", PAGE);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("is cut short or damaged");
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(whole.length * Byte.SIZE / 2);
  }

  @Test
  void aPartThatWasDamagedBeforeItWasWrittenIsRefused() {
    byte[] damaged = SOUND.clone();
    damaged[9] ^= 1;

    assertThatThrownBy(() -> read(sample(damaged, SOUND))).hasMessageContaining("a page of");
    assertThatThrownBy(() -> read(sample(SOUND, damaged))).hasMessageContaining("its head");
  }

  private List<String> read(byte[] bytes) throws IOException {
    Path path = Files.write(folder.resolve("backup"), bytes);
    try (BackupFile file = BackupFile.open(path)) {
      List<String> found = new ArrayList<>(List.of(file.head().pool()));
      file.read(
          0,
          page -> {
            found.add(new String(page, BackupChecksum.BYTES, PAGE.length(), UTF_8));
            return 1;
          });
      return found;
    } finally {
      Files.delete(path);
    }
  }

  private static byte[] sample() throws IOException {
    return sample(SOUND, SOUND);
  }

  private static byte[] sample(byte[] page, byte[] state) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("shard"));
      zip.write(ByteBuffer.allocate(Integer.BYTES).putInt(page.length).array());
      zip.write(page);
      zip.putNextEntry(new ZipEntry(BackupFile.MANIFEST));
      zip.write(
          PeerReply.JSON.writeValueAsBytes(
              new BackupFile.Manifest(
                  new BackupHead("pool", 1, 0, state, null),
                  List.of(new BackupFile.Part("shard", 1)))));
    }
    return bytes.toByteArray();
  }
}
