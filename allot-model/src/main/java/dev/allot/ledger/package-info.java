/** The escrowed ledger, in slot-milliseconds. docs/ledger.md gives its algebra. */
package dev.allot.ledger;
