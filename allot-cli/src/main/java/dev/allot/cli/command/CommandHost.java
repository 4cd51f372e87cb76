package dev.allot.cli.command;

import dev.allot.cli.input.UserFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** What a command learns from its process, besides its arguments. */
public interface CommandHost {
  Map<String, String> environment();

  Stdio stdio();

  /** Opens a file that the user named, where {@code -} is standard input. */
  default InputStream open(Path file) throws IOException {
    return file.toString().equals("-") ? stdio().in() : UserFiles.open(file);
  }

  default Path home() {
    return UserFiles.located(Path.of(variable("HOME").orElse(System.getProperty("user.home"))));
  }

  default Path stateHome() {
    return variable("XDG_STATE_HOME")
        .map(Path::of)
        .map(UserFiles::located)
        .orElse(home().resolve(".local/state"));
  }

  /** An empty variable counts as unset. */
  default Optional<String> variable(String name) {
    return Optional.ofNullable(environment().get(name)).filter(value -> !value.isBlank());
  }
}
