package dev.allot.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Mutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

class RedoLogTest {
  private static final List<Mutation> WRITES =
      List.of(
          Mutation.put(new byte[] {1}, new byte[] {2}),
          Mutation.delete(new byte[] {3}),
          Mutation.deleteRange(new byte[] {4}, new byte[] {5}));

  /** Never changes: a peer that is upgraded after a crash has its latest writes in this form. */
  private static final String RECORD_OF_FORMAT_3 =
      "d5d1753400000019"
          + "0000000000000007"
          + "000000000000000003000000"
          + "0101010102000103"
          + "0f01040105";

  @TempDir Path folder;

  @Test
  void aRecordOfFormat3IsRead() throws IOException {
    Files.write(folder.resolve(RedoLog.FILE), HexFormat.of().parseHex(RECORD_OF_FORMAT_3));

    assertThat(new RedoLog(folder).read())
        .usingRecursiveComparison()
        .isEqualTo(new RedoLog.Lap(7, 10, WRITES));
  }

  @Test
  void aRecordThatIsTornAtAnyByteEndsTheLapBeforeIt() throws IOException {
    var log = new RedoLog(folder);
    log.append(7, EncodedWrites.encode(WRITES));
    log.append(10, EncodedWrites.encode(WRITES));
    log.close();
    Path file = folder.resolve(RedoLog.FILE);
    byte[] whole = Files.readAllBytes(file);
    assertThat(log.read().to()).isEqualTo(13);

    for (int at = 4096; at < 4096 + RECORD_OF_FORMAT_3.length() / 2; at++) {
      Files.write(file, Arrays.copyOf(whole, at));
      assertThat(log.read().to()).isEqualTo(10);
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) 0x80;
      Files.write(file, flipped);
      assertThat(log.read().to()).isEqualTo(10);
    }
  }

  @Test
  void aSoundRecordOfAnEarlierLapIsNotRead() {
    var log = new RedoLog(folder);
    log.append(0, EncodedWrites.encode(WRITES));
    log.append(3, EncodedWrites.encode(WRITES));
    log.rewind();
    log.append(6, EncodedWrites.encode(WRITES));
    log.close();

    assertThat(log.read()).usingRecursiveComparison().isEqualTo(new RedoLog.Lap(6, 9, WRITES));
  }

  @Test
  void writesAreEncodedAsRocksDbEncodesThem() throws RocksDBException {
    Database.loadLibrary(folder);
    for (int length : new int[] {0, 127, 128, 16_383, 16_384, 1 << 21}) {
      byte[] string = new byte[length];
      byte[] end = {1};
      List<Mutation> writes =
          List.of(
              Mutation.put(end, string),
              Mutation.delete(string),
              Mutation.deleteRange(string, end));
      try (var batch = new WriteBatch()) {
        batch.put(end, string);
        batch.delete(string);
        batch.deleteRange(string, end);

        assertThat(EncodedWrites.encode(writes)).isEqualTo(batch.data());
        assertThat(EncodedWrites.encode(EncodedWrites.decode(batch.data())))
            .isEqualTo(batch.data());
      }
    }
  }
}
