/** What the parts of membership tell other peers, and checkers. */
package dev.allot.membership.message;
