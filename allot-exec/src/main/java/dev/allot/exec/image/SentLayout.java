package dev.allot.exec.image;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes this peer's image out of a layout that a lane has sent. skopeo would fetch any URL that it
 * finds there, so it gets a layout with only the fields that are known to be harmless.
 */
final class SentLayout {
  private static final int MOST_NESTED_INDEXES = 8;

  private SentLayout() {}

  static void select(OciLayout sent, @Nullable String tag, OciLayout into)
      throws IOException, ImageFailure {
    ObjectNode manifest = sent.read(ownOf(tagged(sent.index(), tag)));
    for (int depth = 0; manifest.has("manifests"); depth++) {
      if (depth == MOST_NESTED_INDEXES) {
        throw new ImageFailure("its indexes are nested over %d deep".formatted(depth));
      }
      manifest = sent.read(ownOf(manifest.path("manifests").valueStream().toList()));
    }
    ObjectNode plain = fieldsOf(manifest, "schemaVersion", "mediaType");
    plain.set("config", share(manifest.path("config"), sent, into));
    ArrayNode layers = plain.putArray("layers");
    for (JsonNode layer : manifest.path("layers")) {
      layers.add(share(layer, sent, into));
    }
    into.setImage(plain);
  }

  private static List<JsonNode> tagged(JsonNode index, @Nullable String tag) throws ImageFailure {
    List<JsonNode> found =
        index
            .path("manifests")
            .valueStream()
            .filter(each -> tag == null || tag.equals(tagOf(each)))
            .toList();
    if (found.isEmpty()) {
      throw new ImageFailure("its layout has no image" + (tag == null ? "" : " tagged " + tag));
    }
    if (tag == null
        && found.size() > 1
        && !found.stream()
            .allMatch(
                each -> each.has("platform") && tagOf(each).equals(tagOf(found.getFirst())))) {
      throw new ImageFailure("its layout has several images, so name one by its tag");
    }
    return found;
  }

  private static String tagOf(JsonNode descriptor) {
    return descriptor.path("annotations").path(OciLayout.TAG_ANNOTATION).asText();
  }

  /** Every machine of an architecture runs its lowest variant. */
  private static JsonNode ownOf(List<JsonNode> descriptors) throws ImageFailure {
    return descriptors.stream()
        .filter(each -> ImagePull.platformOf(each.path("platform")).equals(ImagePull.PLATFORM))
        .min(Comparator.comparing(each -> each.path("platform").path("variant").asText()))
        .or(() -> descriptors.stream().filter(each -> !each.has("platform")).findFirst())
        .orElseThrow(() -> new ImageFailure("it is not built for " + ImagePull.PLATFORM));
  }

  private static ObjectNode share(JsonNode descriptor, OciLayout sent, OciLayout into)
      throws IOException, ImageFailure {
    into.link(descriptor, sent);
    return fieldsOf(descriptor, "mediaType", "digest", "size");
  }

  private static ObjectNode fieldsOf(JsonNode object, String... names) {
    return object.<ObjectNode>deepCopy().retain(names);
  }
}
