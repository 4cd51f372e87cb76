package dev.allot.exec.image;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.log.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two teams with one login share a peer's cache of images. */
class SharedImageCacheTest {
  private final List<String> pulled = new CopyOnWriteArrayList<>();

  @Test
  void oneTeamsLargeImagesLeaveAnothersSmallOne(@TempDir Path folder) throws Exception {
    ImageCache cache = new ImageCache(folder, 100, List.of(), new Log(_ -> {}));
    try {
      use(cache, "small", "modest", 10);
      for (int i = 0; i < 3; i++) {
        use(cache, "large" + i, "greedy", 50);
      }
      use(cache, "small", "modest", 10);
    } finally {
      cache.close();
    }

    assertThat(pulled).containsOnlyOnce("small");
  }

  private void use(ImageCache cache, String image, String lane, long bytes) throws Exception {
    var source =
        new ImageCache.Source() {
          @Override
          public void authorize() {}

          @Override
          public UnpackedImage pull(Path own, ImagePull.Room room)
              throws IOException, ImageFailure {
            pulled.add(image);
            Files.createDirectory(own);
            room.take(bytes);
            return new UnpackedImage(own, Map.of());
          }
        };
    try (ImageLease lease = cache.take(image, lane, "no-creds", source)) {
      lease.await(() -> false);
    }
  }
}
