package dev.allot.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import dev.allot.api.JobInput;
import dev.allot.exec.config.FileWaits;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.files.Collected;
import dev.allot.files.FileSets;
import dev.allot.files.OutputPacker;
import dev.allot.files.Packer;
import dev.allot.files.Throttle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class TaskInputsTest extends StoreCase {
  private static final UnixAccount ME = UnixAccount.of("me", TaskUser.PEER_UID);
  private static final long MIB = 1 << 20;

  private FileCache cache;

  @BeforeEach
  void openCache() throws IOException {
    cache = cacheOf(1 << 30);
  }

  @Test
  void theCacheFetchesOnceAndDropsTheOldest() throws IOException {
    cache = cacheOf(150_000);
    String first = "a".repeat(100_000);
    String set = send(first);
    copyOf(set);
    Files.delete(fileOf(first));
    Path running = copyOf(set);
    copyOf(send("b".repeat(100_000)));
    assertThat(running.resolve("file")).hasContent(first);
    assertThatThrownBy(() -> copyOf(set)).hasMessageContaining("has no piece");
  }

  @Test
  void aCacheThatWasDeletedIsFilledAgain() throws IOException {
    String set = send("text");
    copyOf(set);
    Files.move(local.resolve("cache"), local.resolve("deleted"));
    copyOf(set);
    Files.delete(fileOf("text"));
    assertThat(copyOf(set).resolve("file")).hasContent("text");
  }

  @Test
  void noTaskGetsAFileThatChangedInTheCache() throws IOException {
    var many = new Packer();
    for (int i = 0; i < 120; i++) {
      many.add(Files.writeString(local.resolve("file" + i), "sound" + i));
    }
    String set = many.store(depot(LANE), Packer.Progress.NONE);
    copyOf(set);
    try (Stream<Path> cached = Files.walk(local.resolve("cache"))) {
      for (Path file : cached.filter(Files::isRegularFile).toList()) {
        Files.writeString(file, Files.readString(file).replace("sound7", "sOund7"));
      }
    }
    assertThat(copyOf(set).resolve("file7")).hasContent("sound7");
  }

  @Test
  void anItemFromLevel5GetsTheZerosThatItsJobsOthersHave() throws IOException {
    // Sets of level 5 have no tail.
    Path old = Files.createDirectory(local.resolve("old"));
    Files.writeString(old.resolve("file"), "before");
    String before = new Packer().addContent(old).store(depot(LANE), Packer.Progress.NONE);

    Files.writeString(local.resolve("file"), "after");
    String after =
        new OutputPacker(local, local, _ -> {})
            .ofItem("010")
            .addMatches(List.of("file"))
            .store(depot(LANE), new Throttle(1));
    String ofALine =
        new OutputPacker(local, local, _ -> {})
            .ofItem("02139")
            .addMatches(List.of("file"))
            .store(depot(LANE), new Throttle(1));
    InputFetcher inputs = fetcher();
    inputs.addJob(
        JobInput.of("map"),
        List.of(
            new Collected("t", 9L, before),
            new Collected("u", 10L, after),
            new Collected("x", 2L, ofALine),
            new Collected("v", 5L, send("had none")),
            new Collected("w", null, before)));
    inputs.writeTo(local.resolve("copy"), ME, new Throttle(1));

    assertThat(local.resolve("copy/map").toFile().list())
        .containsExactlyInAnyOrder("009", "010", "2", "5", "w");
  }

  @Test
  void setsMayShareAFileButNotAName() throws IOException {
    String set = send("one");
    assertThat(copyOf(set, set).resolve("file")).hasContent("one");
    assertThatThrownBy(() -> copyOf(set, send("two"))).hasMessageContaining("two different files");
  }

  @Test
  @Tag("sweep")
  void aJobWithTooManyFilesIsRefusedBeforeAnyIsFetched() throws IOException {
    byte[] json =
        FileSets.write(
            FileSets.of(
                IntStream.range(0, 400).mapToObj(i -> FileSet.Entry.folder(i + "/d".repeat(199)))));
    String set = FileSets.digest(json);
    depot(LANE).putSet(set, json);
    List<Collected> many =
        LongStream.range(0, 9_000).mapToObj(item -> new Collected("t", item, set)).toList();
    assertThatThrownBy(() -> fetcher().addJob(JobInput.of("map"), many))
        .hasMessageContaining("at most 2,500,000 files and folders");
  }

  @Test
  void inputsWaitForRoomOnTheDisk() throws IOException {
    var disk =
        new InputSpace.Disk() {
          @Override
          public long totalBytes() {
            return 1000 * MIB;
          }

          @Override
          public long freeBytes() {
            return 900 * MIB;
          }
        };
    var space = new InputSpace();
    try (var first = space.open()) {
      assertThat(first.tryFor(disk, 700 * MIB)).isZero();
      assertThat(space.open().tryFor(disk, 100 * MIB)).isPositive();
      assertThat(space.open().tryFor(disk, MIB)).isZero();
    }
    assertThat(space.open().tryFor(disk, 100 * MIB)).isZero();
    assertThatThrownBy(() -> space.open().tryFor(disk, 801 * MIB))
        .hasMessageContaining("has at most");
  }

  @Test
  void anErrorInTheWorkForATaskFailsThatTask() {
    assertThatThrownBy(
            () -> FileWaits.look(CompletableFuture.failedFuture(new StackOverflowError())))
        .isInstanceOf(ApiException.class);
  }

  private FileCache cacheOf(long bytes) throws IOException {
    return new FileCache(local.resolve("cache"), bytes, new InputSpace(), Runnable::run, log);
  }

  private InputFetcher fetcher() {
    return new InputFetcher(cache, HeapBudget.partOfHeap(1), LANE, depot(LANE));
  }

  private Path copyOf(String... sets) throws IOException {
    InputFetcher inputs = fetcher();
    for (String set : sets) {
      inputs.addSet(set);
    }
    Path copy = local.resolve(UUID.randomUUID().toString());
    inputs.writeTo(copy, ME, new Throttle(1));
    return copy;
  }
}
