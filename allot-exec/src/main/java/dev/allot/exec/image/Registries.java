package dev.allot.exec.image;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.allot.spec.ImageName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
    byte[] manifest = inspect(image, lane, "--raw");
    String digest =
        switch (schemaOf(manifest)) {
          case 2 -> "sha256:" + Hashing.sha256().hashBytes(manifest);
          // Its digest leaves out the signatures that it holds.
          case 1 ->
              new String(inspect(image, lane, "--no-tags", "--format={{.Digest}}"), UTF_8).strip();
          default ->
              throw ImageFailure.outage("its registry answers with something that is no manifest");
        };
    if (image.digest() != null && !image.digest().equals(digest)) {
      throw new ImageFailure("its registry answers with a manifest of another digest");
    }
    return digest;
  }

  /** skopeo prints whatever it gets with a status of 200, even a gateway's own page. */
  private static int schemaOf(byte[] manifest) {
    try {
      return OciLayout.JSON.readTree(manifest).path("schemaVersion").asInt();
    } catch (IOException _) {
      return 0;
    }
  }

  byte[] inspect(ImageName.InRegistry image, String lane, String... options)
      throws IOException, ImageFailure, InterruptedException {
    List<String> words =
        new ArrayList<>(List.of("skopeo", "inspect", "--" + login(lane), "--" + tls(image)));
    words.addAll(List.of(options));
    words.add(urlOf(image));
    try {
      return ImageTool.run(Path.of("/"), words, ImageTool.briefly());
    } catch (ImageFailure e) {
      throw ImageFailure.ofRegistry(requireNonNull(e.getMessage()));
    }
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
