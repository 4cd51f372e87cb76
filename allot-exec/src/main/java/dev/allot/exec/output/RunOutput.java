package dev.allot.exec.output;

import dev.allot.api.Output;
import dev.allot.env.Runner;

/** The two streams of a running command. */
public record RunOutput(Runner.Launch launch, OutputLog stdout, OutputLog stderr) {
  OutputLog of(Output.Stream stream) {
    return stream == Output.Stream.STDOUT ? stdout : stderr;
  }

  /** For a command that has ended or is being killed, whose pipes must be read to their ends. */
  public void release() {
    stdout.release();
    stderr.release();
  }
}
