package dev.allot.cli.command.operate;

import com.google.common.base.CharMatcher;
import dev.allot.cli.input.Sizes;
import dev.allot.exec.image.PeerImages;
import dev.allot.exec.image.Registries;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a peer gets tasks' images. */
final class ImageOptions {
  @Option(
      names = "--registry-auth",
      paramLabel = "[LANE=]FILE",
      description =
          "Credentials with which a lane and those under it pull images, as `skopeo login --authfile` writes them.")
  List<String> logins = new ArrayList<>();

  @Option(
      names = "--insecure-registry",
      paramLabel = "HOST[:PORT]",
      description = "A registry that may be reached without TLS.")
  List<String> insecure = new ArrayList<>();

  @Option(
      names = "--image-cache",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "The space for images under --data. Default: a quarter of what is free.")
  @Nullable Integer cacheMb;

  /** Throws {@link IllegalArgumentException} at a mistake. */
  PeerImages.Config config() {
    Map<String, Path> credentials = new HashMap<>();
    for (String login : logins) {
      int sign = login.indexOf('=');
      String lane = CharMatcher.is('/').trimFrom(login.substring(0, Math.max(0, sign)));
      Path file = Path.of(login.substring(sign + 1)).toAbsolutePath();
      if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
        throw new IllegalArgumentException("--registry-auth: cannot read " + file);
      }
      if (credentials.put(lane, file) != null) {
        throw new IllegalArgumentException("--registry-auth: give each lane one file");
      }
    }
    return new PeerImages.Config(
        new Registries(credentials, Set.copyOf(insecure)),
        cacheMb == null ? null : Long.valueOf((long) cacheMb << 20));
  }
}
