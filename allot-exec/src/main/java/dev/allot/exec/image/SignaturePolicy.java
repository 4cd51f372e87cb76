package dev.allot.exec.image;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;

/**
 * The host's containers-policy.json. A tag's image is pulled by its digest, and for a digest the
 * policy takes the signature of any tag.
 */
record SignaturePolicy(Path file) {
  static final SignaturePolicy OF_HOST =
      new SignaturePolicy(Path.of("/etc/containers/policy.json"));

  private static final Set<String> SIGNED = Set.of("signedBy", "sigstoreSigned");

  /** A policy that asks of any digest what this one asks of that name with its tag. */
  JsonNode boundTo(String name) throws IOException {
    JsonNode policy = OciLayout.JSON.readTree(file.toFile());
    for (JsonNode rule : policy.findParents("type")) {
      if (SIGNED.contains(rule.path("type").asText())) {
        JsonNode identity = rule.path("signedIdentity");
        switch (identity.path("type").asText()) {
          case "", "matchExact", "matchRepoDigestOrExact" -> demand((ObjectNode) rule, name);
          case "remapIdentity" -> demand((ObjectNode) rule, remapped(name, identity));
          default -> {}
        }
      }
    }
    return policy;
  }

  private static void demand(ObjectNode rule, String name) {
    rule.putObject("signedIdentity").put("type", "exactReference").put("dockerReference", name);
  }

  private static String remapped(String name, JsonNode identity) {
    String prefix = identity.path("prefix").asText();
    String repository = name.substring(0, name.lastIndexOf(':'));
    return (repository + "/").startsWith(prefix + "/")
        ? identity.path("signedPrefix").asText() + name.substring(prefix.length())
        : name;
  }
}
