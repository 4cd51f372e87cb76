package dev.allot.cli.input;

import dev.allot.api.ApiException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.common.Anchor;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** Reads the nodes of one YAML or JSON file. Every error names its line. */
final class YamlFile {
  private static final int MAX_NESTING = 200;
  private static final Pattern FENCE_OR_COMMENT = Pattern.compile("(?m)^\\h*+(```|//).*");
  private static final Pattern SPACE_INDENT = Pattern.compile("(?m)^\\t*+ \\h*+[^#\\s]");

  private final Path file;

  YamlFile(Path file) {
    this.file = file;
  }

  /** Empty if the file has no content. */
  Optional<Node> compose(byte[] bytes, int maxAliases) {
    var settings =
        LoadSettings.builder()
            .setSchema(new CoreSchema())
            .setMaxAliasesForCollections(maxAliases)
            .build();
    try {
      String text = tidy(new YamlUnicodeReader(new ByteArrayInputStream(bytes)).readAllAsString());
      refuseCycles(new Parse(settings).parseString(text));
      return new Compose(settings).composeString(text);
    } catch (MarkedYamlEngineException e) {
      String context =
          e.getContext() == null || e.getContext().isEmpty() ? "" : e.getContext() + ": ";
      String snippet = e.getProblemMark().map(mark -> "\n" + mark.createSnippet()).orElse("");
      throw error(e.getProblemMark(), context + e.getProblem() + snippet);
    } catch (YamlEngineException | IOException e) {
      throw ApiException.invalid(file + " is not YAML or JSON text in UTF-8: " + e.getMessage());
    }
  }

  /** Undoes what editors and web pages do to a file, and keeps its line numbers. */
  private static String tidy(String saved) {
    // No name or value may hold a no-break space.
    String text = FENCE_OR_COMMENT.matcher(saved.replace('\u00a0', ' ')).replaceAll("");
    // Beside spaces a tab has no certain width, so the parser is left to refuse it.
    return SPACE_INDENT.matcher(text).find() ? text : text.replace('\t', ' ');
  }

  /** The composer never returns from merging a mapping into itself. */
  private void refuseCycles(Iterable<Event> events) {
    Deque<Optional<Anchor>> open = new ArrayDeque<>();
    for (Event event : events) {
      switch (event) {
        case CollectionStartEvent _ when open.size() == MAX_NESTING ->
            throw error(event.getStartMark(), "this nests too deeply");
        case CollectionStartEvent start -> open.push(start.getAnchor());
        case CollectionEndEvent _ -> open.pop();
        case AliasEvent alias when open.contains(alias.getAnchor()) ->
            throw error(
                alias.getStartMark(), "*" + alias.getAlias() + " is inside what it stands for");
        default -> {}
      }
    }
  }

  /** Null if the key is missing or null. The parser throws for what is not as expected. */
  <T> @Nullable T scalar(
      Map<String, NodeTuple> fields,
      String owner,
      String key,
      String expected,
      Function<String, T> parser) {
    NodeTuple field = fields.get(key);
    if (field == null || isNull(field.getValueNode())) {
      return null;
    }
    String rule = owner + ": " + key + " must be " + expected;
    if (!(field.getValueNode() instanceof ScalarNode value)) {
      throw error(field.getKeyNode(), rule);
    }
    try {
      return parser.apply(value.getValue().strip());
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw error(value, rule + ", not '" + value.getValue() + "'");
    }
  }

  Map<String, NodeTuple> fields(Node node, String owner, List<String> known) {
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

  Map<String, NodeTuple> entries(Node node, String owner) {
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
  static boolean isNull(Node node) {
    return node.getTag().equals(Tag.NULL)
        && node instanceof ScalarNode value
        && !value.getValue().isEmpty();
  }

  ApiException error(Node node, String message) {
    return error(node.getStartMark(), message);
  }

  ApiException error(Optional<Mark> mark, String message) {
    return ApiException.invalid(at(mark, message));
  }

  String at(Optional<Mark> mark, String message) {
    return file + ", line " + lineOf(mark) + ": " + message;
  }

  private static int lineOf(Optional<Mark> mark) {
    return mark.map(Mark::getLine).orElse(0) + 1;
  }
}
