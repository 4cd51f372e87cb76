package dev.allot.cli.input;

import dev.allot.api.ApiException;
import dev.allot.api.Lanes;
import dev.allot.lane.LaneTree;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;

/** Reads a weight tree from YAML or JSON. Every error names its line. */
public final class LaneFile {
  private static final int MAX_BYTES = 2 << 20;

  /** Aliases let a small file describe an endless tree. These bounds are above any pool's own. */
  private static final int MAX_NODES = 100_000;

  private static final int MAX_DEPTH = 64;
  private static final List<String> LANE_KEYS =
      List.of(
          "weight",
          "cap",
          "paused",
          "shards",
          "max_waiting",
          "time_limit",
          "account",
          "suspend",
          "preemptible",
          "file_quota",
          "lost_after",
          "jobs_may_submit",
          "lanes");

  private final YamlFile yaml;
  private final Map<String, Node> nameByPath = new HashMap<>();

  private LaneFile(Path file) {
    yaml = new YamlFile(file);
  }

  /** Prints a warning for what is allowed, but probably not meant. */
  public static Lanes read(Path file, PrintWriter warnings) throws IOException {
    try (InputStream in = UserFiles.open(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw ApiException.invalid(
            file + " is over " + (MAX_BYTES >> 20) + " MiB, too large for a lane file");
      }
      return new LaneFile(file).parse(bytes, warnings);
    }
  }

  private Lanes parse(byte[] bytes, PrintWriter warnings) {
    Node root =
        yaml.compose(bytes, MAX_NODES)
            .orElseThrow(
                () -> yaml.error(Optional.empty(), "the file is empty; it needs a `lanes` key"));
    Map<String, NodeTuple> fields =
        yaml.fields(root, "the file", List.of("lanes", "retention", "partial"));
    NodeTuple top = fields.get("lanes");
    if (top == null) {
      throw yaml.error(root, "the file needs a `lanes` key");
    }
    var lanes =
        new Lanes(
            children(top.getValueNode(), "", 0),
            yaml.scalar(fields, "the file", "retention", "a time", text -> text),
            yaml.scalar(fields, "the file", "partial", "true or false", LaneFile::truth));
    fields.forEach((key, field) -> nameByPath.putIfAbsent(key, field.getKeyNode()));
    try {
      LaneTree.validate(lanes);
    } catch (ApiException e) {
      String message = e.error().message();
      throw yaml.error(laneNamedBy(message).orElse(top.getKeyNode()), message);
    }
    for (String warning : LaneTree.warnings(lanes)) {
      warnings.println(
          "warning: " + yaml.at(laneNamedBy(warning).flatMap(Node::getStartMark), warning));
    }
    return lanes;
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
    for (var entry : yaml.entries(node, "`lanes`").entrySet()) {
      String path = prefix + entry.getKey();
      nameByPath.put(path, entry.getValue().getKeyNode());
      if (depth > MAX_DEPTH || nameByPath.size() > MAX_NODES) {
        throw yaml.error(node, "the tree is too deep or too large");
      }
      children.put(entry.getKey(), lane(entry.getValue(), path, depth));
    }
    return children;
  }

  private Lanes.Node lane(NodeTuple lane, String path, int depth) {
    Map<String, NodeTuple> fields =
        lane.getValueNode() instanceof MappingNode
            ? yaml.fields(lane.getValueNode(), path, LANE_KEYS)
            : Map.of();
    Double weight = yaml.scalar(fields, path, "weight", "a number", LaneFile::number);
    if (weight == null) {
      throw yaml.error(lane.getKeyNode(), path + " needs a weight, as in {weight: 1}");
    }
    NodeTuple lanes = fields.get("lanes");
    return new Lanes.Node(
        weight,
        yaml.scalar(fields, path, "cap", "a whole number", LaneFile::wholeNumber),
        yaml.scalar(fields, path, "paused", "true or false", LaneFile::truth),
        yaml.scalar(fields, path, "shards", "a whole number", LaneFile::wholeNumber),
        lanes == null || YamlFile.isNull(lanes.getValueNode())
            ? null
            : children(lanes.getValueNode(), path + "/", depth + 1),
        yaml.scalar(fields, path, "max_waiting", "a whole number", LaneFile::largeWholeNumber),
        yaml.scalar(fields, path, "account", "a name", text -> text),
        yaml.scalar(fields, path, "time_limit", "a time", text -> text),
        yaml.scalar(fields, path, "suspend", "true or false", LaneFile::truth),
        yaml.scalar(fields, path, "preemptible", "true or false", LaneFile::truth),
        yaml.scalar(fields, path, "file_quota", "a size", text -> text),
        yaml.scalar(fields, path, "lost_after", "a time", text -> text),
        yaml.scalar(fields, path, "jobs_may_submit", "true or false", LaneFile::truth));
  }

  private static double number(String text) {
    return new BigDecimal(text).doubleValue();
  }

  private static long largeWholeNumber(String text) {
    return new BigDecimal(text).longValueExact();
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
}
