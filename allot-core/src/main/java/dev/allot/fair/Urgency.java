package dev.allot.fair;

/** How strong a claim on a free slot is, strongest first. */
public enum Urgency {
  /** A task of a lane that asks for less than its share. It may take a spare slot. */
  PROMPT,
  /** No task yet: an owner that such lanes are using is short of spare slots. */
  SPARE,
  /** The lane's virtual deadline has passed: it is a whole deposit behind. */
  OWED,
  /** The lane is eligible. */
  ELIGIBLE,
  /** The lane is ahead of its due, and may only borrow a slot that nobody else wants. */
  BORROW
}
