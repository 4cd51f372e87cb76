package dev.allot.exec.output;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.primitives.Bytes;
import dev.allot.api.Tail;
import dev.allot.env.Runner;
import dev.allot.exec.linux.Descriptor;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process dies between two steps of a copy, and the next goes on with its descriptors. */
class KeptOutputTest {
  private final Random random = new Random(1);
  private byte[] printed = new byte[0];
  @TempDir Path folder;
  private boolean diskFails;
  private Instant now = Instant.EPOCH;
  private OutputLog log;
  private OutputPipe pipe;
  private OutputPipe.Kept kept;

  @BeforeEach
  void begin() throws IOException {
    log = newLog();
    pipe = new OutputPipe(log, new SpillFile(folder, 1), null, Runnable::run, () -> {});
    print(pipe.tasksEnd(), 100);
    pipe.drain();
    kept = OutputPipe.Kept.of(pipe.keep());
  }

  @AfterEach
  void close() throws IOException {
    pipe.close();
    kept.spill().close();
  }

  @Test
  void aPieceThatHasLeftThePipeAndIsNotLoggedIsNotLost() throws IOException {
    print(kept.ends().far(), 5_000);
    var _ = kept.ends().near().readThrough(kept.transit(), log.totalBytes());
    print(kept.ends().far(), 70);

    assertWholeAfterACrash();
  }

  @Test
  void aPieceThatIsLoggedIsNotRepeated() throws IOException {
    print(kept.ends().far(), 5_000);
    pipe.copy();

    assertWholeAfterACrash();
  }

  @Test
  void aSpillGoesOnWhereItWasLeft() throws IOException {
    print(kept.spill(), 300_000);
    print(kept.ends().far(), 70);
    pipe.copy();
    pipe.copy();

    assertWholeAfterACrash();
  }

  @Test
  void aPieceThatMadeAShortStreamLongIsNotRepeated() throws IOException {
    print(kept.ends().far(), 5_000);
    pipe.copy();
    pipe.copy();
    print(kept.ends().far(), 70);
    pipe.copy();

    assertWholeAfterACrash();
  }

  @Test
  void aShortStreamStaysOffTheDisk() throws IOException {
    print(kept.ends().far(), 70);
    pipe.drain();
    log = newLog();
    kept.restore(log);

    assertThat(log.latest()).isEqualTo(printed);
    assertThat(folder.resolve("out")).doesNotExist();
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFileThatWasEndedBeforeTheOutcomeWasSavedIsReadToItsEnd() throws IOException {
    printAndCopy(5_000);
    var _ = log.end(true);

    assertWholeAfterACrash();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 3_000})
  void aFileThatIsMissingOrShortCostsOnlyTheBytesBeforeTheTail(int bytesLeft) throws IOException {
    printAndCopy(50_000);
    byte[] start = Arrays.copyOf(Files.readAllBytes(folder.resolve("out")), bytesLeft);
    Files.delete(folder.resolve("out"));
    if (bytesLeft > 0) {
      Files.write(folder.resolve("out"), start);
    }

    crash();
    crash();
    printAndCopy(70);

    assertKeptFrom(50_100 - Tail.MAX_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theLogGoesOnOnceTheDiskWorksAgain(int crashesMeanwhile) throws IOException {
    diskFails = true;
    printAndCopy(50_000);
    for (int i = 0; i < crashesMeanwhile; i++) {
      crash();
    }
    diskFails = false;
    now = now.plusSeconds(1);
    printAndCopy(9_000);
    crash();

    assertKeptFrom(50_100 - Tail.MAX_BYTES);
  }

  private void printAndCopy(int count) throws IOException {
    print(kept.ends().far(), count);
    pipe.drain();
  }

  private void assertKeptFrom(int offset) throws IOException {
    assertThat(log.hasGap()).isTrue();
    assertFileHasAllFrom(offset);
  }

  /** Closing any copy drops a process's own locks, as its death does. */
  @Test
  void aProcessThatDiesAsItEmptiesTheSpillFileLeavesItLocked() throws IOException {
    Path file = Path.of("/proc/self/fd/" + kept.spill().number());
    assertThat(new SpillFile(kept.spill(), 1).tryLock()).isTrue();
    Descriptor.open(file).close();

    try (Descriptor other = Descriptor.open(file)) {
      assertThat(other.isLockedByAnotherProcess()).isTrue();
    }
  }

  private void print(Descriptor to, int count) throws IOException {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    to.write(ByteBuffer.wrap(bytes));
    printed = Bytes.concat(printed, bytes);
  }

  private OutputLog newLog() {
    return new OutputLog(
        () -> folder.resolve(diskFails ? "missing/out" : "out"),
        false,
        () -> now,
        Ticker.systemTicker(),
        Runnable::run,
        new Log(_ -> {}));
  }

  private void assertWholeAfterACrash() throws IOException {
    crash();
    assertThat(log.hasGap()).isFalse();
    assertFileHasAllFrom(0);
  }

  private void crash() throws IOException {
    log = newLog();
    pipe = new OutputPipe(log, new SpillFile(kept.spill(), 1), kept, Runnable::run, () -> {});
    pipe.drain();
  }

  private void assertFileHasAllFrom(int offset) throws IOException {
    var tail = new OutputTail();
    tail.append(ByteBuffer.wrap(printed));
    assertThat(log.tail()).isEqualTo(tail.text());
    try (OutputFile file = OutputFile.open(folder.resolve("out"))) {
      assertThat(file.isSound()).isTrue();
      assertThat(file.totalBytes()).isEqualTo(printed.length);
      assertThat(requireNonNull(file.read(0)).offset()).isEqualTo(offset);
      for (int at = offset; at < printed.length; ) {
        Runner.Output piece = requireNonNull(file.read(at));
        int from = at;
        at += piece.bytes().length;
        assertThat(piece.bytes()).isEqualTo(Arrays.copyOfRange(printed, from, at));
      }
    }
  }
}
