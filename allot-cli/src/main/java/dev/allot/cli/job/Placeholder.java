package dev.allot.cli.job;

import static java.util.Objects.requireNonNullElse;

import dev.allot.api.JobInput;
import dev.allot.api.TaskRequest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The text that stands for a task's item in what was typed on the command line. It means nothing in
 * the contents of a file, or in an item.
 *
 * @param chosen whether the user named it, and so knows where it is replaced
 * @param typedVariables the names of the variables whose values were typed, and not passed on
 */
public record Placeholder(String text, boolean chosen, Set<String> typedVariables) {
  public static final String BRACES = "{}";
  public static final Placeholder DEFAULT = new Placeholder(BRACES, false, Set.of());

  boolean isIn(@Nullable String value) {
    return value != null && value.contains(text);
  }

  /** Whether it is in the command's words, variables or working folder. */
  boolean reachesCommand(TaskRequest template) {
    Map<String, String> variables = requireNonNullElse(template.env(), Map.of());
    return isIn(template.cwd())
        || typedVariables.stream().map(variables::get).anyMatch(this::isIn)
        || (template.command() != null && template.command().stream().anyMatch(this::isIn));
  }

  TaskRequest fill(TaskRequest template, String item) {
    return template.toBuilder()
        .command(fill(template.command(), item))
        .env(fill(template.env(), item))
        .cwd(fill(template.cwd(), item))
        .stdout(fill(template.stdout(), item))
        .stderr(fill(template.stderr(), item))
        .near(fill(template.near(), item))
        .image(fill(template.image(), item))
        .mounts(fill(template.mounts(), item))
        .send(fill(template.send(), item))
        .collect(fill(template.collect(), item))
        .inputFrom(
            template.inputFrom() == null
                ? null
                : template.inputFrom().stream()
                    .map(
                        input ->
                            new JobInput(
                                input.job().replace(text, item),
                                fill(input.glob(), item),
                                input.item()))
                    .toList())
        .needs(fill(template.needs(), item))
        .hosts(fill(template.hosts(), item))
        .excludeHosts(fill(template.excludeHosts(), item))
        .after(fill(template.after(), item))
        .afterAny(fill(template.afterAny(), item))
        .afterFailure(fill(template.afterFailure(), item))
        .build();
  }

  private @Nullable String fill(@Nullable String value, String item) {
    return value == null ? null : value.replace(text, item);
  }

  private @Nullable List<String> fill(@Nullable List<String> values, String item) {
    return values == null ? null : values.stream().map(one -> one.replace(text, item)).toList();
  }

  private @Nullable Map<String, String> fill(@Nullable Map<String, String> variables, String item) {
    if (variables == null) {
      return null;
    }
    var filled = new TreeMap<>(variables);
    filled.replaceAll(
        (name, value) -> typedVariables.contains(name) ? value.replace(text, item) : value);
    return filled;
  }
}
