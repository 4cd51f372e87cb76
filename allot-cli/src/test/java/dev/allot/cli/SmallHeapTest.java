package dev.allot.cli;

import static dev.allot.cli.StandInPeer.SOUND;
import static dev.allot.cli.StandInPeer.outputs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.api.BackupPage;
import dev.allot.api.Pause;
import dev.allot.api.Setback;
import dev.allot.api.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands whose memory must not grow with the pool or the job. */
@Tag("sweep")
@Timeout(600)
class SmallHeapTest {
  @TempDir Path folder;
  @AutoClose private final StandInPeer peer = new StandInPeer();

  @Test
  void aBackupOfMoreKeysThanTheHeapHoldsIsSavedAndChecked() throws Exception {
    var pages = new AtomicInteger();
    peer.answer(
        "/v1/backup/p/shards/0",
        _ -> {
          int page = pages.incrementAndGet();
          return new BackupPage(SOUND, page < 100 ? "more" : null, outputs(page * 3_000, 3_000));
        });
    peer.answer(
        "/v1/backup/objects/small",
        asked -> {
          Map<String, byte[]> objects = new HashMap<>();
          asked.path("keys").forEach(key -> objects.put(key.asText(), SOUND));
          return Map.of("objects", objects);
        });
    String backup = folder.resolve("pool.backup").toString();

    assertThat(inSmallHeap("backup", backup)).contains("with 300,000 objects");
    assertThat(inSmallHeap("restore", "--check", backup)).contains("is whole");
  }

  @Test
  void aPoolWithMoreJobsThanTheHeapHoldsIsResumed() throws Exception {
    var setback = new Setback(Setback.Cause.RESTORE, List.of(), null, 1);
    peer.answer("/v1/resume", _ -> new Pause(1, List.of(setback), List.of()));
    peer.answer("/v1/status", _ -> Map.of("lanes", List.of()));
    var pages = new AtomicInteger();
    peer.answer(
        "/v1/jobs",
        _ -> {
          int page = pages.incrementAndGet();
          var jobs =
              IntStream.range(page * 1_000, (page + 1) * 1_000)
                  .mapToObj(SmallHeapTest::waitingJob)
                  .toList();
          return page < 200 ? Map.of("jobs", jobs, "next", "more") : Map.of("jobs", jobs);
        });

    String said = inSmallHeap("resume", "--yes");

    assertThat(said.lines().filter(line -> line.startsWith("job-")).count()).isEqualTo(200_000);
    assertThat(said.lines().toList().getLast()).startsWith("Resumed.");
  }

  @Test
  void foldersWithMoreFilesThanTheHeapHoldsAreSent() throws Exception {
    Path files = Files.createDirectory(folder.resolve("files"));
    for (int i = 0; i < 10_000; i++) {
      Files.createFile(files.resolve("a-file-with-a-long-name-".repeat(4) + i));
    }
    for (int i = 1; i <= 12; i++) {
      Files.createSymbolicLink(folder.resolve("shard" + i), files);
    }
    var sets = new AtomicInteger();
    peer.answer(
        "/v1/files/sets/",
        _ -> {
          sets.incrementAndGet();
          return Map.of();
        });
    peer.answer("/v1/", _ -> Map.of("jobs", List.of(), "conflicts", List.of()));
    peer.answer(
        "/v1/tasks",
        sent ->
            Map.of(
                "conflicts",
                List.of(),
                "tasks",
                sent.path("tasks")
                    .valueStream()
                    .map(
                        task ->
                            new Submission(
                                "0-0-0",
                                task.path("key").asText(),
                                Submission.Status.ACCEPTED,
                                null))
                    .toList()));

    inSmallHeap(
        "submit",
        "--lane=a",
        "--job=j",
        "--array=1-12",
        "--send",
        folder + "/shard{}",
        "--",
        "true");

    assertThat(sets).hasValue(12);
  }

  private static Map<String, Object> waitingJob(int id) {
    return Map.of(
        "lane",
        "a",
        "job",
        "job-" + id,
        "id",
        id,
        "waiting",
        1,
        "state",
        "unfinished",
        "open_parts",
        List.of());
  }

  /** Returns all that the command printed. */
  private String inSmallHeap(String... arguments) throws IOException, InterruptedException {
    Path said = folder.resolve("said");
    ProcessBuilder command = BackupCommandsTest.allot(arguments);
    command
        .command()
        .addAll(1, List.of("-Xmx48m", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError"));
    command.environment().putAll(Map.of("ALLOT_URL", peer.url(), "ALLOT_TOKEN", "token"));
    Process process = command.redirectErrorStream(true).redirectOutput(said.toFile()).start();
    try {
      int code = process.waitFor();
      String text = Files.readString(said);
      assertThat(code).as(text.substring(Math.max(0, text.length() - 2_000))).isZero();
      return text;
    } finally {
      process.destroyForcibly();
    }
  }
}
