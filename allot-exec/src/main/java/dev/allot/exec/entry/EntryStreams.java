package dev.allot.exec.entry;

import dev.allot.api.ExecRequest;
import dev.allot.api.Output;
import dev.allot.exec.cell.Keeper;
import dev.allot.exec.linux.Descriptor;
import dev.allot.exec.linux.PseudoTerminal;
import dev.allot.exec.linux.UnixAccount;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The peer's ends of an entered command's three pipes, or of its terminal. None ever blocks. */
final class EntryStreams implements AutoCloseable {
  /** Lets a command under another account open /dev/stdin and /dev/stdout. */
  private static final int ANYONE = 0666;

  private static final byte CTRL_D = 4;

  private final List<Descriptor> opened = new ArrayList<>();
  private final Map<Output.Stream, Descriptor> outputs = new EnumMap<>(Output.Stream.class);
  private @Nullable Descriptor input;
  private @Nullable Descriptor terminal;
  private boolean inLine;

  /** Makes the streams, and starts the command on them. */
  void start(
      Keeper keeper,
      ExecRequest.@Nullable WindowSize size,
      EnteredCommand.@Nullable AsRank rank,
      UnixAccount account)
      throws IOException {
    if (size != null) {
      Descriptor.Pair ends = own(PseudoTerminal.open());
      PseudoTerminal.giveTo(ends.far(), account);
      terminal = ends.near();
      input = terminal;
      outputs.put(Output.Stream.STDOUT, ends.near());
      resize(size);
      // The far end stays open here, or the terminal would hang up on a command that reopens it.
      keeper.start(ends.far(), ends.far(), ends.far());
      return;
    }
    Descriptor.Pair in = own(Descriptor.pipeToWrite());
    Descriptor.Pair out = own(Descriptor.pipe());
    Descriptor.Pair err = own(Descriptor.pipe());
    input = in.near();
    outputs.put(Output.Stream.STDOUT, out.near());
    outputs.put(Output.Stream.STDERR, err.near());
    List<Descriptor> far = List.of(in.far(), out.far(), err.far());
    for (Descriptor end : far) {
      end.setMode(ANYONE);
    }
    Descriptor shared = rank == null ? null : rank.input();
    keeper.start(
        shared == null ? in.far() : shared,
        out.far(),
        rank != null && rank.oneStream() ? out.far() : err.far());
    far.forEach(Descriptor::close);
  }

  /** The command's next write to it fails, as when any reader has left. */
  void closeOutput(Output.Stream stream) {
    Descriptor end = outputs.remove(stream);
    if (end != null) {
      end.close();
    }
  }

  private Descriptor.Pair own(Descriptor.Pair ends) {
    opened.add(ends.near());
    opened.add(ends.far());
    return ends;
  }

  /** Null once the input has ended, or the command has closed it. */
  @Nullable Descriptor input() {
    return input;
  }

  /** Null once that stream has ended. */
  @Nullable Descriptor output(Output.Stream stream) {
    return outputs.get(stream);
  }

  /** Takes what the command has room for, or all if it has closed its input. */
  void write(ByteBuffer bytes) {
    try {
      if (input != null) {
        input.writeSome(bytes);
      }
    } catch (IOException _) {
      input = null;
    }
    if (input == null) {
      bytes.position(bytes.limit());
    }
    if (bytes.position() > 0) {
      byte last = bytes.get(bytes.position() - 1);
      inLine = last != '\n' && last != '\r' && last != CTRL_D;
    }
  }

  /** Returns false if it must be tried again. A terminal's input has no end but this key. */
  boolean endInput() {
    if (terminal != null) {
      // Within a line, the key only ends that line.
      boolean endsInput = !inLine;
      ByteBuffer key = ByteBuffer.wrap(new byte[] {CTRL_D});
      write(key);
      return endsInput && !key.hasRemaining();
    }
    if (input != null) {
      input.close();
      input = null;
    }
    return true;
  }

  /** What is there, which may be nothing. */
  byte[] read(Output.Stream stream) throws IOException {
    Descriptor from = outputs.get(stream);
    ByteBuffer read = from == null ? null : from.read();
    if (read == null) {
      outputs.remove(stream);
      return new byte[0];
    }
    byte[] bytes = new byte[read.remaining()];
    read.get(bytes);
    return bytes;
  }

  void resize(ExecRequest.WindowSize size) {
    if (terminal != null) {
      PseudoTerminal.resize(terminal, size.rows(), size.columns());
    }
  }

  @Override
  public void close() {
    opened.forEach(Descriptor::close);
  }
}
