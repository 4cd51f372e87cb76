package dev.allot.exec.image;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignaturePolicyTest {
  @Test
  void theRulesOfATagOutrankThoseOfItsRepository(@TempDir Path folder) throws IOException {
    var policy =
        new SignaturePolicy(
            Files.writeString(
                folder.resolve("policy.json"),
                """
            {"transports": {"docker": {
              "hub/a": [{"type": "insecureAcceptAnything"}], "hub/a:prod": [{"type": "reject"}]}}}
            """));
    String rule = "/transports/docker/hub~1a/0/type";

    assertThat(policy.boundTo("hub/a:prod").at(rule).asText()).isEqualTo("reject");
    assertThat(policy.boundTo("hub/a:dev").at(rule).asText()).isEqualTo("insecureAcceptAnything");
  }

  @Test
  void eachRuleThatGoesByTheTagDemandsIt(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("policy.json"),
            """
            {"default": [{"type": "reject"}], "transports": {"docker": {"hub:5000": [
              {"type": "signedBy", "keyPath": "/key"},
              {"type": "sigstoreSigned", "signedIdentity": {"type": "matchExact"}},
              {"type": "signedBy", "signedIdentity": {"type": "matchRepository"}},
              {"type": "signedBy", "signedIdentity":
                {"type": "remapIdentity", "prefix": "hub:5000/a", "signedPrefix": "vendor.org"}},
              {"type": "signedBy", "signedIdentity":
                {"type": "remapIdentity", "prefix": "hub", "signedPrefix": "vendor.org"}}]}}}
            """);

    JsonNode bound = new SignaturePolicy(file).boundTo("hub:5000/a/b:prod");

    assertThat(bound.at("/default/0")).hasToString("{\"type\":\"reject\"}");
    assertThat(bound.at("/transports/docker/hub:5000"))
        .map(rule -> rule.at("/signedIdentity/dockerReference").asText())
        .containsExactly(
            "hub:5000/a/b:prod", "hub:5000/a/b:prod", "", "vendor.org/b:prod", "hub:5000/a/b:prod");
  }
}
