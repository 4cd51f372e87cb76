package dev.allot.exec.image;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.FileWaits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.TaskUser;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.log.Log;
import dev.allot.spec.FileSpec;
import dev.allot.spec.ImageName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gets tasks their images, from registries and from the file store. */
public final class PeerImages implements AutoCloseable {
  /** By default, the cache may take this part of the disk's free space. */
  private static final int CACHE_PARTS = 4;

  private static final Duration LONGEST_OUTAGE = Duration.ofMinutes(10);
  private static final long FIRST_PAUSE_MS = 500;
  private static final long LONGEST_PAUSE_MS = 15_000;
  private static final int TRIES_IN_DOUBT = 5;

  /** What an operator says of it. */
  public record Config(Registries registries, @Nullable Long cacheBytes) {
    public static final Config DEFAULT = new Config(Registries.ANONYMOUS, null);
  }

  interface Call<T> {
    T make() throws IOException, ImageFailure, InterruptedException;
  }

  private final Registries registries;
  private final ImageCache cache;
  private final Log log;
  private volatile boolean hostSuits;

  /** {@code spared} are the roots of the tasks that have outlived the last process. */
  public PeerImages(Config config, Path folder, List<Path> spared, Log log) throws IOException {
    this.log = log;
    registries = config.registries();
    Path real = Folders.create(folder, "rwx------").toRealPath();
    long usual = real.toFile().getUsableSpace() / CACHE_PARTS;
    cache = new ImageCache(real, requireNonNullElse(config.cacheBytes(), usual), spared, log);
    review();
  }

  /** Whether it has the tools and the kernel. Quick, and safe on any thread. */
  public boolean hostSuits() {
    return hostSuits;
  }

  public void review() {
    hostSuits = ImageTool.missing().isEmpty() && ImageRoot.kernelSuits();
    cache.review();
  }

  public ImageLease resume(UnpackedImage image, long bytes) {
    return cache.resume(image, bytes);
  }

  /** Returns at once. The task's image is then on its way to this peer. */
  public ImageLease take(Runner.Launch launch, @Nullable FileSupply files) throws IOException {
    ImageName name = requireNonNull(launch.process().image()).source();
    return switch (name) {
      case ImageName.InRegistry named -> {
        ImageName.InRegistry image = launch.imagePinned() ? named.withDefaultTag() : named;
        // A signature is for one tag, so two tags of a digest do not share its copy.
        String content = image.content() + " " + requireNonNullElse(image.tag(), "");
        yield cache.take(
            content,
            launch.lane(),
            registries.login(launch.lane()),
            new Pulled(image, launch.lane()));
      }
      case ImageName.InStore image -> {
        if (files == null) {
          throw new FileSupply.Away("this peer has no --file-store");
        }
        yield cache.take(
            name.content(), launch.lane(), launch.lane(), new Stored(image, launch, files));
      }
    };
  }

  private final class Pulled implements ImageCache.Source {
    private final ImageName.InRegistry image;
    private final String lane;

    Pulled(ImageName.InRegistry image, String lane) {
      this.image = image;
      this.lane = lane;
    }

    @Override
    public void authorize() throws IOException, ImageFailure, InterruptedException {
      var _ = patiently(() -> registries.digestOf(image, lane));
    }

    @Override
    public UnpackedImage pull(Path folder, ImagePull.Room room)
        throws IOException, ImageFailure, InterruptedException {
      ImagePull pull = new ImagePull(folder, room);
      return pull.unpack(patiently(() -> pull.fetch(registries, image, lane)));
    }
  }

  private record Stored(ImageName.InStore image, Runner.Launch launch, FileSupply files)
      implements ImageCache.Source {
    /** The task was accepted only because its lane has the whole layout. */
    @Override
    public void authorize() {}

    @Override
    public UnpackedImage pull(Path folder, ImagePull.Room room)
        throws IOException, ImageFailure, InterruptedException {
      var peer = UnixAccount.of("peer", TaskUser.PEER_UID);
      Path sent = folder.resolveSibling("sent-" + UUID.randomUUID());
      try (var fetch = files.fetch(launch, FileSpec.ofSet(image.set()), peer, sent)) {
        var _ = FileWaits.inputs(fetch, files, () -> false);
        ImagePull pull = new ImagePull(folder, room);
        return pull.unpack(pull.fetch(new OciLayout(sent), image.tag()));
      } catch (ApiException e) {
        var failure = new ImageFailure(e.error().message());
        if (e.error().code() == ApiError.Code.FORBIDDEN) {
          throw new ImageCache.Refused(this, failure);
        }
        throw failure;
      } catch (FileSupply.Away e) {
        // The stable peers say the same of an attempt that was evicted.
        throw new ImageCache.Refused(this, e);
      }
    }
  }

  private <T> T patiently(Call<T> call) throws IOException, ImageFailure, InterruptedException {
    return throughOutage(call, Stopwatch.createUnstarted(), log);
  }

  /** The outage is timed from the first failure, as a sound pull may have taken longer already. */
  static <T> T throughOutage(Call<T> call, Stopwatch outage, Log log)
      throws IOException, ImageFailure, InterruptedException {
    int doubts = 0;
    for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      try {
        return call.make();
      } catch (ImageFailure e) {
        boolean mayPass = e.mayPass() || (e.isInDoubt() && ++doubts < TRIES_IN_DOUBT);
        if (!mayPass || outage.elapsed().compareTo(LONGEST_OUTAGE) > 0) {
          throw e;
        }
        if (!outage.isRunning()) {
          outage.start();
        }
        log.sayRarely("registry", "tasks wait for a registry: " + e.getMessage());
      }
      Thread.sleep(pauseMs);
    }
  }

  @Override
  public void close() {
    cache.close();
  }
}
