package dev.allot.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PoolKeyTest {
  @TempDir Path folder;

  @Test
  void aNewKeyIsPrivateAndNeverOverwritten() throws IOException {
    Path file = folder.resolve("key");
    PoolKey key = PoolKey.generate(file);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> PoolKey.generate(file)).hasMessageContaining("never overwritten");
    assertThat(PoolKey.load(file).operatorToken()).isEqualTo(key.operatorToken());
    assertThat(key.certificatePem()).doesNotContain("PRIVATE");
    assertThat(PoolKey.generate(folder.resolve("other")).operatorToken())
        .isNotEqualTo(key.operatorToken());
  }

  @Test
  void aKeyThatWentThroughAWindowsEditorStillLoads() throws IOException {
    Path file = folder.resolve("key");
    PoolKey key = PoolKey.generate(file);
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n").strip());

    assertThat(PoolKey.load(file).operatorToken()).isEqualTo(key.operatorToken());
  }

  @Test
  void aWrongFileIsNamed() throws IOException {
    Path file = folder.resolve("key");
    assertThatThrownBy(() -> PoolKey.load(file)).hasMessageContainingAll(file + "", "no such file");

    Files.writeString(file, PoolKey.generate(folder.resolve("real")).certificatePem());
    assertThatThrownBy(() -> PoolKey.load(file)).hasMessageContainingAll(file + "", "PRIVATE KEY");
  }
}
