package dev.allot.exec.output;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.allot.env.Runner;
import dev.allot.exec.linux.Descriptor;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process dies between two steps of a copy, and the next goes on with its descriptors. */
class KeptOutputTest {
  private final Random random = new Random(1);
  private byte[] printed = new byte[0];
  @TempDir Path folder;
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

    assertThat(log.whole()).isEqualTo(printed);
    assertThat(folder.resolve("out")).doesNotExist();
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
        () -> folder.resolve("out"),
        false,
        InstantSource.system(),
        Runnable::run,
        new Log(_ -> {}));
  }

  private void assertWholeAfterACrash() throws IOException {
    log = newLog();
    pipe = new OutputPipe(log, new SpillFile(kept.spill(), 1), kept, Runnable::run, () -> {});
    pipe.drain();

    var tail = new OutputTail();
    tail.append(ByteBuffer.wrap(printed));
    assertThat(log.tail()).isEqualTo(tail.text());
    try (OutputFile file = OutputFile.open(folder.resolve("out"))) {
      assertThat(file.isSound()).isTrue();
      assertThat(file.totalBytes()).isEqualTo(printed.length);
      for (int at = 0; at < printed.length; ) {
        Runner.Output piece = requireNonNull(file.read(at));
        int from = at;
        at += piece.bytes().length;
        assertThat(piece.bytes()).isEqualTo(Arrays.copyOfRange(printed, from, at));
      }
    }
  }
}
