package dev.allot.exec.linux;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The program of a {@link Proxy}, as an ELF file. Its code is one loop, which makes the call at a
 * pointer and moves the pointer by the result; {@link CallList} describes a call's fields. It uses
 * no stack and no library, so a child can share its memory until an exec.
 */
final class ProxyImage {
  private static final int CODE_START = 0x400000;

  /** Where the built-in list begins, which reads the next list. The code below names it too. */
  static final int IDLE_ENTRY = 0x420000;

  /** Twice what Linux allows a command's arguments and environment. */
  static final int LIST_ROOM = 12 << 20;

  /** A multiple of every size of page. */
  private static final int PAGE_BYTES = 0x10000;

  static final int LIST_ENTRY = IDLE_ENTRY + PAGE_BYTES + LIST_ROOM;

  /** A list is sent after its address and its size. */
  static final int HEADER_BYTES = 2 * Long.BYTES;

  private static final String X86_64 =
      """
      bb00004200  mov ebx, 0x420000
      8b03        next: mov eax, [rbx]
      8b4b04      mov ecx, [rbx+4]
      488b39      mov rdi, [rcx]
      8b4b08      mov ecx, [rbx+8]
      488b31      mov rsi, [rcx]
      8b4b0c      mov ecx, [rbx+12]
      488b11      mov rdx, [rcx]
      8b4b10      mov ecx, [rbx+16]
      4c8b11      mov r10, [rcx]
      8b4b14      mov ecx, [rbx+20]
      4c8b01      mov r8, [rcx]
      8b4b18      mov ecx, [rbx+24]
      4c8b09      mov r9, [rcx]
      0f05        syscall
      8b4b1c      mov ecx, [rbx+28]
      488901      mov [rcx], rax
      8b4b20      mov ecx, [rbx+32]
      483b01      cmp rax, [rcx]
      8b4b28      mov ecx, [rbx+40]
      0f4c4b24    cmovl ecx, [rbx+36]
      0f4f4b2c    cmovg ecx, [rbx+44]
      89cb        mov ebx, ecx
      ebbd        jmp next
      """;

  private static final String ARM64 =
      """
      5308a052  mov w19, #0x420000
      68024029  next: ldp w8, w0, [x19]
      610a4129  ldp w1, w2, [x19, #8]
      63124229  ldp w3, w4, [x19, #16]
      65524329  ldp w5, w20, [x19, #24]
      000040f9  ldr x0, [x0]
      210040f9  ldr x1, [x1]
      420040f9  ldr x2, [x2]
      630040f9  ldr x3, [x3]
      840040f9  ldr x4, [x4]
      a50040f9  ldr x5, [x5]
      010000d4  svc #0
      800200f9  str x0, [x20]
      610a4429  ldp w1, w2, [x19, #32]
      63124529  ldp w3, w4, [x19, #40]
      210040f9  ldr x1, [x1]
      1f0001eb  cmp x0, x1
      53b0831a  csel w19, w2, w3, lt
      93c0931a  csel w19, w4, w19, gt
      eeffff17  b next
      """;

  private static final short ELF_HEADER_BYTES = 64;
  private static final short SEGMENT_HEADER_BYTES = 56;
  private static final short SEGMENTS = 3;
  private static final short EXECUTABLE = 2;
  private static final int PT_LOAD = 1;
  private static final int PT_GNU_STACK = 0x6474e551;
  private static final int READ_AND_RUN = 5;
  private static final int READ_AND_WRITE = 6;
  private static final int MSG_WAITALL = 0x100;

  private ProxyImage() {}

  static byte[] build() {
    CallList list = new CallList(IDLE_ENTRY);
    addIdle(list, new CallList.Label());
    list.call(Syscall.EXIT_GROUP, 0);
    return build(list);
  }

  /** See {@link Proxy#program}. */
  static byte[] build(Consumer<CallList> connect, String lastWords) {
    CallList list = new CallList(IDLE_ENTRY);
    CallList.Label connected = new CallList.Label();
    CallList.Label closed = new CallList.Label();
    list.failTo(closed);
    // Each list ends at the entry, and only the first pass finds another pid in that place.
    CallList.Call entry = list.call(Syscall.GETPID).ifEqual(connected);
    entry.comparedWith(list.call(Syscall.GETPID).result());
    connect.accept(list);
    list.mark(connected);
    addIdle(list, closed);
    list.call(Syscall.WRITE, 2, list.text(lastWords), lastWords.length());
    list.call(Syscall.EXIT_GROUP, 1);
    return build(list);
  }

  private static byte[] build(CallList idle) {
    byte[] code = code(Architecture.HOST == Architecture.X86_64 ? X86_64 : ARM64);
    int codeAt = ELF_HEADER_BYTES + SEGMENTS * SEGMENT_HEADER_BYTES;
    int dataAt = idle.start() % PAGE_BYTES;
    ByteBuffer file = ByteBuffer.allocate(dataAt + idle.size());
    file.order(ByteOrder.LITTLE_ENDIAN);

    // 64 bits, little-endian, version 1.
    file.put(new byte[] {0x7f, 'E', 'L', 'F', 2, 1, 1}).position(16);
    file.putShort(EXECUTABLE).putShort(Architecture.HOST.elfMachine).putInt(1);
    file.putLong(CODE_START + codeAt).putLong(ELF_HEADER_BYTES).putLong(0).putInt(0);
    file.putShort(ELF_HEADER_BYTES).putShort(SEGMENT_HEADER_BYTES).putShort(SEGMENTS);
    file.position(ELF_HEADER_BYTES);

    int codeEnd = codeAt + code.length;
    int dataBytes = LIST_ENTRY + LIST_ROOM - idle.start();
    segment(file.putInt(PT_LOAD).putInt(READ_AND_RUN), 0, CODE_START, codeEnd, codeEnd);
    segment(
        file.putInt(PT_LOAD).putInt(READ_AND_WRITE), dataAt, idle.start(), idle.size(), dataBytes);
    segment(file.putInt(PT_GNU_STACK).putInt(READ_AND_WRITE), 0, 0, 0, 0);
    idle.copyTo(file.put(code).position(dataAt));
    return file.array();
  }

  private static void segment(ByteBuffer file, int at, int address, int inFile, int inMemory) {
    file.putLong(at).putLong(address).putLong(address);
    file.putLong(inFile).putLong(inMemory).putLong(PAGE_BYTES);
  }

  private static byte[] code(String listing) {
    return HexFormat.of()
        .parseHex(
            listing
                .lines()
                .map(line -> line.substring(0, line.indexOf(' ')))
                .collect(Collectors.joining()));
  }

  /** Reads a whole list and goes to its entry. At the connection's end, it goes on. */
  private static void addIdle(CallList list, CallList.Label closed) {
    int address = list.words(0, 0);
    int size = address + Long.BYTES;
    list.call(Syscall.RECVFROM, CallList.CONNECTION, address, HEADER_BYTES, MSG_WAITALL)
        .comparedWith(list.words(HEADER_BYTES))
        .ifLess(closed);
    list.call(Syscall.RECVFROM, CallList.CONNECTION, 0, 0, MSG_WAITALL)
        .argumentFrom(1, address)
        .argumentFrom(2, size)
        .comparedWith(size)
        .ifEqual(CallList.Label.at(LIST_ENTRY));
    list.mark(closed);
  }
}
