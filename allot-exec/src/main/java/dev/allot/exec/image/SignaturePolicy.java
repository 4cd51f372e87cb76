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
    // A digest does not match the scope of a tag, but does match that of its repository.
    String scope = scopeOf(name);
    if (policy.at("/transports/docker") instanceof ObjectNode scopes && scopes.has(scope)) {
      scopes.set(repositoryOf(scope), scopes.remove(scope));
    }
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

  /** Scopes spell Docker Hub's names in full. */
  private static String scopeOf(String name) {
    return name.replaceFirst("^index\\.docker\\.io/", "docker.io/")
        .replaceFirst("^docker\\.io/(?=[^/]+$)", "docker.io/library/");
  }

  private static String repositoryOf(String name) {
    return name.substring(0, name.lastIndexOf(':'));
  }

  private static void demand(ObjectNode rule, String name) {
    rule.putObject("signedIdentity").put("type", "exactReference").put("dockerReference", name);
  }

  private static String remapped(String name, JsonNode identity) {
    String prefix = identity.path("prefix").asText();
    return (repositoryOf(name) + "/").startsWith(prefix + "/")
        ? identity.path("signedPrefix").asText() + name.substring(prefix.length())
        : name;
  }
}
