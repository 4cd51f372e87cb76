package dev.allot.node.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.Runner;
import dev.allot.node.log.Log;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputTest {
  private static final String MARK = "0123456789abcdef";

  @TempDir Path folder;
  private Instant now = Instant.now();

  @Test
  void theReportIsFoundWhereverReadsSplitIt() throws IOException {
    for (int length = CellOutput.BUFFER_BYTES - 50; length <= CellOutput.BUFFER_BYTES; length++) {
      String printed = "x".repeat(length);
      InputStream pipe = new ByteArrayInputStream((printed + MARK + "007+").getBytes(UTF_8));
      StringBuilder seen = new StringBuilder();

      assertThat(CellOutput.copy(pipe, MARK, bytes -> seen.append(UTF_8.decode(bytes))))
          .isEqualTo(new CellOutput.End(7, true));
      assertThat(seen.toString()).isEqualTo(printed);
    }
  }

  @Test
  void theTailStartsAtAWholeCharacter() {
    OutputTail tail = new OutputTail();
    for (int i = 0; i < 2000; i++) {
      tail.append(UTF_8.encode("日"));
    }
    assertThat(tail.text())
        .isEqualTo("[allot: the first 1905 bytes were cut]\n" + "日".repeat(1365));
  }

  @Test
  void aLongLogKeepsItsStartAndEndAcrossARestart() throws IOException {
    byte[] printed = new byte[20_000_003];
    new SplittableRandom(1).nextBytes(printed);
    keep(open(OutputStore.BUDGET_BYTES), "task", printed);

    OutputStore restarted = open(OutputStore.BUDGET_BYTES);
    long keptBytes = 0;
    int next = 0;
    Runner.Output piece;
    do {
      piece = restarted.read("task", 1, next);
      next = (int) piece.offset() + piece.bytes().length;
      assertThat(piece.bytes()).isEqualTo(Arrays.copyOfRange(printed, (int) piece.offset(), next));
      keptBytes += piece.bytes().length;
    } while (!piece.ended());
    assertThat(next).isEqualTo(printed.length);
    assertThat(keptBytes).isEqualTo(OutputLog.HEAD_BYTES + OutputLog.RING_BYTES);
    assertThat(restarted.read("task", 2, 0)).isNull();
    assertThat(restarted.read("../" + folder.getFileName() + "/task", 1, 0)).isNull();
  }

  @Test
  void theOldestGoesWhenTheStoreIsFullAndAllGoWithAge() throws IOException {
    OutputStore store = open(250_000);
    for (String id : List.of("first", "second", "third")) {
      keep(store, id, new byte[100_000]);
    }
    assertThat(store.read("first", 1, 0)).isNull();
    assertThat(store.read("second", 1, 0)).isNotNull();

    now = now.plus(OutputStore.LIFE).plus(Duration.ofHours(1));
    open(250_000).expire();
    assertThat(folder).isEmptyDirectory();
  }

  private OutputStore open(long budgetBytes) throws IOException {
    OutputStore store =
        new OutputStore(folder, budgetBytes, () -> now, new Log(System.err::println));
    store.load();
    return store;
  }

  private static void keep(OutputStore store, String id, byte[] printed) {
    OutputLog log = store.begin(id, 1);
    log.append(ByteBuffer.wrap(printed));
    store.end(log);
  }
}
