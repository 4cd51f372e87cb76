package dev.allot.exec.image;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.exec.TestRunner;
import dev.allot.exec.config.FileSupply;
import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ImageCacheTest {
  @TempDir Path folder;
  private final AtomicInteger pulls = new AtomicInteger();
  private final CountDownLatch crowd = new CountDownLatch(2);
  private ImageCache cache;

  @BeforeEach
  void open() throws IOException {
    cache = new ImageCache(folder, 100, List.of(), new Log(_ -> {}));
  }

  @AfterEach
  void close() {
    cache.close();
  }

  @Test
  void loginsShareOneCopyIfEachMayPullIt() throws Exception {
    assertThat(rootOf(take("a", "one", 10))).isEqualTo(rootOf(take("a", "two", 10)));
    assertThatThrownBy(() -> rootOf(take("a", "stranger", 10))).hasMessage("denied");
    assertThat(pulls).hasValue(1);
  }

  @Test
  void aPullThatIsRefusedToOneTaskPassesToTheNext() throws Exception {
    ImageLease cancelled = take("sent", "one", -1);
    ImageLease waiting = take("sent", "one", 10);

    assertThat(rootOf(waiting)).exists();
    assertThatThrownBy(() -> rootOf(cancelled)).hasMessage("that attempt is over");
    assertThat(rootOf(take("sent", "one", 10))).isEqualTo(rootOf(waiting));
  }

  @Test
  void theOldestImageThatNoTaskHasMakesRoom() throws Exception {
    Path held = rootOf(take("held", "one", 30));
    Path recent = useOnce("recent");
    Path old = useOnce("old");
    assertThat(useOnce("recent")).isEqualTo(recent);
    assertThat(useOnce("new")).exists();
    TestRunner.await(() -> Files.notExists(old));
    assertThat(held).exists();
    assertThat(recent).exists();
  }

  @Test
  void anImageThatAKeptTaskRunsInStaysUntilItsLastTaskEnds() throws Exception {
    UnpackedImage kept = new UnpackedImage(rootOf(take("kept", "one", 30)), Map.of());
    Path other = useOnce("other");
    cache.close();
    cache = new ImageCache(folder, 100, List.of(kept.root()), new Log(_ -> {}));
    ImageLease first = cache.resume(kept, 30);
    ImageLease second = cache.resume(kept, 30);
    first.close();
    TestRunner.await(() -> Files.notExists(other));
    assertThat(kept.root()).exists();

    second.close();
    TestRunner.await(() -> Files.notExists(kept.root()));
  }

  @Test
  void anImageThatIsTooLargeFailsAndLeavesNothing() {
    assertThatThrownBy(() -> rootOf(take("a", "one", 101))).hasMessageContaining("--image-cache");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDiskThatImagesFilledBeyondTheirCacheIsNotThePeersFault() throws Exception {
    assertThatThrownBy(() -> rootOf(take("last straw", "one", 60))).isInstanceOf(IOException.class);
    assertThat(rootOf(take("held", "one", 60))).exists();
    assertThatThrownBy(() -> rootOf(take("last straw", "two", 60)))
        .isInstanceOf(ImageFailure.class)
        .hasMessageContaining("--image-cache");
  }

  @Test
  void aModestLaneDoesNotFailForADiskThatAnothersImagesFilled() throws Exception {
    assertThat(rootOf(take("held", "greedy", "one", 95))).exists();

    assertThatThrownBy(() -> rootOf(take("last straw", "modest", "one", 10)))
        .isInstanceOf(FileSupply.NotYet.class);
  }

  @Test
  void pullsThatFillTheDiskOnlyTogetherAreRepeatedInTurn() throws Exception {
    for (ImageLease lease : List.of(take("crowded 1", "one", 10), take("crowded 2", "one", 10))) {
      assertThat(rootOf(lease)).exists();
    }
  }

  @Test
  void anImagesNameDoesNotPassForAnOutage() {
    String missing = "reading manifest EOF in example.org/status-500: manifest unknown";
    assertThat(ImageFailure.ofRegistry(missing).mayPass()).isFalse();
    for (String outage : Set.of("Get \"x\": EOF", "unexpected EOF", "HTTP status: 503 Busy")) {
      assertThat(ImageFailure.ofRegistry(outage).mayPass()).isTrue();
    }
  }

  @Test
  void aLaneHasTheCredentialsOfItsNearestSubtree() {
    var registries = new Registries(Map.of("a", Path.of("/1"), "a/b", Path.of("/2")), Set.of());
    assertThat(registries.login("a/b/c")).endsWith("/2");
    assertThat(registries.login("a/bc")).endsWith("/1");
    assertThat(registries.login("ab")).isEqualTo("no-creds");
  }

  private Path useOnce(String content) throws Exception {
    try (ImageLease lease = take(content, "one", 30)) {
      return rootOf(lease);
    }
  }

  private static Path rootOf(ImageLease lease) throws Exception {
    return lease.await(() -> false).root();
  }

  private ImageLease take(String content, String login, long bytes) {
    return take(content, "a", login, bytes);
  }

  private ImageLease take(String content, String lane, String login, long bytes) {
    return cache.take(
        content,
        lane,
        login,
        new ImageCache.Source() {
          @Override
          public void authorize() throws ImageFailure {
            if (login.equals("stranger")) {
              throw new ImageFailure("denied");
            }
          }

          @Override
          public UnpackedImage pull(Path own, ImagePull.Room room)
              throws IOException, ImageFailure, InterruptedException {
            pulls.incrementAndGet();
            if (bytes < 0) {
              throw new ImageCache.Refused(this, new ImageFailure("that attempt is over"));
            }
            Files.createDirectory(own);
            room.take(bytes);
            if (content.startsWith("crowded") && crowd.getCount() > 0) {
              crowd.countDown();
              crowd.await();
              throw new ImagePull.DiskFull();
            }
            if (content.equals("last straw")) {
              throw new ImagePull.DiskFull();
            }
            return new UnpackedImage(own, Map.of());
          }
        });
  }
}
