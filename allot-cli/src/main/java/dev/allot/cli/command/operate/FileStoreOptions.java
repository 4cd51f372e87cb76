package dev.allot.cli.command.operate;

import dev.allot.cli.input.Sizes;
import dev.allot.filestore.FolderStore;
import dev.allot.filestore.PeerFiles;
import dev.allot.filestore.S3Store;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a peer its file store. */
final class FileStoreOptions {
  @Option(
      names = "--file-store",
      paramLabel = "DIR|URL",
      description =
          "Where tasks' files are kept, the same for all peers: a shared folder, or an S3 bucket as https://HOST/BUCKET[/PREFIX].")
  @Nullable String store;

  @Option(
      names = "--file-store-credentials",
      paramLabel = "FILE",
      description =
          "For S3: lines that set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and perhaps AWS_REGION.")
  @Nullable Path credentials;

  @Option(
      names = "--file-cache",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "The space for tasks' inputs under --data. Default: a quarter of what is free.")
  @Nullable Integer cacheMb;

  /** Null if there is no store. Throws {@link IllegalArgumentException} at a mistake. */
  PeerFiles.@Nullable Config config() {
    boolean isUrl = store != null && store.contains("://");
    if (isUrl != (credentials != null)) {
      throw new IllegalArgumentException(
          "--file-store-credentials and a URL in --file-store need each other");
    }
    if (store == null) {
      return null;
    }
    if (store.isBlank()) {
      throw new IllegalArgumentException("--file-store must not be empty");
    }
    return new PeerFiles.Config(
        credentials != null
            ? new S3Store(store, credentials)
            : new FolderStore(Path.of(store).toAbsolutePath()),
        cacheBytes());
  }

  @Nullable Long cacheBytes() {
    return cacheMb == null ? null : Long.valueOf((long) cacheMb << 20);
  }
}
