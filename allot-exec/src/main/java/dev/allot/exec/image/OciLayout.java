package dev.allot.exec.image;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** A folder of blobs and their index, which a lane may have written. */
record OciLayout(Path folder) {
  static final ObjectMapper JSON = new ObjectMapper();
  static final String MEDIA_TYPE = "application/vnd.oci.image.";

  /** The tag of the one image in a layout that a peer writes. */
  static final String TAG = "image";

  static final String TAG_ANNOTATION = "org.opencontainers.image.ref.name";

  private static final Pattern DIGEST = Pattern.compile("sha(256|512):[0-9a-f]{64,128}");
  private static final int MOST_JSON_BYTES = 4 << 20;

  ObjectNode index() throws IOException, ImageFailure {
    return read(folder.resolve("index.json"));
  }

  ObjectNode read(JsonNode descriptor) throws IOException, ImageFailure {
    return read(blob(descriptor));
  }

  private ObjectNode read(Path file) throws IOException, ImageFailure {
    try {
      if (Files.size(existing(file)) <= MOST_JSON_BYTES
          && JSON.readTree(file.toFile()) instanceof ObjectNode object) {
        return object;
      }
    } catch (JsonProcessingException _) {
      // It is refused below.
    }
    throw new ImageFailure(
        "its %s is not a JSON object of at most 4 MiB".formatted(folder.relativize(file)));
  }

  Path blob(JsonNode descriptor) throws IOException, ImageFailure {
    if (descriptor.has("urls") && Files.notExists(placeOf(descriptor))) {
      throw new ImageFailure(
          "one of its layers is kept at a URL, which peers do not fetch; push it as an ordinary layer");
    }
    return existing(placeOf(descriptor));
  }

  private Path existing(Path file) throws IOException, ImageFailure {
    if (!Files.isRegularFile(file)) {
      // It is the peer's fault if the whole folder is gone.
      var _ = folder.toRealPath();
      throw new ImageFailure("its layout lacks " + folder.relativize(file));
    }
    return file;
  }

  private Path placeOf(JsonNode descriptor) throws ImageFailure {
    String digest = descriptor.path("digest").asText();
    if (!DIGEST.matcher(digest).matches()) {
      throw new ImageFailure("its layout names a blob by no valid digest");
    }
    return folder.resolve("blobs", digest.replace(':', '/'));
  }

  /** Moves the file in, and returns its descriptor. */
  ObjectNode add(String type, Path file) throws IOException, ImageFailure {
    ObjectNode descriptor =
        JSON.createObjectNode()
            .put("mediaType", MEDIA_TYPE + type)
            .put("digest", "sha256:" + MoreFiles.asByteSource(file).hash(Hashing.sha256()))
            .put("size", Files.size(file));
    MoreFiles.createParentDirectories(placeOf(descriptor));
    Files.move(file, placeOf(descriptor), REPLACE_EXISTING);
    return descriptor;
  }

  ObjectNode add(String type, JsonNode value) throws IOException, ImageFailure {
    return add(type, Files.write(draft(), JSON.writeValueAsBytes(value)));
  }

  /** Shares a blob of another layout. */
  void link(JsonNode descriptor, OciLayout other) throws IOException, ImageFailure {
    Path place = placeOf(descriptor);
    MoreFiles.createParentDirectories(place);
    Files.deleteIfExists(place);
    Files.createSymbolicLink(place, other.blob(descriptor).toAbsolutePath());
  }

  Path draft() throws IOException {
    return Files.createDirectories(folder).resolve("draft");
  }

  /** Makes this manifest the layout's only image. */
  void setImage(JsonNode manifest) throws IOException, ImageFailure {
    ObjectNode descriptor = add("manifest.v1+json", manifest);
    if (manifest.has("mediaType")) {
      descriptor.set("mediaType", manifest.get("mediaType"));
    }
    descriptor.putObject("annotations").put(TAG_ANNOTATION, TAG);
    ObjectNode index = JSON.createObjectNode().put("schemaVersion", 2);
    index.putArray("manifests").add(descriptor);
    Files.write(folder.resolve("index.json"), JSON.writeValueAsBytes(index));
  }
}
