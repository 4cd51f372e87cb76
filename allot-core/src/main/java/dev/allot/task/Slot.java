package dev.allot.task;

import dev.allot.env.PeerId;

/**
 * The loan of one of a worker's slots. It is soft state: a loan that is lost lapses, and the worker
 * alone decides what starts.
 *
 * @param ahead the slot is still busy, but the worker's tasks are so short that it will hold the
 *     next
 */
public record Slot(PeerId worker, long serial, boolean ahead) {}
