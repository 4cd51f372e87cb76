package dev.allot.exec.isolation;

import com.google.common.primitives.Longs;
import dev.allot.exec.host.CellDescriptors;
import dev.allot.exec.linux.CallList;
import dev.allot.exec.linux.Syscall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A device filter of cgroup v2 that refuses all of NVIDIA's GPUs but some. CUDA skips a GPU that is
 * refused in this way, and Slurm and Docker rely on that. It promises nothing for a covered file.
 */
public final class GpuFilter {
  private static final int NVIDIA_MAJOR = 195;

  /** This and the next are the driver's own devices. */
  private static final int MODESET_MINOR = 254;

  private static final int PROG_LOAD = 5;
  private static final int PROG_ATTACH = 8;
  private static final int DEVICE_PROGRAM = 15;
  private static final int DEVICE_HOOK = 6;

  /** The filters of the groups above still apply. */
  private static final int ALLOW_MULTI = 2;

  private static final int LOAD = 0x61;
  private static final int SET = 0xb7;
  private static final int IF_EQUAL = 0x15;
  private static final int IF_UNEQUAL = 0x55;
  private static final int IF_LESS = 0xa5;
  private static final int IF_ANY_BIT = 0x45;
  private static final int EXIT = 0x95;

  /** Registers. */
  private static final int VERDICT = 0;

  private static final int ACCESS = 1;
  private static final int FIELD = 2;

  private static final int CHARACTER_DEVICE = 2;

  private GpuFilter() {}

  /** The calls by which a cell's first process puts it on the tasks' group, for good. */
  public static CallList allowing(Set<Integer> minors) {
    List<Long> program = new ArrayList<>(List.of(instruction(SET, VERDICT, 0, 0, 1)));
    program.add(instruction(LOAD, FIELD, ACCESS, 0, 0));
    allowUnless(program, IF_ANY_BIT, CHARACTER_DEVICE);
    program.add(instruction(LOAD, FIELD, ACCESS, Integer.BYTES, 0));
    allowUnless(program, IF_EQUAL, NVIDIA_MAJOR);
    program.add(instruction(LOAD, FIELD, ACCESS, 2 * Integer.BYTES, 0));
    allowUnless(program, IF_LESS, MODESET_MINOR);
    minors.forEach(minor -> allowUnless(program, IF_UNEQUAL, minor));
    program.add(instruction(SET, VERDICT, 0, 0, 0));
    program.add(instruction(EXIT, 0, 0, 0, 0));

    CallList list = new CallList();
    int code = list.words(Longs.toArray(program));
    int load = list.words(DEVICE_PROGRAM | (long) program.size() << 32, code, list.text(""));
    list.call(Syscall.BPF, PROG_LOAD, load, 3 * Long.BYTES).require("bpf");
    CallList.Label close = new CallList.Label();
    list.failTo(close);
    int attach =
        list.integers(CellDescriptors.UNIFIED, CallList.FIRST_FREE, DEVICE_HOOK, ALLOW_MULTI);
    list.call(Syscall.BPF, PROG_ATTACH, attach, 4 * Integer.BYTES).require("bpf");
    list.mark(close);
    list.call(Syscall.CLOSE, CallList.FIRST_FREE);
    list.end();
    return list;
  }

  private static void allowUnless(List<Long> program, int test, int value) {
    program.add(instruction(test, FIELD, 0, 1, value));
    program.add(instruction(EXIT, 0, 0, 0, 0));
  }

  private static long instruction(int code, int target, int source, int offset, int value) {
    return code | target << 8 | source << 12 | offset << 16 | (long) value << 32;
  }
}
