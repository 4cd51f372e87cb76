package dev.allot.cli.input;

import dev.allot.api.ApiException;
import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** Reads a weight tree from YAML or JSON. Every error names its line. */
public final class LaneFile {
  private static final int MAX_BYTES = 2 << 20;

  /** Aliases let a small file describe an endless tree. These bounds are above any pool's own. */
  private static final int MAX_NODES = 100_000;

  private static final int MAX_DEPTH = 64;
  private static final List<String> LANE_KEYS =
      List.of("weight", "cap", "paused", "shards", "max_waiting", "lanes");

  private final Path file;
  private final Map<String, Node> nameByPath = new HashMap<>();

  private LaneFile(Path file) {
    this.file = file;
  }

  public static Lanes read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw ApiException.invalid(file + " is a folder, not a lane file");
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw ApiException.invalid(
            file + " is over " + (MAX_BYTES >> 20) + " MiB, too large for a lane file");
      }
      return new LaneFile(file).parse(bytes);
    }
  }

  private Lanes parse(byte[] bytes) {
    Node root = compose(bytes);
    NodeTuple top = fields(root, "the file", List.of("lanes")).get("lanes");
    if (top == null) {
      throw error(root, "the file needs a `lanes` key");
    }
    var lanes = new Lanes(children(top.getValueNode(), "", 0));
    try {
      LaneTree.validate(lanes);
    } catch (ApiException e) {
      String message = e.error().message();
      throw error(laneNamedBy(message).orElse(top.getKeyNode()), message);
    }
    return lanes;
  }

  private Node compose(byte[] bytes) {
    var settings =
        LoadSettings.builder()
            .setSchema(new CoreSchema())
            .setMaxAliasesForCollections(MAX_NODES)
            .build();
    try {
      String text = new YamlUnicodeReader(new ByteArrayInputStream(bytes)).readAllAsString();
      // Text copied from a web page has no-break spaces, which no name or value may hold.
      return new Compose(settings)
          .composeString(text.replace('\u00a0', ' '))
          .orElseThrow(() -> error(Optional.empty(), "the file is empty; it needs a `lanes` key"));
    } catch (MarkedYamlEngineException e) {
      String context =
          e.getContext() == null || e.getContext().isEmpty() ? "" : e.getContext() + ": ";
      String snippet = e.getProblemMark().map(mark -> "\n" + mark.createSnippet()).orElse("");
      throw error(e.getProblemMark(), context + e.getProblem() + snippet);
    } catch (YamlEngineException | IOException e) {
      throw ApiException.invalid(file + " is not YAML or JSON text in UTF-8: " + e.getMessage());
    } catch (StackOverflowError e) {
      throw ApiException.invalid(file + " nests too deeply");
    }
  }

  /** A message of the tree's own rules starts with the lane's path. */
  private Optional<Node> laneNamedBy(String message) {
    return nameByPath.keySet().stream()
        .filter(path -> message.startsWith(path + ":") || message.startsWith(path + " "))
        .max(Comparator.comparingInt(String::length))
        .map(nameByPath::get);
  }

  private Map<String, Lanes.Node> children(Node node, String prefix, int depth) {
    var children = new LinkedHashMap<String, Lanes.Node>();
    for (var entry : entries(node, "`lanes`").entrySet()) {
      String path = prefix + entry.getKey();
      nameByPath.put(path, entry.getValue().getKeyNode());
      if (depth > MAX_DEPTH || nameByPath.size() > MAX_NODES) {
        throw error(node, "the tree is too deep or too large");
      }
      children.put(entry.getKey(), lane(entry.getValue(), path, depth));
    }
    return children;
  }

  private Lanes.Node lane(NodeTuple lane, String path, int depth) {
    Map<String, NodeTuple> fields =
        lane.getValueNode() instanceof MappingNode
            ? fields(lane.getValueNode(), path, LANE_KEYS)
            : Map.of();
    Double weight =
        scalar(fields, path, "weight", "a number", text -> new BigDecimal(text).doubleValue());
    if (weight == null) {
      throw error(lane.getKeyNode(), path + " needs a weight, as in {weight: 1}");
    }
    NodeTuple lanes = fields.get("lanes");
    return new Lanes.Node(
        weight,
        scalar(fields, path, "cap", "a whole number", LaneFile::wholeNumber),
        scalar(fields, path, "paused", "true or false", LaneFile::truth),
        scalar(fields, path, "shards", "a whole number", LaneFile::wholeNumber),
        lanes == null || isNull(lanes.getValueNode())
            ? null
            : children(lanes.getValueNode(), path + "/", depth + 1),
        scalar(
            fields,
            path,
            "max_waiting",
            "a whole number",
            text -> new BigDecimal(text).longValueExact()));
  }

  private <T> @Nullable T scalar(
      Map<String, NodeTuple> fields,
      String path,
      String key,
      String expected,
      Function<String, T> parser) {
    NodeTuple field = fields.get(key);
    if (field == null || isNull(field.getValueNode())) {
      return null;
    }
    String rule = path + ": " + key + " must be " + expected;
    if (!(field.getValueNode() instanceof ScalarNode value)) {
      throw error(field.getKeyNode(), rule);
    }
    try {
      return parser.apply(value.getValue().strip());
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw error(value, rule + ", not '" + value.getValue() + "'");
    }
  }

  private Map<String, NodeTuple> fields(Node node, String owner, List<String> known) {
    Map<String, NodeTuple> fields = entries(node, owner);
    fields.forEach(
        (key, field) -> {
          if (!known.contains(key)) {
            throw error(
                field.getKeyNode(),
                owner + " has an unknown key '" + key + "'; it takes " + String.join(", ", known));
          }
        });
    return fields;
  }

  private Map<String, NodeTuple> entries(Node node, String owner) {
    if (!(node instanceof MappingNode mapping)) {
      throw error(node, owner + " must hold `name: value` pairs");
    }
    var entries = new LinkedHashMap<String, NodeTuple>();
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw error(entry.getKeyNode(), "a key must be a plain name");
      }
      NodeTuple first = entries.put(key.getValue(), entry);
      if (first != null) {
        throw error(
            key,
            "'"
                + key.getValue()
                + "' appears twice; the first is on line "
                + lineOf(first.getKeyNode().getStartMark()));
      }
    }
    return entries;
  }

  /** A key with nothing after it is not null here: it is more likely a value that was forgotten. */
  private static boolean isNull(Node node) {
    return node.getTag().equals(Tag.NULL)
        && node instanceof ScalarNode value
        && !value.getValue().isEmpty();
  }

  private static int wholeNumber(String text) {
    return new BigDecimal(text).intValueExact();
  }

  private static boolean truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw new IllegalArgumentException(text);
    };
  }

  private ApiException error(Node node, String message) {
    return error(node.getStartMark(), message);
  }

  private ApiException error(Optional<Mark> mark, String message) {
    return ApiException.invalid(file + ", line " + lineOf(mark) + ": " + message);
  }

  private static int lineOf(Optional<Mark> mark) {
    return mark.map(Mark::getLine).orElse(0) + 1;
  }
}
