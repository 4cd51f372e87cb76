package dev.allot.sim.stories;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.BackupHead;
import dev.allot.api.BackupPage;
import dev.allot.api.Json;
import dev.allot.api.Reply;
import dev.allot.gateway.PoolApi;
import dev.allot.sim.pool.SimulatedHost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/** A backup, taken and restored as a client does it, at any host that answers. */
record SimulatedBackup(BackupHead head, List<List<BackupPage>> shards, int restarts) {
  private static final long PATIENCE_MS = 120_000;

  /** {@code between} runs after each page, and is told its shard. */
  static SimulatedBackup take(Stage stage, IntConsumer between) {
    BackupHead first = insist(stage, (api, reply) -> api.backups().head(reply));
    List<List<BackupPage>> shards = new ArrayList<>();
    int restarts = 0;
    while (shards.size() < first.shards()) {
      int shard = shards.size();
      List<BackupPage> pages = new ArrayList<>();
      try {
        do {
          String after = pages.isEmpty() ? null : pages.getLast().next();
          pages.add(
              insist(stage, (api, reply) -> api.backups().page(first.pool(), shard, after, reply)));
          between.accept(shard);
        } while (pages.getLast().next() != null);
        shards.add(pages);
      } catch (ApiException e) {
        assertThat(e.error().code()).isEqualTo(ApiError.Code.CURSOR_EXPIRED);
        restarts++;
      }
    }
    return new SimulatedBackup(
        insist(stage, (api, reply) -> api.backups().head(reply)), shards, restarts);
  }

  private record Manifest(BackupHead head, List<Part> shards) {}

  private record Part(String entry, int pages) {}

  /** Reads a file that a real client wrote. */
  static SimulatedBackup read(Path file) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(file)) {
      Manifest manifest =
          Json.builder()
              .build()
              .readValue(Files.readAllBytes(zip.getPath("manifest.json")), Manifest.class);
      List<List<BackupPage>> shards = new ArrayList<>();
      for (Part part : manifest.shards()) {
        ByteBuffer entry = ByteBuffer.wrap(Files.readAllBytes(zip.getPath(part.entry())));
        List<BackupPage> pages = new ArrayList<>();
        while (pages.size() < part.pages()) {
          byte[] rows = new byte[entry.getInt()];
          entry.get(rows);
          pages.add(new BackupPage(rows, null));
        }
        shards.add(pages);
      }
      return new SimulatedBackup(manifest.head(), shards, 0);
    }
  }

  String found(Stage stage) {
    return insist(stage, (api, reply) -> api.backups().found(head.state(), reply));
  }

  String refill(Stage stage, List<Integer> lost) {
    return insist(stage, (api, reply) -> api.backups().refill(head.state(), lost, reply));
  }

  void restore(Stage stage, Runnable between) {
    restorePaused(stage, between);
    Disasters.resume(stage);
  }

  void restorePaused(Stage stage, Runnable between) {
    String id = found(stage);
    for (int shard = 0; shard < shards.size(); shard++) {
      send(stage, id, shard, between);
    }
    finishPaused(stage, id);
  }

  void send(Stage stage, String id, int shard, Runnable between) {
    List<BackupPage> pages = shards.get(shard);
    for (int next = 0; next < pages.size(); between.run()) {
      next = load(stage, id, shard, pages.get(next).rows());
    }
  }

  static int load(Stage stage, String id, int shard, byte[] rows) {
    return SimulatedBackup.<Integer>insist(
        stage, (api, reply) -> api.backups().load(id, shard, rows, reply));
  }

  static void finish(Stage stage, String id) {
    finishPaused(stage, id);
    Disasters.resume(stage);
  }

  static void finishPaused(Stage stage, String id) {
    SimulatedBackup.<Boolean>insist(stage, (api, reply) -> api.backups().finish(id, reply));
  }

  static <T> T insist(Stage stage, BiConsumer<PoolApi, Reply<T>> call) {
    long untilMs = stage.world.nowMs() + PATIENCE_MS;
    List<SimulatedHost> hosts = stage.pool.hosts();
    for (int i = 0; ; i++) {
      try {
        return stage.call(hosts.get(i % hosts.size()), call);
      } catch (ApiException e) {
        if (e.error().code() != ApiError.Code.UNAVAILABLE || stage.world.nowMs() > untilMs) {
          throw e;
        }
        stage.world.runForMs(200);
      }
    }
  }
}
