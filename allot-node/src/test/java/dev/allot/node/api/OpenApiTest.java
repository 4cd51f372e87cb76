package dev.allot.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.allot.api.Json;
import dev.allot.files.FileSets;
import dev.allot.filestore.FolderStore;
import dev.allot.filestore.PeerFiles;
import dev.allot.filestore.PoolFacts;
import dev.allot.log.Log;
import dev.allot.node.http.Route;
import dev.allot.shard.backup.BackupCodec;
import dev.allot.shard.backup.SnapshotPage;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds {@code docs/openapi.yaml} to the server. */
class OpenApiTest {
  private static final ObjectMapper JSON = Json.builder().build();
  private static final String LANES = "{\"lanes\": {\"a\": {\"weight\": 1}}}";
  private static final String FILES = "{\"entries\": [{\"path\": \"a\"}]}";
  private static final Map<String, String> BODIES =
      Map.ofEntries(
          Map.entry("submit", "{\"tasks\": [{\"lane\": \"a\", \"command\": [\"true\"]}]}"),
          Map.entry(
              "conflicts",
              "{\"tasks\": [{\"lane\": \"a\", \"key\": \"k\", \"command\": [\"true\"]}]}"),
          Map.entry("setLanes", LANES),
          Map.entry("putFileSet", FILES),
          Map.entry("putFilePiece", FILES),
          Map.entry("previewLanes", LANES),
          Map.entry("cancelJob", "{\"lane\": \"a\", \"job\": \"j\"}"),
          Map.entry("addToken", "{\"name\": \"ci\", \"lane\": \"a\"}"),
          Map.entry("signal", "{\"signal\": \"USR1\"}"),
          Map.entry("exec", "{\"command\": [\"true\"]}"),
          Map.entry("requeue", "{\"attempt\": 1}"),
          Map.entry("init", LANES),
          Map.entry("backupSaved", "{\"with_files\": true}"),
          Map.entry("putBackupObject", FILES),
          Map.entry("missingBackupObjects", "{\"pool\": \"1\", \"digests\": {}}"),
          Map.entry("filledBackupObjects", "{\"pool\": \"1\"}"),
          Map.entry("smallBackupObjects", "{\"keys\": [\"lanes/1/output/1-1-1.1_1.stdout\"]}"),
          Map.entry("putSmallBackupObjects", "{\"pool\": \"1\", \"objects\": {}}"),
          Map.entry("restore", "{\"state\": \"AA==\"}"),
          Map.entry("finishRestore", "{\"leaves_store\": false}"),
          Map.entry("refill", "{\"state\": \"AA==\", \"shards\": [1]}"),
          Map.entry(
              "restorePage",
              "{\"rows\": \"%s\"}"
                  .formatted(
                      Base64.getEncoder()
                          .encodeToString(
                              BackupCodec.encode(new SnapshotPage(1, 1, 0, true, List.of()))))),
          Map.entry("cordon", "{\"peer\": \"h\"}"),
          Map.entry("restart", "{\"all\": true, \"percent\": 5, \"task_wait\": \"10m\"}"),
          Map.entry("stop", "{\"peers\": [\"host1\"], \"epoch\": 7}"),
          Map.entry("cancelStops", "{\"all\": true}"),
          Map.entry("forget", "{\"disk\": \"d\"}"),
          Map.entry("changeJob", "{\"lane\": \"a\", \"job\": \"j\", \"held\": true}"),
          Map.entry("closeJob", "{\"lane\": \"a\", \"job\": \"j\", \"part\": \"p\"}"),
          Map.entry("rerunJob", "{\"lane\": \"a\", \"job\": \"j\", \"states\": [\"lost\"]}"),
          Map.entry("uncordon", "{\"peer\": \"h\"}"),
          Map.entry("resume", "{\"pause\": 7, \"first_job_id\": 5000, \"min_fence\": 9}"),
          Map.entry("recover", "{\"shard\": 3, \"confirm\": true}"));

  private static JsonNode document;
  private static TestServer server;
  private static PeerFiles files;
  @TempDir static Path store;

  @BeforeAll
  static void start() throws IOException {
    document = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml").toFile());
    Files.writeString(store.resolve("pool"), "1");
    files =
        new PeerFiles(
            new PeerFiles.Config(new FolderStore(store), null),
            store.resolve("cache"),
            false,
            Reflection.newProxy(
                PoolFacts.class, (_, method, _) -> Defaults.defaultValue(method.getReturnType())),
            new Log(_ -> {}));
    server = new TestServer("127.0.0.1", files);
  }

  @AfterAll
  static void stop() {
    server.close();
    files.close();
  }

  private static JsonNode follow(JsonNode node) {
    return node.has("$ref") ? document.at(node.get("$ref").asText().substring(1)) : node;
  }

  private static JsonNode operation(Route route) {
    return document
        .at("/paths")
        .path(route.path())
        .path(route.method().name().toLowerCase(Locale.ROOT));
  }

  private static void assertFits(JsonNode holder, String body) throws IOException {
    ObjectNode schema = follow(holder).at("/content/application~1json/schema").deepCopy();
    schema.set("components", document.get("components"));
    var registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    assertThat(registry.getSchema(schema).validate(JSON.readTree(body))).as(body).isEmpty();
  }

  @Test
  void itListsExactlyTheRoutesAndTheirParameters() {
    int operations = document.get("paths").valueStream().mapToInt(JsonNode::size).sum();
    assertThat(operations).isEqualTo(server.routes.size());
    for (Route route : server.routes) {
      assertThat(operation(route).isObject()).as(route.method() + " " + route.path()).isTrue();
      assertThat(
              operation(route)
                  .path("parameters")
                  .valueStream()
                  .map(OpenApiTest::follow)
                  .filter(parameter -> parameter.get("in").asText().equals("query"))
                  .map(parameter -> parameter.get("name").asText()))
          .containsExactlyInAnyOrderElementsOf(route.query());
    }
  }

  @Test
  void everyCallAnswersAsDescribedAndChecksItsToken() throws IOException {
    for (Route route : server.routes) {
      JsonNode operation = operation(route);
      String method = route.method().name();
      String path =
          route
              .path()
              .replace("{digest}", FileSets.digest(FILES.getBytes(UTF_8)))
              .replaceAll("\\{\\w+}", "1");
      path += path.startsWith("/v1/files") ? "?lane=a" : "";
      if (path.equals("/v1/backup/objects")) {
        path += "?key=lanes/1/pieces/00/" + FileSets.digest(FILES.getBytes(UTF_8));
        path += method.equals("PUT") ? "&pool=1" : "";
      }
      path += path.equals("/v1/backup/1/shards/1") ? "?files=false" : "";
      path += path.equals("/v1/jobs/revision") ? "?lane=a&job=j" : "";
      String body =
          BODIES.getOrDefault(
              operation.get("operationId").asText(), path.equals("/v1/drain") ? "{}" : "");
      if (operation.has("requestBody")
          && !operation.at("/requestBody/content").has("application/octet-stream")) {
        assertFits(operation.get("requestBody"), body);
      }

      HttpResponse<String> served = server.send(method, path, TestServer.OPERATOR, body);
      if (operation.at("/responses").has("101")) {
        // This client cannot ask for the other protocol.
        assertThat(served.statusCode()).as(path).isEqualTo(400);
        assertThat(served.body()).contains("needs the header `Upgrade");
      } else {
        assertThat(served.statusCode()).as(path).isEqualTo(200);
        String type =
            served.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
        assertThat(follow(operation.at("/responses/200")).get("content").has(type)).isTrue();
        if (type.equals("application/json")) {
          assertFits(operation.at("/responses/200"), served.body());
        }
      }

      for (String token : Arrays.asList(null, "wrong")) {
        HttpResponse<String> stranger = server.send(method, path, token, body);
        assertThat(stranger.statusCode()).as(path).isEqualTo(operation.has("security") ? 200 : 401);
        if (stranger.statusCode() == 401) {
          assertFits(operation.at("/responses/default"), stranger.body());
        }
      }
    }
    assertThat(server.draining).isTrue();
  }

  @Test
  void aSchemaNamedAfterARecordHasExactlyItsFields() throws ClassNotFoundException {
    for (var schema : document.at("/components/schemas").properties()) {
      if (Set.of("Failure", "Outcomes").contains(schema.getKey())) {
        continue;
      }
      Class<?> record = Class.forName("dev.allot.api." + schema.getKey().replace('.', '$'));
      var fields = JSON.getSerializationConfig().introspect(JSON.constructType(record));
      assertThat(schema.getValue().get("properties").propertyStream().map(Map.Entry::getKey))
          .as(schema.getKey())
          .containsExactlyInAnyOrderElementsOf(
              fields.findProperties().stream().map(field -> field.getName()).toList());
    }
  }
}
