package dev.allot.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogWriterTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLogThatHangsHoldsUpNobodyAndLaterSaysWhatItDropped() throws InterruptedException {
    var disk = new CompletableFuture<Void>();
    BlockingQueue<String> written = new LinkedBlockingQueue<>();
    var writer =
        new LogWriter(
            line -> {
              disk.join();
              written.add(line);
            });

    for (int i = 0; i < LogWriter.MOST_WAITING + 3; i++) {
      writer.accept("line " + i);
    }
    writer.flush();
    disk.complete(null);

    for (int i = 0; i < LogWriter.MOST_WAITING; i++) {
      assertThat(written.take()).isEqualTo("line " + i);
    }
    writer.accept("next");
    assertThat(written.take()).contains("3 lines were dropped");
    assertThat(written.take()).isEqualTo("next");
  }
}
