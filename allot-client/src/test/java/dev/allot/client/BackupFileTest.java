package dev.allot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.allot.api.ApiError;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupHead;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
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

    assertThatThrownBy(() -> read(sample(damaged, SOUND, 1))).hasMessageContaining("a page of");
    assertThatThrownBy(() -> read(sample(SOUND, damaged, 1))).hasMessageContaining("its head");
  }

  @Test
  void aRefillGoesOnPastAShardThatRefuses() throws IOException {
    List<String> calls = new CopyOnWriteArrayList<>();
    HttpServer peer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    peer.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath();
            calls.add(path);
            exchange.sendResponseHeaders(path.endsWith("/shards/0") ? 409 : 200, 0);
            PeerReply.JSON.writeValue(
                exchange.getResponseBody(),
                Map.of(
                    "backup",
                    "b",
                    "pages",
                    1,
                    "error",
                    new ApiError(ApiError.Code.CONFLICT, "it has rows")));
          }
        });
    peer.start();
    URI url = URI.create("http://localhost:" + peer.getAddress().getPort());
    var client =
        new AllotClient(new ClientConfig(List.of(url), "token", null, Duration.ofMinutes(1)));
    try (BackupFile file =
        BackupFile.open(Files.write(folder.resolve("backup"), sample(SOUND, SOUND, 2)))) {
      assertThatThrownBy(() -> client.admin().backups().refill(file, List.of(0, 1)))
          .hasMessage("it has rows. The other shards were filled");
      assertThat(calls).contains("/v1/restore/b/shards/1", "/v1/restore/b/finish");
    } finally {
      peer.stop(0);
    }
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
    return sample(SOUND, SOUND, 1);
  }

  private static byte[] sample(byte[] page, byte[] state, int shards) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("shard"));
      zip.write(ByteBuffer.allocate(Integer.BYTES).putInt(page.length).array());
      zip.write(page);
      zip.putNextEntry(new ZipEntry(BackupFile.MANIFEST));
      zip.write(
          PeerReply.JSON.writeValueAsBytes(
              new BackupFile.Manifest(
                  new BackupHead("pool", shards, 0, state, null, null, null),
                  Collections.nCopies(shards, new BackupFile.Part("shard", 1)),
                  null,
                  null)));
    }
    return bytes.toByteArray();
  }
}
