package dev.allot.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.allot.api.ApiException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A local file as it was when its folder was listed.
 *
 * @param fence no link below this folder is followed, as a peer may read more than its task
 */
record SeenFile(
    @Nullable Path fence, Path path, @Nullable Object inode, long bytes, FileTime modifiedAt) {
  private static final Set<OpenOption> READ = Set.of(StandardOpenOption.READ, NOFOLLOW_LINKS);

  static SeenFile of(@Nullable Path fence, Path path, BasicFileAttributes seen) {
    return new SeenFile(fence, path, seen.fileKey(), seen.size(), seen.lastModifiedTime());
  }

  @SuppressWarnings("StreamResourceLeak") // Each is closed once the next is open.
  FileChannel open() throws IOException {
    if (fence == null) {
      return FileChannel.open(path, READ);
    }
    var folder = (SecureDirectoryStream<Path>) Files.newDirectoryStream(fence);
    try {
      Path below = fence.relativize(path);
      for (int i = 0; i < below.getNameCount() - 1; i++) {
        try (var above = folder) {
          folder = above.newDirectoryStream(below.getName(i), NOFOLLOW_LINKS);
        }
      }
      return (FileChannel) folder.newByteChannel(below.getFileName(), READ);
    } finally {
      folder.close();
    }
  }

  /** Pieces are read one by one, so they might otherwise be of different versions. */
  void requireUnchanged() throws IOException {
    var now = Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
    if (!equals(of(fence, path, now))) {
      throw changed();
    }
  }

  ApiException changed() {
    return ApiException.invalid(path + " changed while it was being stored");
  }
}
