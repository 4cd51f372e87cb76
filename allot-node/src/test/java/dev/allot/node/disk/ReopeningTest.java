package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.env.DiskException;
import dev.allot.env.Mutation;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A used store is opened to be read, and then closed and opened to be written. */
class ReopeningTest {
  private static final byte[] KEY = "key".getBytes(UTF_8);
  private static final Space SPACE = new Space(100L << 30, 50L << 30);

  private Path folder;
  private Backend backend;

  @BeforeEach
  void restartAUsedStore(@TempDir Path data) {
    folder = data.resolve("store");
    Database.loadLibrary(data);
    try (Database used = Database.openToWrite(folder, SPACE.totalBytes())) {
      used.write(List.of(Mutation.put(KEY, KEY)));
    }
    backend = new Backend(folder, () -> SPACE, new Log(_ -> {}));
  }

  @AfterEach
  void close() {
    backend.close();
  }

  @Test
  void everyReadMeanwhileFindsItsRow() {
    var tending = CompletableFuture.runAsync(backend::tend);
    do {
      assertThat(backend.get(KEY)).isEqualTo(KEY);
    } while (!tending.isDone());
    tending.join();

    assertThat(backend.get(KEY)).isEqualTo(KEY);
  }

  @Test
  void ifItCannotBeWrittenItCanStillBeRead() throws IOException {
    Files.delete(folder.resolve("LOCK"));
    Files.createDirectory(folder.resolve("LOCK"));

    assertThatThrownBy(backend::tend).isInstanceOf(DiskException.class);
    assertThat(backend.get(KEY)).isEqualTo(KEY);
  }

  @Test
  void ifItCannotBeOpenedAtAllAReadSaysWhy() throws IOException {
    Files.writeString(folder.resolve("CURRENT"), "nonsense");

    assertThatThrownBy(backend::tend).hasMessageContaining("is damaged");
    assertThatThrownBy(() -> backend.get(KEY)).hasMessageContaining("is damaged");
  }
}
