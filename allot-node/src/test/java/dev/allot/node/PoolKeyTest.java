package dev.allot.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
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
  void aPeerTakesUpAChangedFileButNotAHalfWrittenOrBrokenOne() throws IOException {
    Path file = folder.resolve("key");
    PoolKey old = PoolKey.generate(file);
    PoolKey next = PoolKey.generate(folder.resolve("next"));
    String oldText = Files.readString(file);
    String nextText = Files.readString(folder.resolve("next"));
    List<String> logged = new ArrayList<>();

    try (var keys = new KeyFile(file, new Log(logged::add))) {
      for (String passing : List.of("", nextText, nextText.strip() + oldText)) {
        Files.writeString(file, passing);
        keys.read();
        assertThat(keys.key()).isEqualTo(old);
      }
      keys.read();

      assertThat(keys.key().identities()).containsExactly(next.identity(), old.identity());
      assertThat(keys.key().acceptedOperatorTokens())
          .containsExactly(next.operatorToken(), old.operatorToken());
      assertThat(keys.key().certificatePem())
          .isEqualTo(next.certificatePem() + old.certificatePem());
    }
    assertThat(logged).hasSize(2);
    assertThat(logged.getFirst()).contains("is not a pool key", "keeps its key");
    assertThat(logged.getLast()).contains("using " + next.ids().getFirst());
  }

  @Test
  void aWrongFileIsNamed() throws IOException {
    Path file = folder.resolve("key");
    assertThatThrownBy(() -> PoolKey.load(file)).hasMessageContainingAll(file + "", "no such file");

    Files.writeString(file, PoolKey.generate(folder.resolve("real")).certificatePem());
    assertThatThrownBy(() -> PoolKey.load(file)).hasMessageContainingAll(file + "", "PRIVATE KEY");
  }
}
