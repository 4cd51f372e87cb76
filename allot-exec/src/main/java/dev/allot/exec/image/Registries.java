package dev.allot.exec.image;

import com.google.common.hash.Hashing;
import dev.allot.spec.ImageName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How a peer asks registries on behalf of lanes.
 *
 * @param credentials files as {@code docker login} writes them, by subtree; "" is the whole tree
 * @param insecure the registries that need no TLS
 */
public record Registries(Map<String, Path> credentials, Set<String> insecure) {
  public static final Registries ANONYMOUS = new Registries(Map.of(), Set.of());

  /** The digest that the name has now. It throws unless the lane may pull the image. */
  public String digestOf(ImageName.InRegistry image, String lane)
      throws IOException, ImageFailure, InterruptedException {
    return "sha256:" + Hashing.sha256().hashBytes(inspect("--raw", image, lane));
  }

  byte[] inspect(String part, ImageName.InRegistry image, String lane)
      throws IOException, ImageFailure, InterruptedException {
    return ImageTool.run(
        List.of("skopeo", "inspect", part, "--" + login(lane), "--" + tls(image), urlOf(image)),
        ImageTool.briefly());
  }

  /** The words that give {@code skopeo copy} its source. */
  List<String> sourceOf(ImageName.InRegistry image, String lane) {
    return List.of("--src-" + login(lane), "--src-" + tls(image), urlOf(image));
  }

  /** Lanes for which this is equal may pull the same images. */
  String login(String lane) {
    Path file = credentialsOf(lane);
    return file == null ? "no-creds" : "authfile=" + file;
  }

  private @Nullable Path credentialsOf(String lane) {
    return credentials.containsKey(lane) || lane.isEmpty()
        ? credentials.get(lane)
        : credentialsOf(lane.substring(0, Math.max(0, lane.lastIndexOf('/'))));
  }

  private String tls(ImageName.InRegistry image) {
    return "tls-verify=" + !insecure.contains(image.host());
  }

  private static String urlOf(ImageName.InRegistry image) {
    return "docker://" + image.content();
  }
}
