package dev.allot.node.exec;

import dev.allot.api.Output;
import dev.allot.env.Runner;

/** The two streams of a running command. */
record RunOutput(Runner.Launch launch, OutputLog stdout, OutputLog stderr) {
  OutputLog of(Output.Stream stream) {
    return stream == Output.Stream.STDOUT ? stdout : stderr;
  }

  /** For a command that has ended or is being killed, whose pipes must be read to their ends. */
  void release() {
    stdout.release();
    stderr.release();
  }
}
